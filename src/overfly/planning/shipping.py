"""Routes and books the lots of an output, one after the other, each on what the last has left.

A lot follows the one before it while that route still flows, or is soon enough. Only then is there a search.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.planning.search import (
    AIR,
    ARRIVAL,
    CONTACT,
    KEEPER,
    KEY,
    LEAVES,
    PARENT,
    RELEASE_S,
    Network,
    airtime_s,
    parts_of,
    search,
)
from overfly.planning.timeline import NEVER, TO_THE_END, Books, Ints, first_gap, try_book, try_book_all, undo

LOT, SENDER, RECEIVER, OPENS, BEGINS, ENDS, _CONTACT = range(7)
"""The columns of a hop."""

_STALL_S = 15
"""A lot that falls this much further behind the one before it looks for a better way."""


@njit(cache=True)
def ship(net, books, sources, ready_s, goal, lots_mb, enough_s, limit_s, hold_until_s):
    mark = books.length[0]
    if net.block < 0 and goal != KEEPER:
        return _ship(net, books, sources, ready_s, goal, lots_mb, enough_s, limit_s, hold_until_s, -net.block)
    if net.block == 0 or goal == KEEPER:
        return _ship(net, books, sources, ready_s, goal, lots_mb, enough_s, limit_s, hold_until_s, 1)
    hops = _ship(net, books, sources, ready_s, goal, lots_mb, enough_s, limit_s, hold_until_s, 1)
    if len(hops) == 0 or len(lots_mb) == 1:
        return hops
    cost, new = _cost(net, hops, enough_s, mark)
    if new <= 1:
        return hops
    rows = books.journal[mark : books.length[0]].copy()
    undo(books, mark)
    forget(net, mark)
    other = _ship(
        net,
        books,
        sources,
        ready_s,
        goal,
        lots_mb,
        enough_s,
        min(limit_s, max(enough_s, hops[:, ENDS].max()) + new * net.relay_toll_s),
        hold_until_s,
        net.block,
    )
    if len(other) and _cost(net, other, enough_s, mark)[0] < cost:
        return other
    undo(books, mark)
    forget(net, mark)
    try_book_all(books, rows)
    for n in hops[:, SENDER]:
        net.relied_from[n] = min(net.relied_from[n], mark)
    return hops


@njit(cache=True)
def forget(net, mark):
    for n in range(len(net.relied_from)):
        if net.relied_from[n] >= mark:
            net.relied_from[n] = NEVER


@njit(cache=True)
def _cost(net, hops, enough_s, mark):
    arrival = hops[:, ENDS].max()
    new = 0
    for n in np.unique(hops[:, SENDER]):
        new += net.relied_from[n] >= mark
    return max(arrival, enough_s) + net.slack_w * min(arrival, enough_s) + net.air_toll * (
        hops[:, ENDS] - hops[:, BEGINS]
    ).sum() + new * net.relay_toll_s, new


@njit(cache=True)
def _ship(
    net: Network,
    books: Books,
    sources: Ints,
    ready_s: Ints,
    goal: int,
    lots_mb: NDArray[np.float64],
    enough_s: int,
    limit_s: int,
    hold_until_s: int,
    block: int,
) -> Ints:
    """Books every lot on trial and returns their hops, lot by lot; or books nothing and returns none.

    Room at the route's end is booked only for a keeper.
    """
    mark = books.length[0]
    hops = np.empty((4 * len(lots_mb), 7), np.int64)
    route = hops[:0].copy()
    count = toll_s = from_s = 0
    for lot, size_mb in enumerate(lots_mb):
        arrival_s = NEVER
        if lot:
            flowing_s = route[-1, ENDS] + (route[:, ENDS] - route[:, BEGINS]).max() + _STALL_S
            enough_s = max(enough_s, flowing_s)
            before = books.length[0]
            if _retime(net, books, route, from_s, size_mb, limit_s):
                if _book(net, books, route, from_s, size_mb, goal, hold_until_s):
                    arrival_s = route[-1, ENDS]
                if arrival_s > min(enough_s, limit_s):
                    undo(books, before)
        if arrival_s > min(enough_s, limit_s):
            end, lots = -1, min(block, len(lots_mb) - lot)
            if lots > 1 and arrival_s == NEVER:
                end = search(net, books, sources, ready_s, goal, size_mb, limit_s, hold_until_s, lots)
            if end < 0:
                end = search(
                    net, books, sources, ready_s, goal, size_mb, min(limit_s, arrival_s), hold_until_s, 1
                )
            if end >= 0 and net.tree[end, KEY] < arrival_s + toll_s:
                route = _trace(net, end)
                from_s = net.tree[route[0, SENDER], ARRIVAL]
                toll_s, arrival_s = (
                    len(route) * net.hop_toll_s + int(net.air_toll * net.tree[end, AIR]),
                    route[-1, ENDS],
                )
            if arrival_s == NEVER or not _book(net, books, route, from_s, size_mb, goal, hold_until_s):
                undo(books, mark)
                forget(net, mark)
                return hops[:0]
        while count + len(route) > len(hops):
            hops = np.concatenate((hops, hops))
        for hop in route:
            hop[LOT] = lot
            net.relied_from[hop[SENDER]] = min(net.relied_from[hop[SENDER]], mark)
            for column in range(7):
                hops[count, column] = hop[column]
            count += 1
    return hops[:count]


@njit(cache=True)
def _trace(net: Network, end: int) -> Ints:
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
def _retime(net: Network, books: Books, route: Ints, from_s: int, size_mb: float, limit_s: int) -> bool:
    """Moves the route to the first free slots of the same contacts."""
    table = net.contacts
    for hop in route:
        c = hop[_CONTACT]
        air_s = airtime_s(size_mb, table.mbps[c], net.mb_per_mbit)
        lane = hop[SENDER] * net.lanes_each + table.lane[c]
        last_s = min(int(table.end_s[c]) - net.close_guard_s, limit_s)
        start_s = first_gap(books.busy, lane, max(from_s, hop[OPENS] + net.open_guard_s), air_s, last_s)
        if start_s == NEVER:
            return False
        hop[BEGINS], hop[ENDS] = start_s, start_s + air_s
        from_s = start_s + air_s + net.hop_guard_s
    return True


@njit(cache=True)
def _book(
    net: Network, books: Books, route: Ints, from_s: int, size_mb: float, goal: int, hold_until_s: int
) -> bool:
    parts = parts_of(size_mb, net.parts_per_mb)
    since_s = from_s - net.hop_guard_s - 1
    for i, hop in enumerate(route):
        lane = hop[SENDER] * net.lanes_each + net.contacts.lane[hop[_CONTACT]]
        if not try_book(books, lane, hop[BEGINS], hop[ENDS], 0, 0):
            return False
        if i and not try_book(books, hop[SENDER], since_s, hop[ENDS] + RELEASE_S, parts, 0):
            return False
        since_s = max(since_s, hop[OPENS])
    return goal != KEEPER or try_book(books, route[-1, RECEIVER], since_s, hold_until_s, parts, TO_THE_END)
