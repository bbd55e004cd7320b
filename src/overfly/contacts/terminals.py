"""The occupancy of terminals, radios and antennas over a span of time, for the planners of crosslinks and passes.

A *lane* is one terminal, radio or antenna of a node. Time goes in whole ticks from the start of the span. A contact
from `start` to `end` occupies one lane at each end, from `start` until the repointing time after `end` is over.
`busy[node, lane, tick]` holds the peer, or FREE.
"""

import numpy as np

from overfly.orbits.kernel import Ints, kernel

FREE = -1
ABSENT = -2
"""The value in `busy` for a terminal or antenna that the node does not have."""

A, B, START, END, LANE_A, LANE_B, KBPS = range(7)
COLUMNS = 7
"""A contact is a row of integers: its two nodes, its start and end ticks, each node's lane, and its rate.

In a pass, A is the satellite.
"""


@kernel
def mark(busy: Ints, contact: Ints, repoint: int, taken: bool) -> None:
    start, end = max(contact[START], 0), max(contact[END] + repoint, 0)
    busy[contact[A], contact[LANE_A], start:end] = contact[B] if taken else FREE
    busy[contact[B], contact[LANE_B], start:end] = contact[A] if taken else FREE


@kernel
def free_until(busy: Ints, node: int, lane: int, tick: int, limit: int) -> int:
    limit = min(limit, busy.shape[2])
    while tick < limit and busy[node, lane, tick] == FREE:
        tick += 1
    return tick


@kernel
def best_fit_lane(busy: Ints, node: int, start: int, end: int) -> int:
    """Return the terminal of `node` that is free from `start` to `end` with the least idle time around, or -1.

    Choosing the tightest fit leaves long gaps for other contacts.
    """
    best, least = -1, np.inf
    for lane in range(busy.shape[1]):
        if free_until(busy, node, lane, start, end) == end:
            before = start
            while before > max(0, start - 60) and busy[node, lane, before - 1] == FREE:
                before -= 1
            idle = start - before + free_until(busy, node, lane, end, end + 60) - end
            if idle < least:
                best, least = lane, idle
    return best
