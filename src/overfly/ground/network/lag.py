"""Tells whether a station lags: whether its timers fire, or its messages come, so late that it may lose its slots.

A new slot would then be lost like the old one. So its heartbeats say that it lags, and ground control lets what is late
there finish in idle time: see `estimation/timetable.py`.
"""

import math
from collections.abc import Callable
from functools import partial

from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.ports import Host
from overfly.model.timeouts import BEAT_WALL_S

LAG_S = ON_TIME_S / 2
"""A slot is lost after `ON_TIME_S`, to which the stations at both ends of a line may each add their lag."""


class LagWatch:
    """Sets one timer after another, close together while the station `has_work`, and notes those that are late."""

    def __init__(self, host: Host, memory_s: float, has_work: Callable[[], bool]) -> None:
        self._host, self._memory_s, self._has_work = host, memory_s, has_work
        self._lagged_s = -math.inf

    @property
    def lags(self) -> bool:
        return self._host.now() < self._lagged_s + self._memory_s

    def start(self) -> None:
        self._probe(self._host.now())

    def note(self, due_s: float) -> None:
        """Note that something which was due at `due_s` happens now."""
        if (now_s := self._host.now()) > due_s + LAG_S:
            self._lagged_s = now_s

    def _probe(self, due_s: float) -> None:
        self.note(due_s)
        next_s = self._host.now() + max(LAG_S, 0 if self._has_work() else BEAT_WALL_S * self._host.speed)
        self._host.at(next_s, partial(self._probe, next_s))
