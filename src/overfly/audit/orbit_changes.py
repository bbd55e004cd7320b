"""Checks what a record says of new orbits: when each version began, and which jobs it has set back."""

from overfly.audit.context import Audit
from overfly.audit.events import Failure, FleetChanged
from overfly.audit.hardware_losses import HardwareLosses
from overfly.audit.job_log import JobLog
from overfly.audit.orbit_losses import OrbitLosses
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.model.fleets.almanac import FleetVersion

ORBIT_CHANGED = "orbit_changed"


def check_versions(audit: Audit) -> None:
    """Check that ground control has committed each version as it was handed in, and not before."""
    versions = {version.number: version for version in audit.record.versions}
    for event in audit.record.commits:
        said = f"{event.node} commits version {event.version} at {event.t:.1f} s, from {event.from_s:.1f} s"
        if (version := versions.get(event.version)) is None:
            audit.flag(Rule.EVENTS, f"{said}, but the record has no such version")
        elif event.t < version.at_s - SKEW_S or not _keeps_to_its_start(event, version):
            audit.flag(
                Rule.EVENTS, f"{said}, but it was handed in at {version.at_s:g} s, from {version.from_s:g} s"
            )
    for number in sorted(versions.keys() - {event.version for event in audit.record.commits}):
        is_due = versions[number].at_s + audit.tolerance.recovery_s < audit.record.end_s
        if is_due and not audit.ends_without_control:
            audit.flag(
                Rule.EVENTS,
                f"version {number} was handed in at {versions[number].at_s:g} s, and never committed",
            )


def _keeps_to_its_start(event: FleetChanged, version: FleetVersion) -> bool:
    """Only a removal may be put off."""
    if version.nodes and version.nodes.leaving and event.settled_s is not None:
        return version.from_s <= event.from_s == version.settled_s
    return event.from_s == version.from_s


def orbit_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why an `orbit_changed` is no cause for a job's setback, or None if it is.

    It must name a satellite whose new orbit had been handed in, and has taken something from an earlier plan.
    Or it names a node that has lost hardware which such a plan needed.
    """
    objection = "names no satellite that the job had booked while it had a new orbit"
    versions = [version for version in audit.record.versions if version.at_s <= failure.t + SKEW_S]
    plans = [(version, plan) for version in versions for plan in log.plans_during(version.at_s, failure.t)]
    for version, plan in reversed(plans):
        for node in version.touched.intersection(failure.about, plan.nodes):
            if HardwareLosses(audit, log, plan, node, version, failure).confirm_any():
                return None
            objection = "names no lost hardware that the job had booked"
        for satellite in set(failure.about).intersection(plan.nodes, version.satellites):
            losses = OrbitLosses(audit, log, plan, satellite, version)
            if any(map(losses.confirm, failure.lost)) if failure.lost else losses.find_any():
                return None
            objection = "names no new orbit that took away anything that the job had booked"
    return objection
