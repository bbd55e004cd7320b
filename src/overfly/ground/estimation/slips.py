"""Estimates the time by which nine jobs in ten are delivered, from how far recent deliveries slipped behind plan.

A plan's *slip* is how much later than it said its job was delivered, for whatever cause: slow steps and links, failed
satellites, or a move for an urgent job. A plan with more ahead of it meets more of those. So a plan is compared with
those that had about as long to run, and first plans and later ones are counted apart.

The estimate is a quantile of their slips, ranked as in conformal prediction (Vovk and others, 2005). So it assumes no
distribution, and needs no setting for a fleet or a rate of faults.
"""

import math
from array import array
from functools import cached_property

import numpy as np

from overfly.model.codec import Extensible
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import JobRecord

MET_SHARE = 0.9
_KEPT = 800
_NEAREST_SHARE, _LEAST_NEAREST = 0.25, 40
"""A plan is compared with this share of the slips that are kept, or with this many if that is more."""
_FIRST_GUESS = 0.25
"""Until enough jobs have ended, a plan is taken to slip by this share of the time that it has to run."""
_LARGEST = 10
"""No slip counts as more than this many times that time. A job that has failed counts as that much."""
_HANDOVER_S = 15
"""Any product may take this long from a station to two sites, which is in no plan."""


class _Slip(Extensible, frozen=True, array_like=True):
    ahead_s: int
    """How long the plan had to run."""
    slip_s: int


class Slips(Extensible, dict=True):
    """The slips of the latest plans whose jobs have ended, oldest first. It is saved in the records as it is."""

    first: list[_Slip] = []
    later: list[_Slip] = []

    def add(self, record: JobRecord, revisions: tuple[Revision, ...]) -> None:
        """Take in the plans of a job that has ended, unless its client cancelled it."""
        if record.ended_s is None or record.status == "cancelled":
            return
        for revision in revisions:
            (slips, columns), ahead_s = self._of_its_kind(revision), _ahead_s(revision, record.start_s)
            slip_s = record.ended_s - revision.expected_s - _HANDOVER_S if record.delivery else math.inf
            slips.append(slip := _Slip(ahead_s, math.ceil(min(max(slip_s, 0), _LARGEST * ahead_s))))
            columns.extend((slip.ahead_s, slip.slip_s))
            del slips[:-_KEPT], columns[: -2 * _KEPT]

    def likely_by_s(self, revision: Revision, start_s: float) -> float:
        """Return the time by which a job that starts at `start_s` is delivered nine times in ten, under this plan."""
        (slips, columns), ahead_s = self._of_its_kind(revision), _ahead_s(revision, start_s)
        count = max(int(_NEAREST_SHARE * len(slips)), _LEAST_NEAREST)
        aheads_s, slips_s = np.array(columns).reshape(-1, 2).T
        nearest = abs(aheads_s - ahead_s).argsort(kind="stable")[:count]
        shares = np.sort(slips_s[nearest] / aheads_s[nearest]).tolist()
        rank = math.ceil(MET_SHARE * (len(shares) + 1))
        share = shares[rank - 1] if rank <= len(shares) else max([_FIRST_GUESS, *shares])
        return float(math.ceil(revision.expected_s + _HANDOVER_S + share * ahead_s))

    def _of_its_kind(self, revision: Revision) -> tuple[list[_Slip], "array[int]"]:
        first, later = self._columns
        return (self.first, first) if revision.cause == "admitted" else (self.later, later)

    @cached_property
    def _columns(self) -> list["array[int]"]:
        """The numbers of `first` and of `later` in a row each, which NumPy reads without a look at each slip."""
        kinds = self.first, self.later
        return [array("q", (it for slip in slips for it in (slip.ahead_s, slip.slip_s))) for slips in kinds]


def _ahead_s(revision: Revision, start_s: float) -> int:
    return max(round(revision.expected_s - max(revision.at_s, start_s)), 60)
