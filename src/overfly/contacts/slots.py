"""Assigns crosslink terminals in a dense fleet, in short slots, to the pairs that spread information fastest.

In a dense fleet there is always another peer in range, so no terminal need be idle. Time is cut into equal slots, the
same for the whole fleet, and in each slot the satellites are paired off by an approximate maximum-weight matching. A
satellite's terminals are staggered, so that one holds a link while another repoints.

A pair's value is its rate times the *freshness* that it would pass on, a measure like the age of information (Kaul,
Yates and Gruteser, 2012). Every satellite is modelled as a source of information all the time. Freshness decays with
time, including the time that a tile would take to cross each link. So two satellites that have recently been in
contact, even through others, gain less from a link than two that have not. A sweep forward in time computes what each
satellite has received, and a sweep backward computes which satellites it will reach. Sweeps alternate, and each uses
what the last one found: the best link gives fresh information to a satellite that can take it somewhere new.

Freshness is an integer, so that every host gets the same sums in any order.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.crosslinks import Rules, rate_mbps
from overfly.contacts.encounters import nearest_pairs
from overfly.contacts.matching import Longs, match
from overfly.contacts.terminals import ABSENT, COLUMNS
from overfly.contacts.tuning import Tuning
from overfly.orbits.kernel import Floats, Ints, kernel

_FRESH = 2**16 - 1
_MAX_SOURCES = 512
"""In a larger fleet, satellites share a source, so that the work grows with the fleet and not with its square."""

_Freshness = NDArray[np.uint16]


class _Slot(NamedTuple):
    """One time slot of one terminal number, across the fleet.

    The arrays have a row for each pair of satellites that could be linked for the whole slot.
    """

    start: int
    lane: int
    pairs: Longs
    kbps: Longs
    passed: _Freshness
    """For each pair, the share of freshness that information keeps when it crosses their link, out of `_FRESH`."""
    gains: Longs
    """For each pair, the freshness that each of the two satellites would gain from the other, as of the last sweep."""
    taken: NDArray[np.bool_]


def assign(tracks: Floats, first: int, busy: Ints, rules: Rules, tuning: Tuning) -> Ints:
    """Schedule a dense fleet's crosslinks in fixed time slots, mark their terminals in `busy`, and return them.

    `busy` starts at tick `first`. On entry it may hold only crosslinks that cross the start or the end of its span.
    """
    satellites, terminals, ticks = busy.shape
    period = rules.slot + rules.repoint
    fading = tuning.fading_slots * period
    is_absent = busy[:, :, :1, None] == ABSENT
    with_lane = [np.where(is_absent[:, lane], np.nan, tracks) for lane in range(terminals)]
    slots = []
    for start in range(ticks - period + 1):
        for lane in range(terminals):
            if (first + start) % period == lane * period // terminals:
                pairs, kbps = _candidates(with_lane[lane], start, rules, tuning.neighbours)
                passed = _FRESH * np.exp(-tuning.tile_pieces * rules.piece * 1000 / kbps / fading)
                gains, taken = np.zeros_like(pairs), np.zeros(len(pairs), np.bool_)
                slots.append(_Slot(start, lane, pairs, kbps, passed.astype(np.uint16), gains, taken))
    kept = int(_FRESH * math.exp(-period / terminals / fading))
    fixed = busy.copy()
    for sweep in range(tuning.sweeps):
        busy[:] = fixed
        freshness = np.zeros((satellites, min(satellites, _MAX_SOURCES)), np.uint16)
        for slot in reversed(slots) if sweep % 2 else slots:
            _age(freshness, kept)
            _fill(slot, busy, freshness, period, sweep == 0)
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
def _age(freshness: _Freshness, kept: int) -> None:
    for satellite, heard in enumerate(freshness):
        for source in range(len(heard)):
            heard[source] = _faded(heard[source], kept)
        heard[satellite % len(heard)] = _FRESH


@kernel
def _fill(slot: _Slot, busy: Ints, freshness: _Freshness, period: int, is_first: bool) -> None:
    """Choose which of the slot's pairs get a crosslink, mark their terminals in `busy`, and update `freshness`."""
    worth, last = np.zeros(len(slot.pairs), np.int64), slot.start + period - 1
    for i in range(len(slot.pairs)):
        a, b = slot.pairs[i, 0], slot.pairs[i, 1]
        to_a, to_b = (
            _gain(freshness[a], freshness[b], slot.passed[i]),
            _gain(freshness[b], freshness[a], slot.passed[i]),
        )
        gain = to_a + to_b if is_first else math.sqrt(to_a * slot.gains[i, 1] + to_b * slot.gains[i, 0])
        worth[i] = slot.kbps[i] * (1 + int(gain))
        slot.gains[i, 0], slot.gains[i, 1] = to_a, to_b
        for lane in range(busy.shape[1]):  # A pair never has two crosslinks at once.
            if b in (busy[a, lane, slot.start], busy[a, lane, last]):
                worth[i] = 0
    slot.taken[:] = match(len(freshness), slot.pairs, worth)
    for taken in np.flatnonzero(slot.taken):
        a, b, passed = slot.pairs[taken, 0], slot.pairs[taken, 1], slot.passed[taken]
        busy[a, slot.lane, slot.start : last + 1], busy[b, slot.lane, slot.start : last + 1] = b, a
        for source in range(freshness.shape[1]):
            at_a, at_b = freshness[a, source], freshness[b, source]
            freshness[a, source] = max(at_a, _faded(at_b, passed))
            freshness[b, source] = max(at_b, _faded(at_a, passed))


@kernel
def _gain(receiver: _Freshness, sender: _Freshness, passed: int) -> int:
    """Return how much fresher the information of `receiver` would be, summed over sources, after a link to `sender`.

    `passed` is the share of freshness that survives the link. The narrow types let the compiler vectorise the loop.
    """
    gain = np.uint32(0)
    for source in range(len(receiver)):
        known = receiver[source]
        gain = np.uint32(gain + np.uint16(max(_faded(sender[source], passed), known) - known))
    return int(gain)


@kernel
def _faded(freshness: int, share: int) -> np.uint16:
    return np.uint16(np.uint32(freshness) * np.uint32(share) >> 16)
