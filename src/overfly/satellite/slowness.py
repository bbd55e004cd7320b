"""Tells whether a satellite's host is too slow for the clock, and has ground control told of it.

Such a satellite misses what its plans have booked, so it gets no new work (`ground/estimation/stores.py`). Any host has
an overrun now and then. So it counts as slow only if it has lately lost much of its time, beyond its longest overrun.
It ceases to be slow after a few minutes without that. In a cluster those minutes also suffice to begin, since its clock
cannot slow, and only ground control can give it less to do.

A cluster's satellite also tells of a lag that is far short of that, so that plans leave time for it.
"""

import math
from collections import deque
from collections.abc import Callable

from overfly.model.policy import DetectionPolicy
from overfly.model.ports import SatelliteHost
from overfly.satellite.outbox import UNHURRIED_S

_REPORTS_PER_SPAN = 4
_MANY_OVERRUNS = 4
"""A host that has had so many within `slow_span_s` is near its limit."""
_OPENINGS, _OUTLIERS = 12, 2
"""The lag is taken from so many contacts, less the few that were slowest. Their peers may have been down."""


class Slowness:
    def __init__(self, host: SatelliteHost, policy: DetectionPolicy, report: Callable[[], None]) -> None:
        self._host, self._policy, self._report = host, policy, report
        self._overruns = deque[tuple[float, float]]()
        """When each recent overrun ended, and its lag."""
        self._openings_s = deque[float](maxlen=_OPENINGS)
        """How late each of the latest contacts came up."""
        self._reports_until_s = -math.inf
        self._is_reporting = False

    @property
    def is_slow(self) -> bool:
        policy, overruns = self._policy, self._overruns
        while overruns and overruns[0][0] < self._host.now() - policy.slow_span_s:
            overruns.popleft()
        last_s = policy.slow_span_s / _REPORTS_PER_SPAN
        lags_s = [lag_s for _, lag_s in overruns]
        latest_s = [lag_s for at_s, lag_s in overruns if at_s >= self._host.now() - last_s]
        if sum(latest_s) <= policy.slow_share * last_s:
            return False
        has_just_begun = (
            self._host.is_in_cluster and sum(latest_s) - max(latest_s) > policy.slow_share * last_s
        )
        return has_just_begun or sum(lags_s) - max(lags_s) > policy.slow_share * policy.slow_span_s

    @property
    def rest_s(self) -> float:
        """The least time between two messages of telemetry. Each costs several relays a turn, and they are late too."""
        if self.is_slow:
            return UNHURRIED_S
        return UNHURRIED_S / 2 if self._host.is_in_cluster and len(self._overruns) >= _MANY_OVERRUNS else 0

    @property
    def lag_s(self) -> float | None:
        """How late the host has lately been, in a cluster. It lags most as contacts begin, since many do at once."""
        if not self._host.is_in_cluster or len(self._openings_s) <= 2 * _OUTLIERS:
            return None
        return round(max(0, sorted(self._openings_s)[-1 - _OUTLIERS]), 1)

    def note_opening(self, start_s: float) -> None:
        self._openings_s.append(self._host.now() - start_s)

    def note_overrun(self, lag_s: float) -> None:
        self._overruns.append((self._host.now(), lag_s))
        if not self._is_reporting and self.is_slow:
            self._keep_reporting()

    def _keep_reporting(self) -> None:
        """Report while the host is slow, and for a while afterwards. Any message may be lost, and leaders change."""
        now_s = self._host.now()
        if self.is_slow:
            self._reports_until_s = now_s + self._policy.slow_span_s
        self._report()
        self._is_reporting = now_s < self._reports_until_s
        if self._is_reporting:
            self._host.at(now_s + self._policy.slow_span_s / _REPORTS_PER_SPAN, self._keep_reporting)
