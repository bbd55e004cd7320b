"""A refusal's reason is true."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet_file import parse_fleet
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal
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
    assert isinstance(answer, Plan) or (answer.cause, answer.retry_after_s) == (Obstacle.MARGIN, None)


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


def with_one_short_tier() -> Bench:
    search = replace(small().policy.search, horizons_s=(1,))
    return Bench(replace(small(), policy=replace(small().policy, search=search)))


def test_a_search_that_the_policy_ends_early_does_not_blame_the_deadline() -> None:
    job = tiled("a", 4, size_mb=30_000, hours=31, lat=20, lon=150)
    assert isinstance(Bench().submit(job), Plan)
    reason = with_one_short_tier().submit(job).reason
    assert reason.startswith("the fleet's `search.horizons_s` allows") and "30 hours" not in reason


def test_a_search_that_the_policy_ends_early_does_not_blame_storage_alone() -> None:
    job = tiled("a", 4, size_mb=30_000, hours=31)
    assert isinstance(Bench().submit(job), Plan)
    answer = with_one_short_tier().submit(job)
    assert isinstance(answer, Plan) or "`search.horizons_s`" in answer.reason


def test_a_suggested_deadline_is_accepted_by_a_search_with_one_tier() -> None:
    job = tiled("j", 6, lat=14.738300781932722, lon=-18.275893023907372, size_mb=3000)

    def ask(deadline_s: float) -> Plan | Refusal:
        request = PlanRequest(replace(job, deadline_s=deadline_s), 942.74, 942.74, 942.74 + deadline_s)
        return with_one_short_tier().ask(request)

    assert isinstance(ask(ask(1080).earliest_deadline_s), Plan)


def test_a_search_that_the_policy_ends_early_does_not_blame_kept_capacity_alone() -> None:
    job = tiled("a", 2, size_mb=30_000, hours=31, lat=-5, lon=-160)
    assert isinstance(Bench().submit(job), Plan)
    refusal = with_one_short_tier().submit(job)
    assert refusal.cause is Obstacle.RESERVE and "`search.horizons_s`" in refusal.reason
    assert refusal.is_for_room
