"""The events of nodes and links, and of what operators tell the fleet."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec import UNSET, UnsetType

from overfly.model.events.event import Event


class Started(Event):
    """A node has started."""

    level = "info"
    fleet_id: str | UnsetType = UNSET
    """A real host adds this, so that a restore can tell whose log it is."""


class Rejected(Event):
    """A caller without the right keys or token has been turned away."""

    level = "warning"
    service: str
    caller: str
    why: str
    unlogged: int | UnsetType = UNSET
    """How many were turned away since the last such event, without one of their own."""


class Pointed(Event):
    """A node has turned its antenna to a booked pass."""

    peer: str
    heard_s: float
    """When it heard of the booking."""
    start_s: float
    end_s: float
    added_s: float
    """When ground control booked the pass."""
    t: float


class ContactEvent(Event):
    peer: str
    start_s: float
    end_s: float


class Hailed(ContactEvent):
    """A contact that no plan had booked has opened, to reach a satellite that knows none of its passes."""


class LinkCancelled(ContactEvent):
    """A node has dropped a contact from its schedule."""


class LinkResumed(ContactEvent):
    """A node has taken a cancelled contact up again."""


class DuplicateControlBundles(Event):
    """A node has dropped control bundles that it had taken in before."""

    count: int


class FleetChanged(Event):
    """Ground control has committed a new version of the fleet."""

    level = "info"
    version: int
    from_s: float
    """When it takes effect. For a removal that has been put off, `asked_from_s` has the time that was asked for."""
    at_s: float
    by: str
    satellites: Sequence[str]
    orbits: str
    """With `later`, `adds_until_s` and `nodes`, this is the version itself."""
    later: Mapping[str, object] | UnsetType | None = UNSET
    adds_until_s: float | UnsetType | None = UNSET
    nodes: Mapping[str, object] | UnsetType = UNSET
    asked_from_s: float | UnsetType = UNSET
    settled_s: float | UnsetType | None = UNSET
    given_up: Sequence[str] | UnsetType = UNSET
    """The leaving nodes whose data an operator has given up."""


class FleetHeard(Event):
    """A node has heard a version of the fleet, or has found it on its disk."""

    version: int
    heard_s: float


class DenialEvent(Event):
    station: str
    from_s: float
    until_s: float
    satellite: str | None
    at_s: float


class PassesDenied(DenialEvent):
    """An operator has denied a station's passes for a time."""


class DenialWithdrawn(DenialEvent):
    """An operator has withdrawn this denial."""


class OutagePlanned(Event):
    """An operator has announced an outage."""

    level = "info"
    about: Sequence[str]
    from_s: float
    for_s: float


class OutageWithdrawn(Event):
    """An operator has called an outage off."""

    level = "info"
    about: Sequence[str]


class AdmissionPaused(Event):
    """An operator has paused admission."""

    level = "warning"
    by: str
    reason: str


class AdmissionResumed(Event):
    """An operator has resumed admission."""

    level = "info"
    by: str


class ForecastGiven(Event):
    """An operator has handed in a cloud forecast."""

    by: str
    until_s: float


class Drift(Event):
    key: str
    declared: float
    observed: float


class Drifted(Drift):
    """The mean of a step or a link has left the figure in the fleet file."""

    level = "warning"


class DriftEnded(Drift):
    """A mean that had drifted is halfway back to its figure."""

    level = "info"


class IncidentChanged(Event, tag="incident"):
    """The state of an incident, as the leader tells it to operators."""

    level = "warning"
    id: str
    kind: str
    about: Sequence[str]
    state: str
    since_s: float
    until_s: float | None
    failures: Mapping[str, int]
    evidence: Sequence[Any]
    """The failures that have been added as its evidence since its last event."""
    job_count: int
    jobs: Sequence[str]
    """The jobs that it has set back since its last event."""
    is_new: bool


class ClockAhead(Event):
    """A bundle has shown that the clock of `peer` is ahead of this node's by at least `lead_s`."""

    peer: str
    lead_s: float


class Usage(Event):
    """A host's processor time since its previous such event, and its peak memory."""

    cpu_s: float
    peak_memory_mb: int
