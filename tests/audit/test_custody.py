"""Promise 2: saved data survives the loss of any one satellite."""

from collections.abc import Iterable

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, WORKER, Draft


def test_a_release_that_leaves_one_holder(draft: Draft) -> None:
    draft.event("released", node=CAMERA)["t"] = 250
    draft.breaks(Rule.TWO_HOLDERS, "e-001 released it at 250.0 s, leaving e-000")


def test_an_input_may_go_once_its_reader_is_saved(draft: Draft) -> None:
    draft.event("released", node=CAMERA)["t"] = 319
    draft.passes()


def test_a_release_before_the_next_holder_has_it(draft: Draft) -> None:
    draft.piece(195, CAMERA, "released", "cap", offset_mb=500, size_mb=500)
    draft.drop("saved")
    draft.breaks(Rule.CUSTODY, "e-000 stored it only at 205.0 s")


def test_a_lone_copy_that_a_restart_brings_back_is_held_to_custody_from_then_on(draft: Draft) -> None:
    draft.piece(161, CAMERA, "released", "cap")
    draft.fault(162, "reboot", CAMERA, 1)
    draft.piece(164, CAMERA, "kept", "cap")
    draft.piece(195, CAMERA, "released", "cap", offset_mb=500, size_mb=500)
    draft.drop("saved")
    violations = [v.message for v in draft.verdict().violations if v.rule == Rule.CUSTODY]
    assert len(violations) == 1 and "released it at 195.0 s" in violations[0]


def make_a_third_copy(draft: Draft) -> None:
    draft.stored(250, SPARE, "cap", WORKER)
    draft.piece(340, SPARE, "released", "cap")


def test_two_of_three_holders_release_while_each_counts_the_other(draft: Draft) -> None:
    make_a_third_copy(draft)
    draft.event("released", node=CAMERA)["t"] = 260
    draft.passes()
    draft.event("released", node=SPARE)["t"] = 260.5
    draft.breaks(Rule.TWO_HOLDERS, "e-023 released it")


def test_a_destroyed_copy_counts_until_its_loss_is_known(draft: Draft) -> None:
    make_a_third_copy(draft)
    draft.fault(255, "dropout", CAMERA)
    draft.drop("released", node=CAMERA)
    draft.event("released", node=SPARE)["t"] = 270
    draft.log(260, WORKER, "failure", kind="silent", about=[CAMERA], jobs=[])
    draft.passes()
    draft.event("failure")["node"] = SPARE
    draft.breaks(Rule.TWO_HOLDERS, "e-023 released it")


def test_no_length_of_time_tells_a_satellite_of_a_loss(draft: Draft) -> None:
    make_a_third_copy(draft)
    draft.fault(255, "dropout", CAMERA)
    draft.drop("released", node=CAMERA)
    draft.event("released", node=SPARE)["t"] = 270
    draft.postpone(260, 7200)
    assert Rule.TWO_HOLDERS not in check(draft.write()).counts
    draft.log(7400, SPARE, "failure", kind="silent", about=[CAMERA], jobs=[])
    assert Rule.TWO_HOLDERS in check(draft.write()).counts


def test_a_command_from_a_repair_tells_of_the_loss(draft: Draft) -> None:
    make_a_third_copy(draft)
    draft.fault(255, "dropout", CAMERA)
    draft.drop("released", node=CAMERA)
    draft.event("released", node=SPARE)["t"] = 315
    draft.log(260, "alpha", "replanned", job="j", about=[CAMERA], revision=2)
    draft.log(310, SPARE, "ordered", job="j", revision=1)
    draft.passes()
    draft.event("ordered", node=SPARE)["revision"] = 2
    draft.breaks(Rule.TWO_HOLDERS, "e-023 released it")
    draft.event("replanned")["t"] = 250  # about earlier trouble
    draft.passes()


def test_only_a_copy_that_is_corrupt_may_go_as_corrupt(draft: Draft) -> None:
    draft.event("released", node=CAMERA).update(t=250, why="corrupt")
    draft.breaks(Rule.TWO_HOLDERS, "e-001 released it")
    draft.strike(240, "corrupt", CAMERA, 240)
    draft.passes()


def test_a_copy_that_is_set_aside_is_no_holder_until_it_is_read_again(draft: Draft) -> None:
    draft.piece(220, CAMERA, "set_aside", "cap")
    draft.breaks(Rule.TWO_HOLDERS, "e-001 released it at 220.0 s")
    draft.strike(215, "corrupt", CAMERA, 215)
    draft.passes()
    draft.piece(230, CAMERA, "read_again", "cap")
    assert draft.passes().figures["second_copy_p100_s"] == 10


def test_a_copy_that_is_set_aside_must_still_leave_the_store(draft: Draft) -> None:
    draft.strike(215, "corrupt", CAMERA, 215)
    draft.event("released", node=CAMERA).update(t=220, event="set_aside")
    draft.breaks(Rule.STORES_EMPTY, "1000.0 MB of cap#1 are still on e-001")


@pytest.mark.parametrize("event", ["kept", "read_again"])
def test_a_copy_that_was_released_does_not_come_back_without_a_start(draft: Draft, event: str) -> None:
    draft.piece(400, CAMERA, event, "cap")
    draft.piece(410, CAMERA, "released", "cap")
    draft.breaks(Rule.EVENTS, f"is `{event}`")


def test_a_copy_that_was_on_a_damaged_disk_may_go_as_corrupt(draft: Draft) -> None:
    draft.fault(220, "damage", CAMERA, 10)
    draft.piece(231, CAMERA, "kept", "cap")
    draft.event("released", node=CAMERA).update(t=250, why="corrupt")
    draft.passes()


def test_damage_is_no_excuse_for_another_holder(draft: Draft) -> None:
    make_a_third_copy(draft)
    draft.fault(255, "damage", SPARE, 10)
    draft.piece(266, SPARE, "kept", "cap")
    draft.event("released", node=CAMERA)["t"] = 270
    draft.event("released", node=WORKER, step="cap").update(t=280, why="corrupt")
    draft.breaks(Rule.TWO_HOLDERS, "e-000 released it")


def test_damage_is_no_excuse_for_what_was_stored_afterwards(draft: Draft) -> None:
    draft.fault(20, "damage", CAMERA, 10)
    draft.event("released", node=CAMERA).update(t=250, why="corrupt")
    draft.breaks(Rule.TWO_HOLDERS, "e-001 released it")
    draft.drop("released", node=CAMERA)
    draft.fault(250, "reboot", CAMERA, 30)
    draft.breaks(Rule.DURABLE, "not kept after the reboot at 250.0 s")


def test_saved_too_soon(draft: Draft) -> None:
    draft.event("saved")["t"] = 190
    draft.breaks(Rule.SAVED, "MB 500.00 to 1000.00 is held by e-001 alone")


def test_an_output_that_is_no_longer_needed_may_be_freed_as_it_is_called_saved(draft: Draft) -> None:
    draft.event("saved")["t"] = draft.event("released", node=CAMERA)["t"] = 330
    draft.passes()


def test_a_saved_attempt_gives_way_only_to_a_saved_one(draft: Draft) -> None:
    draft.output(250, "alpha", "superseded", "cap")
    draft.breaks(Rule.SUPERSEDED, "no other attempt")


def test_a_superseded_attempt_is_not_needed(draft: Draft) -> None:
    draft.output(175, CAMERA, "captured", "cap", attempt=2, start=160)
    draft.stored(175, CAMERA, "cap", attempt=2)
    draft.stored(250, WORKER, "cap", CAMERA, attempt=2)
    for node in (CAMERA, WORKER):
        draft.piece(270, node, "released", "cap", attempt=2)
    draft.breaks(Rule.TWO_HOLDERS, "cap#2")
    draft.output(260, "alpha", "superseded", "cap", attempt=2)
    assert draft.passes().figures["executions_per_step"] == 1.5


def test_a_reboot_loses_nothing_that_was_stored(draft: Draft) -> None:
    draft.fault(250, "reboot", CAMERA, 30)
    draft.breaks(Rule.DURABLE, "not kept after the reboot at 250.0 s")
    draft.piece(281, CAMERA, "kept", "cap")
    draft.passes()


def test_a_rollback_may_lose_pieces_and_bring_others_back(draft: Draft) -> None:
    draft.fault(250, "rollback", CAMERA, 30, age_s=200)
    draft.fault(400, "rollback", CAMERA, 30, age_s=200)
    draft.piece(431, CAMERA, "kept", "cap")
    draft.breaks(Rule.STORES_EMPTY, "1000.0 MB of cap#1 are still on e-001")
    draft.piece(440, CAMERA, "released", "cap")
    draft.passes()


def test_the_second_copy_is_made_again(draft: Draft) -> None:
    draft.drop("released", node=CAMERA)
    draft.fault(208, "dropout", CAMERA)
    make_a_third_copy(draft)
    figures = draft.passes().figures
    assert (figures["second_copies_remade"], figures["second_copy_p100_s"]) == (1, 42)


def leave_single(draft: Draft, until_s: float, starts_s: Iterable[float], mbps: float = 200) -> None:
    """The capture's maker is lost, and its other holder has crosslinks at `starts_s` but makes no second copy."""
    draft.job["deadline_s"] = 20_000
    for node in ("alpha", "beta"):
        draft.drop("stored", node=node)
    draft.drop("delivered")
    draft.drop("released", node=CAMERA)
    del draft.history[2:]
    draft.postpone(330, until_s)
    draft.call(until_s, "cancel", 200)
    draft.summary |= {"delivered": 0, "wait_p50_s": None, "wait_p95_s": None, "wait_p99_s": None}
    draft.fault(208, "dropout", CAMERA)
    draft.passes()  # It has had no chance.
    draft.contacts += [[WORKER, SPARE, start_s, start_s + 200, mbps, 0] for start_s in starts_s]


def test_a_needed_byte_left_single_for_hours(draft: Draft) -> None:
    leave_single(draft, 15_000, (1000, 2000, 6000))
    draft.breaks(Rule.SECOND_COPY, "had only e-000 until 15000.0 s")


def test_a_holder_with_many_chances_has_only_two_hours(draft: Draft) -> None:
    leave_single(draft, 7500, range(1000, 7000, 250))
    draft.breaks(Rule.SECOND_COPY, "had only e-000 until 7500.0 s")


def test_a_contact_with_a_lost_peer_is_no_chance(draft: Draft) -> None:
    leave_single(draft, 15_000, (1000, 2000, 6000))
    draft.fault(5000, "dropout", SPARE)
    draft.breaks(Rule.SECOND_COPY, "had only e-000 until 15000.0 s")
    draft.contacts[-2][2:4] = 7000, 7200
    draft.passes()


def test_a_contact_without_room_is_no_chance(draft: Draft) -> None:
    leave_single(draft, 15_000, (1000, 2000, 6000), mbps=10)
    draft.passes()


def test_a_lack_of_room_is_no_excuse_for_ever(draft: Draft) -> None:
    leave_single(draft, 22_000, (1000, 2000, 6000), mbps=10)
    draft.breaks(Rule.SECOND_COPY, "had only e-000 until 22000.0 s")


def test_a_holder_whose_chances_all_came_early_is_at_fault_too(draft: Draft) -> None:
    leave_single(draft, 15_000, (1000, 2000, 3000))
    draft.breaks(Rule.SECOND_COPY, "had only e-000 until 15000.0 s")


def test_a_satellite_must_make_the_second_copy_while_no_site_leads(draft: Draft) -> None:
    leave_single(draft, 15_000, (1000, 2000, 6000))
    for site in ("beta", "gamma"):
        draft.fault(700, "pause", site, 13_000)
    draft.breaks(Rule.SECOND_COPY, "had only e-000 until 15000.0 s")


def test_a_lone_piece_that_moves_on_still_needs_a_second_copy(draft: Draft) -> None:
    leave_single(draft, 15_000, range(1000, 14_700, 250))
    draft.stored(250, SPARE, "cap", WORKER)
    draft.event("released", node=WORKER, step="cap")["t"] = 255
    draft.piece(15_340, SPARE, "released", "cap")
    draft.breaks(Rule.SECOND_COPY, "had only e-023 until 15000.0 s")


def capture_again(draft: Draft) -> None:
    draft.output(175, CAMERA, "captured", "cap", attempt=2, start=160)
    draft.stored(175, CAMERA, "cap", attempt=2)


def test_a_saved_attempt_does_not_give_way_to_one_that_is_superseded(draft: Draft) -> None:
    capture_again(draft)
    draft.stored(250, WORKER, "cap", CAMERA, attempt=2)
    draft.output(260, "alpha", "superseded", "cap", attempt=2)
    for node in (CAMERA, WORKER):
        draft.piece(270, node, "released", "cap", attempt=2)
    draft.passes()
    draft.output(280, "beta", "superseded", "cap")
    draft.breaks(Rule.SUPERSEDED, "cap#1 is saved, and is superseded at 280.0 s")


def test_saved_counts_no_copy_that_is_known_to_be_lost(draft: Draft) -> None:
    erased = "e-002"
    draft.contacts.append([CAMERA, erased, 50, 500, 200, 0])
    draft.log(0, erased, "started")
    capture_again(draft)
    draft.stored(200, erased, "cap", CAMERA, attempt=2, size_mb=500)
    draft.fault(205, "dropout", erased)
    draft.stored(250, WORKER, "cap", CAMERA, attempt=2, offset_mb=500, size_mb=500)
    draft.piece(340, CAMERA, "released", "cap", attempt=2)
    draft.piece(340, WORKER, "released", "cap", attempt=2, offset_mb=500, size_mb=500)
    draft.output(251, CAMERA, "saved", "cap", attempt=2)
    draft.passes()
    draft.log(210, CAMERA, "failure", kind="missed_contact", about=[erased, CAMERA], jobs=[])
    draft.breaks(Rule.SAVED, "MB 0.00 to 500.00 is held by e-001 alone")


def test_a_retake_is_needed_though_its_reader_once_had_a_saved_output(draft: Draft) -> None:
    neighbour = "e-022"
    draft.events = [event for event in draft.events if event["t"] <= 235]
    del draft.history[2:]
    draft.contacts += [[SPARE, "alpha", 540, 620, 400, 0.1], [SPARE, neighbour, 600, 1000, 200, 0]]
    draft.log(0, neighbour, "started")
    draft.stored(265, CAMERA, "mask", WORKER)
    for holder in (CAMERA, WORKER):
        draft.fault(270, "dropout", holder)
    draft.log(400, "alpha", "failure", kind="plan_broken", about=[CAMERA, WORKER], jobs=["j"])
    draft.log(401, "alpha", "replanned", job="j", about=[CAMERA, WORKER], revision=2)
    draft.log(401, "alpha", "booked", job="j", nodes=[SPARE, neighbour, "alpha"], revision=2)
    draft.log(541, SPARE, "ordered", job="j", revision=2)
    draft.output(672, SPARE, "captured", "cap", attempt=2, start=657, off_nadir_deg=5.0, azimuth_deg=90.0)
    draft.stored(672, SPARE, "cap", attempt=2)
    draft.stored(720, neighbour, "cap", SPARE, attempt=2)
    draft.call(800, "cancel", 200)
    draft.summary |= {"delivered": 0, "wait_p50_s": None, "wait_p95_s": None, "wait_p99_s": None}
    for holder in (SPARE, neighbour):
        draft.piece(900, holder, "released", "cap", attempt=2)
    draft.passes()
    draft.event("released", node=SPARE)["t"] = 730
    draft.breaks(Rule.TWO_HOLDERS, "e-023 released it")


def test_a_contact_that_other_jobs_have_filled_is_a_chance_all_the_same(draft: Draft) -> None:
    leave_single(draft, 15_000, starts_s := (1000, 2000, 6000))
    for start_s in starts_s:
        draft.stored(start_s + 190, SPARE, "cap", WORKER, job="other", size_mb=100_000)
    assert draft.verdict().counts[Rule.SECOND_COPY]
