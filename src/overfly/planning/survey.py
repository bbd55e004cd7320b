"""Estimates, for every satellite at once, how well it would do as the joiner. Nothing stays booked.

A *slot* is the k-th strand that one overflight could finish. One search from each slot tells when its export
could be at any node, and a node has a scene's n exports once n slots have reached it. The estimates ignore
that the exports compete with each other, so they only choose whom to try.
"""

from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.planning.overflights import Overflights
from overfly.planning.prices import cost_s
from overfly.planning.search import AIR, ARRIVAL, EVERYWHERE, SLOWEST, Network, search
from overfly.planning.shipping import BEGINS, ENDS, ship
from overfly.planning.timeline import NEVER, Books, Ints, first_gap, has_room, undo

FLIGHT, RANK, READY, TOLL = range(4)
"""The columns of a slot."""
CAMERAS, PROCESSORS, STORAGE, LINKS, PASSES = range(5)
"""What can run out. A survey counts how often each stood in its way."""
_QUEUE_S = 600
"""A longer wait for a processor counts as a shortage."""


class Typical(NamedTuple):
    """A scene's typical strand."""

    capture_s: int
    steps_s: Ints
    parts: int
    """What it takes of a store while it waits for the processor."""
    export_mb: float
    block_mb: float
    """The search moves this much of the export whole; the rest follows at the pace of the slowest hop."""


@njit(cache=True)
def find_slots(
    net: Network, books: Books, flights: Overflights, strand: Typical, limit_s: int, shortages: Ints
) -> Ints:
    """The slots that are ready by the limit, soonest first."""
    slots = np.empty((flights.start_s.size, 4), np.int64)
    count = 0
    for flight, satellite in enumerate(flights.satellite):
        camera = (satellite + 1) * net.lanes_each - 2
        first_s = shot_s = flights.start_s[flight].min()
        unhindered_s = first_s + strand.capture_s + strand.steps_s.sum()
        last_s, ready_s = flights.end_s[flight].max(), 0
        for rank in range((flights.start_s[flight] != NEVER).sum()):
            shot_s = first_gap(books.busy, camera, shot_s, strand.capture_s, last_s) + strand.capture_s
            ready_s, toll_s = max(ready_s, shot_s), 0.0
            for step_s in strand.steps_s:
                ready_s = first_gap(books.busy, camera + 1, ready_s, step_s, limit_s) + step_s
                toll_s += net.processor_toll * cost_s(net.prices, satellite, ready_s - step_s, ready_s)
            if rank == 0 and unhindered_s <= limit_s and ready_s > min(limit_s, unhindered_s + _QUEUE_S):
                shortages[CAMERAS if shot_s >= NEVER else PROCESSORS] += 1
            if ready_s > limit_s:
                break
            if not has_room(
                books.level, satellite, first_s, ready_s, (rank + 1) * strand.parts + books.headroom
            ):
                shortages[STORAGE] += 1
                break
            slots[count, FLIGHT], slots[count, RANK], slots[count, READY] = flight, rank, ready_s
            slots[count, TOLL] = int(toll_s)
            count += 1
    return slots[np.argsort(slots[:count, READY], kind="mergesort")]


@njit(cache=True)
def spread(
    net: Network,
    books: Books,
    sources: Ints,
    ready_s: Ints,
    goal: int,
    size_mb: float,
    block_mb: float,
    limit_s: int,
) -> Ints:
    """By node: when the data could be there, and (second row) after how long on the air."""
    block_mb = min(block_mb, size_mb)
    search(net, books, sources, ready_s, goal, block_mb, limit_s, 0)
    reached = np.full((2, len(net.tree)), NEVER)
    for node in net.reached[1 : 1 + net.reached[0]]:
        reached[0, node], reached[1, node] = _whole(net.tree, node, size_mb / block_mb)
    return reached


@njit(cache=True, inline="always")
def _whole(tree: Ints, node: int, blocks: float) -> tuple[int, int]:
    """When the blocks that follow the first are there too, and the time on the air of them all."""
    return tree[node, ARRIVAL] + int((blocks - 1) * tree[node, SLOWEST]), int(blocks * tree[node, AIR])


class Gathering(NamedTuple):
    row: Ints
    """By node. Those that no slot reaches share row 0, so a survey costs only as much as it reaches."""
    arrivals_s: Ints
    """By row and slot."""
    tolls_s: Ints
    """Likewise."""
    soonest_s: Ints
    """By node: the soonest that all exports could be there."""


@njit(cache=True)
def gather(
    net: Network,
    books: Books,
    flights: Overflights,
    strand: Typical,
    slots: Ints,
    goal: int,
    limit_s: int,
    slack_s: int,
    travel_s: int,
) -> Gathering:
    """What takes over `travel_s`, or cannot come within `slack_s` of the best node so far, is left at NEVER."""
    nodes, wanted = len(net.tree), flights.start_s.shape[1]
    arrivals_s, tolls_s = (
        np.empty((nodes + 1, len(slots)), np.int64),
        np.empty((nodes + 1, len(slots)), np.int64),
    )
    soonest_s, covered_s = np.empty((nodes + 1, wanted), np.int64), np.empty((nodes + 1, wanted), np.int64)
    arrivals_s[0], tolls_s[0] = NEVER, 0
    row_of, rows = np.zeros(nodes, np.int64), 1
    gathered_s = np.full(nodes, NEVER)
    block_mb, tree, seen_s = min(strand.block_mb, strand.export_mb), net.tree, flights.start_s
    for i, (flight, rank, ready_s, toll_s) in enumerate(slots):
        if ready_s > limit_s:
            break
        source, leaves_s = flights.satellite[flight : flight + 1], np.full(1, ready_s + net.hop_guard_s)
        search(net, books, source, leaves_s, goal, block_mb, min(limit_s, ready_s + travel_s), 0)
        for node in net.reached[1 : 1 + net.reached[0]]:
            if goal not in (EVERYWHERE, node):
                continue
            if not row_of[node]:
                row_of[node] = rows
                arrivals_s[rows], tolls_s[rows], soonest_s[rows], covered_s[rows] = NEVER, 0, NEVER, NEVER
                rows += 1
            row, (arrival_s, air_s) = row_of[node], _whole(tree, node, strand.export_mb / block_mb)
            arrivals_s[row, i], tolls_s[row, i] = arrival_s, toll_s + int(net.air_toll * air_s)
            entry_s, last_s = arrival_s, 0
            for k in range(wanted):
                if entry_s < soonest_s[row, k]:
                    entry_s, soonest_s[row, k] = soonest_s[row, k], entry_s
                if rank == 0 and seen_s[flight, k] != NEVER:
                    covered_s[row, k] = min(covered_s[row, k], arrival_s)
                last_s = max(last_s, covered_s[row, k])
            gathered_s[node] = max(last_s, soonest_s[row, wanted - 1])
            limit_s = min(limit_s, gathered_s[node] + slack_s)
    return Gathering(row_of, arrivals_s[:rows], tolls_s[:rows], gathered_s)


@njit(cache=True)
def choose(gathering: Gathering, wanted: int, patience: float) -> tuple[Ints, Ints]:
    """By node: the time to have all exports there that is best once tolls are counted, and those tolls.

    To wait for one more slot is worth it if that replaces a dearer one.
    """
    soonest_s = gathering.soonest_s
    gathered_s, paid_s = soonest_s.copy(), np.zeros_like(soonest_s)
    cheapest_s, order = np.empty(wanted, np.int64), np.empty(gathering.arrivals_s.shape[1], np.int64)
    for node in np.flatnonzero(soonest_s < NEVER):
        arrivals_s, tolls_s = (
            gathering.arrivals_s[gathering.row[node]],
            gathering.tolls_s[gathering.row[node]],
        )
        cheapest_s[:], best_s = NEVER, np.inf
        for slot in order[: _by_arrival(arrivals_s, order)]:
            dearest = cheapest_s.argmax()
            cheapest_s[dearest] = min(cheapest_s[dearest], tolls_s[slot])
            time_s, toll_s = max(arrivals_s[slot], soonest_s[node]), cheapest_s.sum()
            if toll_s < NEVER and time_s + patience * toll_s < best_s:
                gathered_s[node], paid_s[node], best_s = time_s, toll_s, time_s + patience * toll_s
    return gathered_s, paid_s


@njit(cache=True)
def _by_arrival(arrivals_s: Ints, order: Ints) -> int:
    """Sorts the slots that arrive at all, and counts them. By insertion, as they are nearly in order."""
    count = 0
    for slot in range(len(arrivals_s)):
        if arrivals_s[slot] < NEVER:
            at = count
            while at and arrivals_s[order[at - 1]] > arrivals_s[slot]:
                order[at] = order[at - 1]
                at -= 1
            order[at] = slot
            count += 1
    return count


@njit(cache=True)
def run_trunk(
    net: Network,
    books: Books,
    gathered_s: Ints,
    steps_s: Ints,
    parts: int,
    limit_s: int,
    shortages: Ints,
) -> tuple[Ints, NDArray[np.float64]]:
    """By satellite: when it would have the product, and the toll on its processor."""
    done_s, tolls_s = np.full(net.satellites, NEVER), np.zeros(net.satellites)
    for node in range(net.satellites):
        if gathered_s[node] >= limit_s:
            continue
        time_s = gathered_s[node] + net.hop_guard_s
        for step_s in steps_s:
            time_s = first_gap(books.busy, (node + 1) * net.lanes_each - 1, time_s, step_s, limit_s) + step_s
            tolls_s[node] += net.processor_toll * cost_s(net.prices, node, time_s - step_s, time_s)
        if time_s > limit_s:
            shortages[PROCESSORS] += 1
        elif not has_room(books.level, node, gathered_s[node], time_s, parts + books.headroom):
            shortages[STORAGE] += 1
        else:
            done_s[node] = time_s + net.hop_guard_s
    return done_s, tolls_s


@njit(cache=True)
def come_down(
    net: Network,
    books: Books,
    joiners: Ints,
    done_s: Ints,
    lots_mb: NDArray[np.float64],
    limit_s: int,
    slack_s: int,
) -> Ints:
    """For each of these joiners: when its product would be down, and (second row) its time on the air."""
    down = np.full((2, len(joiners)), NEVER)
    mark = books.length[0]
    for i, node in enumerate(joiners):
        hops = ship(
            net, books, joiners[i : i + 1], done_s[node : node + 1], net.satellites, lots_mb, 0, limit_s, 0
        )
        if len(hops):
            down[0, i], down[1, i] = hops[:, ENDS].max(), (hops[:, ENDS] - hops[:, BEGINS]).sum()
            limit_s = min(limit_s, down[0, i] + slack_s)
            undo(books, mark)
    return down
