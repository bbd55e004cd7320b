"""Queues requests for the planner workers, and has each one planned until its plan can be committed."""

import heapq
import math
from collections.abc import Callable
from enum import IntEnum
from functools import partial
from itertools import count
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.committer import Committer
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import refusal_for_size
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.plan import Plan, PlanChange, PlanRequest, Refusal
from overfly.model.ports import SiteHost

MakeRequest = Callable[[float], PlanRequest]
"""A function that builds a `PlanRequest`, given the plan's start time. It is called anew for each try at planning."""


class Priority(IntEnum):
    REPAIR = 0
    URGENT = 1
    ROUTINE = 2
    DRY_RUN = 3


class _Waiting(NamedTuple):
    place_s: float
    serial: int
    turn: Future[None]
    came_s: float


class _Unsent(NamedTuple):
    """The times of a plan that is committed, but whose commands have not been sent."""

    asked_s: float
    leaves_s: float
    """When the plan has its commands leave."""
    frozen_s: float
    """For how long this site had been paused by then, in all."""


def workers_wanted(fleet: Fleet) -> int:
    """Return how many planner workers a leader should have. A larger fleet has more jobs and repairs to plan."""
    policy = fleet.policy.queue
    return max(policy.min_workers, math.ceil(len(fleet.satellites) / policy.satellites_per_worker))


class PlannerQueue:
    def __init__(self, host: SiteHost, state: FleetState, committer: Committer) -> None:
        self._host = host
        self._state = state
        self._committer = committer
        self._policy = state.fleet.policy.queue
        self._waiting: list[_Waiting] = []
        self._serial = count()
        self._planning = 0
        self._unsent: dict[str, _Unsent] = {}
        self._slowest = (0.0, 0.0)
        """The longest recent delay from requesting a plan to sending its commands, and the time when it was measured.
        """

    @property
    def is_behind(self) -> bool:
        return len(self._waiting) > self._policy.behind_per_worker * self._at_once

    @property
    def backlog_s(self) -> float:
        """The longest time that a request has been waiting for its turn."""
        return max((self._host.now() - waiting.came_s for waiting in self._waiting), default=0.0)

    async def plan(
        self,
        priority: Priority,
        make_request: MakeRequest,
        by_s: float = math.inf,
        *,
        may_overbook: bool = True,
    ) -> Plan | Refusal:
        """Queue for a planner, and return a plan that delivers by `by_s`, or a `Refusal`.

        The plan is already committed to the ledger, unless this is a dry run. A repair reserves storage for its job's
        data even where there is no room. Unless `may_overbook`, such a plan is refused.
        """
        if priority in (Priority.URGENT, Priority.ROUTINE) and self._is_overloaded(priority):
            return Refusal("ground control has more jobs than it can plan", retry_after_s=self.backlog_s)
        await self._take_turn(priority)
        try:
            return await self._plan_until_committed(
                make_request, by_s, commit=priority != Priority.DRY_RUN, may_overbook=may_overbook
            )
        finally:
            self._end_turn()

    def note_saved(self, job: str) -> None:
        """Note that a job's new plan has been saved, so its commands are being sent.

        This measures the lead time needed. If the commands are later than the plan allows for, it logs an overrun.
        """
        if (unsent := self._unsent.pop(job, None)) is None:
            return
        host, lag_s = self._host, self._host.now() - unsent.leaves_s
        self._took(host.now() - unsent.asked_s)
        if lag_s - (host.frozen_s - unsent.frozen_s) > self._state.fleet.settings.command_guard_s:
            host.log("failure", kind="overrun", about=[host.name], jobs=[job], lag_s=round(lag_s, 1))

    async def _plan_until_committed(
        self, make_request: MakeRequest, by_s: float, *, commit: bool, may_overbook: bool
    ) -> Plan | Refusal:
        outages, stale_s = self._state.outages, self._state.fleet.settings.command_guard_s / 2
        will_be_out: set[str] = set()
        for _ in range(self._policy.max_tries):
            if not self._state.term.is_open:
                break
            asked_s = self._host.now()
            request = make_request(asked_s + self._lead_s())
            request = replace(request, avoid=request.avoid | will_be_out)
            plan = await self._host.planners.plan(request)
            if isinstance(plan, Refusal):
                return plan
            if too_large := refusal_for_size(plan):
                return too_large
            if plan.delivery_s > by_s:
                return Refusal("no sooner plan could be found")
            if crossed := outages.crossing(plan, request.now_s).keys() - request.avoid:
                if will_be_out:  # On a second clash, avoid all nodes with outages, to save tries.
                    will_be_out |= outages.during(asked_s, plan.delivery_s)
                will_be_out |= crossed
            elif not commit:
                return plan
            elif (
                self._host.now() > request.now_s + stale_s
            ):  # The rest of the guard is for saving and sending.
                self._took(1.5 * (self._host.now() - asked_s))
            elif not may_overbook and self._committer.ledger.would_overbook(plan.reservations, request.now_s):
                return Refusal("its data would take storage that other jobs have reserved")
            elif self._committer.commit(PlanChange((plan,))):
                self._unsent[plan.job] = _Unsent(asked_s, request.now_s, self._host.frozen_s)
                return plan
        raise Unavailable("the planners could not keep up")

    def _lead_s(self) -> float:
        """Return how far ahead of now a plan should start.

        A command that leaves late misses its capture, and the repair is more work for a leader that is already behind.
        So this lead time is as long as the slowest recent plan took. A slow leader then delays each job by seconds,
        instead of causing repairs.
        """
        wall, (took_s, at_s), (least_s, most_s) = self._state.wall, self._slowest, self._policy.lead_wall_s
        faded_s = took_s * math.pow(0.5, (self._host.now() - at_s) / wall(self._policy.lead_half_life_wall_s))
        return min(max(faded_s, wall(least_s)), wall(most_s))

    def _took(self, seconds: float) -> None:
        if seconds > self._lead_s():
            self._slowest = seconds, self._host.now()

    def _is_overloaded(self, priority: Priority) -> bool:
        # Convert the wall-time limit at the clock's top speed, since most of a backlog builds up before the clock is
        # slowed.
        top_speed = self._state.membership.first_tries.top_speed
        limit_s = max(self._policy.refuse_backlog_s, self._policy.refuse_backlog_wall_s * top_speed)
        return self.backlog_s > (2 * limit_s if priority == Priority.URGENT else limit_s)

    def _take_turn(self, priority: Priority) -> Future[None]:
        turn: Future[None] = Future()
        if not self._waiting and self._planning < self._at_once:
            self._planning += 1
            turn.resolve(None)
        elif priority != Priority.REPAIR and len(self._waiting) >= self._policy.max_queued:
            turn.fail(Unavailable("too many jobs are waiting to be planned"))
        else:
            place_s = self._host.now() + self._state.wall(self._policy.delays_wall_s[priority])
            heapq.heappush(self._waiting, _Waiting(place_s, next(self._serial), turn, self._host.now()))
        return turn

    def _end_turn(self) -> None:
        self._planning -= 1
        while self._waiting and self._planning < self._at_once:
            self._planning += 1
            self._host.at(self._host.now(), partial(heapq.heappop(self._waiting).turn.resolve, None))

    @property
    def _at_once(self) -> int:
        return max(self._policy.min_workers, self._host.planners.workers)
