"""The time that has surely come, by which a satellite deletes expired data.

A host's clock may jump ahead, or be wrong when it starts. That strikes all its satellites at once, and they may have
every copy of a piece. A satellite cannot tell this from a long pause or a long time down. So it counts only the time
that it has seen pass, until a telecommand shows how late it is on the ground.
"""

import math

from overfly.model.ports import Clock


class SureTime:
    def __init__(self, clock: Clock, longest_gap_s: float) -> None:
        """Of the time between two readings, only `longest_gap_s` counts."""
        self._clock, self._longest_gap_s = clock, longest_gap_s
        self._read_s = self._sure_s = clock.now()

    def now(self) -> float:
        now_s = self._clock.now()
        skipped_s = max(now_s - self._read_s - self._longest_gap_s, 0)
        self._read_s, self._sure_s = now_s, now_s - (self._read_s - self._sure_s) - skipped_s
        return self._sure_s

    def doubt(self) -> None:
        """Be sure of no time, until the ground is heard."""
        self._sure_s = -math.inf

    def hear(self, ground_s: float) -> None:
        """Note that the ground's clock has shown `ground_s`."""
        self._sure_s = min(max(self.now(), ground_s), self._read_s)
