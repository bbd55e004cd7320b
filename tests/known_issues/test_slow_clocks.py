"""A site whose clock is only a little behind."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from fastapi import Response

from overfly.api.guards.right_clock import BY_LINK, with_right_clock
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_clocks import Skewed, stage

__all__ = ["stage"]


@known_issue_with_control("a clock that is only some seconds behind does not count as wrong")
def test_a_site_whose_clock_is_behind_judges_no_link(
    stage: Skewed, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.setattr(asyncio, "sleep", AsyncMock(side_effect=stage.run))
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    api = with_right_clock(Response(), stage.world.machines[site].core.membership)
    stage.clocks.ahead_s[site] = -9 if is_triggered else -100
    stage.run(300)
    request = {"type": "http", "method": "GET", "path": "/v1/jobs/k/product", BY_LINK: True}
    asyncio.run(api(request, AsyncMock(), send := AsyncMock()))
    with promised():
        assert send.call_args_list[0].args[0]["status"] == 503
