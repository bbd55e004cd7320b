"""The estimates of how steps and links perform, and of the time that a delivery meets nine times in ten."""

import random

import pytest

from overfly.ground.estimation.performance import PerformanceEstimator
from overfly.ground.estimation.slips import Slips
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import Delivery, JobRecord, Status
from overfly.model.operations.performance import LinkMeasurement, StepMeasurement
from tests.fleets import small

MEMORY = 200
DELIVERY = Delivery("ortho", {}, "", 1)


def masks(estimator: PerformanceEstimator, count: int, low: float, high: float) -> None:
    draw = random.Random(count)
    estimator.add(
        (StepMeasurement("cloud_mask", draw.uniform(low, high), 1) for _ in range(count)), (), MEMORY
    )


def test_a_cold_start_learns_from_its_first_measurements_and_takes_unseen_ops_to_be_alike() -> None:
    estimator = PerformanceEstimator()
    masks(estimator, 20, 1.2, 1.8)
    estimator.add([StepMeasurement("change", 3, 2)] * 8, [LinkMeasurement("pass", 0.5)], MEMORY)
    seen = estimator.performance(small())
    assert seen.step_time["cloud_mask"].mean == pytest.approx(1.5, abs=0.1)
    assert seen.step_time["cloud_mask"].deviation == pytest.approx(0.6 / 12**0.5, rel=0.3)
    assert (seen.step_time["change"].mean, seen.output_size["change"].mean) == (3, 2)
    assert seen.step_time["mosaic"].samples == 0 and 1.5 < seen.step_time["mosaic"].mean < 3
    assert seen.link_rate["crosslink"].mean == 0.5


def test_the_spread_fades_to_nothing_once_steps_keep_to_their_figures_again() -> None:
    estimator = PerformanceEstimator()
    masks(estimator, 1000, 1.2, 1.8)
    masks(estimator, 20 * MEMORY, 1, 1)
    seen = estimator.performance(small())
    assert (seen.spread, seen.step_time["cloud_mask"].booked) == (0, 1)


def ended(status: Status, ended_s: float) -> JobRecord:
    delivery = DELIVERY if status == "delivered" else None
    return JobRecord("a", status, "", "routine", 0, 10_800, 0, ended_s, delivery=delivery)


def test_nine_jobs_in_ten_meet_their_time_although_long_plans_are_set_back_far_more_often() -> None:
    slips, draw, met = Slips(), random.Random(1), {1000: 0, 4000: 0}
    for _ in range(1500):
        for latency_s, set_back_share in ((1000, 0.15), (4000, 0.9)):
            first = Revision(1, 0, latency_s, "admitted")
            ended_s = latency_s * (1 + draw.expovariate(5) * (draw.random() < set_back_share))
            met[latency_s] += ended_s <= slips.likely_by_s(first, 0)
            slips.add(ended("delivered", ended_s), (first,))
    assert all(0.87 < count / 1500 < 0.93 for count in met.values())


@pytest.mark.parametrize(("status", "is_near"), [("cancelled", True), ("failed", False)])
def test_a_failed_job_counts_as_a_miss_and_a_cancelled_one_not_at_all(status: Status, is_near: bool) -> None:
    slips, first = Slips(), Revision(1, 0, 2000, "admitted")
    for _ in range(20):
        slips.add(ended("delivered", 2000), (first,))
        slips.add(ended(status, 100), (first,))
    assert (slips.likely_by_s(first, 0) < 2060) == is_near
