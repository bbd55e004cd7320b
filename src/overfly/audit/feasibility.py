"""Promise 5: a job is late, or fails, only after a failure event that names the fault which set it back.

An event excuses a job if all of this holds of one node that it is about:

- The node really had a fault, which had begun by the time of the event.
- The fault overlapped something that the job had at that node: a booking, data, or the attention of ground control.
- The event came in time. Past the deadline, that is while the job was still under way in orbit, or as soon as
  the ground had recovered from a fault of its own. A list that is made as a late job ends is neither.

A host's overrun may cost time and nothing else: it excuses a late job that it touched, never a failed one. A plug-in
is the user's own code, which the contract does not know: one that fails excuses a failed job, never a late one.
"""

import math
from collections.abc import Iterator

from overfly.audit.case import Case
from overfly.audit.events import Booked, Failure, Ordered, Stored
from overfly.audit.job_log import JobLog
from overfly.audit.outages import STOPS, STRIKES, Outage
from overfly.audit.stakes import Stakes
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.imaging.registry import BUILT_IN
from overfly.model.job import CAPTURE, DOWNLINK

OVERRUN_REACH_S = 600
"""A node does not log every lag. So if it is blamed for a job's setback, one entry stands for this long either way."""


def check_feasibility(case: Case, log: JobLog) -> None:
    failed = log.ending == "failed"
    if not (failed or log.late(by_s=SKEW_S)) or explained(case, log):
        return
    if plug_in_failed(case, log) if failed else overran(case, log):
        return
    stakes = Stakes(case, log)
    named = [
        f"{f.kind} about {', '.join(f.about) or 'nobody'} at {f.t:.1f} s {_objection(case, log, stakes, f)}"
        for f in case.setbacks[log.key]
    ]
    why = f"no failure event excuses it: {'; '.join(named[:4])}" if named else "no failure event names it"
    if failed:
        case.flag(Rule.FAILED, f"job {log.key}: failed at {log.ended_s:.1f} s, and {why}")
    else:
        case.flag(
            Rule.LATE,
            f"job {log.key}: due at {log.due_s:.1f} s, delivered at {log.ended_s:.1f} s, and {why}",
        )


def explained(case: Case, log: JobLog) -> bool:
    """Whether a fault excuses the job, or would if it were late."""
    stakes = Stakes(case, log)
    return any(_objection(case, log, stakes, failure) is None for failure in case.setbacks[log.key])


def plug_in_failed(case: Case, log: JobLog) -> bool:
    """A satellite with an order for the job said so, of a step whose operation is neither built in nor stood in for."""
    ours = (CAPTURE, DOWNLINK, *BUILT_IN, *case.record.summary.stand_ins)
    steps = [step.id for step in log.job.steps if step.op not in ours] if log.job else []
    ordered = {order.node for order in log.all(Ordered)}
    return any(
        failure.kind == "operation_failed"
        and failure.step in steps
        and failure.node in ordered
        and failure.t <= log.ended_s + SKEW_S
        for failure in case.setbacks[log.key]
    )


def overran(case: Case, log: JobLog) -> bool:
    """Whether a node fell behind the clock while the job had something there."""
    stakes = Stakes(case, log)
    blamed = {node for failure in case.setbacks[log.key] for node in failure.about}
    for overrun in case.overruns:
        if overrun.t <= log.ended_s + case.tolerance.act_s:
            for node in overrun.about or (overrun.node,):
                reach_s = OVERRUN_REACH_S if node in blamed else 0
                if stakes.touched(node, overrun.t - overrun.lag_s - reach_s, overrun.t + reach_s):
                    return True
    return False


def relied_on(log: JobLog, by_s: float = math.inf) -> set[str]:
    """The nodes in the job's plans, and those seen with its orders or data."""
    nodes = set()
    for event in log.events:
        if event.t > by_s:
            break
        nodes.add(event.node)
        if isinstance(event, Booked):
            nodes.update(event.nodes)
        elif isinstance(event, Stored) and event.source:
            nodes.add(event.source)
    return nodes


def _objection(case: Case, log: JobLog, stakes: Stakes, failure: Failure) -> str | None:
    """Why this event is no excuse, or None if it is one."""
    if failure.t > log.ended_s + SKEW_S:
        return "came after the end"
    if not (faults := list(_faults(case, failure))):
        return "names no node that had had a fault"
    nodes = relied_on(log) | set(case.fleet.sites)
    if not (faults := [(node, outage) for node, outage in faults if node in nodes]):
        return "names no faulty node that the job relied on"
    if not (faults := [(node, outage) for node, outage in faults if stakes.hit(node, outage, failure.t)]):
        return "names no fault that overlapped anything that the job had booked or held"
    if not any(_in_time(case, log, stakes, failure, outage) for _, outage in faults):
        return "was logged only once the job was late and about to end"
    return None


def _faults(case: Case, failure: Failure) -> Iterator[tuple[str, Outage]]:
    # The injector logs a fault once it holds, which can be after a node has noticed it.
    for node in failure.about:
        for outage in case.outages.of(node):
            if (
                outage.end_s if outage.kind in STRIKES else outage.begin_s
            ) <= failure.t + case.tolerance.act_s:
                yield node, outage


def _in_time(case: Case, log: JobLog, stakes: Stakes, failure: Failure, outage: Outage) -> bool:
    if failure.t <= log.due_s + SKEW_S or failure.t < stakes.left_orbit_s:
        return True
    recovery_s = case.tolerance.recovery_s
    if outage.nodes[0] not in case.stations or outage.kind not in STOPS | {"isolate"}:
        return False
    return failure.t <= outage.end_s + recovery_s or case.outages.control_is_out(failure.t, recovery_s)
