"""A fixed slice of the main job: three busy hours of a Kestrel day under 5% churn, on real processes.

The slice is moved to the start of the mission, behind a lead-in whose jobs are played but not counted. By
its end the fleet is loaded, and the ground has had time to notice who was down from the start. Only the
`overfly` command line and the record are used, so --checkout can measure any version on the same input.
"""

import argparse
import math
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from statistics import fmean

from msgspec.structs import replace

from benchmarks.harness import ROOT, add_fleet, add_hours, add_seed, minutes, print_table
from benchmarks.process_times import cpu_by_kind
from overfly.audit.critical_path import PARTS, critical_path, time_spent_s
from overfly.audit.job_log import JobLog, gather_job_logs
from overfly.audit.record import read_record
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import CAPTURE
from overfly.workloads.faults import STRIKES, Fault, read_faults, read_variation, write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.workload import Submission, read_workload, write_workload

HOUR_S = 3600
TAIL_S = 1.5 * HOUR_S
"""Faults go on for this long after the last submission. Then they lift, so that the run can end."""
MIN_SPEED_SHARE = 0.95
"""No figure from a slower run counts."""
SIZES = {"1 capture": (1, 1), "2-4 captures": (2, 4), "5-8 captures": (5, 8), "9+ captures": (9, math.inf)}
LABELS = {"queue": "processor: queue", "work": "processor: work"}


def slice_workload(workload: Iterable[Submission], from_s: float, until_s: float) -> Iterator[Submission]:
    for line in workload:
        if from_s <= line.at_s < until_s:
            cancel_at_s = None if line.cancel_at_s is None else line.cancel_at_s - from_s
            yield Submission(line.at_s - from_s, line.job, cancel_at_s)


def slice_faults(faults: Iterable[Fault], from_s: float, until_s: float) -> Iterator[Fault]:
    """Yield the faults of the slice.

    One that is under way at its start begins there, with the time that it has left.
    """
    for fault in faults:
        lasts_s = 0 if fault.kind in STRIKES else math.inf if fault.for_s is None else fault.for_s
        if fault.at < until_s and (fault.at >= from_s or fault.at + lasts_s > from_s):
            begin_s, end_s = max(fault.at, from_s), min(fault.at + lasts_s, until_s)
            yield replace(fault, at=begin_s - from_s, for_s=None if fault.for_s is None else end_s - begin_s)


def overfly(checkout: Path, *words: object) -> subprocess.CompletedProcess[str]:
    """Run a command of this checkout. Its progress goes straight to the terminal."""
    own = checkout / ".venv/bin/python"
    command = [str(own) if own.exists() else sys.executable, "-m", "overfly", *map(str, words)]
    paths = [str(checkout.absolute() / "src"), *filter(None, [os.environ.get("PYTHONPATH")])]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(paths)}
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False)


def play(args: argparse.Namespace, lead_in_s: float, scratch: Path, out: Path) -> None:
    fleet = load_fleet(args.fleet)
    from_s, until_s = args.from_hour * HOUR_S - lead_in_s, (args.from_hour + args.hours) * HOUR_S
    day = read_workload(args.workload) if args.workload else make_workload(args.seed, args.jobs, 24)
    churn = read_faults(args.faults, fleet) if args.faults else make_churn(fleet, args.seed, 27)
    workload, faults = scratch / "workload.jsonl", scratch / "faults.jsonl"
    write_workload(workload, slice_workload(day, from_s, until_s))
    sliced = () if args.no_faults else slice_faults(churn, from_s, until_s + TAIL_S)
    write_faults(faults, sliced, read_variation(args.faults))
    driver = ["simulate"] if args.simulate else ["run", "--speed", args.speed]
    files = ["--fleet", args.fleet, "--workload", workload, "--faults", faults, "--out", out]
    with cpu_by_kind(fleet) as cpu_s:
        if overfly(args.checkout, *driver, *files).returncode:
            sys.exit("The run failed.")
    jobs = max(1, len(read_workload(workload)))
    rows = [(kind, used_s, 1000 * used_s / jobs) for kind, used_s in sorted(cpu_s.items())]
    print_table(("processes", "CPU, s", "ms a job"), rows)


def print_latencies(logs: Sequence[JobLog]) -> None:
    jobs = [(log, log.job) for log in logs if log.job]
    groups = {"all": list(logs)}
    for priority in ("routine", "urgent"):
        groups[priority] = [log for log, job in jobs if job.priority == priority]
    for label, (least, most) in SIZES.items():
        groups[label] = [s for s, job in jobs if least <= sum(t.op == CAPTURE for t in job.steps) <= most]
    ranks = (50, 75, 90, 95, 99)
    rows = [
        (
            label,
            len(group),
            sum(s.ending != "delivered" for s in group),
            *minutes((s.wait_s for s in group), ranks),
        )
        for label, group in groups.items()
        if group
    ]
    print_table(("latency, min", "jobs", "undelivered", *(f"p{rank}" for rank in ranks)), rows)


def print_paths(logs: Sequence[JobLog], fleet: Fleet) -> None:
    paths = [critical_path(log, fleet) for log in sorted(logs, key=lambda log: log.wait_s)]
    spent_s = [time_spent_s(path) for path in paths if path]
    if not spent_s:
        return
    slowest_s = spent_s[-math.ceil(len(spent_s) / 20) :]
    rows = [
        (LABELS.get(part, part), *(fmean(job[part] for job in jobs) / 60 for jobs in (slowest_s, spent_s)))
        for part in PARTS
    ]
    print_table(("critical path, mean min", "slowest 5%", "all delivered"), rows)


def report(args: argparse.Namespace, folder: Path, lead_in_s: float) -> bool:
    """Print the figures, and return whether they count."""
    checked = overfly(args.checkout, "check", folder)
    record = read_record(folder)
    logs = [log for log in gather_job_logs(record) if log.line and log.line.at_s >= lead_in_s]
    if not logs:
        sys.exit("No job falls in the slice. Check --from-hour and --hours against the workload.")
    print_latencies(logs)
    print_paths(logs, record.fleet)
    summary = record.summary
    kept_up = summary.simulated or summary.speed >= MIN_SPEED_SHARE * args.speed
    print(f"\n{summary.refused} refused, {summary.failed} failed, {summary.late} late, lead-in included")
    print(f"speed {summary.speed:.0f}, {summary.wall_s:.0f} s of wall time, {summary.cpu_s:.0f} s of CPU")
    if not kept_up:
        print(f"The host did not keep up with speed {args.speed:g}, so the figures do not count.")
    print(checked.stdout if checked.returncode else "Every promise held.")
    print(f"p95 wait: {minutes((log.wait_s for log in logs), [95])[0]:.1f} min")
    return kept_up and not checked.returncode


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_fleet(parser)
    add_seed(parser, 1)
    add_hours(parser, 3, from_hour=13)
    add = parser.add_argument
    add("--workload", type=Path, help="default: a generated day")
    add("--faults", type=Path, help="default: generated churn")
    add("--no-faults", action="store_true")
    add("--jobs", type=int, default=9000, help="in the whole generated day")
    add("--lead-in-hours", type=float, default=1)
    add("--speed", type=float, default=120)
    add("--simulate", action="store_true", help="on virtual time")
    add("--checkout", type=Path, default=ROOT, help="the version to measure; default: this one")
    add("--out", type=Path, help="keep the record here")
    add("--record", type=Path, help="run nothing, and report on all the jobs of this record")


def run(args: argparse.Namespace) -> bool:
    if args.record:
        return report(args, args.record, 0)
    lead_in_s = min(args.lead_in_hours, args.from_hour) * HOUR_S
    with tempfile.TemporaryDirectory(prefix="overfly-bench-") as scratch:
        out = args.out or Path(scratch) / "record"
        play(args, lead_in_s, Path(scratch), out)
        return report(args, out, lead_in_s)
