"""One job with a hand-made plan, and a ground control around it whose clock the test moves.

| time | what the plan says |
|---|---|
| 100 to 115 | CAMERA captures `cap`, which has two pieces |
| 200 to 220 | CAMERA sends them to RELAY |
| 300 to 320 | RELAY sends them to MERGER |
| 400 to 450 | MERGER runs `change`, whose output is the product |
| 1000 to 1020 | MERGER sends the product down to STATION |
"""

from dataclasses import dataclass

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Arrival, Heartbeat, StationReport
from overfly.ground.term import Term
from overfly.model.jobs.job import Delivery, Job, Step
from overfly.model.jobs.plan import CommandRoute, Hop, Output, Plan, Reservations, Target, Task, Transfer
from overfly.model.messaging.messages import Holding, MissedContact, Report, Run, Telemetry
from tests.fleets import small

FLEET = replace(small(), settings=replace(small().settings, piece_mb=250))
CONTACTS = ContactPlan(FLEET)
CAMERA, RELAY, MERGER, WITNESS, OTHER = FLEET.names[:5]
LEADER, SITE, STATION = FLEET.sites[:3]

JOB = Job(
    "a",
    (
        Step("cap", "capture", size_mb=500),
        Step("change", "change", ("cap",)),
        Step("out", "downlink", ("change",)),
    ),
)
CAPTURE, PRODUCT = Output("a", "cap", 1), Output("a", "change", 1)
DELIVERY = Delivery("change", {"cap": 1, "change": 1}, sha256="ab", size_mb=100)


def uplink(satellite: str, at_s: float) -> CommandRoute:
    return CommandRoute(STATION, (Hop(satellite, at_s, at_s, at_s + 10),))


PLAN = Plan(
    job="a",
    revision=1,
    tasks=(
        Task(CAPTURE, "capture", CAMERA, 100, 115, 500, issued_s=0, target=Target(0, 0, 160)),
        Task(PRODUCT, "change", MERGER, 400, 450, 100, issued_s=0, inputs=(CAPTURE,)),
    ),
    transfers=(
        Transfer(CAPTURE, (0, 1), CAMERA, (Hop(RELAY, 190, 200, 220), Hop(MERGER, 290, 300, 320)), 400, 0),
        Transfer(PRODUCT, (0,), MERGER, (Hop(STATION, 990, 1000, 1020),), 1080, 0),
    ),
    command_routes={CAMERA: uplink(CAMERA, 0), MERGER: uplink(MERGER, 0)},
    protected=(CAPTURE,),
    delivery_s=1020,
    reservations=Reservations("a"),
)


@dataclass
class HandClock:
    now_s: float = 0
    name: str = LEADER
    speed: float = 10
    frozen_s: float = 0
    is_in_cluster: bool = False

    def now(self) -> float:
        return self.now_s

    def wall_s(self) -> float:
        return self.now_s / self.speed


class Ground:
    def __init__(self) -> None:
        self.clock = HandClock()
        self.state = FleetState(self.clock, FLEET, CONTACTS, Membership(self.clock, FLEET), Term(since_s=0))
        self.at(0)

    def at(self, time_s: float) -> None:
        """Move the clock. Every station has just sent its heartbeat."""
        self.clock.now_s = self.state.term.confirmed_s = time_s
        for station in FLEET.stations:
            self.state.membership.hear(Heartbeat(station.name, 0, time_s))

    def goes_down(self, satellite: str) -> None:
        """Two neighbours miss their contacts with it."""
        for witness in (WITNESS, OTHER):
            self.state.detector.suspect(witness, MissedContact(satellite, self.clock.now_s))

    def report(
        self, satellite: str, *, ran: tuple[Run, ...] = (), holds: tuple[Holding, ...] = (), **more: object
    ) -> tuple[Telemetry, Report]:
        report = replace(
            Report("a", 1, True, holds, ran, saved=(), dropped=(), detours=(), errors=()), **more
        )
        return Telemetry(
            satellite, self.state.detector.boot_s(satellite), self.clock.now_s, (report,), ()
        ), report

    def received(self, station: str, whole: Delivery | None = None) -> StationReport:
        """The station has the product's one piece. A site that has summed it says so with `whole`."""
        return StationReport(station, "a", self.clock.now_s, (Arrival(PRODUCT, (0,), 1, whole),))
