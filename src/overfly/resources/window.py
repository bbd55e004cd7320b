"""Chooses the window of time that the ledger's arrays hold.

- The window has the start of every reservation, all of an exclusive one, and whatever span a reader has asked for.
- Storage may be reserved for a year, which is beyond any window. But nothing starts there, so no level rises there, and
  what fits at the window's end fits for ever after.
- A window is as long as that takes, so it is longer than `BINS` only while some job is days ahead. A long one is mostly
  blank, and takes memory only where it has been written to. It is renewed as time passes, which gives that back.
"""

import math
import mmap
from collections.abc import Collection, Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from overfly.contacts.energy import REFILL_BINS
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S
from overfly.orbits.kernel import checked_kernel
from overfly.resources import timelines as tl
from overfly.resources.timelines import BIN_S, BINS, Ints, Rows

_MARGIN_BINS = REFILL_BINS + 64
"""A battery is followed for less than this beyond a span."""
_SPARE_BINS = BINS // 4
"""A new window reaches at least this much further than it must, so that it seldom has to move."""
_PAST_BINS = (MAX_NOT_BEFORE_S + 3 * 86_400) // BIN_S
"""What starts this long before any job's reservations is in the past, and is no reason to keep a window long."""


class Span(NamedTuple):
    """The time bins from `first` up to `end`, which is not one of them."""

    first: int
    end: int

    @classmethod
    def around(cls, from_s: float, until_s: float) -> "Span":
        """Return the bins that are read to plan between these times, which include those that bear on batteries."""
        return cls(max(int(from_s) // BIN_S - _MARGIN_BINS, 0), int(until_s) // BIN_S + _MARGIN_BINS)

    @classmethod
    def of(cls, rows: Rows) -> "Span":
        """Return the bins that a window must have for these reservations, of which there is at least one."""
        first_s, last_s = _extent_s(rows)
        return cls(max(first_s // BIN_S, 0), last_s // BIN_S + _MARGIN_BINS)

    @property
    def bins(self) -> int:
        return self.end - self.first

    def has(self, other: "Span") -> bool:
        return self.first <= other.first and other.end <= self.end

    def cells(self, start_s: float, end_s: float) -> Ints:
        """Return the cells that this window has for the bins from `start_s` to `end_s`."""
        bins = np.arange(max(int(start_s) // BIN_S, self.first), min(int(end_s) // BIN_S + 1, self.end))
        return bins % self.bins


FIRST_WINDOW = Span(0, BINS)


@checked_kernel
def _extent_s(rows: Rows) -> tuple[int, int]:
    return rows[:, tl.START].min(), np.where(rows[:, tl.PARTS] == 0, rows[:, tl.END], rows[:, tl.START]).max()


def next_window(window: Span, asked: Collection[Span], held: Iterable[Span]) -> Span:
    """Return a window for the spans that are `asked` for and those that are `held`. That is `window` if it will do."""
    asked_first = min(span.first for span in asked)
    if (window.bins == BINS or asked_first < window.first + BINS) and all(map(window.has, asked)):
        return window  # It has all that is held, since each of those was asked for once.
    held = tuple(held)
    held_first = max(min((span.first for span in held), default=asked_first), asked_first - _PAST_BINS)
    needed = Span(min(asked_first, held_first), max(span.end for span in (*asked, *held)))
    if window.has(needed) and needed.first < window.first + BINS:
        return window
    bins = max(1 << (needed.bins + _SPARE_BINS).bit_length(), BINS)
    return Span(needed.first, needed.first + bins)


def blank(window: Span, shape: tuple[int, int], dtype: DTypeLike) -> NDArray[Any]:
    """Return zeros for `window`. NumPy would give a long one huge pages, and a few entries would touch them all."""
    if window.bins == BINS:
        return np.zeros(shape, dtype)
    memory = mmap.mmap(-1, math.prod(shape) * np.dtype(dtype).itemsize, mmap.MAP_PRIVATE)
    return np.frombuffer(memory, dtype).reshape(shape)
