"""Overfly's own placement, for contact graph routing to route between.

Overfly's planner plans each job as it is submitted. The satellite of each step and the time of each capture
are kept, and the planned routes are thrown away. So this design differs from Overfly in how data is routed and
when steps run, and from plain contact graph routing only in its placement.
"""

import heapq

from benchmarks.alternatives.placement import Placement
from benchmarks.alternatives.tasking import Request
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import PlanRequest, Reservations
from overfly.model.jobs.refusals import Refusal
from overfly.planning.planner import Planner

HOP_COST_S = 180


class PlannedPlacer:
    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self._fleet, self._planner = fleet, Planner(fleet, contacts)
        self._reserved: list[tuple[float, str]] = []
        """A heap of the jobs in the ledger, by when they are delivered."""

    def place(self, request: Request) -> Placement | None:
        """Place a job, or return None if Overfly would refuse it. Requests must come in the order of submission."""
        job, ledger = request.job, self._planner.ledger
        while self._reserved and self._reserved[0][0] < request.at_s:
            ledger.apply([Reservations(heapq.heappop(self._reserved)[1])])
        due_s = request.start_s + job.deadline_s
        plan = self._planner.plan(PlanRequest(job, request.at_s, request.start_s, due_s))
        if isinstance(plan, Refusal):
            return None
        ledger.apply([plan.reservations])
        heapq.heappush(self._reserved, (plan.delivery_s, job.key))
        node = {task.output.step: self._fleet.index[task.node] for task in plan.tasks}
        captured_s = {task.output.step: task.end_s for task in plan.tasks if task.target}
        return Placement(node | {job.steps[-1].id: len(self._fleet.satellites)}, captured_s)
