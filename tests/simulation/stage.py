"""The words that scenarios are written in. They aim by the plan and by events, never by a satellite's name."""

from collections.abc import Sequence
from pathlib import Path

from overfly.dtn.signatures import Signer
from overfly.ground.leader import Leader
from overfly.ground.network.messages import Downlinked, StationReport
from overfly.ground.shard.shard import Shard
from overfly.ground.station import StationCore
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.jobs.job import Answer
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import Telemetry
from overfly.model.operations.incident import MAX_LISTED, Incident
from overfly.runs.calls import Call
from overfly.workloads.faults import Fault, Kind
from overfly.workloads.workload import Submission
from tests.new_orbits import Shift
from tests.swarm.jobs import Json
from tests.swarm.trial import Event, Outcome, Trial

SUBMITTED_S = 200
PATIENCE_S = 6 * 3600
STEP_S = 0.05


def job(key: str, *steps: tuple[str, ...], size_mb: float = 1200, lon: float = -140, **more: object) -> Json:
    """Each step is its id, its op and its inputs. The last one's output goes down."""
    capture = {"lat": -20, "lon": lon, "size_mb": size_mb}
    listed = [
        {"id": name, "op": op, **(capture if op == "capture" else {"inputs": inputs})}
        for name, op, *inputs in (*steps, ("out", "downlink", steps[-1][0]))
    ]
    return {"key": key, "steps": listed, **more}


def chain(key: str = "a", **more: object) -> Json:
    return job(
        key, ("cap", "capture"), ("mask", "cloud_mask", "cap"), ("ortho", "orthorectify", "mask"), **more
    )


def diamond(key: str = "a") -> Json:
    sides = ("left", "cloud_mask", "cap"), ("right", "orthorectify", "cap")
    return job(key, ("cap", "capture"), *sides, ("join", "mosaic", "left", "right"))


def slow_join() -> Json:
    """Its first capture waits long for the second."""
    waits = job("a", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"))
    waits["steps"][1] |= {"lat": 5, "lon": 160, "min_sun_elevation_deg": 60}
    return waits | {"deadline_s": 30000}


def early_and_late_capture(until: str) -> Json:
    """The first capture can be taken only `until` that time of day, and then waits for the second for hours."""
    waits = job("a", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), size_mb=200)
    waits["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", f"2027-01-04T{until}:00Z"]}
    waits["steps"][1] |= {"lon": 40, "window": ["2027-01-04T07:00:00Z", "2027-01-04T09:00:00Z"]}
    return waits | {"deadline_s": 12 * 3600}


class Stage(Trial):
    def __init__(
        self,
        folder: Path,
        *jobs: Json,
        shape: str = "five-sites",
        gap_s: float = 0,
        policy: str = "",
        variation: Variation = EXACT,
        weather: str = "",
        shifts: Sequence[Shift] = (),
    ) -> None:
        super().__init__(
            folder,
            shape,
            [Submission(SUBMITTED_S + i * gap_s, job) for i, job in enumerate(jobs)],
            policy=policy,
            variation=variation,
            weather=weather,
            shifts=shifts,
        )

    def all(self, event: str, **fields: object) -> list[Event]:
        return [e for e in self.events if e["event"] == event and fields.items() <= e.items()]

    def until(self, event: str, **fields: object) -> Event:
        """Play until this is next logged."""
        end_s, wanted = self.now_s + PATIENCE_S, {"event": event, **fields}
        heard = len(self.events)
        while self.now_s < end_s:
            self.world.timeline.run_until(self.now_s + STEP_S)
            while heard < len(self.events):
                heard += 1
                if wanted.items() <= self.events[heard - 1].items():
                    return self.events[heard - 1]
        raise AssertionError(f"{wanted} never happened")

    def strike(self, kind: Kind, *nodes: str, for_s: float | None = None) -> None:
        for node in nodes:
            self.inject(Fault(self.now_s, kind, node, for_s=for_s))

    def isolate(self, *stations: str, for_s: float) -> None:
        self.inject(Fault(self.now_s, "isolate", nodes=stations, for_s=for_s))

    def ask(self, site: str, kind: str, key: str, job: Json | None = None) -> Answer | None:
        """A call of the test's own, which is not in the clients' history."""
        answer = self.world.call(site, Call(kind, key, job))
        while not answer.done:
            self.world.timeline.run_until(self.now_s + STEP_S)
        return answer.result()

    @property
    def ground_control(self) -> Leader:
        return self.world.machines[self.leader()].core.leader

    @property
    def shard(self) -> Shard:
        """The leader's only shard."""
        (only,) = self.shards()
        return only.core

    @property
    def submissions(self) -> dict[str, object]:
        """The leader's open submissions, by key."""
        return self.ground_control.sequencer.submissions.open

    def incidents(self) -> tuple[Incident, ...]:
        """What the leader would show an operator."""
        return self.ground_control.sequencer.incidents.listed(MAX_LISTED).incidents

    def downlink(self, telemetry: Telemetry) -> None:
        """Hand the leader telemetry that the test has made up."""
        signer = Signer(self.world.machines[telemetry.node], on_ground=False)
        self.ground_control.handle(Downlinked(signer.sign(telemetry.node, telemetry)))

    @property
    def plain_station(self) -> StationCore:
        fleet = self.world.fleet
        return self.world.machines[next(it.name for it in fleet.stations if it.name not in fleet.sites)].core

    def downlink_at_a_station(self, telemetry: Telemetry) -> bytes:
        """Have telemetry that the test has made up come down at a plain station. Return its signed body."""
        body = Signer(self.world.machines[telemetry.node], on_ground=False).sign(telemetry.node, telemetry)
        self.plain_station.read_control_bundle(body)
        return body

    def report(self, report: StationReport) -> None:
        """Hand the leader a report that the test has made up. Its station says the same whenever it is asked."""
        self.world.machines[report.station].core._report_on = lambda _: report
        self.ground_control.handle(report)

    def holders(self, key: str, step: str) -> set[str]:
        """The living nodes that have pieces of that step's output, other than in a relay's trail."""
        return {
            name
            for name, machine in self.world.machines.items()
            if machine.alive
            for held in machine.core.store.of_job(key)
            if held.piece.output.step == step and (held.resting or held.source_routes)
        }

    def holders_by_piece(self, output: Output, count: int) -> list[set[str]]:
        """The living nodes that have each of the `count` pieces of `output`, in a relay's trail or otherwise."""
        stores = {name: machine.core.store for name, machine in self.world.machines.items() if machine.alive}
        return [{name for name, store in stores.items() if i in store.pieces(output)} for i in range(count)]

    def keeps_every_promise(self) -> Outcome:
        outcome = self.judge()
        assert outcome.problems == []
        return outcome
