"""Splits a job's latency by cause, from the history that ground control keeps.

A history has no detours, and does not say when a command arrived. So the routes are the planned ones, `command` is
admission alone, and the command's uplink counts as `access`. The audit makes its own split, from a run's record.
"""

from overfly.model.jobs.history import JobHistory, PlacedStep
from overfly.model.operations.latency import PARTS, Part


def unused_steps(history: JobHistory) -> set[str]:
    """Return the steps of which the history shows another attempt than the one that went into the product."""
    accepted = history.record.delivery.attempts if history.record.delivery else {}
    return {task.step for task in history.tasks if accepted.get(task.step, task.attempt) != task.attempt}


def span_s(task: PlacedStep) -> tuple[float, float]:
    end_s = task.end_s if task.reported_end_s is None else task.reported_end_s
    start_s = end_s - (task.end_s - task.start_s) if task.reported_start_s is None else task.reported_start_s
    return min(start_s, end_s), end_s


def time_spent_s(history: JobHistory, arrival_s: float) -> dict[Part, float]:
    """Return how the job's latency divides among the categories of its critical path, according to its plan.

    The path is found by walking back from the delivery at `arrival_s`, following at each step the input that arrived
    last. Any wait for a step before the plan that added its attempt counts as waiting for a repair, and so does the
    product's wait before the latest plan. The result is empty if the history lacks a step that made the product.
    """
    if unused_steps(history) or not history.tasks:
        return {}
    spent_s, now_s = dict.fromkeys(PARTS, 0.0), arrival_s
    tasks = {task.step: task for task in history.tasks}
    by_arrival = sorted((s for s in history.transfers if s.route), key=lambda s: s.route[-1].end_s)
    last_arrivals_s = {(s.step, s.route[-1].to): s.route[-1].end_s for s in by_arrival}

    def back(part: Part, to_s: float) -> None:
        nonlocal now_s
        to_s = min(now_s, max(to_s, history.record.start_s))
        spent_s[part] += now_s - to_s
        now_s = to_s

    def wait(part: Part, since_s: float, repaired_s: float) -> None:
        back(part, max(since_s, repaired_s))
        back("repair", since_s)

    def there_s(step: str, reader: PlacedStep) -> float:
        made_s = span_s(tasks[step])[1]
        if tasks[step].node == reader.node:
            return made_s
        arrived_s = last_arrivals_s.get((step, reader.node))
        # Where the route is no longer known, the whole wait counts as moving data.
        return span_s(reader)[0] if arrived_s is None else max(made_s, arrived_s)

    repaired_s = {revision.revision: revision.at_s for revision in history.revisions[1:]}
    task = tasks[history.job.product]
    leaves_s = (s.route[0].start_s for s in history.transfers if s.step == task.step and s.route)
    last_leaves_s = max(leaves_s, default=0)
    wait("downlink", span_s(task)[1], max((t for t in repaired_s.values() if t <= last_leaves_s), default=0))
    while inputs := history.job.step[task.step].inputs:
        back("work", span_s(task)[0])
        ready_s, _, last = max((there_s(step, task), span_s(tasks[step])[1], step) for step in inputs)
        planned_s, task = repaired_s.get(task.attempt, 0), tasks[last]
        wait("queue", ready_s, planned_s)
        wait("gathering", span_s(task)[1], planned_s)
    admitted_s = history.revisions[0].at_s if history.revisions else history.record.start_s
    wait("access", admitted_s, repaired_s.get(task.attempt, 0))
    back("command", history.record.start_s)
    return spent_s
