"""A site whose clock is only a little behind."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from fastapi import Response

from overfly.api.guards.right_clock import BY_LINK, with_right_clock
from tests.simulation.test_clocks import Skewed, stage

__all__ = ["stage"]


@pytest.mark.parametrize(("ahead_s", "code"), [(-100, 503), (-9, 503), (-3, 503), (-1.9, 200), (0, 200)])
def test_a_site_whose_clock_is_behind_judges_no_link(
    stage: Skewed, monkeypatch: pytest.MonkeyPatch, ahead_s: float, code: int
) -> None:
    def code_at(site: str) -> int:
        api = with_right_clock(Response(), stage.world.machines[site].core.membership)
        request = {"type": "http", "method": "GET", "path": "/v1/jobs/k/product", BY_LINK: True}
        asyncio.run(api(request, AsyncMock(), send := AsyncMock()))
        return send.call_args_list[0].args[0]["status"]

    monkeypatch.setattr(asyncio, "sleep", AsyncMock(side_effect=stage.run))
    slow, *others = sorted(stage.world.fleet.sites, key=lambda site: site == stage.leader())
    stage.clocks.ahead_s[slow] = ahead_s
    stage.run(300)
    assert code_at(slow) == code
    assert set(map(code_at, others)) == {200}
