"""The queue of new jobs and dry runs: who has a place in it, whose turn it is, and how many credits the sites get.

There are only as many places as the planners can serve while the clients wait, going by how long recent plans have
taken. The senders share them equally, and a few more are kept for one who has less than a share. Only other urgent
jobs count against an urgent one. Repairs count against routine jobs, but leave them their share of the planners.

The last places go by *seniority*. The very last is for a request that has waited longer than all who have one, and the
one before it for a request that has waited longer than half of them. So while there is a crowd, places go to ever older
requests. The room shrinks when plans take longer, so one place beyond it is always kept for the oldest of all.

Only some of an analyst's jobs and dry runs at a time have a *turn*, in which they go on to the planners' queue. The
analysts who have any waiting share the workers equally, but for a few that are left to the next. So a flood delays only
its sender.

The sites get credits for half of the places (`service/credits.py`), so few of their tries find none. They get no
more than `bound.py` has room for.
"""

import math
from bisect import insort
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from typing import NamedTuple

from overfly.ground.sequencer.admission.bound import Bound
from overfly.ground.sequencer.admission.limits import Busy
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.mutex import Semaphore
from overfly.model.calls.principal import Principal
from overfly.model.jobs.job import Credit, Grant
from overfly.model.ports import Clock
from overfly.model.timeouts import SILENT_WALL_S

PLANNED_AT_ONCE = 2
"""How many of one analyst's jobs can always be planned at once. A leader plans at least twice as many in all."""
_HEADROOM = 1.25
"""All requests together may take so many times the room that the senders share."""
_CREDITED = 0.5
"""The share of the places for which the sites get credits. The rest is for tries that are on their way."""
_FOR_OTHER_SITES = (_HEADROOM - 1) * 0.75
_FOR_SENIORS = 2


class _Holders:
    """Since when each request that has a place has waited, the oldest first."""

    def __init__(self) -> None:
        self.all: list[float] = []
        self.of_sender: dict[str, list[float]] = {}
        self.senders = 0.0
        """How many senders they have. One with too few requests to use a whole turn counts in part."""

    def add(self, sender: str, since_s: float) -> None:
        own = self.of_sender.setdefault(sender, [])
        self.senders += _weight(len(own) + 1) - _weight(len(own))
        insort(own, since_s)
        insort(self.all, since_s)

    def remove(self, sender: str, since_s: float) -> None:
        own = self.of_sender[sender]
        self.senders += _weight(len(own) - 1) - _weight(len(own))
        own.remove(since_s)
        self.all.remove(since_s)
        if not own:
            del self.of_sender[sender]


def _weight(requests: int) -> float:
    return min(1, requests / PLANNED_AT_ONCE)


class _Places(NamedTuple):
    """The places that are left, of all or of one sender's share."""

    free: int
    """How many are open to any request."""
    for_seniors: int
    """How many more there are."""
    senior_s: float
    """A senior has waited since before this time."""

    @classmethod
    def of(cls, holders: Sequence[float], left: int, for_seniors: int) -> "_Places":
        senior_s = holders[len(holders) // 2 if left > 1 else 0] if holders and for_seniors else -math.inf
        return cls(max(0, left - for_seniors), max(0, min(left, for_seniors)), senior_s)

    def has_one_for(self, since_s: float) -> bool:
        return self.free > 0 or (self.for_seniors > 0 and since_s < self.senior_s)


class AdmissionQueue:
    def __init__(self, clock: Clock, state: FleetKeeper, planners: PlannerQueue, bound: Bound) -> None:
        self._clock, self._state, self._planners, self._bound = clock, state, planners, bound
        self._policy = state.fleet.policy.queue
        self._all, self._urgent = _Holders(), _Holders()
        self._turns: dict[str, Semaphore] = {}
        """The turns of each analyst who has a job in the queue."""
        self._is_overdrawn = False
        """Whether the place beyond the room is taken."""
        self._turned_away_s = math.inf, -math.inf
        """The first try of the oldest request that has just found the queue crowded, and when it did."""

    @property
    def backlog_s(self) -> float:
        """How long the oldest of the requests that find the queue crowded has been asking."""
        first_s, last_s = self._turned_away_s
        return last_s - first_s if self._state.now_s <= last_s + self._state.wall(SILENT_WALL_S) else 0

    def grant(self, site: str, who: Principal, *, is_urgent: bool) -> Grant:
        """Return the credits that go with the answer to a try.

        A try costs its site more than it costs the leader. So the last credits go to other sites than the leader's.
        """
        state = self._state
        kept = int(_FOR_OTHER_SITES * self._room(_CREDITED, is_urgent)) if site == state.site else 0

        def credit(credited: _Places, left: _Places, kept: int = 0) -> Credit:
            tries = max(0, credited.free - kept)
            waited_s = state.now_s - left.senior_s
            # While there is no place even for a senior, only a longer wait than any so far is worth a try.
            return Credit(
                tries, (waited_s if left.for_seniors else max(waited_s, self.backlog_s)) / state.wall(1)
            )

        shared, own = zip(self._left(who, _CREDITED, is_urgent), self._left(who, 1, is_urgent), strict=True)
        for_all = self._bound.within(credit(*shared, kept), is_urgent=is_urgent)
        return Grant(for_all, credit(*own), self._policy.refuse_after_share / state.wall(1))

    @contextmanager
    def place(
        self,
        who: Principal,
        since_s: float,
        *,
        is_urgent: bool = False,
        is_overdue: bool = False,
        needs_satellites: bool = True,
    ) -> Iterator[None]:
        """Hold a place, or raise `Busy`. A job that `is_overdue` gets one only if there is no crowd.

        No job that `needs_satellites` gets one while their hosts are too slow for the clock.
        """
        if needs_satellites and self._state.is_too_slow:
            raise Busy
        ahead = (self._urgent if is_urgent else self._all).all
        is_crowded = len(ahead) >= self._room(_CREDITED, is_urgent)
        if is_crowded and self._state.now_s - since_s >= self.backlog_s:
            self._turned_away_s = since_s, self._state.now_s
        overdraws = not all(it.has_one_for(since_s) for it in self._left(who, 1, is_urgent))
        if (is_crowded and is_overdue) or (overdraws and (self._is_overdrawn or since_s >= ahead[0])):
            raise Busy
        self._is_overdrawn |= overdraws
        counted = (self._all, self._urgent) if is_urgent else (self._all,)
        for holders in counted:
            holders.add(who.owner, since_s)
        try:
            yield
        finally:
            self._is_overdrawn &= not overdraws
            for holders in counted:
                holders.remove(who.owner, since_s)

    @asynccontextmanager
    async def turn(self, who: Principal, *, is_urgent: bool) -> AsyncIterator[None]:
        """Wait for a turn of the analyst's, and keep it. An operator needs none."""
        if who.quota is None:
            yield
            return
        turns = self._turns.setdefault(who.owner, Semaphore(self._clock, self._turns_each))
        await turns.enter(is_urgent=is_urgent)
        try:
            yield
        except Exception:  # Not `finally`, which also runs when an ended term is collected as garbage.
            self._end_turn(who.owner)
            raise
        self._end_turn(who.owner)

    def _end_turn(self, owner: str) -> None:
        (turns := self._turns[owner]).leave()
        if not turns.running:
            del self._turns[owner]

    def _turns_each(self) -> int:
        return max(PLANNED_AT_ONCE, (self._planners.at_once - PLANNED_AT_ONCE) // max(1, len(self._turns)))

    def _left(self, who: Principal, share: float, is_urgent: bool) -> tuple[_Places, _Places]:
        """Return what is left of a `share` of the places, in all and for this sender."""
        ahead, room = self._urgent if is_urgent else self._all, self._room(share, is_urgent)
        own = ahead.of_sender.get(who.owner, [])
        fair = max(PLANNED_AT_ONCE, room / (ahead.senders - _weight(len(own)) + 1))
        most = math.ceil(fair if who.quota is None else min(fair, self._rounds(share) * self._turns_each()))
        # What a burst of this sender's has taken beyond its share is no reason to keep other senders out.
        left = math.ceil(_HEADROOM * room) + _FOR_SENIORS - len(ahead.all) + max(0, len(own) - most)
        for_seniors = _FOR_SENIORS if most >= 4 * _FOR_SENIORS else 0  # A small share has none to spare.
        return _Places.of(ahead.all, left, _FOR_SENIORS), _Places.of(own, most - len(own), for_seniors)

    def _room(self, share: float, is_urgent: bool) -> float:
        room = self._rounds(share) * self._planners.at_once
        repairs = 0 if is_urgent else self._planners.triage.repairs
        return max(room - repairs, self._policy.admission_share * room)

    def _rounds(self, share: float) -> float:
        """Two rounds of plans always fit, so that no planner is idle."""
        return max(2, share * self._policy.wait_wall_s / self._planners.turn_wall_s)
