"""Decides whose turn it is at the planners, when more requests wait than there are workers.

- Repairs go first, and those with the least slack ahead of the rest.
- The other requests keep a share of the workers, so a mass failure slows admission and does not stop it.
  Urgent jobs have the first claim to that share.
- Of new jobs of one priority, that whose client has asked for longest goes first, unless another's try is running out.
- Plans for places near each other want the same links and processors. If they are made side by side, all but the first
  may be lost. So a repair waits while several such *rivals* are being planned, and one for another place goes ahead.

Every rank is a time in the queue, so no request waits for ever.
"""

import math
from bisect import insort
from collections import Counter
from collections.abc import Awaitable
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from itertools import islice
from typing import Any

from overfly.ground.sequencer.booking.throttle import Throttle
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.stream.changes import PlannersBehind
from overfly.ground.workers import workers_wanted
from overfly.model.future import Future
from overfly.model.jobs.job import CAPTURE, Job
from overfly.model.ports import SiteHost
from overfly.model.timeouts import BEAT_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S

_LOOKED_AT = 64
"""So many of the first repairs are searched for one that has few rivals."""


class Priority(IntEnum):
    REPAIR = 0
    URGENT = 1
    ROUTINE = 2
    DRY_RUN = 3
    EXCHANGE = 4


@dataclass(eq=False)
class Turn:
    """One request's use of a worker, through all its tries."""

    priority: Priority
    place: tuple[float, float, float]
    """The job's first target, on the unit sphere."""
    came_s: float
    rank_s: float
    since_s: float
    """When its client began to ask."""
    begun: Future[None] = field(default_factory=Future)

    @property
    def is_repair(self) -> bool:
        return self.priority == Priority.REPAIR


class Triage:
    def __init__(self, host: SiteHost, state: FleetKeeper) -> None:
        self._host, self._state, self._policy = host, state, state.fleet.policy.queue
        self._near = 2 / math.sqrt(workers_wanted(state.fleet))
        """Places are near within this distance, which takes in one worker's part of the globe."""
        self._repairs: list[Turn] = []
        self._others: list[Turn] = []
        """The turns that have not begun, by rank."""
        self._running: set[Turn] = set()
        self._rivals: set[Turn] = set()
        """The repairs that are running, but for slow ones, which would hold up their places for too long."""
        self._throttle, self._lent = Throttle(host), 0
        self._giving_way = 0
        """How many new jobs have a turn, but give way to another. Repairs may use those turns meanwhile."""

    @property
    def at_once(self) -> int:
        return int(min(max(self._policy.min_workers, self._host.planners.workers), self._throttle.most))

    @property
    def repairs(self) -> int:
        """How many repairs are waiting for their turn."""
        return len(self._repairs)

    @property
    def is_behind(self) -> bool:
        return len(self._repairs) + len(self._others) > self._policy.behind_per_worker * self.at_once

    @property
    def backlog_s(self) -> float:
        """The longest time that a request has been waiting for its turn."""
        now_s = self._host.now()
        return now_s - min((turn.came_s for turn in (*self._repairs, *self._others)), default=now_s)

    def queue(self, priority: Priority, job: Job, slack_s: float = 0, since_s: float = math.inf) -> Turn:
        """Return a request's turn, which may have begun already. `slack_s` is how much time a repair has to spare."""
        policy, now_s = self._policy, self._host.now()
        delay_s = self._state.wall(policy.delays_wall_s[min(priority, Priority.DRY_RUN)])
        delay_s += policy.slack_share * min(slack_s, policy.ample_slack_s)
        turn = Turn(priority, _place_of(job), now_s, now_s + delay_s, min(since_s, now_s))
        insort(self._repairs if turn.is_repair else self._others, turn, key=lambda turn: turn.rank_s)
        self._hand_out(turn)
        return turn

    def end(self, turn: Turn) -> None:
        self._running.discard(turn)
        self._rivals.discard(turn)
        self._hand_out()

    def lend_turn_if_slow(self, reply: Future[Any]) -> None:
        """Let others have the caller's turn, if it waits long for a shard's `reply`. That shard may be frozen.

        No turn is lent while the reply may lie unread here. The further behind, the more would otherwise be planned.
        """

        def take_back() -> None:
            self._lent -= 1

        def lend() -> None:
            if not reply.done and self._state.stream_lag_s > self._state.wall(SAMPLE_WALL_S):
                self.lend_turn_if_slow(reply)
            elif not reply.done:
                self._lent += 1
                reply.when_done(take_back)
                self._hand_out()

        self._state.term.at(self._host, self._host.now() + self._state.wall(BEAT_WALL_S), lend)

    async def lend_turn(self, until: Awaitable[None]) -> None:
        """Let others have the caller's turn while it waits for something other than a worker."""
        self._lent += 1
        self._hand_out()
        try:
            await until
        finally:
            self._lent -= 1

    async def give_way(self, until: Future[None]) -> None:
        self._giving_way += 1
        self._hand_out()
        await until
        self._giving_way -= 1

    def _hand_out(self, own: Turn | None = None) -> None:
        """Begin as many turns as may be. Only the caller's `own` begins within this call."""
        host, state = self._host, self._state
        self._throttle.adjust(len(self._running), is_overloaded=state.is_overloaded)
        while turn := self._next():
            (self._repairs if turn.is_repair else self._others).remove(turn)
            self._running.add(turn)
            if turn.is_repair:
                self._rivals.add(turn)
                state.term.at(host, host.now() + state.wall(SILENT_WALL_S), partial(self._note_slow, turn))
            if turn is own:
                turn.begun.resolve(None)
            else:
                host.at(host.now(), partial(turn.begun.resolve, None))
        if self.is_behind != state.planners_are_behind:
            state.publish(PlannersBehind(self.is_behind))

    def _note_slow(self, turn: Turn) -> None:
        if turn in self._rivals:
            self._rivals.remove(turn)
            self._hand_out()

    def _next(self) -> Turn | None:
        if (free := self.at_once + self._lent - len(self._running)) + self._giving_way <= 0:
            return None
        other = self._senior(self._others[0]) if self._others and free > 0 else None
        running, kept = (
            Counter(turn.priority for turn in self._running),
            self._policy.admission_share * self.at_once,
        )
        urgent = next((turn for turn in self._others if turn.priority == Priority.URGENT), None)
        if other and urgent and running[Priority.URGENT] < kept:
            return self._senior(urgent)
        if other and running.total() - running[Priority.REPAIR] < kept:
            return other
        return next(filter(self._has_few_rivals, islice(self._repairs, _LOOKED_AT)), other)

    def _senior(self, first: Turn) -> Turn:
        """Return who goes in place of the `first` by rank."""
        if self._host.now() > first.came_s + self._state.wall(self._policy.wait_wall_s):
            return first
        return min((it for it in self._others if it.priority == first.priority), key=lambda it: it.since_s)

    def _has_few_rivals(self, turn: Turn) -> bool:
        return (
            sum(math.dist(turn.place, rival.place) < self._near for rival in self._rivals)
            < self._policy.rivals
        )


def _place_of(job: Job) -> tuple[float, float, float]:
    target = next((step for step in job.steps if step.op == CAPTURE), job.steps[0])
    lat, lon = math.radians(target.lat), math.radians(target.lon)
    return math.cos(lat) * math.cos(lon), math.cos(lat) * math.sin(lon), math.sin(lat)
