"""Hands out the *turns* that plans take after a strain on a cluster's hosts. `admission/bound.py` sets their rate.

A plan that is made for late nodes breaks like the one before it, and its commands and transfers make them later still.
When they keep up again, all that has waited would come at once, and overload them anew. So once the satellites have
been strained, repairs take turns too, and new jobs get only those that no repair needs.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from overfly.ground.estimation.fleet_state import FleetState
from overfly.model.future import Future
from overfly.model.ports import Clock

_HOUR_S = 3600
SERVE_S = 15
"""Waiting repairs are served this often."""
LONGEST_WAIT_S = 240
"""A repair that has had no turn by then is sent back, so that its job is looked after. It then asks again."""
BURST_S = 120
LEAST_BURST = 4
"""Unused turns are kept for `BURST_S`, and always so many."""


@dataclass(order=True, slots=True)
class _Waiting:
    rank: tuple[bool, float]
    until_s: float
    is_awaited: Callable[[], bool] = field(compare=False)
    turn: Future[bool] = field(compare=False, default_factory=Future)


class Throttle:
    def __init__(self, clock: Clock, state: FleetState) -> None:
        self._clock, self._state = clock, state
        self._rate, self._turns, self._counted_s = math.inf, 0.0, clock.now()
        self.limits_repairs = False
        self._waiting: list[_Waiting] = []
        self._sent_back_s: dict[str, float] = {}
        """The jobs that have just had no turn for a repair, and are expected to ask again."""
        self._is_serving = False

    @property
    def repairs(self) -> int:
        """How many repairs need a turn that has not come."""
        return len(self._waiting) + len(self._sent_back_s)

    @property
    def spare(self) -> float:
        """How many turns there are that no repair needs."""
        return self._turns - self.repairs if self._rate < math.inf else math.inf

    @property
    def burst(self) -> float:
        """The most turns that are kept."""
        return max(LEAST_BURST, self._rate * BURST_S / _HOUR_S if self._rate < math.inf else 0)

    def go_on_at(self, rate: float, *, limits_repairs: bool) -> None:
        """Count the turns that have come since the last call, and have `rate` of them come in an hour from now."""
        now_s = self._clock.now()
        since_s = now_s - 2 * self._state.fleet.policy.repair.min_gap_s
        self._sent_back_s = {key: at_s for key, at_s in self._sent_back_s.items() if at_s > since_s}
        has_come = self._rate * (now_s - self._counted_s) / _HOUR_S
        owned = max(-self.burst, self._turns)  # Jobs that needed no room may have borrowed any number.
        self._turns = min(self.burst, owned + has_come) if self._rate < math.inf else 0
        self._rate, self._counted_s, self.limits_repairs = rate, now_s, limits_repairs

    def take_for_new_job(self) -> None:
        """Take a turn, or borrow one of the next."""
        self._turns -= 1

    async def take_for_repair(
        self, key: str, due_s: float, is_awaited: Callable[[], bool], *, is_urgent: bool
    ) -> bool:
        """Wait for a turn, and return whether one has come. Urgent jobs go first, and then the earliest deadlines.

        A job's first request does not wait, since its holders must hear at once of what it has lost.
        """
        now_s, has_asked = self._clock.now(), self._sent_back_s.pop(key, None) is not None
        if not self.limits_repairs:
            return True
        if self._turns >= 1 + len(self._waiting):
            self._turns -= 1
            return True
        until_s = min(now_s + LONGEST_WAIT_S, due_s + self._state.fleet.policy.repair.grace_s)
        waiting, has_turn = _Waiting((not is_urgent, due_s), until_s, is_awaited), False
        if has_asked:
            self._waiting.append(waiting)
            self._serve_soon()
            has_turn = await waiting.turn
        if not has_turn:
            self._sent_back_s[key] = self._clock.now()
        return has_turn

    def give_back(self, *, is_repair: bool) -> None:
        """Return a turn that has led to no plan."""
        self._turns += self.limits_repairs or not is_repair

    def _serve_soon(self) -> None:
        if not self._is_serving:
            self._is_serving = True
            self._state.term.at(self._clock, self._clock.now() + SERVE_S, self._serve)

    def _serve(self) -> None:
        queue, self._waiting, self._is_serving = sorted(self._waiting), [], False
        answers = list[tuple[_Waiting, bool]]()
        for waiting in queue:
            if has_turn := waiting.is_awaited() and (not self.limits_repairs or self._turns >= 1):
                self._turns -= 1
            if has_turn or not waiting.is_awaited() or self._clock.now() >= waiting.until_s:
                answers.append((waiting, has_turn))
            else:
                self._waiting.append(waiting)
        if self._waiting:
            self._serve_soon()
        for waiting, has_turn in answers:
            waiting.turn.resolve(has_turn)
