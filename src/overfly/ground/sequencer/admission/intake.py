"""Takes in only as many requests as the planners can answer while their clients wait, and turns the rest away at once.

The queue is measured in wall time, from how long recent plans have taken. A request that is turned away costs the
leader next to nothing, and its client is told when to ask again.

An analyst's requests go to the planners a few at a time, so only those few count against other people. Only other
urgent jobs count against an urgent one. Somebody who has no other request waiting may wait a little longer.
Repairs count against routine jobs, but leave them their share of the planners.
"""

import math
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.sequencer.admission.limits import PLANNED_AT_ONCE, AnalystLimits, Busy
from overfly.ground.sequencer.planner_queue import PlannerQueue
from overfly.model.principal import Principal
from overfly.model.timeouts import SILENT_WALL_S

_FIRST_REQUEST = 1.5
"""How many times as long as others the only request of its sender may wait."""


class _Requests:
    """The requests that have no answer yet."""

    def __init__(self) -> None:
        self.of_sender = Counter[str]()
        self.shared = 0
        """How many of them are with the planners or on their way there, and not in an analyst's own queue."""

    def count(self, who: Principal, more: int) -> None:
        most, own = math.inf if who.quota is None else PLANNED_AT_ONCE, self.of_sender.pop(who.owner, 0)
        self.shared += int(min(own + more, most) - min(own, most))
        if own + more:
            self.of_sender[who.owner] = own + more


class Intake:
    def __init__(self, state: FleetState, planners: PlannerQueue, limits: AnalystLimits) -> None:
        self._limits = limits
        self._state, self._planners, self._policy = state, planners, state.fleet.policy.queue
        self._all, self._urgent = _Requests(), _Requests()
        self._turned_away_s = math.inf, -math.inf
        """The first try of the oldest request that the shared queue has just turned away, and when it did."""

    @property
    def backlog_s(self) -> float:
        """How long the oldest of the requests that the shared queue is turning away has been asking."""
        first_s, last_s = self._turned_away_s
        return last_s - first_s if self._state.now_s <= last_s + self._state.wall(SILENT_WALL_S) else 0

    @contextmanager
    def place(self, who: Principal, first_s: float, *, is_urgent: bool = False) -> Iterator[None]:
        """Hold a place in the queue, or raise `Busy`. Two rounds of plans always fit, so that no planner is idle."""
        planners, ahead = self._planners, self._urgent if is_urgent else self._all
        rounds, own = max(2, self._policy.wait_wall_s / planners.turn_wall_s), ahead.of_sender[who.owner]
        if who.quota is not None and own >= rounds * self._limits.planned_at_once():
            raise Busy
        room = rounds * planners.at_once * (1 if own else _FIRST_REQUEST)
        repairs = 0 if is_urgent else planners.triage.repairs
        if ahead.shared >= max(room - repairs, self._policy.admission_share * room):
            if self._state.now_s - first_s >= self.backlog_s:
                self._turned_away_s = first_s, self._state.now_s
            raise Busy
        counts = {self._all, ahead}
        for requests in counts:
            requests.count(who, 1)
        try:
            yield
        finally:
            for requests in counts:
                requests.count(who, -1)
