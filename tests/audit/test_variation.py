"""A record of a world that varies: its steps, sizes and links are held to the factors, and so are its excuses.

In `records.py`, the mask step runs for 25 s from 210 s and yields 600 MB, and the capture crosses at 25 MB/s.
"""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, WORKER, Draft
from tests.audit.test_feasibility import make_late

SLOW_STEP = {"kind": "slow_step", "job": "j", "step": "mask", "attempt": 1, "start": 210}
LARGE_OUTPUT = {"kind": "large_output", "job": "j", "step": "mask", "attempt": 1}
SLOW_CONTACT = {"kind": "slow_contact", "peer": "alpha", "start": 300}


def vary(draft: Draft, **factors: float) -> None:
    draft.faults.append({"at": 0, "kind": "vary", "seed": 1} | {name: [f, f] for name, f in factors.items()})


def slow_down(draft: Draft, **more: float) -> None:
    vary(draft, step_time=1.4, link_rate=0.9, **more)
    draft.event("computed")["t"] = draft.event("stored", step="mask")["t"] = 245


def held_up(draft: Draft, at_s: float, named: dict[str, object], node: str = WORKER) -> None:
    draft.log(at_s, node, "failure", about=[node], jobs=["j"], **named)


def test_a_step_takes_its_time_by_the_factor(draft: Draft) -> None:
    vary(draft, step_time=1.4)
    draft.breaks(Rule.STEP, "takes 35.0 s, but ran for 25.0")
    draft.event("computed")["t"] = draft.event("stored", step="mask")["t"] = 245
    draft.passes()


def test_a_step_may_be_quicker_only_by_the_factor(draft: Draft) -> None:
    draft.event("computed")["start"] = 220
    draft.breaks(Rule.STEP, "takes 25.0 s, but ran for 15.0")
    vary(draft, step_time=0.6)
    draft.passes()


def test_an_output_is_no_larger_than_the_factor_makes_it(draft: Draft) -> None:
    vary(draft, output_size=0.8)
    draft.breaks(Rule.EVENTS, "lies outside the output's 480.00 MB")


def test_an_output_is_no_smaller_than_the_factor_makes_it(draft: Draft) -> None:
    vary(draft, output_size=1.2)
    draft.breaks(Rule.GROUND_COPIES, "MB 600.00 to 720.00")


def test_a_contact_carries_its_rate_by_the_factor(draft: Draft) -> None:
    vary(draft, link_rate=0.5)
    draft.breaks(Rule.VOLUME, "at 25 MB/s")


def test_variation_alone_excuses_nothing(draft: Draft) -> None:
    slow_down(draft)
    make_late(draft)
    draft.breaks(Rule.LATE, "no failure event names it")
    draft.log(240, "alpha", "failure", kind="plan_broken", about=[WORKER], jobs=["j"])
    draft.breaks(Rule.LATE, "names no node that had had a fault")


def test_a_job_is_set_back_only_by_variation_that_is_named(draft: Draft) -> None:
    slow_down(draft)
    draft.log(240, "alpha", "failure", kind="plan_broken", about=[WORKER], jobs=["j"])
    draft.breaks(Rule.SET_BACK, "in a run without faults")
    held_up(draft, 235, SLOW_STEP)
    draft.passes()


def test_a_piece_that_is_held_up_after_its_job_has_ended_breaks_no_rule(draft: Draft) -> None:
    slow_down(draft)
    held_up(draft, 450, SLOW_CONTACT)
    draft.passes()


@pytest.mark.parametrize(
    ("at_s", "named", "node", "objection"),
    [
        (235, SLOW_STEP, WORKER, None),
        (305, SLOW_CONTACT, WORKER, None),
        (235, SLOW_STEP, SPARE, "names a node at which the job had no work or data just then"),
        (308, SLOW_STEP, WORKER, "was not logged while what it names was in the way"),
        (250, SLOW_CONTACT, WORKER, "was not logged while what it names was in the way"),
        (318, SLOW_CONTACT, WORKER, "was logged only once the job was late"),
    ],
)
def test_variation_excuses_a_job_that_it_was_in_the_way_of(
    draft: Draft, at_s: float, named: dict[str, object], node: str, objection: str | None
) -> None:
    slow_down(draft)
    make_late(draft)
    held_up(draft, at_s, named, node)
    if objection:
        draft.breaks(Rule.LATE, objection)
    else:
        assert draft.passes().figures["late"] == 1


@pytest.mark.parametrize(("commanded", "ordered_s"), [(CAMERA, None), (CAMERA, 20), (SPARE, None)])
def test_a_slow_contact_excuses_a_job_only_for_a_command_that_it_was_waiting_for(
    draft: Draft, commanded: str, ordered_s: float | None
) -> None:
    slow_down(draft)
    make_late(draft)
    a, b, start_s, *_ = draft.contacts[0]
    if ordered_s:
        draft.event("ordered", node=CAMERA)["t"] = ordered_s
    named = {"kind": "slow_contact", "peer": a, "start": start_s, "commanded": commanded}
    held_up(draft, 60, named, b)
    assert draft.verdict().counts[Rule.LATE] == ((commanded, ordered_s) != (CAMERA, None))


@pytest.mark.parametrize("flaw", [None, "a station", "a replaced plan", "held back"])
def test_a_slow_contact_excuses_no_job_for_a_command_that_it_cannot_have_needed(
    draft: Draft, flaw: str | None
) -> None:
    slow_down(draft)
    make_late(draft)
    a, b, start_s, *_ = draft.contacts[0]
    draft.event("booked").update(revision=1, uplink_s=70 if flaw == "held back" else None)
    if flaw == "a replaced plan":
        draft.log(20, "alpha", "booked", job="j", nodes=[SPARE, WORKER, "alpha"], revision=2)
    order = {"revision": 1, "commanded": "alpha" if flaw == "a station" else CAMERA}
    held_up(draft, 60, {"kind": "slow_contact", "peer": a, "start": start_s, **order}, b)
    assert draft.verdict().counts[Rule.LATE] == (flaw is not None)


@pytest.mark.parametrize(
    ("named", "untruth"),
    [
        (SLOW_STEP, "names step mask of job j, which kept to its figure"),
        (LARGE_OUTPUT, "names step mask of job j, which kept to its figure"),
        (SLOW_STEP | {"step": "cap"}, "names no processing step"),
        (SLOW_STEP | {"job": "other"}, "names no processing step"),
        (SLOW_CONTACT, "which kept to its rate"),
        (SLOW_CONTACT | {"peer": CAMERA}, "names no contact of that node"),
    ],
)
def test_an_event_must_name_something_that_was_worse_than_its_figure(
    draft: Draft, named: dict[str, object], untruth: str
) -> None:
    vary(draft, step_time=0.9)
    make_late(draft)
    held_up(draft, 305, named)
    draft.breaks(Rule.VARIATION, untruth, also=(Rule.LATE,))


def test_a_slow_contact_excuses_no_job_that_had_nothing_to_send_over_it(draft: Draft) -> None:
    slow_down(draft)
    make_late(draft)
    held_up(draft, 301, SLOW_CONTACT | {"peer": WORKER}, "alpha")
    draft.breaks(Rule.LATE, "had nothing to send")


@pytest.mark.parametrize("start_s", [245, 250], ids=["pushed back", "after a break"])
def test_a_slow_step_is_in_the_way_until_the_steps_that_it_pushed_back_have_run(
    draft: Draft, start_s: float
) -> None:
    slow_down(draft)
    make_late(draft)
    draft.output(start_s + 35, WORKER, "computed", "mask", attempt=2, start=start_s, inputs={"cap": 1})
    held_up(draft, 308, SLOW_STEP)
    if start_s == 245:
        draft.passes()
    else:
        draft.breaks(Rule.LATE, "was not logged while what it names was in the way")


@pytest.mark.parametrize("is_capture", [False, True])
def test_a_step_that_was_cut_short_passes_a_slow_steps_delay_on(draft: Draft, is_capture: bool) -> None:
    slow_down(draft)
    make_late(draft)
    draft.log(280, WORKER, "abandoned", job="j", start=245, end=280, is_capture=is_capture)
    held_up(draft, 308, SLOW_STEP)
    if is_capture:
        draft.breaks(Rule.LATE, "was not logged while what it names was in the way")
    else:
        draft.passes()


@pytest.mark.parametrize(
    ("at_s", "node", "dropped", "is_excuse"),
    [
        (209, WORKER, {"kind": "store_full", "step": "mask"}, True),
        (209, WORKER, {"kind": "step_dropped", "step": "mask"}, False),
        (209, WORKER, {"kind": "store_full", "step": "cap"}, False),
        (209, SPARE, {"kind": "store_full", "step": "mask"}, False),
        (190, WORKER, {"kind": "store_full", "step": "mask"}, False),
    ],
    ids=["for room", "for another reason", "another step", "elsewhere", "earlier"],
)
def test_a_large_output_that_was_never_stored_excuses_a_job_only_if_it_found_no_room_there_and_then(
    draft: Draft, at_s: float, node: str, dropped: dict[str, object], is_excuse: bool
) -> None:
    vary(draft, output_size=1.2)
    for line in draft.events:
        if line.get("step") == "mask" and "size_mb" in line:
            line["size_mb"] = 720
    make_late(draft)
    held_up(draft, 209, LARGE_OUTPUT)
    held_up(draft, at_s, {"job": "j", "attempt": 1, **dropped}, node)
    if is_excuse:
        assert draft.passes().figures["late"] == 1
    else:
        draft.breaks(Rule.LATE, "was not logged while what it names was in the way")


@pytest.mark.parametrize("is_set_aside", [False, True])
def test_a_large_output_that_is_set_aside_is_in_nobodys_way(draft: Draft, is_set_aside: bool) -> None:
    vary(draft, output_size=1.2)
    for line in draft.events:
        if line.get("step") == "mask" and "size_mb" in line:
            line["size_mb"] = 720
    make_late(draft)
    if is_set_aside:
        draft.piece(236, WORKER, "set_aside", "mask", size_mb=720)
    held_up(draft, 305, LARGE_OUTPUT)
    assert draft.verdict().counts[Rule.LATE] == is_set_aside
