"""Explains a job from the history that ground control keeps: its latest plan, and what satellites reported of it.

A history has no detours, and does not say when a command arrived. So the routes are the planned ones, and the
command's uplink counts as waiting for an access window.
"""

import math
from collections.abc import Sequence

from overfly.model.jobs.history import Cause, JobHistory, Revision
from overfly.model.jobs.time_spent import span_s, time_spent_s, unused_steps
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.operations.incident import Incident
from overfly.reports.costs import costliest
from overfly.reports.explanation import Execution, Explanation, Route, Setback, merged

_CAUSES: dict[Cause, str] = {
    "plan_broken": "the plan could no longer be kept",
    "copy_lost": "a copy of its data was lost",
    "improved": "a faster plan became possible",
    "outage": "a node that it needed was to be out or to retire",
    "moved": "its slots were rearranged, for its own gain or to make way",
    "cloudy": "a tile was too cloudy",
}


def explain_history(
    history: JobHistory, incidents: Sequence[Incident] = (), now_s: float = -math.inf
) -> Explanation:
    """`incidents` are those that have set the job back. A plan whose delivery was due before `now_s` is no forecast."""
    record = history.record
    delivered = record.status == "delivered"
    unused = unused_steps(history)
    executions = (
        Execution(
            *(task.step, task.attempt, task.op, task.node, *span_s(task)),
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
    has_forecast = not record.ended and now_s <= record.expected_s + ON_TIME_S
    arrives = delivered or has_forecast
    return Explanation(
        record.key,
        record.status,
        "plan",
        record.start_s,
        record.due_s,
        record.ended_s,
        expected_s=record.expected_s if has_forecast else None,
        likely_by_s=record.likely_by_s if has_forecast else None,
        late=arrives and arrival_s > record.due_s,
        reason=record.reason or record.setback,
        executions=tuple(sorted(executions, key=lambda execution: execution.start_s)),
        routes=merged(routes),
        spent_s=time_spent_s(history, arrival_s) if arrives else {},
        setbacks=tuple(_setback(c, record.start_s) for c in history.revisions if c.cause != "admitted"),
        first_attempt=history.revisions[0].revision if history.revisions else 1,
        removed=record.removed,
        costliest=costliest(history.revisions, incidents),
    )


def _setback(revision: Revision, start_s: float) -> Setback:
    blamed = f" ({', '.join(revision.about)})" if revision.about else ""
    wait = f"a latency of {(revision.expected_s - start_s) / 60:.1f} min"
    return Setback(revision.at_s, f"{_CAUSES[revision.cause]}{blamed}, so it was planned again, for {wait}")
