"""Simulates and checks Kestrel at 1, 3 and 10 times its satellites, stations and jobs, and plots the figures.

python -m benchmarks scale run FOLDER --times 1 3 10
python -m benchmarks scale run FOLDER --times 1 10 --hours 24                a whole day of both
python -m benchmarks scale run FOLDER --times 10 --hours 24 --part 11 16     only those hours' jobs of a whole day
python -m benchmarks scale waits FOLDER/x10/record                           by hour, even while it runs
python -m benchmarks scale plot FOLDER docs/images/scale.png

Every size gets the same map of demand, so at ten times a hot place has ten times the jobs. Churn goes on for an
hour after the last arrival.
"""

import argparse
import json
import math
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.harness import EXAMPLES, add_hours, add_part, add_seed, minutes, print_table
from overfly.model.fleets.fleet_file import load_fleet
from overfly.processes.usage import Usage
from overfly.runs.events import read_events
from overfly.runs.record import EVENTS_FOLDER, WORKLOAD
from overfly.simulation.run import simulate
from overfly.workloads.faults import write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.scenario import RunStatus, Scenario
from overfly.workloads.workload import read_workload, write_workload

KESTREL_JOBS_AN_HOUR = 9000 / 24


def measure(
    folder: Path, times: int, hours: float, part: tuple[float, float], seed: int, cores: int | None
) -> dict[str, Any]:
    """Simulate and check one size, and save and return its figures.

    Only the jobs that arrive between the two hours of `part` are played.
    """
    fleet_path = EXAMPLES / ("kestrel.toml" if times == 1 else f"kestrel-x{times}.toml")
    fleet, here = load_fleet(fleet_path), folder / f"x{times}"
    jobs, faults, record = here / "jobs.jsonl", here / "churn.jsonl", here / "record"
    here.mkdir(parents=True, exist_ok=True)
    write_workload(
        jobs,
        [
            submission
            for submission in make_workload(seed, round(KESTREL_JOBS_AN_HOUR * hours * times), hours)
            if part[0] <= submission.at_s / 3600 < part[1]
        ],
    )
    write_faults(faults, make_churn(fleet, seed, min(hours, part[1]) + 1))
    with ProcessPoolExecutor(1) as apart:  # So that its memory is free again for the check.
        figures = apart.submit(simulate_aloud, Scenario(fleet_path, jobs, faults, record), cores).result()
    print(figures, flush=True)
    usage = Usage()
    usage.start_sampling()
    checked = subprocess.run([sys.executable, "-m", "overfly", "check", record], check=False)
    usage.stop_sampling()
    figures |= {
        "satellites": len(fleet.satellites),
        "check_wall_s": round(usage.wall_s),
        "check_memory_mb": round(usage.peak_memory_mb),
        "promises_held": checked.returncode == 0,
    }
    (here / "figures.json").write_text(json.dumps(figures, indent=2))
    return figures


def simulate_aloud(scenario: Scenario, cores: int | None) -> dict[str, object]:
    """Simulate, print the clients' tally after each mission hour, and return the summary."""
    began_s = time.monotonic()

    def tell(status: RunStatus) -> None:
        if status.now_s % 3600 == 0:
            print(
                f"hour {status.now_s / 3600:.0f}, {time.monotonic() - began_s:.0f} s:",
                status.tally,
                flush=True,
            )

    return simulate(scenario, 0, tell, cores).to_json()


def waits_by_hour(record: Path) -> dict[int, list[float]]:
    """Return the waits in seconds of the jobs that arrived in each hour. One not delivered so far waits for ever."""
    delivered_s: dict[object, float] = {}
    for event in read_events(record / EVENTS_FOLDER, ("delivered",)):
        delivered_s[event["job"]] = min(event["t"], delivered_s.get(event["job"], math.inf))
    waits_s = defaultdict(list)
    for line in read_workload(record / WORKLOAD):
        waits_s[int(line.at_s // 3600)].append(delivered_s.get(line.job["key"], math.inf) - line.at_s)
    return waits_s


def print_waits(record: Path) -> None:
    print_table(
        ("hour of arrival", "jobs", "not delivered", "p50, min", "p95", "p99"),
        (
            (hour, len(waits_s), waits_s.count(math.inf), *minutes(waits_s))
            for hour, waits_s in waits_by_hour(record).items()
        ),
    )


def plot(folder: Path, image: Path) -> None:
    from matplotlib.figure import Figure

    points: list[dict[str, Any]] = [json.loads(path.read_text()) for path in folder.glob("x*/figures.json")]
    points.sort(key=lambda point: point["satellites"])
    sizes = [point["satellites"] for point in points]
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    waits, plans = figure.subplots(1, 2)
    for axes, label, values in (
        (waits, "p95", [point["wait_p95_s"] / 60 for point in points]),
        (waits, "median", [point["wait_p50_s"] / 60 for point in points]),
        (plans, "median", [point["plan_ms_p50"] for point in points]),
    ):
        axes.plot(sizes, values, "o-", label=label, color="C0" if label == "median" else "C1")
        for size, value in zip(sizes, values, strict=True):
            axes.annotate(f"{value:.1f}", (size, value), (0, -14), textcoords="offset points", ha="center")
    for axes, title, label, limit in (
        (waits, "Latency, minutes", "limit: Kestrel's p95", points[0]["wait_p95_s"] / 60),
        (plans, "Time to plan a job, ms", "limit: twice Kestrel's", 2 * points[0]["plan_ms_p50"]),
    ):
        axes.axhline(limit, color="grey", linestyle="--", linewidth=1, label=label)
        axes.set(title=title, xscale="log", xlabel="satellites (stations and jobs in step)")
        axes.margins(0.1, 0.2)
        axes.set_ylim(bottom=0)
        axes.set_xticks(sizes, [f"{size:,}" for size in sizes])
        axes.minorticks_off()
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False, loc="lower left")
    figure.savefig(image, dpi=130)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    commands = parser.add_subparsers(dest="command", required=True)
    running, waiting, plotting = map(commands.add_parser, ("run", "waits", "plot"))
    running.add_argument("folder", type=Path)
    running.add_argument("--times", type=int, nargs="+", default=[1, 3, 10], choices=(1, 3, 10))
    add_hours(running, 3)
    add_part(running)
    running.add_argument("--cores", type=int, help="default: all")
    add_seed(running, 0)
    waiting.add_argument("record", type=Path)
    plotting.add_argument("folder", type=Path)
    plotting.add_argument("image", type=Path)


def run(args: argparse.Namespace) -> bool:
    if args.command == "plot":
        plot(args.folder, args.image)
        return True
    if args.command == "waits":
        print_waits(args.record)
        return True
    sizes = [
        measure(args.folder, times, args.hours, args.part, args.seed, args.cores) for times in args.times
    ]
    print_table(
        ("", *(f"x{times}" for times in args.times)),
        ([name, *(str(size[name]) for size in sizes)] for name in sizes[0]),
    )
    return all(size["promises_held"] for size in sizes)
