"""What the leader knows of the whole fleet at one moment. It is small, whatever the number of jobs."""

from msgspec import Struct

from overfly.model.outage import PlannedOutage


class Failure(Struct, frozen=True):
    """An entry of the failure log."""

    serial: int
    kind: str
    about: tuple[str, ...]
    jobs: tuple[str, ...]
    """Those that it set back."""
    witness: str
    noticed_s: float
    """By the witness."""
    heard_s: float
    """By the ground."""


class LinkLoad(Struct, frozen=True):
    """One direction of a contact."""

    sender: str
    receiver: str
    start_s: float
    end_s: float
    mbps: float
    share: float
    """Of its time, how much is booked."""


class StoreLoad(Struct, frozen=True):
    satellite: str
    at_s: float
    share: float
    """Of what plans may book, at its peak."""


class Load(Struct, frozen=True):
    """The fullest of each kind in the ledger, from now until `until_s`."""

    until_s: float
    links: tuple[LinkLoad, ...]
    passes: tuple[LinkLoad, ...]
    stores: tuple[StoreLoad, ...]
    processors: float
    """The share of the fleet's processor time that is booked."""
    carrying: tuple[tuple[int, int, float, float], ...]
    """Contacts of the next minutes with data booked on them: sender and receiver by number, start and end."""


class Overview(Struct, frozen=True):
    at_s: float
    leader: str
    since_s: float
    """When it took office. What it has heard, and its failure log, go back that far."""
    down: dict[str, float]
    """The nodes that are believed to be down, and since when."""
    suspected: tuple[str, ...]
    """Those that only one witness has found silent."""
    heard_s: tuple[int | None, ...]
    """For each node in the fleet's order: when it wrote the latest word that has come from it."""
    outages: tuple[PlannedOutage, ...]
    load: Load
    failures: tuple[Failure, ...]
    """The latest, oldest first."""
