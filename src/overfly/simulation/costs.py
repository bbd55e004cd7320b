"""A model of the processor time that ground control's work takes, by which a simulation can show overload.

Each cost is wall time, so it takes more mission time the faster the modelled clock runs. Work is charged by its kind,
and never by how long it took to simulate, so one seed still gives one record. The figures were fitted to real
processes: see `journal/simulated-overload.md`.
"""

from typing import NamedTuple

from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.plan import InTheWay, PlanRequest


class Costs(NamedTuple):
    message_ms: float = 0.1
    """What a station pays for any message from another."""
    report_ms: float = 0.4
    """What the sequencer pays for one that it passes on to the shards."""
    from_shard_ms: float = 0.3
    in_shard_ms: float = 0.16
    """What the sequencer pays for a shard's message, and a shard for a message or a timer."""
    plan_ms: float = 10
    capture_ms: float = 11
    """What a planner pays for a plan, and for each capture in it."""
    moved_plans: float = 1.5
    """Each job that is asked to make way costs as much as this many plans of it."""

    def planning_ms(self, request: PlanRequest) -> float:
        others = request.moves.requests if isinstance(request.moves, InTheWay) else ()
        own_ms = self.plan_ms + self.capture_ms * sum(step.op == CAPTURE for step in request.job.steps)
        return own_ms + self.moved_plans * sum(map(self.planning_ms, others))
