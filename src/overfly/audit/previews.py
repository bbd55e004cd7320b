"""Checks the rules for previews: who asked for one, how it came down, and that a client could fetch it.

No event follows a preview through the fleet. So the check asks whether any chain of working contacts, each with enough
`control_mb`, can have brought it to a station in time. That previews take no booked time is held by promise 5, since
no failure may name them as a cause.
"""

import heapq
import math
from bisect import bisect_left
from collections.abc import Iterator

from overfly.audit.context import Audit
from overfly.audit.events import Captured, Previewed
from overfly.audit.job_log import JobLog
from overfly.audit.outages import KILLS, NO_CONTACT, Outage
from overfly.audit.record import Contact
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.audit.verdict import Rule
from overfly.model.jobs.job import Job

SIZE_SHARE = 0.001
_ROUNDING_MB = 1e-5


def first_preview_s(log: JobLog) -> float | None:
    """Return the time from the job's start to its first preview, if it has had one."""
    return next((event.t - log.start_s for event in log.all(Previewed)), None)


def check_previews(audit: Audit, log: JobLog, job: Job) -> float:
    """Check one job's previews, and return how many MB they have in all."""
    sizes_mb = {}
    for event in log.all(Previewed):
        capture = log.made.get(event.output)
        if not any(line.job and line.job.preview for line in log.lines):
            wrong = "but the job asked for none"
        elif not isinstance(capture, Captured) or event.t < capture.t - SKEW_S:
            wrong = "but no such capture had been taken"
        elif event.node not in audit.fleet.sites:
            wrong = "where no client can fetch it"
        elif _was_cut_off(audit, event):
            wrong = "which was cut off from the job records, and so could answer no client"
        elif _is_long_after(audit, event, _gone_s(audit, log)):
            wrong = "after the job was cancelled, or its product was removed"
        elif event.output in sizes_mb:
            continue
        else:
            sizes_mb[event.output] = SIZE_SHARE * job.step[event.step].size_mb
            if _can_come_down(audit, capture, sizes_mb[event.output], event.t):
                continue
            wrong = f"but no contacts with its {sizes_mb[event.output]:g} MB in `control_mb` led to the ground by then"
        audit.flag(
            Rule.PREVIEW,
            f"job {log.key}: {event.output} is `previewed` at {event.node} ({event.t:.1f} s), {wrong}",
        )
    return sum(sizes_mb.values())


def check_preview_volume(audit: Audit, previewed_mb: float) -> None:
    """Check that the passes' `control_mb` has room for all previews together."""
    passes = (contact for contact in audit.record.contacts if contact.b in audit.stations)
    if (
        previewed_mb
        and (counted_mb := sum(_most_mb(audit, contact) for contact in passes)) < previewed_mb - SIZE_MB
    ):
        audit.flag(
            Rule.PREVIEW,
            f"previews have {previewed_mb:.2f} MB, but passes only {counted_mb:.2f} `control_mb`",
        )


def _gone_s(audit: Audit, log: JobLog) -> float:
    """Return by when the job's previews were surely gone."""
    cancelled = (call.returned for call in log.calls if (call.call, call.code) == ("cancel", 200))
    removed = (
        found.t
        for found in audit.record.removals_found
        if log.key in found.jobs or log.ended_s + SKEW_S < found.before_s
    )
    return min((*cancelled, *removed), default=math.inf)


def _was_cut_off(audit: Audit, event: Previewed) -> bool:
    sites = audit.fleet.sites
    return any(
        2 * len(_replicas_reached(event.node, sites, cut)) <= len(sites)
        and _is_long_after(audit, event, cut.begin_s)
        for cut in audit.outages.during(event.node, event.t + SKEW_S, event.t + SKEW_S, ("isolate",))
    )


def _replicas_reached(site: str, sites: tuple[str, ...], cut: Outage) -> list[str]:
    """Return the sites with whose records those of `site` are connected both ways, if only by way of others."""
    reached = [site]
    for near in reached:
        linked = (
            far for far in sites if cut.spares_records or not (cut.blocks(near, far) or cut.blocks(far, near))
        )
        reached += [far for far in linked if far not in reached]
    return reached


def _is_long_after(audit: Audit, event: Previewed, since_s: float) -> bool:
    """Return whether the site cannot have been acting on what it had read by `since_s`."""
    if event.t <= since_s or event.t <= since_s + audit.allowed_delay_s(since_s, event.t):
        return False
    causes = audit.outages.causes([event.node], event.t)
    return not any(it.kind in ("pause", "lag") and it.end_s > since_s for _, it in causes)


def _can_come_down(audit: Audit, capture: Captured, size_mb: float, by_s: float) -> bool:
    """Search for the earliest arrival at a station. Clocks may differ, so no hop need wait for its airtime."""
    reached, frontier = set(), [(capture.t - SKEW_S, capture.node)]
    while frontier:
        since_s, node = heapq.heappop(frontier)
        if node in audit.stations:
            return True
        if node not in reached:
            reached.add(node)
            for contact in _contacts_during(audit, node, since_s, by_s + SKEW_S):
                from_s, until_s = max(since_s, contact.start_s), min(by_s, contact.end_s)
                peer = contact.b if contact.a == node else contact.a
                is_out = any(
                    audit.outages.throughout(end, from_s, until_s, NO_CONTACT) for end in (node, peer)
                )
                if _most_mb(audit, contact) >= size_mb - _ROUNDING_MB and not is_out:
                    heapq.heappush(frontier, (from_s, peer))
    return False


def _contacts_during(audit: Audit, node: str, from_s: float, until_s: float) -> Iterator[Contact]:
    contacts = audit.contacts_of[node]
    first, last = (
        bisect_left(contacts, time_s, key=lambda contact: contact.start_s)
        for time_s in (from_s - audit.longest_contact_s - SKEW_S, until_s)
    )
    return (contact for contact in contacts[first:last] if contact.end_s + SKEW_S >= from_s)


def _most_mb(audit: Audit, contact: Contact) -> float:
    """Return the most that a contact can have carried besides job data.

    A real node writes its count when the contact ends, so that is lost if the node or the run ends first.
    """
    until_s = contact.end_s + audit.tolerance.act_s
    is_uncounted = not audit.record.summary.simulated and (
        until_s > audit.record.end_s
        or any(audit.outages.during(end, contact.start_s, until_s, KILLS) for end in (contact.a, contact.b))
    )
    return contact.mbps / 8 * (contact.end_s - contact.start_s) if is_uncounted else contact.control_mb
