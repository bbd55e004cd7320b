"""The satellites' batteries, as a stock that captures, steps and booked passes draw on.

Energy needs no reservations of its own. What a satellite will draw follows from the time that is reserved on its
camera, processor and radio, so it comes and goes with those, on trial too. `contacts/energy.py` has the rule that a
battery is held to.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.energy import HOUR_S, REFILL_BINS, StandingDrain, Watts, limits_of
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.orbits.kernel import Floats, checked_kernel
from overfly.resources import timelines as tl
from overfly.resources.kinds import CAMERA, PROCESSOR, TRANSMITTER
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S, NEVER, Ints

LOADS = (tl.CAPTURE, tl.COMPUTE, tl.PASS)
"""The purposes of the reservations that draw on a battery."""
_CHUNK_BINS, _CHUNKS = 64, 64
"""The standing drain is worked out a chunk at a time, and kept in a ring buffer of three days."""
_RING = _CHUNK_BINS * _CHUNKS
_LOOK_BACK_BINS = 3 * REFILL_BINS
"""A battery is taken to be full at some time in this many bins before a reservation that lies far ahead."""
_EARLY_BINS = 8
"""The planner has a battery full again this much sooner than its satellite must, as a margin."""
_BORNE = -1


class _Books(NamedTuple):
    """All that the compiled functions need to tell a satellite's drain."""

    standing_wh: NDArray[np.float32]
    passing: NDArray[np.uint64]
    """A bit for each second of a standing pass. Like `standing_wh`, it is indexed by bin and satellite."""
    payload: Ints
    """For each satellite, the resource numbers of its camera, processor and radio. It is -1 for one that it lacks."""
    second_wh: Floats
    """What a second of each of those takes."""
    limit_wh: Floats


class Batteries:
    """Tells whether each battery can bear what is reserved in the ledger, from its depth at one time."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan, ledger: Ledger) -> None:
        count, first = len(fleet.satellites), ledger.resources.first
        self._contacts, self._ledger, self._standing = (
            contacts,
            ledger,
            StandingDrain(fleet, range(count), contacts.almanac),
        )
        watts: Watts = self._standing.watts
        radios = first[TRANSMITTER, :count] + [fleet.capabilities[s.name].terminals for s in fleet.satellites]
        self._books = _Books(
            standing_wh=np.zeros((_RING, count), np.float32),
            passing=np.zeros((_RING, count), np.uint64),
            payload=np.column_stack((first[CAMERA, :count], first[PROCESSOR, :count], radios)),
            second_wh=np.column_stack((watts.capture, watts.compute, watts.downlink)) / HOUR_S,
            limit_wh=np.array([limits_of(fleet, s.name).booked_wh for s in fleet.satellites]),
        )
        self._on_plan_wh = np.array([limits_of(fleet, s.name).on_plan_wh for s in fleet.satellites])
        self._chunks = [(-1, 0)] * _CHUNKS
        """Which chunk each part of the ring holds, and the digest of the almanac that it was worked out by."""
        self.first_bin, self.depths_wh = 0, np.zeros(count)
        """How far each battery is below full when this bin begins. Nothing earlier is read from the ledger."""
        self._kept: set[tl.Row] | None = None
        """Within `minding_the_trial`, the reservations that are borne already."""

    @contextmanager
    def minding_the_trial(self, kept: tl.Rows) -> Iterator[None]:
        """Open a block in which a load is borne only if the earlier trial reservations, but for `kept`, still are.

        A load may put off the refill for which an earlier one waits. That is seldom, and slow to check.
        """
        self._kept = set(tl.from_array(kept))
        try:
            yield
        finally:
            self._kept = None

    def can_bear(self, satellite: int, start_s: int, end_s: int, share: float = 1.0) -> bool:
        """Return whether the battery can bear a load that it has already, with this `share` of what it may give."""
        return self._fails_s(satellite, start_s, end_s, share) == _BORNE

    def put_off_step(self, satellite: int, by_s: int) -> int:
        """Move the latest trial reservation, a processing step, to the first time at which the battery can bear it.

        Return its start, or NEVER if it could not end by `by_s`. It is then no longer reserved.
        """
        timelines = self._ledger.timelines
        mark = timelines.log_length.item() - 1
        processor, start_s, end_s, _, purpose, step, _ = timelines.log[mark].tolist()
        slot_s = end_s - start_s
        while start_s != NEVER and (fails_s := self._fails_s(satellite, start_s, start_s + slot_s)) != _BORNE:
            tl.undo(timelines, mark)
            from_s = max(fails_s, start_s + BIN_S)
            start_s = tl.reserve_first_gap(timelines, processor, from_s, slot_s, by_s, purpose, step)
        return int(start_s)

    def depth_wh(self, satellite: int, time_s: int) -> float:
        """Return how far the battery will be below full at the end of the bin that has `time_s`."""
        at = max(time_s // BIN_S + 1, self.first_bin)
        known, known_wh = self._known(satellite, at, at)
        return _depth_wh(self._books, self._ledger.timelines.busy, satellite, known, known_wh, at)

    def worst_depths_wh(self, at_bin: int) -> Floats:
        """Return the greatest depth that each satellite would assume, which leaves it enough for its standing drain."""
        self._cover(at_bin, last := at_bin + REFILL_BINS)
        sums_wh = np.cumsum(self._books.standing_wh[np.arange(at_bin, last) % _RING], axis=0)
        return np.asarray(self._on_plan_wh - np.maximum(sums_wh.max(axis=0), 0))

    def drains_wh(self, at_bin: int) -> Floats:
        """Return each satellite's drain in one bin."""
        self._cover(at_bin, at_bin)
        with self._ledger.covering(at_bin * BIN_S, at_bin * BIN_S):
            return _drains_wh(self._books, self._ledger.timelines.busy, at_bin)

    def _fails_s(self, satellite: int, start_s: int, end_s: int, share: float = 1.0) -> int:
        fails_s = self._itself_fails_s(satellite, start_s, end_s, share)
        if fails_s != _BORNE or self._kept is None:
            return fails_s
        timelines = self._ledger.timelines
        rows = timelines.log[: timelines.log_length.item()]
        rows = rows[np.isin(rows[:, tl.RESOURCE], self._books.payload[satellite])]
        is_borne = all(
            self._itself_fails_s(satellite, row.start_s, row.end_s, share) == _BORNE
            for row in tl.from_array(rows[np.isin(rows[:, tl.PURPOSE], LOADS)])
            if row.start_s < start_s and row not in self._kept
        )
        return _BORNE if is_borne else start_s + _EARLY_BINS * BIN_S

    def _itself_fails_s(self, satellite: int, start_s: int, end_s: int, share: float) -> int:
        first, last = max(start_s // BIN_S, self.first_bin), max((end_s - 1) // BIN_S, self.first_bin)
        known, known_wh = self._known(satellite, first, last + REFILL_BINS)
        return _fails_s(
            self._books, self._ledger.timelines.busy, satellite, known, known_wh, first, last, share
        )

    def _known(self, satellite: int, first: int, last: int) -> tuple[int, float]:
        """Prepare to follow a battery from bin `first` to `last`. Return an earlier bin, and its depth then."""
        known = max(first - _LOOK_BACK_BINS, self.first_bin)
        self._cover(known, last)
        return known, self.depths_wh.item(satellite) if known == self.first_bin else 0.0

    def _cover(self, first_bin: int, last_bin: int) -> None:
        for chunk in range(first_bin // _CHUNK_BINS, last_bin // _CHUNK_BINS + 1):
            if self._chunks[chunk % _CHUNKS] != (wanted := (chunk, self._contacts.almanac.digest)):
                first = chunk * _CHUNK_BINS
                tables = self._contacts.blocks(first * BIN_S, (first + _CHUNK_BINS) * BIN_S)
                drain_wh, passing = self._standing.with_contacts(tables, first, _CHUNK_BINS)
                here = slice(first % _RING, first % _RING + _CHUNK_BINS)
                self._books.standing_wh[here], self._books.passing[here] = drain_wh.T, passing.T
                self._chunks[chunk % _CHUNKS] = wanted


@checked_kernel
def _seconds(bits: np.uint64) -> int:
    """Return how many bits are set. The compiler makes one instruction of this."""
    count = 0
    while bits:
        bits, count = bits & (bits - np.uint64(1)), count + 1
    return count


@checked_kernel
def _drain_wh(books: _Books, busy: NDArray[np.uint64], satellite: int, at: int) -> float:
    drain_wh = float(books.standing_wh[at % _RING, satellite])
    for i in range(3):
        resource = books.payload[satellite, i]
        if resource >= 0:
            # Time on the radio within a standing pass is in the standing drain already.
            paid = books.passing[at % _RING, satellite] if i == 2 else np.uint64(0)
            drain_wh += books.second_wh[satellite, i] * _seconds(
                busy[tl.cell(at, len(busy)), resource] & ~paid
            )
    return drain_wh


@checked_kernel
def _drains_wh(books: _Books, busy: NDArray[np.uint64], at: int) -> Floats:
    drains_wh = np.empty(len(books.limit_wh))
    for satellite in range(len(drains_wh)):
        drains_wh[satellite] = _drain_wh(books, busy, satellite, at)
    return drains_wh


@checked_kernel
def _depth_wh(
    books: _Books, busy: NDArray[np.uint64], satellite: int, known: int, known_wh: float, first: int
) -> float:
    """Return the depth when bin `first` begins, if it is `known_wh` when bin `known` does.

    That is the greatest sum of the drain since any earlier time. What came before a whole refill is not read.
    """
    deepest_wh, depth_wh, since_wh = max(books.limit_wh[satellite], known_wh), 0.0, 0.0
    for at in range(first - 1, known - 1, -1):
        since_wh += _drain_wh(books, busy, satellite, at)
        depth_wh = max(depth_wh, since_wh)
        if since_wh + deepest_wh <= depth_wh:
            break
    return max(depth_wh, since_wh + known_wh)


@checked_kernel
def _fails_s(
    books: _Books,
    busy: NDArray[np.uint64],
    satellite: int,
    known: int,
    known_wh: float,
    first: int,
    last: int,
    share: float,
) -> int:
    """Apply `can_bear` to a load from bin `first` to `last`, if the depth is `known_wh` when bin `known` begins.

    Return _BORNE, or else when the battery would fail.
    """
    limit_wh, depth_wh = (
        share * books.limit_wh[satellite],
        _depth_wh(books, busy, satellite, known, known_wh, first),
    )
    full = first
    for at in range(first, last + REFILL_BINS):
        depth_wh = max(depth_wh + _drain_wh(books, busy, satellite, at), 0.0)
        if depth_wh > limit_wh:
            return at * BIN_S
        if at - full >= REFILL_BINS - _EARLY_BINS:
            break
        if depth_wh == 0:
            if at >= last:
                return _BORNE
            full = at + 1
    return (first + _EARLY_BINS) * BIN_S
