"""Dijkstra's search for the earliest arrival over a contact table.

Nodes are settled in order of arrival time plus a cost per hop. Two things keep a short search cheap. A settled node's
contacts are read only a few minutes ahead at a time. And each node's label carries the number of the search that
wrote it, so the labels need no clearing between searches.
"""

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.frontier import Frontier, offer, take
from overfly.contacts.table import first_row_from
from overfly.orbits.kernel import Floats, Ints, kernel

ANY_STATION = -1
EVERY_SATELLITE = -2
UNREACHED = -1

COLUMNS = 5
MARK, PARENT, HOPS, NEXT_ROW, CONE = range(COLUMNS)
OPENS_S, START_S, ARRIVAL_S, COST_S, LATEST_S = range(COLUMNS)
"""The columns of a node's rows in a search's two arrays: `labels` (integers, MARK to CONE) and `times`."""
OPEN_GUARD_S, CLOSE_GUARD_S, HOP_GUARD_S, HOP_CHARGE_S = range(4)

_READ_AHEAD_S = 600.0
_WALK_S = 3000.0
_ROUNDING_S = 1e-6


@kernel
def search(
    first: Ints,
    peer: Ints,
    start_s: Floats,
    end_s: Floats,
    mbps: Floats,
    longest_s: float,
    guards: Floats,
    satellites: int,
    avoided: NDArray[np.int64],
    labels: NDArray[np.int64],
    times: Floats,
    frontier: Frontier,
    number: int,
    source: int,
    goal: int,
    at_s: float,
    until_s: float,
    megabits: float,
    cone: int,
) -> int:
    """Find the earliest route from `source` to `goal`, and record it in `labels` and `times`.

    Return the node at which the search reached its goal, or UNREACHED. `number` must be new for each search: a node's
    MARK becomes `2 * number` when it is reached, and one more when it is settled. A source has 0 HOPS. Unless `cone`
    is 0, only the nodes that `mark_cone` marked with that number are used.
    """
    reached, settled = 2 * number, 2 * number + 1
    wanted = satellites
    for node in avoided:
        wanted -= node < satellites and labels[node, MARK] != settled
        labels[node, MARK] = settled
    size = 0
    for node in range(satellites, len(labels)) if source == ANY_STATION else range(source, source + 1):
        if node == source or (labels[node, MARK] != settled and cone in (0, labels[node, CONE])):
            labels[node, MARK], labels[node, HOPS] = reached, 0
            times[node, ARRIVAL_S] = times[node, COST_S] = at_s
            size = offer(frontier, size, node, 0, False)
    while size:
        node, size = take(frontier, size)
        if labels[node, MARK] != settled:
            labels[node, MARK] = settled
            wanted -= node < satellites
            if node == goal or (goal == ANY_STATION and node >= satellites):
                return node
            if goal == EVERY_SATELLITE and wanted == 0:
                return node
            since_s = times[node, ARRIVAL_S] - longest_s
            # The previous search probably stopped a few rows after the one wanted. Walking back from there reads far
            # less memory than a binary search does.
            row = labels[node, NEXT_ROW]
            if first[node] < row < first[node + 1] and 0 <= start_s[row] - since_s < _WALK_S:
                while row > first[node] and start_s[row - 1] >= since_s:
                    row -= 1
            else:
                row = first_row_from(start_s, first[node], first[node + 1], since_s)
            labels[node, NEXT_ROW] = row

        hops, row = labels[node, HOPS], labels[node, NEXT_ROW]
        ready_s = times[node, ARRIVAL_S] + (guards[HOP_GUARD_S] if hops else 0.0)
        if row == first[node + 1]:
            continue
        pause_s = max(ready_s, start_s[row]) + _READ_AHEAD_S
        while row < first[node + 1] and start_s[row] <= min(pause_s, until_s):
            to = np.int64(peer[row]).item()
            if labels[to, MARK] != settled and (to < satellites or goal in (ANY_STATION, to)):
                leaves_s = max(ready_s, start_s[row] + guards[OPEN_GUARD_S])
                arrives_s = leaves_s + megabits / mbps[row] if megabits else leaves_s
                cost_s = arrives_s + (hops + 1) * guards[HOP_CHARGE_S]
                fits = arrives_s <= min(end_s[row] - guards[CLOSE_GUARD_S], until_s)
                if cone and (labels[to, CONE] != cone or arrives_s > times[to, LATEST_S] + _ROUNDING_S):
                    fits = False
                if fits and (labels[to, MARK] != reached or cost_s < times[to, COST_S]):
                    size = offer(frontier, size, to, _key(cost_s - at_s), labels[to, MARK] == reached)
                    labels[to, MARK], labels[to, PARENT], labels[to, HOPS] = reached, node, hops + 1
                    times[to, OPENS_S], times[to, START_S] = start_s[row], leaves_s
                    times[to, ARRIVAL_S], times[to, COST_S] = arrives_s, cost_s
            row += 1
        if row < first[node + 1] and start_s[row] <= until_s:
            # Requeue the settled node, to read its later contacts once the search has reached their time.
            labels[node, NEXT_ROW] = row
            size = offer(frontier, size, node, _key(start_s[row] + hops * guards[HOP_CHARGE_S] - at_s), False)
    return UNREACHED


@kernel
def _key(span_s: float) -> int:
    return int(span_s / _ROUNDING_S)
