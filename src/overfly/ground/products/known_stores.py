"""Keeps in the records which object store each site reads, and which stores have products.

Hosts take up a new fleet file one at a time, so the sites may name different stores for a while, or for good.

1. A store is *agreed* once every site has read it, and none has started on another since. Only then do products go
   there, so a site never gives up a copy that another could not get from the store.
2. A store is noted as *filled* before its first product goes there. Every site looks in all filled stores.
3. The sites bring their products from the other filled stores to the agreed one. Those stores are forgotten when the
   last site is *done* with that.

Each site also has the filled stores on its disk. So it can name them as soon as it starts, and a restore finds them
without the records.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import reduce
from itertools import islice

from msgspec.structs import asdict, replace

from overfly.ground.records.schema import STORES, revision_of
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.jobs.receipt import RECEIPTS, Receipt
from overfly.model.ports import ObjectStore, SiteHost, sleep
from overfly.model.timeouts import SILENT_WALL_S

_RECEIPTS_READ = 64
_FILLED = "filled object stores"


class StoreRecord(codec.Extensible, frozen=True):
    read_by: dict[str, str] = {}
    """For each site, the URL of the store that its fleet file names, once it has read from there."""
    filled: dict[str, dict[str, str]] = {}
    """The table of the fleet file for each filled store, by URL."""
    done: tuple[str, ...] = ()

    def with_site(self, site: str, url: str | None) -> "StoreRecord":
        if self.read_by.get(site) == url:
            return self
        others = {name: its for name, its in self.read_by.items() if name != site}
        return replace(self, read_by=others | ({site: url} if url else {}), done=())

    def with_filled(self, settings: ProductStoreSettings) -> "StoreRecord":
        return replace(self, filled=self.filled | {settings.url: asdict(settings)})

    def with_done(self, site: str, settings: ProductStoreSettings, sites: Sequence[str]) -> "StoreRecord":
        if self.sites_without(settings.url, sites):
            return self
        if set(done := tuple(sorted({*self.done, site}))) < set(sites):
            return replace(self, done=done)
        return replace(self, filled={}, done=()).with_filled(settings)

    def sites_without(self, url: str, sites: Sequence[str]) -> list[str]:
        return [site for site in sites if self.read_by.get(site) != url]


def filled_stores(records: Mapping[str, bytes]) -> list[ProductStoreSettings]:
    """Return the stores that have products."""
    tables = codec.decode(records[STORES], StoreRecord).filled.values() if STORES in records else ()
    return [ProductStoreSettings(**table) for table in tables]


def filled_stores_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> list[ProductStoreSettings]:
    """Return the stores that had products when a disk's site last read the records. `labels` lists a bucket."""
    return filled_stores(dict(labels(_FILLED)))


@dataclass(eq=False)
class KnownStores:
    _host: SiteHost
    own: ObjectStore
    """The store that this site's fleet file names."""
    _sites: Sequence[str]

    def __post_init__(self) -> None:
        self._record = reduce(
            StoreRecord.with_filled, filled_stores_in(self._host.disk.labels), StoreRecord()
        )

    @property
    def is_agreed(self) -> bool:
        """Whether this site's store was agreed when the records were last read."""
        return not self._record.sites_without(self.own.url, self._sites)

    @property
    def is_read_here(self) -> bool:
        return self._record.read_by.get(self._host.name) == self.own.url

    @property
    def others(self) -> list[ObjectStore]:
        """The other stores that were filled when the records were last read."""
        tables = (table for url, table in self._record.filled.items() if url != self.own.url)
        return [self.own.another(ProductStoreSettings(**table)) for table in tables]

    def at(self, url: str) -> ObjectStore | None:
        return self.own if url == self.own.url else next((it for it in self.others if it.url == url), None)

    async def refresh(self) -> None:
        """Read the records. If they say that this site reads another store, take that back."""
        name, url = self._host.name, self.own.url
        await self._change(lambda it: it if it.read_by.get(name) == url else it.with_site(name, None))

    async def note_read(self) -> None:
        """Note that this site has read from its store. Its receipts may be older than the record, or outlast it."""
        receipts = islice(self._host.disk.labels(RECEIPTS), _RECEIPTS_READ)
        has_products = any(codec.decode(label, Receipt).url == self.own.url for _, label in receipts)

        def noted(record: StoreRecord) -> StoreRecord:
            record = record.with_site(self._host.name, self.own.url)
            return record.with_filled(self.own.settings) if has_products else record

        await self._change(noted)

    async def note_filled(self) -> bool:
        """Prepare for products to go to this site's store, and return whether they may."""
        own = self.own
        await self._change(
            lambda it: it if it.sites_without(own.url, self._sites) else it.with_filled(own.settings)
        )
        return self.is_agreed

    async def note_done(self) -> None:
        await self._change(lambda it: it.with_done(self._host.name, self.own.settings, self._sites))

    def why_keep_others(self) -> str | None:
        urls = ", ".join(store.url for store in self.others)
        return (
            f"some products may still be only in {urls}; keep that store until this line is gone"
            if urls
            else None
        )

    def why_not_agreed(self) -> str:
        sites = ", ".join(self._record.sites_without(self.own.url, self._sites))
        return (
            f"products stay on the disks until every site has read from {self.own.url}; start {sites} with the same "
            "[overfly.product_store], and with its keys"
        )

    async def _change(self, change: Callable[[StoreRecord], StoreRecord]) -> None:
        record, disk = await _changed(self._host, change), self._host.disk
        if record.filled != self._record.filled:
            disk.put(_FILLED, STORES, codec.encode(StoreRecord(filled=record.filled)), b"")
            disk.sync()
        self._record = record


async def note_no_store(host: SiteHost) -> None:
    """Take back that a site reads a store, since its fleet file no longer names one."""
    while True:
        with suppress(Unavailable):
            await _changed(host, lambda it: it.with_site(host.name, None))
            return
        await sleep(host, SILENT_WALL_S * host.speed)


async def _changed(host: SiteHost, change: Callable[[StoreRecord], StoreRecord]) -> StoreRecord:
    while True:
        entry = await host.records.get(STORES)
        before = codec.decode(entry.value, StoreRecord) if entry else StoreRecord()
        if (after := change(before)) == before:
            return after
        if await host.records.commit({STORES: revision_of(entry)}, {STORES: codec.encode(after)}) is not None:
            return after
