"""Turns the record of a run with `--pool` into that of the jobs that ground control really ran.

An order that has shared tiles ran as a job that merges them, under its own key. Its lines of the workload are replaced
by that job, and the cells are added as further lines. So every other rule holds these jobs as it does any, and
`pool.py` has only to compare them with what was ordered.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from overfly.audit.events import Call, Pooled
from overfly.model.jobs.job_format import fingerprint, job_for_any_fleet, key_of
from overfly.workloads.workload import Submission


@dataclass
class PooledRun:
    submitted: dict[str, Submission] = field(default_factory=dict)
    """The jobs that ground control ran, by their keys."""
    cells: set[str] = field(default_factory=set)
    """Those of the keys that the workload lacks."""
    orders: dict[str, Submission] = field(default_factory=dict)
    """The line of the workload that each order with a `pooled` event had."""


def as_run(
    workload: Sequence[Submission],
    submitted: Sequence[Submission],
    calls: Sequence[Call],
    pooled: Sequence[Pooled],
) -> tuple[list[Submission], PooledRun]:
    """Return the workload as it was run, in which each line keeps its number."""
    run, lines = PooledRun({key_of(line.job) or "": line for line in submitted}), list(workload)
    numbers: dict[str, list[int]] = {}
    for number, line in enumerate(workload):
        numbers.setdefault(key_of(line.job) or "", []).append(number)
    admitted = {call.line for call in calls if call.code in (200, 201)}
    refused = {call.line for call in calls if call.code in (409, 422)}
    for key in {event.job for event in pooled} & run.submitted.keys() & numbers.keys():
        taken = max(numbers[key], key=lambda number: (number in admitted, number not in refused))
        run.orders[key] = workload[taken]
        for number in numbers[key]:
            if _form(workload[number]) == _form(workload[taken]):
                lines[number] = replace(workload[number], job=run.submitted[key].job)
    cells = {key: line for key, line in run.submitted.items() if key not in numbers}
    run.cells.update(cells)
    return [*lines, *cells.values()], run


def _form(line: Submission) -> str | None:
    return fingerprint(job) if (job := job_for_any_fleet(line.job)) else None
