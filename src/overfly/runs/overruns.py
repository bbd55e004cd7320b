"""The `overrun` events by which either driver says that a node's timers have fired late."""

import math
from collections.abc import Callable, Iterable

from overfly.model.fleet import Settings

REPEAT_S = 600
"""The shortest mission time between two overrun reports from one node that name the same job."""


def tolerance_s(settings: Settings) -> float:
    """Return how late a timer may fire without counting as an overrun: the guard times at a contact's two ends.

    A lag this short can spoil a capture only if the capture is at the very end of its access window.
    """
    return max(1.0, settings.open_guard_s + settings.close_guard_s)


def log_overrun(log: Callable[..., None], node: str, lag_s: float, jobs: list[str]) -> None:
    log("failure", kind="overrun", about=[node], jobs=jobs, lag_s=round(lag_s, 1))


class OverrunReports:
    """Calls `report` with a lag and the jobs that it may have delayed, but names each job once in `REPEAT_S`."""

    def __init__(self, jobs: Callable[[], Iterable[str]], report: Callable[[float, list[str]], None]) -> None:
        self._jobs, self._report = jobs, report
        self._reported_s = -math.inf
        self._named: set[str] = set()

    def note(self, due_s: float, now_s: float) -> None:
        jobs = set(self._jobs())
        if now_s - self._reported_s > REPEAT_S:
            self._reported_s, self._named = now_s, set()
        elif jobs <= self._named:
            return
        self._report(now_s - due_s, sorted(jobs - self._named))
        self._named |= jobs
