"""Drives one job controller by hand. Each method gives it one event, and returns its actions in a few words each."""

from collections.abc import Iterable

from msgspec.structs import replace

from overfly.ground.jobs import actions as act
from overfly.ground.jobs import events
from overfly.ground.jobs.controller import JobController
from overfly.ground.records.schema import LiveJob
from overfly.ground.uplink import Awaited
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import CommandRoute, Output, Plan
from overfly.model.jobs.refusals import Refusal
from overfly.model.messaging.messages import (
    EndJobs,
    Execute,
    NoteSightings,
    Release,
    SendSpares,
    SuspectCopies,
)
from tests.ground.one_job import (
    CAMERA,
    JOB,
    LEADER,
    MERGER,
    OTHER,
    PLAN,
    RELAY,
    SITE,
    STATION,
    Ground,
    uplink,
)

ROUND_TRIP_S = 200
RECORD = JobRecord("a", "accepted", "", "routine", start_s=0, due_s=10_800, expected_s=PLAN.delivery_s)
LIVE = LiveJob(
    JOB, PLAN, frozenset(PLAN.nodes()), revisions=(Revision(1, 0, 1020, "admitted"),), planned_by=LEADER
)
_ORDERS = {
    Execute: "command",
    EndJobs: "end",
    SendSpares: "spare",
    NoteSightings: "sightings",
    SuspectCopies: "loss",
    Release: "free",
}
_ROLES = {
    CAMERA: "camera",
    RELAY: "relay",
    MERGER: "merger",
    OTHER: "other",
    LEADER: "leader",
    SITE: "site",
    STATION: "station",
}


class Transcript(Ground):
    def __init__(self, record: JobRecord = RECORD, live: LiveJob = LIVE) -> None:
        super().__init__()
        self.controller = JobController(self.state, self, record, live)
        self.actions: list[act.Action] = []
        self.timer: act.SetTimer | None = None
        self.write: act.Action | None = None

    # It stands in for the command router too.

    def route(self, satellite: str, also_avoid: Iterable[str] = ()) -> CommandRoute:
        return uplink(satellite, self.clock.now_s)

    def awaited(self, satellite: str, way: CommandRoute) -> Awaited:
        return Awaited(self.clock.now_s + ROUND_TRIP_S, frozenset({way.station}))

    def on(self, event: events.Event) -> list[str]:
        self.actions = [
            action
            for given in self.controller.handle(event)
            for action in (given.actions if isinstance(given, act.IfStillLeading) else [given])
        ]
        self.timer = next((action for action in self.actions if isinstance(action, act.SetTimer)), self.timer)
        writes = (a for a in self.actions if isinstance(a, act.Save | act.SaveEnd | act.MarkLogged))
        self.write = next(writes, self.write)
        return [_in_words(action) for action in self.actions]

    def start(self) -> "Transcript":
        """Start the job, and have both satellites confirm their commands."""
        self.on(events.Started())
        self.at(50)
        self.hears(CAMERA)
        self.hears(MERGER)
        return self

    def hears(self, satellite: str, **report: object) -> list[str]:
        return self.on(events.Reported(*self.report(satellite, **report)))

    def loses(self, satellite: str) -> list[str]:
        self.goes_down(satellite)
        return self.on(events.NodeChanged(satellite))

    def regains(self, satellite: str) -> list[str]:
        self.state.detector.hear(satellite, 0, self.clock.now_s)
        return self.on(events.NodeChanged(satellite))

    def timer_fires(self) -> list[str]:
        self.at(self.timer.at_s)
        return self.on(events.TimerFired(self.timer.serial))

    def planned(self, outcome: Plan | Refusal | None) -> list[str]:
        return self.on(events.Planned(outcome))

    def saved(self) -> list[str]:
        """The write that the controller last asked for is done."""
        record, live = self.controller.record, self.controller.live
        match self.write:
            case act.Save():
                record, live = self.write.record, self.write.live or live
            case act.SaveEnd():
                record = self.write.history.record
        return self.on(events.Saved(record, live))


def recapture(revision: int, delay_s: float) -> Plan:
    """A repair in which OTHER takes the capture again and does the rest itself."""
    capture, product = Output("a", "cap", revision), Output("a", "change", revision)
    first, second = (
        replace(t, node=OTHER, start_s=t.start_s + delay_s, end_s=t.end_s + delay_s) for t in PLAN.tasks
    )
    route = tuple(
        replace(h, start_s=h.start_s + delay_s, end_s=h.end_s + delay_s) for h in PLAN.transfers[1].route
    )
    down = replace(PLAN.transfers[1], output=product, source=OTHER, route=route, needed_s=1080 + delay_s)
    tasks = replace(first, output=capture), replace(second, output=product, inputs=(capture,))
    return replace(
        PLAN,
        revision=revision,
        is_repaired=True,
        tasks=tasks,
        transfers=(down,),
        command_routes={OTHER: uplink(OTHER, 0)},
        protected=(),
        delivery_s=1020 + delay_s,
    )


def _in_words(action: act.Action) -> str:
    match action:
        case act.Log():
            return f"log {action.event.tag()}"
        case act.LogFailure(failure=failure):
            about = ", ".join(sorted(_ROLES.get(node, node) for node in failure.about))
            return f"failure {failure.tag()}: {about}"
        case act.SendToSatellite(satellite, telecommand) | act.Notify(satellite, telecommand):
            return f"{_ORDERS[type(telecommand)]} to {_ROLES[satellite]}"
        case act.SendToStation():
            return f"{type(action.message).__name__.lower()} to {_ROLES[action.station]}"
        case act.SetTimer():
            return f"timer {action.at_s:.0f}"
        case act.RequestPlan():
            return f"plan {action.cause}"
        case act.Save():
            return (
                f"save revision {action.live.plan.revision}"
                if action.live
                else f"save {action.record.status}"
            )
        case act.SaveEnd():
            return f"save {action.history.record.status}"
    return {
        act.AnswerCancellations: "answer",
        act.ExtendStorage: "extend storage",
        act.WithdrawRequest: "withdraw request",
        act.MarkLogged: "mark logged",
        act.Close: "close",
        act.DoubtCopies: "doubt copies",
    }[type(action)]
