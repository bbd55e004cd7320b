"""Routes and reserves the batches of one output in turn, each on what the last one has left.

A batch follows the one before it for as long as that route keeps flowing, or is soon enough. Only when it is not
is there a new search, which is what makes routing a large output cheap.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.planning.routing.search import (
    ANY_NEIGHBOUR,
    ARRIVAL,
    CONTACT,
    KEY,
    LEAVES,
    PARENT,
    Network,
    airtime_s,
    search,
)
from overfly.resources import timelines as tl
from overfly.resources.catalog import STORE, TRANSMITTER, parts_of
from overfly.resources.timelines import NEVER, Ints, Timelines, first_gap, try_reserve, undo

BATCH, SENDER, RECEIVER, OPENS, BEGINS, ENDS, _CONTACT = range(7)
"""The columns of a hop."""


@njit(cache=True)
def route_batches(
    net: Network,
    timelines: Timelines,
    step: int,
    sources: Ints,
    ready_s: Ints,
    goal: int,
    batches_mb: NDArray[np.float64],
    enough_s: int,
    limit_s: int,
    hold_until_s: int,
) -> Ints:
    """Reserve every batch on trial and return their hops, batch by batch. If one fails, reserve and return nothing.

    An arrival before `enough_s` gains nothing. Storage at the end of the route is reserved only for a backup.
    """
    mark = timelines.log_length[0]
    hops = np.empty((4 * len(batches_mb), 7), np.int64)
    route = hops[:0].copy()
    count = cost_s = from_s = 0
    for batch, size_mb in enumerate(batches_mb):
        arrival_s = NEVER
        if batch:
            flowing_s = route[-1, ENDS] + (route[:, ENDS] - route[:, BEGINS]).max() + net.stall_s
            enough_s = max(enough_s, flowing_s)
            before = timelines.log_length[0]
            if _retime(net, timelines, route, from_s, size_mb, limit_s):
                if _reserve(net, timelines, step, route, from_s, size_mb, goal, hold_until_s):
                    arrival_s = route[-1, ENDS]
                if arrival_s > min(enough_s, limit_s):
                    undo(timelines, before)
        if arrival_s > min(enough_s, limit_s):
            end = search(
                net, timelines, sources, ready_s, goal, size_mb, min(limit_s, arrival_s), hold_until_s
            )
            if end >= 0 and net.tree[end, KEY] < arrival_s + cost_s:
                route = _trace(net, end)
                from_s = net.tree[route[0, SENDER], ARRIVAL]
                cost_s, arrival_s = net.tree[end, KEY] - route[-1, ENDS], route[-1, ENDS]
            if arrival_s == NEVER or not _reserve(
                net, timelines, step, route, from_s, size_mb, goal, hold_until_s
            ):
                undo(timelines, mark)
                return hops[:0]
        while count + len(route) > len(hops):
            hops = np.concatenate((hops, hops))
        for hop in route:
            hop[BATCH] = batch
            for column in range(7):
                hops[count, column] = hop[column]
            count += 1
    return hops[:count]


@njit(cache=True)
def _trace(net: Network, end: int) -> Ints:
    """Return the hops by which the last search reached this node."""
    tree, table = net.tree, net.contacts
    length, node = 0, end
    while tree[node, CONTACT] >= 0:
        length, node = length + 1, tree[node, PARENT]
    route, node = np.empty((length, 7), np.int64), end
    for hop in route[::-1]:
        c = tree[node, CONTACT]
        hop[SENDER], hop[RECEIVER], hop[_CONTACT] = tree[node, PARENT], table.peer[c], c
        hop[OPENS], hop[BEGINS], hop[ENDS] = int(table.start_s[c]), tree[node, LEAVES], tree[node, ARRIVAL]
        node = tree[node, PARENT]
    return route


@njit(cache=True)
def _retime(
    net: Network, timelines: Timelines, route: Ints, from_s: int, size_mb: float, limit_s: int
) -> bool:
    """Move the route to the first free slots of the same contacts."""
    table = net.contacts
    for hop in route:
        c = hop[_CONTACT]
        air_s = airtime_s(size_mb, table.mbps[c], net.mb_per_mbit)
        transmitter = net.resources[TRANSMITTER, hop[SENDER]] + table.lane[c]
        last_s = min(int(table.end_s[c]) - net.close_guard_s, limit_s)
        start_s = first_gap(
            timelines.busy, transmitter, max(from_s, hop[OPENS] + net.open_guard_s), air_s, last_s
        )
        if start_s == NEVER:
            return False
        hop[BEGINS], hop[ENDS] = start_s, start_s + air_s
        from_s = start_s + air_s + net.hop_guard_s
    return True


@njit(cache=True)
def _reserve(
    net: Network,
    timelines: Timelines,
    step: int,
    route: Ints,
    from_s: int,
    size_mb: float,
    goal: int,
    until_s: int,
) -> bool:
    """Reserve the route's link time, storage at each relay, and for a backup also storage at its end."""
    since_s = from_s - net.hop_guard_s - 1
    for i, hop in enumerate(route):
        node = hop[SENDER]
        transmitter = net.resources[TRANSMITTER, node] + net.contacts.lane[hop[_CONTACT]]
        if not try_reserve(timelines, transmitter, hop[BEGINS], hop[ENDS], 0, tl.TRANSMIT, step, 0):
            return False
        store, parts = net.resources[STORE, node], parts_of(size_mb, net.parts_per_mb[node])
        if i and not try_reserve(
            timelines, store, since_s, hop[ENDS] + net.release_s, parts, tl.RELAY, step, 0
        ):
            return False
        since_s = max(since_s, hop[OPENS])
    if goal != ANY_NEIGHBOUR:
        return True
    node = route[-1, RECEIVER]
    store, parts = net.resources[STORE, node], parts_of(size_mb, net.parts_per_mb[node])
    return try_reserve(timelines, store, since_s, until_s, parts, tl.BACKUP, step, tl.UNTIL_JOB_ENDS)
