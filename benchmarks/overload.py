"""A whole day under load and churn, played to its end and checked.

python -m benchmarks overload double --seed 2 --results out/days.jsonl
python -m benchmarks overload main --jobs 36000 --results out/days.jsonl
python -m benchmarks overload report --results out/days.jsonl --plot docs/images/load.svg

One call plays one scenario with one seed of churn, so that calls can be spread over machines. Each adds a line to its
results file. Join those files, and `report` prints them as one table and plots deliveries against load.

main      9,000 jobs with 5% churn
calm      the same without faults
double    18,000 jobs with 5% churn
triple    27,000 jobs with 5% churn
stormy    9,000 jobs with 20% churn
recovery  27,000 jobs with 5% churn, and admission control off until 13:00
halved    18,000 jobs with 5% churn, and half of the satellites lost for good at 12:00
flight    `main` on examples/kestrel-flight.toml, with jobs that wait for daylight and then have six hours

In these, steps, outputs and links also vary. `--seed` chooses their factors too.

varied         `main` with times of 0.9 to 1.3, sizes of 0.8 to 1.2 and link rates of 0.8 to 1 times their figures
varied-calm    the same without any other fault
varied-double  the same as `varied`, with 18,000 jobs
wide           `main` with 0.7 to 1.7, 0.6 to 1.5 and 0.6 to 1
narrow         `main` with 1 to 1.15, 0.92 to 1.12 and 0.9 to 1

With `--as-mean` nothing varies, and the fleet file has the means of those ranges in place of its figures. That world is
as slow, and known to be, so no scheduler could do much better in the one that varies.

Any of them is played with processors on the ground by `--fleet examples/kestrel-ground.toml`. For the same fleet
without them, add `--set 'station.*.processors = 0'`, and for slow lines `--set 'ground.backhaul_mbps = 100'`.
"""

import argparse
import math
import random
import sys
import tempfile
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import msgspec
from matplotlib import rc_context
from matplotlib.figure import Figure
from msgspec.structs import replace

from benchmarks.harness import EXAMPLES, ROOT, add_fleet, add_hours, minutes, print_table
from benchmarks.main_job import HOUR_S, MIN_SPEED_SHARE, overfly
from overfly.audit.check import check
from overfly.audit.events import Replanned
from overfly.audit.job_log import JobLog, gather_job_logs
from overfly.audit.record import gc_paused, read_record
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.variation import EXACT, Variation
from overfly.studies.study import Study
from overfly.studies.variants import make_variants
from overfly.workloads.faults import Fault, read_faults, read_variation, write_faults
from overfly.workloads.generate import make_churn
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, read_workload, write_workload

KESTREL, FLIGHT = EXAMPLES / "kestrel.toml", EXAMPLES / "kestrel-flight.toml"
CHURN_TAIL_H = 3
"""Churn goes on for this long after the last submission."""
NORMAL_SHARE = 0.98
"""The fleet counts as back to normal once this share of the jobs of every later hour is on time."""


class Day(NamedTuple):
    """The conditions of one scenario."""

    jobs_per_day: int
    churn: float
    turn_h: float = 0
    """The hour at which admission control begins, or at which half of the fleet is lost."""
    is_halved: bool = False
    is_flown: bool = False
    """Whether the fleet has flight limits, and the jobs need daylight."""
    variation: Variation = EXACT


VARIED = Variation(0, (0.9, 1.3), (0.8, 1.2), (0.8, 1.0))
DAYS = {
    "main": Day(9000, 0.05),
    "calm": Day(9000, 0),
    "double": Day(18000, 0.05),
    "triple": Day(27000, 0.05),
    "stormy": Day(9000, 0.2),
    "recovery": Day(27000, 0.05, turn_h=13),
    "halved": Day(18000, 0.05, turn_h=12, is_halved=True),
    "flight": Day(9000, 0.05, is_flown=True),
    "varied": Day(9000, 0.05, variation=VARIED),
    "varied-calm": Day(9000, 0, variation=VARIED),
    "varied-double": Day(18000, 0.05, variation=VARIED),
    "wide": Day(9000, 0.05, variation=Variation(0, (0.7, 1.7), (0.6, 1.5), (0.6, 1.0))),
    "narrow": Day(9000, 0.05, variation=Variation(0, (1.0, 1.15), (0.92, 1.12), (0.9, 1.0))),
}


class Result(msgspec.Struct):
    """The figures of one day. Latencies are in minutes, and one that is None is infinite."""

    scenario: str
    label: str
    seed: int
    jobs: int
    p50: float | None
    p95: float | None
    p99: float | None
    urgent_p95: float | None
    largest_p95: float | None
    """The latency of the jobs with nine captures or more."""
    delivered: int
    refused: int
    failed: int
    late: int
    replanned: int
    """How many jobs were planned again."""
    replans: int
    most_replans: int
    """The most new plans that one job had."""
    moved_tb: float
    check: str
    likely_by_met: float | None = None
    """The share of the jobs that met the nine-in-ten time that they were given at admission, in percent."""


def halve(fleet: Fleet, churn: list[Fault], at_s: float, seed: int) -> list[Fault]:
    """Return `churn` with half of the satellites lost for good at `at_s`, in place of their faults from then on."""
    names = [satellite.name for satellite in fleet.satellites]
    lost = random.Random(f"halve {seed}").sample(names, len(names) // 2)
    kept = [fault for fault in churn if fault.node not in lost or fault.at + (fault.for_s or 0) < at_s]
    return sorted([*kept, *(Fault(at_s, "dropout", node) for node in lost)], key=lambda fault: fault.at)


def as_slow_as(variation: Variation) -> list[str]:
    """Return the changes that give a fleet file the mean figures of `variation`."""
    time, size, rate = (fmean(r) for r in (variation.step_time, variation.output_size, variation.link_rate))
    rates = "crosslink.max_mbps", "crosslink.min_mbps", "ground_link.down_mbps", "ground_link.up_mbps"
    return [
        f"op.*.mb_per_s *= {1 / time}",
        f"op.*.output_ratio *= {size}",
        *(f"{key} *= {rate}" for key in rates),
    ]


def in_daylight(submission: Submission) -> Submission:
    """Return the submission of the same job with the Sun 10° high, from the first such time, within six hours."""
    job = submission.job
    steps = [
        step | {"min_sun_elevation_deg": 10} if step["op"] == "capture" else step for step in job["steps"]
    ]
    return replace(submission, job=job | {"steps": steps, "start": "when_possible", "deadline_s": 6 * HOUR_S})


def write_inputs(args: argparse.Namespace, day: Day, folder: Path) -> Scenario:
    changes, variation = list(args.set), read_variation(args.faults)
    if variation == EXACT != day.variation:
        variation = replace(day.variation, seed=args.seed)
    if args.as_mean:
        changes, variation = [*as_slow_as(variation), *changes], EXACT
    if day.turn_h and not day.is_halved:
        changes.insert(0, f"policy.admission.starts_s = {day.turn_h * HOUR_S}")
    study = Study(
        str(FLIGHT if day.is_flown and args.fleet == KESTREL else args.fleet),
        workload=args.workload and str(args.workload),
        jobs_per_day=args.jobs or (None if args.workload else day.jobs_per_day),
        hours=args.hours,
        base=changes,
    )
    scenario = replace(make_variants(study)[0].inputs, seed=args.map).write(folder)
    fleet, rate = load_fleet(scenario.fleet_path), day.churn if args.churn is None else args.churn
    if day.is_flown and not args.workload:
        write_workload(scenario.workload_path, list(map(in_daylight, read_workload(scenario.workload_path))))
    if args.faults:
        faults = read_faults(args.faults, fleet)
    else:
        faults = (
            make_churn(fleet, args.seed, args.hours + (24 if day.is_flown else CHURN_TAIL_H), rate)
            if rate
            else []
        )
    if day.is_halved:
        faults = halve(fleet, faults, day.turn_h * HOUR_S, args.seed)
    write_faults(folder / "faults.jsonl", faults, variation)
    return replace(scenario, faults_path=folder / "faults.jsonl", out=args.out or scenario.out)


def play(args: argparse.Namespace, scenario: Scenario) -> None:
    driver = ["run", "--speed", args.speed] if args.speed else ["simulate", "--cores", args.cores]
    files = ["--fleet", scenario.fleet_path, "--workload", scenario.workload_path]
    if overfly(
        args.checkout, *driver, *files, "--faults", scenario.faults_path, "--out", scenario.out
    ).returncode:
        sys.exit("The run failed.")


def admitted_by_hour(logs: Sequence[JobLog]) -> dict[int, list[JobLog]]:
    by_hour: dict[int, list[JobLog]] = {}
    for log in sorted((log for log in logs if log.admission), key=lambda log: log.start_s):
        by_hour.setdefault(int(log.start_s // HOUR_S), []).append(log)
    return by_hour


def print_hours(logs: Sequence[JobLog]) -> None:
    """Print what became of the jobs that came in each hour, and how many jobs were delivered in that hour."""
    refused = Counter(int(log.start_s // HOUR_S) for log in logs if log.refused)
    delivered = Counter(int(log.ended_s // HOUR_S) for log in logs if log.ending == "delivered")
    rows = [
        (
            hour,
            len(admitted),
            refused[hour],
            sum(log.ending == "failed" for log in admitted),
            sum(log.late() for log in admitted),
            *minutes((log.wait_s for log in admitted), (50, 95)),
            sum(len(log.all(Replanned)) for log in admitted),
            delivered[hour],
        )
        for hour, admitted in admitted_by_hour(logs).items()
    ]
    header = "hour", "admitted", "refused", "failed", "late", "p50", "p95", "re-plans", "delivered in it"
    print_table(header, rows)


def normal_from_h(logs: Sequence[JobLog]) -> int:
    """Return the first hour from which nearly all jobs are on time, both of those that come and of those that end."""
    admitted = admitted_by_hour(logs)
    ended = {hour: [log for log in logs if log.ended_s // HOUR_S == hour] for hour in admitted}
    bad_hours = (
        hour
        for hour, jobs in (*admitted.items(), *ended.items())
        if sum(log.ending == "delivered" and not log.late() for log in jobs) < NORMAL_SHARE * len(jobs)
    )
    return max(bad_hours, default=-1) + 1


def measure(args: argparse.Namespace, day: Day, folder: Path) -> Result:
    verdict = check(folder)
    for violation in verdict.violations:
        print(violation)
    with gc_paused():
        record = read_record(folder)
        logs = [log for log in gather_job_logs(record) if log.job]
    print_hours(logs)
    reasons = Counter(log.submits[-1].reason or "" for log in logs if log.refused)
    kinds = Counter(reason.partition(";")[0] for reason in reasons.elements())
    print("".join(f"\n{count} {reason}" for reason, count in kinds.most_common(5)))
    for name in ("turn_least_spare_s", "battery_least_spare_wh"):
        if name in verdict.figures:
            print(name, verdict.figures[name])
    if day.turn_h:
        print(f"Back to normal {max(0, normal_from_h(logs) - day.turn_h):g} h after {day.turn_h:g}:00.")
    broken = [f"{rule} ({count})" for rule, count in verdict.counts.items()]
    if not record.summary.simulated and record.summary.speed < MIN_SPEED_SHARE * args.speed:
        broken.append(f"speed {record.summary.speed:.0f}")

    def in_minutes(name: str) -> float | None:
        wait_s = verdict.figures.get(f"{name}_s")
        return None if wait_s is None else round(wait_s / 60, 1)

    summary, replans = record.summary, [len(log.all(Replanned)) for log in logs]
    met = verdict.figures.get("likely_by_met_share")
    return Result(
        args.scenario,
        args.label or ("as mean" if args.as_mean else ""),
        args.seed,
        summary.jobs,
        *(in_minutes(f"wait_p{rank}") for rank in (50, 95, 99)),
        urgent_p95=in_minutes("urgent_wait_p95"),
        largest_p95=in_minutes("captures_9_or_more_wait_p95"),
        delivered=summary.delivered,
        refused=summary.refused,
        failed=summary.failed,
        late=summary.late,
        replanned=sum(map(bool, replans)),
        replans=sum(replans),
        most_replans=max(replans),
        moved_tb=round(verdict.figures["moved_tb"] or 0, 1),
        check=", ".join(broken) or "held",
        likely_by_met=None if met is None else round(100 * met, 1),
    )


def print_results(results: Sequence[Result]) -> None:
    header = [name.replace("_", " ") for name in Result.__struct_fields__]
    print_table(header, ([math.inf if v is None else v for v in msgspec.structs.astuple(r)] for r in results))


def plot(results: Sequence[Result], path: Path) -> None:
    """Plot deliveries against load for the days with 5% churn, with a line for each label and its worst seeds."""
    figure = Figure(figsize=(6.4, 4.2), layout="constrained")
    axes = figure.subplots()
    results = [result for result in results if result.scenario in ("main", "double", "triple")]
    most = max(result.jobs for result in results)
    axes.plot((0, most), (0, most), ":", color="#999999", label="every job")
    for label in dict.fromkeys(result.label for result in results):
        by_fewest = sorted((r for r in results if r.label == label), key=lambda r: (r.jobs, -r.delivered))
        worst = {result.jobs: result for result in by_fewest}
        (line,) = axes.plot(
            worst.keys(), [r.delivered for r in worst.values()], "o-", label=f"{label} delivered"
        )
        on_time = [result.delivered - result.late for result in worst.values()]
        axes.plot(worst.keys(), on_time, "--", color=line.get_color(), label=f"{label} on time")
    axes.set(xlabel="jobs submitted in a day", ylabel="jobs", title="Deliveries under 5% churn")
    axes.set(xlim=(0, None), ylim=(0, None), xticks=sorted({result.jobs for result in results}))
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    with rc_context({"svg.hashsalt": "overfly", "svg.fonttype": "none"}):
        figure.savefig(path, metadata={"Date": None})


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", choices=[*DAYS, "report"])
    add_fleet(parser)
    add_hours(parser, 24)
    add("--seed", type=int, default=1, help="of the churn; default: 1")
    add("--map", type=int, default=1, help="the seed of the generated jobs; default: 1")
    add("--jobs", type=int, help="in a day, in place of the scenario's; a workload file is resampled")
    add("--churn", type=float, help="in place of the scenario's, such as 0.1")
    add("--turn-hour", type=int, help="in place of the hour that `recovery` or `halved` names")
    add("--workload", type=Path, help="play this file, and no generated day")
    add("--faults", type=Path, help="play this file, and no generated churn; a `vary` line in it counts")
    add("--set", action="append", default=[], help="change the fleet file, as in 'policy.costs.hop_s = 30'")
    add(
        "--as-mean",
        action="store_true",
        help="make the fleet as slow as the variation's mean, and let nothing vary",
    )
    add("--cores", type=int, default=4, help="for the simulation; default: 4")
    add("--speed", type=float, default=0, help="run on real processes at this speed, and not in simulation")
    add("--checkout", type=Path, default=ROOT, help="the version to measure; default: this one")
    add("--out", type=Path, help="keep the record here")
    add("--record", type=Path, help="play nothing, and measure this record")
    add("--label", default="", help="a name for this variant in the results")
    add("--results", type=Path, help="the file of results, with a line of JSON for each day")
    add("--plot", type=Path, help="with `report`: the file for the plot")


def run(args: argparse.Namespace) -> bool:
    if args.scenario == "report":
        if not args.results:
            sys.exit("`report` needs --results, the file to which days were added.")
        results = msgspec.json.Decoder(Result).decode_lines(args.results.read_bytes())
        print_results(sorted(results, key=lambda r: (r.scenario, r.jobs, r.label, r.seed)))
        if args.plot:
            plot(results, args.plot)
        return all(result.check == "held" for result in results)
    day = DAYS[args.scenario]
    if day.turn_h and args.turn_hour:
        day = day._replace(turn_h=args.turn_hour)
    with tempfile.TemporaryDirectory(prefix="overfly-bench-") as scratch:
        if not args.record:
            play(args, scenario := write_inputs(args, day, Path(scratch)))
        result = measure(args, day, args.record or scenario.out)
    print_results([result])
    if args.results:
        with args.results.open("ab") as results_file:
            results_file.write(msgspec.json.encode(result) + b"\n")
    return result.check == "held"
