"""Simulates a peak at which a tenth of the satellites lose power, and shows how ground control works off the repairs.

python -m benchmarks mass_failure FOLDER
python -m benchmarks mass_failure FOLDER --times 3 --speed 60

Ground control is charged for its work, as by `overfly simulate --speed`. The first table counts the requests to the
planners from the failure on, with the CPU time that they really took. A try is *lost* if its request is planned again.
"""

import argparse
import random
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from unittest import mock

from benchmarks.harness import EXAMPLES, add_hours, add_seed, minutes, print_table
from benchmarks.scale import KESTREL_JOBS_AN_HOUR
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.sequencer.booking.triage import Priority
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import PlanChange, PlanRequest
from overfly.runs.events import read_events
from overfly.runs.record import EVENTS_FOLDER
from overfly.simulation.replicas import ForkedReplicas, Result
from overfly.simulation.run import simulate
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.generate import make_workload
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import read_workload, write_workload

AFTER_S = 1800
"""Jobs go on arriving for this long after the failure."""
OUTAGE_S = 3 * 3600


@dataclass
class Request:
    priority: Priority
    came_s: float
    ended_s: float = 0.0
    has_plan: bool = False
    tries_ms: list[float] = field(default_factory=list)


@contextmanager
def watching_planners() -> Iterator[list[Request]]:
    """Yield a list that gets each request to the planners' queue."""
    requests, latest = list[Request](), dict[str, Request]()
    plan, start = PlannerQueue.plan, ForkedReplicas.start

    async def watched_plan(
        queue: PlannerQueue, priority: Priority, job: Job, *args: Any, **kwargs: Any
    ) -> Any:
        requests.append(request := Request(priority, queue._host.now()))
        latest[job.key] = request
        try:
            request.has_plan = isinstance(
                found := await plan(queue, priority, job, *args, **kwargs), PlanChange
            )
            return found
        finally:
            request.ended_s = queue._host.now()

    def watched_start(replicas: ForkedReplicas, site: str, asked: PlanRequest) -> Callable[[], Result]:
        collect, request = start(replicas, site, asked), latest[asked.job.key]

        def watched_collect() -> Result:
            request.tries_ms.append((result := collect()).cpu_ms)
            return result

        return watched_collect

    with (
        mock.patch.object(PlannerQueue, "plan", watched_plan),
        mock.patch.object(ForkedReplicas, "start", watched_start),
    ):
        yield requests


def write_scenario(args: argparse.Namespace, failure_s: float) -> Scenario:
    fleet_path = EXAMPLES / ("kestrel.toml" if args.times == 1 else f"kestrel-x{args.times}.toml")
    jobs, faults = args.folder / "jobs.jsonl", args.folder / "faults.jsonl"
    args.folder.mkdir(parents=True, exist_ok=True)
    day = make_workload(args.seed, round(KESTREL_JOBS_AN_HOUR * 24 * args.times), 24)
    write_workload(jobs, [one for one in day if args.from_hour * 3600 <= one.at_s < failure_s + AFTER_S])
    satellites = load_fleet(fleet_path).satellites
    lost = random.Random(args.seed).sample(satellites, len(satellites) // 10)
    write_faults(faults, [Fault(failure_s, "reboot", satellite.name, for_s=OUTAGE_S) for satellite in lost])
    return Scenario(fleet_path, jobs, faults, args.folder / "record")


def print_requests(requests: list[Request], failure_s: float) -> None:
    kinds = defaultdict(list)
    for request in sorted((r for r in requests if r.came_s >= failure_s), key=lambda r: r.priority):
        kinds[request.priority.name.lower()].append(request)
    print_table(
        ("requests", "made", "with a plan", "tries", "CPU s", "of it lost", "wait, min: p50", "p95", "p99"),
        (
            (
                kind,
                len(some),
                sum(request.has_plan for request in some),
                sum(len(request.tries_ms) for request in some),
                sum(sum(request.tries_ms) for request in some) / 1000,
                sum(sum(request.tries_ms[:-1]) for request in some) / 1000,
                *minutes(request.ended_s - request.came_s for request in some),
            )
            for kind, some in kinds.items()
        ),
    )


def print_admissions(scenario: Scenario, failure_s: float) -> None:
    came_s = {
        one.job["key"]: one.at_s for one in read_workload(scenario.workload_path) if one.at_s >= failure_s
    }
    events = read_events(scenario.out / EVENTS_FOLDER, ("admitted", "refused"))
    answered_s = {e["job"]: e["t"] for e in events if e["job"] in came_s}
    waits = minutes((at_s - came_s[key] for key, at_s in answered_s.items()), (50, 95, 100))
    print_table(("new jobs", "answered, min: p50", "p95", "longest"), [(len(answered_s), *waits)])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path)
    parser.add_argument("--times", type=int, default=1, choices=(1, 3, 10), help="times Kestrel; default: 1")
    parser.add_argument("--speed", type=float, default=120, help="default: 120")
    parser.add_argument("--cores", type=int, default=4, choices=range(3, 33), metavar="N", help="default: 4")
    add_hours(parser, 1, from_hour=13)
    add_seed(parser, 1)


def run(args: argparse.Namespace) -> bool:
    failure_s = (args.from_hour + args.hours) * 3600
    scenario = write_scenario(args, failure_s)
    with watching_planners() as requests:
        print(simulate(scenario, args.seed, cores=args.cores, speed=args.speed))
    print_requests(requests, failure_s)
    print_admissions(scenario, failure_s)
    return True
