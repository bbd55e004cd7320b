"""A control site's care for its share of the products.

A product belongs at the first two product sites that are up, in its job's own order of them. Each control site sees to
its own share, and fetches what it lacks. So a lost copy is made again with no list of copies to keep right. A lone
control site also sees to the share of the plain stations, which cannot read the records.

The work of a routine round does not grow with history: it reads the products of the jobs that are still in the
records, and those of the next few thousand in the archive, in turn. Only when a product site comes or goes, and every
share changes, is the whole archive gone through; and that reads no product that is in its place.

A product that no site within reach has is *missing*. Its first site says so, once, and asks for it again only in
the next round that would have looked at it anyway.
"""

import math
from collections.abc import Callable, Iterable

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
LEAST_GAP_WALL_S = 10
ARCHIVED_JOBS_READ = 4096
"""In each routine round, give or take a segment."""
BREATH_WALL_S = 0.005
"""Between two segments, so that ground control has the loop."""
MOST_NAMED = 200
"""Jobs in one finding. Two lost disks can take a tenth of all history."""


class Scrubber:
    def __init__(
        self,
        host: SiteHost,
        fleet: Fleet,
        membership: Membership,
        products: ProductStore,
        archive: Archive,
        report: Callable[[Alarm], None],
    ) -> None:
        self._host = host
        self._fleet = fleet
        self._membership = membership
        self._products = products
        self._archive = archive
        self._counted = 0
        """This many segments have been gone through since a product site last came or went."""
        self.incomplete_segments: set[int] = set()
        """Those of them in which something could not be put right."""
        self._read = 0
        """The last segment whose products were read."""
        self._report = report
        self._roster: dict[str, float] = {}
        """As it was when the latest round began."""
        self.missing: dict[str, Absence] = {}
        self._reported: set[tuple[str, str]] = set()

    async def work(self) -> None:
        host = self._host
        due_s, changed = 0.0, False
        while True:
            await sleep(host, SILENT_WALL_S * host.speed)
            checked, self._roster = self._roster, self._membership.live_product_sites()
            changed |= self._roster != checked
            if changed or self._products.has_lost_one:
                self._counted, self._products.has_lost_one, due_s = 0, False, -math.inf
            if host.now() >= due_s and await self._can_read_records():
                # A product that was being delivered as a site went is not in the records yet, so look again soon.
                settled, changed = await self._round() and not changed, False
                gap_s = LEAST_GAP_WALL_S * host.speed
                due_s = host.now() + (max(gap_s, ROUND_S) if settled else gap_s)
                self._report_missing()

    async def _can_read_records(self) -> bool:
        """A site that has just lost its disk cannot at first, and must not then wait out the gap between rounds."""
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
            about = list(absence.silent)
            self._report(Alarm(self._host.name, absence.kind, about, keys[:MOST_NAMED], self._host.now()))

    async def _round(self) -> bool:
        """False if something is left to do. The records come first, since jobs move from there to the archive."""
        complete = True
        try:
            async for entry in read_all(self._host.records, JOB):
                complete &= await self._secure([decode_record(entry.value)], reading=True)
            await self._archive.catch_up(head_of(await self._host.records.get(HEAD)).count)
            count = self._archive.count
            self.incomplete_segments.update(range(self._counted + 1, count + 1))
            self._counted = count
            for number in sorted(self.incomplete_segments, reverse=True):
                await self._go_through(number, reading=False)
            if not self.incomplete_segments:
                await self._read_on(count)
        except Unavailable:
            return False
        return complete and not self.incomplete_segments

    async def _read_on(self, count: int) -> None:
        jobs = 0
        for _ in range(count):
            self._read = self._read % count + 1
            await self._go_through(self._read, reading=True)
            jobs += len(self._archive.keys(self._read))
            if jobs >= ARCHIVED_JOBS_READ:
                break

    async def _go_through(self, number: int, *, reading: bool) -> None:
        self.incomplete_segments.add(number)
        segment = await self._archive.segment(number)
        if await self._secure((filed.record for filed in segment.jobs), reading=reading):
            self.incomplete_segments.remove(number)
        await sleep(self._host, BREATH_WALL_S * self._host.speed)

    async def _secure(self, records: Iterable[JobRecord], *, reading: bool) -> bool:
        complete = True
        for record in records:
            if record.delivery is not None:
                complete &= await self._secure_one(record.key, record.delivery, reading=reading)
        return complete

    async def _secure_one(self, key: str, delivery: Delivery, *, reading: bool) -> bool:
        """False if it is worth trying again soon."""
        name, product_sites, secured = self._host.name, self._membership.product_sites(key)[:2], True
        for product_site in product_sites:
            if product_site not in self._fleet.sites or (
                product_site == name and (reading or not self._products.has(key))
            ):
                secured &= await self._products.secure_at(product_site, key, delivery)
        absence = None if secured else await self._products.absence(key, delivery)
        if absence is not None and product_sites[0] == name:
            self.missing[key] = absence
        else:
            self.missing.pop(key, None)
        # A product site that is silent now must be one whose return will start a round.
        return secured or (absence is not None and self._roster.keys().isdisjoint(absence.silent))
