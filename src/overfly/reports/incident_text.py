"""Puts incidents into words."""

from collections.abc import Container, Iterator
from datetime import datetime
from functools import partial
from typing import TYPE_CHECKING

from overfly.model.inputs.times import mission_text
from overfly.model.operations.incident import Incident, Incidents
from overfly.reports.units import minutes

if TYPE_CHECKING:
    from overfly.audit import events

_NODES_NAMED = 3


def headline(incident: "Incident | events.Incident", without_contacts: Container[str] = ()) -> str:
    """Say in a few words what happened, to which nodes, and for how long."""
    named, others = incident.about[:_NODES_NAMED], len(incident.about) - _NODES_NAMED
    about = ", ".join(named) + (f" and {others} more" if others > 0 else "")
    if isinstance(incident, Incident) and incident.host:
        about = f"host {incident.host} ({len(incident.about)} nodes)"
    elif incident.kind != "outage":
        return f"{incident.kind.replace('_', ' ')}{about and ': '}{about}"
    if incident.until_s is None:
        return f"{about} is up, but its contacts fail" if about in without_contacts else f"{about} is down"
    ending = ", and restarted" if incident.state == "restarted" else ""
    return f"{about} was out for {minutes(incident.until_s - incident.since_s)}{ending}"


def render(listed: Incidents, epoch: datetime, *, in_full: bool) -> str:
    date = partial(mission_text, epoch)
    lines = [
        f"The fleet's time is {date(listed.now_s)}, and this leader has led since {date(listed.since_s)}."
    ]
    for incident in listed.incidents:
        failures, jobs = sum(incident.failures.values()), incident.job_count
        what = headline(incident, listed.without_contacts)
        lines.append(f"{date(incident.since_s)}  {what} (failures: {failures}, jobs set back: {jobs})")
        lines += _details(incident, epoch) if in_full else ()
    return "\n".join(lines if listed.incidents else [*lines, "It knows of no such incident."])


def _details(incident: Incident, epoch: datetime) -> Iterator[str]:
    indent = " " * 4
    for failure in incident.evidence:
        what, about = failure.kind.replace("_", " "), ", ".join(failure.about)
        yield f"{indent}{mission_text(epoch, failure.noticed_s)}: {what}, noticed by {failure.witness} ({about})"
    if (unshown := sum(incident.failures.values()) - len(incident.evidence)) > 0:
        yield f"{indent}and {unshown} more like these"
    if incident.jobs:
        unnamed = incident.job_count - len(incident.jobs)
        yield f"{indent}set back {', '.join(incident.jobs)}" + (f" and {unnamed} more" if unnamed else "")
