"""Decides whose turn it is at the planners, when more requests wait than there are workers.

- Repairs go first, and those with the least slack ahead of the rest.
- The other requests keep a share of the workers, so a mass failure slows admission and does not stop it.
  Urgent jobs have the first claim to that share.
- Of new jobs of one priority, that whose client has asked for longest goes first, unless another's try is running out.
  A sender who has half of the workers lets the other senders pass.
- Plans for places near each other want the same links and processors. If they are made side by side, all but the first
  may be lost. So a repair waits while several such *rivals* are being planned, and one for another place goes ahead.
- A request that keeps losing conflicts gets the *right of way*. Only repairs and dry runs are planned beside it.

Every rank is a time in the queue, so no request waits for ever.

Each plan also costs the sequencer time, and there may be more planners than it can serve. So a turn begins only within
the bookings' share of the loop (`model/shares.py`). While that binds, repairs and the other requests take turns.
"""

import math
from bisect import insort
from collections import Counter, deque
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from itertools import islice
from statistics import fmean

from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.stream.changes import PlannersBehind
from overfly.ground.workers import workers_wanted
from overfly.model.future import Future
from overfly.model.jobs.job import CAPTURE, Job
from overfly.model.ports import SiteHost
from overfly.model.shares import Share
from overfly.model.timeouts import LEADER_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S, TICK_WALL_S

_LOOKED_AT = 64
"""So many of the first repairs are searched for one that has few rivals."""
_TURNS_AVERAGED = 16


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
    sender: str
    """Whose new job it is, if it is one."""
    is_dry_run: bool
    begun: Future[None] = field(default_factory=Future)
    took_s: float = 0
    """For how long it had kept a worker when it last stepped aside."""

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
        self._running: dict[Turn, float] = {}
        """Since when each turn that has a worker has had it, the oldest first."""
        self._rivals: set[Turn] = set()
        """The repairs that are running, but for slow ones, which would hold up their places for too long."""
        self._right_of_way: list[Turn] = []
        """Those who have claimed it. The first has it."""
        self._asked_s: float | None = None
        """Since when the next turn has waited for the bookings' share, if it does."""
        self._was_repair = True
        """Whether the latest turn to begin was a repair's."""
        self._turns_wall_s = deque[float](maxlen=_TURNS_AVERAGED)
        self._gaps_wall_s = deque([0.0], maxlen=_TURNS_AVERAGED)
        """For how long the latest turns have waited for the bookings' share, each after the one before."""

    @property
    def at_once(self) -> int:
        return max(self._policy.min_workers, self._host.planners.workers)

    @property
    def turn_wall_s(self) -> float:
        """How long it takes until every worker has begun another turn, going by the latest and by those under way."""
        is_full = len(self._running) >= self.at_once
        kept_wall_s = (self._host.now() - max(self._running.values())) / self._host.speed if is_full else 0
        begun_wall_s = self.at_once * fmean(self._gaps_wall_s)
        return max(fmean(self._turns_wall_s or [SAMPLE_WALL_S]), kept_wall_s, begun_wall_s)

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

    def queue(
        self,
        priority: Priority,
        job: Job,
        slack_s: float = 0,
        since_s: float = math.inf,
        sender: str = "",
        rank: Priority | None = None,
    ) -> Turn:
        """Return a request's turn, which may have begun already. `slack_s` is how much time a repair has to spare.

        A client's dry run waits with the `rank` that its job would have.
        """
        policy, now_s, is_dry_run = self._policy, self._host.now(), priority == Priority.DRY_RUN
        priority = priority if rank is None else rank
        delay_s = self._state.wall(policy.delays_wall_s[min(priority, Priority.DRY_RUN)])
        delay_s += policy.slack_share * min(slack_s, policy.ample_slack_s)
        turn = Turn(priority, _place_of(job), now_s, now_s + delay_s, min(since_s, now_s), sender, is_dry_run)
        self._enter(turn)
        return turn

    def step_aside(self, turn: Turn) -> None:
        """Free a request's worker while it waits for something else. It must `resume` before it asks one again."""
        if turn in self._running:
            turn.took_s += self._host.now() - self._running.pop(turn)
            self._rivals.discard(turn)
            self._hand_out()

    def claim_right_of_way(self, turn: Turn) -> None:
        self._right_of_way.append(turn)

    def drop_right_of_way(self, turn: Turn) -> None:
        if turn in self._right_of_way:
            self._right_of_way = [other for other in self._right_of_way if other is not turn]
            self._hand_out()

    def give_way(self, turn: Turn) -> None:
        """Step aside if another request has the right of way."""
        if not self._may_go(turn):
            self.step_aside(turn)

    def _may_go(self, turn: Turn) -> bool:
        is_spared = turn.is_repair or turn.is_dry_run
        return is_spared or not self._right_of_way or self._right_of_way[0] is turn

    def resume(self, turn: Turn) -> Future[None]:
        """Wait for a worker at the head of the queue, unless the request has kept its own."""
        if turn not in self._running:
            turn.begun, turn.rank_s = Future(), turn.came_s
            self._enter(turn)
        return turn.begun

    def end(self, turn: Turn) -> None:
        """A turn that made no plan says nothing of the next, and one that waited out a fault says little."""
        self.drop_right_of_way(turn)
        self.step_aside(turn)
        if (took_wall_s := turn.took_s / self._host.speed) > TICK_WALL_S:
            self._turns_wall_s.append(min(took_wall_s, LEADER_WALL_S))

    def _enter(self, turn: Turn) -> None:
        insort(self._repairs if turn.is_repair else self._others, turn, key=lambda turn: turn.rank_s)
        if self._host.shares.is_idle and self._next() is turn:
            self._begin(turn, waited_s=0)
        else:
            self._hand_out()

    def _hand_out(self) -> None:
        """Have the next turn begin within the bookings' share, if any may."""
        if self._asked_s is None and self._next():
            self._asked_s = self._host.now()
            self._host.shares.add(Share.BOOKINGS, partial(self._begin_next, self._asked_s))
        if self.is_behind != self._state.planners_are_behind:
            self._state.publish(PlannersBehind(self.is_behind))

    def _begin_next(self, asked_s: float) -> None:
        self._asked_s = None
        if turn := self._next():
            self._begin(turn, self._host.now() - asked_s)

    def _begin(self, turn: Turn, waited_s: float) -> None:
        host, state = self._host, self._state
        (self._repairs if turn.is_repair else self._others).remove(turn)
        self._running[turn], self._was_repair = host.now(), turn.is_repair
        self._gaps_wall_s.append(min(waited_s / host.speed, SILENT_WALL_S))
        if turn.is_repair:
            self._rivals.add(turn)
            state.term.at(host, host.now() + state.wall(SILENT_WALL_S), partial(self._note_slow, turn))
        self._hand_out()
        turn.begun.resolve(None)

    def _note_slow(self, turn: Turn) -> None:
        if turn in self._rivals:
            self._rivals.remove(turn)
            self._hand_out()

    def _next(self) -> Turn | None:
        if (free := self.at_once - len(self._running)) <= 0:
            return None
        others = list(filter(self._may_go, self._others)) if self._right_of_way else self._others
        running, kept = (
            Counter(turn.priority for turn in self._running),
            self._policy.admission_share * self.at_once,
        )
        urgent = next((turn for turn in others if turn.priority == Priority.URGENT), None)
        is_urgent = urgent is not None and running[Priority.URGENT] < kept
        other = self._senior(urgent if urgent and is_urgent else others[0], others) if others else None
        has_claim = is_urgent or running.total() - running[Priority.REPAIR] < kept
        if other and has_claim and (self._was_repair or free == 1):
            return other
        return next(filter(self._has_few_rivals, islice(self._repairs, _LOOKED_AT)), other)

    def _senior(self, first: Turn, others: list[Turn]) -> Turn:
        """Return who goes in place of the `first` by rank."""
        peers = [turn for turn in others if turn.priority == first.priority]
        if 2 * sum(turn.sender == first.sender for turn in self._running) >= self.at_once:
            peers = [turn for turn in peers if turn.sender != first.sender] or peers
        if self._host.now() > peers[0].came_s + self._state.wall(self._policy.wait_wall_s):
            return peers[0]
        return min(peers, key=lambda turn: turn.since_s)

    def _has_few_rivals(self, turn: Turn) -> bool:
        return (
            sum(math.dist(turn.place, rival.place) < self._near for rival in self._rivals)
            < self._policy.rivals
        )


def _place_of(job: Job) -> tuple[float, float, float]:
    target = next((step for step in job.steps if step.op == CAPTURE), job.steps[0])
    lat, lon = math.radians(target.lat), math.radians(target.lon)
    return math.cos(lat) * math.cos(lon), math.cos(lat) * math.sin(lon), math.sin(lat)
