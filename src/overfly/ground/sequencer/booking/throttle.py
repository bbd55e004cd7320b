"""Limits the rate of new plans, for repairs and new jobs, from when the satellites' hosts are too slow for the clock.

A plan that is made for late nodes breaks like the one before it, and its commands and transfers make them later still.
When they keep up again, all that has waited would come at once, and overload them anew. So plans take *turns*:

| the satellites' hosts | turns come | and go to |
|---|---|---|
| have not been slow of late | without limit | all |
| are too slow | at a trickle, so that no admitted job is left without a repair for good | repairs |
| keep up again | at a *floor*, which is the rate that they bore before, and then faster | repairs, then new jobs |
| have many overruns | more slowly again, down to the floor | likewise |
| are *strained*, with some of them slow too | at a floor that sinks | likewise |

A plan's work comes up to an hour after it, so the rate must stop growing well before any host is slow.
The limit is lifted once nobody has had to wait for a while. This is the congestion control of TCP (RFC 5681), with slow
hosts in the place of lost packets. Only a cluster needs it, since one host by itself slows its clock.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from overfly.ground.estimation.fleet_state import FleetState
from overfly.model.future import Future
from overfly.model.ports import SiteHost
from overfly.model.timeouts import CALL_WALL_S

_HOUR_S = 3600
LOOK_S = 15
"""The hosts are looked at no more often than this, and waiting repairs are served as often."""
LONGEST_WAIT_S = 240
"""A repair that has had no turn by then is sent back, so that its job is looked after. It then asks again."""
BURST_S = 120
LEAST_BURST = 4
"""Unused turns are kept for `BURST_S`, and always so many."""
STRAIN_SHARE = 0.25
"""The hosts are strained only if this share of `slow_fleet_share` is slow."""
LAGGING_SHARE = 0.2
"""The rate grows while less than this share of the satellites has overruns, and falls while more has."""
STEEPEST_FALL, CREEP = -2, 1 / 8
"""The fastest change of the rate downward, and of its floor upward, as shares of its fastest growth.

Some hosts have overruns at any load. So the floor rises whatever they say, unless they are strained.
"""
SENIOR_SHARE = 0.75
"""A new job is among the first in line if it has waited this share of the longest wait."""


@dataclass(order=True, slots=True)
class _Waiting:
    rank: tuple[bool, float]
    until_s: float
    is_awaited: Callable[[], bool] = field(compare=False)
    turn: Future[bool] = field(compare=False, default_factory=Future)


class Throttle:
    def __init__(self, host: SiteHost, state: FleetState) -> None:
        self._host, self._state, self._policy = host, state, state.fleet.policy.throttle
        self._rate = math.inf
        """The turns in an hour, whenever the hosts are not too slow."""
        self._floor = self._turns = 0.0
        self._borne = 0.0
        """The new jobs of about the last hour."""
        self._began_s = host.now()
        self._looked_s = self._short_s = host.now()
        """When the hosts were last looked at, and when somebody last found no turn."""
        self._was_too_slow = False
        self._troubled_s = -math.inf
        """When the limit began, or the hosts were last too slow. The rate is halved only for a new trouble."""
        self._oldest_s = math.inf, -math.inf
        """The first try of the oldest job that has just asked, and when it did."""
        self._waiting: list[_Waiting] = []
        self._sent_back_s: dict[str, float] = {}
        """The jobs that have just had no turn for a repair, and are expected to ask again."""
        self._is_serving = False

    @property
    def is_limiting(self) -> bool:
        if self._host.is_in_cluster:
            self._look()
        return self._rate < math.inf

    def take_for_new_job(self, since_s: float, *, is_urgent: bool) -> bool:
        """Take a turn for a job that was first tried at `since_s`, if there is one that no repair needs.

        An urgent job is first in line, and may borrow one of the next few if no repair is waiting. A job that is not
        among the first gets only a turn that would otherwise lapse.
        """
        if self.is_limiting:
            now_s, (first_s, asked_s) = self._host.now(), self._oldest_s
            if since_s <= first_s or now_s > asked_s + self._state.wall(CALL_WALL_S):
                first_s, self._oldest_s = since_s, (since_s, now_s)
            is_first = is_urgent or now_s - since_s >= SENIOR_SHARE * (now_s - first_s)
            repairs = len(self._waiting) + len(self._sent_back_s)
            borrowed = self._burst if is_urgent and not repairs else 0
            if self._state.is_too_slow or self._turns + borrowed < repairs + (
                1 if is_first else self._burst - 1
            ):
                self._short_s = now_s
                return False
        self._turns -= 1
        return True

    async def take_for_repair(
        self, key: str, due_s: float, is_awaited: Callable[[], bool], *, is_urgent: bool
    ) -> bool:
        """Wait for a turn, and return whether one has come. Urgent jobs go first, and then the earliest deadlines.

        A job's first request does not wait, since its holders must hear at once of what it has lost.
        """
        now_s, has_asked = self._host.now(), self._sent_back_s.pop(key, None) is not None
        if not self.is_limiting or self._turns >= 1 + len(self._waiting):
            self._turns -= 1
            return True
        until_s = min(now_s + LONGEST_WAIT_S, due_s + self._state.fleet.policy.repair.grace_s)
        waiting, has_turn, self._short_s = _Waiting((not is_urgent, due_s), until_s, is_awaited), False, now_s
        if has_asked:
            self._waiting.append(waiting)
            self._serve_soon()
            has_turn = await waiting.turn
        if not has_turn:
            self._sent_back_s[key] = self._host.now()
        return has_turn

    def give_back(self) -> None:
        """Return a turn that has led to no plan."""
        self._turns += 1

    def note_admitted(self) -> None:
        self._borne += 1

    @property
    def _burst(self) -> float:
        return max(LEAST_BURST, self._present_rate * BURST_S / _HOUR_S)

    @property
    def _first_rate(self) -> float:
        return self._policy.first_rate * self._satellites

    @property
    def _satellites(self) -> int:
        return max(self._policy.fewest_satellites, len(self._state.fleet.satellites))

    @property
    def _present_rate(self) -> float:
        return self._policy.trickle * self._satellites if self._was_too_slow else self._rate

    def _look(self) -> None:
        state, policy, now_s = self._state, self._policy, self._host.now()
        if (past_s := now_s - self._looked_s) < LOOK_S:
            return
        self._looked_s, is_too_slow = now_s, state.is_too_slow
        since_s = now_s - 2 * state.fleet.policy.repair.min_gap_s
        self._sent_back_s = {key: at_s for key, at_s in self._sent_back_s.items() if at_s > since_s}
        self._borne *= math.exp(-past_s / _HOUR_S)
        if self._rate == math.inf:
            if is_too_slow or self._is_strained:
                borne = self._borne / max(0.5, 1 - math.exp((self._began_s - now_s) / _HOUR_S))
                self._rate = self._floor = max(self._first_rate, policy.borne_share * borne)
                self._turns, self._short_s, self._troubled_s = LEAST_BURST, now_s, now_s
        else:
            self._turns = min(self._burst, self._turns + self._present_rate * past_s / _HOUR_S)
            if is_too_slow and now_s > self._troubled_s + state.fleet.policy.detection.slow_span_s:
                self._rate = self._floor = max(self._first_rate, min(self._floor, self._rate / 2))
            elif not is_too_slow:
                self._adapt(past_s)
        self._was_too_slow = is_too_slow
        if is_too_slow:
            self._short_s = self._troubled_s = now_s

    def _adapt(self, past_s: float) -> None:
        idle_s, factor = self._host.now() - self._short_s, 2 ** min(1, past_s / self._policy.doubling_s)
        if idle_s > self._policy.lifted_after_s:
            self._rate = math.inf
            return
        is_all_used = idle_s <= BURST_S
        creep = -1 if self._is_strained else CREEP * is_all_used
        self._floor = max(self._first_rate, self._floor * factor**creep)
        pace = min(float(is_all_used), max(STEEPEST_FALL, 1 - self._lagging_share / LAGGING_SHARE))
        self._rate = max(self._floor, self._rate * factor**pace)

    @property
    def _lagging_share(self) -> float:
        since_s = self._host.now() - self._state.fleet.policy.stations.lag_memory_s
        return self._state.stores.lagging_share(since_s)

    @property
    def _is_strained(self) -> bool:
        """The slower the hosts are, the fewer of their reports get through. So a few of those are enough."""
        most = STRAIN_SHARE * self._state.fleet.policy.detection.slow_fleet_share
        return self._state.slow_share > most and self._lagging_share > 2 * LAGGING_SHARE

    def _serve_soon(self) -> None:
        self._short_s = self._host.now()
        if not self._is_serving:
            self._is_serving = True
            self._state.term.at(self._host, self._host.now() + LOOK_S, self._serve)

    def _serve(self) -> None:
        queue, self._waiting, self._is_serving = sorted(self._waiting), [], False
        is_limiting, answers = self.is_limiting, list[tuple[_Waiting, bool]]()
        for waiting in queue:
            if has_turn := waiting.is_awaited() and (not is_limiting or self._turns >= 1):
                self._turns -= 1
            if has_turn or not waiting.is_awaited() or self._host.now() >= waiting.until_s:
                answers.append((waiting, has_turn))
            else:
                self._waiting.append(waiting)
        if self._waiting:
            self._serve_soon()
        for waiting, has_turn in answers:
            waiting.turn.resolve(has_turn)
