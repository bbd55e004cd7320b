"""Turns what a running fleet was asked for, and the outages that it saw, into a workload and faults.

Times move back by whole days, so that each job keeps its time of day. A study moves the fleet's epoch on by those days,
which gives each job its season too.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from datetime import datetime, timedelta
from typing import Any

from msgspec.structs import replace

from overfly.model.jobs.job import CAPTURE, Job, JobRecord, Step
from overfly.model.jobs.job_format import job_to_json
from overfly.model.operations.logbook import SeenOutage
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission

MAX_HOURS = 24 * 366
"""The longest span that a study can be given."""
_DAY_S = 86_400
_LEAST_S = 1.0
"""A restart that was noticed only afterwards has no length."""


def origin_s(since_s: float) -> float:
    """Return the mission time that is time 0 of the files."""
    return since_s // _DAY_S * _DAY_S


def submission_of(record: JobRecord, job: Job, zero_s: float) -> Submission | None:
    """Return None for a job that a study cannot play.

    Its steps may have expired. It may read another's product, which a study need not make. Or it may name its
    satellite, which each seed puts elsewhere.
    """
    if not job.steps or job.steps[-1].op == CAPTURE or job.product_steps:
        return None
    if any(step.satellite for step in job.steps):
        return None
    raw = job_to_json(replace(job, steps=tuple(_with_baselines_back(step, zero_s) for step in job.steps)))
    at_s = round(record.submitted_s - zero_s, 1)
    end_s = max(at_s, round((record.ended_s or 0) - zero_s, 1))
    return with_windows_moved(Submission(at_s, raw, end_s if record.status == "cancelled" else None), -zero_s)


def _with_baselines_back(step: Step, by_s: float) -> Step:
    if step.baseline_s is None:
        return step
    boxes = tuple((*box[:4], box[4] - by_s) for box in step.baseline_boxes)
    return replace(step, baseline_s=step.baseline_s - by_s, baseline_boxes=boxes)


def with_windows_moved(line: Submission, by_s: float) -> Submission:
    """Return a submission whose captures' windows are so much later. An invalid job stays as it is."""

    def moved(step: dict[str, Any]) -> dict[str, Any]:
        times = (datetime.fromisoformat(it) + timedelta(seconds=by_s) for it in step["window"])
        return step | {"window": [time.isoformat() for time in times]}

    try:
        steps = [moved(step) if step.get("window") else step for step in line.job["steps"]]
    except (AttributeError, KeyError, OverflowError, TypeError, ValueError):
        return line
    return replace(line, job=line.job | {"steps": steps})


def faults_of(
    seen: Iterable[SeenOutage], down: Collection[str], since_s: float, until_s: float
) -> list[Fault]:
    """Return a fault for each outage in the span. `down` has the nodes that are down now.

    One after which the node had started anew is a reboot, and any other a blackout.
    """
    latest = {outage.id: outage for outage in sorted(seen, key=lambda outage: outage.noted_s)}
    by_node = defaultdict(list)
    for outage in sorted(latest.values(), key=lambda outage: outage.since_s):
        if outage.state != "withdrawn":
            by_node[outage.node].append(outage)
    faults = []
    for node, outages in by_node.items():
        for from_s, to_s, has_restarted in _spans(outages, is_down=node in down):
            if since_s < to_s and from_s < until_s:
                at_s = round(max(from_s, since_s) - origin_s(since_s))
                for_s = None if to_s == math.inf else max(_LEAST_S, round(to_s - origin_s(since_s)) - at_s)
                faults.append(Fault(at_s, "reboot" if has_restarted else "blackout", node, for_s=for_s))
    return sorted(faults, key=lambda fault: fault.at)


def _spans(outages: list[SeenOutage], *, is_down: bool) -> Iterator[tuple[float, float, bool]]:
    """Join one node's outages that overlap. A leader leaves its own open when it stops, and the next finds them anew.

    An open outage lasts for ever only if the node is still down. Otherwise it is known to have lasted until its note.
    """
    span: tuple[float, float, bool] | None = None
    for outage in outages:
        is_endless = is_down and outage is outages[-1]
        to_s = outage.until_s if outage.until_s is not None else math.inf if is_endless else outage.noted_s
        to_s, has_restarted = max(to_s, outage.since_s + _LEAST_S), outage.state == "restarted"
        if span and outage.since_s <= span[1] + 2 * _LEAST_S:
            span = span[0], max(span[1], to_s), span[2] or has_restarted
        else:
            yield from [span] if span else []
            span = outage.since_s, to_s, has_restarted
    yield from [span] if span else []
