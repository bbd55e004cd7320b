"""A job's plan: where each step runs, which way each piece goes, and what that reserves."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from typing import Literal

from msgspec import Struct

from overfly.model.codec import Extensible, Message
from overfly.model.fleets.almanac import FIRST_VERSION
from overfly.model.fleets.contact import BrokenContact
from overfly.model.fleets.fleet import GROUND, Fleet
from overfly.model.identity import FIRST_ERA, Era, JobId, first_revision
from overfly.model.inputs.parameters import Parameters
from overfly.model.jobs.captures import BaselineBox
from overfly.model.jobs.job import Job, Outline
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.jobs.sources import Source
from overfly.model.operations.performance import Performance


class Output(Extensible, frozen=True, array_like=True, order=True, gc=False, cache_hash=True):
    """Identifies the output of one execution of a step. `attempt` is the plan revision that first scheduled it."""

    job: str
    step: str
    attempt: int
    era: Era = FIRST_ERA
    """The era in which the job was admitted, which tells it from any other that has had its key."""

    @property
    def job_id(self) -> JobId:
        return JobId(self.job, self.era)

    @property
    def replaces_another(self) -> bool:
        """Whether the step had an earlier attempt."""
        return self.attempt > first_revision(self.era)


class BookedPass(Extensible, frozen=True, gc=False):
    """A pass that is not in the standing contact plan, and that a plan has booked for its product."""

    satellite: str
    station: str
    start_s: float
    end_s: float
    added_s: float
    """The time by which ground control was to have decided on it. Word of a plan that is ready early comes sooner."""


class Hop(Extensible, frozen=True, array_like=True, gc=False):
    """One hop of a route: the receiving node, when the contact opens, and the time slot within that contact.

    A hop from one station to another goes over the line between them. A line is always open, so `opens_s` is `start_s`.
    """

    to: str
    opens_s: float
    start_s: float
    end_s: float
    booked_until_s: float = 0
    """If the contact is a booked pass, when that ends. The route is then all the word that its sender gets of it."""

    def booked_pass(self, sender: str, added_s: float) -> BookedPass | None:
        """Return the booked pass over which `sender` makes this hop, or None if it uses a standing contact."""
        if not self.booked_until_s:
            return None
        return BookedPass(sender, self.to, self.opens_s, self.booked_until_s, added_s)


Route = tuple[Hop, ...]
Point = tuple[float, float]
"""A latitude and a longitude."""


def hops_of(source: str, route: Route) -> Iterator[tuple[str, Hop]]:
    """Yield each hop of a route from `source`, with its sender."""
    return zip((source, *(hop.to for hop in route)), route, strict=False)


class Unread(Extensible, frozen=True):
    """A stored value of which no field is read any more. The codec keeps them all."""


class Target(Extensible, frozen=True, array_like=True, gc=False):
    lat: float
    lon: float
    until_s: float
    """The end of the access window. A capture that has not finished by then fails."""
    outline: Outline = ()
    baseline_s: float | None = None
    unused: tuple[tuple[float, ...], ...] = ()
    """Stored plans have something here and in `also_unused`, and a field's place is its name."""
    max_off_nadir_deg: float | None = None
    """The job's own limit. The access window allows for it, but only by the orbit that the plan was made for."""
    shared_aim: Point | None = None
    """Where the camera points, if the capture has joined an exposure that another job booked."""
    also_unused: Unread | None = None
    before_baseline: bool = False
    baseline_boxes: tuple[BaselineBox, ...] = ()

    @property
    def aim(self) -> Point:
        return self.shared_aim or (self.lat, self.lon)


class Task(Extensible, frozen=True, array_like=True, gc=False):
    """One step of a job, scheduled on a node at a time. A capture has a target, and a processing step inputs.

    The node is a satellite, or a station with processors. A `product` step has neither, and its node is a site.
    """

    output: Output
    op: str
    node: str
    start_s: float
    end_s: float
    size_mb: float
    issued_s: float
    """When this attempt was first commanded. A satellite that has restarted since then will not run it."""
    inputs: tuple[Output, ...] = ()
    target: Target | None = None
    parameters: Parameters = ()
    pixel_m: float | None = None

    @property
    def use(self) -> tuple[float, Point] | Output:
        """Identifies one use of the node's camera or processor. Only the captures of one exposure have the same."""
        return (self.start_s, self.target.aim) if self.target else self.output

    def is_rival_of(self, other: "Task") -> bool:
        """Return whether two tasks of one unit are of different jobs, and cannot be carried out together."""
        return self.output.job != other.output.job and (self.target is None or self.use != other.use)


class Transfer(Extensible, frozen=True, array_like=True, gc=False):
    """The planned sending of some pieces of an output along one route.

    The destination stores them, and the source keeps its own copy. Where the fleet has lines between stations, the
    route may end with a hop over one, and the source may be a station. No route leads from a station to a satellite.
    """

    output: Output
    pieces: tuple[int, ...]
    source: str
    route: Route
    needed_s: float
    """When the plan needs the pieces at their destination. A detour that arrives by then does not delay the job."""
    issued_s: float

    @property
    def destination(self) -> str:
        return self.route[-1].to

    @property
    def arrival_s(self) -> float:
        return self.route[-1].end_s

    def arrivals_s(self, fleet: Fleet) -> dict[str, float]:
        """Return when the pieces reach each address that keeps them: the destination, and any station on the way."""
        kept = (hop for hop in self.route if hop is self.route[-1] or fleet.is_station(hop.to))
        return {fleet.address(hop.to): hop.end_s for hop in kept}

    @property
    def booked_pass(self) -> BookedPass | None:
        """The booked pass by which the pieces reach the ground, if they use one."""
        sender = self.source
        for hop in self.route:
            if booked := hop.booked_pass(sender, self.issued_s):
                return booked
            sender = hop.to
        return None


class Copy(Extensible, frozen=True, array_like=True, gc=False):
    """Some pieces of an output that `node` holds from `ready_s` on.

    For pieces at a station, `node` is GROUND, unless the fleet has lines between stations and so tells them apart.
    """

    output: Output
    pieces: tuple[int, ...]
    node: str
    ready_s: float


class CommandRoute(Extensible, frozen=True, array_like=True, gc=False):
    """The way that a command takes to its satellite: the station that uplinks it, and the hops from there."""

    station: str
    route: Route


class Demand(Extensible, frozen=True, array_like=True):
    """What one job asked of the fleet: when and where, how much processor time, and the latency of its first plan."""

    at_s: int
    lat: float
    lon: float
    work_s: int
    latency_s: int
    is_urgent_and_queued: bool = False
    """Whether the job is urgent, and has to wait long for cameras even so."""
    is_ahead: bool = False
    """Whether the job starts long after it was planned."""


Aimed = tuple[str, int, Point]
"""An exposure's camera, its start and its exact aim: see `resources/exposures.py`."""


class Reservations(Extensible, frozen=True, array_like=True):
    """All of one job's reservations in the ledger, packed as bytes.

    `Ledger.describe` unpacks them. Empty bytes mean that the job has none.
    """

    owner: str
    packed: bytes = b""
    demand: Demand | None = None
    """Only a first plan has this. The ledger remembers it, for forecasting what later jobs will ask for."""
    aims: tuple[Aimed, ...] = ()


class FlightNote(Extensible, frozen=True, array_like=True):
    """How a step stands to its satellite's flight limits. It is only shown to people."""

    turn_deg: float | None = None
    """The turn before a capture, if the satellite had taken another shortly before."""
    battery_wh: float | None = None
    """The least that the battery holds when the step ends."""


class Plan(Extensible, frozen=True, dict=True):
    job: str
    revision: int
    tasks: tuple[Task, ...]
    """One task for every step except the downlink, in the job's order, including tasks that have already run."""
    transfers: tuple[Transfer, ...]
    command_routes: dict[str, CommandRoute]
    """The route for the command to each satellite whose tasks or transfers change in this revision."""
    protected: tuple[Output, ...]
    """The outputs, other than the product, that this plan stores on two nodes so that they survive a failure."""
    delivery_s: float
    """When the product's last piece reaches a station, or, if the plan has `sites`, the second of those."""
    reservations: Reservations
    copies: tuple[Copy, ...] = ()
    """Copies of data that remain from earlier revisions, and that are not made by `tasks` or `transfers`."""
    is_repaired: bool = False
    """Whether the job has left the plan that it was admitted with, because of a fault or a planned outage.

    Satellites may then hold more of its data, and for longer, than this plan says.
    """
    sites: tuple[str, ...] = ()
    """The sites to which `transfers` bring the product, and where it then belongs.

    It is empty if the fleet has no limit on the lines between stations, which then pass the product on by themselves.
    """
    uplink_s: float = 0
    """If the job begins hours ahead, the time until which its commands are held back: see `planning/uplink.py`."""

    flight: dict[str, FlightNote] = {}
    """What was expected for each step when it was placed, if the fleet has flight limits."""
    unrecalled: tuple[BookedPass, ...] = ()
    """Passes that earlier revisions booked, and that their satellites cannot be told in time to give up.

    They stay reserved and on their stations' schedules.
    """
    era: Era = FIRST_ERA
    fleet_version: int = FIRST_VERSION
    """The version of the fleet in which all of this was possible."""

    @property
    def job_id(self) -> JobId:
        return JobId(self.job, self.era)

    @property
    def is_first(self) -> bool:
        return self.revision == first_revision(self.era)

    @property
    def captured_s(self) -> float:
        """When the last of the captures ends, or 0 if there are none."""
        return max((task.end_s for task in self.tasks if task.target), default=0)

    def nodes(self) -> set[str]:
        """Return every node that the plan relies on."""
        nodes = {task.node for task in self.tasks} | {copy.node for copy in self.copies}
        nodes |= {way.station for way in self.command_routes.values()}
        nodes.update(hop.to for transfer in self.transfers for hop in transfer.route)
        nodes.update(hop.to for way in self.command_routes.values() for hop in way.route)
        return nodes - {GROUND}

    def hops(self) -> Iterator[tuple[str, Hop]]:
        """Yield each hop of every transfer and command, with its sender."""
        for transfer in self.transfers:
            yield from hops_of(transfer.source, transfer.route)
        for way in self.command_routes.values():
            yield from hops_of(way.station, way.route)

    def first_use_s(self, transfer: Transfer) -> float:
        """Return when any of a transfer's pieces is first read or sent on at its destination."""
        uses = self._uses.get((transfer.output, transfer.destination), ())
        times_s = (at_s for at_s, sent in uses if sent is None or not sent.isdisjoint(transfer.pieces))
        return min(times_s, default=math.inf)

    @cached_property
    def _uses(self) -> dict[tuple[Output, str], list[tuple[float, frozenset[int] | None]]]:
        """When each node sends some pieces of each output, or reads all of it."""
        uses: dict[tuple[Output, str], list[tuple[float, frozenset[int] | None]]] = {}
        for t in self.transfers:
            uses.setdefault((t.output, t.source), []).append((t.route[0].start_s, frozenset(t.pieces)))
        for task in self.tasks:
            for output in task.inputs:
                uses.setdefault((output, task.node), []).append((task.start_s, None))
        return uses

    def booked_passes(self) -> tuple[BookedPass, ...]:
        booking = (t for t in self.transfers for hop in t.route if hop.booked_until_s)
        return tuple(dict.fromkeys(filter(None, (transfer.booked_pass for transfer in booking))))

    def passes(self, fleet: Fleet) -> list[tuple[str, str, float]]:
        """Return the satellite, the station and the start of each pass that carries data or a command of the plan."""
        return sorted(
            {
                (hop.to, sender, hop.opens_s) if fleet.is_station(sender) else (sender, hop.to, hop.opens_s)
                for sender, hop in self.hops()
                if fleet.is_station(sender) != fleet.is_station(hop.to)
            }
        )

    def room_mb(self, fleet: Fleet) -> dict[str, int]:
        """Return how much data the plan makes on each satellite or sends there, in whole MB."""
        room_mb, artifacts = defaultdict[str, float](float), {}
        for task in self.tasks:
            room_mb[task.node] += task.size_mb
            artifacts[task.output.step] = fleet.artifact(task.size_mb)
        for transfer in self.transfers:
            for hop in transfer.route:
                room_mb[hop.to] += artifacts[transfer.output.step].size_of(len(transfer.pieces))
        return {node: math.ceil(size_mb) for node, size_mb in room_mb.items() if not fleet.is_station(node)}

    def spans(self, sent_s: float) -> dict[str, tuple[int, int]]:
        """Return the first and last time at which the plan relies on each node, in whole seconds.

        A satellite that has work must stay up from when its command is sent, since a restart loses that. So must a
        station from `sent_s`, when it is handed a command, until it has sent that up, and from the booking of a pass
        until that is over.
        A relay is needed from the opening of the contact that brings it something until it has passed that on.
        """
        sent_s = max(sent_s, self.uplink_s)
        uses = [(task.node, task.issued_s, task.end_s) for task in self.tasks]
        uses += [(copy.node, copy.ready_s, self.delivery_s) for copy in self.copies if copy.node != GROUND]
        uses += [(s.source, s.issued_s, s.route[0].end_s) for s in self.transfers]
        uses += [(way.station, sent_s, way.route[0].end_s) for way in self.command_routes.values()]
        uses += [(booked.station, booked.added_s, booked.end_s) for booked in self.booked_passes()]
        ways = [(s.source, s.route) for s in self.transfers]
        ways += [(command.station, command.route) for command in self.command_routes.values()]
        for sender, route in ways:
            for hop in route:
                uses += (sender, hop.opens_s, hop.end_s), (sender := hop.to, hop.opens_s, hop.end_s)
        firsts_s, lasts_s = dict[str, float](), dict[str, float]()
        for node, from_s, until_s in uses:
            if from_s < firsts_s.get(node, math.inf):
                firsts_s[node] = from_s
            if until_s > lasts_s.get(node, -math.inf):
                lasts_s[node] = until_s
        return {node: (math.floor(from_s), math.ceil(lasts_s[node])) for node, from_s in firsts_s.items()}


class PlanChange(Struct, frozen=True):
    """New plans for one or more jobs, which take effect together or not at all."""

    plan: Plan
    moved: tuple[Plan, ...] = ()
    """The new plans of the jobs that make way for `plan`."""

    @property
    def plans(self) -> tuple[Plan, ...]:
        return self.plan, *self.moved


class Progress(Extensible, frozen=True):
    """Ground control's estimate of how much of a plan has been carried out, and which of its parts will still work."""

    plan: Plan
    sound: frozenset[str]
    """The steps whose task has run, or will run as planned."""
    waiting: frozenset[str]
    """The steps that missed their inputs or their time slot, but that their satellite would still run.

    If a repair leaves such a step on that satellite with the same inputs, it keeps its attempt number, so it cannot run
    twice.
    """
    transfers: tuple[Transfer, ...]
    """The transfers that have arrived, or will arrive as planned."""
    copies: tuple[Copy, ...]
    """Every copy of the job's data that exists or can be expected, including those made by `sound` steps and
    `transfers`.
    """
    begun: frozenset[str] = frozenset()
    """The steps whose task is known to have started."""
    leftovers: tuple[Copy, ...] = ()
    """Reported copies of outputs that the plan no longer uses. They occupy storage until the job ends."""
    down_s: dict[str, float] = {}
    """The nodes that are down, and since when."""
    trail: tuple[tuple[Transfer, Copy], ...] = ()
    """The copies that relays keep for a while, each with the transfer that leaves it. They count as no second copy."""
    stored_mb: dict[str, float] = {}
    """The storage that the job takes on each satellite that has reported since the plan last used it."""
    oversize_mb: dict[str, float] = {}
    """The real size of each step's output that has turned out larger than declared. Another attempt would be too."""
    cut_short_s: dict[str, float] = {}
    """For each slow step that a battery has cut short, the least that it takes at a processor's usual speed."""
    fleet_version: int = FIRST_VERSION
    """The latest version of the fleet that this allows for."""
    leaving: frozenset[str] = frozenset()
    """Those of `down_s` that are only to be kept clear of. They are up, and follow their commands."""


class PackedProgress(Extensible, frozen=True):
    """A `Progress` on its way to a planner worker: see `packed.py`."""

    encoded: bytes
    delivery_s: float


class FlightState(Extensible, frozen=True):
    """What the satellites have done that bears on their turns and batteries: see `resources/flight.py`."""

    at_s: int
    depths_wh: bytes
    """How far each satellite's battery is below full at `at_s`, as an array."""
    captures: bytes
    """The reservations of the latest captures that have left the ledger, as an array."""
    unsure: tuple[str, ...] = ()
    """The satellites whose depths are only the worst that may be, since they have not reported after a restart."""
    depths_without_slack_wh: bytes | None = None
    """If `depths_wh` keeps slack for the restart of a host, what they would be without it."""
    restarted: frozenset[str] = frozenset()
    """The satellites that may only assume the charge that they report."""


Aim = Literal["deliver", "improve", "make_way"]
"""What a plan is wanted for, which decides how far the planner goes for it: see `planning/planner.py`.

- `deliver`: the job is new, or its plan is broken. The planner does all that it can.
- `improve`: its plan works. Every step that has not begun is planned again, in the hope of a sooner one.
- `make_way`: an urgent job has taken some of its slots. Satellites get longer notice of the change.
"""


class Movable(Message, frozen=True):
    """The first of an urgent job's two questions: which of these jobs are worth asking to make way?"""

    slack_s: dict[str, float]
    """How much later each may be delivered."""


class InTheWay(Message, frozen=True):
    """The second question, which has a request for each job that the first `Proposal` named. Only those may move."""

    requests: "tuple[PlanRequest, ...]"
    unaided_s: float
    """When that proposal would deliver without moving any job. It is infinite if it was a refusal."""
    is_choice: bool = False
    """Whether to seek the best bargain among these jobs, which takes several times as long as to move them."""


class LostPlan(Extensible, frozen=True):
    """What a search had chosen, whose plan could not be committed because of a conflict or because it came too late."""

    aggregator: str
    delivery_s: float

    @classmethod
    def of(cls, job: Job, plan: Plan) -> "LostPlan":
        return cls(next(task.node for task in plan.tasks if task.output.step == job.product), plan.delivery_s)


class PlanRequest(Extensible, frozen=True):
    """A job, the state of the fleet, and what the plan is for. How to search for it is the planner's own affair."""

    job: Job
    now_s: float
    """The earliest time at which the plan's commands can leave a station."""
    start_s: float
    due_s: float
    """The deadline.

    A first plan must deliver before it with a margin, and a repair as early as possible and by then.
    """
    avoid: frozenset[str] = frozenset()
    """The nodes that the plan must not rely on, because they seem to be down."""
    progress: Progress | None = None
    """The state of the job's current plan, if this request is for a repair. It is None for a first plan."""
    aim: Aim = "deliver"
    moves: "Movable | InTheWay | None" = None
    """The jobs that may make way for this one."""
    performance: Performance = Performance()
    """How steps and links have been seen to perform. The plan's times, sizes and margins follow from it."""
    flight: FlightState | None = None
    """This is given only for a fleet that has flight limits."""
    broken: frozenset[BrokenContact] = frozenset()
    """The contacts that have broken between nodes which the plan may use."""
    cloudy_s: dict[str, float] = {}
    """For each capture that has been too cloudy, when it was last taken."""
    era: Era = FIRST_ERA
    """The era in which a new job is being admitted. A repair keeps that of the plan which it replaces."""
    repair_share: float = 0
    """The share of each line's time that the plan must leave to the copies that replace lost products."""
    revision: int = 0
    """The new plan's revision, if it is made like a first plan but replaces one whose commands have not left."""
    regroup: "tuple[PlanRequest, ...] | None" = None
    """If this is given, the job and then these others are planned again from nothing: see `planning/waiting.py`."""
    lost: LostPlan | None = None
    """The plan of the last try at this request, which is mended if that costs the job little."""
    supposed: tuple[Reservations, ...] | None = None
    """Only a rehearsal has this: what some jobs are taken to hold, in place of what the ledger has for them."""
    ahead_s: float = 0
    """For a rehearsal: how far `now_s` lies in the future."""
    sources: dict[str, Source] = {}
    """The jobs whose products this one reads, by their keys."""
    repair_span_s: tuple[float, float] = (0, math.inf)
    """From when and until when the plan must leave `repair_share`."""
    packed: PackedProgress | None = None
    """It stands for `progress` in the sequencer."""
    heeds_outages: bool = True
    """Whether the plan must keep clear of announced outages. It always does of nodes that are leaving the fleet."""

    @property
    def is_repair(self) -> bool:
        return self.progress is not None or self.packed is not None

    @property
    def present_s(self) -> float:
        return self.now_s - self.ahead_s

    @property
    def uplink_s(self) -> float:
        """The earliest time for the plan's commands. If the old plan's are still held back, they leave with those."""
        return max(self.now_s, self.progress.plan.uplink_s if self.progress else 0)

    @property
    def to_beat_s(self) -> float:
        """When the job's plan delivers, if that works and a sooner one is sought. Otherwise any plan is a gain."""
        old = self.progress.plan if self.progress else self.packed
        return old.delivery_s if old and self.aim == "improve" else math.inf


class Proposal(Extensible, frozen=True):
    """A planner worker's answer to a request: a plan, which is not committed yet, or else a refusal."""

    plan: Plan | None = None
    refusal: Refusal | None = None
    moved: tuple[Plan, ...] = ()
    """The new plans of the jobs whose slots `plan` takes."""
    in_the_way: tuple[str, ...] = ()
    """Jobs that could make room for a better answer than this. The worker needs a request for each of them."""
    sketch: LostPlan | None = None
    """What that better answer was like, so that the next search can start from it."""

    @classmethod
    def of(cls, answer: Plan | Refusal) -> "Proposal":
        return cls(plan=answer) if isinstance(answer, Plan) else cls(refusal=answer)

    @property
    def answer(self) -> Plan | Refusal:
        answer = self.plan or self.refusal
        assert answer is not None
        return answer

    @property
    def delivery_s(self) -> float:
        """When the plan delivers, or infinity for a refusal."""
        return self.plan.delivery_s if self.plan else math.inf


NO_GAIN = Proposal(refusal=Refusal(Obstacle.NOTHING_SOONER))
