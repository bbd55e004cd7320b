"""Moves the products on a site's disk to the object store, for a fleet that has one."""

from dataclasses import dataclass
from itertools import islice

from overfly.ground.products.store import ProductStore
from overfly.ground.products.uploads import Uploads
from overfly.ground.records.registry import Registry
from overfly.model.errors import Unavailable
from overfly.model.future import spawn
from overfly.model.job import JobRecord
from overfly.model.ports import PRODUCTS, SiteHost, next_turn, sleep
from overfly.model.timeouts import SILENT_WALL_S

_AT_ONCE = 4


@dataclass(eq=False)
class Uploader:
    _host: SiteHost
    _products: ProductStore
    _registry: Registry
    trouble: str | None = None
    """Why the latest upload has failed, if it has."""

    async def work(self) -> None:
        host = self._host
        while (uploads := self._products.uploads) is not None:
            await sleep(host, SILENT_WALL_S * host.speed)
            try:
                trouble = await self._round(uploads)
            except Unavailable:
                continue  # The records cannot be read.
            if trouble != self.trouble:
                self.trouble = trouble
                host.log("store_failing" if trouble else "store_working", reason=trouble)

    async def _round(self, uploads: Uploads) -> str | None:
        after = ""
        while keys := [key for key, _ in islice(self._host.disk.labels(PRODUCTS, after), _AT_ONCE)]:
            records = [record for record in await self._registry.records(keys) if record]
            # Two sites must still have a product when its delivery is logged.
            unlogged = await self._registry.unlogged(records)
            moves = [spawn(self._move(uploads, it)) for it in records if it.key not in unlogged]
            if troubles := [trouble for move in moves if (trouble := await move)]:
                return troubles[0]
            after = keys[-1]
            await next_turn(self._host)
        return None

    async def _move(self, uploads: Uploads, record: JobRecord) -> str | None:
        """Upload a product if it is the one on record, and release this site's copy. Return what went wrong."""
        key, delivery, products = record.key, record.delivery, self._products
        if delivery is None or record.removed or not products.shelf.has(key, delivery):
            return None

        def read(index: int) -> bytes | None:
            return None if products.is_removed(key, delivery) else products.read(key, delivery, index)

        try:
            if await uploads.put(key, delivery, read):
                products.leave_to_store(key, delivery)
        except Unavailable as error:
            return str(error)
        return None
