"""What the leader knows of the whole fleet at one moment. It is small, whatever the number of jobs."""

from msgspec import Struct

from overfly.model.outage import PlannedOutage


class Failure(Struct, frozen=True):
    """An entry of the failure log."""

    serial: int
    kind: str
    about: tuple[str, ...]
    jobs: tuple[str, ...]
    """The jobs that it set back."""
    witness: str
    noticed_s: float
    """When the witness noticed it."""
    heard_s: float
    """When ground control heard of it."""


class LinkLoad(Struct, frozen=True):
    """One direction of a contact."""

    sender: str
    receiver: str
    start_s: float
    end_s: float
    mbps: float
    share: float
    """The share of its time that is reserved."""


class StoreLoad(Struct, frozen=True):
    satellite: str
    at_s: float
    share: float
    """The peak of its reservations, as a share of what plans may reserve."""


class Load(Struct, frozen=True):
    """The most heavily reserved resources of each kind, from now until `until_s`."""

    until_s: float
    links: tuple[LinkLoad, ...]
    passes: tuple[LinkLoad, ...]
    stores: tuple[StoreLoad, ...]
    processors: float
    """The share of the fleet's processor time that is reserved."""
    carrying: tuple[tuple[int, int, float, float], ...]
    """Contacts of the next minutes with data reserved on them: sender and receiver by number, start and end."""


class Overview(Struct, frozen=True):
    at_s: float
    leader: str
    since_s: float
    """When this site began to lead. Its telemetry and its failure log go back that far."""
    down: dict[str, float]
    """The nodes that are believed to be down, and since when."""
    suspected: tuple[str, ...]
    """The nodes with which only one witness has missed a contact."""
    heard_s: tuple[int | None, ...]
    """For each node in the fleet's order, when it sent the latest message that has arrived from it."""
    outages: tuple[PlannedOutage, ...]
    load: Load
    failures: tuple[Failure, ...]
    """The latest entries of the failure log, oldest first."""
