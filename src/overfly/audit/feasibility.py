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
from overfly.audit.outages import STOPS, STRIKES, Outage
from overfly.audit.stakes import Stakes
from overfly.audit.story import Story
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.imaging.registry import BUILT_IN
from overfly.model.job import CAPTURE, DOWNLINK

OVERRUN_REACH_S = 600
"""A node does not log every lag. So if it is blamed for a job's setback, one entry stands for this long either way."""


def check_feasibility(case: Case, story: Story) -> None:
    failed = story.ending == "failed"
    if not (failed or story.late(by_s=SKEW_S)) or explained(case, story):
        return
    if plug_in_failed(case, story) if failed else overran(case, story):
        return
    stakes = Stakes(case, story)
    named = [
        f"{f.kind} about {', '.join(f.about) or 'nobody'} at {f.t:.1f} s {_objection(case, story, stakes, f)}"
        for f in case.setbacks[story.key]
    ]
    why = f"no failure event excuses it: {'; '.join(named[:4])}" if named else "no failure event names it"
    if failed:
        case.flag(Rule.FAILED, f"job {story.key}: failed at {story.ended_s:.1f} s, and {why}")
    else:
        case.flag(
            Rule.LATE,
            f"job {story.key}: due at {story.due_s:.1f} s, delivered at {story.ended_s:.1f} s, and {why}",
        )


def explained(case: Case, story: Story) -> bool:
    """Whether a fault excuses the job, or would if it were late."""
    stakes = Stakes(case, story)
    return any(_objection(case, story, stakes, failure) is None for failure in case.setbacks[story.key])


def plug_in_failed(case: Case, story: Story) -> bool:
    """A satellite with an order for the job said so, of a step whose operation is neither built in nor stood in for."""
    ours = (CAPTURE, DOWNLINK, *BUILT_IN, *case.record.summary.stand_ins)
    steps = [step.id for step in story.job.steps if step.op not in ours] if story.job else []
    ordered = {order.node for order in story.all(Ordered)}
    return any(
        failure.kind == "operation_failed"
        and failure.step in steps
        and failure.node in ordered
        and failure.t <= story.ended_s + SKEW_S
        for failure in case.setbacks[story.key]
    )


def overran(case: Case, story: Story) -> bool:
    """Whether a node fell behind the clock while the job had something there."""
    stakes = Stakes(case, story)
    blamed = {node for failure in case.setbacks[story.key] for node in failure.about}
    for overrun in case.overruns:
        if overrun.t <= story.ended_s + case.tolerance.act_s:
            for node in overrun.about or (overrun.node,):
                reach_s = OVERRUN_REACH_S if node in blamed else 0
                if stakes.touched(node, overrun.t - overrun.lag_s - reach_s, overrun.t + reach_s):
                    return True
    return False


def relied_on(story: Story, by_s: float = math.inf) -> set[str]:
    """The nodes in the job's plans, and those seen with its orders or data."""
    nodes = set()
    for event in story.events:
        if event.t > by_s:
            break
        nodes.add(event.node)
        if isinstance(event, Booked):
            nodes.update(event.nodes)
        elif isinstance(event, Stored) and event.source:
            nodes.add(event.source)
    return nodes


def _objection(case: Case, story: Story, stakes: Stakes, failure: Failure) -> str | None:
    """Why this event is no excuse, or None if it is one."""
    if failure.t > story.ended_s + SKEW_S:
        return "came after the end"
    if not (faults := list(_faults(case, failure))):
        return "names no node that had had a fault"
    nodes = relied_on(story) | set(case.fleet.sites)
    if not (faults := [(node, outage) for node, outage in faults if node in nodes]):
        return "names no faulty node that the job relied on"
    if not (faults := [(node, outage) for node, outage in faults if stakes.hit(node, outage, failure.t)]):
        return "names no fault that overlapped anything that the job had booked or held"
    if not any(_in_time(case, story, stakes, failure, outage) for _, outage in faults):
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


def _in_time(case: Case, story: Story, stakes: Stakes, failure: Failure, outage: Outage) -> bool:
    if failure.t <= story.due_s + SKEW_S or failure.t < stakes.left_orbit_s:
        return True
    recovery_s = case.tolerance.recovery_s
    if outage.nodes[0] not in case.stations or outage.kind not in STOPS | {"isolate"}:
        return False
    return failure.t <= outage.end_s + recovery_s or case.outages.control_is_out(failure.t, recovery_s)
