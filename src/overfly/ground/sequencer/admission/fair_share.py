"""Decides whether an analyst has reserved their fair share of the fleet.

An admitted job is never pushed aside, so room for the next analyst has to be kept before they ask. The rule is the
dynamic threshold of Choudhury and Hahne (1998), which solves the same problem for a network switch's buffer: an analyst
may reserve more of a resource only while they hold less than a fixed fraction of what is still free. So the limit is
high in an idle fleet and falls as it fills, analysts who all ask for more get equal shares, and some is always left.

Only work that is still ahead counts, so the rule limits an analyst's backlog and not how much they get in a day.
"""

from collections.abc import Iterator
from typing import NamedTuple

from overfly.ground.sequencer.admission.usage import ANTENNAS, CROSSLINKS, PROCESSORS, Usage, Use
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, Job
from overfly.model.jobs.places import place_of
from overfly.orbits.sky import Sky

FRACTION_OF_FREE = 0.25
"""An analyst may reserve more of a resource only while they hold at most this fraction of what is still free.

So a lone analyst may reserve a fifth of it, and each of n analysts 1/(4 + n).
"""
SPAN_S = 3 * 3600
"""Shares are measured over this long from a job's start, whatever its deadline."""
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
    def __init__(self, fleet: Fleet, usage: Usage, sky: Sky) -> None:
        self._sky, self._usage = sky, usage
        nodes, count = list(fleet.capabilities.values()), len(fleet.satellites)
        self._storage_mb = sum(node.storage_mb for node in nodes[:count])
        self._pools = (
            ("the fleet's processor time", PROCESSORS, sum(node.processors for node in nodes[:count])),
            ("the fleet's crosslink time", CROSSLINKS, sum(node.terminals for node in nodes[:count])),
            ("the ground stations' antenna time", ANTENNAS, sum(node.antennas for node in nodes[count:])),
        )

    def exhausted_share(self, owner: str, job: Job, start_s: float) -> Share | None:
        """Return the `Share` of a resource that `job` needs and of which `owner` already holds too much, or None."""
        shares = self._shares(owner, job, start_s) if self._usage.has_reserved(owner) else ()
        return next((share for share in shares if share.is_used_up), None)

    def has_storage_for(self, owner: str) -> bool:
        """Return whether the data of the owner's jobs is no more than would be free if every job had all of its own."""
        return self._usage.data_mb[owner] <= max(0, self._storage_mb - self._usage.all_data_mb)

    def _shares(self, owner: str, job: Job, start_s: float) -> Iterator[Share]:
        for resource, pool, units in self._pools:
            yield _share(resource, units * SPAN_S, self._usage.of_pool(owner, pool, start_s, SPAN_S))
        places = {place_of(s.lat, s.lon): s for s in job.steps if s.op == CAPTURE}
        for found in self._sky.access_windows_of(
            list(places.values())[:MAX_PLACES], start_s, start_s + SPAN_S
        ):
            windows = zip(found.satellite.tolist(), found.start_s.tolist(), found.end_s.tolist(), strict=True)
            capacity_s = float((found.end_s - found.start_s).sum())
            yield _share(
                "the camera time over this job's targets", capacity_s, self._usage.of_cameras(owner, windows)
            )


def _share(resource: str, capacity_s: float, use: Use) -> Share:
    capacity_s = max(capacity_s, 1)
    return Share(resource, use.own_s / capacity_s, max(0, 1 - use.all_s / capacity_s))
