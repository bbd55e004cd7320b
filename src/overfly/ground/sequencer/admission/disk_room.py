"""Keeps new jobs off the stations whose disks have no room for them, and refuses them once too few sites have any.

Each station's heartbeat tells what its own account has to spare: see `dtn/disk_account.py`. The open jobs are set
against that, and so are those that are being planned. The leader's heartbeat tells the sites what those need soon.
"""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import NamedTuple

from overfly.ground.network.membership import Membership
from overfly.ground.sequencer.admission.limits import OverLimit
from overfly.ground.sequencer.admission.usage import Usage
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.job_format import output_sizes_mb
from overfly.model.messaging.real_sizes import output_bytes, product_bytes

_HUGE_BYTES = 100_000_000
_SOON_S = 6 * 3600
"""No copy waits for data that is further off. If it takes that room, `full_disks` tells operators in time."""


class _Need(NamedTuple):
    product_bytes: int = 0
    station_bytes: int = 0
    """The most that a plan may bring to one station. Where stations process, that is every output."""


class DiskRoom:
    def __init__(self, fleet: Fleet, membership: Membership, usage: Usage) -> None:
        self._fleet, self._membership, self._usage = fleet, membership, usage
        self._latest = self._planning = _Need()
        self._held: set[str] = set()

    def check(self, job: Job) -> _Need:
        """Raise `OverLimit` if too few sites have room for a job."""
        self._latest = need = self._need_of(job)
        if full := self._stopping(need):
            raise OverLimit(
                "disk",
                f"the disk of {', '.join(full)} has no room for this job's data. Submit the job again once jobs under "
                "way have ended, products have been deleted or have expired, or an operator has enlarged that disk",
            )
        return need

    @contextmanager
    def held_for(self, job: Job) -> Iterator[None]:
        """Hold room for a job while it is planned, or raise `OverLimit`."""
        self._hold(need := self.check(job), 1)
        self._held.add(job.key)
        try:
            yield
        finally:
            self._hold(need, -1)
            self._held.discard(job.key)

    def to_avoid(self, job: Job) -> frozenset[str]:
        """Return the stations that the job's first plan must not use."""
        more_bytes = 0 if job.key in self._held else self._need_of(job).station_bytes
        return self._without_room(self._membership.spare_for_jobs_bytes(), more_bytes)

    def _without_room(self, spare: Mapping[str, float], more_bytes: int) -> frozenset[str]:
        """Return the stations that have no room for the jobs that are being planned, and for `more_bytes` besides."""
        more_bytes, planned = more_bytes + self._planning.station_bytes, self._usage.station_bytes
        return frozenset(name for name, left in spare.items() if left <= planned.get(name, 0) + more_bytes)

    def full_disks(self) -> tuple[str, ...]:
        """Return the sites for which a job like the latest would be refused, unless only because that was huge."""
        return self._stopping(_Need(*(min(size, _HUGE_BYTES) for size in self._latest)))

    def promised_bytes(self, now_s: float) -> dict[str, float]:
        """Return how much of each site's disk is kept from copies, for the jobs whose data comes soon.

        A site keeps room for what plans bring to it, and for all the products unless it is excused.
        """
        soon, planning = self._usage.coming_by(now_s + _SOON_S), self._planning
        coming_bytes = soon.product_bytes + planning.product_bytes
        excused = self._excused(coming_bytes)
        promised = {
            site: max(
                0 if site in excused else coming_bytes, soon.station_bytes[site] + planning.station_bytes
            )
            for site in self._fleet.sites
        }
        return {site: size_bytes for site, size_bytes in promised.items() if size_bytes}

    def _excused(self, coming_bytes: float) -> set[str]:
        """Return the sites at which a copy waits, and whose room the coming products can do without.

        The products need only as many sites as they have copies: those that have room for all of them, or the most.
        No site is excused in advance, since it would begin on a lost site's copies before it heard that it is needed.
        """
        spare, for_jobs = self._membership.spare_bytes(), self._membership.spare_for_jobs_bytes()
        sites = [site for site in self._fleet.sites if site in spare]
        sites.sort(key=lambda site: (min(spare[site], coming_bytes), for_jobs[site]), reverse=True)
        return {site for site in sites[self._membership.copies :] if for_jobs[site] < spare[site]}

    def _stopping(self, need: _Need) -> tuple[str, ...]:
        """Return the sites that have no room for a job, if the others are too few to keep its product.

        Any one site may have to keep all the products that are coming, since the others may be down by then.
        """
        every = self._membership.spare_for_jobs_bytes()
        spare = {site: every[site] for site in self._fleet.sites if site in every}
        avoided = self._without_room(spare, need.station_bytes)
        coming_bytes = self._usage.product_bytes + self._planning.product_bytes + need.product_bytes
        full = tuple(site for site in spare if site in avoided or spare[site] <= coming_bytes)
        return full if len(spare) - len(full) < self._membership.copies else ()

    def _hold(self, need: _Need, sign: int) -> None:
        self._planning = _Need(*(held + sign * more for held, more in zip(self._planning, need, strict=True)))

    def _need_of(self, job: Job) -> _Need:
        fleet, sizes_mb = self._fleet, output_sizes_mb(job, self._fleet)
        others_mb = sum(sizes_mb[step.id] for step in job.steps[:-1] if step.id != job.product)
        size = product_bytes(fleet.settings, sizes_mb[job.product], job.step[job.product].op)
        return _Need(size, size + output_bytes(fleet.settings, others_mb if fleet.working_stations else 0))
