"""What a limit on cloud costs in time and in captures, with a forecast and without one.

python -m benchmarks cloud
python -m benchmarks cloud --fleet examples/kestrel.toml --jobs 600 --seeds 1

Each seed gives a map of jobs, their weather and 5% churn, which are simulated to their end and checked, once for each
skill of the forecast. A skill is the forecast's correlation with the true cover a day ahead, and at 0 there is none.
Every capture asks for daylight, a job starts at the next daylight, and it fails if its deadline brings no clear look.
A job that is not delivered counts with all its captures, and with an infinite latency.
"""

import argparse
import math
import tempfile
import tomllib
from collections import Counter
from functools import partial
from pathlib import Path
from typing import NamedTuple

import tomli_w

from benchmarks.harness import ROOT, print_table
from overfly.audit.check import check
from overfly.audit.events import Captured
from overfly.audit.job_log import gather_job_logs
from overfly.audit.record import read_record
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.job_format import DAYLIGHT_DEG
from overfly.model.policy import CloudPolicy
from overfly.processes.parallel import side_by_side
from overfly.runs.summary import nearest_rank
from overfly.simulation.run import STRIDE_S, Simulation, infrequent_gc
from overfly.workloads.faults import write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, write_workload

HOUR_S = 3600
ORDERING_H = 24
MAX_LAT_DEG = 50
"""Further north, the January Sun of the example fleets hardly reaches `DAYLIGHT_DEG`."""


class Outcome(NamedTuple):
    """What became of the jobs of one run."""

    counts: Counter[str]
    waits_s: list[float]
    broken: list[str]


def jobs_of(args: argparse.Namespace, seed: int) -> list[Submission]:
    terms = {"min_sun_elevation_deg": DAYLIGHT_DEG, "max_cloud_percent": args.max_cloud}
    shape = {"max_tiles": args.max_tiles, "max_lat_deg": MAX_LAT_DEG, "deadline_s": args.deadline_h * HOUR_S}
    workload = []
    for line in make_workload(seed, args.jobs, ORDERING_H, **shape):
        steps = [step | terms if step["op"] == CAPTURE else step for step in line.job["steps"]]
        workload.append(Submission(line.at_s, line.job | {"steps": steps, "start": "when_possible"}))
    return workload


def play(args: argparse.Namespace, skill: float, seed: int) -> Outcome:
    with tempfile.TemporaryDirectory(prefix="overfly-bench-") as scratch, infrequent_gc():
        folder = args.out / f"skill-{skill:g}-seed-{seed}" if args.out else Path(scratch)
        fleet_path = copy_fleet(args.fleet, folder)
        document = tomllib.loads(fleet_path.read_text())
        document["weather"] = {"dark": True, "seed": seed, "forecast_skill": skill}
        document.setdefault("policy", {}).setdefault("cloud", {})["patience_s"] = args.patience_h * HOUR_S
        fleet_path.write_text(tomli_w.dumps(document))
        scenario = Scenario(fleet_path, folder / "workload.jsonl", folder / "faults.jsonl", folder / "record")
        hours = 2 * ORDERING_H + args.deadline_h
        write_workload(scenario.workload_path, jobs_of(args, seed))
        churn = make_churn(load_fleet(fleet_path), seed, hours, args.churn) if args.churn else []
        write_faults(folder / "faults.jsonl", churn)
        # `overfly simulate` would stop 12 hours after the last start, long before these deadlines.
        simulation = Simulation(scenario, seed)
        simulation.limit_s += args.deadline_h * HOUR_S
        simulation.start()
        while simulation.world.timeline.now_s < simulation.limit_s and not simulation.settled:
            simulation.run(STRIDE_S)
        simulation.finish()
        return measure(scenario.out)


def measure(folder: Path) -> Outcome:
    logs, counts = gather_job_logs(read_record(folder)), Counter[str]()
    for log in logs:
        counts.update({"refused" if log.refused else str(log.ending): 1, "captures": len(log.all(Captured))})
        if log.job and log.ending == "delivered":
            counts["tiles"] += sum(step.op == CAPTURE for step in log.job.steps)
    return Outcome(
        counts, [log.wait_s for log in logs], [str(violation) for violation in check(folder).violations]
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--fleet", type=Path, default=ROOT / "examples/small.toml", help="default: examples/small.toml")
    add("--skills", type=float, nargs="+", default=[0, 0.7], help="default: 0 0.7")
    add("--seeds", type=int, nargs="+", default=[1, 2, 3], help="default: 1 2 3")
    add("--jobs", type=int, default=150, help="ordered in one day; default: 150")
    add("--max-tiles", type=int, default=4, help="default: 4")
    add("--max-cloud", type=float, default=20, help="in per cent; default: 20")
    add("--deadline-h", type=float, default=120, help="default: 120")
    add("--patience-h", type=float, default=CloudPolicy().patience_s / HOUR_S, help="default: the policy's")
    add("--churn", type=float, default=0.05, help="default: 0.05")
    add("--out", type=Path, help="keep the records here")


def run(args: argparse.Namespace) -> bool:
    rows, broken, first = [], [], None
    for skill in args.skills:
        outcomes = side_by_side([partial(play, args, skill, seed) for seed in args.seeds])
        counts = sum((outcome.counts for outcome in outcomes), Counter[str]())
        waits_s = sorted(wait_s for outcome in outcomes for wait_s in outcome.waits_s)
        broken += [violation for outcome in outcomes for violation in outcome.broken]
        each = counts["captures"] / max(counts["delivered"], 1)
        first = first or each
        hours = (round((nearest_rank(waits_s, rank) or math.inf) / HOUR_S, 1) for rank in (25, 50, 75))
        ends = counts["delivered"], counts["failed"], counts["refused"]
        per_tile = counts["captures"] / max(counts["tiles"], 1)
        rows.append(
            (
                f"{skill:g}",
                *ends,
                *hours,
                counts["captures"],
                f"{each:.2f}",
                f"{per_tile:.2f}",
                f"{1 - each / first:.0%}",
            )
        )
    header = (
        "skill",
        "clear",
        "failed",
        "refused",
        "p25 h",
        "p50 h",
        "p75 h",
        "captures",
        "a product",
        "a tile",
        "saved",
    )
    print_table(header, rows)
    print(*broken or ["Every promise held."], sep="\n")
    return not broken
