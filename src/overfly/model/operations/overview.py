"""The overview: the leader's snapshot of the fleet's state, for operators. Its size does not grow with the jobs."""

from msgspec import Struct

from overfly.model.jobs.plan import BookedPass
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.performance import Comparison


class LinkLoad(Struct, frozen=True):
    """How heavily one direction of a contact is reserved."""

    sender: str
    receiver: str
    start_s: float
    end_s: float
    mbps: float
    share: float
    """The share of the contact's time that is reserved."""


class StoreLoad(Struct, frozen=True):
    satellite: str
    at_s: float
    share: float
    """The peak of the satellite's reserved storage, as a share of the storage that plans may reserve.

    It is over 1 while a fault keeps data there for longer than was planned.
    """


class BatteryLevel(Struct, frozen=True):
    satellite: str
    charge_wh: float
    """The least that the battery is thought to hold now."""
    share: float
    """How much of its energy above the reserve is left."""


class Load(Struct, frozen=True):
    """The most heavily reserved resources of each kind, from now until `until_s`, at nodes that are up."""

    until_s: float
    links: tuple[LinkLoad, ...]
    passes: tuple[LinkLoad, ...]
    stores: tuple[StoreLoad, ...]
    processors: float
    """The share of the fleet's processor time that is reserved."""
    carrying: tuple[tuple[int, int, float, float], ...]
    """The contacts in the next few minutes that have data reserved, as (sender index, receiver index, start, end)."""


class Overview(Struct, frozen=True):
    at_s: float
    leader: str
    since_s: float
    """When this site began to lead. Its telemetry goes back that far."""
    down: dict[str, float]
    """The nodes that are believed to be down, and since when."""
    suspected: tuple[str, ...]
    """The nodes that may be down: a peer has missed a contact with each, but no second peer has confirmed it."""
    heard_s: tuple[int | None, ...]
    """For each node in the fleet's order, when it sent the latest message that has arrived from it."""
    outages: tuple[PlannedOutage, ...]
    load: Load
    booked_passes: tuple[BookedPass, ...] = ()
    """The passes that are booked on demand, and are open now or begin in the next few minutes."""
    performance: tuple[Comparison, ...] = ()
    """The declared and the observed figures of each op and each kind of link."""
    batteries: tuple[BatteryLevel, ...] = ()
    """Every satellite's battery, the lowest first, if the fleet has them."""
    without_contacts: tuple[str, ...] = ()
    """The stations that are heard on the ground, and so are up, though their contacts with satellites fail."""
