"""Estimates when the outputs of each of a job's opportunities could reach each node, and at what cost."""

import numpy as np
from numpy.typing import NDArray

from overfly.planning.candidates.estimates import Arrivals, Quotas, spread, spread_all
from overfly.planning.candidates.options import ON_BOARD, Group, Opportunity
from overfly.planning.problem.job_graph import Work
from overfly.planning.routing.search import EVERYWHERE
from overfly.planning.tier import Tier
from overfly.resources.timelines import NEVER

_WIDE_NODES = 300
"""A job whose inputs may lie far apart looks for its aggregator among this many satellites around each of them."""
_OFFLOADS_PER_FLIGHT = 2
"""The estimates assume that the links of one overflight can carry this many offloaded tiles."""


class Estimates:
    """All opportunities of a job, and for each a row of `arrivals`. The rest of the search is guided by these."""

    def __init__(self, tier: Tier, work: Work, groups: list[Group]) -> None:
        self._tier, self._work, self.groups = tier, work, groups
        self.opportunities = [o for group in groups for o in (*group.existing, *group.captures)]
        shape = len(self.opportunities), tier.problem.ground + 1
        self.arrivals = Arrivals(np.full(shape, NEVER, np.int32), np.empty(shape, np.float32))
        self.arrivals.cost[:] = np.array([opportunity.cost for opportunity in self.opportunities])[:, None]
        # The aggregator of one scene's new tiles is near those. Any other may have to be far from each of its inputs.
        is_one_scene, policy = groups[0].to_capture == len(work.branches), tier.problem.policy.search
        self._is_local = is_one_scene and not tier.is_thorough
        near, far = (
            (policy.reference_satellites, NEVER) if tier.is_thorough else (policy.near_nodes, _WIDE_NODES)
        )
        self._net = tier.net._replace(max_nodes=near if is_one_scene else far)
        # Old tiles are sought far and wide, so they can come to the new tiles of their scene.
        self._captures_net = (
            self._net if tier.is_thorough or len(groups) > 1 else tier.net._replace(max_nodes=near)
        )
        # An aggregator that these searches find is not much further away when the links are in use.
        tier.net = tier.net._replace(max_nodes=2 * self._net.max_nodes)
        self._goal, row = EVERYWHERE if work.merge else tier.problem.ground, 0
        self._limit_s = tier.gather_by_s if work.merge else tier.limit_s
        for group in groups:
            for opportunity in group.existing:
                self._spread_existing(opportunity, self.arrivals.time_s[row], self.arrivals.cost[row])
                row += 1
            self._spread_captures(group, Arrivals(self.arrivals.time_s[row:], self.arrivals.cost[row:]))
            row += len(group.captures)

    def quotas(self) -> Quotas:
        """Return the limits on which opportunities can be used together."""
        sources: dict[tuple[int, int | None, int, bool], int] = {}
        options = [opportunity.option for opportunity in self.opportunities]
        source = [
            sources.setdefault(
                (o.group, o.flight, o.branch, o.cut == ON_BOARD or o.flight is None), len(sources)
            )
            for o in options
        ]
        allowed = [
            1 if flight is None else NEVER if on_board else _OFFLOADS_PER_FLIGHT
            for _, flight, _, on_board in sources
        ]
        columns = [o.group for o in options], [len(group.branches) for group in self.groups], source, allowed
        return Quotas(*(np.array(column, np.int64) for column in columns))

    def _spread_captures(self, group: Group, arrivals: Arrivals) -> None:
        if not group.typical or not group.captures:
            return
        tier, problem = self._tier, self._tier.problem
        buffer_s = problem.graph.buffer_after_s(group.typical.exports)
        rows = (
            (o.option.node, o.ready_s + buffer_s, o.option.cut == ON_BOARD and group.adds_a_tile(o.option))
            for o in group.captures
        )
        nodes, ready_s, on_board = map(np.array, zip(*rows, strict=True))
        slack_s = (
            problem.policy.search.slack_s + max(0, tier.head_s - ready_s[0]) if self._is_local else NEVER
        )
        spread_all(
            self._captures_net, tier.timelines, tier.objective, nodes, ready_s, self._goal,
            problem.batches_mb(group.typical.exports), tier.is_thorough, on_board, len(group.branches),
            slack_s, self._limit_s, arrivals,
        )  # fmt: skip

    def _spread_existing(
        self, opportunity: Opportunity, time_s: NDArray[np.int32], cost: NDArray[np.float32]
    ) -> None:
        """Fill in the row of an opportunity that uses existing data, whose pieces may lie on different satellites."""
        tier, problem, option = self._tier, self._tier.problem, opportunity.option
        time_s[:] = 0
        for step in self.groups[option.group].branches[option.branch].outputs:
            made = problem.graph.artifacts[step].made_at(option.node, opportunity.ready_s)
            for pieces, holders in self._work.available.get(step, made).by_holders(made.pieces):
                part_s = np.full_like(time_s, NEVER)
                if senders := {node: t for node, t in holders.items() if node != problem.ground}:
                    sources = problem.sources(senders, problem.graph.buffer_s[step])
                    spread(
                        self._net, tier.timelines, tier.objective, *sources, self._goal,
                        problem.batches(step, pieces)[1], tier.is_thorough, self._limit_s, part_s, cost,
                    )  # fmt: skip
                part_s[list(holders)] = list(holders.values())
                if self._goal == problem.ground:
                    landed_s = (t for node, t in holders.items() if node >= problem.satellites)
                    part_s[problem.ground] = min(landed_s, default=part_s[problem.ground])
                np.maximum(time_s, part_s, out=time_s)
