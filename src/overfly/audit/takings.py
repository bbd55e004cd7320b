"""Holds a `room_taken` or a `link_taken` to the rest of the record, which must show that something was taken.

Room was taken if the job `by` had data in a store that was too small for all that it held or that plans had booked.

Link time was taken if the job had data to send, and a peer then stored or declined data of `by` from that node
before the contact ended. Only a fault of the contact, or a release of that data, may have kept it from crossing.

Time on a line was taken if the job had data to send in a slot that was due, by a plan that used both stations then.
A fault that the event names must have left the product of `by` with one working site. That product must then have
crossed the line, out of the node or into its peer, unless it was removed or another fault struck a site first.

`causes.py` then asks whether a fault lay behind the first two.
"""

import math

from overfly.audit.context import Audit
from overfly.audit.dependencies import Dependencies
from overfly.audit.events import Booked, Delivered, Failure, Output, Released, SpareDeclined, Stored
from overfly.audit.holdings import Part, trace_outputs
from overfly.audit.job_log import JobLog
from overfly.audit.outages import TAKE_COPIES, TROUBLES, Outage
from overfly.audit.removals import removable_s
from overfly.audit.tolerance import SKEW_S

ROOM_TAKEN = "room_taken"
LINK_TAKEN = "link_taken"


def room_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why no other job's data was in room that this job had booked, or None if some was."""
    store, other = failure.store or "", audit.job_logs.get(failure.by or "")
    plans = [plan for plan in log.all(Booked) if plan.t <= failure.t]
    if not plans or store not in plans[-1].nodes or store not in audit.fleet.index:
        return "names no store that the job had booked"
    if other is None or other.key == log.key or not Dependencies(audit, other).held(store, failure.t):
        return "names no other job that had data in that store"
    if audit.room.wanted_mb(store, failure.t) <= audit.hardware(store, failure.t).storage_mb:
        return "names a store that had room for all that it held or was booked for"
    return None


def link_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why no spare took link time from this job, or None if one did."""
    node, at_s, other = failure.node, failure.t, audit.job_logs.get(failure.by or "")
    if not Dependencies(audit, log).held(node, at_s):
        return "names a contact over which the job had nothing to send just then"
    if is_on_a_line(audit, failure):
        if not _had_slot(audit, log, failure):
            return "names no slot that the job had booked on that line"
        return _line_objection(audit, other, failure)
    contact = audit.contact_from.get((node, failure.peer, failure.start))
    if contact is None or not contact.start_s - SKEW_S <= at_s <= contact.end_s + audit.tolerance.act_s:
        return "names no contact that the node had just then"
    if other is None or not Dependencies(audit, other).held(node, at_s):
        return "names no job that had data to copy from that node"
    if not _was_spare_sent(audit, other, failure, contact.end_s + audit.tolerance.store_s):
        return "names a job of which no spare was sent in that time"
    return None


def is_on_a_line(audit: Audit, failure: Failure) -> bool:
    ends = failure.node, failure.peer
    return failure.kind == LINK_TAKEN and audit.fleet.ground is not None and audit.stations.issuperset(ends)


def _had_slot(audit: Audit, log: JobLog, failure: Failure) -> bool:
    """A command may outlive its plan, so any plan so far will do."""
    start_s, ends = failure.start, {failure.node, failure.peer or ""}
    if start_s is None or start_s > failure.t + audit.tolerance.store_s or len(ends) < 2:
        return False

    def uses(plan: Booked, node: str) -> bool:
        spans = dict.fromkeys(plan.nodes, (plan.t, math.inf)) if plan.spans is None else plan.spans
        from_s, until_s = spans.get(node, (math.inf, -math.inf))
        return from_s - SKEW_S <= start_s <= until_s + SKEW_S

    plans = (plan for plan in log.all(Booked) if plan.t <= failure.t + SKEW_S)
    return any(all(uses(plan, node) for node in ends) for plan in plans)


def _line_objection(audit: Audit, by: JobLog | None, failure: Failure) -> str | None:
    if by is None or by.job is None or by.accepted_s > failure.t + SKEW_S:
        return "names no job that had a product"
    product = Output(by.job.product, by.all(Delivered)[0].attempts.get(by.job.product, 0))
    trace = trace_outputs(audit.without_verdict(), by, audit.sizes_mb(by.job)).get(product)
    from_s = failure.t - audit.tolerance.recovery_s
    parts = [part for part in (trace.parts if trace else ()) if _was_left_alone(audit, part, failure, from_s)]
    if not parts:
        return "names no fault that had left the other job's product at one site"
    copies = [it for it in by.all(Stored) if it.t >= from_s and Output(it.step, it.attempt) == product]
    if any(copy.source == failure.node or copy.node == failure.peer for copy in copies):
        return None
    copied_s = max((copy.t for copy in copies if copy.t > failure.t), default=audit.record.end_s)
    faults = audit.outages.causes(audit.fleet.sites, copied_s)
    named = audit.outages.causes(failure.about, failure.t)
    took = (fault for fault in named if any(_took(*fault, part, from_s) for part in parts))
    first = min(took, key=lambda fault: fault[1].struck_s)
    is_cut_short = removable_s(audit, by) <= copied_s or any(
        from_s <= outage.struck_s and (node, outage) != first for node, outage in faults
    )
    return None if is_cut_short else "names a job whose product did not then cross that line"


def _was_left_alone(audit: Audit, part: Part, failure: Failure, from_s: float) -> bool:
    """Return whether at most one site had `part` and worked from `from_s` on, since a named fault had taken a copy."""
    sound = {
        h.node
        for h in part.holdings
        if h.node in audit.fleet.sites and h.from_s <= from_s and failure.t < h.until_s
        if not audit.outages.during(h.node, from_s, failure.t, TROUBLES)
    }
    faults = audit.outages.causes(set(failure.about) & set(audit.fleet.sites), failure.t)
    return len(sound) <= 1 and any(_took(node, outage, part, from_s) for node, outage in faults)


def _took(node: str, outage: Outage, part: Part, from_s: float) -> bool:
    """Return whether `outage` can have destroyed the node's copy of `part`, or kept it out of reach after `from_s`."""
    struck = (
        h
        for h in part.holdings
        if h.node == node and outage.struck_s <= h.until_s + SKEW_S and h.from_s <= outage.end_s
    )
    is_out = outage.kind in TROUBLES and outage.end_s >= from_s
    return any(is_out or (h.end == "destroyed" and outage.kind in TAKE_COPIES) for h in struck)


def _was_spare_sent(audit: Audit, by: JobLog, failure: Failure, until_s: float) -> bool:
    node, from_s = failure.node, failure.t - SKEW_S
    for event in (event for event in by.events if from_s <= event.t <= until_s):
        match event:
            case Stored(source=sender) | SpareDeclined(sender=sender) | Released(node=sender) if (
                sender == node
            ):
                return True
    faults = audit.outages.causes((node, failure.peer or ""), until_s)
    return any(outage.end_s >= from_s for _, outage in faults)


TAKINGS = {ROOM_TAKEN: room_objection, LINK_TAKEN: link_objection}
