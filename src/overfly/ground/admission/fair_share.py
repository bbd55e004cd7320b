"""Whether an analyst has booked their fair share of the fleet.

An admitted job is never pushed aside, so room for the next analyst has to be kept before they ask. The rule is the
dynamic threshold of Choudhury and Hahne (1998), which shares a switch's buffer in the same position: an analyst may
book more of a resource only while they hold less than a fixed fraction of what is still free. So the limit is high
in an idle fleet and falls as it fills, analysts who all ask for more get equal shares, and some is always left.

Only work that is still ahead counts, so the rule limits an analyst's backlog and not how much they get in a day.
"""

from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleet import Fleet
from overfly.model.job import CAPTURE, Job
from overfly.model.plan import Plan
from overfly.orbits.sky import Sky

FRACTION_OF_FREE = 0.25
"""An analyst who is alone may book a fifth of a resource, and each of n may book 1/(4 + n)."""
SPAN_S = 3 * 3600
"""Shares are measured over this long from a job's start, whatever its deadline."""
PLACE_DEG = 5
"""Targets in one cell of this size are seen from much the same overflights."""
MAX_PLACES = 8
"""The cameras are checked at this many of a job's places, which bounds the leader's work."""


class Resource(IntEnum):
    CAMERAS = 0
    PROCESSORS = 1
    CROSSLINKS = 2
    ANTENNAS = 3


_WORDS = {
    Resource.CAMERAS: "the camera time over this job's targets",
    Resource.PROCESSORS: "the fleet's processor time",
    Resource.CROSSLINKS: "the fleet's crosslink time",
    Resource.ANTENNAS: "the ground stations' antenna time",
}
_USE = np.dtype([("resource", np.int8), ("node", np.int32), ("start_s", float), ("end_s", float)])
_Uses = NDArray[np.void]


class Share(NamedTuple):
    """Of one resource in one span: the fractions that an analyst holds, and that nobody does."""

    resource: Resource
    held: float
    free: float

    @property
    def is_used_up(self) -> bool:
        return self.held > FRACTION_OF_FREE * self.free

    def __str__(self) -> str:
        return (
            f"in the {SPAN_S // 3600} hours from this job's start, your jobs hold {self.held:.1%} of "
            f"{_WORDS[self.resource]}. The {self.free:.0%} that is free is kept for other analysts"
        )


class FairShare:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._sky = Sky(fleet)
        self._units = {
            Resource.PROCESSORS: len(fleet.satellites),
            Resource.CROSSLINKS: len(fleet.satellites) * fleet.crosslink.terminals,
            Resource.ANTENNAS: sum(station.antennas for station in fleet.stations),
        }
        self._known: dict[tuple[str, int], _Uses] = {}
        """What each plan uses, by job and revision."""

    def used_up(self, job: Job, start_s: float, own: list[Plan], others: list[Plan]) -> Share | None:
        """Return a share that the holder of the `own` plans has used up where and when this job would run."""
        if not own:
            return None
        self._known = {(plan.job, plan.revision): self._uses(plan) for plan in own + others}
        shares = self._shares(job, start_s, self._joined(own), self._joined(own + others))
        return next((share for share in shares if share.is_used_up), None)

    def _shares(self, job: Job, start_s: float, own: _Uses, booked: _Uses) -> Iterator[Share]:
        def share(resource: Resource, capacity_s: float, held_s: float, booked_s: float) -> Share:
            capacity_s = max(capacity_s, 1)
            return Share(resource, held_s / capacity_s, max(0, 1 - booked_s / capacity_s))

        end_s = start_s + SPAN_S
        for resource, units in self._units.items():
            used_s = (_overlap_s(u[u["resource"] == resource], start_s, end_s).sum() for u in (own, booked))
            yield share(resource, units * SPAN_S, *used_s)

        own, booked = (uses[uses["resource"] == Resource.CAMERAS] for uses in (own, booked))
        if not _overlap_s(own, start_s, end_s).any():
            return
        places = {(s.lat // PLACE_DEG, s.lon // PLACE_DEG): s for s in job.steps if s.op == CAPTURE}
        for looks in self._sky.access_windows_of(list(places.values())[:MAX_PLACES], start_s, end_s):
            used_s = (
                _overlap_s(u[:, None], looks.start_s, looks.end_s)[
                    u["node"][:, None] == looks.satellite
                ].sum()
                for u in (own, booked)
            )
            yield share(Resource.CAMERAS, (looks.end_s - looks.start_s).sum(), *used_s)

    def _joined(self, plans: Iterable[Plan]) -> _Uses:
        return np.frombuffer(b"".join(self._uses(plan).data for plan in plans), _USE)

    def _uses(self, plan: Plan) -> _Uses:
        if (known := self._known.get((plan.job, plan.revision))) is not None:
            return known
        fleet = self._fleet
        tasks = [
            (Resource.CAMERAS if t.target else Resource.PROCESSORS, fleet.index[t.node], t.start_s, t.end_s)
            for t in plan.tasks
        ]
        hops = [
            (
                Resource.ANTENNAS if fleet.is_station(hop.to) else Resource.CROSSLINKS,
                -1,
                hop.start_s,
                hop.end_s,
            )
            for transfer in plan.transfers
            for hop in transfer.route
        ]
        return np.array(tasks + hops, _USE)


def _overlap_s(
    uses: _Uses, start_s: float | NDArray[np.float64], end_s: float | NDArray[np.float64]
) -> NDArray[np.float64]:
    overlap_s = np.minimum(uses["end_s"], end_s) - np.maximum(uses["start_s"], start_s)
    return np.asarray(np.maximum(overlap_s, 0))
