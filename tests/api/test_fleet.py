"""What a site tells of the fleet and its clock, in a simulation."""

import asyncio
import json
from collections.abc import Callable

import pytest
from fastapi import Response

from overfly.api.fleet import fleet_routes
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
