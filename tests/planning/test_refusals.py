"""A refusal's reason is true."""

import pytest
from msgspec.structs import replace

from overfly.model.plan import Plan, PlanRequest, Refusal
from overfly.planning import refusals
from tests.planning.bench import Bench, tiled


@pytest.mark.parametrize("hours", [25, 30, 31])
def test_the_horizon_is_blamed_only_if_the_deadline_lies_beyond_it(hours: int) -> None:
    """The Sun does not rise at the North Pole in January."""
    job = tiled("a", 1, lat=89, hours=hours)
    job = replace(job, steps=(replace(job.steps[0], min_sun_elevation_deg=10), *job.steps[1:]))
    refusal = Bench().ask(PlanRequest(job, 105, 100.5, 100.5 + job.deadline_s))
    assert isinstance(refusal, Refusal)
    assert ("horizon" in refusal.reason) == (hours > 30)


def test_an_idle_fleet_does_not_blame_the_capacity_that_it_keeps() -> None:
    """The objective of an urgent job finds a plan that is in time, and that needs nothing which is kept."""
    answer = Bench().submit(replace(tiled("a", 8, lat=-44, lon=-3), deadline_s=1740))
    assert isinstance(answer, Plan) or (answer.reason, answer.retry_after_s) == (refusals.NO_MARGIN, None)
