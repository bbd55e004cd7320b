"""Checks that a job which is excused by a denied pass had booked one, and that no station hails in one."""

import math
from itertools import product
from operator import attrgetter

from overfly.audit.context import Audit
from overfly.audit.events import Booked, DenialWithdrawn, Failure, Lost, PassesDenied
from overfly.audit.job_log import JobLog
from overfly.audit.outages import DISTURBANCES, STOPS
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule

PASS_DENIED = "pass_denied"
_SILENCING = STOPS | DISTURBANCES | {"isolate"}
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


def check_denied_hails(audit: Audit) -> None:
    """A denial holds from when its station can have heard of it, and a withdrawal from when it can have been made."""
    hails = [contact for contact in audit.record.contacts if contact.is_hail]
    for denial in (one for one in audit.record.denials if not isinstance(one, DenialWithdrawn)):
        for hail in hails:
            if (
                _covers(denial, Lost(nodes=(hail.a, hail.b), start_s=hail.start_s, end_s=hail.end_s))
                and hail.end_s < _withdrawn_s(audit, denial) - SKEW_S
                and _has_heard(audit, denial, hail.start_s - audit.fleet.pointing_s)
            ):
                audit.flag(Rule.CONTACT, f"{hail} is in a pass that was denied at {denial.t:.1f} s")


def _has_heard(audit: Audit, denial: PassesDenied, by_s: float) -> bool:
    """Return whether a station has had time to hear of a denial, since the last fault that could keep it from that."""
    station, recovery_s = denial.station, audit.tolerance.recovery_s
    rollbacks = audit.outages.during(station, denial.t, by_s, ("rollback",))
    since_s = max([denial.t, *(rollback.begin_s for rollback in rollbacks)])
    heard_s = since_s + audit.tolerance.act_s
    faults = (fault for _, fault in audit.outages.causes({station, *audit.fleet.sites}, by_s))
    for fault in sorted(faults, key=attrgetter("begin_s")):
        if fault.kind in _SILENCING and fault.begin_s < heard_s:
            heard_s = max(heard_s, fault.end_s + recovery_s)
    return heard_s < by_s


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
