"""Takes in only as many requests as the planners can answer while their clients wait, and turns the rest away at once.

The queue is bounded as a whole, in wall time, from how long recent plans have taken. Its senders share it equally,
and a little more is kept for one who has less than a share. Only other urgent jobs count against an urgent one. Repairs
count against routine jobs, but leave them their share of the planners.
Nothing is taken in while the satellites' hosts are too slow for the clock.

The sites get credits for half of the queue (`service/credits.py`), so few of their tries find it full.
"""

import math
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from overfly.ground.sequencer.admission.limits import PLANNED_AT_ONCE, AnalystLimits, Busy
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.model.calls.principal import Principal
from overfly.model.jobs.job import Grant
from overfly.model.timeouts import SILENT_WALL_S

_HEADROOM = 1.25
"""All requests together may take so many times the room that the senders share."""
_CREDITED = 0.5
"""The share of the queue for which the sites get credits. The rest is for tries that are on their way."""
_FOR_OTHER_SITES = (_HEADROOM - 1) * 0.75


class _Requests:
    """The requests that have no answer yet."""

    def __init__(self) -> None:
        self.of_sender = Counter[str]()
        self.total = 0
        self.senders = 0.0
        """How many senders they have. One with too few requests to use a whole turn counts in part."""

    def count(self, who: Principal, more: int) -> None:
        own = self.of_sender.pop(who.owner, 0)
        self.total += more
        self.senders += _weight(own + more) - _weight(own)
        if own + more:
            self.of_sender[who.owner] = own + more


def _weight(requests: int) -> float:
    return min(1, requests / PLANNED_AT_ONCE)


class Intake:
    def __init__(self, state: FleetKeeper, planners: PlannerQueue, limits: AnalystLimits) -> None:
        self._limits = limits
        self._state, self._planners, self._policy = state, planners, state.fleet.policy.queue
        self._all, self._urgent = _Requests(), _Requests()
        self._turned_away_s = math.inf, -math.inf
        """The first try of the oldest request that has just found the queue crowded, and when it did."""

    @property
    def backlog_s(self) -> float:
        """How long the oldest of the requests that find the queue crowded has been asking."""
        first_s, last_s = self._turned_away_s
        return last_s - first_s if self._state.now_s <= last_s + self._state.wall(SILENT_WALL_S) else 0

    def grant(self, site: str, who: Principal, *, is_urgent: bool) -> Grant:
        """Return the credits that go with the answer to a try. An overloaded leader only replaces that try's own.

        A try costs its site more than it costs the leader. So the last credits go to other sites than the leader's.
        """
        most = 1 if self._state.is_overloaded else math.inf
        shared, own = self._free(who, _CREDITED, is_urgent=is_urgent)
        if site == self._state.site:
            shared = max(0, shared - int(_FOR_OTHER_SITES * self._room(_CREDITED, is_urgent)))
        shared, own = int(min(shared, most)), int(min(own, most))
        return Grant(shared, own, self._policy.refuse_after_share / self._state.wall(1))

    @contextmanager
    def place(
        self, who: Principal, first_s: float, *, is_urgent: bool = False, is_overdue: bool = False
    ) -> Iterator[None]:
        """Hold a place in the queue, or raise `Busy`. A job that `is_overdue` gets one only if there is no crowd."""
        if self._state.is_too_slow:
            raise Busy
        is_crowded = (self._urgent if is_urgent else self._all).total >= self._room(_CREDITED, is_urgent)
        if is_crowded and self._state.now_s - first_s >= self.backlog_s:
            self._turned_away_s = first_s, self._state.now_s
        if (is_crowded and is_overdue) or not all(self._free(who, 1, is_urgent=is_urgent)):
            raise Busy
        counts = {self._all, self._urgent} if is_urgent else {self._all}
        for requests in counts:
            requests.count(who, 1)
        try:
            yield
        finally:
            for requests in counts:
                requests.count(who, -1)

    def _free(self, who: Principal, share: float, *, is_urgent: bool) -> tuple[int, int]:
        """Return how many more requests fit into a `share` of the queue, in all and of this sender."""
        ahead, room = self._urgent if is_urgent else self._all, self._room(share, is_urgent)
        own = ahead.of_sender[who.owner]
        most = max(PLANNED_AT_ONCE, room / (ahead.senders - _weight(own) + 1))
        if who.quota is not None:
            most = min(most, self._rounds(share) * self._limits.planned_at_once())
        left = math.ceil(most) - own
        # What a burst of this sender's has taken beyond its share is no reason to keep other senders out.
        return max(0, math.ceil(_HEADROOM * room) - ahead.total - min(0, left)), max(0, left)

    def _room(self, share: float, is_urgent: bool) -> float:
        room = self._rounds(share) * self._planners.at_once
        repairs = 0 if is_urgent else self._planners.triage.repairs
        return max(room - repairs, self._policy.admission_share * room)

    def _rounds(self, share: float) -> float:
        """Two rounds of plans always fit, so that no planner is idle."""
        return max(2, share * self._policy.wait_wall_s / self._planners.turn_wall_s)
