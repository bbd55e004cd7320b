"""A job that is refused for capacity is offered a deadline that fits, and hardly a later one than it needs."""

import pytest
from msgspec.structs import replace

from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.orbits.light import allowed_spans
from overfly.planning.placement.branches import BranchPlacer
from tests.fleets import small
from tests.planning.bench import HOUR_S, Bench, crowded, tiled

LARGE = replace(tiled("large", 12, size_mb=300, hours=7), not_before_s=3 * HOUR_S)


def request_for(job: Job) -> PlanRequest:
    return PlanRequest(job, 0, job.not_before_s, job.not_before_s + job.deadline_s)


def by_day(job: Job) -> Job:
    return replace(job, steps=(replace(job.steps[0], min_sun_elevation_deg=10), *job.steps[1:]))


def check_offer(bench: Bench, job: Job, cause: Obstacle) -> None:
    refusal = bench.submit(job)
    assert isinstance(refusal, Refusal) and refusal.cause is cause and not refusal.earliest_deadline_s
    offer = bench.planner.with_offer(request_for(job), refusal)
    assert offer.earliest_deadline_s and replace(offer, earliest_deadline_s=None) == refusal
    assert isinstance(bench.submit(replace(job, deadline_s=0.85 * offer.earliest_deadline_s)), Refusal)
    bench.admit(replace(job, deadline_s=offer.earliest_deadline_s))


def test_cameras_that_are_booked_for_longer_than_the_search_looks() -> None:
    check_offer(crowded(25), tiled("late", 4), Obstacle.CAMERAS)


def test_a_job_for_which_only_the_reserve_before_dusk_is_left_is_offered_the_next_morning() -> None:
    job = by_day(tiled("late", 1, lat=-30, lon=100, hours=14))
    dusk_s = allowed_spans(job.steps[0], small().epoch, 0, job.deadline_s)[0, 1]
    check_offer(crowded((dusk_s - 1750) / HOUR_S), job, Obstacle.RESERVE)


def test_a_large_job_is_offered_the_time_to_leave_the_last_overflights_to_small_ones() -> None:
    check_offer(crowded(8.5), LARGE, Obstacle.RESERVE)


@pytest.mark.parametrize(
    ("hours", "job", "schedules", "most"),
    [(25, tiled("late", 4), 1, 7), (8.5, LARGE, 0, 5)],
    ids=["searched", "turned away"],
)
def test_an_offer_takes_at_most_one_schedule_besides_those_of_its_plan(
    monkeypatch: pytest.MonkeyPatch, hours: float, job: Job, schedules: int, most: int
) -> None:
    bench, place, tried = crowded(hours), BranchPlacer.place, list[object]()
    monkeypatch.setattr(BranchPlacer, "place", lambda *given: tried.append(given) or place(*given))
    offer_s = bench.planner.with_offer(request_for(job), Refusal(Obstacle.CAMERAS)).earliest_deadline_s
    assert offer_s and (for_offer := len(tried))
    bench.admit(replace(job, deadline_s=offer_s))
    assert for_offer == schedules + (len(tried) - for_offer) <= most


@pytest.mark.parametrize(
    ("hours", "refusal"),
    [(31, Refusal(Obstacle.CAMERAS)), (0, Refusal(Obstacle.CONGESTED, retry_after_s=60))],
)
def test_nothing_is_offered_if_no_deadline_would_help(hours: int, refusal: Refusal) -> None:
    assert crowded(hours).planner.with_offer(request_for(tiled("late", 4)), refusal) == refusal
