"""The pace at which a client may do something."""

import math
import time


class LeakyBucket:
    """Spreads requests over time by what each costs, and lets a burst that costs `burst_wall_s` through at once."""

    def __init__(self, burst_wall_s: float) -> None:
        self._burst_wall_s, self._paid_wall_s = burst_wall_s, -math.inf

    def wait_wall_s(self) -> float:
        return max(0, self._paid_wall_s - self._burst_wall_s - time.monotonic())

    def charge(self, wall_s: float) -> None:
        self._paid_wall_s = max(self._paid_wall_s, time.monotonic()) + wall_s
