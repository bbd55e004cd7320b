"""Simulates weeks in which each satellite gets its own new orbit twice a day, and shows that the work stays level.

The updates are spread evenly over the day. Each moves its satellite up to 4 km along its track, mostly the same way.
"""

import argparse
import tempfile
import time
from datetime import timedelta
from functools import partial
from pathlib import Path
from random import Random

from msgspec.structs import replace

from benchmarks.harness import add_fleet, add_seed
from overfly.audit.check import check
from overfly.contacts.plan import ContactPlan, Span
from overfly.ground.records.schema import VERSION
from overfly.model import codec
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.fleet_file import load_fleet
from overfly.simulation.run import Simulation, infrequent_gc
from overfly.workloads.generate import make_workload
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import write_workload

DAY_S, NOTICE_S = 86_400, 1800


def _is_spent(flown: set[Span], span: Span) -> bool:
    return span.last < max(flown).last and span not in flown


def play(scenario: Scenario, days: int, seed: int, keep: Path | None) -> bool:
    """Return whether each satellite ends up in the orbit that it was given last."""
    contacts = ContactPlan(load_fleet(scenario.fleet_path), scenario.out.with_name("contacts"))
    simulation, rng = Simulation(scenario, seed, contacts=contacts), Random(seed)
    world, timeline = simulation.world, simulation.world.timeline
    orbits, almanac = list(world.fleet.satellites), world.contacts.almanac
    drifts_s = [rng.uniform(-0.4, 0.4) for _ in orbits]
    simulation.start()
    sites = [world.machines[site].core for site in world.fleet.sites]

    def run_until(time_s: float) -> None:
        """The world follows ground control's versions. It squashes none, since its past is recorded."""
        while timeline.now_s < time_s:
            timeline.run_until(min(time_s, timeline.now_s + 1))
            if (
                latest := max((site.almanac for site in sites), key=lambda one: one.latest)
            ).latest > almanac.latest:
                almanac.hear(latest.after(almanac.latest))

    for day in range(days):
        began_s = time.process_time()
        for count in range(2 * len(orbits)):
            run_until(300 + DAY_S * (day + count / (2 * len(orbits))))
            old, ahead_s = orbits[place := count % len(orbits)], rng.uniform(-0.14, 0.14)
            orbits[place] = replace(old, epoch=old.epoch - timedelta(seconds=ahead_s + drifts_s[place]))
            draft = FleetVersion.of(0, timeline.now_s, timeline.now_s + NOTICE_S, [orbits[place]], "operator")
            answer = sites[0].operators.change_orbits(draft, may_wait=True)
            while not answer.done:
                run_until(timeline.now_s + 1)
            assert answer.result().code == 201, answer.result()
        # The record is written from the blocks as they were flown, which would be slow to mend again.
        flown = {world.contacts.span_of(block, block) for block in contacts.block_numbers(0, timeline.now_s)}
        contacts.discard(partial(_is_spent, flown))
        records = {entry.key: entry.value for entry in world.cluster.changed(VERSION, 0)}
        print(
            f"day {day + 1}: {2 * len(orbits) * (day + 1):,} updates, version {almanac.latest}, "
            f"{len(almanac.versions)} kept in {sum(map(len, records.values())) / 1000:,.0f} kB, "
            f"{time.process_time() - began_s:.0f} s of processor time",
            flush=True,
        )
        if keep:
            keep.write_bytes(codec.encode(records))
    run_until(timeline.now_s + 7200)
    while timeline.now_s < simulation.limit_s and not simulation.settled:
        run_until(timeline.now_s + 120)
    print(simulation.finish().to_json(), flush=True)
    return almanac.fleet_at(world.fleet, timeline.now_s).satellites == tuple(orbits)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_fleet(parser, "small.toml")
    add_seed(parser, 0)
    parser.add_argument("--days", type=int, default=14)
    parser.add_argument("--jobs-a-day", type=int, default=50)
    parser.add_argument("--keep", type=Path, help="write the records of the versions to this file")


def run(args: argparse.Namespace) -> bool:
    with tempfile.TemporaryDirectory() as scratch:
        scenario = Scenario(args.fleet, Path(scratch, "workload.jsonl"), None, Path(scratch, "record"))
        jobs = make_workload(args.seed, args.days * args.jobs_a_day, 24 * args.days, max_tiles=6)
        write_workload(scenario.workload_path, jobs)
        with infrequent_gc():
            is_in_place = play(scenario, args.days, args.seed, args.keep)
        print("Each satellite is in its latest orbit." if is_in_place else "An update was lost.", flush=True)
        violations = check(scenario.out).violations
    print(*violations or ["The check passed."], sep="\n")
    return is_in_place and not violations
