"""Decides whether an analyst has reserved their fair share of the fleet.

An admitted job is never pushed aside, so room for the next analyst has to be kept before they ask. The rule is the
dynamic threshold of Choudhury and Hahne (1998), which solves the same problem for a network switch's buffer: an analyst
may reserve more of a resource only while they hold less than a fixed fraction of what is still free. So the limit is
high in an idle fleet and falls as it fills, analysts who all ask for more get equal shares, and some is always left.

Only work that is still ahead counts, so the rule limits an analyst's backlog and not how much they get in a day.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleet import Fleet
from overfly.model.job import CAPTURE, Job
from overfly.model.plan import Reservations
from overfly.orbits.kernel import Floats
from overfly.orbits.sky import Sky
from overfly.resources import timelines as tl
from overfly.resources.kinds import TRANSMITTER
from overfly.resources.ledger import Ledger

FRACTION_OF_FREE = 0.25
"""An analyst may reserve more of a resource only while they hold at most this fraction of what is still free.

So a lone analyst may reserve a fifth of it, and each of n analysts 1/(4 + n).
"""
SPAN_S = 3 * 3600
"""Shares are measured over this long from a job's start, whatever its deadline."""
PLACE_DEG = 5
"""The size of the grid cells in which targets count as one place, since much the same overflights see them."""
MAX_PLACES = 8
"""The share of camera time is checked for at most this many of a job's places, to bound the leader's work."""


class Share(NamedTuple):
    """The fraction of one resource, in one span, that an analyst holds, and the fraction that is free."""

    resource: str
    held: float
    free: float

    @property
    def is_used_up(self) -> bool:
        return self.held > FRACTION_OF_FREE * self.free

    def __str__(self) -> str:
        return (
            f"in the {SPAN_S // 3600} hours from this job's start, your jobs hold {self.held:.1%} of "
            f"{self.resource}. The {self.free:.0%} that is free is kept for other analysts"
        )


class FairShare:
    def __init__(self, fleet: Fleet, ledger: Ledger) -> None:
        self._sky, self._ledger = Sky(fleet), ledger
        nodes, count = list(fleet.capabilities.values()), len(fleet.satellites)
        terminals = np.array([node.terminals for node in nodes[:count]])
        self._processors, self._terminals = sum(n.processors for n in nodes[:count]), int(terminals.sum())
        self._antennas = sum(node.antennas for node in nodes[count:])
        self._ground_radios = ledger.resources.first[TRANSMITTER, :count] + terminals
        """The resource index of each satellite's ground radio, which comes after those of its crosslink terminals.

        Time reserved on these radios measures the use of the stations' antennas.
        """
        self._unpacked: dict[Reservations, tl.Rows] = {}

    def exhausted_share(
        self, job: Job, start_s: float, own: list[Reservations], others: list[Reservations]
    ) -> Share | None:
        """Return the `Share` of a resource that `job` needs and of which its analyst already holds too much, or None.

        `own` has the reservations of that analyst's jobs, and `others` those of all other jobs.
        """
        if not own:
            return None
        self._unpacked = {reservations: self._unpack(reservations) for reservations in own + others}
        rows = np.concatenate([self._unpacked[reservations] for reservations in own + others])
        is_own = np.arange(len(rows)) < sum(len(self._unpacked[reservations]) for reservations in own)
        return next((share for share in self._shares(job, start_s, rows, is_own) if share.is_used_up), None)

    def _shares(self, job: Job, start_s: float, rows: tl.Rows, is_own: NDArray[np.bool_]) -> Iterator[Share]:
        def share(resource: str, capacity_s: float, used_s: Floats, is_own: NDArray[np.bool_]) -> Share:
            capacity_s = max(capacity_s, 1)
            return Share(resource, used_s[is_own].sum() / capacity_s, max(0, 1 - used_s.sum() / capacity_s))

        end_s, purpose = start_s + SPAN_S, rows[:, tl.PURPOSE]
        used_s, is_downlink = (
            _overlap_s(rows, start_s, end_s),
            np.isin(rows[:, tl.RESOURCE], self._ground_radios),
        )
        for resource, units, is_use in (
            ("the fleet's processor time", self._processors, purpose == tl.COMPUTE),
            ("the fleet's crosslink time", self._terminals, (purpose == tl.TRANSMIT) & ~is_downlink),
            ("the ground stations' antenna time", self._antennas, is_downlink),
        ):
            yield share(resource, units * SPAN_S, used_s * is_use, is_own)

        is_capture = purpose == tl.CAPTURE
        if not used_s[is_capture & is_own].any():
            return
        captures = rows[is_capture, None]
        satellite = self._ledger.resources.node[captures[..., tl.RESOURCE]]
        places = {(s.lat // PLACE_DEG, s.lon // PLACE_DEG): s for s in job.steps if s.op == CAPTURE}
        for windows in self._sky.access_windows_of(list(places.values())[:MAX_PLACES], start_s, end_s):
            used_s = _overlap_s(captures, windows.start_s, windows.end_s) * (satellite == windows.satellite)
            capacity_s = (windows.end_s - windows.start_s).sum()
            yield share("the camera time over this job's targets", capacity_s, used_s, is_own[is_capture])

    def _unpack(self, reservations: Reservations) -> tl.Rows:
        """Return a job's reservations of cameras, processors and transmitters, which are the exclusive ones."""
        if (rows := self._unpacked.get(reservations)) is None:
            rows = self._ledger.unpack(reservations)
            rows = rows[rows[:, tl.RESOURCE] < self._ledger.resources.exclusive_count]
        return rows


def _overlap_s(rows: tl.Rows, start_s: float | Floats, end_s: float | Floats) -> Floats:
    overlap_s = np.minimum(rows[..., tl.END], end_s) - np.maximum(rows[..., tl.START], start_s)
    return np.asarray(np.maximum(overlap_s, 0))
