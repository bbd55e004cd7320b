"""The peak of a day under churn, for a fleet that is a multiple of Kestrel. Several benchmarks play it."""

from argparse import ArgumentParser, Namespace
from pathlib import Path
from typing import NamedTuple

from benchmarks.harness import EXAMPLES, ROOT, add_seed
from benchmarks.main_job import slice_faults, slice_workload
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.shipping.stock import published_plan
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.workload import Submission, write_workload

JOBS_A_DAY, FROM_S, CHURN, CHURN_FOR_S = 9000, 13 * 3600, 0.05, 4 * 3600
TABLES = ROOT / "build" / "tables"
"""Contact tables are kept here between runs, since those of a large fleet take minutes to make."""


class Peak(NamedTuple):
    path: Path
    fleet: Fleet
    jobs: list[Submission]
    faults: list[Fault]

    @property
    def tenth(self) -> list[str]:
        """The satellites that share one machine, and so fail or stall together. Churn spares them."""
        return [satellite.name for satellite in self.fleet.satellites[::10]]

    def write(self, folder: Path) -> tuple[Path, Path]:
        """Write the workload and the faults, and return their paths."""
        write_workload(folder / "jobs.jsonl", self.jobs)
        write_faults(folder / "faults.jsonl", self.faults)
        return folder / "jobs.jsonl", folder / "faults.jsonl"

    def contacts(self) -> ContactPlan:
        """Return the contact plan, with every table that the peak's jobs need."""
        plan = published_plan(self.fleet, TABLES)
        plan.make_blocks(28 * 3600)
        plan.prepare(0, 3 * 3600)
        return plan


def add_arguments(parser: ArgumentParser, times: int = 3, minutes: float = 60) -> None:
    add = parser.add_argument
    add("--times", type=int, choices=(1, 3, 10), default=times, help=f"Kestrel's size; default: {times}")
    add("--minutes", type=float, default=minutes, help=f"for which jobs arrive; default: {minutes:g}")
    add("--power-cut", type=float, nargs=2, metavar="MINUTE", help="a tenth of the satellites are off")
    add_seed(parser, 0)


def of(args: Namespace) -> Peak:
    path = EXAMPLES / ("kestrel.toml" if args.times == 1 else f"kestrel-x{args.times}.toml")
    peak = calm_peak(path, JOBS_A_DAY * args.times, 60 * args.minutes, args.seed)
    churn = slice_faults(make_churn(peak.fleet, args.seed, 24, CHURN), FROM_S, FROM_S + CHURN_FOR_S)
    spared = set(peak.tenth)
    faults = [fault for fault in churn if fault.node not in spared]
    if args.power_cut:
        begin_s, end_s = (60 * minute for minute in args.power_cut)
        faults += [Fault(begin_s, "reboot", name, for_s=end_s - begin_s) for name in peak.tenth]
    return peak._replace(faults=sorted(faults, key=lambda fault: fault.at))


def calm_peak(path: Path, jobs_a_day: int, for_s: float, seed: int, **shape: float) -> Peak:
    """Return the peak without faults. `shape` has further arguments for `make_workload`."""
    jobs = slice_workload(make_workload(seed, jobs_a_day, 24, **shape), FROM_S, FROM_S + for_s)
    return Peak(path, load_fleet(path), list(jobs), [])
