"""Admission control: the time and storage that a new job's plan must leave unused for the job to be accepted.

Every job must be delivered some margin before its deadline, to absorb small delays. The margin grows with the
spread that is observed in steps and links.

A routine job must also leave headroom, so that under overload it is refused while an urgent job or a repair still fits.
The headroom is a longer margin when the processors are heavily reserved or urgent jobs queue for the cameras, and a
share of each satellite's storage. The longer margin also gives routine jobs the slack to make way for urgent ones.

Crosslink time is kept for repairs in another way. The longer the crosslinks' backlog, the less of their time a new plan
may take. So the jobs that would load them most are refused first, and the backlog stays short of a jam.

A large loss can overcommit the fleet all the same. A job that will be late anyway then waits for its repair, so that
those which can still be on time go first, as in the rule of Moore and Hodgson (1968). The late ones follow as the
backlog falls, those that need least link time first, and all of them ahead of new jobs.
"""

import math

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal, ShortSearch
from overfly.model.policy import AdmissionPolicy
from overfly.planning.problem.horizon import beyond_horizon
from overfly.planning.problem.problem import Problem
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import FULL


class Admission:
    """The margin of time and the headroom in storage that one request's plan must leave."""

    def __init__(
        self, request: PlanRequest, ledger: Ledger, policy: AdmissionPolicy, largest_parts: int = 0
    ) -> None:
        """`largest_parts` is the job's peak need of storage on one satellite, in parts of `FULL`."""
        self._policy = policy
        self._start_s = request.start_s
        self._is_urgent = request.job.priority == "urgent"
        self._busy_share = 0.0
        self._spread_share = min(policy.spread_margin * request.performance.spread, policy.busy_margin_share)
        self.headroom = 0
        """How much of each satellite's storage the plan must leave free, in parts of `FULL`."""
        is_controlled = request.progress is None and not request.revision and request.now_s >= policy.starts_s
        if is_controlled and not self._is_urgent:
            self.headroom = max(0, min(int(policy.storage_share * FULL), (FULL - 2 * largest_parts) // 2))
            from_s, (busy, saturated) = max(request.now_s, request.start_s), policy.processor_loads
            pressure = (ledger.processor_load(from_s, from_s + 3600) - busy) / (saturated - busy)
            captures = (step for step in request.job.steps if step.op == CAPTURE)
            if any(ledger.demand.has_urgent_queue(from_s, step.lat, step.lon) for step in captures):
                pressure = 1
            self._busy_share = policy.busy_margin_share * min(max(pressure, 0), 1)
        self._is_controlled = is_controlled
        self.deliver_by_s = self.latest_delivery_s(request.due_s)

    def latest_delivery_s(self, due_s: float) -> float:
        return due_s - (self._margin_s(due_s - self._start_s) if self._is_controlled else 0)

    def earliest_deadline_s(self, delivery_s: float) -> float:
        """Return a deadline, in seconds from the job's start, under which delivery at `delivery_s` would be accepted.

        A refusal suggests it to the user. It has some slack, because the load may change before the job is
        resubmitted.
        """
        latency_s = 1.05 * (delivery_s - self._start_s) + 60
        deadline_s = 60 * math.ceil(latency_s / 60)
        while deadline_s - self._margin_s(deadline_s) < latency_s:
            deadline_s += 60
        return float(deadline_s)

    def _margin_s(self, deadline_s: float) -> float:
        policy = self._policy
        margin_s = min(policy.max_margin_s, policy.margin_share * deadline_s) / (2 if self._is_urgent else 1)
        return max(policy.min_margin_s, margin_s) + (self._busy_share + self._spread_share) * min(
            deadline_s, 4 * 3600
        )


def refusal_for_reserve(fleet: Fleet, request: PlanRequest, refusal: Refusal) -> Refusal:
    """Return `refusal` as it applies to a job that would fit only on the capacity that is kept for others.

    Such a job is late because it queues. So if a longer deadline would do, it may as well come back that much later.
    """
    fits_s = refusal.earliest_deadline_s
    cause = Obstacle.RESERVE_WITH_LINES if fleet.working_stations else Obstacle.RESERVE
    retry_after_s = None if fits_s is None else fits_s - request.job.deadline_s
    limits = tuple(limit for limit in refusal.circumstances if isinstance(limit, ShortSearch))
    return Refusal(cause, fits_s, retry_after_s, limits or beyond_horizon(request))


def refusal_for_backlog(problem: Problem, plan: Plan) -> Refusal | None:
    """Return a refusal if `plan` adds more crosslink time than the backlog allows.

    That applies to a first plan, and to a repair that delays its job beyond the deadline. The refusal says when the
    backlog will have fallen enough for such a plan, unless other jobs add to it.
    """
    policy, request = problem.policy.admission, problem.request
    hops = (
        hop for transfer in plan.transfers if transfer.issued_s >= request.now_s for hop in transfer.route
    )
    taken_s = sum(hop.end_s - hop.start_s for hop in hops if not problem.fleet.is_station(hop.to))
    low_s, high_s = policy.backlogs_s
    limit_s = low_s + (high_s - low_s) * policy.crosslink_s / (policy.crosslink_s + taken_s)
    limit_s += policy.urgent_backlog_s if request.job.priority == "urgent" else 0
    limit_s += policy.repair_backlog_s if request.progress else 0
    if not taken_s or problem.backlog.seconds <= limit_s:
        return None
    wait_s = problem.backlog.falls_after_s(limit_s)
    if request.progress is None:
        return Refusal(Obstacle.CONGESTED, retry_after_s=wait_s)
    tolerated_s = request.progress.plan.delivery_s + problem.policy.repair.tolerated_delay_s
    if plan.delivery_s <= max(request.start_s + request.job.deadline_s, tolerated_s):
        return None
    return Refusal(Obstacle.OVERCOMMITTED, plan.delivery_s + wait_s - request.start_s, wait_s)
