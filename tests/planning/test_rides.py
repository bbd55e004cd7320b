"""A tile joins another job's exposure only where it could have been taken alone, and lies within the frame."""

import pytest
from msgspec.structs import replace

from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.plan import Plan
from tests.fleets import small
from tests.planning.bench import Bench, tiled


def bench_with(frame_km: float) -> Bench:
    return Bench(replace(small(), satellite=replace(small().satellite, frame_km=frame_km)))


def exposures(plan: Plan) -> list[object]:
    return [(task.node, task.use) for task in plan.tasks if task.target]


@pytest.mark.parametrize(
    ("frame_km", "north_km", "shares"),
    [(20.7, 0, True), (20.7, 0.01, False), (41, 9.9, True), (41, 10.2, False)],
)
def test_a_tile_rides_if_it_is_within_the_frame(frame_km: float, north_km: float, shares: bool) -> None:
    bench = bench_with(frame_km)
    first = bench.admit(tiled("a", 1, size_mb=100))
    second = bench.admit(tiled("b", 1, lat=41 + north_km / 111.05, size_mb=100))
    assert (exposures(first) == exposures(second)) == shares


def test_a_tile_rides_on_no_exposure_from_before_its_jobs_start() -> None:
    bench = Bench()
    start_s = bench.admit(tiled("a", 1, size_mb=100)).tasks[0].start_s + 1
    assert bench.admit(replace(tiled("b", 1, size_mb=100), not_before_s=start_s)).tasks[0].start_s >= start_s


def test_two_captures_of_one_job_never_share() -> None:
    bench, captures = Bench(), (Step(name, "capture", lat=41.0, lon=12.0, size_mb=100) for name in "xy")
    first = bench.admit(tiled("a", 1, size_mb=100))
    twice = bench.admit(
        Job("b", (*captures, Step("all", "mosaic", ("x", "y")), Step("out", "downlink", ("all",))))
    )
    assert len(set(exposures(twice))) == 2 and set(exposures(first)) < set(exposures(twice))


def test_a_repair_keeps_a_shared_exposure_and_others_can_still_join_it() -> None:
    bench, job = Bench(), tiled("a", 1, size_mb=100)
    first, second = bench.admit(job), bench.admit(tiled("b", 1, size_mb=100))
    assert exposures(bench.mend(job, first, set(), 1)) == exposures(first)
    bench.release(second)
    assert bench.ledger.exposures.joinable(
        bench.ledger.resources.number[f"{first.tasks[0].node}/camera/0"]
    ).size
