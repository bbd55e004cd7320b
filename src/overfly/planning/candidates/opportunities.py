"""Compiled estimates of where and when a tile could be processed.

An *opportunity* is a chance to capture and process one tile: an overflight with time for three tiles gives three
opportunities. A tile is *offloaded* if another node processes it, wholly or in part. That takes link time, but a
camera can take tiles ten times as fast as a processor can finish them, so it often saves a long queue.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.kernel import checked_kernel, inlined_kernel, lean_kernel
from overfly.planning.candidates.overflights import Overflights
from overfly.planning.problem.objective import Objective
from overfly.planning.problem.prices import Prices, priced_s
from overfly.planning.problem.stations import PROCESSING
from overfly.planning.routing.network import AIRTIME, ARRIVAL, CONTACT, PAID, SLOWEST, Network
from overfly.planning.routing.search import EVERYWHERE, search
from overfly.planning.routing.transfers import route_batches, totals
from overfly.planning.tier import CAMERAS, PROCESSORS, STORAGE
from overfly.resources.kinds import CAMERA, PROCESSOR, STORE, parts_of
from overfly.resources.timelines import NEVER, Ints, Timelines, first_gap, first_gap_among, has_room, undo

WHERE, READY, COST = range(3)
"""The columns of an opportunity: its overflight or its satellite, when the tile is ready, and what that costs."""
BLOCK_BATCHES = 3
"""An estimate routes this many batches as one block, since a gap that fits only one is of little use to a tile."""
_QUEUE_S = 600
"""A wait for a processor that is longer than this is counted as a shortage, which a refusal may report."""


class Load(NamedTuple):
    """Some steps that run one after another on one satellite, as the estimates see them."""

    steps_s: Ints
    stored_mb: float
    """The storage that they need there."""


@lean_kernel
def finish(
    net: Network,
    timelines: Timelines,
    prices: Prices,
    objective: Objective,
    node: int,
    ready_s: int,
    steps_s: Ints,
    limit_s: int,
) -> tuple[int, float]:
    """Return when steps of the usual lengths `steps_s` would end on `node`, and the cost of their processor time.

    The end is beyond `limit_s` if they do not fit by then.
    """
    priced, speedup = 0.0, net.stations.speedup[node]
    if len(steps_s) and net.resources[PROCESSOR, node] < 0:
        return NEVER, priced
    if node >= net.satellites:
        first, count = net.resources[PROCESSOR, node], net.stations.processors[node]
        for step_s in steps_s:
            slot_s = int(step_s / speedup) + 1
            ready_s = first_gap_among(timelines.busy, first, count, ready_s, slot_s, limit_s)[1] + slot_s
            priced += net.prices[PROCESSING, node] * slot_s
        return ready_s, priced
    for step_s in steps_s:
        slot_s = math.ceil(step_s / speedup)
        ready_s = first_gap(timelines.busy, net.resources[PROCESSOR, node], ready_s, slot_s, limit_s) + slot_s
        priced += priced_s(prices, node, ready_s - slot_s, ready_s)
    return ready_s, objective.processor * priced


@inlined_kernel
def can_store(
    net: Network, timelines: Timelines, node: int, size_mb: float, from_s: int, until_s: int
) -> bool:
    if node >= net.satellites:
        return True
    needs = parts_of(size_mb, net.parts_per_mb[node]) + timelines.headroom
    return has_room(timelines.level, timelines.first_bin, net.resources[STORE, node], from_s, until_s, needs)


@inlined_kernel
def all_blocks(tree: Ints, node: int, blocks: float) -> tuple[int, int, float]:
    """Return when `blocks` equal blocks of data would all have reached `node`, and their total link time.

    Also return what they pay at the stations' prices. `tree` holds the route of the first block. The others follow it
    at the rate of its slowest hop.
    """
    arrival_s = tree[node, ARRIVAL] + int((blocks - 1) * tree[node, SLOWEST])
    return arrival_s, int(blocks * tree[node, AIRTIME]), blocks * tree[node, PAID]


@checked_kernel
def find_on_board(
    net: Network,
    timelines: Timelines,
    prices: Prices,
    objective: Objective,
    flights: Overflights,
    captures_s: Ints,
    turn_s: int,
    load: Load,
    limit_s: int,
    shortages: Ints,
) -> Ints:
    """Return each opportunity to capture a tile in `flights` and process it on board by `limit_s`, soonest first.

    Each satellite's capture takes its time in `captures_s`, and the turn to the next tile takes `turn_s`. When a
    camera, processor or store is too busy for a tile, its count in `shortages` is incremented.
    """
    found = np.empty((flights.start_s.size, 3), np.int64)
    count = 0
    for flight, satellite in enumerate(flights.satellite):
        first_s = captured_s = flights.start_s[flight].min()
        capture_s = captures_s[satellite]
        unhindered_s = first_s + capture_s + load.steps_s.sum() / net.stations.speedup[satellite]
        camera, last_s, ready_s = net.resources[CAMERA, satellite], flights.end_s[flight].max(), 0
        for rank in range((flights.start_s[flight] != NEVER).sum()):
            captured_s = (
                first_gap(timelines.busy, camera, captured_s + turn_s * (rank > 0), capture_s, last_s)
                + capture_s
            )
            ready_s, cost = finish(
                net, timelines, prices, objective, satellite, max(ready_s, captured_s), load.steps_s, limit_s
            )
            if rank == 0 and unhindered_s <= limit_s and ready_s > min(limit_s, unhindered_s + _QUEUE_S):
                shortages[CAMERAS if captured_s >= NEVER else PROCESSORS] += 1
            if ready_s > limit_s:
                break
            if not can_store(net, timelines, satellite, (rank + 1) * load.stored_mb, first_s, ready_s):
                shortages[STORAGE] += 1
                break
            found[count, WHERE], found[count, READY] = flight, ready_s
            found[count, COST] = int(cost)
            count += 1
    return found[np.argsort(found[:count, READY], kind="mergesort")]


@checked_kernel
def find_offloads(
    net: Network,
    timelines: Timelines,
    prices: Prices,
    objective: Objective,
    commanded_s: Ints,
    sources: Ints,
    ready_s: Ints,
    batches_mb: NDArray[np.float64],
    load: Load,
    arrive_by_s: int,
    limit_s: int,
    wanted: int,
) -> Ints:
    """Return opportunities for another node to run `load` by `limit_s`, on data from `sources`.

    Those are up to `wanted` satellites, and one station. They are chosen by a rough estimate, and then the whole
    transfer to each is routed to confirm it.
    """
    block_mb, weight = batches_mb[:BLOCK_BATCHES].sum(), net.airtime_cost / max(objective.link, 1e-9)
    search(net, timelines, sources, ready_s, EVERYWHERE, block_mb, 0, arrive_by_s, NEVER)
    nodes = net.reached[1 : 1 + net.reached[0]].copy()
    promise = np.full(len(nodes), np.inf)
    for i, node in enumerate(nodes):
        arrival_s, air_s, paid = all_blocks(net.tree, node, 0.3 + 0.7 * batches_mb.sum() / block_mb)
        if net.tree[node, CONTACT] >= 0 and arrival_s <= arrive_by_s:
            from_s = max(arrival_s, commanded_s[node])
            done_s, cost = finish(net, timelines, prices, objective, node, from_s, load.steps_s, limit_s)
            if done_s <= limit_s and can_store(
                net, timelines, node, load.stored_mb, from_s, net.hold_until_s
            ):
                promise[i] = done_s + weight * (cost + paid) + net.airtime_cost * air_s
    # The ways to all stations begin with the same pass, so the others would add nothing to the best.
    is_station = nodes >= net.satellites
    if is_station.any():
        best = np.where(is_station, promise, np.inf).argmin()
        if is_station[best] and promise[best] < np.inf:
            promise[is_station], promise[best], wanted = np.inf, -np.inf, wanted + 1
    found, count, mark = np.empty((wanted, 3), np.int64), 0, timelines.log_length[0]
    for i in np.argsort(promise, kind="mergesort")[: wanted + 2]:
        if count == wanted or promise[i] == np.inf:
            break
        hops = route_batches(net, timelines, -1, sources, ready_s, nodes[i], batches_mb, 0, arrive_by_s)
        undo(timelines, mark)
        if len(hops):
            _, arrival_s, air_s, paid = totals(hops, net.prices)
            from_s = max(arrival_s + net.hop_guard_s, commanded_s[nodes[i]])
            done_s, cost = finish(net, timelines, prices, objective, nodes[i], from_s, load.steps_s, limit_s)
            cost += objective.link * air_s + paid
            found[count, WHERE], found[count, READY], found[count, COST] = nodes[i], done_s, int(cost)
            count += done_s <= limit_s
    return found[:count]
