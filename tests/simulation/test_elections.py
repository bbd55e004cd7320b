"""A change of leader must settle, however long the new one needs to read the live jobs."""

from pathlib import Path

import pytest

from overfly.ground import site
from overfly.ground.control.leader import Leader
from overfly.model.ports import sleep
from tests.simulation.stage import Stage, chain


def test_a_leader_that_is_slow_to_take_office_is_not_deposed_for_ever(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=40_000))
    first = stage.until("booked")["node"]
    speed, take_office = stage.world.timeline.speed, Leader.take_office

    async def slowly(leader: Leader) -> None:
        await sleep(leader._host, 3 * site.TAKE_OFFICE_WALL_S * speed)
        await take_office(leader)

    monkeypatch.setattr(Leader, "take_office", slowly)
    stage.strike("reboot", first, for_s=30_000)
    stage.run(60 * speed)
    elections = len(stage.all("elected"))
    stage.run(30 * speed)
    assert len(stage.all("elected")) == elections
    assert stage.ask(stage.leader(), "submit", "b", chain("b")).code == 201
