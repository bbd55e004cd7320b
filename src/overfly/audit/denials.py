"""Checks that a job which is excused by a denied pass had booked a pass that an operator had denied."""

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Failure, Lost, PassesDenied
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SKEW_S

PASS_DENIED = "pass_denied"


def denial_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why a `pass_denied` is no cause for a job's setback, or None if it is."""
    plans = [plan for plan in log.all(Booked) if plan.t <= failure.t + SKEW_S]
    booked = [lost for lost in failure.lost if any(_had_booked(plan, lost) for plan in plans)]
    denials = (
        one for one in audit.record.denials if one.t <= failure.t + SKEW_S and one.station in failure.about
    )
    if any(_covers(denial, lost) for denial in denials for lost in booked):
        return None
    return "names no pass that the job had booked, and that had been denied"


def _had_booked(plan: Booked, lost: Lost) -> bool:
    spans = [(plan.spans or {}).get(node) for node in lost.nodes]
    return len(spans) == 2 and all(span and span[0] <= lost.start_s <= span[1] for span in spans)


def _covers(denial: PassesDenied, lost: Lost) -> bool:
    is_named = {denial.station, denial.satellite or denial.station} <= set(lost.nodes)
    return is_named and max(denial.from_s, lost.start_s) < min(denial.until_s, lost.end_s)
