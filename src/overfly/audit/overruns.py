"""Works out which jobs a host can have delayed by falling behind the clock.

An `overrun` says that its node was behind for the `lag_s` before it. One that has measured no lag excuses nothing.
A late timer may delay any job at its node. Other late work delays only the jobs that it names.
"""

from collections.abc import Collection, Iterable, Iterator

from overfly.audit.context import Audit
from overfly.audit.dependencies import Dependencies, relied_on
from overfly.audit.events import Failure
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SKEW_S


def overran(audit: Audit, log: JobLog) -> bool:
    """Return whether a node fell behind the clock while the job depended on it."""
    dependencies, nodes = Dependencies(audit, log), relied_on(log).union(audit.fleet.sites)
    return any(
        log.key in lag.jobs or dependencies.touched(node, lag.t - lag.lag_s, lag.t)
        for node, lag in _lags(audit, log, filter(dependencies.may_have_made_late, nodes), log.ended_s)
    )


def lagged_before(audit: Audit, log: JobLog, nodes: Collection[str], time_s: float) -> bool:
    """Return whether one of `nodes` was behind, or getting over that, between the job's submission and `time_s`."""
    act_s, recovery_s = audit.tolerance.act_s, audit.tolerance.recovery_s
    return any(
        log.submitted_s <= lag.t + (recovery_s if node in audit.stations else act_s)
        for node, lag in _lags(audit, log, nodes, time_s)
    )


def _lags(audit: Audit, log: JobLog, nodes: Iterable[str], by_s: float) -> Iterator[tuple[str, Failure]]:
    for node in nodes:
        for lag in audit.overruns_of[node]:
            if lag.t - lag.lag_s <= by_s + SKEW_S and (lag.work == "timer" or log.key in lag.jobs):
                yield node, lag
