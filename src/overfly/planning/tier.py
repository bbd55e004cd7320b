"""One tier of the planner's search, which the candidates and placement stages share."""

import numpy as np

from overfly.model.policy import Effort
from overfly.planning.problem.problem import Problem
from overfly.planning.routing.search import network_for

CAMERAS, PROCESSORS, STORAGE, LINKS, PASSES = range(5)
"""What can run out."""


class Tier:
    def __init__(self, problem: Problem, effort: Effort, from_s: int, limit_s: int, headroom: int) -> None:
        """Nothing is placed after `limit_s`, and each store keeps `headroom` parts free."""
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
        """A factor on how far to search. A dense fleet offers as much choice within a smaller neighbourhood."""
        self.shortages = np.zeros(PASSES + 1, np.int64)
        """How often each of the things that can run out has stood in the way. A refusal names the worst."""
