"""Reads every product and every segment of the archive on a site's disk, over and over, to find the bad ones.

Until a bad copy is found, its product is on one disk. So a sweep leaves nothing for a later one, and pauses only to
leave the loop and the disk to other work, after each megabyte, batch of products or segment. A site that restarts
goes on from about where it was.

Anything may have happened to a disk while its site was down, and bad copies seldom come alone. So a disk is *verified*
only by a whole sweep that began after the site's start and after its latest bad read. Until then sweeps do not wait.
"""

from contextlib import suppress
from itertools import islice

from overfly.ground.products.parts import entries_after, parts_of
from overfly.ground.products.store import ProductStore
from overfly.ground.records.archive import Archive
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import PRODUCTS, Host, sleep
from overfly.model.timeouts import REST_WALL_S, SILENT_WALL_S

SWEEP_S = 2 * 3600
"""A sweep begins this long after the one before it began, or when that has ended."""
_BATCH = 16
_PAUSES_AFTER_A_BAD_READ = 50
"""Without them, a device that fails every read for a minute would raise an alarm for every product."""
_PLACE = "place of the sweep"


class Sweep:
    def __init__(self, host: Host, products: ProductStore, archive: Archive) -> None:
        self._host, self._products, self._archive = host, products, archive
        self._bad_reads_before: int | None = None
        """How many reads had failed when the latest whole sweep began."""

    @property
    def has_verified_the_disk(self) -> bool:
        return self._bad_reads_before == self._bad_reads

    @property
    def _bad_reads(self) -> int:
        return self._products.bad_reads + self._archive.bad_reads

    async def work(self) -> None:
        host = self._host
        while True:
            await sleep(host, REST_WALL_S * host.speed)
            due_s, bad_reads = host.now() + SWEEP_S, self._bad_reads
            await self._read_products(after := (host.disk.label(_PLACE, _PLACE) or b"").decode())
            await self._read_segments()
            if not after:
                self._bad_reads_before = bad_reads
            while self.has_verified_the_disk and host.now() < due_s - REST_WALL_S * host.speed:
                await sleep(host, min(due_s - host.now(), SILENT_WALL_S * host.speed))

    async def discard_removed(self, informed: Future[None]) -> None:
        """Discard the removed products that came before this site knew of removals, and that its reaper had passed.

        A site takes copies while it cannot read the records, and their sender may be behind too: see `prompter.py`.
        """
        await informed
        host, after = self._host, ""
        while found := entries_after(host.disk, after, _BATCH):
            for key, delivery in found.items():
                if self._products.is_removed(key, delivery):
                    self._products.discard(key, delivery)
            after = max(found)
            await sleep(host, REST_WALL_S * host.speed)

    async def _read_products(self, after: str) -> None:
        disk, shelf, pause_s = self._host.disk, self._products.shelf, REST_WALL_S * self._host.speed
        while keys := [key for key, _ in islice(disk.labels(PRODUCTS, after), _BATCH)]:
            for key in keys:
                if (delivery := shelf.entry(key)) is not None and self._products.is_removed(key, delivery):
                    self._products.discard(key, delivery)
                elif delivery is not None:
                    for index in parts_of(delivery):
                        data = shelf.read(key, delivery, index)
                        pauses = (
                            _PAUSES_AFTER_A_BAD_READ if data is None else max(len(data) / 1e6, 1 / _BATCH)
                        )
                        await sleep(self._host, pauses * pause_s)
            after = keys[-1]
            if len(keys) == _BATCH:
                disk.put(_PLACE, _PLACE, after.encode(), b"")
        disk.delete(_PLACE, _PLACE)

    async def _read_segments(self) -> None:
        """A segment that cannot be replaced is a bad read in every sweep, until it is known to be lost."""
        host, archive = self._host, self._archive
        while not archive.has_counted:
            await sleep(host, SILENT_WALL_S * host.speed)
        for number in range(1, archive.count + 1):
            await sleep(host, REST_WALL_S * host.speed)
            bad_reads = archive.bad_reads
            with suppress(Unavailable):
                await archive.segment(number)
            if archive.bad_reads > bad_reads:
                await sleep(host, _PAUSES_AFTER_A_BAD_READ * REST_WALL_S * host.speed)
