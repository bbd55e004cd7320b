"""A job over a crowded place is planned from the head of the cameras' queue, with no more search than any other."""

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.model.fleet import Fleet
from overfly.model.job import Job
from overfly.model.plan import Plan, PlanRequest
from overfly.model.refusals import Obstacle, Refusal
from overfly.orbits.light import allowed_spans
from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.diagnosis import Breakdown, too_slow
from overfly.planning.tier import CAMERAS, ENERGY, PROCESSORS
from overfly.resources import timelines as tl
from overfly.resources.kinds import CAMERA, STORE
from tests.fleets import small
from tests.planning.bench import HOUR_S, Bench, tiled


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


def crowded(hours: float, fleet: Fleet | None = None) -> Bench:
    bench = Bench(fleet)
    cameras = bench.ledger.resources.first[CAMERA, : len(small().satellites)].tolist()
    rows = [tl.Row(camera, 0, int(hours * HOUR_S), 0, tl.CAPTURE, 0) for camera in cameras]
    bench.ledger.apply([bench.ledger.pack("crowd", tl.to_array(rows))])
    return bench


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


def with_useless_gaps(job: Job, hours: int) -> Bench:
    """The cameras are booked, but for the time in which they see the job's first tile and not yet its second."""
    bench, rows = Bench(), []
    first, second = bench.planner.sky.access_windows_of(
        [job.step["cap0"], job.step["cap1"]], 0, hours * HOUR_S
    )
    for satellite, camera in enumerate(
        bench.ledger.resources.first[CAMERA, : len(small().satellites)].tolist()
    ):
        is_booked = np.ones(hours * HOUR_S, np.int8)
        for seen, value in ((first, 0), (second, 1)):
            for i in np.flatnonzero(seen.satellite == satellite):
                is_booked[int(seen.start_s[i]) : int(seen.end_s[i])] = value
        spans_s = np.flatnonzero(np.diff(is_booked, prepend=0, append=0)).reshape(-1, 2).tolist()
        rows += [tl.Row(camera, start_s, end_s, 0, tl.CAPTURE, 0) for start_s, end_s in spans_s]
    bench.ledger.apply([bench.ledger.pack("crowd", tl.to_array(rows))])
    return bench


def two_tiles_apart(hours: int) -> Job:
    job = tiled("apart", 2, size_mb=300, hours=hours)
    return replace(job, steps=tuple(replace(s, lat=s.lat + 1.45) if s.id == "cap1" else s for s in job.steps))


def test_gaps_that_do_not_fit_the_missing_tile_cause_no_thorough_search(are_thorough: list[bool]) -> None:
    job = two_tiles_apart(hours=14)
    assert with_useless_gaps(job, 9).admit(job).captured_s > 9 * HOUR_S
    assert are_thorough == [False, False]


def test_a_job_that_has_a_plan_gets_no_thorough_search_behind_a_long_queue(are_thorough: list[bool]) -> None:
    job = two_tiles_apart(hours=14)
    answer = with_useless_gaps(job, 30).ask(PlanRequest(job, 0, 0, job.deadline_s, aim="improve", revision=2))
    assert isinstance(answer, Refusal) and are_thorough == [False]


def test_a_job_that_is_called_forward_leaves_the_last_of_the_stores_to_repairs() -> None:
    job, bench = tiled("called", 1), Bench()
    bench.release(plan := bench.admit(job))
    stores = bench.ledger.resources.first[STORE, : len(small().satellites)].tolist()
    rows = [tl.Row(store, 0, 40 * HOUR_S, int(0.9 * tl.FULL), tl.HOLD, 0) for store in stores]
    bench.ledger.apply([bench.ledger.pack("crowd", tl.to_array(rows))])
    assert isinstance(
        bench.planner.plan(PlanRequest(job, 0, 0, job.deadline_s, aim="improve", revision=2)), Refusal
    )
    bench.ledger.apply([plan.reservations])
    bench.mend(job, plan, {plan.tasks[0].node}, 0)


def test_repairs_keep_their_share_of_the_overflights_where_those_thin_out_before_dusk() -> None:
    job = tiled("late", 1, lat=-30, lon=100, hours=14)
    job = replace(job, steps=(replace(job.steps[0], min_sun_elevation_deg=10), *job.steps[1:]))
    dusk_s = allowed_spans(job.steps[0], small().epoch, 0, job.deadline_s)[0, 1]
    (seen,) = Bench().planner.sky.access_windows_of(job.steps[:1], 0, dusk_s)
    is_late = seen.start_s > dusk_s - small().policy.admission.dusk_s - 300
    down = frozenset(small().names[satellite] for satellite in seen.satellite[is_late])
    bench = crowded(seen.start_s[~is_late].max() / HOUR_S)
    assert bench.submit(job, avoid=down) == Refusal(Obstacle.RESERVE)


def test_a_job_that_is_called_forward_gets_no_thorough_search_among_full_stores(
    are_thorough: list[bool],
) -> None:
    job, bench = tiled("called", 2), Bench()
    stores = bench.ledger.resources.first[STORE, : len(small().satellites)].tolist()
    rows = [tl.Row(store, 4 * HOUR_S, 5 * HOUR_S, tl.FULL, tl.HOLD, 0) for store in stores]
    bench.ledger.apply([bench.ledger.pack("crowd", tl.to_array(rows))])
    answer = bench.ask(PlanRequest(job, 0, 0, job.deadline_s, aim="improve", revision=2))
    assert isinstance(answer, Refusal) and are_thorough and not any(are_thorough)
