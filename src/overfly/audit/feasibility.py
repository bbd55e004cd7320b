"""Checks promise 5: a job is late, or fails, only after a failure event that names the fault which set it back.

An event excuses a job if all of this holds for one node that it names:
- The node really had a fault, which had begun by the time of the event.
- Before the deadline, the fault overlapped something that the job had at that node: a reservation, data, or a wait for
  ground control. The overlap began by the time of the event, unless the fault then lasted into a reservation of a
  failed job's last plan.
- The event was logged by the deadline. A plan delivers before that, so ground control always knows by then that
  something is missing. Only if it was itself out may it log the event later, as soon as it has recovered or has
  admitted the job. So no node can excuse a late job by listing faults afterwards.

An overrun of a host may delay a job but must not break it, so it excuses a late job that it affected, but never a
failed one. A plug-in is the user's own code, so its failure excuses a failed job, but never a late one.

Cloud over a capture that asked for a limit excuses both: see `cloud.py`.

A step, output or contact that is worse than its figure is a fault too, but only for the jobs that an event which names
it says it has held up: see `variation.py`.

A new orbit or a denied pass excuses a job from which it took something: see `orbit_changes.py` and `denials.py`.

A `room_taken` excuses a job that had booked its `store`, if the job `by` had data there, and a node that it names
had set `by` back in any of these ways. Once `by` has ended, the node may have lost word of that: see `word_of_end.py`.

A `link_taken` excuses a job that had data at its node during the contact that it names. The job `by` must have had data
there too, and a node that it names must have had a fault while it held or was to carry data of `by`.

In a run without faults, no failure event may name a job, unless an overrun, variation, cloud or the job's own
plug-in is behind it. No run may have an `internal_error`.
"""

import math
from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace

from overfly.audit.cloud import cloudy_looks, is_excused_by_cloud
from overfly.audit.context import Audit
from overfly.audit.denials import PASS_DENIED, denial_objection
from overfly.audit.dependencies import Dependencies
from overfly.audit.events import Booked, Failure, Ordered, Stored
from overfly.audit.job_log import JobLog
from overfly.audit.orbit_changes import ORBIT_CHANGED, orbit_objection
from overfly.audit.outages import ONE_SHOT, STOPS, Outage
from overfly.audit.tolerance import SKEW_S
from overfly.audit.variation import KINDS, variation_objection
from overfly.audit.verdict import Rule
from overfly.audit.word_of_end import WordOfEnd
from overfly.imaging.registry import BUILT_IN
from overfly.model.job import CAPTURE, DOWNLINK

OVERRUN_REACH_S = 600
"""How far before and after an `overrun` event its node is assumed to have lagged, if a job's failure blames it.

A node does not log every lag.
"""

_NEED_NO_FAULT = frozenset({"overrun", "cloudy"})
_ROOM_TAKEN = "room_taken"
_LINK_TAKEN = "link_taken"
_NO_FAULT = "names no node that had had a fault"
_CHANGES = {ORBIT_CHANGED: orbit_objection, PASS_DENIED: denial_objection}
_TOO_LATE = "was logged only once the job was late"


def check_feasibility(audit: Audit, log: JobLog) -> None:
    if error := next((f for f in audit.setbacks[log.key] if f.kind == "internal_error"), None):
        audit.flag(Rule.SET_BACK, f"job {log.key}: {_named(error)}, which is a bug in Overfly")
    if log.ending == "failed" or log.late(by_s=SKEW_S):
        _check_excuse(audit, log)
    elif not (
        audit.outages.all
        or plug_in_failed(audit, log)
        or cloudy_looks(audit, log)
        or _had_another_cause(audit, log)
    ):
        _check_never_set_back(audit, log)


def _had_another_cause(audit: Audit, log: JobLog, blaming: Failure | None = None) -> bool:
    """Return whether variation, a new orbit, or taken room or link time has truly set the job back.

    With `blaming`, that must have been logged before that event, about a node which it names.
    """
    failures = [f for f in audit.setbacks[log.key] if f.kind in KINDS | {*_CHANGES, *_TAKINGS}]
    if blaming:
        narrowed = (_narrowed(failure, blaming.about) for failure in failures)
        failures = [f for f in narrowed if f.t < blaming.t and f.about]
    if not failures:
        return False
    dependencies = Dependencies(audit, log)

    def objection(failure: Failure) -> str | None:
        if failure.kind in KINDS:
            return variation_objection(audit, dependencies, failure)
        return (_CHANGES | _TAKINGS)[failure.kind](audit, log, failure)

    return any(objection(failure) is None for failure in failures)


def _narrowed(failure: Failure, nodes: tuple[str, ...]) -> Failure:
    """Return `failure` as far as it is about `nodes`. Of a link that was taken, others know only where that was."""
    if failure.kind == _LINK_TAKEN and failure.node in nodes:
        return failure
    return replace(failure, about=tuple(node for node in failure.about if node in nodes))


def _check_never_set_back(audit: Audit, log: JobLog) -> None:
    """Flag the first failure event that names the job, in a run without faults, unless a host had fallen behind.

    The nodes of a host share its processors, so an overrun of any node counts here.
    """
    lagged_s = audit.next_overrun_s(log.submitted_s - OVERRUN_REACH_S)
    for failure in audit.setbacks[log.key]:
        if failure.kind in KINDS and failure.t > log.ended_s:
            continue  # A satellite passes a job's pieces on until it hears that the job has ended.
        if failure.kind not in _NEED_NO_FAULT and failure.t < lagged_s - OVERRUN_REACH_S:
            return audit.flag(Rule.SET_BACK, f"job {log.key}: {_named(failure)}, in a run without faults")


def _named(failure: Failure) -> str:
    return f"{failure.kind} about {', '.join(failure.about) or 'nobody'} at {failure.t:.1f} s"


def _check_excuse(audit: Audit, log: JobLog) -> None:
    failed = log.ending == "failed"
    if (
        explained(audit, log)
        or is_excused_by_cloud(audit, log)
        or (plug_in_failed(audit, log) if failed else overran(audit, log))
    ):
        return
    dependencies = Dependencies(audit, log)
    named = [f"{_named(f)} {_objection(audit, log, dependencies, f)}" for f in audit.setbacks[log.key]]
    why = f"no failure event excuses it: {'; '.join(named[:4])}" if named else "no failure event names it"
    if failed:
        audit.flag(Rule.FAILED, f"job {log.key}: failed at {log.ended_s:.1f} s, and {why}")
    else:
        audit.flag(
            Rule.LATE,
            f"job {log.key}: due at {log.due_s:.1f} s, delivered at {log.ended_s:.1f} s, and {why}",
        )


def explained(audit: Audit, log: JobLog) -> bool:
    """Return whether a logged failure names a real fault that excuses the job for being late or for failing."""
    dependencies = Dependencies(audit, log)
    return any(_objection(audit, log, dependencies, failure) is None for failure in audit.setbacks[log.key])


def plug_in_failed(audit: Audit, log: JobLog) -> bool:
    """Return whether a satellite with a command for the job reported that one of the job's plug-ins failed."""
    ours = (CAPTURE, DOWNLINK, *BUILT_IN, *audit.record.summary.stand_ins)
    steps = [step.id for step in log.job.steps if step.op not in ours] if log.job else []
    commanded = {command.node for command in log.all(Ordered)}
    return any(
        failure.kind == "operation_failed"
        and failure.step in steps
        and failure.node in commanded
        and failure.t <= log.ended_s + SKEW_S
        for failure in audit.setbacks[log.key]
    )


def overran(audit: Audit, log: JobLog) -> bool:
    """Return whether a node fell behind the clock while the job depended on it."""
    dependencies = Dependencies(audit, log)
    blamed = {node for failure in audit.setbacks[log.key] for node in failure.about}
    for node in dependencies.nodes:
        reach_s = OVERRUN_REACH_S if node in blamed else 0
        for overrun in audit.overruns_of[node]:
            if overrun.t > log.ended_s + audit.tolerance.act_s:
                break
            if dependencies.touched(node, overrun.t - overrun.lag_s - reach_s, overrun.t + reach_s):
                return True
    return False


def relied_on(log: JobLog, by_s: float = math.inf) -> set[str]:
    """Return the nodes in the job's plans, and those that handled its commands or data."""
    nodes = set()
    for event in log.events:
        if event.t > by_s:
            break
        nodes.add(event.node)
        if isinstance(event, Booked):
            nodes.update(event.nodes)
        elif isinstance(event, Stored) and event.source:
            nodes.add(event.source)
    return nodes


def _objection(audit: Audit, log: JobLog, dependencies: Dependencies, failure: Failure) -> str | None:
    """Return the reason why `failure` does not excuse the job for being late or failing, or None if it does."""
    if failure.t > log.ended_s + SKEW_S:
        return "came after the end"
    if failure.kind in KINDS:
        is_in_time = failure.t <= log.due_s + SKEW_S
        return variation_objection(audit, dependencies, failure) if is_in_time else _TOO_LATE
    if failure.kind in _CHANGES:
        is_in_time = failure.t <= log.due_s + SKEW_S or _ground_was_recovering(audit, failure.t, [])
        return _CHANGES[failure.kind](audit, log, failure) if is_in_time else _TOO_LATE
    if failure.kind in _TAKINGS:
        is_in_time = failure.t <= log.due_s + SKEW_S
        return _TAKINGS[failure.kind](audit, log, failure) or (None if is_in_time else _TOO_LATE)
    if not (faults := list(_faults(audit, failure))):
        return _NO_FAULT
    nodes = relied_on(log) | set(audit.fleet.sites)
    if not (faults := [(node, outage) for node, outage in faults if node in nodes]):
        return "names no faulty node that the job relied on"
    # A job that a slow host or cloud has made late may still be broken by a fault afterwards.
    end_s = max(log.due_s, log.ended_s - 2 * audit.tolerance.act_s)
    objection = partial(_untimely, audit, log, dependencies, failure)
    if log.ending == "failed" and overran(audit, log):
        return objection(faults, end_s)
    if log.ending != "failed" or not _was_held_up_by_cloud(audit, log):
        return objection(faults, log.due_s)
    # Cloud blinds nobody. A fault from before the deadline has shown by the time that the plans were to deliver.
    planned_s = max([log.due_s, *(plan.expected_s or 0 for plan in log.all(Booked) if plan.t < failure.t)])
    later = [(node, outage) for node, outage in faults if _struck_s(outage) > log.due_s]
    return objection(later, end_s) and objection(faults, min(planned_s, end_s))


def _room_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why nothing that `failure` names has kept another job's data in room that this job had booked, or None."""
    store, other = failure.store or "", audit.job_logs.get(failure.by or "")
    plans = [plan for plan in log.all(Booked) if plan.t <= failure.t]
    if not plans or store not in plans[-1].nodes:
        return "names no store that the job had booked"
    if (
        other is None
        or other.key == log.key
        or not (theirs := Dependencies(audit, other)).held(store, failure.t)
    ):
        return "names no other job that had data in that store"
    faults, word = list(_faults(audit, failure)), WordOfEnd(audit, store, other.ended_s, failure.t)
    for node, outage in faults:
        if theirs.hit(node, outage, failure.t) or word.was_lost_by(node, outage):
            return None
    if _had_another_cause(audit, other, failure):
        return None
    return "names no fault that had set the other job back" if faults else _NO_FAULT


def _link_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why no fault that `failure` names has taken a copy whose spare took this job's link time, or None."""
    node, at_s, other = failure.node, failure.t, audit.job_logs.get(failure.by or "")
    if not Dependencies(audit, log).held(node, at_s):
        return "names a contact over which the job had nothing to send just then"
    contact = audit.contact_from.get((node, failure.peer, failure.start))
    if contact is None or not contact.start_s - SKEW_S <= at_s <= contact.end_s + audit.tolerance.act_s:
        return "names no contact that the node had just then"
    if other is None or not (theirs := Dependencies(audit, other)).held(node, at_s):
        return "names no job that had data to copy from that node"
    if not (faults := list(_faults(audit, failure))):
        return _NO_FAULT
    if any(theirs.hit(faulty, outage, at_s) for faulty, outage in faults):
        return None
    return "names no fault that can have taken a copy of the other job's data"


_TAKINGS = {_ROOM_TAKEN: _room_objection, _LINK_TAKEN: _link_objection}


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


def _faults(audit: Audit, failure: Failure) -> Iterator[tuple[str, Outage]]:
    # The injector logs a fault only after it has taken effect, so a node may log the failure first.
    for node in failure.about:
        for outage in audit.outages.of(node):
            if _struck_s(outage) <= failure.t + audit.tolerance.act_s:
                yield node, outage


def _struck_s(outage: Outage) -> float:
    return outage.end_s if outage.kind in ONE_SHOT else outage.begin_s


def _ground_was_recovering(audit: Audit, time_s: float, named: list[Outage]) -> bool:
    """Return whether a control site, or a station with one of the `named` faults, was out shortly before `time_s`."""
    recovery_s = audit.tolerance.recovery_s
    # If a site is lost for good, the others recover without it.
    spells = [
        (o, o.begin_s if o.for_good else o.end_s)
        for site in audit.fleet.sites
        for o in audit.outages.of(site)
    ]
    spells += [(outage, outage.end_s) for outage in named if outage.nodes[0] in audit.stations]
    return audit.outages.control_is_out(time_s, recovery_s) or any(
        outage.kind in STOPS | {"isolate"}
        and outage.begin_s - audit.tolerance.act_s <= time_s <= end_s + recovery_s
        for outage, end_s in spells
    )
