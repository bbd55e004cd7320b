"""Simulates and checks Kestrel at 1, 3 and 10 times its satellites, stations and jobs, and plots the figures.

python -m benchmarks scale run FOLDER --times 1 3 10
python -m benchmarks scale plot FOLDER docs/images/scale.png

Every size gets the same map of demand, so at ten times a hot place has ten times the jobs. Churn goes on for an
hour after the last arrival.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from benchmarks.harness import EXAMPLES, add_hours, add_seed
from overfly.model.fleet_file import load_fleet
from overfly.traffic.faults import write_faults
from overfly.traffic.generate import make_churn, make_workload
from overfly.traffic.workload import write_workload

OVERFLY = Path(sys.executable).with_name("overfly")
KESTREL_JOBS_AN_HOUR = 9000 / 24


def measure(folder: Path, times: int, hours: float, seed: int) -> bool:
    """Simulate one size, save its figures, and return whether every promise held."""
    fleet_path = EXAMPLES / ("kestrel.toml" if times == 1 else f"kestrel-x{times}.toml")
    fleet, here = load_fleet(fleet_path), folder / f"x{times}"
    jobs, faults, record = here / "jobs.jsonl", here / "churn.jsonl", here / "record"
    here.mkdir(parents=True, exist_ok=True)
    write_workload(jobs, make_workload(seed, round(KESTREL_JOBS_AN_HOUR * hours * times), hours))
    write_faults(faults, make_churn(fleet, seed, hours + 1))
    inputs = ("--fleet", fleet_path, "--workload", jobs, "--faults", faults)
    subprocess.run([OVERFLY, "simulate", *inputs, "--out", record], check=True)
    figures = json.loads((record / "summary.json").read_text())
    figures["satellites"] = len(fleet.satellites)
    figures["promises_held"] = subprocess.run([OVERFLY, "check", record], check=False).returncode == 0
    (here / "figures.json").write_text(json.dumps(figures, indent=2))
    return figures["promises_held"]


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
    running, plotting = commands.add_parser("run"), commands.add_parser("plot")
    running.add_argument("folder", type=Path)
    running.add_argument("--times", type=int, nargs="+", default=[1, 3, 10], choices=(1, 3, 10))
    add_hours(running, 3)
    add_seed(running, 0)
    plotting.add_argument("folder", type=Path)
    plotting.add_argument("image", type=Path)


def run(args: argparse.Namespace) -> bool:
    if args.command == "plot":
        plot(args.folder, args.image)
        return True
    held = [measure(args.folder, times, args.hours, args.seed) for times in args.times]
    return all(held)
