"""Commits plans to the leader's ledger. No plan takes effect in any other way.

Planner workers propose plans side by side, each against its own replica of the ledger, and the committer checks each
proposal against the real one. This is the shared-state scheduling of Omega (Schwarzkopf and others, 2013).

A change is *unsaved* from its commit until its write is queued. It is taken back if one of its shards is lost by then,
and another shard's write may overtake it. So no other plan may use the room that it has freed until then,
or overfill a store in which it has found room.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.plan import ContactPlan
from overfly.ground.term import Term
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Plan, PlanChange, Reservations
from overfly.model.ports import Planners
from overfly.resources import timelines as tl
from overfly.resources.flight import FlightLog
from overfly.resources.ledger import Ledger


class _Before(NamedTuple):
    """What a job had before an unsaved change. A new job had no revision."""

    revision: int | None
    reservations: Reservations


class _Unpacked(NamedTuple):
    """What each check needs of an unsaved job. There may be more of those than the ledger keeps unpacked."""

    replaced: tl.Rows
    booked: NDArray[np.int32]
    """The resources of its new plan."""


class Committer:
    def __init__(
        self,
        fleet: Fleet,
        contacts: ContactPlan,
        replicas: Planners,
        term: Term,
        now: Callable[[], float],
        followed: Ledger | None = None,
    ) -> None:
        """Each job that is in a `followed` ledger must be adopted or released before any plan is made."""
        self.ledger = followed or Ledger(fleet)
        self.flight = FlightLog(fleet, contacts, self.ledger, now)
        self._replicas, self._term, self._satellites = replicas, term, len(fleet.satellites)
        self._now = now
        self._revisions: dict[str, int] = {}
        self.unsaved: dict[str, dict[str, _Before]] = {}
        """For each job of an unsaved change, all the jobs of that change."""
        self._unpacked: dict[str, _Unpacked] = {}
        self.awaited: set[str] = set()
        """The jobs whose products others read. No exchange may move them, since those others would be late."""
        replicas.reset()

    def commit(self, change: PlanChange) -> bool:
        """Reserve the resources of all plans in `change`, or of none if there is a conflict.

        Return whether they were. Each plan must then go to its job's shard, which has it saved.

        There is a conflict if the reservations do not fit or break a flight limit, or if a job has ended or got
        another plan since it was planned.
        """
        is_current = all(self._is_next(plan) for plan in change.plans)
        reservations = [plan.reservations for plan in change.plans]
        if not (is_current and self.ledger.fits(reservations) and self.flight.allows(reservations)):
            return False
        if self.may_need_unsaved(reservations):
            return False
        self.force(change)
        return True

    def force(self, change: PlanChange) -> None:
        """Commit a change without any check."""
        keys, held = [plan.job for plan in change.plans], self.ledger.held
        before = {key: _Before(self._revisions.get(key), held.get(key, Reservations(key))) for key in keys}
        self.unsaved |= dict.fromkeys(keys, before)
        for plan in change.plans:
            old, new = map(self.ledger.unpack, (before[plan.job].reservations, plan.reservations))
            self._unpacked[plan.job] = _Unpacked(old, new[:, tl.RESOURCE])
        self.adopt(change.plans)

    def note_saved(self, keys: Iterable[str]) -> None:
        """Note that these jobs' plans are queued for the records, so that any later write comes after them."""
        for key in keys:
            self.unsaved.pop(key, None)
            self._unpacked.pop(key, None)

    def revert(self, key: str) -> list[str]:
        """Take back the unsaved change that this job is part of, if there is one. Return all its jobs."""
        before = self.unsaved.get(key, {})
        self.note_saved(before)
        self.release([old.reservations for old in before.values()])
        self._revisions |= {job: old.revision for job, old in before.items() if old.revision is not None}
        return list(before)

    def free_mb(self, satellite: str, from_s: float) -> float:
        """Return how much of a store stays free from `from_s` on, whichever of the unsaved changes are taken back."""
        ledger, replaced = self.ledger, self._replaced_rows()
        with ledger.supposing([ledger.pack("", replaced)] if len(replaced) else []):
            return ledger.free_mb(satellite, from_s)

    def may_take_back(self, resources: Sequence[int], start_s: int, end_s: int) -> bool:
        """Return whether an unsaved change has replaced a reservation of one of `resources` within that time."""
        rows = self._replaced_rows()
        rows = rows[(rows[:, tl.START] < end_s) & (start_s < rows[:, tl.END])]
        return bool(np.isin(rows[:, tl.RESOURCE], resources).any())

    def _replaced_rows(self) -> tl.Rows:
        replaced = [job.replaced for job in self._unpacked.values() if len(job.replaced)]
        return np.concatenate(replaced) if replaced else tl.to_array([])

    def is_current(self, plan: Plan) -> bool:
        return self._revisions.get(plan.job) == plan.revision

    def may_need_unsaved(self, change: Sequence[Reservations]) -> bool:
        """Return whether `change` might not fit beside the reservations that unsaved changes have replaced.

        Flight limits tie a satellite's resources and times together, so with those the same node is enough.
        """
        if self.overfilled_unsaved(change):
            return True
        if not len(old_rows := self._replaced_rows()):
            return False
        ledger, rows = self.ledger, np.concatenate(list(map(self.ledger.unpack, change)))
        if self.flight.limits.memory_s:
            old_nodes, nodes = (ledger.resources.node[some[:, tl.RESOURCE]] for some in (old_rows, rows))
            if (np.intersect1d(old_nodes, nodes) < self._satellites).any():
                return True
        old_rows = old_rows[np.isin(old_rows[:, tl.RESOURCE], rows[:, tl.RESOURCE], kind="table")]
        new = rows[:, None]
        is_then = (new[..., tl.START] < old_rows[:, tl.END]) & (old_rows[:, tl.START] < new[..., tl.END])
        shared = old_rows[(is_then & (new[..., tl.RESOURCE] == old_rows[:, tl.RESOURCE])).any(axis=0)]
        return len(shared) > 0 and not self._has_room_beside(change, shared)

    def overfilled_unsaved(self, change: Sequence[Reservations]) -> set[str]:
        """Return the jobs of unsaved changes that have booked a store where `change` has data, if it overbooks."""
        if not self.unsaved:
            return set()
        ledger, rows = self.ledger, np.concatenate(list(map(self.ledger.unpack, change)))
        if not len(stores := rows[rows[:, tl.FLAGS] & tl.SUNK > 0, tl.RESOURCE]):
            return set()
        has_data = np.zeros(len(ledger.resources.ids), np.bool_)
        has_data[stores] = True
        keys = {
            key for key, job in self._unpacked.items() if key in ledger.held and has_data[job.booked].any()
        }
        return keys if keys and ledger.would_overbook(change, self._now()) else set()

    def _has_room_beside(self, change: Sequence[Reservations], shared: tl.Rows) -> bool:
        """Return whether the `shared` reservations are all of levels that hold both them and `change`.

        The repairs after one fault nearly always share some store, and nearly always one that has room.
        """
        return bool(shared[:, tl.PARTS].all()) and self.ledger.holds(shared, change, shared)

    def _is_next(self, plan: Plan) -> bool:
        latest = self._revisions.get(plan.job)
        return plan.is_first if latest is None else plan.revision == latest + 1

    def adopt(self, plans: Sequence[Plan]) -> None:
        """Reserve plans without any check, as a new leader does with those in the records."""
        self._revisions.update((plan.job, plan.revision) for plan in plans)
        self._apply([plan.reservations for plan in plans])

    def release(self, remaining: Sequence[Reservations]) -> None:
        """Release the reservations of ended jobs, except the `remaining` ones, which may be empty."""
        for reservations in remaining:
            self._revisions.pop(reservations.owner, None)
        self._apply(remaining)

    def _apply(self, change: Sequence[Reservations]) -> None:
        if news := [new for new in change if self.ledger.held.get(new.owner) is not new]:
            self.flight.before(news)
            self.ledger.apply(news)
        if self._term.is_open:  # Otherwise the replicas belong to the next term.
            self._replicas.apply(change)
