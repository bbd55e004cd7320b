"""Lists the types of all events and failures by their names in the log."""

from collections.abc import Mapping
from typing import Any

from overfly.model.events import data, failures, fleet, jobs, sites
from overfly.model.events.event import Event, kinds_of

EVENTS = {
    kind.tag(): kind
    for subject in (jobs, data, fleet, sites)
    for kind in kinds_of(Event)
    if kind.__module__ == subject.__name__
}
FAILURES = {kind.tag(): kind for kind in kinds_of(failures.Failure)}


def type_of(name: str, fields: Mapping[str, Any]) -> type[Event] | None:
    """Return the type of a line of the log, if this release has it."""
    return FAILURES.get(fields["kind"]) if name == "failure" else EVENTS.get(name)
