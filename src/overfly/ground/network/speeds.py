"""Converts the wait that a client states to mission time, on a clock that may have been slowed or stopped."""

from collections import deque
from typing import NamedTuple

from overfly.model.ports import StationHost
from overfly.model.timeouts import POLL_WALL_S

_CHANGES_KEPT = 2000


class _Span(NamedTuple):
    from_s: float
    speed: float
    is_seen: bool = True
    """If not, the speed is only an average. The clock may have stood in any part, so the span counts only whole."""


class Speeds:
    def __init__(self, host: StationHost) -> None:
        self._host, self._ticked_s, self._ticked_wall_s = host, host.now(), host.wall_s()
        self._spans = deque([_Span(0, host.speed)], maxlen=_CHANGES_KEPT)
        """From when the clock has had each speed, with the latest last. The first is assumed for all earlier time."""

    def tick(self, *, has_woken: bool) -> None:
        """Note the clock's speed. It may have stood, as while its whole host was frozen, or this station paused."""
        now_s, speed, before = self._host.now(), self._host.speed, self._spans[-1].speed
        wall_s, gap_s = self._host.wall_s(), now_s - self._ticked_s
        has_stood = self._stood_wall_s() > 0
        if has_stood and gap_s <= 0:
            return  # The stand counts with the span that ends it.
        if (has_woken or has_stood) and gap_s > 0 and not self._host.is_in_cluster:
            gap_wall_s = max(wall_s - self._ticked_wall_s, gap_s / max(speed, before))
            self._spans += [_Span(self._ticked_s, gap_s / gap_wall_s, is_seen=False), _Span(now_s, speed)]
        elif speed != before:
            self._spans.append(_Span(now_s if speed > before else self._ticked_s, speed))
        self._ticked_s, self._ticked_wall_s = now_s, wall_s

    def _stood_wall_s(self) -> float:
        """Return how much of the wall time since the last tick the clock's speed does not account for."""
        host = self._host
        ran_wall_s = (host.now() - self._ticked_s) / min(host.speed, self._spans[-1].speed)
        stood_wall_s = host.wall_s() - self._ticked_wall_s - ran_wall_s
        return stood_wall_s if stood_wall_s > POLL_WALL_S and not host.is_in_cluster else 0.0

    def passed_s(self, wall_s: float, until_s: float, running_s: float) -> float:
        """Return the mission time that the `wall_s` before `until_s` have taken.

        The fleet has run since `running_s`. Nothing earlier counts, since the clock stands while a fleet is stopped.
        That of a cluster follows the wall clock even then.
        """
        time_s, wall_s = until_s, max(0.0, wall_s - self._stood_wall_s())
        for from_s, speed, is_seen in reversed(self._spans):
            span_s = max(0.0, time_s - from_s)
            if span_s and not is_seen and time_s == until_s:
                break
            if span_s > wall_s * speed:
                time_s -= wall_s * speed if is_seen else 0
                break
            time_s, wall_s = time_s - span_s, wall_s - span_s / speed
        return until_s - (time_s if self._host.is_in_cluster else max(time_s, min(running_s, until_s)))
