"""The rules for processing on the ground, each broken as little as possible."""

import copy

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import WORKER, Draft
from tests.audit.test_feasibility import make_late
from tests.audit.test_variation import LARGE_OUTPUT, held_up, vary


def with_ground(
    draft: Draft, *, processors: int = 1, speedup: float = 5, backhaul_mbps: float = 1000
) -> None:
    draft.fleet = draft.fleet.replace("control = true", f"control = true, processors = {processors}", 1)
    draft.fleet += f"\n[ground]\nspeedup = {speedup}\nbackhaul_mbps = {backhaul_mbps}\n"


def mask_at_alpha(draft: Draft) -> None:
    """The capture goes down in place of the product, and alpha masks it in 5 s. In orbit that takes 25."""
    for event in ("computed", "stored", "released"):
        draft.drop(event, node=WORKER, step="mask")
    draft.drop("stored", node="alpha")
    draft.log(11, "alpha", "ordered", job="j")
    draft.stored(319, "alpha", "cap", WORKER)
    draft.output(324, "alpha", "computed", "mask", start=319, inputs={"cap": 1})
    draft.stored(324, "alpha", "mask")
    draft.event("stored", node="beta")["t"] = 325


def mask_again(draft: Draft, attempt: int, start_s: float) -> None:
    draft.output(start_s + 5, "alpha", "computed", "mask", attempt=attempt, start=start_s, inputs={"cap": 1})


def test_a_station_with_a_processor_may_run_a_step(draft: Draft) -> None:
    with_ground(draft)
    mask_at_alpha(draft)
    draft.passes()


@pytest.mark.parametrize("has_table", [False, True])
def test_a_station_without_one_may_not(draft: Draft, has_table: bool) -> None:
    if has_table:
        with_ground(draft, processors=0)
    mask_at_alpha(draft)
    draft.breaks(Rule.STEP, "has no processor")


def test_a_station_is_no_faster_than_its_speedup(draft: Draft) -> None:
    with_ground(draft, speedup=3)
    mask_at_alpha(draft)
    draft.breaks(Rule.STEP, "takes 8.3 s, but ran for 5.0")


def test_a_satellite_gains_nothing_from_the_speedup(draft: Draft) -> None:
    with_ground(draft)
    draft.event("computed")["start"] = 230
    draft.breaks(Rule.STEP, "takes 25.0 s")


def test_a_station_runs_no_more_steps_at_once_than_it_has_processors(draft: Draft) -> None:
    with_ground(draft, processors=2)
    mask_at_alpha(draft)
    mask_again(draft, 2, 320)
    mask_again(draft, 3, 323)
    draft.passes()
    mask_again(draft, 4, 321)
    draft.breaks(Rule.STEP, "overlaps")


def test_a_step_needs_its_inputs_at_its_own_station(draft: Draft) -> None:
    with_ground(draft)
    mask_at_alpha(draft)
    draft.event("stored", node="alpha", step="cap")["size_mb"] = 500
    draft.breaks(Rule.STEP, "is not in its store throughout")


def test_a_station_cannot_capture(draft: Draft) -> None:
    with_ground(draft)
    draft.events.append(copy.copy(draft.event("captured")) | {"node": "alpha", "attempt": 2})
    draft.breaks(Rule.CAPTURE, "is not in orbit")


def test_a_piece_crosses_no_faster_than_the_line(draft: Draft) -> None:
    """600 MB have 15 s at most: the second between the two events, and the tolerances."""
    with_ground(draft, backhaul_mbps=321)
    draft.passes()
    draft.fleet = draft.fleet.replace("321", "319")
    draft.breaks(Rule.LINE, "more than the line out of alpha")


def test_all_that_leaves_a_station_shares_its_line(draft: Draft) -> None:
    with_ground(draft, backhaul_mbps=400)
    draft.stored(330, "gamma", "mask", "alpha")
    draft.passes()
    draft.events[-1]["t"] = 329
    draft.breaks(Rule.LINE, "50.0 MB more than the line out of alpha")


def test_all_that_comes_to_a_station_shares_its_line(draft: Draft) -> None:
    with_ground(draft, backhaul_mbps=400)
    draft.event("stored", node="beta")["t"] = 324
    draft.stored(340, "gamma", "mask", "beta")
    draft.stored(340, "gamma", "mask", "beta", size_mb=300)
    draft.stored(340, "gamma", "mask", "alpha", size_mb=600)
    draft.passes()
    draft.stored(340, "gamma", "mask", "alpha", size_mb=300)
    draft.breaks(Rule.LINE, "100.0 MB more than the line into gamma")


def test_a_frozen_station_sends_nothing(draft: Draft) -> None:
    with_ground(draft, backhaul_mbps=100)
    draft.event("stored", node="beta")["t"] = 365
    draft.event("delivered")["t"] = 370
    draft.summary |= dict.fromkeys(("wait_p50_s", "wait_p95_s", "wait_p99_s"), 360)
    for released in (line for line in draft.events if line["event"] == "released"):
        released["t"] = 380
    draft.passes()
    draft.fault(330, "pause", "alpha", for_s=20)
    draft.breaks(Rule.LINE, "out of alpha")


def test_a_product_may_wait_for_its_second_copy_only_while_lost_products_fill_a_line(draft: Draft) -> None:
    """At 2 Mbps the product takes 40 minutes."""
    with_ground(draft, backhaul_mbps=2)
    draft.postpone(320.5, 2400)
    draft.fault(3100, "dropout", "beta", 10)
    draft.stored(15_000, "beta", "mask", "alpha")
    draft.breaks(Rule.GROUND_COPIES, "had only alpha until 15000.0 s")
    draft.events[-1]["t"] = 13_000
    draft.passes()


def test_a_full_line_that_the_second_copy_does_not_need_is_no_excuse(draft: Draft) -> None:
    with_ground(draft, backhaul_mbps=2)
    draft.postpone(320.5, 2400)
    draft.fault(3100, "dropout", "beta", 10)
    draft.stored(8000, "gamma", "cap", "beta")  # Only the line into gamma carries this.
    draft.stored(15_000, "beta", "mask", "alpha")
    assert Rule.GROUND_COPIES in {violation.rule for violation in draft.verdict().violations}


def test_a_line_that_is_full_of_a_job_under_way_excuses_no_wait_for_a_second_copy(draft: Draft) -> None:
    """Another job's capture of 1,000 MB takes up 67 minutes of the line into the site that lost its disk."""
    with_ground(draft, backhaul_mbps=2)
    draft.postpone(320.5, 2400)
    draft.fault(3100, "dropout", "beta", 10)
    draft.stored(15_000, "beta", "mask", "alpha")
    draft.stored(9000, "beta", "cap", "alpha", job="other")
    assert Rule.GROUND_COPIES in draft.verdict().counts


NO_SLOT = "names no slot that the job had booked on that line"


def objections_to_a_taking(draft: Draft, flaw: dict[str, object]) -> list[str]:
    """Have the job `k` lose its slot from alpha to gamma at 3,000 s, to the product of `j`, and then fail."""
    with_ground(draft)
    draft.workload.append({"at": 10, "job": draft.job | {"key": "k"}})
    spans = {"alpha": [2000, 9500], "gamma": [2900, 9500]}
    draft.log(10.5, "alpha", "booked", job="k", nodes=[*spans], spans=spans)
    for node in spans:
        draft.stored(2000, node, "cap", WORKER, job="k")
    draft.log(10_000, "alpha", "failed", job="k", reason="")
    taken = {"kind": "link_taken", "about": ["beta"], "jobs": ["k"], "by": "j", "peer": "gamma"}
    draft.log(3000, "alpha", "failure", start=2990, **taken)
    draft.events[-1] |= flaw
    return [str(v) for v in draft.verdict().violations if v.rule == Rule.FAILED and "job k" in str(v)]


@pytest.mark.parametrize(
    ("flaw", "objection"),
    [
        ({}, None),
        ({"t": 300}, "names a contact over which the job had nothing to send just then"),
        ({"by": "nobody"}, "names no job that had a product"),
        ({"about": ["gamma"]}, "names no fault that had left the other job's product at one site"),
        ({"t": 9000}, "names no fault that had left the other job's product at one site"),
        ({"node": "gamma", "peer": "alpha"}, "names a job whose product did not then cross that line"),
        ({"peer": "beta"}, NO_SLOT),
        ({"peer": "alpha"}, NO_SLOT),
        ({"start": 2000}, NO_SLOT),
        ({"start": 3500}, NO_SLOT),
    ],
)
def test_time_on_a_line_is_taken_only_by_a_product_that_a_fault_has_left_at_one_site(
    draft: Draft, flaw: dict[str, object], objection: str | None
) -> None:
    draft.fault(1000, "dropout", "beta", 10)
    draft.stored(3100, "beta", "mask", "alpha")
    said = objections_to_a_taking(draft, flaw)
    assert [objection in message for message in said] == [True] if objection else not said


@pytest.mark.parametrize(
    ("erased_s", "paused_s", "is_excused"), [(1000, 3050, True), (1000, 5000, False), (2900, None, False)]
)
def test_only_another_fault_before_the_copy_came_excuses_one_that_did_not_cross_that_line(
    draft: Draft, erased_s: float, paused_s: float | None, is_excused: bool
) -> None:
    draft.fault(erased_s, "dropout", "beta", 10)
    draft.stored(3100, "beta", "mask", "alpha")
    if paused_s:
        draft.fault(paused_s, "pause", "gamma", 10)
    said = objections_to_a_taking(draft, {"node": "gamma", "peer": "alpha"})
    assert ["did not then cross" in message for message in said] == [True] * (not is_excused)


def test_a_fault_that_took_no_copy_is_no_cause_for_taking_a_line(draft: Draft) -> None:
    draft.fault(1000, "pause", "beta", 10)
    draft.piece(1500, "beta", "released", "mask")
    draft.stored(3100, "beta", "mask", "alpha")
    (said,) = objections_to_a_taking(draft, {})
    assert "names no fault that had left" in said


def test_a_download_shares_the_lines_too(draft: Draft) -> None:
    with_ground(draft, backhaul_mbps=400)
    draft.log(330, "gamma", "relayed", job="j", start=326, size_mb=600, **{"from": "alpha"})
    draft.passes()
    draft.events[-1]["t"] = 329
    draft.breaks(Rule.LINE, "a part of a download")


@pytest.mark.parametrize(
    ("sender", "is_excuse"), [("alpha", True), ("gamma", False), (WORKER, False), (None, False)]
)
def test_a_large_output_is_in_the_way_on_a_line_inwards_only_while_its_sender_has_it(
    draft: Draft, sender: str | None, is_excuse: bool
) -> None:
    with_ground(draft)
    vary(draft, output_size=1.2)
    for line in draft.events:
        if line.get("step") == "mask" and "size_mb" in line:
            line["size_mb"] = 720
    make_late(draft)
    draft.job["deadline_s"] = 311
    draft.event("booked")["nodes"].append("beta")
    draft.event("stored", node="beta")["t"] = 324
    held_up(draft, 320.5, LARGE_OUTPUT | {"sender": sender}, "beta")
    assert draft.verdict().counts[Rule.LATE] == (not is_excuse)
