"""Ranks the nodes by how well each is estimated to do as a job's aggregator, the one that merges its tiles.

A candidate's score is the objective's: the cost of its latency, plus that of the link time and processor time that it
takes. If no merge stage is left to run, the only candidate is the ground.
"""

from typing import NamedTuple

import numpy as np

from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.candidates.estimates import Floats, choose, estimate_downlinks, estimate_merge
from overfly.planning.candidates.opportunities import Load
from overfly.planning.problem.job_graph import Work
from overfly.planning.problem.objective import latency_cost
from overfly.planning.problem.stations import least_line_cost
from overfly.planning.tier import DOWNLINK_S, LINKS, PASSES, Tier
from overfly.resources.timelines import NEVER, Ints

_RANKED_PER_TRIAL = 2.5
"""The downlink is estimated from this many aggregators, for each that may be tried in full."""


class Candidate(NamedTuple):
    """A node that could be the aggregator, with the estimates of how it would do."""

    score: float
    aggregator: int
    gathered_s: int
    """The time by which all inputs have reached the aggregator."""
    delivery_s: int
    branches_cost: float = 0
    """The part of the score that is the cost of making all inputs and bringing them there."""
    rest_cost: float = 0
    """The part that is the cost of the merge stage and the downlink."""


def rank(tier: Tier, work: Work, estimates: Estimates) -> list[Candidate]:
    """Return the candidate aggregators, best first. A repair's old aggregator is always among the first two."""
    problem, ground = tier.problem, tier.problem.ground
    if any(
        sum(group.adds_a_tile(o.option) for o in group.captures) < group.to_capture
        for group in estimates.groups
    ):
        return []
    from_s = np.full(ground + 1, NEVER)
    if not work.merge:
        from_s[ground] = 0
        down_s = int(choose(estimates.arrivals, estimates.quotas(), tier.objective, from_s, 0)[0][ground])
        if down_s == NEVER and problem.stations.lanes and estimates.opportunities:
            # Only a schedule can show whether the passes or the lines are short.
            return [Candidate(0, ground, tier.limit_s, tier.limit_s)]
        tier.shortages[PASSES] += down_s == NEVER
        return [Candidate(0, ground, down_s, down_s)] if down_s < NEVER else []
    from_s[:ground] = np.where(
        problem.stations.processors, np.maximum(problem.commanded_s, tier.head_s), NEVER
    )
    gathered_s, costs = choose(
        estimates.arrivals, estimates.quotas(), tier.objective, from_s, work.merge_s + DOWNLINK_S
    )
    tier.shortages[LINKS] += gathered_s.min() >= tier.limit_s
    candidates = sorted(_with_merge_and_downlink(tier, work, gathered_s, costs))
    candidates[1:] = sorted(candidates[1:], key=lambda candidate: candidate.aggregator != work.old_aggregator)
    return candidates


def _with_merge_and_downlink(tier: Tier, work: Work, gathered_s: Ints, costs: Floats) -> list[Candidate]:
    """Return the candidates, given each node's time and cost to gather the inputs.

    The merge stage is estimated on every node, and the downlink only from the most promising ones.
    """
    problem, graph, objective, policy = tier.problem, work.graph, tier.objective, tier.problem.policy.search
    new_inputs = (step for branch in work.branches if branch.steps_left is None for step in branch.outputs)
    merge = Load(graph.slots_s(work.merge), graph.size_mb([*new_inputs, *work.merge]))
    branches_costs = costs.tolist()
    done_s, scores = estimate_merge(*tier.context, gathered_s, costs, merge, tier.limit_s, tier.shortages)
    if work.old_aggregator is not None:
        scores[work.old_aggregator] = -np.inf
    nodes = np.argsort(scores, kind="stable")[: int(_RANKED_PER_TRIAL * tier.effort * policy.trials)]
    nodes = nodes[done_s[nodes] < NEVER]
    batches_mb, slack_s = (
        problem.batches_mb([graph.job.product]),
        NEVER if tier.is_thorough else policy.slack_s,
    )
    ready_s = done_s + graph.buffer_s[graph.job.product]
    down = estimate_downlinks(tier.net, tier.timelines, nodes, ready_s, batches_mb, tier.limit_s, slack_s)
    candidates, second_copy = [], least_line_cost(problem.stations, tier.net.prices, batches_mb.sum())
    for node, down_s, air_s, paid in zip(nodes.tolist(), *down.tolist(), strict=True):
        if down_s < NEVER:
            score = latency_cost(objective, down_s) + costs[node] + objective.link * air_s + paid
            score += 0 if problem.stations.is_site[node] else second_copy
            rest_cost = score - latency_cost(objective, down_s) - branches_costs[node]
            candidates.append(
                Candidate(score, node, int(gathered_s[node]), down_s, branches_costs[node], rest_cost)
            )
    if len(nodes) and not candidates:
        tier.blame_descent(nodes[:1], done_s[nodes[:1]], batches_mb)
    return candidates
