"""Holds each failure event that names a job to the rest of the record: something must really have set the job back.

That is one of these, by the time of the event:
- A fault overlapped something that the job had at its node: a reservation, data, or a wait for ground control.
- A station, or a node of the job's, fell behind the clock: see `overruns.py`.
- An event of one of the `SPECIFIC` kinds was true. Each has its own evidence: see `variation.py`, `orbit_changes.py`,
  `denials.py` and `takings.py`.
- Cloud lay over one of its captures, or its own plug-in failed.
- A job whose product it reads had one of these causes, or that product was out of reach.

A node often sees only an effect, such as a command that has come too late. So such an event need not name the faulty
node. It then excuses no late job: see `feasibility.py`.

Taken room or link time needs a fault too, which had set back the job `by`. Once that job has ended, the faulty node
may have lost word of its end: see `word_of_end.py`.
"""

from functools import cached_property

from msgspec.structs import replace

from overfly.audit.cloud import cloudy_looks
from overfly.audit.context import Audit
from overfly.audit.denials import PASS_DENIED, denial_objection
from overfly.audit.dependencies import Dependencies, relied_on
from overfly.audit.events import Failure, Ordered, Replanned, Stored, Uploaded
from overfly.audit.job_log import JobLog
from overfly.audit.orbit_changes import ORBIT_CHANGED, orbit_objection
from overfly.audit.outages import TAKE_COPIES, TROUBLES, Outage
from overfly.audit.overruns import lagged_before
from overfly.audit.takings import LINK_TAKEN, TAKINGS, is_on_a_line
from overfly.audit.tolerance import SKEW_S
from overfly.audit.variation import KINDS, variation_objection
from overfly.audit.word_of_end import WordOfEnd
from overfly.imaging.registry import BUILT_IN
from overfly.model.jobs.job import CAPTURE, DOWNLINK, PRODUCT

CHANGES = {ORBIT_CHANGED: orbit_objection, PASS_DENIED: denial_objection}
SPECIFIC = KINDS | {*CHANGES, *TAKINGS}
UNREADABLE = "input_unreadable"
NO_FAULT = "names no node that had had a fault"


class Causes:
    """What can have set one job back."""

    def __init__(self, audit: Audit, log: JobLog) -> None:
        self._audit, self._log = audit, log
        self.dependencies = Dependencies(audit, log)
        self.relied_on = relied_on(log)

    def had_one_for(self, failure: Failure) -> bool:
        """Return whether anything had really set the job back by the time of `failure`."""
        audit, log, dependencies = self._audit, self._log, self.dependencies
        nodes, by_s = self.relied_on | audit.stations | {*failure.about}, failure.t + audit.tolerance.act_s
        return (
            any(dependencies.was_struck(*fault, failure.t) for fault in audit.outages.causes(nodes, by_s))
            or lagged_before(audit, log, nodes, failure.t)
            or any(self.objection(other) is None for other in self._specific if other.t <= by_s)
            or any(look.t <= by_s for look, _ in cloudy_looks(audit, log))
            or plug_in_failed(audit, log, by_s)
            or any(self._came_from(source, failure) for source in audit.sources_of(log))
        )

    def _came_from(self, source: JobLog, failure: Failure) -> bool:
        """A plan that keeps clear of an announced outage is no setback for its own job, but may be for its readers."""
        has_moved = any(it.cause == "outage" and it.t <= failure.t + SKEW_S for it in source.all(Replanned))
        has_cause = bool(self._audit.setbacks[source.key]) and Causes(self._audit, source).had_one_for(
            failure
        )
        own = (other for other in self._audit.setbacks[self._log.key] if other.t <= failure.t)
        return (
            has_moved or has_cause or any(was_out_of_reach(self._audit, source, it) for it in (failure, *own))
        )

    def objection(self, failure: Failure) -> str | None:
        """Return why an event of one of the `SPECIFIC` kinds is no cause, or None if it is."""
        audit, log = self._audit, self._log
        if failure.kind in KINDS:
            return variation_objection(audit, self.dependencies, failure)
        if failure.kind in CHANGES:
            return CHANGES[failure.kind](audit, log, failure)
        untrue = TAKINGS[failure.kind](audit, log, failure)
        if untrue or is_on_a_line(audit, failure):
            return untrue
        return Causes(audit, audit.job_logs[failure.by or ""])._took_without_fault(failure)

    def _took_without_fault(self, failure: Failure) -> str | None:
        """Return why no node that `failure` names has made this job take another's room or link time, or None."""
        faults = named_faults(self._audit, failure)
        if any(self.dependencies.hit(node, outage, failure.t) for node, outage in faults):
            return None
        if failure.kind == LINK_TAKEN:
            return "names no fault that can have taken a copy of the other job's data" if faults else NO_FAULT
        word = WordOfEnd(self._audit, failure.store or "", self._log.ended_s, failure.t)
        earlier = (_narrowed(other, failure.about) for other in self._specific if other.t < failure.t)
        if any(word.was_lost_by(*fault) for fault in faults) or any(
            other.about and self.objection(other) is None for other in earlier
        ):
            return None
        return "names no fault that had set the other job back" if faults else NO_FAULT

    @cached_property
    def _specific(self) -> list[Failure]:
        return [failure for failure in self._audit.setbacks[self._log.key] if failure.kind in SPECIFIC]


def named_faults(audit: Audit, failure: Failure) -> list[tuple[str, Outage]]:
    # The injector logs a fault only after it has taken effect, so a node may log the failure first.
    return audit.outages.causes(failure.about, failure.t + audit.tolerance.act_s)


def was_out_of_reach(audit: Audit, source: JobLog, failure: Failure) -> bool:
    """Return whether `failure` names a station at which a fault may have taken its copy of an input.

    A record has no outages of an object store, so a site is believed that blames one for an input which has gone there.
    """
    if (failure.kind, failure.by) == (UNREADABLE, source.key) and audit.fleet.settings.product_store:
        is_troubled = any(
            audit.outages.during(site, source.accepted_s, failure.t, TROUBLES) for site in audit.fleet.sites
        )
        return is_troubled or any(event.t <= failure.t + SKEW_S for event in source.all(Uploaded))
    keepers = audit.stations.intersection(piece.node for piece in source.all(Stored))
    return any(
        node in keepers and outage.kind in TAKE_COPIES and outage.end_s >= source.accepted_s
        for node, outage in named_faults(audit, failure)
    )


def plug_in_failed(audit: Audit, log: JobLog, by_s: float) -> bool:
    """Return whether a satellite with a command for the job reported that one of the job's plug-ins failed."""
    ours = (CAPTURE, PRODUCT, DOWNLINK, *BUILT_IN, *audit.record.summary.stand_ins)
    steps = [step.id for step in log.job.steps if step.op not in ours] if log.job else []
    commanded = {command.node for command in log.all(Ordered)}
    return any(
        failure.kind == "operation_failed"
        and failure.step in steps
        and failure.node in commanded
        and failure.t <= by_s + SKEW_S
        for failure in audit.setbacks[log.key]
    )


def _narrowed(failure: Failure, nodes: tuple[str, ...]) -> Failure:
    """Return `failure` as far as it is about `nodes`. Of a link that was taken, others know only where that was."""
    if failure.kind == LINK_TAKEN and failure.node in nodes:
        return failure
    return replace(failure, about=tuple(node for node in failure.about if node in nodes))
