"""Lets one desk read a new product's bytes, and the others take its item from the records.

The records have a few *slots* for that, so they do not grow. A desk claims a product's slot, reads the product, and
writes its item there. This only saves work: a desk that finds the slot gone to another product reads the bytes itself.
"""

import asyncio
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from overfly.aio.bridge import awaited
from overfly.desk.catalogue.index import Item
from overfly.ground.records.schema import revision_of
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.identity import JobId
from overfly.model.ports import Records
from overfly.model.timeouts import SAMPLE_WALL_S, SILENT_WALL_S

_SLOTS = 256
_MAX_BYTES = 16_000
_WAITS = round(SILENT_WALL_S / SAMPLE_WALL_S)
"""A claim that has stood through so many looks may be that of a desk which has stopped."""


class _Slot(codec.Extensible, frozen=True):
    job: JobId
    item: bytes = b""
    """The item as compressed JSON. It is empty while a desk reads the product."""


async def shared_item(
    records: Records, job: JobId, read: Callable[[], Awaitable[Item | None]]
) -> Item | None:
    """Return what `read` gives at this desk, or has given at another."""
    name, claim = f"item/{zlib.crc32(job.key.encode()) % _SLOTS}", None
    for _ in range(_WAITS):
        entry = await awaited(records.get(name))
        if entry is None or (slot := codec.decode(entry.value, _Slot)).job != job:
            if claim := await awaited(
                records.commit({name: revision_of(entry)}, {name: codec.encode(_Slot(job))}, ())
            ):
                break
        elif slot.item:
            return msgspec.json.decode(zlib.decompress(slot.item), type=Item) or None
        await asyncio.sleep(SAMPLE_WALL_S)
    item = await read()
    if claim and len(packed := zlib.compress(msgspec.json.encode(item or {}))) <= _MAX_BYTES:
        with suppress(Unavailable):
            await awaited(records.commit({name: claim}, {name: codec.encode(_Slot(job, packed))}, ()))
    return item
