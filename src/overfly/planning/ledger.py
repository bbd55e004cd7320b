"""The ledger: who has which link, camera, processor and store, and when.

It follows from the live plans alone. Each holds its `bookings` from its commit until the job ends or gets a
new plan, and then exactly those are unbooked, so the ledger rolls with time by itself.
"""

import zlib

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.model.fleet import Fleet
from overfly.planning.timeline import (
    BIN_S,
    BINS,
    END,
    PARTS,
    START,
    WHERE,
    Books,
    Ints,
    Rows,
    apply,
    try_book_all,
    undo,
)

MOST_BOOKINGS = 1 << 17
"""In one plan."""
_BULKIEST = 255
"""A plan with more captures counts as having this many, so that a bin's tally cannot overflow."""


def encode(rows: Rows) -> bytes:
    """Column by column, which packs best."""
    return zlib.compress(rows.T.astype("<i4").tobytes(), 1)


def decode(bookings: bytes) -> Rows:
    columns = np.frombuffer(zlib.decompress(bookings) if bookings else b"", "<i4").reshape(5, -1)
    return np.array(columns.T, np.int32, order="C")


class Ledger:
    """A satellite's lanes are its terminals, its ground radio, its camera and its processor, in that order.

    The pools are each satellite's store, and then each node's share for the orders that it sends on.
    """

    def __init__(self, fleet: Fleet) -> None:
        self._satellites = len(fleet.satellites)
        self._nodes = len(fleet.names)
        self.lanes_each = fleet.crosslink.terminals + 3
        self.clear()

    def clear(self) -> None:
        self.books = Books(
            busy=np.zeros((BINS, self._satellites * self.lanes_each), np.uint64),
            level=np.zeros((self._satellites + self._nodes, BINS), np.int32),
            journal=np.zeros((MOST_BOOKINGS, 5), np.int32),
            length=np.zeros(1, np.int64),
        )
        self.camera_s, self.processor_s = np.zeros((2, BINS, self._satellites), np.int8)
        """By bin and satellite: the seconds booked, trials apart. Far quicker to add up than the lanes are."""
        self._camera_bulk = np.zeros((BINS, self._satellites), np.int16)
        """Likewise, with each second of a camera counted once for every capture of the plan that has it."""

    def fits(self, bookings: bytes, replacing: bytes = b"") -> bool:
        """Whether all of `bookings` would fit, if `replacing`, which is booked now, were not."""
        old = decode(replacing)
        apply(self.books, old, -1)
        fits = try_book_all(self.books, decode(bookings))
        undo(self.books, 0)
        apply(self.books, old, 1)
        return bool(fits)

    def book(self, bookings: bytes) -> None:
        self._enter(decode(bookings), 1)

    def unbook(self, bookings: bytes) -> None:
        self._enter(decode(bookings), -1)

    def _enter(self, rows: Rows, sign: int) -> None:
        apply(self.books, rows, sign)
        _tally(self.camera_s, self._camera_bulk, self.processor_s, self.lanes_each, rows, sign)

    def camera(self, satellite: int) -> int:
        return (satellite + 1) * self.lanes_each - 2

    def processor(self, satellite: int) -> int:
        return (satellite + 1) * self.lanes_each - 1

    def outbox(self, node: int) -> int:
        return self._satellites + node

    def processor_load(self, start_s: float, end_s: float) -> float:
        """The share of the fleet's processor time that is booked in this span."""
        words = np.arange(int(start_s) // BIN_S, int(end_s) // BIN_S + 1) % BINS
        return int(self.processor_s[words].sum(axis=1, dtype=np.int32).sum()) / (
            len(words) * self._satellites * BIN_S
        )

    def cameras_booked_s(
        self, satellites: Ints, start_s: Ints, end_s: Ints, captures: int
    ) -> tuple[int, int]:
        """In these spans, widened to whole bins: by all plans, and by those that have fewer captures than this.

        Plans that share a bin count as being of their mean size.
        """
        return _cameras_booked_s(
            self.camera_s, self._camera_bulk, satellites, start_s, end_s, min(captures, _BULKIEST)
        )


@njit(cache=True)
def _cameras_booked_s(
    camera_s: NDArray[np.int8],
    camera_bulk: NDArray[np.int16],
    satellites: Ints,
    start_s: Ints,
    end_s: Ints,
    captures: int,
) -> tuple[int, int]:
    booked_s = by_smaller_s = 0
    for i, satellite in enumerate(satellites):
        for step in range(start_s[i] // BIN_S, end_s[i] // BIN_S + 1):
            seconds = camera_s[step % BINS, satellite]
            booked_s += seconds
            by_smaller_s += seconds * (camera_bulk[step % BINS, satellite] < seconds * captures)
    return booked_s, by_smaller_s


@njit(cache=True)
def _tally(
    camera_s: NDArray[np.int8],
    camera_bulk: NDArray[np.int16],
    processor_s: NDArray[np.int8],
    lanes_each: int,
    rows: Rows,
    sign: int,
) -> None:
    captures = 0
    for i in range(len(rows)):
        captures += not rows[i, PARTS] and rows[i, WHERE] % lanes_each == lanes_each - 2
    for i in range(len(rows)):
        (satellite, lane), start_s, end_s = divmod(rows[i, WHERE], lanes_each), rows[i, START], rows[i, END]
        if not rows[i, PARTS] and lane >= lanes_each - 2:
            for step in range(start_s // BIN_S, (end_s - 1) // BIN_S + 1):
                seconds = sign * (min(end_s, (step + 1) * BIN_S) - max(start_s, step * BIN_S))
                if lane == lanes_each - 2:
                    camera_s[step % BINS, satellite] += seconds
                    camera_bulk[step % BINS, satellite] += seconds * min(captures, _BULKIEST)
                else:
                    processor_s[step % BINS, satellite] += seconds
