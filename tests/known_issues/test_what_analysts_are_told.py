"""Two things that an analyst is shown lack a fact that only another part of the system has."""

import asyncio
import json
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from overfly.model.calls.principal import Principal
from overfly.orders.joining import joining_job
from tests.api.test_fleet import route
from tests.desk.test_joins import order_of, row
from tests.known_issues.marks import known_issue, promised
from tests.simulation.stage import Stage, chain


@known_issue("the joining job names only the delivered parts, so it cannot mark the ground of the others")
def test_a_join_can_tell_a_failed_part_from_ground_that_was_not_ordered() -> None:
    order = order_of("k", row(3), recipe="change")
    first, second = (replace(part, status="delivered") for part in order.parts[::2])
    whole = replace(order, parts=(first, second), joined=replace(first, job="joined"))
    partial = replace(whole, parts=(first, second, replace(order.parts[1], status="failed")))
    jobs = joining_job(whole), joining_job(partial)
    with promised():
        assert jobs[0] != jobs[1]


@known_issue("only the leader's overview has the plain stations, and an analyst may not read it")
def test_an_analyst_s_console_can_tell_that_a_plain_station_is_down(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def described() -> dict[str, object]:
        request = Mock(scope={"holder": Principal("ada", "analyst")})
        return json.loads(asyncio.run(route(stage, stage.leader(), "/v1/fleet")(request)).body) | {
            "clock": None
        }

    stage = Stage(tmp_path, chain())
    monkeypatch.setattr(asyncio, "sleep", AsyncMock(side_effect=stage.run))
    stage.until("delivered")
    fleet, before = stage.world.fleet, described()
    stage.strike("dropout", next(it.name for it in fleet.stations if it.name not in fleet.sites))
    stage.run(1800)
    after = described()
    with promised():
        assert after != before
