"""Finds the route with the earliest arrival for one batch of data, using only unreserved link time and storage.

This is contact graph routing (CCSDS 734.3-B-1, Schedule-Aware Bundle Routing) with reservations: Dijkstra's search
over nodes, so the time-expanded graph is never built. Nodes are ordered by arrival time plus a cost for the hops and
link time used. So a route that uses more links is chosen only if the time that it saves exceeds that cost. Time counts
for half as long as the batch is early enough anyway, because its reader would still be waiting for other data.

- All stations are one node, numbered after the satellites. A route never leaves that node.
- The last hop to the ground is a standing pass, or one that can be booked: see `booking.py`.
- A route never passes through a source, because the sources hold the data already.
- A relay needs storage from when the batch could first arrive, which may be before its reserved link time. It needs
  that until the job ends, since a fault could strand the batch there.
"""

import math
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.contacts.frontier import Frontier, new_frontier, offer, take
from overfly.contacts.plan import ContactTable
from overfly.contacts.table import first_row_from
from overfly.planning.problem.problem import Problem
from overfly.planning.routing.booking import first_booking
from overfly.resources.kinds import STORE, TRANSMITTER, parts_of
from overfly.resources.timelines import NEVER, Ints, Timelines, first_gap, has_room

ANY_NEIGHBOUR = -1
"""A value for a search's `goal`: any neighbour of a source that has room to store the data until the job ends."""
EVERYWHERE = -2
"""A value for a search's `goal`: no destination, so that the search visits every node that it can reach."""
_LONGEST_BOOKING_S = 300
"""A booked pass leaves a margin for about this much of a product's airtime at most. A larger one takes several."""

KEY, ARRIVAL, LEAVES, CONTACT, PARENT, SINCE, AIRTIME, SLOWEST = range(8)
"""The columns of a node's row in the search tree.

KEY is the `lateness` of its ARRIVAL plus the route's costs. The batch LEAVES the PARENT node over CONTACT, which is -1
for a source. SINCE is the earliest that the batch could be on this node. AIRTIME is the route's total link time, and
SLOWEST is that of its longest hop.
"""


class BookingRules(NamedTuple):
    """The times that a booked pass must allow for."""

    commanded_s: Ints
    """For each satellite, when it can have the plan's command."""
    radio_lane: int
    pointing_s: int
    slack_s: int
    repoint_s: int


class Network(NamedTuple):
    """All that a route search needs: the contacts, the guard times and costs, and its working memory."""

    contacts: ContactTable
    usable: NDArray[np.bool_]
    satellites: int
    resources: Ints
    """The number of each node's first resource of each kind, indexed by kind and node: see `Resources.first`."""
    parts_per_mb: NDArray[np.float64]
    open_guard_s: int
    close_guard_s: int
    stretch: float
    """The share of a piece's wait for its slot's end that is left free before the contact closes: see `last_end_s`."""
    hop_guard_s: int
    stall_s: int
    hold_until_s: int
    """The time until which storage is reserved at a relay, or for a backup."""
    mb_per_mbit: float
    """The MB of job data that a link carries per megabit of capacity, after the share set aside for control traffic."""
    booking_cost_s: int
    hop_cost_s: int
    airtime_cost: float
    """The costs of a booked pass, of a hop and of a second of link time, all in seconds of this job's latency."""
    booking: BookingRules
    max_nodes: int
    """A search stops after this many nodes unless its goal is the ground, so that a large fleet is no slower."""
    tree: Ints
    """The result of the last search: a row for each node, with its arrival time and the hop that reached it."""
    reached: Ints
    """The number of nodes that the last search reached, and then those nodes. The KEY of all others is NEVER."""
    frontier: Frontier


def network_for(problem: Problem, start_s: int, end_s: int) -> Network:
    """Return the network of the contacts from `start_s` to `end_s`, in which links cost nothing yet."""
    settings, policy, expected = problem.fleet.settings, problem.policy, problem.graph.expectations
    product_s = 8 * expected.sizes_mb[problem.graph.job.product] / problem.fleet.ground_link.down_mbps
    overrun_s = expected.closing_s + round(expected.stretch * min(product_s, _LONGEST_BOOKING_S))
    return Network(
        contacts=expected.at_booked_rates(problem.contacts.table(start_s, end_s)),
        usable=problem.usable,
        satellites=problem.ground,
        resources=problem.ledger.resources.first,
        parts_per_mb=problem.ledger.resources.parts_per_mb,
        open_guard_s=math.ceil(settings.open_guard_s),
        close_guard_s=math.ceil(settings.close_guard_s) + expected.closing_s,
        stretch=expected.stretch,
        hop_guard_s=problem.hop_guard_s,
        stall_s=policy.transfers.stall_s,
        hold_until_s=problem.hold_until_s,
        mb_per_mbit=(1 - settings.control_share) / 8,
        booking_cost_s=0,
        hop_cost_s=0,
        airtime_cost=0.0,
        booking=BookingRules(
            commanded_s=problem.commanded_s,
            radio_lane=problem.fleet.crosslink.terminals,
            pointing_s=math.ceil(problem.fleet.pointing_s),
            slack_s=max(policy.transfers.booking_slack_s, math.ceil(settings.close_guard_s)) + overrun_s,
            repoint_s=max(1, math.ceil(problem.fleet.ground_link.repoint_s)),
        ),
        max_nodes=NEVER,
        tree=np.full((problem.ground + 1, SLOWEST + 1), NEVER),
        reached=np.zeros(problem.ground + 2, np.int64),
        frontier=new_frontier(problem.ground + 1),
    )


@njit(cache=True, inline="always")
def airtime_s(size_mb: float, mbps: float, mb_per_mbit: float) -> int:
    return max(1, math.ceil(size_mb / (mbps * mb_per_mbit)))


@njit(cache=True, inline="always")
def last_end_s(close_s: int, since_s: int, stretch: float) -> int:
    """Return the latest end of a slot that is over by `close_s` even if its wait from `since_s` is `stretch` longer."""
    return close_s - int(max(0, close_s - since_s) * stretch / (1 + stretch))


@njit(cache=True, inline="always")
def lateness(time_s: int, enough_s: int) -> int:
    """Return `time_s` as the search counts it. Up to `enough_s`, only half of a gain in time counts."""
    return (time_s + max(time_s, enough_s)) >> 1


@njit(cache=True, inline="always")
def _extend(
    tree: Ints, node: int, peer: int, contact: int, start_s: int, end_s: int, since_s: int, key: int
) -> None:
    """Record that the best route to `peer` is that to `node`, and then a hop over `contact`."""
    tree[peer, KEY], tree[peer, ARRIVAL], tree[peer, LEAVES] = key, end_s, start_s
    tree[peer, CONTACT], tree[peer, PARENT], tree[peer, SINCE] = contact, node, since_s
    tree[peer, AIRTIME] = tree[node, AIRTIME] + end_s - start_s
    tree[peer, SLOWEST] = max(tree[node, SLOWEST], end_s - start_s)


@njit(cache=True)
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
    """
    table, tree, usable, ground = net.contacts, net.tree, net.usable, net.satellites
    first, peers, opens_s, closes_s, mbps = table.first, table.peer, table.start_s, table.end_s, table.mbps
    lanes, busy, level, resources = table.lane, timelines.busy, timelines.level, net.resources
    reached, frontier, parts_per_mb, size = net.reached, net.frontier, net.parts_per_mb, 0
    for i in range(reached[0]):
        tree[reached[1 + i], KEY] = NEVER
    count = len(sources)
    for i, node in enumerate(sources):
        tree[node] = 0
        tree[node, KEY], tree[node, ARRIVAL] = lateness(ready_s[i], enough_s), ready_s[i]
        tree[node, SINCE], tree[node, CONTACT] = ready_s[i] - net.hop_guard_s - 1, -1
        reached[1 + i], size = node, offer(frontier, size, node, tree[node, KEY], False)
    found, settled = -1, 0
    while size:
        node, size = take(frontier, size)
        key = tree[node, KEY]
        settled += 1
        if key >= bound or (goal != ground and settled > net.max_nodes):
            break
        is_relay = tree[node, CONTACT] >= 0
        transmitter, store = resources[TRANSMITTER, node], resources[STORE, node]
        parts = parts_of(size_mb, parts_per_mb[node]) + timelines.headroom
        if is_relay and not has_room(level, store, tree[node, SINCE], net.hold_until_s, parts):
            continue
        paid_s = key - lateness(tree[node, ARRIVAL], enough_s) + net.hop_cost_s
        free_s = tree[node, ARRIVAL] + (net.hop_guard_s if is_relay else 0)
        low = first_row_from(opens_s, first[node], first[node + 1], free_s - table.longest_s)
        for c in range(low, first[node + 1]):
            if closes_s[c] <= free_s:
                continue
            from_s = max(free_s, int(opens_s[c]) + net.open_guard_s)
            least = lateness(from_s, enough_s) + paid_s
            if from_s >= limit_s or least >= bound:
                break
            peer = min(peers[c], ground)
            to_beat = min(tree[peer, KEY], bound)
            if least >= to_beat or not usable[peers[c]] or (peer == ground and goal != ground):
                continue
            if tree[peer, KEY] != NEVER and tree[peer, CONTACT] < 0:
                continue
            air_s = airtime_s(size_mb, mbps[c], net.mb_per_mbit)
            cost_s = paid_s + int(net.airtime_cost * air_s)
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
                if not has_room(level, resources[STORE, peer], since_s, net.hold_until_s, needs):
                    continue
            is_new = tree[peer, KEY] == NEVER
            if is_new:
                count += 1
                reached[count] = peer
            _extend(tree, node, peer, c, start_s, end_s, since_s, peer_key)
            if goal in (peer, ANY_NEIGHBOUR):
                found, bound = peer, peer_key
            else:
                size = offer(frontier, size, peer, peer_key, not is_new)
        openings = len(usable) + node
        if goal == ground and first[openings] < first[openings + 1]:
            air_s = airtime_s(size_mb, mbps[first[openings]], net.mb_per_mbit)
            cost_s = paid_s + int(net.airtime_cost * air_s) + net.booking_cost_s
            word_s = tree[node, ARRIVAL] if is_relay else net.booking.commanded_s[node]
            c, start_s = first_booking(
                net, timelines, node, word_s, free_s, air_s, min(limit_s, bound - cost_s)
            )
            end_s = start_s + air_s
            peer_key = lateness(end_s, enough_s) + cost_s
            if c >= 0 and peer_key < bound:
                if tree[ground, KEY] == NEVER:
                    count += 1
                    reached[count] = ground
                _extend(tree, node, ground, c, start_s, end_s, start_s, peer_key)
                found, bound = ground, peer_key
    reached[0] = count
    return found
