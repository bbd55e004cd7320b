"""The fleet's status: its hosts, its control sites, its refusals and the use of its resources."""

from msgspec import Struct

from overfly.model.codec import Extensible
from overfly.model.operations.logbook import Extract, Refusals
from overfly.model.operations.use import Use

REFUSALS_SPAN_S = 86_400
USE_SPAN_S = 3600


class HostWord(Struct, frozen=True):
    """The last that a site has heard from a host."""

    release: str
    heard_s: float


class HostSilence(Extensible, frozen=True):
    """A time in which a site heard nothing from a host, or across which the host has restarted."""

    host: str
    nodes: tuple[str, ...]
    since_s: float
    until_s: float | None
    """It is None while the silence lasts."""
    was_heard: bool = True
    """Whether the site had heard the host before. If not, the silence may be older than `since_s`."""


class SiteWord(Struct, frozen=True):
    """What one control site tells another that is gathering the status."""

    not_ready: str | None
    down: tuple[str, ...] | None
    """The nodes that it takes to be down, if it leads."""
    hosts: dict[str, HostWord]
    refusals: Extract
    use: Extract
    store_trouble: str | None = None
    without_contacts: tuple[str, ...] = ()
    is_too_slow: bool = False
    """These two are as in `FleetStatus`, if it leads."""


class HostStatus(Struct, frozen=True):
    name: str
    release: str | None
    heard_s: float | None
    """When a control site last heard from it. This and `release` are None if none has since it started."""
    is_silent: bool
    nodes: tuple[str, ...]
    down: tuple[str, ...] | None
    """Those of its nodes that the leader takes to be down, and all if it is silent. It is None if no leader answers."""


class SiteStatus(Struct, frozen=True):
    name: str
    host: str
    not_ready: str | None
    """Why it is not ready, as at its `/readyz`, or None if it is."""
    store_trouble: str | None = None
    """Why it cannot use the object store, or deletes nothing there."""


class FleetStatus(Struct, frozen=True):
    now_s: float
    site: str
    """The control site that has gathered this."""
    leader: str | None
    hosts: tuple[HostStatus, ...]
    sites: tuple[SiteStatus, ...]
    refusals: tuple[Refusals, ...]
    """Those of the last day, by cause."""
    use: dict[str, Use]
    """That of the last hour, by kind of resource."""
    binds: str | None
    """The kind that has bound for longest, if that was for a tenth of the time or more."""
    unread_sites: tuple[str, ...]
    """The control sites that did not answer. `refusals` and `use` lack the times at which they led."""
    stations_down: tuple[str, ...] | None = None
    """The stations that the leader takes to be down. It is None if no leader answers."""
    without_contacts: tuple[str, ...] = ()
    """The stations that are up, though the leader finds that their contacts with satellites fail."""
    is_too_slow: bool = False
    """Whether the satellites' hosts are so slow that the leader admits no job for them."""


class FleetTroubles(Struct, frozen=True):
    """What the leader finds to keep the fleet from full service. It names nothing, so anybody may see it."""

    stations_down: int | None
    """It is None if no leader answers."""
    stations_without_contacts: int
    is_too_slow: bool


def troubles_in(status: FleetStatus) -> FleetTroubles:
    return FleetTroubles(
        None if status.stations_down is None else len(status.stations_down),
        len(status.without_contacts),
        status.is_too_slow,
    )
