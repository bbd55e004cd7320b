"""Checks what a record says of new orbits: when each version began, and which jobs it has set back."""

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Failure
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule

ORBIT_CHANGED = "orbit_changed"


def check_versions(audit: Audit) -> None:
    """Check that ground control has committed each version as it was handed in, and not before."""
    versions = {version.number: version for version in audit.record.versions}
    for event in audit.record.commits:
        said = f"{event.node} commits version {event.version} at {event.t:.1f} s, from {event.from_s:.1f} s"
        if (version := versions.get(event.version)) is None:
            audit.flag(Rule.EVENTS, f"{said}, but the record has no such version")
        elif event.t < version.at_s - SKEW_S or event.from_s != version.from_s:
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


def orbit_objection(audit: Audit, log: JobLog, failure: Failure) -> str | None:
    """Return why an `orbit_changed` is no cause for a job's setback, or None if it is.

    It must name a satellite whose new orbit had been handed in, and which an earlier plan used once that held. A
    contact that is open by then may be lost as a whole.
    """
    open_s = audit.fleet.crosslink.max_window_s + SKEW_S
    plans = [plan for plan in log.all(Booked) if plan.t <= failure.t + SKEW_S]
    for version in (version for version in audit.record.versions if version.at_s <= failure.t + SKEW_S):
        for plan in plans:
            for satellite in set(failure.about).intersection(plan.nodes, version.satellites):
                span = plan.spans and plan.spans.get(satellite)
                if not span or span[1] + open_s >= version.from_s:
                    return None
    return "names no satellite that the job had booked while it had a new orbit"
