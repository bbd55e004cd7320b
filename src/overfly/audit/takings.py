"""Holds a `room_taken` or a `link_taken` to the rest of the record, which must show that something was taken.

Room was taken if the job `by` had data in a store that was too small for all that it held or that plans had booked.

Link time was taken if the job had data to send, and a peer then stored or declined data of `by` from that node
before the contact ended. Only a fault of the contact, or a release of that data, may have kept it from crossing.

Time on a line was taken if the job had data to send, and the product of `by` then crossed that line, out of the node
or into its peer, unless it was removed or another fault struck a site. That product must have been left with one
working site, by a fault that the event names.

`causes.py` then asks whether a fault lay behind the first two.
"""

import math

from overfly.audit.context import Audit
from overfly.audit.dependencies import Dependencies
from overfly.audit.events import Booked, Delivered, Failure, Output, Released, SpareDeclined, Stored
from overfly.audit.holdings import Part, trace_outputs
from overfly.audit.job_log import JobLog
from overfly.audit.outages import TROUBLES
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


def _line_objection(audit: Audit, by: JobLog | None, failure: Failure) -> str | None:
    if by is None or by.job is None or by.accepted_s > failure.t + SKEW_S:
        return "names no job that had a product"
    product = Output(by.job.product, by.all(Delivered)[0].attempts.get(by.job.product, 0))
    trace = trace_outputs(audit.without_verdict(), by, audit.sizes_mb(by.job)).get(product)
    from_s = failure.t - audit.tolerance.recovery_s
    if not any(_was_left_alone(audit, part, failure, from_s) for part in (trace.parts if trace else ())):
        return "names no fault that had left the other job's product at one site"
    has_crossed = any(
        piece.t >= from_s and (piece.source == failure.node or piece.node == failure.peer)
        for piece in by.all(Stored)
    )
    faults = audit.outages.causes(audit.fleet.sites, audit.record.end_s)
    is_cut_short = removable_s(audit, by) < math.inf or any(from_s <= o.struck_s for _, o in faults)
    return None if has_crossed or is_cut_short else "names a job whose product did not then cross that line"


def _was_left_alone(audit: Audit, part: Part, failure: Failure, from_s: float) -> bool:
    """Return whether at most one site had `part` and worked from `from_s` on, since a named fault had struck a copy."""
    copies = [holding for holding in part.holdings if holding.node in audit.fleet.sites]
    sound = {
        h.node
        for h in copies
        if h.from_s <= from_s and failure.t < h.until_s
        if not audit.outages.during(h.node, from_s, failure.t, TROUBLES)
    }
    return len(sound) <= 1 and any(
        h.node == node and outage.struck_s <= h.until_s + SKEW_S and h.from_s <= outage.end_s
        for node, outage in audit.outages.causes(failure.about, failure.t)
        for h in copies
    )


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
