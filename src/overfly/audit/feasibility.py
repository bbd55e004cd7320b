"""Promise 5: a job is late, or fails, only after a failure that a real fault explains.

A host's overrun may cost time and nothing else: it excuses a late job, never a failed one. A plug-in is the
user's own code, which the contract does not know: one that fails excuses a failed job, never a late one.
"""

import math

from overfly.audit.case import Case
from overfly.audit.events import Booked, Failure, Ordered, Stored
from overfly.audit.outages import STRIKES
from overfly.audit.story import Story
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.imaging.registry import BUILT_IN
from overfly.model.job import CAPTURE, DOWNLINK


def check_feasibility(case: Case, story: Story) -> None:
    failed = story.ending == "failed"
    if not (failed or story.late(by_s=SKEW_S)) or explained(case, story):
        return
    if plug_in_failed(case, story) if failed else overran(case, story):
        return
    named = [
        f"{f.kind} about {', '.join(f.about) or 'nobody'} at {f.t:.1f} s" for f in case.setbacks[story.key]
    ]
    why = "no failure event names it"
    if named:
        why = f"none of its failures is earlier and about a faulty node it relied on: {'; '.join(named[:4])}"
    if failed:
        case.flag(Rule.FAILED, f"job {story.key}: failed at {story.ended_s:.1f} s, and {why}")
    else:
        case.flag(
            Rule.LATE,
            f"job {story.key}: due at {story.due_s:.1f} s, delivered at {story.ended_s:.1f} s, and {why}",
        )


def explained(case: Case, story: Story) -> bool:
    nodes = relied_on(story) | set(case.fleet.sites)
    return any(
        failure.t <= story.ended_s + SKEW_S and node in nodes and _had_fault(case, node, failure)
        for failure in case.setbacks[story.key]
        for node in failure.about
    )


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
    return any(
        story.submitted_s <= time_s <= story.ended_s + case.tolerance.act_s for time_s in case.overruns_s
    )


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


def _had_fault(case: Case, node: str, failure: Failure) -> bool:
    # The injector logs a fault once it holds, which can be after a node has noticed it.
    return any(
        (outage.end_s if outage.kind in STRIKES else outage.begin_s) <= failure.t + case.tolerance.act_s
        for outage in case.outages.of(node)
    )
