"""Logs every `overrun`, by which a node says that work of its host was due `lag_s` ago and was not done until now.

| `work` | what was late |
|---|---|
| `timer` | the node's event loop, and so anything at that node |
| `store` | the write of a piece that had arrived |
| `capture` | the end of a capture, which its target's window did not outlast |
| `tasks` | a camera, a processor or a site that takes products, by the sum of its delays in ending tasks |
| `spool` | the write of a large output |
| `plug_in` | the process that runs a plug-in |
| `records` | the write of a plan, while no control site seemed to have a fault |
| `piece` | a piece on a link, through the jitter of the hosts on its way |
| `link` | the large pieces of a contact, whose two hosts could not carry its rate |

Only the first speaks for other jobs than those that it names.
"""

import math
from collections.abc import Callable, Iterable
from typing import Literal

from msgspec import UNSET, UnsetType

from overfly.model.events.event import Log
from overfly.model.events.failures import Overrun
from overfly.model.fleets.fleet import Settings
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.ports import Countdown, Host

Work = Literal["timer", "store", "capture", "tasks", "spool", "plug_in", "records", "piece", "link"]

REPEAT_S = 600
"""The shortest mission time between two reports of one node's late timers that name the same job."""
LAG_LASTS_S = 3600
"""A node that lags misses most of its contacts, so this long may pass until it says so again."""


def tolerance_s(settings: Settings) -> float:
    """Return how late a timer may fire without counting as an overrun: the guard times at a contact's two ends.

    A lag this short can spoil a capture only if the capture is at the very end of its access window.
    """
    return max(1.0, settings.open_guard_s + settings.close_guard_s)


def log_overrun(
    log: Log,
    node: str,
    lag_s: float,
    jobs: list[str],
    work: Work = "timer",
    step: str | UnsetType = UNSET,
    in_shard: bool | UnsetType = UNSET,
    until_s: float | UnsetType = UNSET,
) -> None:
    """Log a lag that has been measured at `node`. Without one there is no overrun, whatever else has gone wrong."""
    if (lag_s := round(lag_s, 3)) > 0:
        log(Overrun([node], jobs, lag_s, work, step, in_shard, until_s))


class Overdue:
    """Measures the lag of work on `output` that is due just now, and goes on beside the node's event loop.

    The lag is logged when the work ends. Since it may never end, it is also logged once the output counts as late.
    """

    def __init__(self, host: Host, work: Work, output: Output) -> None:
        self._host, self._work, self._output = host, work, output
        self._since_due = Countdown(host, ON_TIME_S, host.now())
        self._has_ended = False
        self._since_due.when_over(self._log)

    def end(self) -> None:
        self._log()
        self._has_ended = True

    def _log(self) -> None:
        if not self._has_ended:
            host, output, lag_s = self._host, self._output, self._since_due.worked_s
            log_overrun(host.log, host.name, lag_s, [output.job], self._work, step=output.step)


class OverrunReports:
    """Calls `report` with each lag and the jobs that it may have delayed, but names a job only once in `REPEAT_S`."""

    def __init__(self, jobs: Callable[[], Iterable[str]], report: Callable[[float, list[str]], None]) -> None:
        self._jobs, self._report = jobs, report
        self._reported_s = -math.inf
        self._named: set[str] = set()

    def note(self, due_s: float, now_s: float) -> None:
        jobs = set(self._jobs())
        if now_s - self._reported_s > REPEAT_S:
            self._reported_s, self._named = now_s, set()
        self._report(now_s - due_s, sorted(jobs - self._named))
        self._named |= jobs
