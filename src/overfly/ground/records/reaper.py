"""Gives back the room, on one site's disk, of the products and the histories that the records have removed.

The reaper walks the archive behind the tombstones and the horizon, and keeps its place on the disk that it clears. So
an old disk has an old place, and is cleared again from there. After a salvage, or in a new era, it begins anew.

It logs each removal that it finds, since the site that wrote one may have died before it could log its success.
"""

from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from overfly.ground.records.archive import Archive
from overfly.ground.records.schema import TOMBSTONE, UNLOGGED, Head, decode_record
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.events.jobs import RemovalFound
from overfly.model.future import Future, spawn
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.model.ports import DAMAGE, SiteHost, next_turn, sleep
from overfly.model.timeouts import REST_WALL_S

_PLACE = "place of the reaper"


class _Place(codec.Extensible, frozen=True):
    """How many segments the reaper is done with, in each of its three walks."""

    era: Era = FIRST_ERA
    horizon: Horizon = Horizon()
    """The latest horizon that this disk knows of."""
    tombstones: int = 0
    products: int = 0
    histories: int = 0


def horizon_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> tuple[Era, Horizon]:
    """Return the latest horizon that a disk knows of, and its era. `labels` lists a bucket."""
    place = _place_in(labels)
    return place.era, place.horizon


def _place_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> _Place:
    return next((codec.decode(label, _Place) for _, label in labels(_PLACE)), _Place())


@dataclass(eq=False)
class Reaper:
    _host: SiteHost
    _archive: Archive
    _discard_product: Callable[[str, Delivery], None]
    _head: Head = field(default_factory=Head)
    _tombstones: dict[str, JobRecord] = field(default_factory=dict)
    """Those that have been read from the records, until the archive has them."""
    _revision: int = 0
    """The tombstones up to this revision have been dealt with."""
    _done: tuple[Head, int] = field(default_factory=lambda: (Head(), 0))
    _is_working: bool = False

    def __post_init__(self) -> None:
        disk = self._host.disk
        self.informed = Future[None]()
        """Resolved once the reaper has caught up. Before that, `is_removed` may not know what the walks passed."""
        self._place = _place_in(disk.labels)
        if disk.label(DAMAGE, DAMAGE) is not None:
            self._move_to(_Place(self._place.era, self._place.horizon))

    def is_removed(self, key: str, delivery: Delivery) -> bool:
        """Return whether a product is known here to be removed. That is so before the reaper discards it."""
        record = self._tombstones.get(key) or self._archive.record(key)
        if record is None or record.delivery is None or record.delivery.sha256 != delivery.sha256:
            return False
        return self._head.horizon.shown(record).removed is not None

    def follow(self, head: Head, revision: int) -> None:
        """Catch up with `head`, and with the tombstones up to `revision`, unless that is under way."""
        if not self._is_working and (head, revision) != self._done:
            spawn(self._catch_up(head, revision))

    async def _catch_up(self, head: Head, revision: int) -> None:
        if head.era != self._head.era:
            self._tombstones, self._revision = {}, 0
        if head.horizon.products_s > self._head.horizon.products_s:
            self._host.log(RemovalFound(before_s=head.horizon.products_s))
        self._is_working, self._head = True, head
        if head.count:
            place = self._place if self._place.era == head.era else _Place(head.era)
            # The walk may have passed these by.
            for key in sorted(place.horizon.spared - head.horizon.spared):
                if (record := self._archive.record(key)) and head.horizon.has_removed(record):
                    self._discard(record)
            self._move_to(replace(place, horizon=head.horizon))
        with suppress(Unavailable):
            if revision > self._revision:
                await self._read_tombstones(revision)
            await self._walk("tombstones", head.count, self._discard_deleted)
            await self._walk("products", head.count * bool(head.horizon.products_s), self._discard_expired)
            await self._walk("histories", self._place.products * bool(head.horizon.jobs_s), self._thin)
            self._done = head, revision
            if not self.informed.done:
                self.informed.resolve(None)
        self._is_working = False

    async def _read_tombstones(self, revision: int) -> None:
        for entry in await self._host.records.changed(TOMBSTONE, self._revision):
            record = decode_record(entry.value)
            self._host.log(RemovalFound(jobs=[record.key]))
            if await self._host.records.get(UNLOGGED + record.key):
                raise Unavailable("two sites must still have a product when its delivery is logged")
            self._tombstones[record.key] = record
            self._discard(record)
            await next_turn(self._host)
        self._revision = revision

    async def _walk(self, walk: str, last: int, finish: Callable[[int], Awaitable[bool]]) -> None:
        """Go on to the segment `last`, or to the first that cannot be finished yet."""
        for number in range(getattr(self._place, walk) + 1, last + 1):
            if not await finish(number):
                return
            self._move_to(replace(self._place, **{walk: number}))
            await sleep(self._host, REST_WALL_S * self._host.speed)

    async def _discard_deleted(self, number: int) -> bool:
        for key in self._archive.summary(number).deleted:
            if self._tombstones.pop(key, None) is None:
                self._host.log(RemovalFound(jobs=[key]))
            self._discard(self._archive.record(key))
        return True

    async def _discard_expired(self, number: int) -> bool:
        records = [job.record for job in (await self._archive.segment(number)).jobs]
        for record in filter(self._head.horizon.covers_product, records):
            self._discard(record)
        return all(map(self._head.horizon.has_passed, records))

    async def _thin(self, number: int) -> bool:
        segment = await self._archive.segment(number)
        if has_expired := all(self._head.horizon.covers_job(job.record) for job in segment.jobs):
            self._archive.thin(segment)
        return has_expired

    def _discard(self, record: JobRecord | None) -> None:
        if record is not None and record.delivery is not None:
            self._discard_product(record.key, record.delivery)

    def _move_to(self, place: _Place) -> None:
        if place != self._place:
            self._place = place
            self._host.disk.put(_PLACE, _PLACE, codec.encode(place), b"")
