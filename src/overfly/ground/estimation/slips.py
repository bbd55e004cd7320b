"""Estimates the time by which nine jobs in ten are delivered, from how far recent deliveries slipped behind plan.

A plan's *slip* is how much later than it said its job was delivered, for whatever cause: slow steps and links, failed
satellites, or a move for an urgent job. A plan with more ahead of it meets more of those, so a slip is counted as a
share of the time that the plan still had to run. First plans and later ones are counted apart.

The estimate is a quantile of the latest slips, ranked as in conformal prediction (Vovk and others, 2005). So it assumes
no distribution, and needs no setting for a fleet or a rate of faults.
"""

import math

from msgspec import Struct

from overfly.model.history import Revision
from overfly.model.job import JobRecord

MET_SHARE = 0.9
_KEPT = 400
_FIRST_GUESS = 0.25
"""The slip that is assumed until there have been enough deliveries to rank."""
_LARGEST = 10.0
"""The slip of a job that has failed."""
_HANDOVER_S = 15
"""Any product may take this long from a station to two sites, which is in no plan."""


class Slips(Struct):
    """The slips of the latest plans whose jobs have ended, oldest first. It is saved in the records as it is."""

    first: list[float] = []
    later: list[float] = []

    def add(self, record: JobRecord, revisions: tuple[Revision, ...]) -> None:
        """Take in the plans of a job that has ended, unless its client cancelled it."""
        if record.ended_s is None or record.status == "cancelled":
            return
        for revision in revisions:
            slip = (record.ended_s - revision.expected_s - _HANDOVER_S) / _ahead_s(revision, record.start_s)
            slips = self._like(revision)
            slips.append(round(min(max(slip, 0.0), _LARGEST), 4) if record.delivery else _LARGEST)
            del slips[:-_KEPT]

    def likely_by_s(self, revision: Revision, start_s: float) -> float:
        """Return the time by which a job that starts at `start_s` is delivered nine times in ten, under this plan."""
        slips = sorted(self._like(revision))
        rank = math.ceil(MET_SHARE * (len(slips) + 1))
        slip = slips[rank - 1] if rank <= len(slips) else max([_FIRST_GUESS, *slips])
        return float(math.ceil(revision.expected_s + _HANDOVER_S + slip * _ahead_s(revision, start_s)))

    def _like(self, revision: Revision) -> list[float]:
        return self.first if revision.cause == "admitted" else self.later


def _ahead_s(revision: Revision, start_s: float) -> float:
    return max(revision.expected_s - max(revision.at_s, start_s), 60)
