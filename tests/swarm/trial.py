"""One simulated run whose faults can be chosen while it goes, and which is checked at the end.

A trial is stricter than `overfly simulate`. It goes on until every fault has ended and no node has any state about
any job, and it fails if that never happens.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from operator import methodcaller
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from overfly.audit.check import check
from overfly.audit.events import read_calls
from overfly.ground.records.schema import LEADER, LIVE, decode_live
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.runs.record import FAULTS
from overfly.simulation.noise import Noise
from overfly.simulation.run import STRIDE_S, Simulation
from overfly.simulation.shards import SimulatedShard
from overfly.simulation.terrestrial import Cut
from overfly.simulation.timeline import NOMINAL_SPEED
from overfly.workloads.faults import STRIKES, Fault, write_faults
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, write_workload
from tests.new_orbits import Shift, write_changing_fleet
from tests.swarm.fleets import contacts_of, text_of
from tests.swarm.invariants import Invariants, excess_repairs, leftovers

SETTLING_S = 14 * 3600
"""The time allowed after the last job and fault: the longest deadline, the six hours after it, and a margin."""

Event = dict[str, Any]


def is_move(event: Event) -> bool:
    """Tell whether the event says that a job has made way for an urgent one, for which nobody is to blame."""
    return event["event"] == "replanned" and event["cause"] == "moved" and not event["about"]


def is_cloudy(event: Event) -> bool:
    return event["event"] == "failure" and event["kind"] == "cloudy"


def is_split_wrongly(record: JobRecord) -> bool:
    if record.spent_s is None or record.ended_s is None:
        return False
    parts_s, wait_s = record.spent_s.values(), max(0, record.ended_s - record.start_s)
    return min(parts_s) < 0 or not math.isclose(sum(parts_s), wait_s)


def raise_internal_error(event: Event) -> None:
    """A leader outlives an exception about one job. A test must not."""
    if event.get("kind") == "internal_error" and event["event"] == "failure":
        raise AssertionError(event["detail"])


def without_cloud(events: Iterable[Event]) -> Iterator[Event]:
    """Yield the events that are not only about jobs which have had a cloudy capture by then."""
    clouded: set[str] = set()
    for event in events:
        clouded.update(event["jobs"] if is_cloudy(event) else ())
        if not ((jobs := event.get("jobs", [event.get("job")])) and clouded.issuperset(jobs)):
            yield event


def without_announced_outages(events: Iterable[Event], first_s: float) -> Iterator[Event]:
    """Leave out the plans that keep clear of an announced outage, and those that improve on such a plan."""
    avoided: dict[str, list[str]] = {}
    for event in events:
        if event.get("cause") == "outage" and event["t"] >= first_s:
            avoided[event["job"]] = event["about"]
        elif event.get("cause") != "improved" or event["about"] != avoided.get(event["job"]):
            yield event


def without_denials(events: Sequence[Event], first_s: float) -> Iterator[Event]:
    """Yield the events before the first denial, and those about some job that had no denied pass."""
    touched = {job for event in events if event.get("kind") == "pass_denied" for job in event["jobs"]}
    return (e for e in events if e["t"] < first_s or not touched.issuperset(e.get("jobs", [e.get("job")])))


def without_new_orbits(events: Sequence[Event], shifts: Sequence[Shift]) -> Iterator[Event]:
    """Yield the events before the first new orbit, and those about some job from which none has taken anything.

    Leave out the plans that were made to drain a node.
    """
    touched = {job for event in events if event.get("kind") == "orbit_changed" for job in event["jobs"]}
    first_s, leaving = shifts[0].at_s, {node for shift in shifts for node in shift.leaving}
    return (
        event
        for event in events
        if event["t"] < first_s or not touched.issuperset(event.get("jobs", [event.get("job")]))
        if not (event.get("cause") == "outage" and event["about"] and leaving.issuperset(event["about"]))
    )


@dataclass
class Outcome:
    problems: list[str]
    figures: dict[str, float | None]


class Trial:
    ground_key: bytes | None = None
    """A scenario has no keys, so that it can make up commands."""

    def __init__(
        self,
        folder: Path,
        shape: str,
        workload: Sequence[Submission],
        seed: int = 0,
        noise: Noise | None = None,
        policy: str = "",
        variation: Variation = EXACT,
        weather: str = "",
        speed: float = NOMINAL_SPEED,
        planning_delay_s: Callable[[PlanRequest], float] = lambda _: 0,
        shifts: Sequence[Shift] = (),
    ) -> None:
        """Start a run on one of the swarm's fleets. `policy` and `weather` have lines for those tables of its file."""
        folder.mkdir(parents=True, exist_ok=True)
        scenario = Scenario(
            folder / "fleet.toml", folder / "workload.jsonl", folder / FAULTS, folder / "record"
        )
        write_faults(folder / FAULTS, (), variation)
        tables = (policy and f"\n[policy]\n{policy}\n") + (weather and f"\n[weather]\n{weather}\n")
        scenario.fleet_path.write_text(text_of(shape) + tables)
        if shifts:
            _, changes_path = write_changing_fleet(folder, text_of(shape) + tables, shifts)
            scenario = replace(scenario, changes_path=changes_path)
        self._shifts = shifts
        write_workload(scenario.workload_path, workload)
        self._simulation = Simulation(scenario, seed, noise, None if shifts else contacts_of(shape), speed)
        self.world = self._simulation.world
        self.world.planning_delay_s, self.world.ground_key = planning_delay_s, self.ground_key
        self.faults: list[Fault] = []
        self.offer: Callable[[Fault], None] | None = None
        """A nemesis sets this. It injects a fault if that, with its own faults, is within what the promises cover."""
        self.events: list[Event] = []
        self.other_faults_s: list[float] = []
        """When faults struck that a record has no line for."""
        self.announced_s: list[float] = []
        """When outages were announced. Those are no faults, but jobs may get new plans for them."""
        self.store_outages: list[tuple[float, float]] = []
        """From when until when the object store is down."""
        self.listeners: list[Callable[[Event], None]] = [raise_internal_error]
        self.busy_until_s = max(workload[-1].at_s, noise.until_s if noise else 0, *(s.from_s for s in shifts))
        """No job comes and no fault ends after this."""
        self._invariants = Invariants(self.world)
        self._write = self.world.events.write
        self.world.events.write = self._on_event
        self.prepare()
        self._simulation.start()

    def prepare(self) -> None:
        """A subclass changes the world here, before its nodes start."""

    @property
    def now_s(self) -> float:
        return self.world.timeline.now_s

    def inject(self, fault: Fault) -> None:
        self.faults.append(fault)
        self.busy_until_s = max(self.busy_until_s, fault.at + (fault.for_s or 0))
        self._simulation.injector.add(fault)

    def disturb(self, kind: str, nodes: Sequence[str], for_s: float = 0) -> None:
        """Record a fault that the test causes by itself: `noise`, a `lag` or a struck `shard`."""
        self.world.note_disturbance(kind, nodes, for_s)

    def strike_shard(self, shard: SimulatedShard, for_s: float | None = None) -> None:
        """Freeze a shard for so long, or else kill it."""
        self.disturb("shard", [shard.name], for_s or 0)
        self.busy_until_s = max(self.busy_until_s, self.now_s + (for_s or 0))
        if for_s is None:
            shard.kill()
        else:
            shard.freeze(for_s)

    def strand_shard(self, shard: SimulatedShard, frozen_s: float = 0) -> None:
        """Have a shard replaced without its knowing. It goes on sending to the stations, if so after a freeze."""
        self.disturb("shard", [shard.name], frozen_s)
        self.busy_until_s = max(self.busy_until_s, self.now_s + frozen_s)
        shard.stream.break_unnoticed()
        if frozen_s:
            shard.freeze(frozen_s)

    def cut_shard_from(self, shard: SimulatedShard, stations: Sequence[str], for_s: float) -> None:
        """Cut the streams between a shard and some stations, which still reach its site and the leader."""
        self.disturb("shard", [shard.name], for_s)
        self.busy_until_s = max(self.busy_until_s, self.now_s + for_s)
        shard.stations.cut_off.update(stations)
        self.world.timeline.after(for_s, lambda: shard.stations.cut_off.difference_update(stations))

    def lag(self, station: str, for_s: float) -> None:
        """Hold up a station's loop, as too much work would."""
        self.busy_until_s = max(self.busy_until_s, self.now_s) + for_s
        (machine := self.world.machines[station]).stay_busy(for_s)
        self.world.note_disturbance("lag", [station], machine._busy_until_s - self.now_s, stops_loop=True)
        if station == self.leader():
            self._invariants.held_up_until_s = machine._busy_until_s

    def cut(self, side: Sequence[str], cut: Cut, for_s: float) -> None:
        """Cut some of the links between the stations of `side` and the others.

        A fault file has no such fault, so it is recorded as a partition whose events name these links.
        """
        fault, world = Fault(self.now_s, "isolate", nodes=tuple(side), for_s=for_s), self.world
        extent = {"links": sorted(cut.links), "spares_records": cut.spares_records}

        def change(phase: str, apply: Callable[[Cut], None]) -> None:
            self._on_event(self.now_s, side[0], "fault", fault.line() | extent | {"phase": phase})
            apply(cut)
            world.cluster.settle()

        self.faults.append(fault)
        self.busy_until_s = max(self.busy_until_s, fault.at + for_s)
        change("begin", world.terrestrial.cuts.append)
        world.timeline.after(for_s, lambda: change("end", world.terrestrial.cuts.remove))

    def is_free(self, node: str) -> bool:
        """Tell whether the node has no fault now or later. Faults on one node may not overlap."""
        return self.world.fleet.joined.get(node, -1) < self.now_s and all(
            fault.at + (math.inf if fault.for_s is None else fault.for_s) < self.now_s
            for fault in self.faults
            if fault.node == node and fault.kind not in STRIKES
        )

    def run(self, seconds: float) -> None:
        end_s = self.now_s + seconds
        while self.now_s < end_s:
            self.world.timeline.run_until(min(end_s, self.now_s + STRIDE_S))
            self._invariants.watch()

    def judge(self) -> Outcome:
        """Play to the end, and return the broken invariants and promises."""
        while self.now_s < self.busy_until_s + SETTLING_S and not self._is_quiet():
            self.run(STRIDE_S)
            self._give_up_lost_nodes()
        problems = [
            *self._invariants.broken.values(),
            *(f"settling: {left}" for left in leftovers(self.world, self.faults)),
        ]
        if not self._simulation.analysts.settled:
            problems.append("settling: a client is still waiting")
        self._simulation.finish()
        folder = self._simulation.record.folder
        write_faults(folder / FAULTS, sorted(self.faults, key=lambda fault: fault.at), self.world.variation)
        verdict = check(folder)
        problems += map(str, verdict.violations)
        alarms = (e for e in self.events if e.get("kind") in ("product_lost", "archive_lost"))
        problems += [f"alarm: within the promises, {event}" for event in alarms]
        problems += [
            f"split: the parts are not the wait of {r}" for r in self.records() if is_split_wrongly(r)
        ]
        denied_s = [event["t"] for event in self.events if event["event"] == "passes_denied"]
        # Variation counts as one fault, which holds from the start.
        begun_s = [fault.at for fault in self.faults] + [0.0] * (self.world.variation != EXACT)
        begun_s += [event["t"] for event in self.events if event["event"] == "disturbance"]
        begun_s += self.other_faults_s
        if causes_s := begun_s + [shift.at_s for shift in self._shifts] + denied_s + self.announced_s:
            problems += [f"repairs: {excess}" for excess in excess_repairs(self.events, causes_s)]
        if not begun_s:
            failures = (e for e in self.own_events() if e["event"] in ("failure", "replanned", "failed"))
            # A shard that a trial has made slow must say so. That may still set no job back.
            failures = (event for event in failures if not event.get("in_shard"))
            announced_s = min(self.announced_s, default=math.inf)
            failures = without_announced_outages(failures, announced_s)
            failures = without_denials(list(failures), denied_s[0]) if denied_s else failures
            failures = without_new_orbits(list(failures), self._shifts) if self._shifts else failures
            problems += [
                f"calm: with no fault, {event}" for event in without_cloud(failures) if not is_move(event)
            ]
        return Outcome(
            problems,
            verdict.figures
            | {"moved": sum(map(is_move, self.events)), "cloudy": sum(map(is_cloudy, self.events))}
            | {"shared": sum("aim" in event for event in self.events)},
        )

    def own_events(self) -> list[Event]:
        """Return the events that no other job's fate explains."""
        return self.events

    def _give_up_lost_nodes(self) -> None:
        """Give up each leaving node that is gone for good, as its operator must, once the last fault has come."""
        if not self._shifts or self.now_s <= self.busy_until_s:
            return
        gone = {it.node for it in self.faults if it.for_s is None and it.kind not in STRIKES}
        for version in self.world.machines[site := self.leader()].core.almanac.versions:
            if version.is_unsettled and (
                lost := gone.intersection(version.nodes.leaving) - {*version.given_up}
            ):
                ask = methodcaller("change_orbits", FleetVersion.of(0, 0, 0, ()), give_up=tuple(sorted(lost)))
                self.world._ask(site, lambda core, *_, ask=ask: ask(core.operators))

    # What the records say just now

    def leader(self) -> str:
        entry = self.world.cluster.get(LEADER)
        return entry.value.decode() if entry else self.world.fleet.sites[0]

    def shards(self) -> list[SimulatedShard]:
        leader = self.world.machines[self.leader()].core.leader
        owners = leader.sequencer.shards if leader else ()
        found = (self.world.machines[owner.seat.site].shards.running.get(owner.seat) for owner in owners)
        return list(filter(None, found))

    def records(self) -> list[JobRecord]:
        """Return the latest record of every job, archived or not."""
        return list(self._invariants.records.values())

    def record(self, key: str) -> JobRecord:
        return self._invariants.records[key]

    def plan(self, key: str) -> Plan:
        return decode_live(self.world.cluster.get(LIVE + key).value).plan

    def commands_due_s(self) -> dict[tuple[str, str], float]:
        """Return a table that fills as plans are booked: when each job's command is due at each satellite."""
        due_s: dict[tuple[str, str], float] = {}

        def note_routes(event: Event) -> None:
            if event["event"] == "booked":
                routes = self.plan(event["job"]).command_routes
                due_s.update(((event["job"], node), way.route[-1].end_s) for node, way in routes.items())

        self.listeners.append(note_routes)
        return due_s

    def _is_quiet(self) -> bool:
        return (
            self.now_s > self.busy_until_s
            and self._simulation.settled
            and not any(leftovers(self.world, self.faults))
        )

    def _on_event(self, t: float, node: str, event: str, fields: Mapping[str, object]) -> None:
        self._write(t, node, event, fields)
        self.events.append({"t": t, "node": node, "event": event, **fields})
        if fields.get("kind") == "admission_held_up" and event == "failure":
            # The outage may have put the job's start off until the next morning.
            starts_s = (self.record(key).start_s for key in self.events[-1]["jobs"])
            self.busy_until_s = max(self.busy_until_s, *starts_s)
        for listener in self.listeners:
            listener(self.events[-1])


class SignedTrial(Trial):
    """Its nodes have keys as real ones do, and so keep the rules against replays."""

    ground_key = bytes(range(32))

    def judge(self) -> Outcome:
        """A seed has no other clients, so it is held to what the check no longer can: somebody asked for each job."""
        outcome, folder = super().judge(), self._simulation.record.folder
        asked = {call.key for path in folder.glob("*history.jsonl") for call in read_calls(path)}
        asked.update(event["job"] for event in self.events if event["event"] == "desk_asks")
        unasked = {event["job"] for event in self.events if event["event"] == "booked"} - asked
        problems = [f"clients: job {key} was booked, but nobody asked for it" for key in sorted(unasked)]
        return Outcome(outcome.problems + problems, outcome.figures)
