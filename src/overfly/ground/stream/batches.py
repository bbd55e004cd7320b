"""Says when a batch leaves, so that a busy stream is written to a few times a second and an idle one loses no time."""

import math
from collections.abc import Callable

from overfly.model.ports import Clock
from overfly.model.timeouts import SAMPLE_WALL_S

_GAP_WALL_S = SAMPLE_WALL_S / 2
_LONGEST_GAP_S = 1.5
"""With a fast clock the gap is shorter, since a plan allows an answer only so much mission time."""


class BatchTimer:
    def __init__(self, clock: Clock, send: Callable[[], None]) -> None:
        self._clock, self._send = clock, send
        self._sent_s, self._is_set = -math.inf, False

    def set(self) -> None:
        """Have `send` called after this turn of the loop, but no sooner than a gap after its last call."""
        if not self._is_set:
            self._is_set, clock = True, self._clock
            gap_s = min(_GAP_WALL_S * clock.speed, _LONGEST_GAP_S)
            clock.at(max(clock.now(), self._sent_s + gap_s), self._fire)

    def _fire(self) -> None:
        self._sent_s, self._is_set = self._clock.now(), False
        self._send()
