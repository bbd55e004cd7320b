"""The earliest arrival of one lot of data, on the link time and storage that are left.

Dijkstra over nodes; the time-expanded graph is never built. A node's key is its arrival plus the tolls on the
way there, so a longer route must gain more than it costs others.

- All stations are one node, numbered after the satellites. Nothing goes up from it.
- A route passes no source, since those hold the data already.
- A relay needs room from when the lot could first be there (parcels may cross early) until it has left.
"""

import math
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.orbits.contacts import ContactTable
from overfly.orbits.frontier import Frontier, offer, take
from overfly.orbits.table import first_row_from
from overfly.planning.prices import Prices
from overfly.planning.timeline import NEVER, Books, Ints, first_gap, has_room

KEEPER = -1
"""A goal: any neighbour with room for the lot until the job ends."""
EVERYWHERE = -2
"""A goal: none, so that the search reaches all it can."""

RELEASE_S = 30
"""A holder may take this long, after a piece has left, to hear that it arrived and let go."""


class Network(NamedTuple):
    """The contacts that a plan may use, and the terms on which it does."""

    contacts: ContactTable
    usable: NDArray[np.bool_]
    satellites: int
    lanes_each: int
    open_guard_s: int
    close_guard_s: int
    hop_guard_s: int
    mb_per_mbit: float
    """What job data gets of a link's rate."""
    parts_per_mb: float
    hop_toll_s: int
    air_toll: float
    """Seconds of delay that are as bad as one more second on the air."""
    prices: Prices
    processor_toll: float
    """Likewise for a second of processor at a price of 1."""
    most_nodes: int
    """A search without a goal stops here, so that its cost does not follow the fleet's size."""
    tree: Ints
    """By node: what the last search found, in the columns below."""
    reached: Ints
    """How many nodes the last search reached, and then those nodes. The others' KEY is NEVER."""
    frontier: Frontier
    relay_toll_s: int
    relied_from: Ints
    block: int
    slack_w: float
    slack_mul: int
    survey_w: float


KEY, ARRIVAL, LEAVES, CONTACT, PARENT, SINCE, AIR, WHOLE, RELAYS, SLOWEST = range(10)
"""LEAVES is when the lot leaves the PARENT; SINCE when it could first be here; AIR its time on the air so
far, and SLOWEST that of its longest hop. A source has no CONTACT."""


@njit(cache=True, inline="always")
def airtime_s(size_mb: float, mbps: float, mb_per_mbit: float) -> int:
    return max(1, math.ceil(size_mb / (mbps * mb_per_mbit)))


@njit(cache=True, inline="always")
def parts_of(size_mb: float, parts_per_mb: float) -> int:
    return max(1, math.ceil(min(size_mb * parts_per_mb, 1e7)))


@njit(cache=True)
def search(
    net: Network,
    books: Books,
    sources: Ints,
    ready_s: Ints,
    goal: int,
    size_mb: float,
    limit_s: int,
    hold_until_s: int,
    lots: int = 1,
) -> int:
    """Fills `net.tree`, and returns the node at which the goal is reached by the limit, or -1."""
    table, tree, usable, ground = net.contacts, net.tree, net.usable, net.satellites
    first, peers, opens_s, closes_s, mbps = table.first, table.peer, table.start_s, table.end_s, table.mbps
    lanes, busy, level = table.lane, books.busy, books.level
    parts = parts_of(size_mb, net.parts_per_mb) + books.headroom
    reached, frontier, size = net.reached, net.frontier, 0
    for i in range(reached[0]):
        tree[reached[1 + i], KEY] = NEVER
    count = len(sources)
    for i, node in enumerate(sources):
        reached[1 + i], size = node, offer(frontier, size, node, ready_s[i], False)
        tree[node] = 0
        tree[node, KEY] = tree[node, ARRIVAL] = tree[node, WHOLE] = ready_s[i]
        tree[node, SINCE], tree[node, CONTACT] = ready_s[i] - net.hop_guard_s - 1, -1
    found, bound, settled = -1, NEVER, 0
    while size:
        node, size = take(frontier, size)
        key = tree[node, KEY]
        settled += 1
        if key >= bound or (goal == EVERYWHERE and settled > net.most_nodes):
            break
        relay = tree[node, CONTACT] >= 0
        tolls_s = key - tree[node, WHOLE] + net.hop_toll_s
        is_risk = relay and net.relied_from[node] == NEVER
        tolls_s += net.relay_toll_s * is_risk
        free_s = tree[node, ARRIVAL] + (net.hop_guard_s if relay else 0)
        low = first_row_from(opens_s, first[node], first[node + 1], free_s - table.longest_s)
        for c in range(low, first[node + 1]):
            from_s = max(free_s, int(opens_s[c]) + net.open_guard_s)
            if from_s >= limit_s or from_s + tolls_s >= bound:
                break
            peer = min(peers[c], ground)
            to_beat = min(tree[peer, KEY], bound)
            if from_s + tolls_s >= to_beat or not usable[peers[c]] or (peer == ground and goal != ground):
                continue
            if tree[peer, KEY] != NEVER and tree[peer, CONTACT] < 0:
                continue
            air_s = airtime_s(size_mb, mbps[c], net.mb_per_mbit)
            toll_s = tolls_s + int(net.air_toll * air_s * lots)
            last_s = min(int(closes_s[c]) - net.close_guard_s, limit_s, to_beat - toll_s - 1)
            if max(from_s + lots * air_s, tree[node, WHOLE] + air_s) > last_s:
                continue
            start_s = first_gap(busy, node * net.lanes_each + lanes[c], from_s, lots * air_s, last_s)
            if start_s == NEVER:
                continue
            end_s, since_s = start_s + air_s, max(tree[node, SINCE], int(opens_s[c]))
            if relay and not has_room(level, node, tree[node, SINCE], end_s + RELEASE_S, parts):
                continue
            if goal == KEEPER and not has_room(level, peer, since_s, hold_until_s, parts):
                continue
            whole_s = max(start_s + lots * air_s, tree[node, WHOLE] + air_s)
            is_new = tree[peer, KEY] == NEVER
            if is_new:
                count += 1
                reached[count] = peer
            tree[peer, KEY], tree[peer, ARRIVAL], tree[peer, LEAVES] = whole_s + toll_s, end_s, start_s
            tree[peer, WHOLE], tree[peer, RELAYS] = whole_s, tree[node, RELAYS] + is_risk
            tree[peer, CONTACT], tree[peer, PARENT], tree[peer, SINCE] = c, node, since_s
            tree[peer, AIR], tree[peer, SLOWEST] = tree[node, AIR] + air_s, max(tree[node, SLOWEST], air_s)
            if goal in (peer, KEEPER):
                found, bound = peer, whole_s + toll_s
            else:
                size = offer(frontier, size, peer, whole_s + toll_s, not is_new)
    reached[0] = count
    return found
