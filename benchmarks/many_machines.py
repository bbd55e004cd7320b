"""A fleet on many machines. Where each step runs, and the figures, are in journal/many-machines.md.

python -m benchmarks many_machines inputs DIR --fleet FLEET --jobs 2250 --hours 6     anywhere
python -m overfly.runtime.host.kernels                                                 on each host
overfly cluster init BUNDLES --fleet FLEET --ground ADDRESS ... --host ADDRESS ... --speed 30 --start-in 60
overfly host BUNDLES/hosts/NAME --data DATA --faults DIR/churn.jsonl --sync-events      on each host
overfly play BUNDLES --workload DIR/workload.jsonl.gz --out PLAYED
overfly merge BUNDLES PLAYED RECORD ... --host-faults FILE --out OUT && overfly check OUT
python -m benchmarks many_machines report BUNDLES OUT
"""

import argparse
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

from benchmarks.harness import add_fleet, add_hours, add_part, add_seed, print_table
from benchmarks.main_job import slice_faults, slice_workload
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runs.events import read_events
from overfly.runtime.cluster.credentials import HostBundle
from overfly.workloads.faults import write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.workload import write_workload


def inputs(fleet: Path, out: Path, jobs: int, hours: float, part: tuple[float, float], seed: int) -> None:
    """Write jobs like the reference day's, and 5% churn for as long as they arrive.

    Only what falls between the two hours of `part` is kept, and it is moved to the start of the mission.
    """
    span_s = part[0] * 3600, part[1] * 3600
    write_workload(out / "workload.jsonl.gz", slice_workload(make_workload(seed, jobs, hours), *span_s))
    write_faults(out / "churn.jsonl", slice_faults(make_churn(load_fleet(fleet), seed, hours, 0.05), *span_s))


def report(bundles: Path, record: Path) -> None:
    """Print what each host used from mission time 0 on, and how often its nodes reported an overrun."""
    cluster = HostBundle.open(bundles).cluster
    usage: defaultdict[str, list[dict[str, Any]]] = defaultdict(list)
    overruns: Counter[str] = Counter()
    failures: Counter[str] = Counter()
    for event in read_events(record / "events", ("usage", "failure")):
        if event["event"] == "failure":
            failures[event["kind"]] += 1
            overruns[event["node"]] += event["kind"] == "overrun"
        elif event["t"] > 0:
            usage[event["node"]].append(event)
    rows = []
    for host in cluster.hosts:
        samples = sorted(usage[host.name], key=lambda sample: sample["t"])
        spans = [(b["cpu_s"], (b["t"] - a["t"]) / cluster.speed) for a, b in pairwise(samples)]
        mean = sum(cpu_s for cpu_s, _ in spans) / sum(wall_s for _, wall_s in spans)
        busiest = max(cpu_s / wall_s for cpu_s, wall_s in spans)
        memory_mb = max(sample["peak_memory_mb"] for sample in samples)
        behind = sum(overruns[node] for node in host.nodes)
        rows.append((host.name, len(host.nodes), f"{mean:.2f}", f"{busiest:.2f}", memory_mb, behind))
    print_table(("host", "nodes", "mean cores", "busiest 10 s", "peak memory, MB", "overruns"), rows)
    print(f"failure events: {dict(failures.most_common())}")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    commands = parser.add_subparsers(dest="command", required=True)
    writing, reporting = map(commands.add_parser, ("inputs", "report"))
    writing.add_argument("folder", type=Path)
    add_fleet(writing)
    add_hours(writing, 6)
    writing.add_argument("--jobs", type=int, default=2250)
    add_part(writing)
    add_seed(writing, 0)
    reporting.add_argument("bundles", type=Path)
    reporting.add_argument("record", type=Path)


def run(args: argparse.Namespace) -> bool:
    if args.command == "inputs":
        inputs(args.fleet, args.folder, args.jobs, args.hours, args.part, args.seed)
    else:
        report(args.bundles, args.record)
    return True
