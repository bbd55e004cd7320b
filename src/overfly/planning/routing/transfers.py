"""Routes the batches of one step's output one after another, reserving each route before finding the next.

A batch reuses the previous batch's route if it would arrive right behind that batch, or early enough anyway. Only
otherwise is there a new search, so even a large output needs few searches.
"""

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.kernel import checked_kernel, lean_kernel
from overfly.planning.problem.stations import BOOKING, PASSING, RECEIVING, SENDING
from overfly.planning.routing.booking import can_lengthen, is_opening, reserve_pass
from overfly.planning.routing.lines import LINE, first_line_slot, line_time_s, reserve_line
from overfly.planning.routing.network import (
    ARRIVAL,
    CONTACT,
    KEY,
    LEAVES,
    PARENT,
    Network,
    airtime_s,
    last_end_s,
)
from overfly.planning.routing.search import ANY_NEIGHBOUR, lateness, search
from overfly.resources import timelines as tl
from overfly.resources.kinds import STORE, TRANSMITTER, parts_of
from overfly.resources.timelines import NEVER, Ints, Timelines, first_gap, try_reserve, undo

_COLUMNS = 8
BATCH, SENDER, RECEIVER, OPENS, BEGINS, ENDS, BOOKED_FROM, _CONTACT = range(_COLUMNS)
"""The columns of a hop's row. OPENS is when its contact opens; BEGINS and ENDS bound the transmission.

BOOKED_FROM is NEVER on a standing contact. On a booked pass, it is where this batch's part of the reservation starts.
"""


@checked_kernel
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
) -> Ints:
    """Route each batch from `sources` to `goal`, reserve the routes on trial, and return all hops in batch order.

    If any batch cannot arrive by `limit_s`, nothing stays reserved and the result is empty. A route that arrives by
    `enough_s` is reused without a search for a faster one. Storage at the destination is reserved only for a backup,
    whose goal is ANY_NEIGHBOUR.
    """
    mark = timelines.log_length[0]
    hops = np.empty((4 * len(batches_mb), _COLUMNS), np.int64)
    route = hops[:0].copy()
    count = cost_s = from_s = 0
    for batch, size_mb in enumerate(batches_mb):
        arrival_s, flows = NEVER, False
        if batch:
            flowing_s = route[-1, ENDS] + (route[:, ENDS] - route[:, BEGINS]).max() + net.stall_s
            enough_s, before = max(enough_s, route[-1, ENDS]), timelines.log_length[0]
            if _retime(net, timelines, route, from_s, size_mb, limit_s) and _reserve(
                net, timelines, step, route, from_s, size_mb, goal
            ):
                arrival_s = route[-1, ENDS]
            flows = arrival_s <= min(max(enough_s, flowing_s), limit_s)
            if not flows:
                undo(timelines, before)
        if not flows:
            bound = NEVER if arrival_s == NEVER else lateness(arrival_s, enough_s) + cost_s
            end = search(net, timelines, sources, ready_s, goal, size_mb, enough_s, limit_s, bound)
            if end >= 0:
                route = _trace(net, end)
                from_s, arrival_s = net.tree[route[0, SENDER], ARRIVAL], route[-1, ENDS]
                cost_s = net.tree[end, KEY] - lateness(arrival_s, enough_s)
            if arrival_s == NEVER or not _reserve(net, timelines, step, route, from_s, size_mb, goal):
                undo(timelines, mark)
                return hops[:0]
        while count + len(route) > len(hops):
            hops = np.concatenate((hops, hops))
        for hop in route:
            hop[BATCH] = batch
            for column in range(_COLUMNS):
                hops[count, column] = hop[column]
            count += 1
    return hops[:count]


@lean_kernel
def totals(hops: Ints, prices: NDArray[np.float64]) -> tuple[int, int, int, float]:
    """Return when every batch has finished its first hop, and when every batch has arrived.

    Also return their total time on contacts, and what they pay at the stations' `prices`.
    """
    saved_s = arrival_s = air_s = 0
    paid = 0.0
    for i, hop in enumerate(hops):
        if i == 0 or hop[BATCH] != hops[i - 1, BATCH]:
            saved_s = max(saved_s, hop[ENDS])
        arrival_s, length_s, receiver = max(arrival_s, hop[ENDS]), hop[ENDS] - hop[BEGINS], hop[RECEIVER]
        if hop[_CONTACT] == LINE:
            paid += (prices[SENDING, hop[SENDER]] + prices[RECEIVING, receiver]) * length_s
        else:
            air_s += length_s
            paid += prices[PASSING, receiver] * length_s + prices[BOOKING, receiver] * (
                hop[BOOKED_FROM] == hop[OPENS]
            )
    return saved_s, arrival_s, air_s, paid


@checked_kernel
def _trace(net: Network, end: int) -> Ints:
    """Return the hops of the route by which the last search reached node `end`."""
    tree, table = net.tree, net.contacts
    length, node = 0, end
    while tree[node, CONTACT] >= 0:
        length, node = length + 1, tree[node, PARENT]
    route, node = np.empty((length, _COLUMNS), np.int64), end
    for hop in route[::-1]:
        c = tree[node, CONTACT]
        hop[SENDER], hop[_CONTACT], hop[BOOKED_FROM] = tree[node, PARENT], c, NEVER
        hop[BEGINS], hop[ENDS] = tree[node, LEAVES], tree[node, ARRIVAL]
        if c == LINE:
            hop[RECEIVER], hop[OPENS] = node, hop[BEGINS]
        else:
            hop[RECEIVER], hop[OPENS] = table.peer[c], int(table.start_s[c])
        if is_opening(net, c):
            hop[OPENS] = hop[BOOKED_FROM] = hop[BEGINS] - net.open_guard_s
        node = tree[node, PARENT]
    return route


@lean_kernel
def _retime(
    net: Network, timelines: Timelines, route: Ints, from_s: int, size_mb: float, limit_s: int
) -> bool:
    """Move each hop of `route`, in place, to the first free time on the same contact. Return whether all hops fit."""
    table, since_s = net.contacts, from_s - net.hop_guard_s - 1
    for hop in route:
        c, since_s = hop[_CONTACT], max(since_s, hop[OPENS])
        air_s = line_time_s(net, size_mb) if c == LINE else airtime_s(size_mb, table.mbps[c], net.mb_per_mbit)
        if c == LINE:
            start_s = hop[OPENS] = first_line_slot(
                net, timelines, hop[SENDER], hop[RECEIVER], from_s, air_s, limit_s
            )
            if start_s == NEVER:
                return False
        elif is_opening(net, c):
            start_s = max(from_s, hop[ENDS])
            if start_s + air_s > limit_s or not can_lengthen(net, c, hop[ENDS], start_s, start_s + air_s):
                return False
            hop[BOOKED_FROM] = hop[ENDS] + net.booking.slack_s + net.booking.repoint_s
        else:
            transmitter = net.resources[TRANSMITTER, hop[SENDER]] + table.lane[c]
            last_s = min(last_end_s(int(table.end_s[c]) - net.close_guard_s, since_s, net.stretch), limit_s)
            from_s = max(from_s, hop[OPENS] + net.open_guard_s)
            start_s = first_gap(timelines.busy, transmitter, from_s, air_s, last_s)
            if start_s == NEVER:
                return False
        hop[BEGINS], hop[ENDS] = start_s, start_s + air_s
        from_s = start_s + air_s + net.hop_guard_s
    return True


@lean_kernel
def _reserve(
    net: Network,
    timelines: Timelines,
    step: int,
    route: Ints,
    from_s: int,
    size_mb: float,
    goal: int,
) -> bool:
    """Reserve the route's link time, storage at each relay, and for a backup also storage at the destination.

    Return whether everything fits. If not, the caller must undo the reservations made so far.
    """
    since_s, until_s = from_s - net.hop_guard_s - 1, net.hold_until_s
    for i, hop in enumerate(route):
        node = hop[SENDER]
        if hop[_CONTACT] == LINE:
            # That is the last hop, and a station has room for anything.
            return reserve_line(net, timelines, step, node, hop[RECEIVER], hop[BEGINS], hop[ENDS])
        transmitter = net.resources[TRANSMITTER, node] + net.contacts.lane[hop[_CONTACT]]
        if hop[BOOKED_FROM] != NEVER:
            if not reserve_pass(net, timelines, step, node, hop[_CONTACT], hop[BOOKED_FROM], hop[ENDS]):
                return False
        elif not try_reserve(timelines, transmitter, hop[BEGINS], hop[ENDS], 0, tl.TRANSMIT, step, 0):
            return False
        store, parts = net.resources[STORE, node], parts_of(size_mb, net.parts_per_mb[node])
        if i and not try_reserve(
            timelines, store, since_s, until_s, parts, tl.RELAY, step, tl.UNTIL_JOB_ENDS
        ):
            return False
        since_s = max(since_s, hop[OPENS])
    if goal != ANY_NEIGHBOUR:
        return True
    node = route[-1, RECEIVER]
    store, parts = net.resources[STORE, node], parts_of(size_mb, net.parts_per_mb[node])
    return try_reserve(timelines, store, since_s, until_s, parts, tl.BACKUP, step, tl.UNTIL_JOB_ENDS)
