"""Finds the route with the earliest arrival for one batch of data, using only unreserved link time and storage.

This is contact graph routing (CCSDS 734.3-B-1, Schedule-Aware Bundle Routing) with reservations: Dijkstra's search
over nodes, so the time-expanded graph is never built. Nodes are ordered by arrival time plus a cost for the hops and
link time used. So a route that uses more links is chosen only if the time that it saves exceeds that cost. Time counts
for half as long as the batch is early enough anyway, because its reader would still be waiting for other data.

- If the lines between stations are not limited, all stations are one node, and a route never leaves that node.
  Otherwise a route may go on from a station by one hop over a line: see `lines.py`. It never goes back to orbit.
- The last hop to the ground is a standing pass, or one that can be booked: see `booking.py`.
- A route never passes through a source, because the sources hold the data already.
- A relay needs storage from when the batch could first arrive, which may be before its reserved link time. It needs
  that until the job ends, since a fault could strand the batch there.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.frontier import Frontier, offer, take
from overfly.contacts.table import first_row_from
from overfly.orbits.kernel import inlined_kernel, lean_kernel
from overfly.planning.problem.stations import BOOKING, PASSING, RECEIVING, SENDING
from overfly.planning.routing.booking import first_booking
from overfly.planning.routing.lines import LINE, first_line_slot, line_time_s
from overfly.planning.routing.network import (
    AIRTIME,
    ARRIVAL,
    CONTACT,
    KEY,
    LEAVES,
    PAID,
    PARENT,
    SINCE,
    SLOWEST,
    Network,
    airtime_s,
    last_end_s,
)
from overfly.resources.kinds import STORE, TRANSMITTER, parts_of
from overfly.resources.timelines import NEVER, Ints, Timelines, first_gap, has_room

ANY_NEIGHBOUR = -1
"""A value for a search's `goal`: any neighbour of a source that has room to store the data until the job ends."""
EVERYWHERE = -2
"""A value for a search's `goal`: no destination, so that the search visits every node that could process."""
_NODES_PER_CEILING = 16
"""After each so many nodes, a search finds the highest key that could still improve the route to any node."""


class _Batch(NamedTuple):
    """What one search is to route, as its hops to and between stations need to know it."""

    size_mb: float
    enough_s: int
    limit_s: int
    has_goal: bool
    """Whether a route ends at a station that is wanted. If not, the search goes on to all of them."""


@inlined_kernel
def lateness(time_s: int, enough_s: int) -> int:
    """Return `time_s` as the search counts it. Up to `enough_s`, only half of a gain in time counts."""
    return (time_s + max(time_s, enough_s)) >> 1


@inlined_kernel
def _extend(
    tree: Ints,
    node: int,
    peer: int,
    contact: int,
    start_s: int,
    end_s: int,
    since_s: int,
    key: int,
    price: float,
) -> None:
    """Record that the best route to `peer` is that to `node`, and then a hop over `contact` that pays `price`."""
    tree[peer, KEY], tree[peer, ARRIVAL], tree[peer, LEAVES] = key, end_s, start_s
    tree[peer, CONTACT], tree[peer, PARENT], tree[peer, SINCE] = contact, node, since_s
    tree[peer, AIRTIME] = tree[node, AIRTIME] + (end_s - start_s) * (contact != LINE)
    tree[peer, SLOWEST] = max(tree[node, SLOWEST], end_s - start_s)
    tree[peer, PAID] = tree[node, PAID] + int(price)


@inlined_kernel
def _enter(
    tree: Ints, reached: Ints, frontier: Frontier, size: int, peer: int, key: int, is_goal: bool
) -> int:
    """Note that `peer` is about to get a better route, with `key`. Return the new size of the frontier."""
    is_new = tree[peer, KEY] == NEVER
    if is_new:
        reached[0] += 1
        reached[reached[0]] = peer
    return size if is_goal else offer(frontier, size, peer, key, not is_new)


@lean_kernel
def _mark_wanted(net: Network, goal: int) -> None:
    """Fill in `Network.wanted` for a search for `goal`."""
    stations, ground, wanted = net.stations, len(net.usable), net.wanted
    wanted[ground] = goal == ground
    for station in range(net.satellites, ground if stations.lanes else 0):
        if goal == ground:
            wanted[station] = stations.is_site[station]
        elif goal == EVERYWHERE:
            wanted[station] = stations.processors[station] > 0
        else:
            wanted[station] = goal in (station, ANY_NEIGHBOUR) and net.usable[station]


@inlined_kernel
def _is_source(tree: Ints, node: int) -> bool:
    return bool(tree[node, KEY] != NEVER and tree[node, CONTACT] < 0)


@lean_kernel
def _worst_key(tree: Ints, wanted: NDArray[np.bool_], first: int) -> int:
    """Return the highest key of the `wanted` nodes from number `first` on. It is NEVER until all have been reached."""
    worst = 0
    for node in range(first, len(wanted)):
        worst = max(worst, tree[node, KEY] * wanted[node])
    return worst


@lean_kernel
def _cross_lines(
    net: Network,
    timelines: Timelines,
    node: int,
    batch: _Batch,
    free_s: int,
    paid_s: int,
    bound: int,
    size: int,
) -> tuple[int, int]:
    """Extend the route to station `node`, which has cost `paid_s`, over its line to each station that is wanted.

    Return the new size of the frontier, and the best goal that was reached with a key under `bound`, or -1. Such a hop
    has no cost of its own, since a station is no more likely to fail for passing data on.
    """
    tree, found, length_s = net.tree, -1, line_time_s(net, batch.size_mb)
    for peer in range(net.satellites, len(net.usable)):
        if not net.wanted[peer] or _is_source(tree, peer):
            continue
        price = (net.prices[SENDING, node] + net.prices[RECEIVING, peer]) * length_s
        cost_s, to_beat = paid_s + int(net.weight * price), min(tree[peer, KEY], bound)
        last_s = min(batch.limit_s, to_beat - cost_s)
        start_s = first_line_slot(net, timelines, node, peer, free_s, length_s, last_s)
        key = lateness(start_s + length_s, batch.enough_s) + cost_s
        if start_s != NEVER and key < to_beat:
            size = _enter(tree, net.reached, net.frontier, size, peer, key, batch.has_goal)
            _extend(tree, node, peer, LINE, start_s, start_s + length_s, start_s, key, price)
            found, bound = (peer, key) if batch.has_goal else (found, bound)
    return size, found


@lean_kernel
def _book_pass(
    net: Network,
    timelines: Timelines,
    node: int,
    batch: _Batch,
    free_s: int,
    paid_s: int,
    bound: int,
    size: int,
) -> tuple[int, int]:
    """Extend the route to satellite `node` over the first pass that it could book. Return as `_cross_lines` does.

    If that pass is at a station that would have to send the batch on, also try the first at a station that is wanted.
    """
    table, tree, ground = net.contacts, net.tree, len(net.usable)
    air_s = airtime_s(batch.size_mb, table.mbps[table.first[ground + node]], net.mb_per_mbit)
    cost_s = paid_s + int(net.airtime_cost * air_s) + net.booking_cost_s
    word_s = net.booking.commanded_s[node] if _is_source(tree, node) else tree[node, ARRIVAL]
    last_s = min(batch.limit_s, bound - cost_s)
    for stations in (net.usable, net.wanted):
        opening, start_s = first_booking(net, timelines, node, stations, word_s, free_s, air_s, last_s)
        if opening < 0:
            break
        station = table.peer[opening]
        peer = station if net.stations.lanes else ground
        price = net.prices[PASSING, station] * air_s + net.prices[BOOKING, station]
        key = lateness(start_s + air_s, batch.enough_s) + cost_s + int(net.weight * price)
        if key < min(tree[peer, KEY], bound) and not _is_source(tree, peer):
            is_goal = batch.has_goal and net.wanted[peer]
            size = _enter(tree, net.reached, net.frontier, size, peer, key, is_goal)
            _extend(tree, node, peer, opening, start_s, start_s + air_s, start_s, key, price)
            if is_goal:
                return size, peer
        if net.wanted[peer]:
            break
    return size, -1


@lean_kernel
def search(
    net: Network,
    timelines: Timelines,
    sources: Ints,
    ready_s: Ints,
    goal: int,
    size_mb: float,
    enough_s: int,
    limit_s: int,
    bound: int,
) -> int:
    """Find the best route for `size_mb` of data from any of `sources` to `goal`, and record it in `net.tree`.

    Each source can send from its time in `ready_s`. Return the node at which the route ends. Return -1 if no route
    arrives by `limit_s` with a key under `bound`, or if the goal is EVERYWHERE. Nothing is reserved.

    Where lines are limited, the goal of the ground is any of `Stations.is_site`. The ground's row then repeats that of
    the site that was found.
    """
    table, tree, usable = net.contacts, net.tree, net.usable
    satellites, ground = net.satellites, len(usable)
    first, peers, opens_s, closes_s, mbps = table.first, table.peer, table.start_s, table.end_s, table.mbps
    lanes, busy, level, resources = table.lane, timelines.busy, timelines.level, net.resources
    reached, frontier, parts_per_mb, size = net.reached, net.frontier, net.parts_per_mb, 0
    has_lines, prices, wanted = net.stations.lanes > 0, net.prices, net.wanted
    _mark_wanted(net, goal)
    batch = _Batch(size_mb, enough_s, limit_s, goal != EVERYWHERE)
    # No route that has a higher key than this when it lands is of any use.
    landing_bound = NEVER if goal >= satellites or (goal == EVERYWHERE and net.stations.can_process) else 0
    for i in range(reached[0]):
        tree[reached[1 + i], KEY] = NEVER
    reached[0] = len(sources)
    for i, node in enumerate(sources):
        tree[node] = 0
        tree[node, KEY], tree[node, ARRIVAL] = lateness(ready_s[i], enough_s), ready_s[i]
        tree[node, SINCE], tree[node, CONTACT] = ready_s[i] - net.hop_guard_s - 1, -1
        reached[1 + i], size = node, offer(frontier, size, node, tree[node, KEY], False)
    found, settled, ceiling = -1, 0, NEVER
    while size:
        node, size = take(frontier, size)
        key = tree[node, KEY]
        settled += node < satellites
        if key >= bound or (settled > net.max_nodes and (goal < satellites or (has_lines and found >= 0))):
            break
        is_relay = tree[node, CONTACT] >= 0
        paid_s = key - lateness(tree[node, ARRIVAL], enough_s)
        free_s = tree[node, ARRIVAL] + (net.hop_guard_s if is_relay else 0)
        if node >= satellites:
            if tree[node, CONTACT] != LINE:
                size, end = _cross_lines(net, timelines, node, batch, free_s, paid_s, bound, size)
                found, bound = (end, tree[end, KEY]) if end >= 0 else (found, bound)
                landing_bound = min(landing_bound, _worst_key(tree, wanted, satellites))
            continue
        paid_s += net.hop_cost_s
        transmitter, store = resources[TRANSMITTER, node], resources[STORE, node]
        parts = parts_of(size_mb, parts_per_mb[node]) + timelines.headroom
        if is_relay and not has_room(
            level, timelines.first_bin, store, tree[node, SINCE], net.hold_until_s, parts
        ):
            continue
        if goal == EVERYWHERE and settled % _NODES_PER_CEILING == 0:
            ceiling = max(_worst_key(tree, usable[:satellites], 0), landing_bound)
        low = first_row_from(opens_s, first[node], first[node + 1], free_s - table.longest_s)
        leave_by_s = min(limit_s, free_s + net.longest_wait_s) if is_relay else limit_s
        for c in range(low, first[node + 1]):
            if closes_s[c] <= free_s:
                continue
            from_s = max(free_s, int(opens_s[c]) + net.open_guard_s)
            least = lateness(from_s, enough_s) + paid_s
            if from_s >= leave_by_s or least >= min(bound, ceiling):
                break
            is_pass = peers[c] >= satellites
            peer = ground if is_pass and not has_lines else peers[c]
            to_beat = min(tree[peer, KEY], bound, landing_bound if is_pass else NEVER)
            if least >= to_beat or not usable[peers[c]] or _is_source(tree, peer):
                continue
            air_s = airtime_s(size_mb, mbps[c], net.mb_per_mbit)
            price = prices[PASSING, peers[c]] * air_s
            cost_s = paid_s + int(net.airtime_cost * air_s + net.weight * price)
            if lateness(from_s + air_s, enough_s) + cost_s >= to_beat:
                continue
            since_s = max(tree[node, SINCE], int(opens_s[c]))
            last_s = min(last_end_s(int(closes_s[c]) - net.close_guard_s, since_s, net.stretch), limit_s)
            start_s = first_gap(busy, transmitter + lanes[c], from_s, air_s, last_s)
            end_s = start_s + air_s
            peer_key = lateness(end_s, enough_s) + cost_s
            if start_s == NEVER or peer_key >= to_beat:
                continue
            if goal == ANY_NEIGHBOUR:
                needs = parts_of(size_mb, parts_per_mb[peer]) + timelines.headroom
                if not has_room(
                    level, timelines.first_bin, resources[STORE, peer], since_s, net.hold_until_s, needs
                ):
                    continue
            is_goal = goal in (peer, ANY_NEIGHBOUR) or (goal == ground and wanted[peer])
            size = _enter(tree, reached, frontier, size, peer, peer_key, is_goal)
            _extend(tree, node, peer, c, start_s, end_s, since_s, peer_key, price)
            if is_goal:
                found, bound = peer, peer_key
        if key < landing_bound and first[ground + node] < first[ground + node + 1]:
            size, end = _book_pass(
                net, timelines, node, batch, free_s, paid_s, min(bound, landing_bound), size
            )
            found, bound = (end, tree[end, KEY]) if end >= 0 else (found, bound)
    if goal == ground and 0 <= found < ground:
        _enter(tree, reached, frontier, size, ground, bound, True)
        for column in range(tree.shape[1]):
            tree[ground, column] = tree[found, column]
    return found
