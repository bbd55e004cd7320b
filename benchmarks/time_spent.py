"""Where the time of a whole run goes: on the host, in the life of a job, and in a client's call.

It plays a workload on real processes, and samples the kernel's counters of each process meanwhile. Only a process's
main thread counts for its waits. The host's limit is the least wall time in which its cores could do the same work.
"""

import argparse
import math
import os
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean

import psutil

from benchmarks.harness import ROOT, add_fleet, minutes, print_table
from benchmarks.main_job import LABELS, overfly, print_latencies
from benchmarks.process_times import kind_of
from overfly.audit.critical_path import critical_path, time_spent_s
from overfly.audit.events import Captured, Computed, Released, Replanned, Stored
from overfly.audit.figures import percentiles
from overfly.audit.job_log import JobLog, gather_job_logs
from overfly.audit.record import Record, read_record
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import CAPTURE
from overfly.model.operations.latency import PARTS

SAMPLE_WALL_S = 2
RANKS = (50, 90, 99, 100)
RANK_TITLES = ("half", "90%", "99%", "last")


@dataclass
class Life:
    """What one process has done, up to its latest sample."""

    kind: str
    began_s: float
    wall_s: float = 0.0
    user_s: float = 0.0
    system_s: float = 0.0
    queued_s: float = 0.0
    """How long its main thread was ready to run, and had no core."""
    states: Counter[str] = field(default_factory=Counter)

    @property
    def cpu_s(self) -> float:
        return self.user_s + self.system_s


@contextmanager
def sampled_lives(fleet: Fleet) -> Iterator[dict[psutil.Process, Life]]:
    lives: dict[psutil.Process, Life] = {}
    over = threading.Event()

    def sample() -> None:
        while not over.wait(SAMPLE_WALL_S):
            for process in psutil.Process().children(recursive=True):
                with suppress(psutil.Error, OSError), process.oneshot():
                    kind = kind_of(process.name(), fleet)
                    life = lives.setdefault(process, Life(kind, process.create_time()))
                    life.kind, life.wall_s = kind, time.time() - life.began_s
                    life.user_s, life.system_s = process.cpu_times()[:2]
                    life.states[process.status()] += 1
                    life.queued_s = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield lives
    finally:
        over.set()
        sampler.join()


def print_processes(lives: Sequence[Life], wall_s: float) -> None:
    kinds = defaultdict[str, list[Life]](list)
    for life in lives:
        kinds[life.kind].append(life)
    rows = []
    for kind, group in sorted(kinds.items(), key=lambda item: -sum(life.cpu_s for life in item[1])):
        lived_s, states = (
            sum(life.wall_s for life in group),
            sum((life.states for life in group), Counter[str]()),
        )
        shares = [
            sum(life.user_s for life in group) / lived_s,
            sum(life.system_s for life in group) / lived_s,
            states[psutil.STATUS_DISK_SLEEP] / states.total(),
            sum(life.queued_s for life in group) / lived_s,
            states[psutil.STATUS_SLEEPING] / states.total(),
        ]
        cpu_s = sum(life.cpu_s for life in group)
        rows.append((kind, round(lived_s / wall_s), round(cpu_s), *(100 * share for share in shares)))
    titles = (
        "computing",
        "sockets and files",
        "on disk",
        "waiting for a core",
        "waiting for a message or timer",
    )
    print_table(("processes", "at once", "CPU, s", *(f"{title}, %" for title in titles)), rows)
    cores, cpu_s = len(os.sched_getaffinity(0)), sum(life.cpu_s for life in lives)
    busiest = max(lives, key=lambda life: life.cpu_s)
    print(
        f"\nThe run took {wall_s:.0f} s. Its {cpu_s:.0f} s of CPU need {cpu_s / cores:.0f} s of {cores} cores."
    )
    print(f"Its busiest process, of the kind '{busiest.kind}', needs {busiest.cpu_s:.0f} s by itself.")


def print_phases(logs: Sequence[JobLog], fleet: Fleet) -> None:
    """Print how long each phase of a job takes, and what sets the slowest jobs apart."""
    paths = ((log, critical_path(log, fleet)) for log in sorted(logs, key=lambda log: log.wait_s))
    jobs = [(log, time_spent_s(path)) for log, path in paths if path]
    rows = [(LABELS.get(part, part), *minutes((spent[part] for _, spent in jobs), RANKS)) for part in PARTS]
    print_table(("phase of a job, min", *RANK_TITLES), rows)
    cut, last = (math.ceil(len(jobs) * share) for share in (0.9, 0.99))
    groups = [group for group in (jobs[:cut], jobs[cut:last], jobs[last:]) if group]
    means: list[Sequence[object]] = [
        (
            f"{LABELS.get(part, part)}, min",
            *(fmean(spent[part] for _, spent in group) / 60 for group in groups),
        )
        for part in PARTS
    ]
    means.append(("captures", *(fmean(_captures(log) for log, _ in group) for group in groups)))
    means.append(("repaired, %", *(100 * fmean(_was_repaired(log) for log, _ in group) for group in groups)))
    print_table(("mean of the jobs", "up to 90%", "90 to 99%", "slowest 1%")[: len(groups) + 1], means)


def _captures(log: JobLog) -> int:
    return sum(step.op == CAPTURE for step in log.job.steps) if log.job else 0


def _was_repaired(log: JobLog) -> bool:
    return any(event.cause in ("plan_broken", "copy_lost") for event in log.all(Replanned))


def print_ends(logs: Sequence[JobLog], fleet: Fleet) -> None:
    """Print when the satellites did the last of each kind of work, counted from the last submission."""
    last_job_s = max(log.line.at_s for log in logs if log.line)
    kinds = {"capturing": Captured, "computing": Computed, "storing": Stored, "releasing": Released}
    rows = []
    for label, kind in kinds.items():
        ends_s = defaultdict[str, float](float)
        for event in (event for log in logs for event in log.all(kind) if not fleet.is_station(event.node)):
            ends_s[event.node] = max(ends_s[event.node], event.t)
        rows.append((label, *minutes((end_s - last_job_s for end_s in ends_s.values()), RANKS)))
    print_table(("satellites were done, min after the last job came", *RANK_TITLES), rows)


def print_calls(record: Record) -> None:
    took_ms = defaultdict[str, list[float]](list)
    for call in record.calls:
        took_ms[call.call].append(1000 * (call.returned - call.sent) / record.summary.speed)
    rows = [(name, len(times), *percentiles("{}", times, RANKS).values()) for name, times in took_ms.items()]
    print_table(("a client's call, wall ms", "calls", *RANK_TITLES), rows)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_fleet(parser)
    parser.add_argument("--workload", type=Path, required=True)
    parser.add_argument("--faults", type=Path, required=True)
    parser.add_argument("--speed", type=float, default=120)
    parser.add_argument("--out", type=Path, help="keep the record here")


def run(args: argparse.Namespace) -> bool:
    fleet = load_fleet(args.fleet)
    with tempfile.TemporaryDirectory(prefix="overfly-bench-") as scratch:
        out, began_s = args.out or Path(scratch) / "record", time.monotonic()
        files = ["--fleet", args.fleet, "--workload", args.workload, "--faults", args.faults, "--out", out]
        with sampled_lives(fleet) as lives:
            if overfly(ROOT, "run", "--speed", args.speed, *files).returncode:
                sys.exit("The run failed.")
        print_processes(list(lives.values()), time.monotonic() - began_s)
        checked, record = overfly(ROOT, "check", out), read_record(out)
        logs = [log for log in gather_job_logs(record) if log.line]
        print_latencies(logs)
        print_phases(logs, record.fleet)
        print_ends(logs, record.fleet)
        print_calls(record)
        summary = record.summary
    print(f"\n{summary.refused} refused, {summary.failed} failed, {summary.late} late")
    print(f"speed {summary.speed:.0f}, {summary.cpu_s:.0f} s of CPU, {summary.peak_memory_mb:.0f} MB")
    print(checked.stdout if checked.returncode else "Every promise held.")
    return not checked.returncode
