"""Counts the new plans and the false verdicts that a slow machine of satellites causes, in a simulated peak.

A tenth of the satellites stall for up to 40 s in every minute, from minute 30 on. The same peak is played without
that too. Ground control's own work takes no time here, so one seed gives one result.
"""

import math
import tempfile
from argparse import ArgumentParser, Namespace
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from benchmarks import peak as peaks
from benchmarks.harness import print_table
from benchmarks.slow_machine.stalls import SlowMachine
from overfly.runs.events import read_events
from overfly.simulation.run import Processes, Simulation, infrequent_gc
from overfly.workloads.faults import Fault
from overfly.workloads.scenario import Scenario

FROM_S, LONGEST_STALL_S, SPEED = 1800, 40, 15
NEWS_S = 600
"""A satellite that is called down this soon after its fault has ended was not called so falsely."""


def add_arguments(parser: ArgumentParser) -> None:
    peaks.add_arguments(parser, times=1, minutes=90)


def run(args: Namespace) -> bool:
    peaks.of(args).contacts()
    with ProcessPoolExecutor(2) as pool:
        rows = list(pool.map(partial(_play, args), (False, True)))
    print_table(("a tenth stalls", "new plans", "false verdicts", "admitted", "refused", "delivered"), rows)
    return True


def _play(args: Namespace, is_slow: bool) -> tuple[object, ...]:
    peak, until_s = peaks.of(args), 60 * args.minutes
    with tempfile.TemporaryDirectory() as scratch, infrequent_gc():
        scenario = Scenario(peak.path, *peak.write(Path(scratch)), Path(scratch, "record"))
        with closing(Simulation(scenario, args.seed, contacts=peak.contacts(), speed=SPEED)) as simulation:
            if is_slow:
                SlowMachine(simulation.world, peak.tenth, FROM_S, until_s, LONGEST_STALL_S)
            simulation.start(Processes())
            simulation.run(until_s)
            simulation.record.close()
        kinds = ("replanned", "admitted", "refused", "delivered")
        events = list(read_events(Path(scratch, "record/events"), ("failure", *kinds)))
    verdicts = (event for event in events if event.get("kind") == "node_down")
    false = sum(not _was_down(event["about"][0], event["t"], peak.faults) for event in verdicts)
    plans, *jobs = (sum(event["event"] == kind for event in events) for kind in kinds)
    return "yes" if is_slow else "no", plans, false, *jobs


def _was_down(node: str, at_s: float, faults: list[Fault]) -> bool:
    return any(it.node == node and it.at <= at_s < it.at + (it.for_s or math.inf) + NEWS_S for it in faults)
