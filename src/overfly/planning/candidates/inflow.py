"""Estimates how long a job's tiles queue for the crosslinks into each satellite that could merge them.

A large job's tiles take a quarter of an hour to enter one satellite. One that each tile alone could reach early may
have only slow contacts then, and is not worth a full schedule.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.contacts.table import first_row_from
from overfly.planning.candidates.estimates import Arrivals, Floats, Quotas, _sort_by_arrival
from overfly.planning.routing.network import Network
from overfly.resources.timelines import NEVER, Ints

_STEP_S, _STEPS = 30, 160
"""The inflow is followed in steps of this length, and for so many from the first tile's arrival."""


@njit(cache=True)
def after_queueing(
    net: Network,
    arrivals: Arrivals,
    quotas: Quotas,
    makers: Ints,
    gathered_s: Ints,
    tile_mb: float,
    cap: float,
) -> Ints:
    """Return `gathered_s`, but later for each satellite whose crosslinks cannot have carried all the tiles by then.

    `makers` has the node on which each opportunity's tile is made. That node need not receive it.
    """
    queued_s, times_s = gathered_s.copy(), np.empty(quotas.wanted.sum(), np.int64)
    for node in range(net.satellites):
        if gathered_s[node] == NEVER:
            continue
        count = _earliest(arrivals.time_s[:, node], quotas, makers != node, times_s)
        if count > 1:
            carried_mb = _inflow_mb(net, node, times_s[0], cap)
            for i in range(count - 1):
                step = min((times_s[i] - times_s[0]) // _STEP_S, _STEPS - 1)
                last = np.searchsorted(carried_mb, carried_mb[step] + (count - 1 - i) * tile_mb)
                queued_s[node] = max(queued_s[node], times_s[0] + last * _STEP_S)
    return queued_s


@njit(cache=True)
def _earliest(arrival_s: NDArray[np.int32], quotas: Quotas, is_sent: NDArray[np.bool_], times_s: Ints) -> int:
    """Take the earliest opportunities that give every tile. List when those arrive that are sent, and count them."""
    order, count = np.empty(len(arrival_s), np.int64), 0
    wanted, allowed = quotas.wanted.copy(), quotas.allowed.copy()
    for i in order[: _sort_by_arrival(arrival_s, order)]:
        if wanted[quotas.group[i]] and allowed[quotas.source[i]]:
            wanted[quotas.group[i]] -= 1
            allowed[quotas.source[i]] -= 1
            times_s[count] = arrival_s[i]
            count += is_sent[i]
    return count


@njit(cache=True)
def _inflow_mb(net: Network, node: int, from_s: int, cap: float) -> Floats:
    """Return how much the node's crosslinks can carry from `from_s` until each step begins."""
    table, carried_mb = net.contacts, np.zeros(_STEPS + 1)
    end = table.first[node + 1]
    for c in range(first_row_from(table.start_s, table.first[node], end, from_s - table.longest_s), end):
        opens_s, closes_s = table.start_s[c] - from_s, table.end_s[c] - from_s
        if opens_s >= _STEPS * _STEP_S:
            break
        if table.peer[c] < net.satellites and net.usable[table.peer[c]]:
            for step in range(max(0, int(opens_s // _STEP_S)), min(int(closes_s // _STEP_S) + 1, _STEPS)):
                open_s = min(closes_s, (step + 1) * _STEP_S) - max(opens_s, step * _STEP_S)
                carried_mb[step + 1] += open_s * min(table.mbps[c], cap) * net.mb_per_mbit
    return carried_mb.cumsum()
