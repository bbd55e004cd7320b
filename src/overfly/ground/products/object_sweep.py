"""Goes through the products in the object store, over and over, to find those that it has lost or changed.

Each product is looked after by the first of its sites that is up. A sweep asks for the tag of every object, which
shows one that is gone or has been replaced. Only reading shows damage that the store has not noticed itself, and a
store may charge for every byte. So each sweep also reads the next `READ_MB` of the products.
"""

from collections.abc import AsyncIterator, Awaitable
from dataclasses import dataclass
from itertools import islice

from overfly.ground.network.membership import Membership
from overfly.ground.products.sweep import SWEEP_S
from overfly.ground.products.uploads import Uploads
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.receipt import RECEIPTS, receipted
from overfly.model.ports import Host, sleep
from overfly.model.timeouts import FROZEN_WALL_S, REST_WALL_S, SILENT_WALL_S

READ_MB = 250
_BATCH = 16
_PLACE = "place of the sweep of the object store"


@dataclass(eq=False)
class ObjectSweep:
    _host: Host
    _membership: Membership
    _uploads: Uploads

    async def work(self) -> None:
        host = self._host
        due_s = host.now() + FROZEN_WALL_S * host.speed  # By then this site knows which others are up.
        while True:
            await sleep(host, max(due_s - host.now(), REST_WALL_S * host.speed))
            due_s = host.now() + SWEEP_S
            async for key, delivery in self._products_after(""):
                await self._attempt(self._uploads.check(key, delivery))
            await self._read_some()

    async def _read_some(self) -> None:
        disk, enough_bytes = self._host.disk, self._uploads.verified_bytes + READ_MB * 1e6
        async for key, delivery in self._products_after((disk.label(_PLACE, _PLACE) or b"").decode()):
            await self._attempt(self._uploads.find(key, delivery))
            if self._uploads.verified_bytes >= enough_bytes:
                return disk.put(_PLACE, _PLACE, key.encode(), b"")
        disk.delete(_PLACE, _PLACE)

    async def _products_after(self, after: str) -> AsyncIterator[tuple[str, Delivery]]:
        host = self._host
        while products := receipted(islice(host.disk.labels(RECEIPTS, after), _BATCH)):
            for key, delivery in products.items():
                if self._membership.product_sites(key, delivery.sites)[:1] == [host.name]:
                    yield key, delivery
            after = max(products)
            await sleep(host, REST_WALL_S * host.speed)

    async def _attempt(self, call: Awaitable[bool]) -> None:
        try:
            await call
        except Unavailable:  # The uploader asks again, and raises the alert.
            await sleep(self._host, SILENT_WALL_S * self._host.speed)
