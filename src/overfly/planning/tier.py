"""The limits and state of one round, or tier, of the planner's search. Each tier searches harder than the last."""

import numpy as np

from overfly.model.policy import Effort
from overfly.planning.problem.problem import Problem
from overfly.planning.routing.search import network_for

CAMERAS, PROCESSORS, STORAGE, LINKS, PASSES = range(5)
"""The kinds of resource that can run short during planning, as indexes into `Tier.shortages`."""


class Tier:
    def __init__(self, problem: Problem, effort: Effort, from_s: int, limit_s: int, headroom: int) -> None:
        """Set up a search that schedules nothing after `limit_s`, and leaves `headroom` parts of each store free."""
        self.problem, self.effort, self.limit_s = problem, effort, limit_s
        search = problem.policy.search
        self.net = network_for(
            problem, from_s, limit_s, problem.ground if effort.thorough else search.wide_nodes
        )
        self.timelines = problem.ledger.timelines._replace(headroom=headroom)
        self.processor_cost = 0.0 if problem.has_priority else float(problem.policy.costs.processor)
        self.range = (
            1.0 if effort.thorough else min(1.0, search.reference_satellites / problem.ground) ** 0.25
        )
        """A multiplier on how far to search for an aggregator. It is lower in a dense fleet, which has more nearby."""
        self.shortages = np.zeros(PASSES + 1, np.int64)
        """How often each kind of resource has run short in this search. A refusal uses the counts to give its reason.
        """
