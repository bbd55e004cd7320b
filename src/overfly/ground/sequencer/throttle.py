"""Limits how many plans are made at once, so that the sequencer keeps up with what the fleet reports.

Each plan costs the sequencer time, and there may be more planners than it can serve. If it then fell behind, commands
would leave too late for their plans, and the repairs of those would keep it behind. So the limit is halved while
reports wait, and otherwise grows by one at each heartbeat, like TCP's congestion window.
"""

import math

from overfly.ground.network.stations import Unread
from overfly.model.ports import Clock
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, ROUND_WALL_S

FEWEST = 2
"""One repair and one new job may always be planned."""


class Throttle:
    def __init__(self, clock: Clock) -> None:
        self._clock, self._adjusted_s = clock, clock.now()
        self.most = math.inf

    def adjust(self, unread: Unread, running: int) -> None:
        """Adjust the limit to what is `unread`, while `running` plans are being made."""
        now_s, speed = self._clock.now(), self._clock.speed
        if (beats := (now_s - self._adjusted_s) / (BEAT_WALL_S * speed)) < 1:
            return
        self._adjusted_s = now_s
        # The inbox lets telemetry wait for the time of a call before it hurries, so only a longer wait shows overload.
        if (
            unread.reports_s > BEAT_WALL_S * speed
            or unread.telemetry_s > (CALL_WALL_S + ROUND_WALL_S) * speed
        ):
            self.most = max(FEWEST, min(self.most, running) / 2)
        else:
            self.most += beats
