"""The standing contact plan less its guard times, and the earliest-arrival search that both alternatives use.

They differ in what a sender knows of a contact's load, so each gives the search its own `cross`.
All stations are one node, numbered after the satellites. Nothing goes up from it.
"""

import heapq
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numba import njit

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.orbits.kernel import Floats, Ints

MAX_LATENCY_S = 24 * 3600
"""A job that takes longer is not delivered."""
_FIRST_REACH_S = 2700


class Network(NamedTuple):
    """A row for each direction of a contact, grouped by sender and sorted by start."""

    first: Ints
    peer: Ints
    opens_s: Floats
    closes_s: Floats
    mb_per_s: Floats
    next_pass: Ints
    """For each row, the first later row that is a pass."""
    longest_s: float
    ground: int
    hop_guard_s: float
    hop_cost_s: float
    """A route must gain this much to be worth one more hop."""


class Result(NamedTuple):
    waits_s: list[float]
    """Each job's latency, which is infinite if it was not delivered."""
    moved_mb: float
    """The data that was sent over crosslinks and passes."""


def build_network(fleet: Fleet, contacts: ContactPlan, end_s: float, hop_cost_s: float) -> Network:
    table, settings, ground = contacts.table(0, end_s), fleet.settings, len(fleet.satellites)
    rows = np.arange(len(table.peer))
    passes = np.append(rows[table.peer >= ground], len(rows))
    return Network(
        table.first,
        np.minimum(table.peer, ground),
        table.start_s + settings.open_guard_s,
        table.end_s - settings.close_guard_s,
        table.mbps / 8 * (1 - settings.control_share),
        passes[np.searchsorted(passes, rows, side="right")].astype(np.int32),
        table.longest_s,
        ground,
        float(settings.hop_guard_s),
        float(hop_cost_s),
    )


def searcher(cross: Callable[..., float]) -> Callable[..., tuple[int, Ints]]:
    """Return a compiled search that uses `cross`. `cross(net, load, row, from_s, air_s, first_hop)` returns when the
    data has crossed a contact, or infinity if it cannot.

    The search takes the time at which the data is ready at each source. It gives the source that gets it to
    the goal first and the rows of its route, or -1 and no rows.
    """

    @njit
    def within(net, load, sources, ready_s, goal, size_mb, limit_s):
        first, peers, opens_s, closes_s, mb_per_s, next_pass = net[:6]
        cost_s, here_s = np.full(net.ground + 1, math.inf), np.empty(net.ground + 1)
        parent, via = np.full(net.ground + 1, -1), np.empty(net.ground + 1, np.int32)
        cost_s[sources] = here_s[sources] = ready_s
        heap = [(ready_s[i], np.int64(sources[i])) for i in range(len(sources))]
        heapq.heapify(heap)
        settled, everywhere_s = 0, math.inf
        while heap and heap[0][0] < cost_s[goal]:
            key_s, node = heapq.heappop(heap)
            if key_s > cost_s[node]:
                continue
            settled += 1
            if settled % 16 == 0:
                everywhere_s = cost_s[: net.ground].max()
            free_s = here_s[node] + (net.hop_guard_s if parent[node] >= 0 else 0)
            hop_costs_s = key_s - here_s[node] + net.hop_cost_s
            low = first[node] + np.searchsorted(
                opens_s[first[node] : first[node + 1]], free_s - net.longest_s
            )
            following = low
            while (row := following) < first[node + 1]:
                peer, from_s, air_s = peers[row], max(free_s, opens_s[row]), size_mb / mb_per_s[row]
                # Once every satellite has the data sooner, only a pass can still be of use.
                following = next_pass[row] if from_s >= everywhere_s else row + 1
                if from_s >= limit_s or from_s + hop_costs_s >= cost_s[goal]:
                    break
                if from_s + air_s > closes_s[row] or from_s + air_s + hop_costs_s >= cost_s[peer]:
                    continue
                if peer == net.ground and goal != net.ground:
                    continue
                end_s = cross(net, load, row, from_s, air_s, parent[node] < 0)
                if end_s <= limit_s and end_s + hop_costs_s < cost_s[peer]:
                    cost_s[peer], here_s[peer], parent[peer], via[peer] = (
                        end_s + hop_costs_s,
                        end_s,
                        node,
                        row,
                    )
                    heapq.heappush(heap, (end_s + hop_costs_s, np.int64(peer)))
        node, rows = goal, [np.int32(0)][:0]
        while parent[node] >= 0:
            rows.append(via[node])
            node = parent[node]
        return (node if rows else -1), np.array(rows[::-1])

    @njit
    def search(net, load, sources, ready_s, goal, size_mb, limit_s, hint_s):
        """Search only a little past `hint_s` at first, which is far quicker and nearly always enough."""
        reach_s = float(_FIRST_REACH_S)
        while True:
            source, rows = within(net, load, sources, ready_s, goal, size_mb, min(limit_s, hint_s + reach_s))
            if source >= 0 or hint_s + reach_s >= limit_s:
                return source, rows
            reach_s *= 3

    return search
