"""A job over a crowded place is planned from the head of the cameras' queue, with no more search than any other."""

import numpy as np
import pytest

from overfly.model.refusals import Obstacle, Refusal
from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.diagnosis import Breakdown, too_slow
from overfly.planning.tier import CAMERAS, ENERGY, PROCESSORS
from overfly.resources import timelines as tl
from overfly.resources.kinds import CAMERA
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


def crowded(hours: int) -> Bench:
    bench = Bench()
    cameras = bench.ledger.resources.first[CAMERA, : len(small().satellites)].tolist()
    rows = [tl.Row(camera, 0, hours * HOUR_S, 0, tl.CAPTURE, 0) for camera in cameras]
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
