"""Implements `overfly simulate`, which runs a workload against a whole fleet on virtual time."""

import gc
import math
import resource
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from overfly.contacts.plan import ContactPlan
from overfly.ground.workers import shards_wanted, workers_wanted
from overfly.imaging.imager import check_ops
from overfly.imaging.registry import not_installed
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet, with_files_copied
from overfly.model.future import spawn
from overfly.planning.warm_up import warm_up
from overfly.processes.parallel import usable_cores
from overfly.processes.usage import Usage, used_memory_mb
from overfly.processes.worker import Worker
from overfly.runs.analysts import Analysts
from overfly.runs.operator import Operator
from overfly.runs.record import Record
from overfly.runs.summary import Summary
from overfly.simulation.costs import Costs
from overfly.simulation.injector import Injector
from overfly.simulation.noise import Noise
from overfly.simulation.partitions import Partitions, ShardLogs, shard_count
from overfly.simulation.replicas import ForkedReplicas
from overfly.simulation.stepped_shards import SteppedShard
from overfly.simulation.timeline import NOMINAL_SPEED
from overfly.simulation.world import World
from overfly.workloads.changes import changes_to_play, versions_of
from overfly.workloads.faults import read_faults, read_variation
from overfly.workloads.scenario import RunStatus, Scenario
from overfly.workloads.workload import MAX_TAIL_S, read_workload, run_limit_s

STRIDE_S = 120
CONTACTS_AHEAD_S = 4 * 3600
"""A background process precomputes contacts up to this long after the last job's start. Most runs end before then."""
MAX_PARTITIONS = 12
MIN_PLANNERS, MAX_PLANNERS = 6, 10
"""With `MAX_PARTITIONS` satellite processes and this many planners, more of either would not speed up a run.

The one process that simulates the ground stations is then the bottleneck.
"""
MIN_SHARDS = 8
"""The satellites get processes of their own only if they form at least this many shards (see `partitions.py`).

A smaller fleet has too little work in each tick to repay the cost of synchronizing processes.
"""
SPINS = 20_000
STEPPED_FROM_SATELLITES = 1000
"""From this size on, ground control's shards can have processes of their own: see `stepped_shards.py`."""


class Processes(NamedTuple):
    """How many processes a simulation forks for planning and for satellites. By default it forks none."""

    planners: int = 0
    partitions: int = 0
    spins: int = 0
    """How often a process polls the barrier before it sleeps. Polling helps only if every process has its own core."""
    forks_shards: bool = False
    """Whether ground control's shards get processes, if the fleet is large enough."""

    @classmethod
    def fitting(cls, fleet: Fleet, cores: int) -> "Processes":
        """Return the numbers of processes that are expected to simulate `fleet` fastest on `cores` cores."""
        if cores == 1:
            return cls()
        if (shards := shard_count(fleet)) < MIN_SHARDS:
            return cls(min(cores - 1, workers_wanted(fleet)))
        shards_each = math.ceil(shards / min(MAX_PARTITIONS, cores // 2))
        planners, partitions = (
            min(cores - 1, max(cores // 3, MIN_PLANNERS), MAX_PLANNERS),
            math.ceil(shards / shards_each),
        )
        others = planners + partitions + (shards_wanted(fleet) if _has_stepped_shards(fleet) else 0)
        return cls(planners, partitions, SPINS if cores > others else 0, forks_shards=True)


def _has_stepped_shards(fleet: Fleet) -> bool:
    return len(fleet.satellites) >= STEPPED_FROM_SATELLITES


def simulate(
    scenario: Scenario,
    seed: int,
    on_status: Callable[[RunStatus], None] = lambda _: None,
    cores: int | None = None,
    speed: float | None = None,
) -> Summary:
    """Simulate `scenario` to its end, write its record, and return its summary.

    `on_status` is called periodically with the progress. `cores` limits the cores used, and defaults to all of them. It
    affects only how long the simulation takes, not what happens in it. With a `speed`, ground control's work has its
    `Costs`, as in a cluster whose clock runs that fast and cannot be slowed.
    """
    with TemporaryDirectory(prefix="overfly-") as cache, infrequent_gc():
        contacts = ContactPlan(load_fleet(scenario.fleet_path), Path(cache))
        simulation = Simulation(scenario, seed, contacts=contacts, speed=speed or NOMINAL_SPEED)
        if speed:
            simulation.world.costs, simulation.world.stream_delay_wall_s = Costs(), lambda: 0
        timeline = simulation.world.timeline
        with closing(simulation):
            simulation.start(
                Processes.fitting(simulation.world.fleet, min(cores or sys.maxsize, usable_cores()))
            )
            while timeline.now_s < simulation.limit_s and not simulation.settled:
                simulation.run(STRIDE_S)
                on_status(RunStatus(timeline.now_s, simulation.analysts.tally))
            return simulation.finish()


def _plan_contacts(contacts: ContactPlan, until_s: float) -> None:
    """Compute the contacts up to `until_s` into the on-disk cache, from which the other processes then read them."""
    at_s = 0.0
    while at_s < until_s:
        at_s = contacts.near(at_s).renew_s


class Simulation:
    """One simulated run, which the caller advances step by step.

    Simulations of the same fleet can share one `contacts` plan, to avoid computing it again. `speed` is what the nodes
    take the clock's speed to be, and so decides how much mission time their wall-time limits are.
    """

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        noise: Noise | None = None,
        contacts: ContactPlan | None = None,
        speed: float = NOMINAL_SPEED,
    ) -> None:
        self._usage = Usage()
        self._seed = seed
        fleet = load_fleet(scenario.fleet_path)
        check_ops(fleet, stand_ins=True)
        workload, pooled_on = read_workload(scenario.workload_path), scenario.pooled_on(fleet)
        variation = read_variation(scenario.faults_path)
        changes = changes_to_play(scenario.changes_path, fleet)
        roster = Almanac(versions := versions_of(changes)).roster(fleet)
        faults = read_faults(scenario.faults_path, roster)
        self.record = record = Record.create(
            scenario.out,
            scenario.fleet_path,
            scenario.workload_path,
            scenario.faults_path,
            changes,
            buffered=True,
        )
        self._held = ExitStack()
        if fleet.scenes or (fleet.weather and fleet.weather.grib):
            scenes = self._held.enter_context(TemporaryDirectory(prefix="overfly-"))
            fleet = with_files_copied(fleet, Path(scenes))
        events = ShardLogs(roster, record)
        self.world = world = World(
            fleet, contacts or ContactPlan(fleet), events, seed, noise, variation, speed, versions
        )
        self._operator = Operator(world.timeline, world.hand_in, fleet.sites, changes)
        self.injector = Injector(world, faults)
        self.analysts = Analysts(
            world.timeline,
            world.call,
            fleet.sites,
            workload,
            record,
            seed,
            scenario.products,
            has_object_store=fleet.settings.product_store is not None,
            pooled_on=pooled_on,
        )
        self._partitions: Partitions | None = None
        self._others_are_empty = True
        self.limit_s = run_limit_s(workload, fleet)

    def start(self, processes: Processes = Processes()) -> None:  # noqa: B008
        """Start the nodes and the clients.

        If `processes` asks for any forked processes, the caller must call `close`.
        """
        world, forked = self.world, self._held
        if processes.planners:
            contact_worker = forked.enter_context(
                closing(Worker("the simulation", partial(_plan_contacts, world.contacts)))
            )
            contact_worker.ask(self.limit_s - MAX_TAIL_S + CONTACTS_AHEAD_S)
            warm_up()
            replicas = ForkedReplicas(world.fleet.first, world.contacts, processes.planners)
            world.replicas = forked.enter_context(closing(replicas))
        if processes.partitions:
            partitions = Partitions(world, self.injector, self.record, processes.partitions, processes.spins)
            self._partitions = forked.enter_context(closing(partitions))
        if _has_stepped_shards(world.fleet) and world.stream_delay_wall_s is None:
            world.new_shard = partial(SteppedShard, timeline=world.timeline, is_forked=processes.forks_shards)
            forked.callback(world.end_shards)
        world.start()
        self.analysts.start()
        spawn(self._operator.work())

    def run(self, seconds: float) -> None:
        end_s = self.world.timeline.now_s + seconds
        if self._partitions:
            self._others_are_empty = self._partitions.run_until(end_s)
        else:
            self.world.timeline.run_until(end_s)
        self.limit_s = max(self.limit_s, self.analysts.needed_until_s)

    def close(self) -> None:
        self._held.close()

    @property
    def settled(self) -> bool:
        return (
            self.analysts.settled
            and self._operator.settled
            and self._others_are_empty
            and self.injector.stores_are_empty()
        )

    def finish(self) -> Summary:
        world, timeline = self.world, self.world.timeline
        had_settled, last_round = self.settled, self.analysts.last_round()
        while not last_round.done:
            self.run(1)
        # A satellite that reboots meanwhile may get back pieces whose deletion was not yet on its disk.
        while had_settled and not self.settled and timeline.now_s < self.limit_s:
            self.run(STRIDE_S)
        if self._partitions:
            self._partitions.finish()
        # These processes seldom release memory, so what they have at the end is close to their peak.
        memory_mb = max(used_memory_mb(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000)
        self.close()
        self.record.write_contacts(
            world.contacts.rows(0, timeline.now_s), world.radios.control_bytes, world.contacts
        )
        wall_s = self._usage.wall_s
        return self.record.finish(
            speed=timeline.now_s / wall_s,
            wall_s=wall_s,
            cpu_s=self._usage.cpu_s,
            peak_memory_mb=memory_mb,
            plan_ms=world.plan_ms,
            simulated=True,
            seed=self._seed,
            stand_ins=not_installed(world.fleet.ops),
        )


@contextmanager
def infrequent_gc() -> Iterator[None]:
    """Run the garbage collector less often inside this context.

    A simulation allocates millions of short-lived objects and has a large heap, so the default thresholds make it slow.
    """
    thresholds = gc.get_threshold()
    gc.set_threshold(200_000, 20, 100)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
