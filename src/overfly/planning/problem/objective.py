"""The one objective that every plan is chosen by: the cost of the job's latency, plus that of the resources it takes.

The cost of a second of latency grows with the latency. So a quick job gives way to the others, by keeping off busy
processors and long routes, and a slow job takes what it needs. That is what shortens the slowest jobs' latency. An
urgent job always takes what it needs.

The unit of cost is one second of latency, for a routine job whose latency is the typical one. That is the mean of
the recent first plans, so the objective follows the fleet and its load.
"""

import math
from typing import NamedTuple

import numpy as np

from overfly.orbits.kernel import checked_kernel
from overfly.planning.problem.problem import Problem

_FLAT_AT = 0.5
"""From this congestion of the crosslinks on, a slow job's latency costs no more than a typical job's."""
_URGENT_PROCESSOR = 0.3
"""The multiplier on the cost of processor time in an urgent job's first plan."""


class Objective(NamedTuple):
    """The costs that apply to one request."""

    typical_s: float
    """The mission time at which the job would be delivered if its latency were the typical one."""
    doubling_s: float
    """The cost of a second of latency doubles in this time, from `least` up to `most`."""
    least: float
    most: float
    link: float
    """The cost of a second of link time."""
    hop: float
    """The cost of each hop, in the choice of a route. It favours short routes, since any relay may fail."""
    processor: float
    """The cost of a second of processor time at a price of 1."""


def objective_for(problem: Problem, *, in_haste: bool) -> Objective:
    """Return the objective for `problem`. A job that is `in_haste` puts the highest cost on all of its latency."""
    policy, is_urgent = problem.policy.costs, problem.is_eager
    importance = (policy.urgent if is_urgent else 1) * (policy.repair if problem.is_repair else 1)
    latency_s = problem.prices.latency_s
    doubling_s = policy.doubling * latency_s
    least, most = (importance * cost for cost in policy.latency)
    # On congested links a slow job may not take more than any other, since that delays the others and their repairs.
    most = float(np.interp(problem.congestion, (0, _FLAT_AT), (most, policy.urgent if is_urgent else 1)))
    return Objective(
        typical_s=problem.request.start_s + latency_s - doubling_s * math.log2(importance),
        doubling_s=doubling_s,
        least=most if in_haste or problem.request.job.priority == "urgent" else min(least, most),
        most=most,
        link=problem.link_price,
        hop=policy.hop * problem.backlog.weight,
        processor=policy.processor * (_URGENT_PROCESSOR if is_urgent and not problem.is_repair else 1),
    )


@checked_kernel
def marginal_cost(objective: Objective, delivery_s: float) -> float:
    """Return the cost of delivering one second later than `delivery_s`."""
    doublings = min((delivery_s - objective.typical_s) / objective.doubling_s, 64)
    return float(min(max(2**doublings, objective.least), objective.most))


@checked_kernel
def latency_cost(objective: Objective, delivery_s: float) -> float:
    """Return the cost of delivering at `delivery_s`, apart from a constant. It is the integral of `marginal_cost`."""
    rate = marginal_cost(objective, delivery_s)
    curve_ends_s = objective.typical_s + objective.doubling_s * math.log2(rate)
    return rate * (objective.doubling_s / math.log(2) + delivery_s - curve_ends_s)
