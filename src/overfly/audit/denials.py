"""Checks that a job which is excused by a denied pass had booked a pass that an operator had denied."""

import math
from itertools import product
from operator import attrgetter

from overfly.audit.context import Audit
from overfly.audit.events import Booked, DenialWithdrawn, Failure, Lost, PassesDenied
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SKEW_S

PASS_DENIED = "pass_denied"
_passes = attrgetter("station", "satellite", "from_s", "until_s")


def denial_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why a `pass_denied` is no cause for a job's setback, or None if it is."""
    plans = log.plans_during(failure.t, failure.t)
    booked = [lost for lost in failure.lost if any(_had_booked(plan, lost) for plan in plans)]
    denials = (
        one for one in audit.record.denials if one.t <= failure.t + SKEW_S and one.station in failure.about
    )
    for denial, lost in product(denials, booked):
        stood_until_s = _withdrawn_s(audit, denial) + audit.tolerance.act_s
        if _covers(denial, lost) and min(failure.t, lost.start_s) <= stood_until_s:
            return None
    return "names no pass that the job had booked, and that was still denied"


def _withdrawn_s(audit: Audit, denial: PassesDenied) -> float:
    later = (one for one in audit.record.denials if isinstance(one, DenialWithdrawn) and one.t >= denial.t)
    return next((one.t for one in later if _passes(one) == _passes(denial)), math.inf)


def _had_booked(plan: Booked, lost: Lost) -> bool:
    return any(({*nodes}, start_s) == ({*lost.nodes}, lost.start_s) for *nodes, start_s in plan.passes)


def _covers(denial: PassesDenied, lost: Lost) -> bool:
    is_named = {denial.station, denial.satellite or denial.station} <= set(lost.nodes)
    return (
        is_named
        and denial.t < lost.end_s + SKEW_S
        and max(denial.from_s, lost.start_s) < min(denial.until_s, lost.end_s)
    )
