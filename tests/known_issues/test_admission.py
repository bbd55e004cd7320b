"""Jobs that are admitted though they cannot succeed, or with a start that is not theirs."""

import asyncio
from pathlib import Path

import aiohttp
import pytest

from overfly.api.guards import pacing
from overfly.ground.network.calls import BUSY
from overfly.ground.network.turned_away import mark_of
from tests.api.test_bursts import EchoService, submitting, with_api
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.reading import Reading, reader


@known_issue_with_control("an outline may reach 0.1° from the centre, and a tile reaches only 0.093°")
def test_an_outline_beside_its_tile_is_refused(tmp_path: Path, is_triggered: bool) -> None:
    stage = Reading(tmp_path, reader("west", "east"))
    stage.run(400)
    job, south = reader("west", op="mosaic") | {"key": "other"}, -19.905 if is_triggered else -19.895
    job["steps"][0]["outline"] = [[[-140.01, south], [-139.99, south], [-140, south + 0.004]]]
    answer = stage.ask(stage.leader(), "submit", "other", job)
    with promised():
        assert answer.code == 409 and "`outline` reaches beyond the tile" in answer.reason


@known_issue_with_control("the jobs that a site has turned away are all given the longest wait among them")
def test_a_job_that_was_turned_away_has_waited_no_longer_than_since_its_first_try(
    monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    async def take_turn(*_: object, is_urgent: bool) -> bool:
        return next(turns)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def send(key: str) -> None:
            async with session.post(f"{url}/v1/jobs", json={"key": key}) as response:
                assert response.status == 503

        tries, now = submitting(service, BUSY), asyncio.get_running_loop().time
        if is_triggered:
            await send("earlier")
            await asyncio.sleep(0.1)
        first_s = now()
        for key in "ab":
            await send(key)
        assert mark_of("", "a") in tries[0].turned_away
        waits_s.extend((tries[0].crowded_wall_s, now() - first_s))

    turns, waits_s = iter([*[False] * is_triggered, False, True]), list[float]()
    monkeypatch.setattr(pacing._Lane, "take_turn", take_turn)
    with_api(scenario)
    told_s, longest_s = waits_s
    with promised():
        assert told_s <= longest_s
