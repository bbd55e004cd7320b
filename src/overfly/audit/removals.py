"""Works out from when on a product may be gone, because its owner or a policy has removed it.

A control site must have asked for that, and the removal must then have reached the job records. It counts from the
request, since a site may die between its write and the event that tells of it.
"""

import math
from collections.abc import Iterable, Iterator

from overfly.audit.context import Audit
from overfly.audit.events import Delivered, RemovalAsked
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SKEW_S


def removable_s(audit: Audit, log: JobLog) -> float:
    """Return from when on a job's product may be gone, which is mostly never."""
    if not (deliveries := log.all(Delivered)):
        return math.inf
    wait_s, sites = deliveries[0].wait_s, audit.fleet.sites
    ended_s = min(log.endings["delivered"], math.inf if wait_s is None else log.start_s + wait_s) - SKEW_S

    def of_the_job(events: Iterable[RemovalAsked]) -> Iterator[RemovalAsked]:
        return (it for it in events if (ended_s < it.before_s or log.key in it.jobs) and it.node in sites)

    if (found := next(of_the_job(audit.record.removals_found), None)) is None:
        return math.inf
    # A site that asks again has just read that its earlier request was not carried out.
    asked_s = {it.node: it.t for it in of_the_job(audit.record.removals) if it.t <= found.t + SKEW_S}
    return min(asked_s.values(), default=math.inf)
