"""Simulates many days under churn, and measures what the nodes hold in memory, in the records and on disk.

A node's memory is the size of all that its core can reach. The process's own would not do, since here it also
holds every disk, and the clients' list of all jobs. Each figure is the mean of a day's hourly samples.
"""

import argparse
import gc
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from types import FunctionType, ModuleType

import numpy as np

from benchmarks.harness import add_fleet, add_seed, print_table
from overfly.audit.check import check
from overfly.contacts.plan import ContactPlan
from overfly.ground.records.schema import EXPIRY, encode
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.expiry import ExpiryPolicy
from overfly.model.ports import PIECES, PRODUCTS
from overfly.runs.analysts import Analysts
from overfly.runs.calls import Caller
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.simulation.run import Simulation, infrequent_gc
from overfly.simulation.world import World
from overfly.workloads.faults import write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import write_workload

HOUR_S = 3600
ARCHIVE, PRODUCT = "disk: archive, kB a site", "disk: products, kB"
GROW_BY_DESIGN = (ARCHIVE, PRODUCT)
_NOT_ITS_OWN = (Machine, World, Analysts, Caller, MemoryDisk, Fleet, ContactPlan, type, ModuleType)


def reachable_kb(roots: Iterable[object]) -> float:
    seen: set[int] = set()
    waiting, size = list(roots), 0
    while waiting:
        thing = waiting.pop()
        if id(thing) not in seen and not isinstance(thing, _NOT_ITS_OWN):
            seen.add(id(thing))
            size += thing.nbytes if isinstance(thing, np.ndarray) else sys.getsizeof(thing)
            waiting += (
                (thing.__closure__ or ()) if isinstance(thing, FunctionType) else gc.get_referents(thing)
            )
    return size / 1000


def stored_kb(machines: Iterable[Machine], is_counted: Callable[[str], bool]) -> float:
    buckets = (blobs for m in machines for bucket, blobs in m.disk._buckets.items() if is_counted(bucket))
    return sum(len(key) + len(label) + len(data) for s in buckets for key, (label, data) in s.items()) / 1000


def sample(world: World) -> dict[str, float]:
    fleet, machines = world.fleet, world.machines
    satellites = [machines[satellite.name] for satellite in fleet.satellites]
    stations = [machines[station.name] for station in fleet.stations]
    records = world.cluster.changed("", 0)
    leaders = [machines[site].core.leader for site in fleet.sites if machines[site].core.leader]
    ledgers_kb = reachable_kb(leader.sequencer.committer.ledger for leader in leaders)
    return {
        "memory: satellites, kB each": reachable_kb(m.core for m in satellites) / len(satellites),
        "memory: stations, kB in all": reachable_kb(m.core for m in stations) - ledgers_kb,
        "memory: the ledger, kB": ledgers_kb,
        "memory: contact plan, kB": reachable_kb(vars(world.contacts).values()),
        "timers": len(world.timeline._events),
        "records: keys": len(records),
        "records: kB": sum(len(entry.key) + len(entry.value) for entry in records) / 1000,
        "disk: satellites, kB each": stored_kb(satellites, lambda _: True) / len(satellites),
        "disk: pieces at stations, kB": stored_kb(stations, lambda bucket: bucket == PIECES),
        ARCHIVE: stored_kb(stations, lambda bucket: bucket not in (PIECES, PRODUCTS)) / len(fleet.sites),
        PRODUCT: stored_kb(stations, lambda bucket: bucket == PRODUCTS),
    }


def play(scenario: Scenario, days: int, seed: int, keep_days: float | None) -> list[Counter[str]]:
    simulation = Simulation(scenario, seed)
    simulation.world.cluster.commit({}, {EXPIRY: encode(ExpiryPolicy(keep_days, keep_days))}, ())
    timeline, means = simulation.world.timeline, []
    simulation.start()
    for day in range(days):
        means.append(Counter())
        for hour in range(24):
            timeline.run_until((24 * day + hour + 1) * HOUR_S)
            means[-1].update({name: value / 24 for name, value in sample(simulation.world).items()})
        print(f"day {day + 1} of {days}", file=sys.stderr)
    while timeline.now_s < simulation.limit_s and not simulation.settled:
        timeline.run_until(timeline.now_s + 120)
    print(simulation.finish().to_json())
    return means


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_fleet(parser, "small.toml")
    add_seed(parser, 0)
    parser.add_argument("--days", type=int, default=7)
    parser.add_argument("--jobs-a-day", type=int, default=300)
    parser.add_argument("--keep-days", type=float, help="products and jobs expire after so many days")


def run(args: argparse.Namespace) -> bool:
    hours, jobs = 24 * args.days, args.days * args.jobs_a_day
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        scenario = Scenario(args.fleet, folder / "workload.jsonl", folder / "faults.jsonl", folder / "record")
        write_workload(scenario.workload_path, make_workload(args.seed, jobs, hours, max_tiles=6))
        write_faults(folder / "faults.jsonl", make_churn(load_fleet(args.fleet), args.seed, hours))
        with infrequent_gc():
            means = play(scenario, args.days, args.seed, args.keep_days)
        rows = [
            (name + " (grows by design)" * (name in GROW_BY_DESIGN), *(f"{day[name]:,.0f}" for day in means))
            for name in means[0]
        ]
        print_table(("day", *(str(day + 1) for day in range(args.days))), rows)
        violations = check(scenario.out).violations
    print(*violations or ["The check passed."], sep="\n")
    return not violations
