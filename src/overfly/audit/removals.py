"""Works out from when on a product may be gone, because its owner or a policy has removed it.

A control site must have asked for that, and the removal must then have reached the job records. It counts from the
request, since a site may die between its write and the event that tells of it.
No product may be gone while a job under way reads it.
"""

import math
from collections.abc import Iterable, Iterator

from overfly.audit.context import Audit
from overfly.audit.events import Delivered, RemovalAsked
from overfly.audit.job_log import JobLog
from overfly.audit.outages import TROUBLES
from overfly.audit.tolerance import SKEW_S


def removable_s(audit: Audit, log: JobLog) -> float:
    """Return from when on a job's product may be gone, which is mostly never."""
    if not log.all(Delivered):
        return math.inf
    ended_s, sites = log.accepted_s - SKEW_S, audit.fleet.sites

    def of_the_job(events: Iterable[RemovalAsked]) -> Iterator[RemovalAsked]:
        return (it for it in events if (ended_s < it.before_s or log.key in it.jobs) and it.node in sites)

    if (found := next(of_the_job(audit.record.removals_found), None)) is None:
        return math.inf
    # A site that asks again has just read that its earlier request was not carried out.
    asked_s = {it.node: it.t for it in of_the_job(audit.record.removals) if it.t <= found.t + SKEW_S}
    readers = (audit.job_logs[key] for key in audit.readers_of.get(log.key, ()))
    return max([min(asked_s.values(), default=math.inf), *(_surely_under_way_s(audit, it) for it in readers)])


def _surely_under_way_s(audit: Audit, log: JobLog) -> float:
    """Return until when a job had not ended. Its end is logged late if its leader stops just after the write."""
    if log.ending != "failed":
        return min(log.accepted_s, log.ended_s) - SKEW_S
    since_s = log.ended_s - audit.tolerance.recovery_s
    stops = (
        outage
        for site in audit.fleet.sites
        for outage in audit.outages.during(site, since_s, log.ended_s, TROUBLES)
    )
    return min([log.ended_s, *(outage.begin_s for outage in stops)]) - audit.tolerance.act_s
