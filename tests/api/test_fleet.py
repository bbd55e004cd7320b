"""What a site tells of the fleet and its clock, in a simulation."""

import asyncio
import json
from collections.abc import Callable
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from fastapi import Response

from overfly.api.guards.right_clock import BY_LINK, with_right_clock
from overfly.api.operations.fleet import fleet_routes
from overfly.model.calls.principal import FIRST_OPERATOR
from tests.simulation.stage import Stage, chain
from tests.simulation.test_clocks import Skewed, stage

__all__ = ["stage"]


def route(stage: Skewed, site: str, path: str) -> Callable:
    routes = fleet_routes(stage.world.machines[site].core, None).routes
    return next(route.endpoint for route in routes if route.path == path)


def test_a_site_whose_clock_has_just_stepped_ahead_does_not_tell_that_time(
    stage: Skewed, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def pass_time(wall_s: float) -> None:
        stage.run(wall_s)

    def answer() -> Response:
        return asyncio.run(route(stage, site, "/v1/fleet/clock")())

    monkeypatch.setattr(asyncio, "sleep", pass_time)
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    assert json.loads(answer().body)["now_s"] == pytest.approx(stage.now_s)
    stage.clocks.ahead_s[site] = 12 * 3600
    for _ in range(40):
        assert answer().status_code == 503
        stage.run(0.1)


@pytest.mark.parametrize("ahead_s", [12 * 3600, -100])
def test_a_site_with_a_wrong_clock_describes_the_fleet_without_what_goes_by_that_clock(
    stage: Skewed, monkeypatch: pytest.MonkeyPatch, ahead_s: float
) -> None:
    def described() -> dict:
        request = Mock(scope={"holder": FIRST_OPERATOR})
        return json.loads(asyncio.run(route(stage, site, "/v1/fleet")(request)).body)

    monkeypatch.setattr(asyncio, "sleep", AsyncMock(side_effect=stage.run))
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    right = described()
    assert right["clock"]["now_s"] == pytest.approx(stage.now_s)
    stage.clocks.ahead_s[site] = ahead_s
    stage.run(0 if ahead_s > 0 else 30)
    wrong = described()
    assert (wrong["clock"], wrong["retired"], wrong["stations"]) == (None, [], right["stations"])
    fleet = stage.world.machines[site].core.fleet
    monkeypatch.setitem(fleet.retired, fleet.names[0], stage.now_s + ahead_s / 2)
    assert described()["retired"] is None


@pytest.mark.parametrize("ahead_s", [12 * 3600, -100])
def test_a_site_with_a_wrong_clock_dates_no_backup_change_or_link(
    stage: Skewed, monkeypatch: pytest.MonkeyPatch, ahead_s: float
) -> None:
    def code_of(call: str, **more: bool) -> int:
        method, path = call.split()
        asyncio.run(
            api({"type": "http", "method": method, "path": path, **more}, AsyncMock(), send := AsyncMock())
        )
        return send.call_args_list[0].args[0]["status"]

    def codes() -> set[int]:
        changes = "POST /v1/tokens", "DELETE /v1/tokens/ada", "PUT /v1/expiry", "DELETE /v1/jobs/k/product"
        reads = "GET /v1/backup", "GET /v1/outages", "GET /v1/expiry", "GET /v1/fleet/doubts"
        dated = map(code_of, (*reads, "POST /v1/jobs/k/links", *changes))
        return {*dated, code_of("GET /v1/jobs/k/product", **{BY_LINK: True})}

    monkeypatch.setattr(asyncio, "sleep", AsyncMock(side_effect=stage.run))
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    api = with_right_clock(Response(), stage.world.machines[site].core.membership)
    assert codes() == {200}
    stage.clocks.ahead_s[site] = ahead_s
    stage.run(0 if ahead_s > 0 else 30)
    assert codes() == {503}
    assert code_of("GET /v1/jobs/k/product") == code_of("GET /metrics") == 200


@pytest.mark.parametrize(("ahead_s", "sites_down"), [(2 * 86400, 2), (-100, 2), (13, 0), (0, 2)])
def test_a_site_tells_the_time_only_while_most_sites_are_heard_to_agree(
    stage: Skewed, ahead_s: float, sites_down: int
) -> None:
    """An order desk that is told no time opens no period, and loses the clerk's duty."""
    site, *others = (site for site in stage.world.fleet.sites if site != stage.leader())
    for down in others[:sites_down]:
        stage.world.machines[down].pause()
    stage.run(5)
    stage.clocks.ahead_s[site] = ahead_s
    stage.run(30)
    assert asyncio.run(route(stage, site, "/v1/fleet/clock")()).status_code == (503 if ahead_s else 200)


def test_an_analyst_s_console_can_tell_that_a_plain_station_is_down(tmp_path: Path) -> None:
    async def stations_down() -> int:
        routes = fleet_routes(stage.world.machines[stage.leader()].core, None).routes
        [troubles] = (route for route in routes if route.path == "/v1/fleet/troubles")
        assert not troubles.dependencies  # So any token may ask.
        asked = asyncio.create_task(troubles.endpoint())
        while not asked.done():
            await asyncio.sleep(0)
            stage.run(1)
        return json.loads(asked.result().body)["stations_down"]

    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    assert asyncio.run(stations_down()) == 0
    stage.strike("dropout", next(it.name for it in stage.world.fleet.stations if not it.control))
    stage.run(1800)
    assert asyncio.run(stations_down()) == 1
