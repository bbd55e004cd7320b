"""Assigns crosslink terminals in a sparse fleet, greedily by the data that a link moves per second of terminal time.

An *encounter* is a period in which two satellites are near each other. Encounters wait in a priority queue, ordered
by the score of their best free window. That score can only fall as terminals are taken, so it is recomputed only when
the encounter reaches the front (lazy greedy; Minoux, 1978). Fast links therefore get their best minutes, and slow
ones get the terminal time that is left, which keeps sparse parts of the fleet connected. Finally each crosslink is
extended into idle terminal time, if that lets it carry more data. A pair never has two crosslinks at once.
"""

import heapq
import math
from typing import NamedTuple

import numpy as np

from overfly.contacts import encounters
from overfly.contacts.terminals import (
    COLUMNS,
    END,
    FREE,
    KBPS,
    LANE_A,
    LANE_B,
    START,
    A,
    B,
    best_fit_lane,
    mark,
)
from overfly.orbits.kernel import Floats, Ints, kernel

# Between samples 10 s apart, gravity can add 6e-5 to a range, and a line of sight can dip 0.6 km.
_RANGE_MARGIN = 1.0002
_RANGE_MARGIN_KM = 0.05
_GRAZING_MARGIN_KM = 1.0
_NEARLY_BEST = 0.97
"""A crosslink is scheduled at once, and not requeued, if its score is at least this share of the best in the queue."""
_CONTROL_BUNDLES_ONLY = 0.1
"""The multiplier on the score of a crosslink too short or slow to carry one piece of job data."""


class Rules(NamedTuple):
    """The limits and costs for planning crosslinks. Times are in ticks."""

    shortest: int
    longest: int
    slot: int
    """The length of every crosslink in a dense fleet: see `slots`."""
    repoint: int
    guards: float
    extra_cost: float
    repeat_discount: float
    piece: float
    """The size of one piece of job data, in Mbps times ticks."""
    reach_km: float
    """The range beyond which a crosslink is impossible, or slower than the minimum rate."""
    sphere_km: float
    full_rate_km: float
    max_mbps: float


@kernel
def assign(tracks: Floats, stretches: Ints, busy: Ints, rules: Rules) -> Ints:
    """Schedule crosslinks within the encounters in `stretches`, mark their terminals in `busy`, and return them."""
    scratch = np.empty((2, tracks.shape[1]))
    contacts = np.empty((busy.size // (2 * (rules.shortest + rules.repoint)) + 1, COLUMNS), np.int32)
    count = 0
    cost = rules.repoint + rules.extra_cost
    discount = np.ones(len(stretches))
    queue = [(-np.inf, i) for i in range(len(stretches))]
    while queue:
        _, i = heapq.heappop(queue)
        stretch, contact = stretches[i], contacts[count]
        contact[A], contact[B] = stretch[encounters.A], stretch[encounters.B]
        first, last = stretch[encounters.FIRST], stretch[encounters.LAST]
        worth = _best_window(tracks, busy, rules, contact, first, last, cost, scratch)
        worth *= discount[stretch[encounters.ENCOUNTER]]
        if worth > 0:
            if not queue or worth >= -queue[0][0] * _NEARLY_BEST:
                _take(busy, rules, contact)
                count += 1
                discount[stretch[encounters.ENCOUNTER]] *= rules.repeat_discount
                worth *= rules.repeat_discount
            heapq.heappush(queue, (-worth, i))

    # Extend each crosslink. With a huge fixed cost, length hardly affects the score, so the best window is the one
    # that carries the most data.
    for contact in contacts[:count]:
        mark(busy, contact, rules.repoint, False)
        first = max(contact[START] - rules.shortest, 0)
        last = min(contact[END] + rules.shortest, tracks.shape[1] - 1)
        _best_window(tracks, busy, rules, contact, first, last, 1e6, scratch)
        _take(busy, rules, contact)
    return contacts[:count].copy()


@kernel
def _take(busy: Ints, rules: Rules, contact: Ints) -> None:
    contact[LANE_A] = best_fit_lane(busy, contact[A], contact[START], contact[END] + rules.repoint)
    contact[LANE_B] = best_fit_lane(busy, contact[B], contact[START], contact[END] + rules.repoint)
    mark(busy, contact, rules.repoint, True)


@kernel
def _best_window(
    tracks: Floats,
    busy: Ints,
    rules: Rules,
    contact: Ints,
    first: int,
    last: int,
    cost: float,
    scratch: Floats,
) -> float:
    """Find the best free window for the two satellites in `contact`, between ticks `first` and `last`.

    Store its start, end and rate in `contact`. Return its score, which is the data that it carries divided by its
    length plus `cost`, or 0 if no window fits.
    """
    a, b = contact[A], contact[B]
    limit = min(last + rules.repoint, busy.shape[2])
    room, mbps = scratch[0], scratch[1]
    room[first:limit] = np.inf
    for node, peer in ((a, b), (b, a)):
        if _narrow_room(busy, node, peer, first, limit, room, mbps) < rules.shortest + rules.repoint:
            return 0.0
    for tick in range(first, last + 1):
        mbps[tick] = rate_mbps(tracks, a, b, tick, rules)
    best = 0.0
    for start in range(first, min(last - rules.shortest + 1, limit)):
        most = min(int(room[start]) - rules.repoint, rules.longest, last - start)
        if most < rules.shortest:
            continue
        rate = min(mbps[start], mbps[start + rules.shortest])
        for length in range(1, most + 1):
            rate = min(rate, mbps[start + length])
            if rate * (most - rules.guards) <= best * (most + cost):
                break
            if length >= rules.shortest:
                volume = rate * (length - rules.guards)
                worth = volume / (length + cost) * (1.0 if volume >= rules.piece else _CONTROL_BUNDLES_ONLY)
                if worth > best:
                    best = worth
                    contact[START], contact[END], contact[KBPS] = start, start + length, int(rate * 1000)
    return best


@kernel
def _narrow_room(
    busy: Ints, node: int, peer: int, first: int, limit: int, room: Floats, own: Floats
) -> float:
    """Lower each `room[tick]` to the number of ticks from then for which `node` has a terminal free for `peer`.

    Ticks at which the two are already linked are not free. Return the largest value left. `own` is scratch space.
    """
    own[first:limit] = 0
    for lane in range(busy.shape[1]):
        run = 0
        for tick in range(limit - 1, first - 1, -1):
            run = run + 1 if busy[node, lane, tick] == FREE else 0
            own[tick] = max(own[tick], run)
            if busy[node, lane, tick] == peer:
                room[tick] = 0
    most = after = 0.0
    for tick in range(limit - 1, first - 1, -1):
        after = room[tick] = min(room[tick], own[tick], after + 1)
        most = max(most, after)
    return most


@kernel
def rate_mbps(tracks: Floats, a: int, b: int, tick: int, rules: Rules) -> float:
    """Return the rate of a crosslink between two satellites at one tick, or 0 if they cannot link."""
    x, y, z = tracks[a, tick, 0], tracks[a, tick, 1], tracks[a, tick, 2]
    dx, dy, dz = tracks[b, tick, 0] - x, tracks[b, tick, 1] - y, tracks[b, tick, 2] - z
    range2 = dx * dx + dy * dy + dz * dz
    range_km = math.sqrt(range2) * _RANGE_MARGIN + _RANGE_MARGIN_KM
    along = min(max(-(x * dx + y * dy + z * dz) / (range2 + 1e-9), 0.0), 1.0)
    lowest2 = (x + along * dx) ** 2 + (y + along * dy) ** 2 + (z + along * dz) ** 2
    if range_km <= rules.reach_km and lowest2 >= (rules.sphere_km + _GRAZING_MARGIN_KM) ** 2:
        return rules.max_mbps * min(1.0, (rules.full_rate_km / range_km) ** 2)
    return 0.0
