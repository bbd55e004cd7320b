"""The scrubber: a control site's background check and repair of the products that belong at it.

A product belongs at the first two product sites that are up, in an order that is hashed from its job's key.
Where lines are limited, the sites to which it was delivered come first, so that it need not move. Each
control site verifies the products that belong at it, and fetches those that it lacks. So a lost copy is replaced
without any list of copies to maintain.

The work of a routine round does not grow with history. It reads the products of the jobs that are still in the
records, and those of the next few thousand jobs in the archive. The whole archive is checked only when a product
site joins or leaves, since products then belong elsewhere, and that check reads no product that is in its place.

A product that no reachable site has is *missing*. Its first site reports it once, and asks for it again only in the
next round that would have checked it anyway.

A site *has its share* once a round has found the whole archive here, and every product that belongs here, with the
same product sites up as are now. Until then, losing another disk may lose a product. A product that is lost for good is
not waited for.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec import Struct

from overfly.ground.network.membership import SILENT_WALL_S, Membership, product_sites_in_order
from overfly.ground.network.messages import Alarm
from overfly.ground.products.store import Absence, ProductStore
from overfly.ground.records.archive import Archive
from overfly.ground.records.schema import HEAD, JOB, decode_record, head_of, read_all
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.job import Delivery, JobRecord
from overfly.model.ports import SiteHost, next_turn, sleep

ROUND_S = 2 * 3600
MIN_GAP_WALL_S = 10
ARCHIVED_JOBS_READ = 4096
"""A routine round verifies the products of this many archived jobs, rounded up to a whole segment."""
YIELD_WALL_S = 0.005
"""The pause between two segments, which lets ground control use the event loop."""
JOBS_PER_TURN = 100
"""A round checks this many of the jobs in the records before it lets other work run."""
MAX_NAMED_JOBS = 200
"""The most jobs that one alarm names. Losing two disks can lose a tenth of all products, which is too many to list."""


class RepairProgress(Struct, frozen=True):
    """How far a site has come in getting its share of the archive and of the products."""

    jobs_to_check: int
    """The jobs in the records that the present round has yet to look at."""
    segments_to_fetch: int
    segments_to_check: int
    """The segments of the archive whose jobs the round has yet to look at, or must look at again."""
    products_fetched: int
    """The products that this site lacked and has fetched, since it started."""
    products_out_of_reach: int
    """The products of which this site should keep a copy, and which only sites that are down can have."""


@dataclass(eq=False)
class Scrubber:
    _host: SiteHost
    _fleet: Fleet
    _membership: Membership
    _products: ProductStore
    _archive: Archive
    _report: Callable[[Alarm], None]
    missing: dict[str, Absence] = field(default_factory=dict)
    short_of_a_copy: set[str] = field(default_factory=set)
    """The jobs whose product lacked a copy when this site last checked it, and could not be given one."""
    incomplete_segments: set[int] = field(default_factory=set)
    """The segments that have yet to be checked, or that have a product that could not be repaired."""
    _counted: int = 0
    """How many segments have been queued for checking since a product site last joined or left."""
    _read: int = 0
    """The number of the last archive segment whose products were verified against their checksums."""
    _live_sites: dict[str, float] = field(default_factory=dict)
    """The product sites that were up when the latest round began."""
    _woke_s: float = -math.inf
    """When this site had last woken from a pause, as of the latest round."""
    _reported: set[tuple[str, str]] = field(default_factory=set)
    _is_complete: bool = False
    """Whether a round has run to its end since products were last lost or came to belong elsewhere."""
    _out_of_reach: set[str] = field(default_factory=set)
    _jobs_to_check: int = 0
    _segments: int = 0
    """How many segments the archive had in the latest round."""
    _fetched: int = 0

    @property
    def has_share(self) -> bool:
        """Whether this site is known to hold the whole archive, and all the products that belong at it."""
        return self._is_complete and not (
            self._sites_have_changed() or self._products.has_lost_one or self._out_of_reach
        )

    def progress(self) -> RepairProgress:
        return RepairProgress(
            self._jobs_to_check,
            max(0, self._segments - self._archive.count),
            len(self.incomplete_segments),
            self._fetched,
            len(self._out_of_reach),
        )

    async def work(self) -> None:
        host = self._host
        due_s, changed = 0.0, False
        while True:
            await sleep(host, SILENT_WALL_S * host.speed)
            changed |= self._sites_have_changed()
            self._live_sites, self._woke_s = self._membership.live_product_sites(), self._membership.woke_s
            if changed or self._products.has_lost_one:
                self._counted, self._products.has_lost_one, due_s = 0, False, -math.inf
                self._is_complete = False
            if host.now() >= due_s and await self._can_read_records():
                # A product that was being delivered as a site left is not in the records yet, so check again soon.
                is_complete = await self._round()
                self._is_complete |= is_complete
                settled, changed = is_complete and not changed, False
                gap_s = MIN_GAP_WALL_S * host.speed
                due_s = host.now() + (max(gap_s, ROUND_S) if settled else gap_s)
                self._report_missing()

    def _sites_have_changed(self) -> bool:
        """Return whether a product site has joined or left since the latest round began.

        This site counts as one if it was paused, since products that were delivered meanwhile went elsewhere.
        """
        membership = self._membership
        return membership.live_product_sites() != self._live_sites or membership.woke_s != self._woke_s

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
            entries = [entry async for entry in read_all(self._host.records, JOB)]
            count = self._segments = head_of(await self._host.records.get(HEAD)).count
            self.incomplete_segments.update(range(self._counted + 1, count + 1))
            self._counted, self._jobs_to_check = count, len(entries)
            for entry in entries:
                complete &= await self._secure([decode_record(entry.value)], reading=True)
                self._jobs_to_check -= 1
                if self._jobs_to_check % JOBS_PER_TURN == 0:
                    await next_turn(self._host)
            await self._archive.catch_up(count)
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
        name, product_sites, secured = (
            self._host.name,
            self._membership.product_sites(key, delivery.sites)[:2],
            True,
        )
        was_here = self._products.has(key)
        if name in product_sites and (reading or not was_here):
            secured = await self._products.ensure_copy(key, delivery)
        self._fetched += not was_here and self._products.has(key)
        if secured and len(product_sites) == 2:
            self.short_of_a_copy.discard(key)
        else:
            self.short_of_a_copy.add(key)
        absence = None if secured else await self._products.absence(key, delivery)
        if absence is not None and product_sites[0] == name:
            self.missing[key] = absence
        else:
            self.missing.pop(key, None)
        # A site that only stands in for both of a product's usual sites has lost nothing, and need not wait for them.
        if absence is not None and absence.unreachable and name in self._usual_sites(key, delivery):
            self._out_of_reach.add(key)
        else:
            self._out_of_reach.discard(key)
        # Stop retrying only if the unreachable sites were already down when the round began. Their return then starts a
        # new round.
        is_done = secured or (absence is not None and self._live_sites.keys().isdisjoint(absence.unreachable))
        self._is_complete &= is_done
        return is_done

    def _usual_sites(self, key: str, delivery: Delivery) -> list[str]:
        """Return the two sites at which the product of job `key` belongs while all are up."""
        return product_sites_in_order(key, self._fleet.sites, self._fleet.sites, delivery.sites)[:2]
