"""A job's plan: where each step runs, which way each piece goes, and what that books."""

import math

from msgspec import Struct

from overfly.model.fleet import GROUND
from overfly.model.job import Job


class Output(Struct, frozen=True, array_like=True, order=True, gc=False, cache_hash=True):
    """The result of one execution. `attempt` is the revision of the plan that first ordered it."""

    job: str
    step: str
    attempt: int


def piece_count(size_mb: float, piece_mb: float) -> int:
    """An output is cut into this many equal pieces, the same wherever it goes."""
    return max(1, math.ceil(size_mb / piece_mb - 1e-9))


class Hop(Struct, frozen=True, array_like=True, gc=False):
    """One crossing: to whom, in the contact that opens when, and in which slot of it."""

    to: str
    opens_s: float
    start_s: float
    end_s: float


Route = tuple[Hop, ...]


class Target(Struct, frozen=True, array_like=True):
    lat: float
    lon: float
    until_s: float
    """The end of the look: a capture that is not over by then is spoiled."""


class Task(Struct, frozen=True, array_like=True):
    """One step, placed. A capture has a target; any other step has inputs."""

    output: Output
    op: str
    node: str
    start_s: float
    end_s: float
    size_mb: float
    issued_s: float
    """When this attempt was first planned. A satellite that has restarted since will not run it."""
    inputs: tuple[Output, ...] = ()
    target: Target | None = None


class Shipment(Struct, frozen=True, array_like=True):
    """Some pieces of an output, going one way. They rest at the route's end, and the source keeps its own."""

    output: Output
    pieces: tuple[int, ...]
    source: str
    route: Route
    needed_s: float
    """When the plan next relies on them: a detour that arrives by then sets nothing back."""
    issued_s: float

    @property
    def destination(self) -> str:
        return self.route[-1].to

    @property
    def arrival_s(self) -> float:
        return self.route[-1].end_s


class Copy(Struct, frozen=True, array_like=True):
    """Pieces that rest at a node from `ready_s` on. On the ground, `node` is GROUND."""

    output: Output
    pieces: tuple[int, ...]
    node: str
    ready_s: float


class OrderRoute(Struct, frozen=True, array_like=True):
    """How a satellite's order gets there: from this station, along this route."""

    station: str
    route: Route


class Plan(Struct, frozen=True):
    job: str
    revision: int
    tasks: tuple[Task, ...]
    """The one chosen attempt of every step but the downlink, in the job's order, finished or not."""
    shipments: tuple[Shipment, ...]
    orders: dict[str, OrderRoute]
    """For each satellite that has something new to do in this revision."""
    protected: tuple[Output, ...]
    """The outputs, besides the product, that this plan keeps at two holders."""
    delivery_s: float
    """When the product's last piece reaches a station."""
    bookings: bytes
    """All that the plan holds in the ledger, in the ledger's own encoding."""
    copies: tuple[Copy, ...] = ()
    """What earlier revisions left in place, other than by the tasks and shipments above."""

    def nodes(self) -> set[str]:
        """All that the plan relies on."""
        nodes = {task.node for task in self.tasks} | {copy.node for copy in self.copies}
        nodes |= {order.station for order in self.orders.values()}
        nodes.update(hop.to for shipment in self.shipments for hop in shipment.route)
        nodes.update(hop.to for order in self.orders.values() for hop in order.route)
        return nodes - {GROUND}

    def spans(self) -> dict[str, tuple[int, int]]:
        """From when until when the plan relies on each node, in whole seconds.

        A satellite that has work must stay up from the time of planning, since a restart loses its order.
        A relay is needed from the opening of the contact that brings it something until it has passed that on.
        """
        uses = [(task.node, task.issued_s, task.end_s) for task in self.tasks]
        uses += [(copy.node, copy.ready_s, self.delivery_s) for copy in self.copies if copy.node != GROUND]
        uses += [(s.source, s.issued_s, s.route[0].end_s) for s in self.shipments]
        ways = [(s.source, s.route) for s in self.shipments]
        for first, route in (*ways, *((order.station, order.route) for order in self.orders.values())):
            sender = first
            for hop in route:
                uses += [(sender, hop.opens_s, hop.end_s), (hop.to, hop.opens_s, hop.end_s)]
                sender = hop.to
        spans: dict[str, tuple[int, int]] = {}
        for node, from_s, until_s in uses:
            least_s, most_s = spans.get(node, (from_s, until_s))
            spans[node] = math.floor(min(least_s, from_s)), math.ceil(max(most_s, until_s))
        return spans


class Progress(Struct, frozen=True):
    """What ground control believes is left of a broken plan."""

    plan: Plan
    sound: frozenset[str]
    """Steps whose task has run, or will run as booked."""
    waiting: frozenset[str]
    """Steps that their satellite would still run, but whose inputs or slot have slipped. Placed on the same
    satellite with the same inputs, such a step keeps its attempt, so that it cannot run twice."""
    shipments: tuple[Shipment, ...]
    """Those that have arrived, or will as booked."""
    copies: tuple[Copy, ...]
    """Every copy that can be relied on, now or later, those from sound tasks and shipments included."""
    begun: frozenset[str] = frozenset()
    """Steps whose task is known to have started."""
    leftovers: tuple[Copy, ...] = ()
    """Reported copies of attempts that were given up. They are of no use, but take room until the job ends."""


class PlanRequest(Struct, frozen=True):
    job: Job
    now_s: float
    """Orders can leave a station from this time on."""
    start_s: float
    due_s: float
    """A first plan meets this with a margin. A repair is as early as it can be, up to this limit."""
    avoid: frozenset[str] = frozenset()
    """Nodes that seem to be down."""
    progress: Progress | None = None
    afresh: bool = False
    """For a repair: plan again all that has not begun, and not only what is broken."""


class Refusal(Struct, frozen=True):
    reason: str
    """Names what ran out, in an analyst's words."""
    earliest_deadline_s: float | None = None
