"""A processor in a world that varies. Each job here captures on the satellite, and then has a mask of 30 s."""

import math

import pytest
from msgspec.structs import replace

from overfly.model.fleets.variation import Variation
from overfly.model.jobs.plan import Hop, Transfer
from overfly.model.messaging.bundles import DataBundle, SourceRoute
from overfly.model.messaging.messages import (
    Command,
)
from tests.dtn.samples import A, B, C
from tests.satellite.bench import STORE_MB, Bench
from tests.satellite.test_core import TO_B, long_mask, masks_end_s

SLOW = Variation(1, step_time=(1.5, 1.5))


def job(key: str, masked_s: float, *, sent_s: float = 900, allowance_s: float = 0) -> Command:
    told = long_mask(key, captured_s=masked_s - 150, masked_s=masked_s, booked_s=0)
    send = Transfer(told.tasks[1].output, (0,), B, (Hop(C, 0, sent_s, sent_s + 12),), 1000, 0)
    return replace(told, transfers=(send,), allowance_s=allowance_s)


def with_late_input(b: Bench, told: Command, at_s: float, *, is_held_up: bool = False) -> list[str]:
    """Give the satellite only the mask of `told`, and bring its input at `at_s`."""
    b.is_told(replace(told, tasks=told.tasks[1:]))
    transcript = b.until(at_s)
    maker = Bench()
    maker.is_told(replace(told, tasks=told.tasks[:1]))
    maker.until(at_s)
    for held in maker.core.store.of_job(told.job):
        route = SourceRoute(A, B, (TO_B,), at_s, 1, is_held_up=is_held_up)
        b.core.receive(A, DataBundle(held.piece, route, maker.core.store.read(held), 1))
    return transcript


def test_slow_steps_push_the_later_ones_back_in_their_order_and_name_their_jobs() -> None:
    b = Bench(variation=SLOW)
    transcript = [line for i, key in enumerate("abc") for line in b.is_told(job(key, 200 + 31 * i))]
    transcript += b.until(400)
    assert masks_end_s(b) == {"a": 245, "b": 290, "c": 335}
    assert not any("off plan" in line for line in transcript)
    named = {(f["job"], key) for _, _, f in b.events if f.get("kind") == "slow_step" for key in f["jobs"]}
    assert named >= {("a", "a"), ("a", "b"), ("b", "b"), ("c", "c")}


@pytest.mark.parametrize(("sent_s", "is_told"), [(900, False), (262, True)], ids=["in time", "too late"])
def test_the_ground_hears_of_a_waiting_step_only_if_its_output_will_miss_its_slot(
    sent_s: float, is_told: bool
) -> None:
    b = Bench(variation=Variation(1, step_time=(4, 4)))
    b.is_told(job("a", 200))
    b.is_told(job("b", 231, sent_s=sent_s))
    b.until(200)
    b.reports.clear()
    b.until(319)
    assert [(r.job, r.on_plan, [run.output.step for run in r.behind]) for r in b.reports] == [
        ("b", False, ["mask"])
    ] * is_told


@pytest.mark.parametrize(
    ("allowance_s", "sent_s", "ends_s"),
    [
        (100, 900, {"late": 255, "other": 285}),
        (100, 270, {"other": 261, "late": 291}),
        (0, 900, {"other": 261, "late": 291}),
    ],
    ids=["it can wait", "its output is needed", "an exact world"],
)
def test_a_step_whose_input_is_late_pushes_another_jobs_step_only_if_that_can_wait(
    allowance_s: float, sent_s: float, ends_s: dict[str, float]
) -> None:
    b, other = Bench(), job("other", 231, sent_s=sent_s, allowance_s=allowance_s)
    b.is_told(other)
    with_late_input(b, job("late", 200, allowance_s=allowance_s), 225)
    assert masks_end_s(b) == ends_s


@pytest.mark.parametrize(
    ("is_held_up", "late_s", "ends_s"),
    [
        (False, 7, {"late": 237, "other": 267}),
        (True, 7, {"other": 261, "late": 291}),
        (True, 0.5, {"late": 230.5, "other": 261}),
    ],
    ids=["jitter", "held up", "held up but harmless"],
)
def test_a_step_that_is_a_little_late_for_a_cause_pushes_no_other_job_back(
    is_held_up: bool, late_s: float, ends_s: dict[str, float]
) -> None:
    b = Bench()
    b.is_told(job("other", 231, sent_s=262))
    with_late_input(b, job("late", 200), 200 + late_s, is_held_up=is_held_up)
    assert masks_end_s(b) == ends_s


def test_a_step_that_is_out_of_turn_does_not_push_another_job_back_by_a_few_seconds() -> None:
    b = Bench()
    b.is_told(job("other", 245, sent_s=276))
    with_late_input(b, job("late", 200), 222)
    assert masks_end_s(b) == {"other": 275, "late": 305}


@pytest.mark.parametrize(("sent_s", "is_held_up"), [(231, True), (900, False)])
def test_the_output_of_a_slow_step_is_held_up_if_it_is_late_for_its_slot(
    sent_s: float, is_held_up: bool
) -> None:
    b = Bench(variation=SLOW)
    b.is_told(job("a", 200, sent_s=sent_s))
    routes = []
    b.core.custody.send = lambda pieces: routes.extend(route for _, route in pieces)
    b.until(250)
    assert [route.is_held_up for route in routes] == [is_held_up]


def test_a_step_that_lacks_its_input_is_reported_as_behind_until_its_allowance_has_run_out() -> None:
    b = Bench()
    with_late_input(b, job("late", 200, allowance_s=100), 400)
    assert [run.end_s for report in b.reports for run in report.behind][:3] == [243, 303, math.inf]


def small(told: Command) -> Command:
    """Make the output small enough for the share of the store that is not reserved."""
    return replace(told, tasks=(told.tasks[0], replace(told.tasks[1], size_mb=STORE_MB / 20)))


def test_a_step_starts_early_by_its_allowance() -> None:
    b = Bench()
    b.is_told(small(job("a", 200, allowance_s=100)))
    assert masks_end_s(b) == {"a": 130}


def test_no_step_starts_early_whose_output_would_need_reserved_storage() -> None:
    b = Bench()
    b.is_told(job("a", 200, allowance_s=100))
    assert masks_end_s(b) == {"a": 230}


def test_no_step_starts_early_that_would_delay_one_which_was_booked_before_it() -> None:
    b = Bench()
    b.is_told(small(job("second", 231, allowance_s=41)))
    with_late_input(b, job("first", 200, allowance_s=41), 200)
    assert masks_end_s(b) == {"first": 230, "second": 260}
