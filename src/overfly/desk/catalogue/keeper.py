"""Keeps a site's index of products up to date with the stream of changes.

- A search waits until the index has every change from before it began, so it misses no product.
- A product's item comes from a site that holds it. If none can read it just now, it is listed as a *sketch*, with the
  place and time that its delivery gives, and is completed later.
- So is a product whose item has an error. No product keeps another out of the index.
"""

import asyncio
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from overfly.aio.waiting import in_time
from overfly.desk.catalogue.index import INDEX_ERRORS, Index, Item, Listing, Search, facts_of, is_damage
from overfly.desk.desk import Desk
from overfly.desk.failures import OnBug, contained
from overfly.ground.records.captures import with_inputs
from overfly.imaging.camera import Framed
from overfly.imaging.change_bands import VEGETATION_CHANGE
from overfly.imaging.footprints import footprint
from overfly.imaging.raster import NEAR_INFRARED, NO_INFRARED
from overfly.model.errors import InputError, Unavailable
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import MOSAIC, Job, JobRecord
from overfly.model.timeouts import CALL_WALL_S, HUNG_WALL_S, SILENT_WALL_S, STUCK_WALL_S
from overfly.orders.geojson import bbox_of
from overfly.orders.recipes import collection_of, makers_of

_RECIPE_BY_BAND = {NEAR_INFRARED: MOSAIC, NO_INFRARED: MOSAIC, VEGETATION_CHANGE: "change"}
T = TypeVar("T")
OTHER = "other"
"""The collection of the products that no recipe of the fleet's makes."""
_READ_AT_ONCE = 4
_ANYWHERE: Item = {
    "type": "Polygon",
    "coordinates": [[[-180, -90], [180, -90], [180, 90], [-180, 90], [-180, -90]]],
}


class CatalogueKeeper:
    def __init__(self, desk: Desk, folder: Path, on_bug: OnBug) -> None:
        self._desk, self._ground, self._folder, self._on_bug = desk, desk.ground, folder, on_bug
        self._thread = ThreadPoolExecutor(1)
        self._index: Index | None = None
        self._reading = asyncio.Semaphore(_READ_AT_ONCE)
        self._is_wanted = asyncio.Event()
        self._caught_up: asyncio.Future[Index | None] = asyncio.Future()
        """Has the index once the next round to begin has ended, or None if that failed."""

    async def search(self, search: Search, limit: int) -> list[Item]:
        self._is_wanted.set()
        done, _ = await asyncio.wait([self._caught_up], timeout=STUCK_WALL_S)
        if not done or (index := done.pop().result()) is None:
            raise Unavailable("this site's catalogue is catching up; ask again, here or at another site")
        return await self._in_thread(partial(index.search, search, limit))

    async def follow(self) -> None:
        """Catch up in rounds, for ever. A search starts the next round at once."""
        while True:
            caught_up, self._caught_up, index = self._caught_up, asyncio.Future(), None
            self._is_wanted.clear()
            with suppress(Unavailable), contained(self._on_bug, "one round of the catalogue"):
                index = await self._catch_up()
            caught_up.set_result(index)
            with suppress(TimeoutError):
                await in_time(self._is_wanted.wait(), SILENT_WALL_S)

    async def complete_sketches(self) -> None:
        if (index := self._index) is not None:
            for key in await self._in_thread(index.sketches):
                record = await self._ground.status(key)
                if record and (listing := await self._listing(record, HUNG_WALL_S)) and not listing.is_sketch:
                    await self._in_thread(partial(index.complete, key, listing))
                else:
                    await asyncio.sleep(STUCK_WALL_S)

    async def _catch_up(self) -> Index:
        while True:
            index, books = self._index, self._desk.books
            batch, _ = await asyncio.gather(
                self._ground.changes(index.cursor if index else None), books.refresh()
            )
            source = f"{self._desk.tokens.derived_key('catalogue').hex()[:16]} {books.era}"
            if index is None or index.source != source:
                self._index = await self._in_thread(partial(Index, self._folder, source))
                continue
            ended = {change.job.key: change.job for change in batch.changes if change.job.ended}
            delivered = [key for key, job in ended.items() if job.delivery and not job.removed]
            listings = await asyncio.gather(*(self._listing(ended[key], CALL_WALL_S) for key in delivered))
            news = dict.fromkeys(ended) | dict(zip(delivered, listings, strict=True))
            await self._in_thread(partial(index.update, news, batch.cursor))
            await self._in_thread(partial(index.expire, batch.expired_before_s, batch.spared))
            if not batch.more:
                return index

    async def _in_thread(self, work: Callable[[], T]) -> T:
        """Use the index. After an error the next round opens it again, or builds it again if it is damaged."""

        def guarded() -> T:
            try:
                return work()
            except INDEX_ERRORS as error:
                index, self._index = self._index, None
                if index and is_damage(error):
                    index.discard()
                raise Unavailable(f"this site cannot read its catalogue ({error}); ask another") from None

        return await asyncio.get_running_loop().run_in_executor(self._thread, guarded)

    async def _listing(self, record: JobRecord, patience_wall_s: float) -> Listing | None:
        """Return what the index is to have of a delivered job. One that outlasted a loss has no history."""
        key = record.key
        async with self._reading:
            with contained(self._on_bug, f"the job {key!r}"):
                history = await self._ground.history(key)
                if record.removed or (history and (history.record.removed or history.is_thinned)):
                    return None
                passed_on = await self._passed_on(history.job) if history else None
                with (
                    suppress(Unavailable),
                    contained(self._on_bug, f"the product of {key!r}"),
                    suppress(TimeoutError),
                ):
                    item = await in_time(self._ground.item(key), patience_wall_s)
                    item = item or await self._sketch(record, history)
                    return self._checked(record, history, passed_on, item, is_sketch=False)
                item = await self._sketch(record, history)
                return self._checked(record, history, passed_on, item, is_sketch=True)
        return None

    async def _passed_on(self, job: Job) -> set[str] | None:
        """Return the recipes of the products that a job puts together, or None if one's history is gone."""
        recipes, keys, seen = set[str](), makers_of(job)[1], set[str]()
        while keys := keys - seen:
            seen.add(key := keys.pop())
            if (history := await self._ground.history(key)) is None or history.is_thinned:
                return None
            own, further = makers_of(history.job)
            recipes, keys = recipes | own, keys | further
        return recipes

    def _checked(
        self,
        record: JobRecord,
        history: JobHistory | None,
        passed_on: set[str] | None,
        item: Item,
        *,
        is_sketch: bool,
    ) -> Listing:
        recipes = _by_bands(item) if passed_on is None else passed_on
        recipe = collection_of(history.job, self._ground.fleet.resolution_m, recipes) if history else None
        item = item | {"collection": recipe or OTHER}
        listing = Listing(record.owner, item, is_sketch, record.ended_s or 0)
        facts_of(listing)  # Within the index, its error would undo the whole batch.
        return listing

    async def _captures(self, record: JobRecord, history: JobHistory | None) -> list[tuple[Framed, float]]:
        """Return the ground and the times of a product's captures, or nothing unless all of them can be told."""
        if record.delivery and record.delivery.captures:
            return [(it, it.time_s) for it in record.delivery.captures]
        try:
            planned = await with_inputs(history, self._ground.history) if history else None
        except InputError:
            return []
        tasks = ((planned.job.step[task.step], task) for task in planned.tasks) if planned else ()
        return [(step, at_s) for step, task in tasks for at_s in (task.start_s, task.end_s)]

    async def _sketch(self, record: JobRecord, history: JobHistory | None) -> Item:
        """If its captures are lost, it is of anywhere and any time until its delivery, so that no search misses it."""
        captures = await self._captures(record, history)
        times_s = [time_s for _, time_s in captures] or [0, record.ended_s or 0]
        start, end = (
            f"{self._ground.fleet.date_of(time_s):%Y-%m-%dT%H:%M:%SZ}"
            for time_s in (min(times_s), math.ceil(max(times_s)))
        )
        geometry = footprint([ground for ground, _ in captures]) if captures else _ANYWHERE
        return {
            "type": "Feature",
            "stac_version": "1.1.0",
            "id": record.key,
            "bbox": bbox_of(msgspec.json.encode(geometry).decode()),
            "geometry": geometry,
            "properties": {"datetime": start, "start_datetime": start, "end_datetime": end},
            "assets": {"product": {"roles": ["data"]}},
        }


def _by_bands(item: Item) -> set[str]:
    """Return the recipe of a picture as its fourth band names it. That cannot tell which plug-in has made one."""
    bands = [band["name"] for band in item.get("assets", {}).get("product", {}).get("bands", ())]
    return {_RECIPE_BY_BAND.get("".join(bands[3:4]), OTHER)}
