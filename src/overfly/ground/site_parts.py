"""What a control site gives its sequencer."""

from collections.abc import Callable
from typing import NamedTuple

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.ground.follower import Follower
from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Message
from overfly.ground.network.slow_answers import SlowAnswers
from overfly.ground.products.store import ProductStore
from overfly.ground.records.registry import Registry
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import SiteHost


class SiteParts(NamedTuple):
    host: SiteHost
    fleet: Fleet
    contacts: ContactPlan
    router: Router
    membership: Membership
    registry: Registry
    tell: Callable[[str, Message], None]
    calls: Calls
    read: Callable[[str, bytes], Message | None]
    """As `StationCore.read`."""
    follower: Follower
    reviews: SlowAnswers
    """The answers to changes of the fleet, which outlast a term."""
    products: ProductStore
