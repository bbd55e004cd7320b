"""A job's plan: where each step runs, which way each piece goes, and what that reserves."""

import math

from msgspec import Struct

from overfly.model.fleet import GROUND
from overfly.model.job import Job


class Output(Struct, frozen=True, array_like=True, order=True, gc=False, cache_hash=True):
    """Names the result of one execution. `attempt` is the revision of the plan that first called for it."""

    job: str
    step: str
    attempt: int


class Hop(Struct, frozen=True, array_like=True, gc=False):
    """One crossing of a link: the receiver, the start of the contact, and the slot within that contact."""

    to: str
    opens_s: float
    start_s: float
    end_s: float


Route = tuple[Hop, ...]


class Target(Struct, frozen=True, array_like=True):
    lat: float
    lon: float
    until_s: float
    """The end of the access window. A capture that is not over by then is spoiled."""


class Task(Struct, frozen=True, array_like=True):
    """One step, with its satellite and its time. A capture has a target, and any other step has inputs."""

    output: Output
    op: str
    node: str
    start_s: float
    end_s: float
    size_mb: float
    issued_s: float
    """When this attempt was first planned. A satellite that has restarted since then will not run it."""
    inputs: tuple[Output, ...] = ()
    target: Target | None = None


class Transfer(Struct, frozen=True, array_like=True):
    """Some pieces of an output, on one route. The last node keeps them, and the source keeps its own copy."""

    output: Output
    pieces: tuple[int, ...]
    source: str
    route: Route
    needed_s: float
    """When the plan next relies on the pieces. A detour that arrives by then sets nothing back."""
    issued_s: float

    @property
    def destination(self) -> str:
        return self.route[-1].to

    @property
    def arrival_s(self) -> float:
        return self.route[-1].end_s


class Copy(Struct, frozen=True, array_like=True):
    """Pieces that a node keeps from `ready_s` on. At any station, `node` is GROUND."""

    output: Output
    pieces: tuple[int, ...]
    node: str
    ready_s: float


class CommandRoute(Struct, frozen=True, array_like=True):
    """The way that a command takes to its satellite: the station that uplinks it, and the hops from there."""

    station: str
    route: Route


class Reservations(Struct, frozen=True, array_like=True):
    """All that one job holds in the ledger. `Ledger.describe` unpacks it. If it is empty, the job holds nothing."""

    owner: str
    packed: bytes = b""


class Plan(Struct, frozen=True):
    job: str
    revision: int
    tasks: tuple[Task, ...]
    """The one chosen attempt of every step but the downlink, in the job's order, whether it has run or not."""
    transfers: tuple[Transfer, ...]
    command_routes: dict[str, CommandRoute]
    """One for each satellite whose part changes in this revision."""
    protected: tuple[Output, ...]
    """The outputs, besides the product, that this plan keeps at two holders."""
    delivery_s: float
    """When the product's last piece reaches a station."""
    reservations: Reservations
    copies: tuple[Copy, ...] = ()
    """The copies that earlier revisions left, and that the tasks and transfers above do not account for."""

    def nodes(self) -> set[str]:
        """Return every node that the plan relies on."""
        nodes = {task.node for task in self.tasks} | {copy.node for copy in self.copies}
        nodes |= {way.station for way in self.command_routes.values()}
        nodes.update(hop.to for transfer in self.transfers for hop in transfer.route)
        nodes.update(hop.to for way in self.command_routes.values() for hop in way.route)
        return nodes - {GROUND}

    def spans(self) -> dict[str, tuple[int, int]]:
        """Return the span in which the plan relies on each node, in whole seconds.

        A satellite that has work must stay up from the time of planning, since a restart loses its command.
        A relay is needed from the opening of the contact that brings it something until it has passed that on.
        """
        uses = [(task.node, task.issued_s, task.end_s) for task in self.tasks]
        uses += [(copy.node, copy.ready_s, self.delivery_s) for copy in self.copies if copy.node != GROUND]
        uses += [(s.source, s.issued_s, s.route[0].end_s) for s in self.transfers]
        ways = [(s.source, s.route) for s in self.transfers]
        for first, route in (
            *ways,
            *((command.station, command.route) for command in self.command_routes.values()),
        ):
            sender = first
            for hop in route:
                uses += [(sender, hop.opens_s, hop.end_s), (hop.to, hop.opens_s, hop.end_s)]
                sender = hop.to
        spans: dict[str, tuple[int, int]] = {}
        for node, from_s, until_s in uses:
            least_s, most_s = spans.get(node, (from_s, until_s))
            spans[node] = math.floor(min(least_s, from_s)), math.ceil(max(most_s, until_s))
        return spans


class PlanChange(Struct, frozen=True):
    """New plans for one job or several, which take effect together or not at all. Admitting a job is the simplest."""

    plans: tuple[Plan, ...]


class Progress(Struct, frozen=True):
    """Ground control's estimate of how far a plan has got, and of which parts still hold."""

    plan: Plan
    sound: frozenset[str]
    """The steps whose task has run, or will run as planned."""
    waiting: frozenset[str]
    """The steps that their satellite would still run, but whose inputs or slot have slipped. If such a step stays on
    its satellite with the same inputs, it keeps its attempt, so that it cannot run twice."""
    transfers: tuple[Transfer, ...]
    """The transfers that have arrived, or will arrive as planned."""
    copies: tuple[Copy, ...]
    """Every copy that can be relied on, now or later, including those from sound tasks and transfers."""
    begun: frozenset[str] = frozenset()
    """The steps whose task is known to have started."""
    leftovers: tuple[Copy, ...] = ()
    """Reported copies of attempts that were given up. They are of no use, but take room until the job ends."""


class PlanRequest(Struct, frozen=True):
    job: Job
    now_s: float
    """Commands can leave a station from this time on."""
    start_s: float
    due_s: float
    """A first plan must meet this with a margin. A repair is as early as it can be, and no later than this."""
    avoid: frozenset[str] = frozenset()
    """The nodes that the plan must not rely on, because they seem to be down."""
    progress: Progress | None = None
    """Given for a repair, and not for a first plan."""
    afresh: bool = False
    """For a repair: plan again all that has not begun, and not only what is broken."""


class Refusal(Struct, frozen=True):
    reason: str
    """What ran out, in an analyst's words."""
    earliest_deadline_s: float | None = None
