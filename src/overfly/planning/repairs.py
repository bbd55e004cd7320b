"""Chooses how much of its old plan a job under way keeps.

A repair keeps all that still works. It lets go of more only if that is needed, in this order:

1. The product is made again, if the one that exists would come down late or never.
2. Every step that has not begun is planned afresh, if a slow job has been set back and that is clearly sooner.

A job that seeks a better plan begins with the second of those.
"""

from copy import copy

from overfly.model.jobs.plan import Plan, Progress
from overfly.model.jobs.refusals import Refusal
from overfly.planning.problem.problem import Problem
from overfly.planning.problem.reopen import reopen, repeats_a_guess
from overfly.planning.problem.residual import ResidualPlan
from overfly.planning.search import Search

_SLOW = 1.25
"""A job counts as slow if its latency is this many times the typical one."""


def replan(search: Search, problem: Problem, progress: Progress) -> Plan | Refusal:
    if problem.request.aim == "improve":
        return search.plan(problem, ResidualPlan(problem, reopen(problem, progress)))
    residual = ResidualPlan(problem, progress)
    answer = search.plan(problem, residual)
    answer = _made_again(search, problem, residual, answer) or answer
    if isinstance(answer, Refusal):
        return answer
    return _afresh(search, problem, progress, answer) or answer


def _made_again(
    search: Search, problem: Problem, residual: ResidualPlan, answer: Plan | Refusal
) -> Plan | None:
    """Return a plan that makes the product again, if that is better than `answer`.

    A late product is not given up for a capture that may turn out cloudy, nor is any once a tile has been so.
    Nor is a step given up that runs on after its slot, since another attempt may take as long.
    """
    request, job = problem.request, problem.request.job
    due_s = request.start_s + job.deadline_s
    if isinstance(answer, Plan):
        has_limits = any(step.max_cloud_percent is not None for step in job.steps)
        is_worth_trying = answer.delivery_s > due_s > request.now_s and not has_limits
        is_worth_trying &= not residual.is_product_overrunning
    else:
        is_worth_trying = not answer.is_for_backlog and not request.cloudy_s
    if not is_worth_trying or request.aim == "make_way" or (again := residual.without_product()) is None:
        return None
    if isinstance(other := search.plan(problem, again), Refusal):
        return None
    if isinstance(answer, Refusal):
        return other
    return other if other.delivery_s <= due_s and not repeats_a_guess(residual.progress, other) else None


def _afresh(search: Search, problem: Problem, progress: Progress, plan: Plan) -> Plan | None:
    """Return a plan that keeps only what has begun, if that is better than `plan`."""
    tolerated_s = progress.plan.delivery_s + problem.policy.repair.tolerated_delay_s
    slow_s = problem.request.start_s + _SLOW * problem.prices.latency_s
    if plan.delivery_s <= max(tolerated_s, slow_s) or problem.congestion:
        return None
    problem = copy(problem)
    problem.to_beat_s = plan.delivery_s - problem.policy.costs.change_s
    other = search.plan(problem, ResidualPlan(problem, reopen(problem, progress)), tiers=1)
    if isinstance(other, Refusal) or other.delivery_s >= problem.to_beat_s:
        return None
    return None if repeats_a_guess(progress, other) else other
