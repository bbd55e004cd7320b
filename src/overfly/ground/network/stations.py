"""What the jobs' controllers may ask about the stations, and the message that brings the answers to a shard."""

import math
from collections.abc import Callable, Sequence, Set
from typing import NamedTuple, Protocol

from overfly.ground.network.first_try import FirstTries, Troubles
from overfly.model.codec import Message


class Unread(NamedTuple):
    """For how long the oldest station's report and the oldest telemetry have waited here to be read."""

    reports_s: float = 0
    telemetry_s: float = 0


class Need(NamedTuple):
    """The time on the lines that products with a single copy are about to take from jobs."""

    from_s: float
    """When they begin to take slots. That may be in the past."""
    for_s: float
    """For how long they will go on, from then or from now."""


class Stations(Protocol):
    """The part of `Membership` that a shard has too."""

    first_tries: FirstTries
    is_founding: bool

    @property
    def lagging(self) -> Set[str]: ...

    @property
    def full(self) -> Set[str]:
        """The stations whose disks have nothing to spare."""

    @property
    def last_leader(self) -> str | None:
        """The site that leads, or else the one that last did."""

    @property
    def served_since_s(self) -> float: ...

    @property
    def unread(self) -> Callable[[], Unread]: ...

    def hears(self, station: str) -> bool: ...

    def silent(self) -> set[str]: ...

    def heard_s(self, station: str) -> float:
        """Return when a station that is silent was last heard."""

    def product_sites(self, job: str, chosen: Sequence[str] = ()) -> list[str]: ...

    def need(self) -> Need | None: ...


def sites_for_pieces(stations: Stations, job: str, chosen: Sequence[str] = ()) -> list[str]:
    """Return the product sites in the order in which they are sent a job's pieces.

    Those that are full come last. The leader comes just before them, unless it was `chosen`, since taking pieces would
    keep its loop from its own work.
    """
    busy = None if stations.last_leader in chosen else stations.last_leader
    return sorted(stations.product_sites(job, chosen), key=lambda site: (site in stations.full, site == busy))


class StationNews(Message, frozen=True):
    """A site's verdicts on the stations. A shard that judged heartbeats itself would take its own lag for silence."""

    silent: dict[str, float] = {}
    """The stations that are silent, and when each was last heard."""
    lagging: frozenset[str] = frozenset()
    cannot_keep: dict[str, tuple[str, ...] | str] = {}
    served_since_s: float = -math.inf
    unread: Unread = Unread()
    troubles: Troubles | None = None
    is_founding: bool = False
    full: frozenset[str] = frozenset()
    out_of_touch: frozenset[str] = frozenset()
    last_leader: str | None = None
    need: Need | None = None
