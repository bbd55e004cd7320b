"""The lead time: how far ahead of now a plan starts, to allow for making it and for saving it.

A command that leaves late misses its capture, so a plan that comes too late is thrown away. But every second of lead
time is a second of latency. Planning takes from a few milliseconds to a few hundred, so the time allowed for it follows
the recent requests of the same kind, and a rare slow one is planned again with more. A slow write cannot be taken back,
so the time allowed for saving is that of the slowest recent write.
"""

import math
from collections import deque
from collections.abc import Hashable

from overfly.ground.estimation.fleet_state import FleetState

_SAMPLES = 20
_ENOUGH_SHARE = 0.9
"""The time allowed for planning would have been enough for this share of the last `_SAMPLES` requests of its kind."""


class LeadTime:
    """The leader's estimates of how long its plans take to make and to save, in mission seconds."""

    def __init__(self, state: FleetState) -> None:
        self._state, self._policy = state, state.fleet.policy.queue
        self._planning_s: dict[Hashable, deque[float]] = {}
        self._slowest_save = (0.0, 0.0)
        """The longest recent delay from committing a plan to sending its commands, and when that was measured."""

    @property
    def saving_s(self) -> float:
        wall, (took_s, at_s) = self._state.wall, self._slowest_save
        faded_s = took_s * math.pow(
            0.5, (self._state.now_s - at_s) / wall(self._policy.lead_half_life_wall_s)
        )
        return min(faded_s, wall(self._policy.lead_wall_s[1]) / 2)

    def lead_s(self, kind: Hashable, planning_s: float = 0) -> float:
        """Return the lead time for a request of this `kind`, which is allowed at least `planning_s` for planning.

        Only the guess from other requests has a limit. A request that is known to need longer would never be in time.
        """
        recent_s = sorted(self._planning_s.get(kind, (0,)))
        usual_s = recent_s[math.ceil(_ENOUGH_SHARE * len(recent_s)) - 1]
        least_s, most_s = map(self._state.wall, self._policy.lead_wall_s)
        guess_s = min(max(usual_s + self.saving_s, least_s), most_s)
        return max(guess_s, planning_s + self.saving_s) if planning_s else guess_s

    def is_slow(self, planning_s: float) -> bool:
        """Return whether a request that needs `planning_s` is beyond what any is allowed on its first try."""
        return planning_s > self._state.wall(self._policy.lead_wall_s[1])

    def planned(self, kind: Hashable, took_s: float) -> None:
        self._planning_s.setdefault(kind, deque(maxlen=_SAMPLES)).append(took_s)

    def saved(self, took_s: float) -> None:
        if took_s > self.saving_s:
            self._slowest_save = took_s, self._state.now_s
