"""Commits plans to the leader's ledger. No plan takes effect in any other way.

Planner workers propose plans side by side, each against its own replica of the ledger, and the committer checks each
proposal against the real one. This is the shared-state scheduling of Omega (Schwarzkopf and others, 2013).
"""

from collections.abc import Callable, Sequence

from overfly.contacts.plan import ContactPlan
from overfly.ground.term import Term
from overfly.model.fleet import Fleet
from overfly.model.plan import Plan, PlanChange, Reservations
from overfly.model.ports import Planners
from overfly.resources.flight import FlightLog
from overfly.resources.ledger import Ledger


class Committer:
    def __init__(
        self, fleet: Fleet, contacts: ContactPlan, replicas: Planners, term: Term, now: Callable[[], float]
    ) -> None:
        self.ledger = Ledger(fleet)
        self.flight = FlightLog(fleet, contacts, self.ledger, now)
        self._replicas, self._term = replicas, term
        self._revisions: dict[str, int] = {}
        replicas.reset()

    def commit(self, change: PlanChange) -> bool:
        """Reserve the resources of all plans in `change`, or of none if there is a conflict.

        Return whether they were. The caller then saves the plans with `FencedWriter.save`.

        There is a conflict if the reservations do not fit or break a flight limit, or if a job has ended or got
        another plan since it was planned.
        """
        is_current = all(self._is_next(plan) for plan in change.plans)
        reservations = [plan.reservations for plan in change.plans]
        if not (is_current and self.ledger.fits(reservations) and self.flight.allows(reservations)):
            return False
        self.adopt(change.plans)
        return True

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
        self.flight.before(change)
        self.ledger.apply(change)
        if self._term.is_open:  # Otherwise the replicas belong to the next term.
            self._replicas.apply(change)
