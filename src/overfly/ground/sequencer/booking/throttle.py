"""Limits how many plans are made at once, so that the sequencer keeps up with what the fleet reports.

Each plan costs the sequencer time, and there may be more planners than it can serve. If it then fell behind, commands
would leave too late for their plans, and the repairs of those would keep it behind. So the limit is halved while
reports or the shards' messages wait, and otherwise grows by one at each heartbeat, like TCP's congestion window.
"""

import math

from overfly.model.ports import Clock
from overfly.model.timeouts import BEAT_WALL_S

FEWEST = 2
"""One repair and one new job may always be planned."""


class Throttle:
    def __init__(self, clock: Clock) -> None:
        self._clock, self._adjusted_s = clock, clock.now()
        self.most = math.inf

    def adjust(self, running: int, *, is_overloaded: bool) -> None:
        """Adjust the limit, while `running` plans are being made."""
        now_s, speed = self._clock.now(), self._clock.speed
        if (beats := (now_s - self._adjusted_s) / (BEAT_WALL_S * speed)) < 1:
            return
        self._adjusted_s = now_s
        if is_overloaded:
            self.most = max(FEWEST, min(self.most, running) / 2)
        else:
            self.most += beats
