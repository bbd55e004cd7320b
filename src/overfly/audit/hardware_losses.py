"""Checks that a plan needed the very hardware of which a new version has left a node less.

A capture needs the camera, another step the processor, a pass an antenna and a crosslink a terminal. A record need not
list what was `lost`. The plan must then have used the node after the change, with such a step or contact still to come.

A later version may give the hardware back. That counts only if ground control knew of it when it named the job.
"""

from operator import attrgetter, lt

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Captured, Computed, Failure, Lost
from overfly.audit.job_log import JobLog
from overfly.audit.orbit_losses import OrbitLosses
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.jobs.job import CAPTURE


class HardwareLosses:
    """Judges what one job's plan is said to have lost by one node's hardware in one version."""

    def __init__(
        self, audit: Audit, log: JobLog, plan: Booked, node: str, version: FleetVersion, failure: Failure
    ) -> None:
        self._audit, self._log, self._plan, self._node, self._from_s = audit, log, plan, node, version.from_s
        self._in_view, self._failure = OrbitLosses(audit, log, plan, node, version), failure
        self._had = audit.hardware(node, version.from_s, version.number - 1)
        self._ops = {step.id: step.op for step in (log.job.steps if log.job else ())}
        known = (one.version for one in audit.record.commits if one.t < failure.t - audit.tolerance.act_s)
        self._known = max([version.number, *known])

    def confirm_any(self) -> bool:
        failure = self._failure
        runs = (*self._log.all(Captured), *self._log.all(Computed))
        done = {run.step for run in runs if self._plan.t <= run.t <= min(self._from_s, failure.t)}
        return any(
            self._lacks_for_step(lost, is_listed=bool(failure.lost))
            if lost.step
            else self._lacks_for_contact(lost)
            for lost in failure.lost or self._in_view.all_that_may_be_booked(self._ops.keys() - done)
            if lost.end_s > self._from_s and self._in_view.is_within_plan(lost)
        )

    def _lacks_for_contact(self, lost: Lost) -> bool:
        audit, node, time_s = self._audit, self._node, max(self._from_s, lost.start_s)
        count = attrgetter("terminals" if audit.stations.isdisjoint(lost.nodes) else "antennas")
        foreseen = count(audit.hardware(node, time_s, self._known))
        is_given_back = count(audit.hardware(node, time_s)) > foreseen
        has = count(audit.hardware(node, self._from_s, self._known))
        return has < count(self._had) and (is_given_back or not self._took_place(lost))

    def _took_place(self, lost: Lost) -> bool:
        contact = self._audit.contact_from.get((lost.nodes[0], lost.nodes[-1], lost.start_s))
        is_whole = contact and contact.end_s >= lost.end_s and contact.mbps >= lost.mbps
        return is_whole or self._in_view.took_place(lost)

    def _lacks_for_step(self, lost: Lost, *, is_listed: bool) -> bool:
        had, has = self._had, self._audit.hardware(self._node, max(self._from_s, lost.start_s), self._known)
        if (op := self._ops.get(lost.step)) != CAPTURE:
            return op in had.operations and has.speedup < had.speedup
        if not (had.camera and has.camera):
            return had.camera is not None
        if has.camera.capture_s > had.camera.capture_s or any(
            map(lt, has.camera.agility, had.camera.agility)
        ):
            return True
        is_narrower = has.camera.max_off_nadir_deg < had.camera.max_off_nadir_deg
        return is_narrower and (self._in_view.confirm(lost) if is_listed else self._in_view.find_any())
