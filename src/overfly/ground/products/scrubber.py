"""The scrubber: a control site's background check and repair of the products that belong at it.

A product belongs at the first two product sites that are up, in an order that is hashed from its job's key. Each
control site verifies the products that belong at it, and fetches those that it lacks. So a lost copy is replaced
without any list of copies to maintain. A fleet's only control site also does this for the plain stations, which cannot
read the records.

The work of a routine round does not grow with history. It reads the products of the jobs that are still in the
records, and those of the next few thousand jobs in the archive. The whole archive is checked only when a product
site joins or leaves, since products then belong elsewhere, and that check reads no product that is in its place.

A product that no reachable site has is *missing*. Its first site reports it once, and asks for it again only in the
next round that would have checked it anyway.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from overfly.ground.network.membership import SILENT_WALL_S, Membership
from overfly.ground.network.messages import Alarm
from overfly.ground.products.store import Absence, ProductStore
from overfly.ground.records.archive import Archive
from overfly.ground.records.schema import HEAD, JOB, decode_record, head_of, read_all
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.job import Delivery, JobRecord
from overfly.model.ports import SiteHost, sleep

ROUND_S = 2 * 3600
MIN_GAP_WALL_S = 10
ARCHIVED_JOBS_READ = 4096
"""A routine round verifies the products of this many archived jobs, rounded up to a whole segment."""
YIELD_WALL_S = 0.005
"""The pause between two segments, which lets ground control use the event loop."""
MAX_NAMED_JOBS = 200
"""The most jobs that one alarm names. Losing two disks can lose a tenth of all products, which is too many to list."""


@dataclass(eq=False)
class Scrubber:
    _host: SiteHost
    _fleet: Fleet
    _membership: Membership
    _products: ProductStore
    _archive: Archive
    _report: Callable[[Alarm], None]
    missing: dict[str, Absence] = field(default_factory=dict)
    incomplete_segments: set[int] = field(default_factory=set)
    """The segments that have yet to be checked, or that have a product that could not be repaired."""
    _counted: int = 0
    """How many segments have been queued for checking since a product site last joined or left."""
    _read: int = 0
    """The number of the last archive segment whose products were verified against their checksums."""
    _live_sites: dict[str, float] = field(default_factory=dict)
    """The product sites that were up when the latest round began."""
    _reported: set[tuple[str, str]] = field(default_factory=set)

    async def work(self) -> None:
        host = self._host
        due_s, changed = 0.0, False
        while True:
            await sleep(host, SILENT_WALL_S * host.speed)
            checked, self._live_sites = self._live_sites, self._membership.live_product_sites()
            changed |= self._live_sites != checked
            if changed or self._products.has_lost_one:
                self._counted, self._products.has_lost_one, due_s = 0, False, -math.inf
            if host.now() >= due_s and await self._can_read_records():
                # A product that was being delivered as a site left is not in the records yet, so check again soon.
                settled, changed = await self._round() and not changed, False
                gap_s = MIN_GAP_WALL_S * host.speed
                due_s = host.now() + (max(gap_s, ROUND_S) if settled else gap_s)
                self._report_missing()

    async def _can_read_records(self) -> bool:
        """Return whether the replicated records can be read.

        They may not be yet at a site with a new disk, and a round that started then would be wasted.
        """
        try:
            await self._host.records.get(HEAD)
        except Unavailable:
            return False
        return True

    def _report_missing(self) -> None:
        fresh: dict[Absence, list[str]] = {}
        for key, absence in self.missing.items():
            if (key, absence.kind) not in self._reported:
                fresh.setdefault(absence, []).append(key)
        self._reported = {(key, absence.kind) for key, absence in self.missing.items()}
        for absence, keys in fresh.items():
            about = list(absence.unreachable)
            self._report(Alarm(self._host.name, absence.kind, about, keys[:MAX_NAMED_JOBS], self._host.now()))

    async def _round(self) -> bool:
        """Run one round of checking and repairing products. Return False if some must be tried again soon.

        The records are read before the archive, so that a job that is archived during the round is not missed.
        """
        complete = True
        try:
            async for entry in read_all(self._host.records, JOB):
                complete &= await self._secure([decode_record(entry.value)], reading=True)
            await self._archive.catch_up(head_of(await self._host.records.get(HEAD)).count)
            count = self._archive.count
            self.incomplete_segments.update(range(self._counted + 1, count + 1))
            self._counted = count
            for number in sorted(self.incomplete_segments, reverse=True):
                await self._check_segment(number, reading=False)
            if not self.incomplete_segments:
                await self._verify_next_segments(count)
        except Unavailable:
            return False
        return complete and not self.incomplete_segments

    async def _verify_next_segments(self, count: int) -> None:
        jobs = 0
        for _ in range(count):
            self._read = self._read % count + 1
            await self._check_segment(self._read, reading=True)
            jobs += len(self._archive.keys(self._read))
            if jobs >= ARCHIVED_JOBS_READ:
                break

    async def _check_segment(self, number: int, *, reading: bool) -> None:
        self.incomplete_segments.add(number)
        segment = await self._archive.segment(number)
        if await self._secure((filed.record for filed in segment.jobs), reading=reading):
            self.incomplete_segments.remove(number)
        await sleep(self._host, YIELD_WALL_S * self._host.speed)

    async def _secure(self, records: Iterable[JobRecord], *, reading: bool) -> bool:
        return all(
            [await self._secure_one(r.key, r.delivery, reading=reading) for r in records if r.delivery]
        )

    async def _secure_one(self, key: str, delivery: Delivery, *, reading: bool) -> bool:
        """Check and repair the copies of one product that this site is responsible for. Return False to retry soon.

        Without `reading`, a copy that is already on this site's disk is not verified against its checksum.
        """
        name, product_sites, secured = self._host.name, self._membership.product_sites(key)[:2], True
        for site in product_sites:
            if site not in self._fleet.sites or (site == name and (reading or not self._products.has(key))):
                secured &= await self._products.secure_at(site, key, delivery)
        absence = None if secured else await self._products.absence(key, delivery)
        if absence is not None and product_sites[0] == name:
            self.missing[key] = absence
        else:
            self.missing.pop(key, None)
        # Stop retrying only if the unreachable sites were already down when the round began. Their return then starts a
        # new round.
        return secured or (absence is not None and self._live_sites.keys().isdisjoint(absence.unreachable))
