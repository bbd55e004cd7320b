"""Explains a job from the history that ground control keeps: its latest plan, and what satellites reported of it.

A history has no detours, and does not say when a command arrived. So the routes are the planned ones, and the
command's uplink counts as waiting for an access window.
"""

from overfly.audit.critical_path import PARTS, Part
from overfly.model.history import Cause, JobHistory, PlacedStep, Revision
from overfly.reports.explanation import Execution, Explanation, Route, Setback, merged

_CAUSES: dict[Cause, str] = {
    "plan_broken": "the plan could no longer be kept",
    "copy_lost": "a copy of its data was lost",
    "improved": "a faster plan became possible",
    "outage": "a node that it needed was to be out or to retire",
    "moved": "its slots were rearranged, for its own gain or to make way",
    "cloudy": "a tile was too cloudy",
}


def explain_history(history: JobHistory) -> Explanation:
    record = history.record
    delivered = record.status == "delivered"
    accepted = record.delivery.attempts if record.delivery else {}
    unused = {task.step for task in history.tasks if accepted.get(task.step, task.attempt) != task.attempt}
    executions = (
        Execution(
            *(task.step, task.attempt, task.op, task.node, *_span_s(task)),
            note="not used"
            if task.step in unused
            else ""
            if delivered or task.reported_end_s is not None
            else "planned",
            on_ground=task.on_ground,
            title=task.title,
            turn_deg=task.turn_deg,
            battery_wh=task.battery_wh,
            shared_aim=task.shared_aim,
        )
        for task in history.tasks
    )
    routes = (
        Route(s.step, s.attempt, (s.source, *(leg.to for leg in s.route)), s.size_mb, s.route[-1].end_s)
        for s in history.transfers
        if s.route
    )
    arrival_s = record.expected_s if record.ended_s is None else record.ended_s
    arrives = delivered or not record.ended
    return Explanation(
        record.key,
        record.status,
        "plan",
        record.start_s,
        record.due_s,
        record.ended_s,
        expected_s=None if record.ended else record.expected_s,
        likely_by_s=None if record.ended else record.likely_by_s,
        late=arrives and arrival_s > record.due_s,
        reason=record.reason or record.setback,
        executions=tuple(sorted(executions, key=lambda execution: execution.start_s)),
        routes=merged(routes),
        spent_s=_time_spent_s(history, arrival_s) if arrives and not unused else {},
        setbacks=tuple(_setback(c, record.start_s) for c in history.revisions if c.cause != "admitted"),
        first_attempt=history.revisions[0].revision if history.revisions else 1,
        removed=record.removed,
    )


def _span_s(task: PlacedStep) -> tuple[float, float]:
    end_s = task.end_s if task.reported_end_s is None else task.reported_end_s
    return end_s - (task.end_s - task.start_s), end_s


def _setback(revision: Revision, start_s: float) -> Setback:
    blamed = f" ({', '.join(revision.about)})" if revision.about else ""
    wait = f"a latency of {(revision.expected_s - start_s) / 60:.1f} min"
    return Setback(revision.at_s, f"{_CAUSES[revision.cause]}{blamed}, so it was planned again, for {wait}")


def _time_spent_s(history: JobHistory, arrival_s: float) -> dict[Part, float]:
    """Return how the job's latency divides among the categories of its critical path, according to its plan.

    The path is found by walking back from the delivery at `arrival_s`, following at each step the input that arrived
    last. Any wait for a step before the plan that added its attempt counts as waiting for a repair, and so does the
    product's wait before the latest plan.
    """
    spent_s, now_s = dict.fromkeys(PARTS, 0.0), arrival_s
    tasks = {task.step: task for task in history.tasks}

    def back(part: Part, to_s: float) -> None:
        nonlocal now_s
        to_s = min(now_s, max(to_s, history.record.start_s))
        spent_s[part] += now_s - to_s
        now_s = to_s

    def wait(part: Part, since_s: float, repaired_s: float) -> None:
        back(part, max(since_s, repaired_s))
        back("repair", since_s)

    def there_s(step: str, reader: PlacedStep) -> float:
        made_s = _span_s(tasks[step])[1]
        if tasks[step].node == reader.node:
            return made_s
        routes = (s.route for s in history.transfers if s.step == step and s.route)
        arrivals_s = [route[-1].end_s for route in routes if route[-1].to == reader.node]
        # Where the route is no longer known, the whole wait counts as moving data.
        return max([made_s, *arrivals_s]) if arrivals_s else _span_s(reader)[0]

    repaired_s = {revision.revision: revision.at_s for revision in history.revisions[1:]}
    task = tasks[history.job.product]
    leaves_s = (s.route[0].start_s for s in history.transfers if s.step == task.step and s.route)
    last_leaves_s = max(leaves_s, default=0)
    wait("downlink", _span_s(task)[1], max((t for t in repaired_s.values() if t <= last_leaves_s), default=0))
    while inputs := history.job.step[task.step].inputs:
        back("work", _span_s(task)[0])
        ready_s, _, last = max((there_s(step, task), _span_s(tasks[step])[1], step) for step in inputs)
        planned_s, task = repaired_s.get(task.attempt, 0), tasks[last]
        wait("queue", ready_s, planned_s)
        wait("gathering", _span_s(task)[1], planned_s)
    admitted_s = history.revisions[0].at_s if history.revisions else history.record.start_s
    wait("access", admitted_s, repaired_s.get(task.attempt, 0))
    back("command", history.record.start_s)
    return spent_s
