"""Finds a satellite's *cone*: the few nodes through which a command could reach it soonest.

A search that starts from every station would cover half the fleet before it reached one particular satellite. This one
starts from the satellite and goes backward, cheapest way first, so it ends at the nearest stations in a fleet of any
size. A way's cost is as in `search.py`: when it arrives at the earliest, plus a charge for each hop.

It reads a node's outgoing contacts as if they were incoming. That is valid because the two directions of a contact
differ only in rate, and a control bundle's transmission time is taken to be zero.
"""

import heapq

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.search import (
    CLOSE_GUARD_S,
    CONE,
    HOP_CHARGE_S,
    HOP_GUARD_S,
    HOPS,
    LATEST_S,
    OPEN_GUARD_S,
)
from overfly.contacts.table import first_row_from
from overfly.orbits.kernel import Floats, Ints, kernel

_LONGEST_S = 2400
"""No way is followed that costs more than this."""
_UNREAD = -1


@kernel
def mark_cone(
    first: Ints,
    peer: Ints,
    start_s: Floats,
    end_s: Floats,
    longest_s: float,
    guards: Floats,
    satellites: int,
    avoided: NDArray[np.int64],
    labels: NDArray[np.int64],
    times: Floats,
    number: int,
    goal: int,
    at_s: float,
    least_s: float,
) -> float:
    """Mark the nodes on the cheapest ways to `goal` that leave a station from `at_s` on, and on any up to `least_s`.

    Set each such node's CONE to `number`, and its LATEST_S to the latest time at which the bundle may arrive there.
    Return the cost up to which ways have been marked, or infinity if none begins at a station.
    """
    for node in avoided:
        labels[node, CONE], labels[node, HOPS], times[node, LATEST_S] = number, 0, np.inf
    # A way is its cost, its first node, that node's next contact, its hops, when it must leave, and when it arrives.
    ways, marked_s = [(at_s, goal, _UNREAD, 0, np.inf, at_s)], np.inf
    while ways:
        cost_s, node, row, hops, latest_s, arrival_s = heapq.heappop(ways)
        if cost_s > marked_s:
            break
        if cost_s > at_s + _LONGEST_S:
            return np.inf
        if row == _UNREAD:
            if labels[node, CONE] != number:
                labels[node, CONE], labels[node, HOPS], times[node, LATEST_S] = number, hops, latest_s
            elif latest_s > times[node, LATEST_S] or hops < labels[node, HOPS]:
                labels[node, HOPS] = min(hops, labels[node, HOPS])
                times[node, LATEST_S] = max(latest_s, times[node, LATEST_S])
            else:
                continue
            if node >= satellites:
                marked_s = min(marked_s, max(cost_s, least_s) + 1)
                continue
            row = first_row_from(start_s, first[node], first[node + 1], at_s - longest_s)
        charge_s = (hops + 1) * guards[HOP_CHARGE_S]
        for contact in range(row, first[node + 1]):
            opens_s = start_s[contact] + guards[OPEN_GUARD_S]
            if opens_s > latest_s:
                break
            arrives_s = max(arrival_s, max(opens_s, at_s) + hops * guards[HOP_GUARD_S])
            if opens_s > cost_s:
                heapq.heappush(ways, (arrives_s + charge_s, node, contact, hops, latest_s, arrival_s))
                break
            sender, leaves_s = (
                np.int64(peer[contact]).item(),
                min(latest_s, end_s[contact] - guards[CLOSE_GUARD_S]),
            )
            there_s = leaves_s - (guards[HOP_GUARD_S] if sender < satellites else 0.0)
            if opens_s <= leaves_s and at_s <= there_s:
                heapq.heappush(ways, (arrives_s + charge_s, sender, _UNREAD, hops + 1, there_s, arrives_s))
    return marked_s
