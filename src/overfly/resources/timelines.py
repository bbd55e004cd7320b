"""The use of every resource over time, and the compiled functions that reserve it.

- Time is in whole seconds. The arrays are ring buffers that hold one *window* of time, with a cell for each of its
  bins. What lies outside the window is not entered, so no two times share a cell. See `window.py`.
- An exclusive resource, such as a camera, has one bit for each second.
- A shared resource, such as storage, has a *level* for each bin of time: how much is reserved, in parts of `FULL`.
- A reservation is one row of integers. Adding and removing rows commute, so replicas agree in any order.
- The planner makes trial reservations. These are recorded in an undo log, and `undo` removes them.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy.typing import NDArray

from overfly.contacts import energy
from overfly.orbits.kernel import checked_kernel, inlined_kernel, lean_kernel

Ints = NDArray[np.int64]
Rows = NDArray[np.int32]

BIN_S = energy.BIN_S
"""The length of a time bin in seconds. At one bit a second, an exclusive resource's bin is one 64-bit word."""
BINS = 2048
"""The number of time bins in the shortest window, which covers 36 hours. Every window has a power of two."""
FULL = 1_000_000
NEVER = 2**31 - 1

COLUMNS = 7
RESOURCE, START, END, PARTS, PURPOSE, STEP, FLAGS = range(COLUMNS)
"""The columns of a reservation. PARTS is 0 for an exclusive resource. STEP is the position in the job of the step
that it serves, or -1."""

PURPOSES = (
    "capture",
    "compute",
    "transmit",
    "relay",
    "hold",
    "hold intermediate",
    "backup",
    "command",
    "vacate",
    "pass",
    "line",
)
CAPTURE, COMPUTE, TRANSMIT, RELAY, HOLD, HOLD_INTERMEDIATE, BACKUP, COMMAND, VACATE, PASS, LINE = range(
    len(PURPOSES)
)
"""What a reservation is for. An intermediate output is one that only its own tile pipeline reads. VACATE is storage
that no plan uses any more, but that its satellite has not yet reported free. PASS is a satellite's radio or a station's
antenna, for a booked pass and the repointing after it. LINE is a lane of a station's line to or from the others."""

UNTIL_JOB_ENDS = 1
"""A flag: the satellite may have to keep this data until it learns that the job has ended. So a repair or the job's end
extends the storage, and it is freed early only on the satellite's word."""
SUNK = 2
"""A flag: the data is already stored or on its way, so the reservation is accepted even if it does not fit.

For a capture, the bits above the flags may hold its target: see `turns.py`.
"""


class Row(NamedTuple):
    """One reservation, with its columns by name. Compiled code takes many at once, as an array from `to_array`."""

    resource: int
    start_s: int
    end_s: int
    parts: int
    purpose: int
    step: int
    flags: int = 0


def to_array(rows: Sequence[Row]) -> Rows:
    return np.array(rows, np.int32).reshape(-1, COLUMNS)


def from_array(rows: Rows) -> list[Row]:
    return list(map(Row._make, rows.tolist()))


class Timelines(NamedTuple):
    """The arrays that say how much of each resource is reserved when."""

    busy: NDArray[np.uint64]
    """One bit for each reserved second, indexed by time bin and exclusive resource.

    Time comes first, so that memory pages are touched only when their time is in use.
    """
    level: NDArray[np.int32]
    """How much of each shared resource is reserved, indexed by resource and time bin. Exclusive resources' rows stay 0.
    """
    log: Rows
    """The undo log: the trial reservations, oldest first."""
    log_length: Ints
    """The number of rows in use in `log`, as an array of one element so that compiled code can change it."""
    first_bin: int = 0
    """The time bin with which the window begins."""
    headroom: int = 0
    """How much of each shared resource trial reservations must leave free, in parts of `FULL`."""


@inlined_kernel
def cell(at: int, bins: int) -> int:
    """Return where time bin `at` is kept in a ring buffer of this many `bins`."""
    return at & (bins - 1)


@inlined_kernel
def _bits(word: int, start_s: int, end_s: int) -> np.uint64:
    """Return a bit mask of the seconds in time bin `word` that lie between `start_s` and `end_s`."""
    low, high = max(start_s - word * BIN_S, 0), min(end_s - word * BIN_S, BIN_S)
    return (~np.uint64(0) >> np.uint64(BIN_S - high + low)) << np.uint64(low)


@lean_kernel
def first_gap(busy: NDArray[np.uint64], resource: int, from_s: int, length_s: int, limit_s: int) -> int:
    """Return the earliest start from `from_s` at which `resource` is free for `length_s`, ending by `limit_s`.

    Return NEVER if there is none.
    """
    while from_s + length_s <= limit_s:
        end_s = from_s + length_s
        for word in range((end_s - 1) // BIN_S, from_s // BIN_S - 1, -1):
            taken = busy[cell(word, len(busy)), resource] & _bits(word, from_s, end_s)
            if taken:
                from_s = (word + 1) * BIN_S - int(np.int64(leading_zeros(taken)))
                break
        else:
            return from_s
    return NEVER


@lean_kernel
def first_gap_among(
    busy: NDArray[np.uint64], first: int, count: int, from_s: int, length_s: int, limit_s: int
) -> tuple[int, int]:
    """Return which of the `count` resources from number `first` on has the earliest `first_gap`, and its start."""
    found, best_s = first, NEVER
    for resource in range(first, first + count):
        start_s = first_gap(busy, resource, from_s, length_s, limit_s)
        if start_s != NEVER:
            found, best_s, limit_s = resource, start_s, start_s + length_s - 1
    return found, best_s


@inlined_kernel
def _within(first_bin: int, bins: int, start_s: int, end_s: int) -> tuple[int, int]:
    """Return the first time bin of a span that is in the window, and the one after the last."""
    return max(start_s // BIN_S, first_bin), min((end_s - 1) // BIN_S + 1, first_bin + bins)


@inlined_kernel
def _cells(first_bin: int, bins: int, start_s: int, end_s: int) -> tuple[int, int, int]:
    """Return the cells of a span: the first, the one after its last, and how many more follow from cell 0."""
    low, high = _within(first_bin, bins, start_s, end_s)
    first = cell(low, bins)
    end = first + high - low
    return first, max(first, min(end, bins)), max(end - bins, 0)


@lean_kernel
def has_room(
    level: NDArray[np.int32], first_bin: int, resource: int, start_s: int, end_s: int, parts: int
) -> bool:
    """Return whether `parts` more would fit. The span may end beyond the window, since no level rises there."""
    # Storage is reserved for hundreds of bins. Loops that only count up, without an exit, are vectorised.
    first, end, wrapped = _cells(first_bin, level.shape[1], start_s, end_s)
    most = np.int32(0)
    for at in range(np.uint64(first), np.uint64(end)):
        most = max(most, level[resource, at])
    for at in range(np.uint64(wrapped)):
        most = max(most, level[resource, at])
    return bool(most + parts <= FULL)


@lean_kernel
def apply(timelines: Timelines, rows: Rows, sign: int) -> None:
    """Add the reservations if `sign` is 1, and remove them if it is -1."""
    busy, level, first_bin, bins = timelines.busy, timelines.level, timelines.first_bin, len(timelines.busy)
    for i in range(len(rows)):
        resource, start_s, end_s, parts = rows[i, RESOURCE], rows[i, START], rows[i, END], rows[i, PARTS]
        if parts:
            first, end, wrapped = _cells(first_bin, bins, start_s, end_s)
            for at in range(np.uint64(first), np.uint64(end)):
                level[resource, at] += sign * parts
            for at in range(np.uint64(wrapped)):
                level[resource, at] += sign * parts
        else:
            first, end = _within(first_bin, bins, start_s, end_s)
            for word in range(first, end):
                busy[cell(word, bins), resource] ^= _bits(word, start_s, end_s)


@lean_kernel
def try_reserve(
    timelines: Timelines,
    resource: int,
    start_s: int,
    end_s: int,
    parts: int,
    purpose: int,
    step: int,
    flags: int,
) -> bool:
    """Make one trial reservation, which `undo` can remove. Return False, and change nothing, if it does not fit."""
    at = timelines.log_length[0]
    if at == len(timelines.log):
        return False
    if parts == 0:
        if first_gap(timelines.busy, resource, start_s, end_s - start_s, end_s) == NEVER:
            return False
    elif not flags & SUNK and not has_room(
        timelines.level, timelines.first_bin, resource, start_s, end_s, parts + timelines.headroom
    ):
        return False
    for column, value in enumerate((resource, start_s, end_s, parts, purpose, step, flags)):
        timelines.log[at, column] = value
    apply(timelines, timelines.log[at : at + 1], 1)
    timelines.log_length[0] = at + 1
    return True


@checked_kernel
def try_reserve_all(timelines: Timelines, rows: Rows) -> bool:
    """Make a trial reservation for each of `rows` in order, and return whether all of them fit.

    It stops at the first that does not fit. The earlier ones stay reserved until the caller calls `undo`.
    """
    for r in rows.astype(np.int64):
        if not try_reserve(timelines, r[RESOURCE], r[START], r[END], r[PARTS], r[PURPOSE], r[STEP], r[FLAGS]):
            return False
    return True


@lean_kernel
def reserve_first_gap(
    timelines: Timelines, resource: int, from_s: int, length_s: int, limit_s: int, purpose: int, step: int
) -> int:
    """Make a trial reservation of the first `length_s` free seconds of `resource` between `from_s` and `limit_s`.

    Return its start, or NEVER if there is no such gap. The resource must be an exclusive one.
    """
    start_s = first_gap(timelines.busy, resource, from_s, length_s, limit_s)
    if start_s == NEVER or not try_reserve(
        timelines, resource, start_s, start_s + length_s, 0, purpose, step, 0
    ):
        return NEVER
    return start_s


@lean_kernel
def undo(timelines: Timelines, mark: int) -> None:
    """Remove the trial reservations that were made since the undo log had `mark` rows."""
    apply(timelines, timelines.log[mark : timelines.log_length[0]], -1)
    timelines.log_length[0] = mark
