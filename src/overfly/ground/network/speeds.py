"""Tells how much mission time has surely passed in some wall time, on a clock that may have been slowed or stopped."""

from collections import deque

from overfly.model.ports import WorkerHost

_CHANGES_KEPT = 2000


class Speeds:
    def __init__(self, host: WorkerHost) -> None:
        """A cluster's clock follows the wall clock. Any other may have stood until this station started."""
        self._host, self._ticked_s = host, host.now()
        self._from_s = deque([(0 if host.is_in_cluster else host.now(), host.speed)], maxlen=_CHANGES_KEPT)
        """From when the clock has had each speed, with the latest last."""

    def tick(self, *, has_woken: bool) -> None:
        """Note the clock's speed. While this station was paused, the clock may have stood too."""
        now_s, speed, before = self._host.now(), self._host.speed, self._from_s[-1][1]
        if has_woken and not self._host.is_in_cluster:
            self._from_s = deque([(now_s, speed)], maxlen=_CHANGES_KEPT)
        elif speed != before:
            self._from_s.append((now_s if speed > before else self._ticked_s, speed))
        self._ticked_s = now_s

    def passed_s(self, wall_s: float, until_s: float) -> float:
        """Return the least mission time that the `wall_s` before the mission time `until_s` can have taken."""
        time_s = until_s
        for from_s, speed in reversed(self._from_s):
            span_s = min(max(0.0, time_s - from_s), wall_s * speed)
            time_s, wall_s = time_s - span_s, wall_s - span_s / speed
            if time_s > from_s:
                break
        return until_s - time_s
