"""A refusal's reason is true."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleet_file import parse_fleet
from overfly.model.plan import Plan, PlanRequest, Refusal
from overfly.planning import refusals
from tests.fleets import small
from tests.planning.bench import Bench, tiled
from tests.swarm.fleets import SHAPES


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


@pytest.mark.parametrize(("tiles", "size_mb"), [(1, 2000), (2, 900), (2, 1000), (4, 400)])
@pytest.mark.parametrize("terminals", [0, 2])
def test_a_job_that_would_just_fit_a_small_store_is_told_that_room_is_kept(
    tiles: int, size_mb: float, terminals: int
) -> None:
    fleet = parse_fleet(SHAPES["tight"]._replace(terminals=terminals).text(), Path())
    answer = Bench(fleet, ContactPlan(fleet)).submit(tiled("a", tiles, size_mb=size_mb, hours=12))
    assert isinstance(answer, Plan) or "is kept for" in answer.reason


@pytest.mark.parametrize("size_mb", [600, 3000], ids=["hours", "days"])
def test_steps_that_outlast_the_deadline_are_blamed_themselves(size_mb: float) -> None:
    ops = small().ops | {"orthorectify": replace(small().ops["orthorectify"], mb_per_s=0.02)}
    refusal = Bench(replace(small(), ops=ops)).submit(tiled("a", 1, size_mb=size_mb))
    assert "even idle processors" in refusal.reason
