"""Checks promise 4: a job's status never moves backward, in real time, across all clients and sites.

Calls that overlap may be answered in either order. Once ground control has logged that a job ended, every later call
must show that, just as if a client had been told.
"""

from typing import NamedTuple

from overfly.audit.context import Audit
from overfly.audit.events import Call, Delivered, Failed
from overfly.audit.job_log import ENDINGS, JobLog, status_shown
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule

_RANK = {"accepted": 0, "capturing": 1, "processing": 2, "downlinking": 3} | dict.fromkeys(ENDINGS, 4)


class _Observation(NamedTuple):
    time_s: float
    status: str
    by: Call | str


def check_status(audit: Audit, log: JobLog) -> None:
    name = f"job {log.key}"
    if len(log.endings) > 1:
        both = " and ".join(f"{ending} at {time_s:.1f} s" for ending, time_s in log.endings.items())
        audit.flag(Rule.STATUS, f"{name}: ended as {both}")
    if "cancelled" in log.endings:
        asked = [call for call in log.calls if call.call == "cancel" and call.code not in (404, 409)]
        if not asked or asked[0].sent > log.endings["cancelled"] + SKEW_S:
            audit.flag(Rule.STATUS, f"{name}: cancelled at {log.endings['cancelled']:.1f} s, unasked")

    answers = [(call, status) for call in log.calls if (status := status_shown(call))]
    observations = [_Observation(call.returned, status, call) for call, status in answers]
    observations += [
        _Observation(event.t, "delivered", f"the log of {event.node}") for event in log.all(Delivered)
    ]
    observations += [_Observation(event.t, "failed", f"the log of {event.node}") for event in log.all(Failed)]
    firsts = {
        observation.status: observation for observation in sorted(observations, key=lambda s: -s.time_s)
    }
    for call, status in answers:
        if status not in _RANK:
            audit.flag(Rule.STATUS, f"{name}: {call} shows {status!r}, which is no status")
            continue
        for first in firsts.values():
            same_clock = isinstance(first.by, Call) and first.by.client == call.client
            if (
                _RANK.get(first.status, 0) > _RANK[status]
                and first.time_s + SKEW_S * (not same_clock) < call.sent
            ):
                audit.flag(
                    Rule.STATUS,
                    f"{name}: {call} shows {status}, after {first.by} showed {first.status} "
                    f"at {first.time_s:.1f} s",
                )
                break
