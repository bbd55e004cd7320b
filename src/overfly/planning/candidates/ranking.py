"""Ranks the satellites by how well each is estimated to do as a job's aggregator, the one that merges its tiles.

A candidate's score is its delivery time plus the cost of the link time and processor time that it takes, so that a
job does not use up shared resources to be delivered only slightly sooner. If no merge stage is left to run, the only
candidate is the ground.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.planning.candidates.estimates import choose, estimate_downlinks, estimate_merge, spread
from overfly.planning.candidates.overflights import Scene
from overfly.planning.candidates.scenes import SceneEstimate, Scope
from overfly.planning.problem.job_graph import Work
from overfly.planning.routing.search import EVERYWHERE
from overfly.planning.tier import LINKS, PASSES, Tier
from overfly.resources.timelines import NEVER, Ints


class Candidate(NamedTuple):
    score_s: float
    aggregator: int
    gathered_s: int
    """The estimated time by which all inputs have reached the aggregator."""
    delivery_s: int


class Ranking:
    def __init__(self, tier: Tier, work: Work, scenes: list[Scene], span_s: int, gather_by_s: int) -> None:
        self._tier, self._work, self._problem = tier, work, tier.problem
        self._cost_weight = 1.0
        self.breadth = tier.effort.breadth
        """A multiplier on the number of candidate aggregators for which the job is scheduled in full."""
        self.scenes: list[SceneEstimate] = []
        self.candidates = self._estimate(scenes, span_s, gather_by_s)
        """The candidate aggregators, best first."""

    def score_s(self, aggregator: int, delivery_s: int, costs_s: float) -> float:
        stays = aggregator == self._work.old_aggregator
        return delivery_s + self._cost_weight * costs_s - stays * self._problem.policy.costs.move_aggregator_s

    def _estimate(self, scenes: list[Scene], span_s: int, gather_by_s: int) -> list[Candidate]:
        tier, work, ground = self._tier, self._work, self._problem.ground
        goal, limit_s = (EVERYWHERE, gather_by_s) if work.merge else (ground, tier.limit_s)
        gathered_s, air_s = np.zeros((2, ground + 1), np.int64)
        for scene in scenes:
            self.scenes.append(
                estimate := SceneEstimate(tier, scene, goal, span_s, limit_s, self._scope(scenes))
            )
            if not estimate.is_feasible:
                return []
            gathered_s = np.maximum(gathered_s, estimate.gathering.soonest_s)
        if not work.merge:
            down_s = int(gathered_s[goal]) if scenes else limit_s
            tier.shortages[PASSES] += down_s == NEVER
            return [] if down_s == NEVER else [Candidate(down_s, goal, 0, min(down_s, limit_s))]
        for step in work.to_gather:
            whole_s, moving_s = self._spread(step, gather_by_s)
            gathered_s, air_s = np.maximum(gathered_s, whole_s), air_s + moving_s
        gathered_s = np.maximum(gathered_s[:ground], self._problem.commanded_s)
        tier.shortages[LINKS] += gathered_s.min() >= gather_by_s
        self._scale_to_latency(int(gathered_s.min()))
        costs_s = tier.net.airtime_cost * air_s[:ground]
        for estimate in self.scenes:
            chosen_s, paid_s = choose(estimate.gathering, len(estimate.pipelines), self._cost_weight)
            gathered_s, costs_s = np.maximum(gathered_s, chosen_s[:-1]), costs_s + paid_s[:-1]
        return self._rank(gathered_s, costs_s)

    def _scope(self, scenes: list[Scene]) -> Scope:
        """Return the limits on the route searches that estimate where the job's tiles could be gathered.

        They stay near the capturing satellites only if all inputs come from one scene. Otherwise the aggregator may
        have to be far from each of them.
        """
        policy, effort, near = self._problem.policy.search, self._tier.effort, self._tier.range
        if not self._work.merge:
            return Scope(slack_s=0)
        if len(scenes) > 1 or self._work.to_gather:
            return Scope()
        if effort.thorough:
            return Scope(policy.wide_nodes)
        return Scope(
            int(policy.near_nodes * near), int(policy.gather_slack_s * near), int(effort.gather_s * near**3)
        )

    def _scale_to_latency(self, gathered_s: int) -> None:
        """Set `breadth` and the weight of resource costs from the job's expected latency.

        `gathered_s` is the earliest time at which a satellite could have all inputs. For a slow job more aggregators
        are tried, and resource costs count for less against delivery time.
        """
        problem, search, costs = self._problem, self._problem.policy.search, self._problem.policy.costs
        merge_s = sum(problem.graph.slot_s[step.id] for step in self._work.merge)
        latency_s = gathered_s + merge_s + search.typical_downlink_s - problem.request.start_s
        self.breadth += latency_s > search.slow_job_s and not problem.is_repair
        if problem.is_repair:
            self._cost_weight = float(costs.repair_weight)
        elif not problem.has_priority and not self._tier.effort.thorough:
            self._cost_weight = float(np.interp(latency_s, costs.latencies_s, costs.weights))
        # On congested links no job gets a discount, since what it takes delays the others and their repairs.
        self._cost_weight += min(1, 2 * problem.congestion) * max(0, 1 - self._cost_weight)

    def _spread(self, step: str, limit_s: int) -> tuple[Ints, Ints]:
        """Return when each node could have all pieces of `step`'s existing output, and the link time needed."""
        tier, problem, pieces = self._tier, self._problem, self._work.available[step].holders
        groups: dict[frozenset[int], list[int]] = {}
        for piece, holders in enumerate(pieces):
            groups.setdefault(frozenset(holders), []).append(piece)
        whole_s, air_s = np.zeros((2, problem.ground + 1), np.int64)
        for nodes, group in groups.items():
            holders = {node: max(pieces[piece][node] for piece in group) for node in sorted(nodes)}
            sizes_mb, (sources, ready_s) = problem.batches(step, group)[1], problem.sources(holders)
            reached = spread(tier.net, tier.timelines, sources, ready_s, sizes_mb.sum(), sizes_mb[0], limit_s)
            reached[0, sources] = list(holders.values())
            whole_s, air_s = np.maximum(whole_s, reached[0]), air_s + reached[1]
        return whole_s, air_s

    def _rank(self, gathered_s: Ints, costs_s: NDArray[np.floating]) -> list[Candidate]:
        """Return the candidate aggregators, best first, given each satellite's time and cost to gather the inputs.

        The merge stage is estimated on every satellite, and the downlink only from the most promising ones.
        """
        tier, problem, work, graph = self._tier, self._problem, self._work, self._problem.graph
        net, timelines, limit_s, policy = tier.net, tier.timelines, tier.limit_s, problem.policy.search
        steps_s = np.array([graph.slot_s[step.id] for step in work.merge], np.int64)
        size_mb = float(graph.total_mb(work.merge) + sum(pipeline.export_mb for pipeline in work.pipelines))
        done_s, merge_costs_s = estimate_merge(
            net,
            timelines,
            problem.prices,
            tier.processor_cost,
            gathered_s,
            steps_s,
            size_mb,
            limit_s,
            tier.shortages,
        )
        costs_s = costs_s + merge_costs_s
        promise_s = done_s + self._cost_weight * costs_s
        if work.old_aggregator is not None:
            promise_s[work.old_aggregator] = 0
        nodes = np.argsort(promise_s, kind="stable")[
            : int(self.breadth * policy.ranked_aggregators * tier.range)
        ]
        nodes = nodes[done_s[nodes] < NEVER]
        sizes_mb = problem.batches(graph.job.product, graph.artifacts[graph.job.product].pieces)[1]
        slack_s = NEVER if tier.effort.thorough else policy.downlink_slack_s
        down = estimate_downlinks(net, timelines, nodes, done_s, sizes_mb, limit_s, slack_s)
        candidates = []
        for node, down_s, air_s in zip(nodes.tolist(), *down.tolist(), strict=True):
            if down_s < NEVER:
                score_s = self.score_s(node, down_s, costs_s[node] + net.airtime_cost * air_s)
                candidates.append(Candidate(score_s, node, int(gathered_s[node]), down_s))
        tier.shortages[PASSES] += len(nodes) > 0 and not candidates
        return sorted(candidates)
