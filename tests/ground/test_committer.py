"""A change to the plans takes effect whole or not at all, and only on the plans that it was made for."""

import pytest
from msgspec.structs import replace

from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.term import Term
from overfly.model.jobs.plan import Plan, PlanChange, Reservations
from overfly.resources.timelines import FLAGS, FULL, SUNK
from tests.fleets import small, small_contacts
from tests.ground.one_job import PLAN
from tests.resources.test_ledger import LINK, STORE, reserve


class Replicas(list[list[Reservations]]):
    reset, apply = list.clear, list.append


def plan(job: str, revision: int, start_s: int) -> Plan:
    return replace(
        PLAN, job=job, revision=revision, reservations=reserve(job, (LINK, start_s, start_s + 100))
    )


def with_two_jobs() -> tuple[Committer, Replicas, Term]:
    replicas, term = Replicas(), Term(0)
    committer = Committer(small(), small_contacts(), replicas, term, lambda: 0)
    assert committer.commit(PlanChange(plan("a", 1, 0))) and committer.commit(PlanChange(plan("b", 1, 100)))
    replicas.clear()
    return committer, replicas, term


def test_a_new_job_can_take_the_slot_of_one_that_moves_in_the_same_change() -> None:
    committer, replicas, _ = with_two_jobs()
    urgent, moved = plan("c", 1, 0), plan("a", 2, 200)
    assert not committer.commit(PlanChange(urgent))
    assert committer.commit(PlanChange(urgent, (moved,)))
    assert replicas == [[urgent.reservations, moved.reservations]]


def test_a_change_that_does_not_fit_changes_nothing() -> None:
    committer, replicas, _ = with_two_jobs()
    before = dict(committer.ledger.held)
    assert not committer.commit(PlanChange(plan("c", 1, 0), (plan("a", 2, 150),)))
    assert committer.ledger.held == before and not replicas


def test_a_change_is_void_if_one_of_its_jobs_has_moved_on() -> None:
    committer, *_ = with_two_jobs()
    assert committer.commit(PlanChange(plan("a", 2, 300)))
    assert not committer.commit(PlanChange(plan("a", 2, 500)))
    committer.release([Reservations("b")])
    assert not committer.commit(PlanChange(plan("b", 2, 700)))


def test_a_leader_that_has_resigned_leaves_the_replicas_to_its_successor() -> None:
    committer, replicas, term = with_two_jobs()
    term.resign()
    committer.release([Reservations("a")])
    assert not replicas


def test_the_room_that_a_change_frees_is_used_only_once_that_is_saved() -> None:
    committer, *_ = with_two_jobs()
    assert committer.commit(PlanChange(plan("a", 2, 300)))
    assert not committer.commit(PlanChange(plan("c", 1, 0)))
    assert committer.commit(PlanChange(plan("d", 1, 500)))
    committer.note_saved(["a"])
    assert committer.commit(PlanChange(plan("c", 1, 0)))


def test_an_unsaved_change_is_taken_back_whole() -> None:
    committer, *_ = with_two_jobs()
    before, change = dict(committer.ledger.held), PlanChange(plan("c", 1, 0), (plan("a", 2, 200),))
    assert committer.commit(change) and sorted(committer.revert("a")) == ["a", "c"]
    assert committer.ledger.held == before and not any(map(committer.is_current, change.plans))
    assert committer.commit(change)


@pytest.mark.parametrize(("share", "fits"), [(0.3, True), (0.7, False)])
def test_a_store_that_an_unsaved_change_has_freed_takes_only_what_fits_either_way(
    share: float, fits: bool
) -> None:
    def storing(job: str, share: float) -> Plan:
        return replace(plan(job, 1, 0), reservations=reserve(job, (STORE, 0, 900, int(share * FULL))))

    committer, *_ = with_two_jobs()
    assert committer.commit(PlanChange(storing("c", 0.5)))
    committer.note_saved(["c"])
    assert committer.commit(PlanChange(plan("c", 2, 300)))
    assert committer.commit(PlanChange(storing("d", share))) == fits
    assert committer.ledger.held.keys() == set("abcd" if fits else "abc")


def test_data_that_overfills_a_store_is_not_saved_before_a_plan_that_has_found_room_there() -> None:
    committer, *_ = with_two_jobs()
    room = reserve("c", (STORE, 0, 900, int(0.7 * FULL)))
    assert committer.commit(PlanChange(replace(plan("c", 1, 0), reservations=room)))
    (rows := committer.ledger.unpack(room).copy())[:, FLAGS] |= SUNK
    repair = PlanChange(replace(plan("a", 2, 0), reservations=committer.ledger.pack("a", rows)))
    assert not committer.commit(repair)
    committer.note_saved(["c"])
    assert committer.commit(repair)
