"""Compiled estimates of how well each satellite would do as the aggregator, for all satellites at once.

An *opportunity* is a chance to capture and process one tile: an overflight with time for three tiles gives three
opportunities. One route search from each opportunity tells when its tile could reach each node. A node could have all
n tiles of a scene once the tiles of n opportunities have reached it. The estimates ignore that the tiles compete for
links, so they only choose which aggregators to try.
"""

from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.planning.candidates.overflights import Overflights
from overfly.planning.problem.prices import Prices, cost_s
from overfly.planning.routing.search import AIRTIME, ARRIVAL, EVERYWHERE, SLOWEST, Network, search
from overfly.planning.routing.transfers import BEGINS, ENDS, route_batches
from overfly.planning.tier import CAMERAS, PROCESSORS, STORAGE
from overfly.resources.catalog import CAMERA, PROCESSOR, STORE, parts_of
from overfly.resources.timelines import NEVER, Ints, Timelines, first_gap, has_room, undo

FLIGHT, RANK, READY, COST = range(4)
"""The columns of a row that describes one chance to capture a tile.

They are the overflight's index, how many tiles that overflight captures before this one, when this tile has been
processed, and the cost of its processor time.
"""
_QUEUE_S = 600
"""A wait for a processor that is longer than this is counted as a shortage, which a refusal may report."""


class TypicalTile(NamedTuple):
    """The median tile pipeline of a scene, which stands for all of them in the estimates."""

    capture_s: int
    steps_s: Ints
    waiting_mb: float
    """The storage that the tile takes while it waits for the processor."""
    export_mb: float
    block_mb: float
    """How much of the tile's output the route search treats as one unit.

    The rest is assumed to follow on the same route, at the rate of its slowest hop.
    """


@njit(cache=True)
def find_opportunities(
    net: Network,
    timelines: Timelines,
    prices: Prices,
    processor_cost: float,
    flights: Overflights,
    tile: TypicalTile,
    limit_s: int,
    shortages: Ints,
) -> Ints:
    """Return a row for each chance that `flights` offer to capture and process a tile by `limit_s`, soonest first.

    When a camera, processor or store is too busy for a tile, its count in `shortages` is incremented.
    """
    found = np.empty((flights.start_s.size, 4), np.int64)
    count = 0
    for flight, satellite in enumerate(flights.satellite):
        resources, parts = net.resources[:, satellite], parts_of(tile.waiting_mb, net.parts_per_mb[satellite])
        first_s = captured_s = flights.start_s[flight].min()
        unhindered_s = first_s + tile.capture_s + tile.steps_s.sum()
        last_s, ready_s = flights.end_s[flight].max(), 0
        for rank in range((flights.start_s[flight] != NEVER).sum()):
            captured_s = first_gap(timelines.busy, resources[CAMERA], captured_s, tile.capture_s, last_s)
            captured_s += tile.capture_s
            ready_s, paid_s = max(ready_s, captured_s), 0.0
            for step_s in tile.steps_s:
                ready_s = first_gap(timelines.busy, resources[PROCESSOR], ready_s, step_s, limit_s) + step_s
                paid_s += processor_cost * cost_s(prices, satellite, ready_s - step_s, ready_s)
            if rank == 0 and unhindered_s <= limit_s and ready_s > min(limit_s, unhindered_s + _QUEUE_S):
                shortages[CAMERAS if captured_s >= NEVER else PROCESSORS] += 1
            if ready_s > limit_s:
                break
            needs = (rank + 1) * parts + timelines.headroom
            if not has_room(timelines.level, resources[STORE], first_s, ready_s, needs):
                shortages[STORAGE] += 1
                break
            found[count, FLIGHT], found[count, RANK], found[count, READY] = flight, rank, ready_s
            found[count, COST] = int(paid_s)
            count += 1
    return found[np.argsort(found[:count, READY], kind="mergesort")]


@njit(cache=True)
def spread(
    net: Network,
    timelines: Timelines,
    sources: Ints,
    ready_s: Ints,
    size_mb: float,
    block_mb: float,
    limit_s: int,
) -> Ints:
    """Estimate when `size_mb` of data from `sources` could reach each node.

    Return two rows, indexed by node: the arrival time, and the seconds of link time used. Both are NEVER for a node
    that is not reached.
    """
    block_mb = min(block_mb, size_mb)
    search(net, timelines, sources, ready_s, EVERYWHERE, block_mb, limit_s, 0)
    reached = np.full((2, len(net.tree)), NEVER)
    for node in net.reached[1 : 1 + net.reached[0]]:
        reached[0, node], reached[1, node] = _all_blocks(net.tree, node, size_mb / block_mb)
    return reached


@njit(cache=True, inline="always")
def _all_blocks(tree: Ints, node: int, blocks: float) -> tuple[int, int]:
    """Return when `blocks` equal blocks of data would all have reached `node`, and their total link time.

    `tree` holds the route of the first block. The others follow it at the rate of its slowest hop.
    """
    return tree[node, ARRIVAL] + int((blocks - 1) * tree[node, SLOWEST]), int(blocks * tree[node, AIRTIME])


class Gathering(NamedTuple):
    """Estimates of when, and at what cost, each tile that could be captured in a scene could reach each node."""

    row: Ints
    """For each node, its row in `arrivals_s` and `costs_s`. All nodes that no tile reaches share row 0, to save work.
    """
    arrivals_s: Ints
    """When each tile could arrive, indexed by the node's row and the opportunity. `costs_s` is indexed likewise."""
    costs_s: Ints
    soonest_s: Ints
    """For each node, the earliest time at which it could have all of the scene's tiles."""


@njit(cache=True)
def gather(
    net: Network,
    timelines: Timelines,
    flights: Overflights,
    tile: TypicalTile,
    opportunities: Ints,
    goal: int,
    limit_s: int,
    slack_s: int,
    travel_s: int,
) -> Gathering:
    """Search for routes from each of `opportunities`, and return when its tile could reach each node, or only `goal`.

    To save time, the search skips routes that take longer than `travel_s`, and arrivals that are more than `slack_s`
    later than the earliest time so far at which some node has all the tiles.
    """
    nodes, wanted = len(net.tree), flights.start_s.shape[1]
    arrivals_s = np.empty((nodes + 1, len(opportunities)), np.int64)
    costs_s = np.empty_like(arrivals_s)
    soonest_s, covered_s = np.empty((nodes + 1, wanted), np.int64), np.empty((nodes + 1, wanted), np.int64)
    arrivals_s[0], costs_s[0] = NEVER, 0
    row_of, rows = np.zeros(nodes, np.int64), 1
    gathered_s = np.full(nodes, NEVER)
    block_mb, tree, seen_s = min(tile.block_mb, tile.export_mb), net.tree, flights.start_s
    for i, (flight, rank, ready_s, paid_s) in enumerate(opportunities):
        if ready_s > limit_s:
            break
        source, leaves_s = flights.satellite[flight : flight + 1], np.full(1, ready_s + net.hop_guard_s)
        search(net, timelines, source, leaves_s, goal, block_mb, min(limit_s, ready_s + travel_s), 0)
        for node in net.reached[1 : 1 + net.reached[0]]:
            if goal not in (EVERYWHERE, node):
                continue
            if not row_of[node]:
                row_of[node] = rows
                arrivals_s[rows], costs_s[rows], soonest_s[rows], covered_s[rows] = NEVER, 0, NEVER, NEVER
                rows += 1
            row, (arrival_s, air_s) = row_of[node], _all_blocks(tree, node, tile.export_mb / block_mb)
            arrivals_s[row, i], costs_s[row, i] = arrival_s, paid_s + int(net.airtime_cost * air_s)
            entry_s, last_s = arrival_s, 0
            for k in range(wanted):
                if entry_s < soonest_s[row, k]:
                    entry_s, soonest_s[row, k] = soonest_s[row, k], entry_s
                if rank == 0 and seen_s[flight, k] != NEVER:
                    covered_s[row, k] = min(covered_s[row, k], arrival_s)
                last_s = max(last_s, covered_s[row, k])
            gathered_s[node] = max(last_s, soonest_s[row, wanted - 1])
            limit_s = min(limit_s, gathered_s[node] + slack_s)
    return Gathering(row_of, arrivals_s[:rows], costs_s[:rows], gathered_s)


@njit(cache=True)
def choose(gathering: Gathering, wanted: int, cost_weight: float) -> tuple[Ints, Ints]:
    """For each node, choose the `wanted` tile captures that minimise last arrival + `cost_weight` * total cost.

    Return the last arrival and the total cost, each indexed by node. A later capture is chosen if it replaces an
    expensive one and saves more than the delay.
    """
    soonest_s = gathering.soonest_s
    gathered_s, paid_s = soonest_s.copy(), np.zeros_like(soonest_s)
    cheapest_s, order = np.empty(wanted, np.int64), np.empty(gathering.arrivals_s.shape[1], np.int64)
    for node in np.flatnonzero(soonest_s < NEVER):
        row = gathering.row[node]
        arrivals_s, costs_s = gathering.arrivals_s[row], gathering.costs_s[row]
        cheapest_s[:], best_s = NEVER, np.inf
        for i in order[: _sort_by_arrival(arrivals_s, order)]:
            dearest = cheapest_s.argmax()
            cheapest_s[dearest] = min(cheapest_s[dearest], costs_s[i])
            time_s, total_s = max(arrivals_s[i], soonest_s[node]), cheapest_s.sum()
            if total_s < NEVER and time_s + cost_weight * total_s < best_s:
                gathered_s[node], paid_s[node], best_s = time_s, total_s, time_s + cost_weight * total_s
    return gathered_s, paid_s


@njit(cache=True)
def _sort_by_arrival(arrivals_s: Ints, order: Ints) -> int:
    """Fill `order` with the indexes of `arrivals_s` in order of time, leaving out NEVER, and return their count.

    It uses insertion sort, because the times are nearly sorted already.
    """
    count = 0
    for i in range(len(arrivals_s)):
        if arrivals_s[i] < NEVER:
            at = count
            while at and arrivals_s[order[at - 1]] > arrivals_s[i]:
                order[at] = order[at - 1]
                at -= 1
            order[at] = i
            count += 1
    return count


@njit(cache=True)
def estimate_merge(
    net: Network,
    timelines: Timelines,
    prices: Prices,
    processor_cost: float,
    gathered_s: Ints,
    steps_s: Ints,
    size_mb: float,
    limit_s: int,
    shortages: Ints,
) -> tuple[Ints, NDArray[np.float64]]:
    """Return, for each satellite, when it could finish the job's merge steps, and the cost of that processor time.

    The steps last `steps_s`, and their inputs arrive at `gathered_s`. The time is NEVER for a satellite that cannot
    finish by `limit_s`, or that has no room for `size_mb`.
    """
    done_s, costs_s = np.full(net.satellites, NEVER), np.zeros(net.satellites)
    for node in range(net.satellites):
        if gathered_s[node] >= limit_s:
            continue
        time_s = gathered_s[node] + net.hop_guard_s
        for step_s in steps_s:
            time_s = (
                first_gap(timelines.busy, net.resources[PROCESSOR, node], time_s, step_s, limit_s) + step_s
            )
            costs_s[node] += processor_cost * cost_s(prices, node, time_s - step_s, time_s)
        needs = parts_of(size_mb, net.parts_per_mb[node]) + timelines.headroom
        if time_s > limit_s:
            shortages[PROCESSORS] += 1
        elif not has_room(timelines.level, net.resources[STORE, node], gathered_s[node], time_s, needs):
            shortages[STORAGE] += 1
        else:
            done_s[node] = time_s + net.hop_guard_s
    return done_s, costs_s


@njit(cache=True)
def estimate_downlinks(
    net: Network,
    timelines: Timelines,
    aggregators: Ints,
    done_s: Ints,
    batches_mb: NDArray[np.float64],
    limit_s: int,
    slack_s: int,
) -> Ints:
    """Estimate the product's downlink from each of `aggregators`, if it is ready there at `done_s`.

    Return two rows, with a column for each aggregator: when the product reaches the ground, and the link time used.
    Both are NEVER if it would arrive after `limit_s`, or more than `slack_s` after the best arrival found so far.
    """
    down = np.full((2, len(aggregators)), NEVER)
    mark = timelines.log_length[0]
    for i, node in enumerate(aggregators):
        source, ready_s = aggregators[i : i + 1], done_s[node : node + 1]
        hops = route_batches(net, timelines, -1, source, ready_s, net.satellites, batches_mb, 0, limit_s, 0)
        if len(hops):
            down[0, i], down[1, i] = hops[:, ENDS].max(), (hops[:, ENDS] - hops[:, BEGINS]).sum()
            limit_s = min(limit_s, down[0, i] + slack_s)
            undo(timelines, mark)
    return down
