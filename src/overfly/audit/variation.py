"""Holds each failure event that blames variation to the record, so that variation is no blanket excuse.

Such an event names one step, output or contact. It is false unless that really was worse than its figure. Even if it
is true, it excuses a job only if the job had something at that node while the step, output or contact was in the way:
data or a command for a contact, and work or data for the others. A step is in the way until the steps that it
has pushed back have run, as the record shows by their following each other without a break.
"""

import math

from overfly.audit.context import Audit
from overfly.audit.dependencies import Dependencies
from overfly.audit.events import Failure, Kept, Ordered
from overfly.audit.holdings import usable_changes
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.audit.verdict import Rule
from overfly.model.jobs.job import CAPTURE, Job

KINDS = frozenset({"slow_step", "large_output", "slow_contact"})


def check_variation(audit: Audit) -> None:
    for failure in audit.record.failures:
        if failure.kind in KINDS and (untruth := _untruth(audit, failure)):
            audit.flag(Rule.VARIATION, f"{failure.kind} from {failure.node} at {failure.t:.1f} s {untruth}")


def variation_objection(audit: Audit, dependencies: Dependencies, failure: Failure) -> str | None:
    """Return why what `failure` names cannot have held up the job, or None if it can."""
    if untruth := _untruth(audit, failure):
        return untruth
    node, at_s, act_s = failure.node, failure.t, audit.tolerance.act_s
    from_s, until_s = _span_s(audit, failure)
    since_s = min(from_s, at_s) if failure.kind == "slow_step" else at_s
    if not dependencies.touched(node, since_s - act_s, at_s):
        return "names a node at which the job had no work or data just then"
    has_something = dependencies.held(node, at_s) or dependencies.awaited(
        failure.commanded, failure.revision, at_s
    )
    if failure.peer is not None and not has_something:
        return "names a contact over which the job had nothing to send just then"
    until_s += audit.outages.seconds(node, from_s, at_s, ("pause",))
    if not from_s - SKEW_S <= at_s <= until_s + act_s:
        return "was not logged while what it names was in the way"
    return None


def _untruth(audit: Audit, failure: Failure) -> str | None:
    """Return what is false in the event, or None if it names something that was worse than its figure."""
    if failure.node not in failure.about:
        return "is not about the node that logs it"
    if failure.kind == "slow_contact":
        if (contact := audit.contact_from.get((failure.node, failure.peer, failure.start))) is None:
            return "names no contact of that node"
        is_slow = audit.record.variation.rate_factor(contact.a, contact.b, contact.start_s) < 1
        return None if is_slow else f"names the {contact}, which kept to its rate"
    job = audit.job(failure.job)
    step = job.step.get(failure.step) if job and isinstance(failure.step, str) else None
    if job is None or step is None or step.op == CAPTURE or step.id == job.steps[-1].id:
        return "names no processing step"
    booked_mb = audit.declared_mb(job)
    if failure.kind == "large_output":
        is_worse = audit.sizes_mb(job)[step.id] > booked_mb[step.id]
    else:
        earlier_s = _hardware_times_s(audit, job, failure.t)
        figure_s = min(audit.declared_s(step, booked_mb, failure.node, time_s) for time_s in earlier_s)
        is_worse = audit.step_s(job, step, audit.sizes_mb(job), failure.node, failure.t) > figure_s
    return None if is_worse else f"names step {step.id} of job {job.key}, which kept to its figure"


def _hardware_times_s(audit: Audit, job: Job, until_s: float) -> list[float]:
    """Return the start of each version by whose processors the job may have been booked."""
    came_s = audit.job_logs[job.key].submitted_s
    known = {commit.version for commit in audit.record.commits if commit.t < came_s - audit.tolerance.act_s}
    begun = [version for version in audit.record.versions if version.from_s <= until_s]
    first_s = max((one.from_s for one in begun if one.number in known and one.from_s <= came_s), default=0.0)
    return [first_s, *(one.from_s for one in begun if one.from_s > first_s)]


def _takes_s(audit: Audit, job: Job, step: str, node: str) -> float:
    return audit.step_s(job, job.step[step], audit.sizes_mb(job), node)


def _span_s(audit: Audit, failure: Failure) -> tuple[float, float]:
    """Return from when until when the step, output or contact that a true event names was at the event's node."""
    node, never = failure.node, (math.inf, -math.inf)
    if failure.kind == "slow_contact":
        contact = audit.contact_from[node, failure.peer, failure.start]
        return contact.start_s, contact.end_s
    job = audit.job(failure.job)
    assert job is not None
    if failure.kind == "large_output" and failure.sender is not None:
        if not (audit.fleet.ground and audit.stations.issuperset((node, failure.sender))):
            return never
        node = (
            failure.sender
        )  # The output is on the line inwards before it is stored, and its sender holds it then.
    events = [
        e for e in audit.record.job_events.get(job.key, ()) if e.node == node and e.t <= failure.t + SKEW_S
    ]
    if failure.kind == "slow_step":
        # A step that is interrupted leaves no `computed` event, so the event itself says when the step began.
        if failure.start is None or not any(
            isinstance(e, Ordered) and e.t <= failure.start + SKEW_S for e in events
        ):
            return never
        until_s = failure.start + _takes_s(audit, job, str(failure.step), node)
        for start_s, end_s in audit.record.steps_at.get(node, ()):
            if start_s <= until_s + SKEW_S:
                until_s = max(until_s, end_s)
        return failure.start, until_s
    held = [(e, change_mb) for e, change_mb in usable_changes(events) if e.step == failure.step]
    if not held:
        # An output that was too large to keep was never stored. It was in the way just as its step was dropped.
        dropped = (f for f in audit.setbacks[job.key] if f.kind in ("store_full", "pieces_too_large"))
        times_s = [f.t for f in dropped if (f.node, f.step) == (node, failure.step)]
        return next(((t, t) for t in times_s if abs(t - failure.t) <= SKEW_S), never)
    left_mb = sum(e.size_mb if isinstance(e, Kept) else change_mb for e, change_mb in held)
    first_s, last_s = held[0][0].t, held[-1][0].t
    until_s = last_s if left_mb <= SIZE_MB else math.inf
    # A piece that has crossed a contact leaves the pieces behind it late for the rest of that contact.
    crossed = audit.contact_from.get((node, failure.peer, failure.start))
    return first_s, max(until_s, crossed.end_s) if crossed and until_s >= crossed.start_s else until_s
