"""Holds a `room_taken` or a `link_taken` to the rest of the record, which must show that something was taken.

Room was taken if the job `by` had data in a store that was too small for all that it held or that plans had booked.

Link time was taken if the job had data to send, and a peer then stored or declined data of `by` from that node
before the contact ended. Only a fault of the contact, or a release of that data, may have kept it from crossing.

`causes.py` then asks whether a fault lay behind either.
"""

from overfly.audit.context import Audit
from overfly.audit.dependencies import Dependencies
from overfly.audit.events import Booked, Failure, Released, SpareDeclined, Stored
from overfly.audit.job_log import JobLog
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
    contact = audit.contact_from.get((node, failure.peer, failure.start))
    if contact is None or not contact.start_s - SKEW_S <= at_s <= contact.end_s + audit.tolerance.act_s:
        return "names no contact that the node had just then"
    if other is None or not Dependencies(audit, other).held(node, at_s):
        return "names no job that had data to copy from that node"
    if not _was_spare_sent(audit, other, failure, contact.end_s + audit.tolerance.store_s):
        return "names a job of which no spare was sent in that time"
    return None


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
