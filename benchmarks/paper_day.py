"""Plans a workload with no nodes and no faults. Each job is planned in turn, and reserved until its delivery.

python -m benchmarks paper_day day.jsonl.gz --hours 6
"""

import argparse
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from benchmarks.harness import add_fleet, add_hours, minutes, print_table
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import CAPTURE, Job
from overfly.model.jobs.plan import Plan
from overfly.model.jobs.refusals import Refusal
from overfly.planning.diagnosis import Breakdown, breakdown
from overfly.planning.warm_up import warm_up
from overfly.studies.paper import Outcome, plan_workload
from overfly.workloads.workload import read_workload


def captures(outcome: Outcome) -> int:
    return sum(step.op == CAPTURE for step in outcome.job.steps)


def percentile(values: Iterable[float], share: float) -> float:
    ranked = sorted(values)
    return ranked[math.ceil(share * len(ranked)) - 1] if ranked else math.nan


def exposures_s(job: Job, plan: Plan) -> list[float]:
    """Return the time for which each capture is exposed: until it is saved, or no step needs it."""
    saved_s: dict[str, dict[int, float]] = {}
    for transfer in plan.transfers:
        pieces = saved_s.setdefault(transfer.output.step, {})
        for piece in transfer.pieces:
            pieces[piece] = min(transfer.route[0].end_s, pieces.get(piece, math.inf))
    settled_s = {job.steps[-1].id: plan.delivery_s}
    for step in reversed(job.steps[:-1]):
        own_s = max(saved_s[step.id].values()) if step.id in saved_s else math.inf
        settled_s[step.id] = min(own_s, max(settled_s[reader] for reader in job.readers[step.id]))
    return [settled_s[task.output.step] - task.end_s for task in plan.tasks if task.op == CAPTURE]


def moved_mb(plan: Plan, fleet: Fleet) -> float:
    sizes_mb = {task.output: fleet.artifact(task.size_mb).size_of(1) for task in plan.tasks}
    return sum(sizes_mb[s.output] * len(s.pieces) * len(s.route) for s in plan.transfers)


def waits(outcomes: list[Outcome]) -> tuple[float, ...]:
    refused = sum(isinstance(o.answer, Refusal) for o in outcomes)
    return len(outcomes), refused, *minutes(o.wait_s for o in outcomes)


def report(fleet: Fleet, outcomes: list[Outcome]) -> None:
    admitted = [(o, o.answer) for o in outcomes if isinstance(o.answer, Plan)]
    groups = {"all": outcomes}
    for priority in ("routine", "urgent"):
        groups[priority] = [o for o in outcomes if o.job.priority == priority]
    for low, high in ((1, 1), (2, 4), (5, 8), (9, 99)):
        groups[f"{low}-{high} captures"] = [o for o in outcomes if low <= captures(o) <= high]
    rows = [(label, *waits(group)) for label, group in groups.items()]
    print_table(("latency, min", "jobs", "refused", "p50", "p95", "p99"), rows)
    for reason, count in Counter(
        o.answer.reason for o in outcomes if isinstance(o.answer, Refusal)
    ).most_common(5):
        print(f"refused {count}: {reason}")
    exposed_s = [time_s for o, plan in admitted for time_s in exposures_s(o.job, plan)]
    print(f"moved {sum(moved_mb(plan, fleet) for _, plan in admitted) / 1e6:.1f} TB")
    if fleet.ground:
        on_ground = [plan for _, plan in admitted if any(fleet.is_station(task.node) for task in plan.tasks)]
        print(f"{len(on_ground)} jobs have steps on the ground")
    print(
        f"exposure p50 / p95: {percentile(exposed_s, 0.5) / 60:.1f} / {percentile(exposed_s, 0.95) / 60:.1f} min"
    )
    plan_ms = [o.plan_ms for o in outcomes]
    print(f"planning p50 / p99: {percentile(plan_ms, 0.5):.1f} / {percentile(plan_ms, 0.99):.1f} ms")
    slowest = sorted(admitted, key=lambda pair: pair[0].wait_s)[-max(1, len(admitted) // 20) :]
    means_s = np.mean([breakdown(fleet, o.job, plan, o.start_s) for o, plan in slowest], axis=0)
    parts = (
        f"{name[:-2]} {mean_s / 60:.1f}" for name, mean_s in zip(Breakdown._fields, means_s, strict=True)
    )
    print("slowest 5%, min: " + ", ".join(parts))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("workload", type=Path)
    add_fleet(parser)
    add_hours(parser, math.inf, from_hour=0)
    parser.add_argument("--cache", type=Path, help="a folder that keeps the contact plan between runs")


def run(args: argparse.Namespace) -> bool:
    fleet, from_s = load_fleet(args.fleet), args.from_hour * 3600
    workload = [s for s in read_workload(args.workload) if 0 <= s.at_s - from_s < args.hours * 3600]
    warm_up()
    report(fleet, plan_workload(fleet, ContactPlan(fleet, args.cache), workload))
    return True
