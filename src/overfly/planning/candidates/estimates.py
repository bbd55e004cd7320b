"""Compiled estimates of how well each node would do as the aggregator, for all nodes at once.

One route search from each opportunity tells when its tile could reach each node, and at what cost. A node could have
all n tiles of a scene once the tiles of n opportunities have reached it. The estimates ignore that the tiles compete
for links, so they only choose which aggregators to try, and which opportunities to try first.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.kernel import checked_kernel, lean_kernel
from overfly.planning.candidates.opportunities import BLOCK_BATCHES, Load, all_blocks, can_store, finish
from overfly.planning.problem.objective import Objective, latency_cost
from overfly.planning.problem.prices import Prices
from overfly.planning.routing.network import Network
from overfly.planning.routing.search import EVERYWHERE, search
from overfly.planning.routing.transfers import route_batches, totals
from overfly.planning.tier import DOWNLINK_S, PROCESSORS, STORAGE
from overfly.resources.timelines import NEVER, Ints, Timelines, undo

Floats = NDArray[np.float64]


class Arrivals(NamedTuple):
    """When the data of each opportunity could reach each node, and its cost. Both are indexed in that order."""

    time_s: NDArray[np.int32]
    cost: NDArray[np.float32]


class Quotas(NamedTuple):
    """Limits on which opportunities can be used together."""

    group: Ints
    """For each opportunity, the group of interchangeable tiles that it serves."""
    wanted: Ints
    """For each group, how many tiles it has."""
    source: Ints
    """For each opportunity, a number that it shares with those that compete with it for the same data or links."""
    allowed: Ints
    """For each such number, how many of its opportunities can be used."""


@lean_kernel
def spread(
    net: Network,
    timelines: Timelines,
    objective: Objective,
    sources: Ints,
    ready_s: Ints,
    goal: int,
    batches_mb: Floats,
    is_thorough: bool,
    limit_s: int,
    time_s: NDArray[np.int32],
    cost: NDArray[np.float32],
) -> None:
    """Estimate when `batches_mb` from `sources` could reach each node, and write that to `time_s`.

    Add the cost of the links to `cost`. The entries of the nodes that are not reached stay as they are.
    """
    block_mb = batches_mb[: 1 if is_thorough else BLOCK_BATCHES].sum()
    blocks = batches_mb.sum() / block_mb
    search(net, timelines, sources, ready_s, goal, block_mb, 0, limit_s, NEVER)
    for node in net.reached[1 : 1 + net.reached[0]]:
        arrival_s, air_s, paid = all_blocks(net.tree, node, blocks)
        time_s[node] = min(arrival_s, NEVER)
        cost[node] += objective.link * air_s + paid


@checked_kernel
def spread_all(
    net: Network,
    timelines: Timelines,
    objective: Objective,
    nodes: Ints,
    ready_s: Ints,
    goal: int,
    batches_mb: Floats,
    is_thorough: bool,
    counts: NDArray[np.bool_],
    wanted: int,
    slack_s: int,
    limit_s: int,
    arrivals: Arrivals,
) -> None:
    """Call `spread` for a scene's opportunities, whose tiles are on `nodes` at `ready_s`, which must be in order.

    To save time, it looks only `slack_s` beyond the time at which some node could have `wanted` of those that count.
    """
    soonest_s = np.full((len(net.tree), wanted), NEVER, np.int32)
    for i in range(len(nodes)):
        if ready_s[i] > limit_s:
            break
        time_s, cost, leaves_s = arrivals.time_s[i], arrivals.cost[i], ready_s[i : i + 1] + net.hop_guard_s
        spread(
            net,
            timelines,
            objective,
            nodes[i : i + 1],
            leaves_s,
            goal,
            batches_mb,
            is_thorough,
            limit_s,
            time_s,
            cost,
        )
        for node in net.reached[1 : 1 + net.reached[0] * counts[i]]:
            if goal == node or (goal == EVERYWHERE and net.stations.processors[node]):
                arrival_s = time_s[node]
                for k in range(wanted):
                    arrival_s, soonest_s[node, k] = (
                        max(arrival_s, soonest_s[node, k]),
                        min(arrival_s, soonest_s[node, k]),
                    )
                limit_s = min(limit_s, soonest_s[node, wanted - 1] + slack_s)


@checked_kernel
def choose(
    arrivals: Arrivals, quotas: Quotas, objective: Objective, from_s: Ints, rest_s: int
) -> tuple[Ints, Floats]:
    """For each node, choose the best opportunities. Return when the last of their tiles arrives, and their total cost.

    The job is taken to be delivered `rest_s` after that, and no node counts as having its tiles before its `from_s`. A
    later opportunity is chosen if it replaces a dear one, and saves more than its delay costs.
    """
    opportunities, nodes = arrivals.time_s.shape
    gathered_s, paid = np.full(nodes, NEVER), np.zeros(nodes)
    firsts, tiles = np.cumsum(quotas.wanted) - quotas.wanted, quotas.wanted.sum()
    cheapest, order = np.empty(tiles), np.empty(opportunities, np.int64)
    chosen, used = np.empty_like(quotas.wanted), np.empty_like(quotas.allowed)
    reached = np.zeros(nodes, np.int32)
    for i in range(opportunities):
        for node in range(nodes):
            reached[node] += arrivals.time_s[i, node] < NEVER
    for node in range(nodes):
        if reached[node] < tiles or from_s[node] >= NEVER - 1:
            continue
        chosen[:], used[:], missing, total, best = 0, 0, tiles, 0.0, np.inf
        for i in order[: _sort_by_arrival(arrivals.time_s[:, node], order)]:
            group, source, cost = quotas.group[i], quotas.source[i], arrivals.cost[i, node]
            used[source] += 1
            if used[source] > quotas.allowed[source]:
                continue
            at = firsts[group] + chosen[group]
            if chosen[group] < quotas.wanted[group]:
                chosen[group], missing, cheapest[at] = chosen[group] + 1, missing - 1, 0
            else:
                at = firsts[group] + cheapest[firsts[group] : at].argmax()
                if cheapest[at] <= cost:
                    continue
            total, cheapest[at] = total + cost - cheapest[at], cost
            time_s = max(arrivals.time_s[i, node], from_s[node])
            score = np.inf if missing else latency_cost(objective, time_s + rest_s) + total
            if score < best:
                gathered_s[node], paid[node], best = time_s, total, score
    return gathered_s, paid


@lean_kernel
def _sort_by_arrival(times_s: NDArray[np.int32], order: Ints) -> int:
    """Fill `order` with the indexes of `times_s` in order of time, leaving out NEVER, and return their count.

    It uses insertion sort, because the times are nearly sorted already.
    """
    count = 0
    for i in range(len(times_s)):
        if times_s[i] < NEVER:
            at = count
            while at and times_s[order[at - 1]] > times_s[i]:
                order[at] = order[at - 1]
                at -= 1
            order[at] = i
            count += 1
    return count


@checked_kernel
def estimate_merge(
    net: Network,
    timelines: Timelines,
    prices: Prices,
    objective: Objective,
    gathered_s: Ints,
    costs: Floats,
    load: Load,
    limit_s: int,
    shortages: Ints,
) -> tuple[Ints, Floats]:
    """Return, for each node, when it could have finished the merge stage, and the score that it then promises.

    Its inputs arrive at `gathered_s`, and the cost of its processor time is added to `costs`. The time is NEVER for a
    node that cannot finish by `limit_s`, or that has no room.
    """
    done_s, scores = np.full(len(net.usable), NEVER), np.full(len(net.usable), np.inf)
    for node in range(len(net.usable)):
        if gathered_s[node] >= limit_s or not net.stations.processors[node]:
            continue
        end_s, cost = finish(
            net, timelines, prices, objective, node, gathered_s[node] + net.hop_guard_s, load.steps_s, limit_s
        )
        if end_s > limit_s:
            shortages[PROCESSORS] += 1
        elif not can_store(net, timelines, node, load.stored_mb, gathered_s[node], net.hold_until_s):
            shortages[STORAGE] += 1
        else:
            costs[node] += cost
            done_s[node] = end_s + net.hop_guard_s
            scores[node] = latency_cost(objective, end_s + DOWNLINK_S * (node < net.satellites)) + costs[node]
    return done_s, scores


@checked_kernel
def estimate_downlinks(
    net: Network,
    timelines: Timelines,
    aggregators: Ints,
    done_s: Ints,
    batches_mb: Floats,
    limit_s: int,
    slack_s: int,
) -> Ints:
    """Estimate the product's downlink from each of `aggregators`, if it is ready there at `done_s`.

    Return three rows, with a column for each aggregator: when the product reaches the ground, the link time used, and
    what the stations charge. All are NEVER if it would arrive after `limit_s`, or more than `slack_s` after the best
    arrival found so far. Where lines are limited, it must reach a site other than the aggregator, if there is one.
    """
    down = np.full((3, len(aggregators)), NEVER)
    mark = timelines.log_length[0]
    for i, node in enumerate(aggregators):
        if net.stations.is_site[node] and net.stations.is_site.sum() == 1:
            down[:, i], down[0, i] = 0, done_s[node]
            continue
        source, ready_s = aggregators[i : i + 1], done_s[node : node + 1]
        hops = route_batches(net, timelines, -1, source, ready_s, len(net.usable), batches_mb, 0, limit_s)
        if len(hops):
            _, down[0, i], down[1, i], paid = totals(hops, net.prices)
            down[2, i], limit_s = int(paid), min(limit_s, down[0, i] + slack_s)
            undo(timelines, mark)
    return down
