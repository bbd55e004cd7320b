"""A job over a crowded place is planned from the head of the cameras' queue, with no more search than any other."""

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.orbits.light import allowed_spans
from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.diagnosis import Breakdown, too_slow
from overfly.planning.tier import CAMERAS, ENERGY, PROCESSORS
from tests.fleets import small
from tests.planning.bench import HOUR_S, crowded, tiled


@pytest.fixture
def are_thorough(monkeypatch: pytest.MonkeyPatch) -> list[bool]:
    """For each tier that has searched for routes, whether it was a thorough one."""
    estimate, tiers = Estimates.__init__, list[bool]()
    monkeypatch.setattr(
        Estimates,
        "__init__",
        lambda e, tier, *rest: tiers.append(tier.is_thorough) or estimate(e, tier, *rest),
    )
    return tiers


def test_a_job_behind_a_long_queue_needs_only_the_quick_tier(are_thorough: list[bool]) -> None:
    plan = crowded(9).admit(tiled("patient", 4, hours=14))
    assert 9 * HOUR_S < plan.delivery_s < 14 * HOUR_S
    assert not any(are_thorough)


def test_a_job_that_the_queue_makes_late_is_told_a_deadline_that_works(are_thorough: list[bool]) -> None:
    bench = crowded(5)
    refusal = bench.submit(tiled("late", 4))
    assert isinstance(refusal, Refusal) and refusal.cause is Obstacle.CAMERAS and refusal.earliest_deadline_s
    bench.admit(tiled("late", 4, hours=refusal.earliest_deadline_s / HOUR_S))
    assert not any(are_thorough)


def test_a_job_without_any_free_camera_is_refused_before_any_route_is_sought(
    are_thorough: list[bool],
) -> None:
    assert crowded(30).submit(tiled("hopeless", 4)) == Refusal(Obstacle.CAMERAS)
    assert not are_thorough


def test_processors_that_are_busy_after_the_queue_are_not_blamed_for_it() -> None:
    shortages = np.zeros(ENERGY + 1, np.int64)
    shortages[[CAMERAS, PROCESSORS]] = 51, 78
    parts = Breakdown(capture_s=9700, queue_s=200, compute_s=400, gather_s=700, downlink_s=5, lines_s=0)
    assert too_slow(parts, 0, 600, shortages, queued_s=7400) is Obstacle.CAMERAS
    assert too_slow(parts, 0, 600, shortages, queued_s=0) is Obstacle.PROCESSORS


@pytest.mark.parametrize("priority", ["routine", "urgent"])
def test_a_crowd_leaves_the_last_overflights_before_dusk_to_repairs(priority: str) -> None:
    job = replace(tiled("late", 1, lat=-30, lon=100, hours=14), priority=priority)
    job = replace(job, steps=(replace(job.steps[0], min_sun_elevation_deg=10), *job.steps[1:]))
    dusk_s = allowed_spans(job.steps[0], small().epoch, 0, job.deadline_s)[0, 1]
    refusal = crowded((dusk_s - 1750) / HOUR_S).submit(job)
    assert isinstance(refusal, Refusal) and "kept for urgent jobs, smaller jobs and repairs" in refusal.reason
    bench = crowded(dusk_s / HOUR_S - 2)
    camera, *_ = (plan := bench.admit(job)).tasks
    lost = bench.after_loss(plan, {camera.node}, 0)
    repair = bench.ask(PlanRequest(job, dusk_s - 1800, 0, job.deadline_s, frozenset([camera.node]), lost))
    assert isinstance(repair, Plan) and dusk_s - 1800 < repair.captured_s < dusk_s


def tomorrow(key: str, tiles: int, size_mb: float = 300) -> Job:
    return replace(tiled(key, tiles, lat=41 + tiles / 100, size_mb=size_mb, hours=7), not_before_s=3 * HOUR_S)


def test_in_a_crowd_a_large_job_steps_back_and_a_small_one_goes_first() -> None:
    bench = crowded(4)
    large, little = bench.admit(tomorrow("large", 12)), bench.admit(tomorrow("small", 1))
    assert little.delivery_s < 6 * HOUR_S < min(task.start_s for task in large.tasks)


def test_a_large_job_that_would_be_late_from_the_back_takes_the_head_of_the_queue() -> None:
    ops = small().ops | {"change": replace(small().ops["change"], mb_per_s=0.07)}
    plan = crowded(4, replace(small(), ops=ops)).admit(tomorrow("large", 12))
    assert plan.captured_s < 6 * HOUR_S
