"""Goes through the products in the object store, over and over, to find those that it has lost or changed.

Each product is looked after by the first of its sites that is up. A sweep asks for the tag of every object, which
shows one that is gone or has been replaced. Only reading shows damage that the store has not noticed itself, and a
store may charge for every byte. So each sweep also reads the next products: `READ_MB` of them, or as many more as it
takes to read them all within `READ_ALL_S`.

A sweep also takes each product out of the bin into which a copy of this fleet has put it.
"""

from collections.abc import AsyncIterator, Awaitable
from dataclasses import dataclass
from itertools import islice

from overfly.ground.network.membership import Membership
from overfly.ground.products.sweep import SWEEP_S
from overfly.ground.products.uploads import Uploads
from overfly.ground.records.registry import Registry
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.receipt import RECEIPTS, receipted
from overfly.model.ports import Host, sleep
from overfly.model.timeouts import FROZEN_WALL_S, REST_WALL_S, SILENT_WALL_S

READ_MB = 250
READ_ALL_S = 30 * 24 * 3600
_BATCH = 16
_PLACE = "place of the sweep of the object store"


@dataclass(eq=False)
class ObjectSweep:
    _host: Host
    _membership: Membership
    _uploads: Uploads
    _registry: Registry

    async def work(self) -> None:
        host = self._host
        due_s = host.now() + FROZEN_WALL_S * host.speed  # By then this site knows which others are up.
        while True:
            await sleep(host, max(due_s - host.now(), REST_WALL_S * host.speed))
            due_s, count = host.now() + SWEEP_S, 0
            async for key, delivery in self._products_after(""):
                await self._attempt(self._uploads.check(key, delivery))
                await self._attempt(self._keep_out_of_bin(key, delivery))
                count += 1
            await self._read_some(count * SWEEP_S / READ_ALL_S)

    async def _keep_out_of_bin(self, key: str, delivery: Delivery) -> None:
        """The record is read last, so it shows the removal if the notice is this fleet's own."""
        bin = self._uploads.bin
        if (
            await bin.has(key, delivery)
            and (record := await self._registry.record(key))
            and not record.removed
        ):
            await bin.take_out(key, delivery)

    async def _read_some(self, at_least: float) -> None:
        disk, enough_bytes = self._host.disk, self._uploads.verified_bytes + READ_MB * 1e6
        place = (disk.label(_PLACE, _PLACE) or b"").decode()
        async for key, delivery in self._products_after(place):
            await self._attempt(self._uploads.find(key, delivery))
            at_least -= 1
            if self._uploads.verified_bytes >= enough_bytes and at_least <= 0:
                return disk.put(_PLACE, _PLACE, key.encode(), b"")
        disk.delete(_PLACE, _PLACE)
        if place and at_least > 0:
            await self._read_some(at_least)

    async def _products_after(self, after: str) -> AsyncIterator[tuple[str, Delivery]]:
        host = self._host
        while products := receipted(islice(host.disk.labels(RECEIPTS, after), _BATCH)):
            for key, delivery in products.items():
                if self._membership.product_sites(key, delivery.sites)[:1] == [host.name]:
                    yield key, delivery
            after = max(products)
            await sleep(host, REST_WALL_S * host.speed)

    async def _attempt(self, call: Awaitable[object]) -> None:
        try:
            await call
        except Unavailable:  # The uploader asks again, and raises the alert.
            await sleep(self._host, SILENT_WALL_S * self._host.speed)
