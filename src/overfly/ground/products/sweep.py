"""Reads every product and every segment of the archive on a site's disk, over and over, to find the bad ones.

Until a bad copy is found, its product is on one disk. So a sweep leaves nothing for a later one, and pauses only to
leave the loop and the disk to other work, after each megabyte, batch of products or segment. A site that restarts
goes on from about where it was.
"""

from contextlib import suppress
from itertools import islice

from overfly.ground.products.parts import parts_of
from overfly.ground.products.store import ProductStore
from overfly.ground.records.archive import Archive
from overfly.model.errors import Unavailable
from overfly.model.ports import PRODUCTS, Host, sleep
from overfly.model.timeouts import REST_WALL_S

SWEEP_S = 2 * 3600
"""A sweep begins this long after the one before it began, or when that has ended."""
_BATCH = 16
_PAUSES_AFTER_A_BAD_READ = 50
"""Without them, a device that fails every read for a minute would raise an alarm for every product."""
_PLACE = "place of the sweep"


async def sweep_for_ever(host: Host, products: ProductStore, archive: Archive) -> None:
    due_s = host.now()
    while True:
        await sleep(host, max(due_s - host.now(), REST_WALL_S * host.speed))
        due_s = host.now() + SWEEP_S
        await _read_products(host, products)
        for number in range(1, archive.count + 1):
            await sleep(host, REST_WALL_S * host.speed)
            with suppress(Unavailable):
                await archive.segment(number)


async def _read_products(host: Host, products: ProductStore) -> None:
    disk, pause_s = host.disk, REST_WALL_S * host.speed
    after = (disk.label(_PLACE, _PLACE) or b"").decode()
    while keys := [key for key, _ in islice(disk.labels(PRODUCTS, after), _BATCH)]:
        for key in keys:
            if (delivery := products.shelf.entry(key)) is not None:
                for index in parts_of(delivery):
                    data = products.shelf.read(key, delivery, index)
                    pauses = _PAUSES_AFTER_A_BAD_READ if data is None else max(len(data) / 1e6, 1 / _BATCH)
                    await sleep(host, pauses * pause_s)
        after = keys[-1]
        if len(keys) == _BATCH:
            disk.put(_PLACE, _PLACE, after.encode(), b"")
    disk.delete(_PLACE, _PLACE)
