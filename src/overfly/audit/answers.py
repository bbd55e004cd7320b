"""Checks promise 1: every call gets an answer that the API documents, and no admitted job vanishes.

A 503 and a timeout are always allowed. After either, a submission may or may not have taken effect.
"""

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Call, Delivered, Failed
from overfly.audit.job_log import ANSWERED, ENDINGS, JobLog, status_shown
from overfly.audit.removals import removable_s
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.model.jobs.job_format import fingerprint

_UNKNOWN = (None, 503)
_GIVEN_UP_S = 4 * 3600
_CODES = {"submit": ANSWERED, "status": (200, 404), "product": (200, 404, 409), "cancel": (200, 404, 409)}


def check_answers(audit: Audit, log: JobLog) -> None:
    """Check the answer to each call about one job, and that the job was submitted and came to an end."""
    if log.key in audit.record.unfollowed:
        return _check_unfollowed(audit, log)
    for call in log.calls:
        if call.code in _UNKNOWN or call.returned >= audit.outages.records_lost_s:
            continue
        if (call.call, call.code) == ("product", 410):
            wrong = _wrong_removal(audit, log, call)
        elif call.code not in _CODES[call.call]:
            wrong = "which the API does not allow"
        elif call.call == "submit":
            wrong = _wrong_submit(log, call)
        else:
            wrong = _wrong_question(log, call)
        if wrong:
            rule = Rule.VANISHED if call.code == 404 else Rule.ANSWER
            audit.flag(rule, f"job {log.key}: {call} got {call.code}, {wrong}")
    _check_submitted(audit, log)
    return _check_ended(audit, log)


def _check_unfollowed(audit: Audit, log: JobLog) -> None:
    """At most the codes of such a job's changes are logged, and the run does not wait for it."""
    name = f"job {log.key}"
    _check_reasons(audit, log)
    for call in log.calls:
        if call.code == 404 and _admitted_before(log, call):
            audit.flag(Rule.VANISHED, f"{name}: {call} got 404, but the job was admitted")
        elif call.code not in (*_UNKNOWN, *_CODES[call.call]):
            audit.flag(Rule.ANSWER, f"{name}: {call} got {call.code}, which the API does not allow")
    if sum(call.code == 201 for call in log.submits) > 1:
        audit.flag(Rule.ANSWER, f"{name}: got 201, but the key was already admitted")
    is_overdue = audit.wanted_until_s(log) + _GIVEN_UP_S + audit.tolerance.act_s < audit.record.end_s
    if (
        (log.admission or log.all(Booked))
        and not log.ending
        and is_overdue
        and not audit.ends_without_control
    ):
        audit.flag(Rule.VANISHED, f"{name}: was due at {log.due_s:.1f} s, and never ended")


def _wrong_removal(audit: Audit, log: JobLog, call: Call) -> str | None:
    if call.returned + SKEW_S < removable_s(audit, log):
        return "but neither its owner nor a policy had removed the product"
    later = (it for it in log.calls if (it.call, it.code) == ("product", 200) and it.sent > call.returned)
    return next((f"but the product came back for {it}" for it in later), None)


def _admitted_before(log: JobLog, call: Call) -> bool:
    return log.admission is not None and log.admission.returned + SKEW_S < call.sent


def _may_have_admitted(log: JobLog, call: Call) -> list[Call]:
    """Return the other submissions that may have admitted the job before this call returned."""
    return [
        other
        for other in log.submits
        if other is not call and other.code not in (409, 422) and other.sent <= call.returned + SKEW_S
    ]


def _wrong_submit(log: JobLog, call: Call) -> str | None:
    """Return what is wrong with the answer to a submission, or None if it is allowed."""
    lines = log.carried(call)
    jobs = [line.job for line in lines if line.job]
    if call.code == 422:
        return "but the job is valid" if lines and len(jobs) == len(lines) else None
    if not jobs:
        return "but the job is invalid"
    same = [log.job is not None and fingerprint(job) == fingerprint(log.job) for job in jobs]
    if call.code == 409:
        if not call.reason:
            return "with no reason"
        return "but this same job was already admitted" if all(same) and _admitted_before(log, call) else None
    if not any(same):
        return "but the key is taken by another job"
    if call.code == 200:
        return None if _may_have_admitted(log, call) else "but it is the first submission"
    first = next(other for other in log.submits if other.code == 201)
    return "but the key was already admitted" if first is not call or _admitted_before(log, call) else None


def _wrong_question(log: JobLog, call: Call) -> str | None:
    """Return what is wrong with the answer to a status, product or cancel call, or None if it is allowed."""
    if call.code == 404:
        if call.call == "product":
            known = log.endings.get("delivered", call.sent) + SKEW_S < call.sent
        else:
            known = _admitted_before(log, call)
        return "but the job was admitted" if known else None
    if not _may_have_admitted(log, call):
        return "but the job was never admitted"
    if call.code == 409:
        if call.call == "cancel" and log.ending not in ("delivered", "failed"):
            return "but the job had not ended otherwise"
        if call.call == "product" and log.endings.get("delivered", call.sent) + SKEW_S < call.sent:
            return "but the job was delivered"
    elif call.call == "status" and call.status is None:
        return "with no status"
    elif call.call == "status" and call.status == "failed" and not call.reason:
        return "failed, with no reason"
    return None


def _check_submitted(audit: Audit, log: JobLog) -> None:
    if not log.job:
        return
    at_s = log.lines[0].at_s
    if not log.submits:
        audit.flag(Rule.CLIENTS, f"job {log.key}: in the workload at {at_s:.1f} s, but never submitted")
        return
    sent_s = log.submits[0].sent
    # Clients that are further behind than this have played another workload.
    lag_s = min(log.submits[0].lag_s, audit.tolerance.recovery_s)
    if not at_s - SKEW_S <= sent_s <= at_s + lag_s + audit.allowed_delay_s(at_s, sent_s):
        audit.flag(
            Rule.CLIENTS, f"job {log.key}: in the workload at {at_s:.1f} s, but sent at {sent_s:.1f} s"
        )
    answered = sum(call.code in ANSWERED for call in log.submits)
    if answered < sum(line.job is not None for line in log.lines) and not audit.ends_without_control:
        audit.flag(Rule.ANSWER, f"job {log.key}: a submission was never answered")


def _check_reasons(audit: Audit, log: JobLog) -> None:
    for event in log.all(Failed):
        if not event.reason:
            audit.flag(
                Rule.VANISHED, f"job {log.key}: {event.node} gave it up at {event.t:.1f} s with no reason"
            )


def _check_ended(audit: Audit, log: JobLog) -> None:
    name = f"job {log.key}"
    _check_reasons(audit, log)
    if log.events and not log.admission and all(call.code in (409, 422) for call in log.submits):
        first = log.events[0]
        audit.flag(Rule.ANSWER, f"{name}: never admitted, but {first.node} worked on it at {first.t:.1f} s")
    if not log.admission or audit.ends_without_control:
        return
    if log.ending is None:
        if not (audit.ran_out and log.due_s > audit.record.end_s):
            audit.flag(Rule.VANISHED, f"{name}: admitted at {log.admission.returned:.1f} s, and never ended")
    elif not any(status_shown(call) in ENDINGS for call in log.calls):
        audit.flag(Rule.VANISHED, f"{name}: {log.ending} at {log.ended_s:.1f} s, but no client was told")
    elif log.ending != "cancelled" and not log.all(Delivered) and not log.all(Failed):
        audit.flag(Rule.EVENTS, f"{name}: clients saw it {log.ending}, but there is no such event")
