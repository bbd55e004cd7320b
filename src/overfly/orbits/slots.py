"""Gives out terminal time in a dense fleet: in short slots, each to the pairs that have most to tell each other.

Where there is always another peer to turn to, no terminal need be idle. Time is cut into equal slots, the same for
the whole fleet, and each slot is one matching. A satellite's terminals are staggered, so that one holds a link
while another repoints.

A pair is worth its rate, times the *news* that it would pass on. Every satellite is taken to make news all the time.
News fades with age, and on a link by the time that a tile would take to cross. So two that have lately been in
touch, even through others, are worth less than strangers. A sweep forward in time knows what each has heard; a
sweep backward knows whom each will reach. Sweeps alternate, and each also uses what the last one found: the best
link gives fresh news to one who can take it somewhere new.

News is counted in whole numbers, so that every host adds it up to the same, in whatever order.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.crosslinks import Rules, rate_mbps
from overfly.orbits.encounters import nearest_pairs
from overfly.orbits.kernel import Floats, Ints, kernel
from overfly.orbits.matching import Longs, match
from overfly.orbits.terminals import COLUMNS
from overfly.orbits.tuning import Tuning

_FRESH = 2**16 - 1
_MOST_TOPICS = 512
"""In a larger fleet, satellites share a topic, so that the work grows with the fleet and not with its square."""

_News = NDArray[np.uint16]


class _Slot(NamedTuple):
    """The arrays have a row for each pair that could be linked throughout."""

    start: int
    lane: int
    pairs: Longs
    kbps: Longs
    passed: _News
    """The share of its freshness that news keeps on the way across."""
    gains: Longs
    """The news that each end had for the other, in the last sweep."""
    taken: NDArray[np.bool_]


def assign(tracks: Floats, first: int, busy: Ints, rules: Rules, tuning: Tuning) -> Ints:
    """The crosslinks that it adds to `busy`, which starts at tick `first` and has only slots that overhang it."""
    satellites, terminals, ticks = busy.shape
    period = rules.slot + rules.repoint
    fading = tuning.fading_slots * period
    slots = []
    for start in range(ticks - period + 1):
        for lane in range(terminals):
            if (first + start) % period == lane * period // terminals:
                pairs, kbps = _candidates(tracks, start, rules, tuning.neighbours)
                passed = _FRESH * np.exp(-tuning.tile_pieces * rules.piece * 1000 / kbps / fading)
                gains, taken = np.zeros_like(pairs), np.zeros(len(pairs), np.bool_)
                slots.append(_Slot(start, lane, pairs, kbps, passed.astype(np.uint16), gains, taken))
    kept = int(_FRESH * math.exp(-period / terminals / fading))
    fixed = busy.copy()
    for sweep in range(tuning.sweeps):
        busy[:] = fixed
        news = np.zeros((satellites, min(satellites, _MOST_TOPICS)), np.uint16)
        for slot in reversed(slots) if sweep % 2 else slots:
            _age(news, kept)
            _fill(slot, busy, news, period, sweep == 0)
    rows = [
        (a, b, slot.start, slot.start + rules.slot, slot.lane, slot.lane, kbps)
        for slot in slots
        for (a, b), kbps in zip(slot.pairs[slot.taken].tolist(), slot.kbps[slot.taken].tolist(), strict=True)
    ]
    return np.array(rows, np.int32).reshape(-1, COLUMNS)


@kernel
def _candidates(tracks: Floats, start: int, rules: Rules, neighbours: int) -> tuple[Longs, Longs]:
    here, there = tracks[:, start].copy(), tracks[:, start + rules.slot].copy()
    keys = np.unique(nearest_pairs(here, there, rules.reach_km, neighbours))
    pairs = np.column_stack(np.divmod(keys, len(tracks)))
    kbps = np.empty(len(pairs), np.int64)
    for i in range(len(pairs)):
        mbps = rules.max_mbps
        for tick in range(start, start + rules.slot + 1):
            mbps = min(mbps, rate_mbps(tracks, pairs[i, 0], pairs[i, 1], tick, rules))
        kbps[i] = int(mbps * 1000)
    return pairs[kbps > 0], kbps[kbps > 0]


@kernel
def _age(news: _News, kept: int) -> None:
    for satellite, heard in enumerate(news):
        for topic in range(len(heard)):
            heard[topic] = _faded(heard[topic], kept)
        heard[satellite % len(heard)] = _FRESH


@kernel
def _fill(slot: _Slot, busy: Ints, news: _News, period: int, is_first: bool) -> None:
    """Matches the slot's pairs, marks them busy, and lets them exchange news."""
    worth, last = np.zeros(len(slot.pairs), np.int64), slot.start + period - 1
    for i in range(len(slot.pairs)):
        a, b = slot.pairs[i, 0], slot.pairs[i, 1]
        to_a, to_b = _gain(news[a], news[b], slot.passed[i]), _gain(news[b], news[a], slot.passed[i])
        told = to_a + to_b if is_first else math.sqrt(to_a * slot.gains[i, 1] + to_b * slot.gains[i, 0])
        worth[i] = slot.kbps[i] * (1 + int(told))
        slot.gains[i, 0], slot.gains[i, 1] = to_a, to_b
        for lane in range(busy.shape[1]):  # A pair never has two crosslinks at once.
            if b in (busy[a, lane, slot.start], busy[a, lane, last]):
                worth[i] = 0
    slot.taken[:] = match(len(news), slot.pairs, worth)
    for taken in np.flatnonzero(slot.taken):
        a, b, passed = slot.pairs[taken, 0], slot.pairs[taken, 1], slot.passed[taken]
        busy[a, slot.lane, slot.start : last + 1], busy[b, slot.lane, slot.start : last + 1] = b, a
        for topic in range(news.shape[1]):
            at_a, at_b = news[a, topic], news[b, topic]
            news[a, topic] = max(at_a, _faded(at_b, passed))
            news[b, topic] = max(at_b, _faded(at_a, passed))


@kernel
def _gain(listener: _News, teller: _News, passed: int) -> int:
    """The narrow types let it take many topics in one instruction."""
    gain = np.uint32(0)
    for topic in range(len(listener)):
        known = listener[topic]
        gain = np.uint32(gain + np.uint16(max(_faded(teller[topic], passed), known) - known))
    return int(gain)


@kernel
def _faded(freshness: int, share: int) -> np.uint16:
    return np.uint16(np.uint32(freshness) * np.uint32(share) >> 16)
