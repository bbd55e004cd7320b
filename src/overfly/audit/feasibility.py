"""Checks promise 5: a job is late, or fails, only after a failure event that names the fault which set it back.

An event that names bystanders is a mere list, and excuses nothing. Any other excuses a job if all of this
holds for one node that it names:
- The node really had a fault, which had begun by the time of the event.
- Before the deadline, the fault overlapped something that the job had at that node: a reservation, data, or a wait for
  ground control. The overlap began by the time of the event, unless the fault then lasted into a reservation of a
  failed job's last plan.
- The event was logged by the deadline. A plan delivers before that, so ground control always knows by then that
  something is missing. Only if it was itself out may it log the event later, as soon as it has recovered or has
  admitted the job. So no node can excuse a late job by listing faults afterwards.

An overrun, a lag or a lost shard may delay a job but must not break it, so it excuses a late job that it affected, but
never a failed one. A plug-in is the user's own code, so its failure excuses a failed job, but never a late one.
Nothing in orbit excuses a job whose product was on the ground in good time.

Cloud over a capture that asked for a limit excuses both: see `cloud.py`. So do the other true causes of `causes.py`.

What would excuse a job excuses those that read its product, if an event names them too. Those fail when it does.
A source that was only delayed, or an object store that did not answer, excuses no reader that has failed.

No failure event may name a job that nothing has set back, however punctual it is. No run may have an `internal_error`.
"""

from functools import partial

from overfly.audit.causes import (
    CHANGES,
    NO_FAULT,
    SPECIFIC,
    UNREADABLE,
    Causes,
    named_faults,
    plug_in_failed,
    was_out_of_reach,
)
from overfly.audit.cloud import cloudy_looks, is_excused_by_cloud
from overfly.audit.context import Audit
from overfly.audit.dependencies import Dependencies, relied_on
from overfly.audit.events import Booked, Failure, Replanned
from overfly.audit.inputs import failed_with_source
from overfly.audit.job_log import JobLog
from overfly.audit.outages import DELAYS, TROUBLES, Outage
from overfly.audit.overruns import overran
from overfly.audit.tolerance import SKEW_S
from overfly.audit.variation import KINDS
from overfly.audit.verdict import Rule

_PASSED_ON = "input_set_back"
_TOO_LATE = "was logged only once the job was late"
_WAS_DOWN = "names nothing that can have held up a product which was on the ground in time"


def check_feasibility(audit: Audit, log: JobLog) -> None:
    if error := next((f for f in audit.setbacks[log.key] if f.kind == "internal_error"), None):
        audit.flag(Rule.SET_BACK, f"job {log.key}: {_named(error)}, which is a bug in Overfly")
    if (log.ending == "failed" or log.late(by_s=SKEW_S)) and not _is_excused(audit, log):
        _flag_unexcused(audit, log)
    else:
        _check_first_setback(audit, log)


def _check_first_setback(audit: Audit, log: JobLog) -> None:
    """Flag the first failure event that names the job, unless something had set the job back by then."""
    setbacks = (failure for failure in audit.setbacks[log.key] if _claims_a_setback(audit, log, failure))
    if (first := next(setbacks, None)) and not Causes(audit, log).had_one_for(first):
        why = "though no fault had touched it" if audit.outages.all else "in a run without faults"
        audit.flag(Rule.SET_BACK, f"job {log.key}: {_named(first)}, {why}")


def _claims_a_setback(audit: Audit, log: JobLog, failure: Failure) -> bool:
    if failure.kind == "admission_in_doubt":
        return not named_faults(audit, failure)  # A try that a faulty site has lost leaves no trace there.
    if failure.kind == _PASSED_ON and failed_with_source(audit, log):
        lost = (it for it in audit.sources_of(log) if it.key == failure.by and it.ending != "delivered")
        if any(source.ended_s <= failure.t + audit.tolerance.act_s for source in lost):
            return False  # It tells of the source's end.
    if failure.t <= log.ended_s:
        return True
    # A fault can strike a job's product, or its pieces at a satellite that has yet to hear of its end.
    partitions = (o for o in audit.outages.all if o.kind == "isolate" and o.begin_s <= failure.t)
    is_cut_off = audit.stations.issuperset(failure.about) and any(o.end_s > log.ended_s for o in partitions)
    return not (failure.kind in KINDS or is_cut_off or named_faults(audit, failure))


def _named(failure: Failure) -> str:
    return f"{failure.kind} about {', '.join(failure.about) or 'nobody'} at {failure.t:.1f} s"


def _is_excused(audit: Audit, log: JobLog) -> bool:
    return (
        explained(audit, log)
        or is_excused_by_cloud(audit, log)
        or (failed_with_source(audit, log) and any(it.kind == _PASSED_ON for it in audit.setbacks[log.key]))
        or any(_is_excused_by_source(audit, log, source) for source in audit.sources_of(log))
        or (plug_in_failed(audit, log, log.ended_s) if log.ending == "failed" else overran(audit, log))
    )


def _is_excused_by_source(audit: Audit, log: JobLog, source: JobLog) -> bool:
    """Return whether an event has named the job in time, for a source that had a true cause while it was awaited."""
    named = [
        failure
        for failure in audit.setbacks[log.key]
        if failure.t <= log.ended_s + SKEW_S
        if failure.t <= log.due_s + audit.tolerance.act_s or _ground_was_recovering(audit, failure.t, [])
    ]
    has_failed = log.ending == "failed"
    if any(was_out_of_reach(audit, source, it) for it in named if not (has_failed and it.kind == UNREADABLE)):
        return True
    if has_failed and not _had_more_than_delays(audit, source):
        return False
    blamed = {node for failure in audit.setbacks[source.key] for node in failure.about}
    blamed.update(node for repair in source.all(Replanned) for node in repair.about)
    is_passed_on = any(
        it.by == source.key and blamed.issuperset(it.about) for it in named if it.kind == _PASSED_ON
    )
    # A source that has ended since can no longer pass its setback on, so the reader may name the nodes itself.
    is_named = is_passed_on or any(
        not blamed.isdisjoint(node for node, _ in named_faults(audit, it)) for it in named
    )
    return is_named and source.ended_s > log.submitted_s and _is_excused(audit, source)


def _had_more_than_delays(audit: Audit, log: JobLog) -> bool:
    """Return whether the job, or one that it reads, was named for anything that may cost more than time."""
    return (
        any(failure.kind in SPECIFIC for failure in audit.setbacks[log.key])
        or any(o.kind not in DELAYS for it in audit.setbacks[log.key] for _, o in named_faults(audit, it))
        or bool(cloudy_looks(audit, log))
        or log.ending == "failed"
        or any(_had_more_than_delays(audit, source) for source in audit.sources_of(log))
    )


def _flag_unexcused(audit: Audit, log: JobLog) -> None:
    causes = Causes(audit, log)
    named = [f"{_named(f)} {_objection(audit, log, causes, f)}" for f in audit.setbacks[log.key][:4]]
    why = f"no failure event excuses it: {'; '.join(named)}" if named else "no failure event names it"
    if log.ending == "failed":
        audit.flag(Rule.FAILED, f"job {log.key}: failed at {log.ended_s:.1f} s, and {why}")
    else:
        audit.flag(
            Rule.LATE,
            f"job {log.key}: due at {log.due_s:.1f} s, delivered at {log.ended_s:.1f} s, and {why}",
        )


def explained(audit: Audit, log: JobLog) -> bool:
    """Return whether a logged failure names a real fault that excuses the job for being late or for failing."""
    causes = Causes(audit, log)
    return any(_objection(audit, log, causes, failure) is None for failure in audit.setbacks[log.key])


def _objection(audit: Audit, log: JobLog, causes: Causes, failure: Failure) -> str | None:
    """Return the reason why `failure` does not excuse the job for being late or failing, or None if it does."""
    if failure.t > log.ended_s + SKEW_S:
        return "came after the end"
    if failure.kind not in SPECIFIC:
        return _fault_objection(audit, log, causes, failure) or _bystanders(audit, causes, failure)
    if failure.t > log.due_s + SKEW_S and not (
        failure.kind in CHANGES and _ground_was_recovering(audit, failure.t, [])
    ):
        return _TOO_LATE
    if not any(map(causes.dependencies.may_have_made_late, (failure.node, *failure.about))):
        return _WAS_DOWN
    return causes.objection(failure) or _bystanders(audit, causes, failure)


def _fault_objection(audit: Audit, log: JobLog, causes: Causes, failure: Failure) -> str | None:
    if not (faults := named_faults(audit, failure)):
        return NO_FAULT
    nodes = causes.relied_on.union(audit.fleet.sites)
    if not (faults := [(node, outage) for node, outage in faults if node in nodes]):
        return "names no faulty node that the job relied on"
    if not (faults := [fault for fault in faults if causes.dependencies.may_have_made_late(fault[0])]):
        return _WAS_DOWN
    objection = partial(_untimely, audit, log, causes.dependencies, failure)
    if log.ending != "failed":
        return objection(faults, log.due_s)
    if not (faults := [(node, outage) for node, outage in faults if outage.kind not in DELAYS]):
        return "names only faults that may cost time and nothing else"
    # A job that a slow host or cloud has made late may still be broken by a fault afterwards.
    end_s = max(log.due_s, log.ended_s - 2 * audit.tolerance.act_s)
    if overran(audit, log):
        return objection(faults, end_s)
    if not _was_held_up_by_cloud(audit, log):
        return objection(faults, log.due_s)
    # Cloud blinds nobody. A fault from before the deadline has shown by the time that the plans were to deliver.
    planned_s = max([log.due_s, *(plan.expected_s or 0 for plan in log.all(Booked) if plan.t < failure.t)])
    later = [(node, outage) for node, outage in faults if outage.struck_s > log.due_s]
    return objection(later, end_s) and objection(faults, min(planned_s, end_s))


def _bystanders(audit: Audit, causes: Causes, failure: Failure) -> str | None:
    """Return an objection if the event names a healthy node that had no part in the job.

    A silent link has two ends, so it may name one that had a contact with a faulty node, or with the node that logs it.
    A control site can be slow to answer for another's trouble, so any may be named once one of them has had some.
    """
    faults, other = named_faults(audit, failure), audit.job_logs.get(failure.by or "")
    involved = {failure.node, *(node for node, _ in faults)}
    parties = causes.relied_on | involved | (relied_on(other) if other else set())
    sites, by_s = audit.fleet.sites, failure.t + audit.tolerance.act_s
    lags = (lag for site in sites for lag in audit.overruns_of[site])
    if audit.outages.causes(sites, by_s) or any(lag.t - lag.lag_s <= by_s for lag in lags):
        parties.update(sites)
    for node in sorted(set(failure.about) - parties):
        if not any(c.start_s <= failure.t and involved & {c.a, c.b} for c in audit.contacts_of[node]):
            return f"names {node}, which had no fault and no part in the job"
    return None


def _untimely(
    audit: Audit,
    log: JobLog,
    dependencies: Dependencies,
    failure: Failure,
    faults: list[tuple[str, Outage]],
    due_s: float,
) -> str | None:
    """Return why none of the `faults` both hit the job and was logged by `due_s`, or None if one was."""
    by_s = min(failure.t, due_s)
    outages = [
        outage
        for node, outage in faults
        if dependencies.hit(node, outage, by_s) or dependencies.took_slot(node, outage, failure.t)
    ]
    if not outages:
        return "names no fault that overlapped anything that the job had reserved or held"
    # Ground control cannot name a job of which it has not heard yet.
    known_s = max([due_s, *(booked.t for booked in log.all(Booked)[:1])])
    in_time_s = max(known_s + SKEW_S, min(due_s + audit.tolerance.act_s, dependencies.left_orbit_s))
    # Once the product is down, only a station can still be holding the job up.
    may_hold_up = failure.t < dependencies.left_orbit_s or any(o.nodes[0] in audit.stations for o in outages)
    if failure.t > in_time_s and not (may_hold_up and _ground_was_recovering(audit, failure.t, outages)):
        return _TOO_LATE
    return None


def _was_held_up_by_cloud(audit: Audit, log: JobLog) -> bool:
    return any(failure.t <= log.due_s for failure, _ in cloudy_looks(audit, log))


def _ground_was_recovering(audit: Audit, time_s: float, named: list[Outage]) -> bool:
    """Return whether a control site, or a station with one of the `named` faults, was out shortly before `time_s`."""
    recovery_s = audit.tolerance.recovery_s
    # If a site is lost for good, the others recover without it.
    spells = [
        (o, o.begin_s if o.for_good else o.end_s)
        for _, o in audit.outages.causes(audit.fleet.sites, time_s + audit.tolerance.act_s)
    ]
    spells += [(outage, outage.end_s) for outage in named if outage.nodes[0] in audit.stations]
    return audit.outages.control_is_out(time_s, recovery_s) or any(
        outage.kind in TROUBLES and outage.begin_s - audit.tolerance.act_s <= time_s <= end_s + recovery_s
        for outage, end_s in spells
    )
