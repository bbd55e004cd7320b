"""Tells whether a satellite's host is too slow for the clock, and has ground control told of it.

Such a satellite misses what its plans have booked, so it gets no new work (`ground/estimation/stores.py`). Any host has
an overrun now and then. So it counts as slow only if it has lately lost much of its time, beyond its longest overrun.
"""

import math
from collections import deque
from collections.abc import Callable

from overfly.model.policy import DetectionPolicy
from overfly.model.ports import Clock

_REPORTS_PER_SPAN = 4


class Slowness:
    def __init__(self, clock: Clock, policy: DetectionPolicy, report: Callable[[], None]) -> None:
        self._clock, self._policy, self._report = clock, policy, report
        self._overruns = deque[tuple[float, float]]()
        """When each recent overrun ended, and its lag."""
        self._reports_until_s = -math.inf
        self._is_reporting = False

    @property
    def is_slow(self) -> bool:
        policy, overruns = self._policy, self._overruns
        while overruns and overruns[0][0] < self._clock.now() - policy.slow_span_s:
            overruns.popleft()
        lags_s = [lag_s for _, lag_s in overruns]
        return sum(lags_s) - max(lags_s, default=0) > policy.slow_share * policy.slow_span_s

    def note_overrun(self, lag_s: float) -> None:
        self._overruns.append((self._clock.now(), lag_s))
        if not self._is_reporting and self.is_slow:
            self._keep_reporting()

    def _keep_reporting(self) -> None:
        """Report while the host is slow, and for a while afterwards. Any message may be lost, and leaders change."""
        now_s = self._clock.now()
        if self.is_slow:
            self._reports_until_s = now_s + self._policy.slow_span_s
        self._report()
        self._is_reporting = now_s < self._reports_until_s
        if self._is_reporting:
            self._clock.at(now_s + self._policy.slow_span_s / _REPORTS_PER_SPAN, self._keep_reporting)
