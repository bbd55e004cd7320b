"""`overfly simulate`, which plays a workload against a whole fleet on virtual time."""

import gc
import os
import resource
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from overfly.ground.planner_queue import workers_wanted
from overfly.imaging.imager import check_ops
from overfly.imaging.registry import not_installed
from overfly.model.fleet_file import load_fleet
from overfly.orbits.contacts import ContactPlan
from overfly.planning.planner import warm_up
from overfly.simulation.injector import Injector
from overfly.simulation.noise import Noise
from overfly.simulation.replicas import ForkedReplicas
from overfly.simulation.worker import Worker
from overfly.simulation.world import World
from overfly.traffic.analysts import Analysts
from overfly.traffic.faults import read_faults
from overfly.traffic.record import Record
from overfly.traffic.scenario import RunStatus, Scenario
from overfly.traffic.summary import Summary
from overfly.traffic.workload import read_workload, run_limit_s

STRIDE_S = 120
CONTACTS_AHEAD_S = 3 * 3600
MAX_PLANNING_PROCESSES = 4
"""These keep up with the one process that runs every node."""


def simulate(
    scenario: Scenario, seed: int, on_status: Callable[[RunStatus], None] = lambda _: None
) -> Summary:
    with TemporaryDirectory(prefix="overfly-") as cache, infrequent_gc():
        contacts = ContactPlan(load_fleet(scenario.fleet_path), Path(cache))
        simulation = Simulation(scenario, seed, contacts=contacts)
        timeline = simulation.world.timeline
        with _on_other_cores(simulation):
            simulation.start()
            while timeline.now_s < simulation.limit_s and not simulation.settled:
                timeline.run_until(timeline.now_s + STRIDE_S)
                on_status(RunStatus(timeline.now_s, simulation.analysts.tally))
        return simulation.finish()


@contextmanager
def _on_other_cores(simulation: "Simulation") -> Iterator[None]:
    """Compute contacts and plans on other cores, if there are any and processes can be forked."""
    spare_cores = len(os.sched_getaffinity(0)) - 1 if sys.platform == "linux" else 0
    if not spare_cores:
        yield
        return
    warm_up()
    world = simulation.world
    processes = min(spare_cores, workers_wanted(world.fleet), MAX_PLANNING_PROCESSES)
    with (
        closing(Worker(partial(_plan_contacts, world.contacts))) as contact_worker,
        closing(ForkedReplicas(world.fleet, world.contacts, processes)) as world.replicas,
    ):
        contact_worker.ask(simulation.last_submission_s + CONTACTS_AHEAD_S)
        yield


def _plan_contacts(contacts: ContactPlan, until_s: float) -> None:
    """Fill the contact-plan cache, which the other processes then read."""
    at_s = 0.0
    while at_s < until_s:
        at_s = contacts.near(at_s).renew_s


class Simulation:
    """A run that the caller advances through the world's timeline. Runs of one fleet can share `contacts`."""

    def __init__(
        self, scenario: Scenario, seed: int, noise: Noise | None = None, contacts: ContactPlan | None = None
    ) -> None:
        self._began_s, self._began_cpu_s = time.monotonic(), _cpu_s()
        self._seed = seed
        fleet = load_fleet(scenario.fleet_path)
        check_ops(fleet, stand_ins=True)
        workload = read_workload(scenario.workload_path)
        faults = read_faults(scenario.faults_path, fleet)
        self.record = record = Record.create(
            scenario.out, scenario.fleet_path, scenario.workload_path, scenario.faults_path
        )
        events = record.events("fleet", buffered=True)
        self.world = world = World(fleet, contacts or ContactPlan(fleet), events, seed, noise)
        self.injector = Injector(world, faults)
        self.analysts = Analysts(
            world.timeline, world.call, fleet.sites, workload, record, seed, scenario.products
        )
        self.last_submission_s = workload[-1].at_s if workload else 0
        self.limit_s = run_limit_s(workload, fleet)

    def start(self) -> None:
        self.world.start()
        self.analysts.start()

    @property
    def settled(self) -> bool:
        return self.analysts.settled and self.injector.stores_are_empty()

    def finish(self) -> Summary:
        world, timeline = self.world, self.world.timeline
        last_round = self.analysts.last_round()
        while not last_round.done:
            timeline.run_until(timeline.now_s + 1)
        self.record.write_contacts(world.contacts.rows(0, timeline.now_s), world.radios.control_bytes)
        wall_s = time.monotonic() - self._began_s
        return self.record.finish(
            speed=timeline.now_s / wall_s,
            wall_s=wall_s,
            cpu_s=_cpu_s() - self._began_cpu_s,
            peak_memory_mb=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000,
            plan_ms=world.plan_ms,
            simulated=True,
            seed=self._seed,
            stand_ins=not_installed(world.fleet.ops),
        )


def _cpu_s() -> float:
    """Return the CPU time of this process and of its children that have ended."""
    return sum(os.times()[:4])


@contextmanager
def infrequent_gc() -> Iterator[None]:
    """Collect garbage less often. A simulation makes millions of short-lived objects over a large heap."""
    thresholds = gc.get_threshold()
    gc.set_threshold(200_000, 20, 100)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
