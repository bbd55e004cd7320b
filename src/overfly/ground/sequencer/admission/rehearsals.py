"""Remembers the plans of each rehearsal, so that an order's parts are planned together while nothing is reserved.

Each part is one dry run, and waits for its turn like any other. So a large order keeps one worker at most, and the
leader's loop no longer than one job does. The worker supposes the earlier parts in its own replica of the ledger.

Nothing is stored. A rehearsal is forgotten once its caller has gone quiet, or with its leader.
"""

from dataclasses import dataclass, field
from functools import cached_property, partial

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.sequencer.admission.usage import SupposedUsage, Usage
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Plan, PlanChange, PlanRequest, Reservations
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.model.ports import Clock
from overfly.model.timeouts import PATIENCE_WALL_S


@dataclass
class _Rehearsal:
    usage: SupposedUsage
    changes: list[PlanChange] = field(default_factory=list)
    tries: int = 0


class Outset:
    """The fleet as one dry run of a rehearsal finds it at `at_s`, if every plan has been kept until then.

    That is worked out only when it is asked for, so a try that is turned away costs next to nothing.
    """

    def __init__(
        self, rehearsal: _Rehearsal, owner: str, ahead_s: float, at_s: float, jobs: LiveJobs, vacate_s: float
    ) -> None:
        self._rehearsal, self._owner, self._try = rehearsal, owner, rehearsal.tries
        self.ahead_s, self._at_s, self._jobs, self._vacate_s = ahead_s, at_s, jobs, vacate_s

    @cached_property
    def _own(self) -> dict[str, Plan]:
        return {plan.job: plan for change in self._rehearsal.changes for plan in change.plans}

    def _ended_by(self, time_s: float) -> set[str]:
        if not self.ahead_s:
            return set()
        plans = {key: job.live.plan for key, job in self._jobs.saved.items()} | self._own
        return {key for key, plan in plans.items() if plan.delivery_s <= time_s}

    @property
    def ends_s(self) -> list[float]:
        """When each of the rehearsal's jobs that is under way will end."""
        return [plan.delivery_s for plan in self._own.values() if plan.delivery_s > self._at_s]

    def usage(self) -> Usage:
        self._rehearsal.usage.count_all_but(self._ended_by(self._at_s))
        return self._rehearsal.usage

    def applied_to(self, request: PlanRequest) -> PlanRequest:
        """Jobs that have ended are left out, since the ledger holds their storage until it is seen to be vacated."""
        vacated, ahead_s = self._ended_by(self._at_s - self._vacate_s), self.ahead_s
        supposed = (
            *(Reservations(key) for key in sorted(vacated & self._jobs.saved.keys())),
            *(plan.reservations for key, plan in self._own.items() if key not in vacated),
        )
        return replace(request, now_s=request.now_s + ahead_s, ahead_s=ahead_s, supposed=supposed)

    def keep(self, job: Job, change: PlanChange) -> None:
        """Have the rehearsal's later jobs planned beside this one, unless its caller has given this try up."""
        if self._try == self._rehearsal.tries:
            self._rehearsal.changes.append(change)
            self._rehearsal.usage.suppose(self._owner, job, change.plan)


class Rehearsals:
    def __init__(self, clock: Clock, state: FleetState, jobs: LiveJobs) -> None:
        self._clock, self._state, self._jobs = clock, state, jobs
        self._open: dict[tuple[str, str], _Rehearsal] = {}

    def outset(self, owner: str, rehearsed: Rehearsed, received_s: float) -> Outset | None:
        """Return what a dry run starts from, or None if the plans before it are not known here."""
        if (key := (owner, rehearsed.name)) not in self._open:
            self._open[key] = _Rehearsal(SupposedUsage(self._jobs.usage))
        rehearsal = self._open[key]
        rehearsal.tries += 1
        quiet_s = self._clock.now() + self._state.wall(PATIENCE_WALL_S)
        self._clock.at(quiet_s, partial(self._forget, key, rehearsal.tries))
        if len(rehearsal.changes) < rehearsed.fitted:
            return None
        while len(rehearsal.changes) > rehearsed.fitted:  # Its answer was lost.
            rehearsal.usage.take_back(rehearsal.changes.pop().plan.job)
        vacate_s = self._state.fleet.policy.transfers.vacate_check_s
        return Outset(
            rehearsal, owner, rehearsed.ahead_s, received_s + rehearsed.ahead_s, self._jobs, vacate_s
        )

    def _forget(self, key: tuple[str, str], tries: int) -> None:
        if key in self._open and self._open[key].tries == tries:
            del self._open[key]
