"""Says when a batch leaves, so that a busy stream is written to a few times a second and an idle one loses no time."""

import math
from collections.abc import Callable

from overfly.model.ports import Clock
from overfly.model.timeouts import SAMPLE_WALL_S

_GAP_WALL_S = SAMPLE_WALL_S / 2
_LONGEST_GAP_S = 1.5
"""With a fast clock the gap is shorter, since a plan allows an answer only so much mission time."""
BURST = 4
"""So many batches may leave without a gap after a lull. The few messages of one pass then wait for nothing."""


class BatchTimer:
    """A token bucket, which gains one batch in each gap."""

    def __init__(self, clock: Clock, send: Callable[[], None]) -> None:
        self._clock, self._send = clock, send
        self._is_wanted = self._is_set = False
        self._free_s = -math.inf
        """From when the next batch may leave."""

    def set(self) -> None:
        """Have `send` called after this turn of the loop, or as soon after as a batch may leave."""
        self._is_wanted = True
        if not self._is_set:
            self._is_set = True
            self._clock.at(max(self._clock.now(), self._free_s), self._fire)

    def send_or_set(self) -> None:
        """Call `send` at once if a batch may leave, and else as soon as one may."""
        if self._clock.now() >= self._free_s:
            self._send_now()
        else:
            self.set()

    def _fire(self) -> None:
        self._is_set = False
        if self._is_wanted:
            self._send_now()

    def _send_now(self) -> None:
        gap_s = min(_GAP_WALL_S * self._clock.speed, _LONGEST_GAP_S)
        self._free_s = max(self._free_s, self._clock.now() - (BURST - 1) * gap_s) + gap_s
        self._is_wanted = False
        self._send()
