"""The use of every resource over time, and the compiled functions that reserve it.

- Time is whole seconds on a ring. Two times a ring apart share a cell, which can only make a resource look busier.
- An exclusive resource has one bit for each second.
- A level has one number for each bin of time, in parts of `FULL`.
- A reservation is one row of integers. Adding and removing rows commute, so replicas agree in any order.
- The planner reserves on trial. Such rows go on an undo log, and `undo` takes them back.
"""

from typing import NamedTuple

import numpy as np
from numba import njit
from numba.cpython.unsafe.numbers import leading_zeros
from numpy.typing import NDArray

Ints = NDArray[np.int64]
Rows = NDArray[np.int32]

BIN_S = 64
"""The length of a level's bin, and of one word of an exclusive resource's bits."""
BINS = 2048
"""The length of the ring, which is 36 hours."""
FULL = 1_000_000
NEVER = 2**31 - 1

COLUMNS = 7
RESOURCE, START, END, PARTS, PURPOSE, STEP, FLAGS = range(COLUMNS)
"""The columns of a reservation. PARTS is 0 for an exclusive resource. STEP is the position in the job of the step
that it serves, or -1."""

PURPOSES = ("capture", "compute", "transmit", "relay", "hold", "hold intermediate", "backup", "command")
CAPTURE, COMPUTE, TRANSMIT, RELAY, HOLD, HOLD_INTERMEDIATE, BACKUP, COMMAND = range(len(PURPOSES))
"""What a reservation is for. An intermediate output is one that only its own tile pipeline reads."""

UNTIL_JOB_ENDS = 1
"""A flag: the reservation lasts until its node is told that the job has ended, so it moves with the delivery."""
SUNK = 2
"""A flag: these bytes are in the store already, or on their way, so they count whether or not they fit."""


class Timelines(NamedTuple):
    busy: NDArray[np.uint64]
    """By word and exclusive resource, so that memory is touched only as time reaches it."""
    level: NDArray[np.int32]
    """By resource and bin. The rows of exclusive resources are never touched."""
    log: Rows
    """The reservations that are on trial, oldest first."""
    log_length: Ints
    """Its one element is the number of rows in the log."""
    headroom: int = 0
    """The parts of each level that trial reservations leave free."""


@njit(cache=True, inline="always")
def _bits(word: int, start_s: int, end_s: int) -> np.uint64:
    """Return the seconds of this word that lie in the interval."""
    low, high = max(start_s - word * BIN_S, 0), min(end_s - word * BIN_S, BIN_S)
    return (~np.uint64(0) >> np.uint64(BIN_S - high + low)) << np.uint64(low)


@njit(cache=True)
def first_gap(busy: NDArray[np.uint64], resource: int, from_s: int, length_s: int, limit_s: int) -> int:
    """Return the start of the first free interval of this length that ends by the limit, or NEVER."""
    while from_s + length_s <= limit_s:
        end_s = from_s + length_s
        for word in range((end_s - 1) // BIN_S, from_s // BIN_S - 1, -1):
            taken = busy[word % BINS, resource] & _bits(word, from_s, end_s)
            if taken:
                from_s = (word + 1) * BIN_S - int(np.int64(leading_zeros(taken)))  # type: ignore[call-arg]
                break
        else:
            return from_s
    return NEVER


@njit(cache=True)
def has_room(level: NDArray[np.int32], resource: int, start_s: int, end_s: int, parts: int) -> bool:
    for at in range(start_s // BIN_S, (end_s - 1) // BIN_S + 1):  # noqa: SIM110 (numba has no generators)
        if level[resource, at % BINS] + parts > FULL:
            return False
    return True


@njit(cache=True)
def apply(timelines: Timelines, rows: Rows, sign: int) -> None:
    """Add the reservations if `sign` is 1, and remove them if it is -1."""
    busy, level = timelines.busy, timelines.level
    for i in range(len(rows)):
        resource, start_s, end_s, parts = rows[i, RESOURCE], rows[i, START], rows[i, END], rows[i, PARTS]
        for at in range(start_s // BIN_S, (end_s - 1) // BIN_S + 1):
            if parts:
                level[resource, at % BINS] += sign * parts
            else:
                busy[at % BINS, resource] ^= _bits(at, start_s, end_s)


@njit(cache=True)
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
    """Make one reservation on trial, if it fits."""
    at = timelines.log_length[0]
    if at == len(timelines.log):
        return False
    if parts == 0:
        if first_gap(timelines.busy, resource, start_s, end_s - start_s, end_s) == NEVER:
            return False
    elif not flags & SUNK and not has_room(
        timelines.level, resource, start_s, end_s, parts + timelines.headroom
    ):
        return False
    for column, value in enumerate((resource, start_s, end_s, parts, purpose, step, flags)):
        timelines.log[at, column] = value
    apply(timelines, timelines.log[at : at + 1], 1)
    timelines.log_length[0] = at + 1
    return True


@njit(cache=True)
def try_reserve_all(timelines: Timelines, rows: Rows) -> bool:
    """Make these reservations on trial, up to the first that does not fit."""
    for r in rows.astype(np.int64):
        if not try_reserve(timelines, r[RESOURCE], r[START], r[END], r[PARTS], r[PURPOSE], r[STEP], r[FLAGS]):
            return False
    return True


@njit(cache=True)
def reserve_first_gap(
    timelines: Timelines, resource: int, from_s: int, length_s: int, limit_s: int, purpose: int, step: int
) -> int:
    """Reserve the first gap of an exclusive resource on trial. Return its start, or NEVER."""
    start_s = first_gap(timelines.busy, resource, from_s, length_s, limit_s)
    if start_s == NEVER or not try_reserve(
        timelines, resource, start_s, start_s + length_s, 0, purpose, step, 0
    ):
        return NEVER
    return start_s


@njit(cache=True)
def undo(timelines: Timelines, mark: int) -> None:
    """Take back all that was reserved on trial since the log had this length."""
    apply(timelines, timelines.log[mark : timelines.log_length[0]], -1)
    timelines.log_length[0] = mark
