"""Deletes removed products from the object store, in a way that can be undone for a week.

A copy of a fleet has the same objects as its original, and may not know that it is a copy. So a removed product is
first put in the *bin*: its objects stay where they are, and a small *notice* beside them says since when they are to
go. They are deleted only when both of these hold, and either alone saves them:

1. The fleet's tenure has since been undisputed for `BIN_WALL_S` of running: see `tenancy.py`.
2. The notice is still there. Any fleet that still has the product takes it away: see `object_sweep.py`.

Every site does this for every removed product. That repeats a few cheap calls, and spares them an agreement.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import takewhile

import msgspec

from overfly.ground.products.objects import NO_OWNER, name_of, notice_of
from overfly.ground.products.parts import parts_of
from overfly.model import codec
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job import Delivery
from overfly.model.ports import Disk, ObjectStore

BIN_WALL_S = 7 * 24 * 3600
"""It is a wall time, since a trial copy may run on a fast clock while its original is stopped."""

_REMOVED = "to delete from the object store"
_BINNED = "in the bin of the object store"


class Deletion(codec.Extensible, frozen=True):
    key: str
    delivery: Delivery
    due_s: float
    """From when on the product has been in the bin, by `Tenancy.held_wall_s`."""
    url: str = ""
    """The store that has the notice."""


class _Notice(codec.Extensible, frozen=True):
    held_wall_s: float


@dataclass(eq=False)
class Bin:
    _disk: Disk
    _store: ObjectStore

    def add_soon(self, key: str, delivery: Delivery) -> None:
        row = name_of(NO_OWNER, key, delivery, 0)
        self._disk.put(_REMOVED, row, codec.encode(Deletion(key, delivery, 0)), b"")

    def to_add(self, after: str) -> Iterator[tuple[str, Deletion]]:
        """Yield each removed product that is not in the bin yet, with the name of its row, from the row `after` on."""
        return self._rows(_REMOVED, after)

    def to_delete(self, after: str, since_wall_s: float, now_wall_s: float) -> Iterator[tuple[str, Deletion]]:
        """As `to_add`, for those whose time is up, given since when the tenure has been undisputed."""
        rows = self._rows(_BINNED, after)
        return takewhile(lambda pair: max(pair[1].due_s, since_wall_s) + BIN_WALL_S <= now_wall_s, rows)

    async def add(self, row: str, deletion: Deletion, now_wall_s: float) -> None:
        if await self._notice(deletion.key, deletion.delivery) is None:
            name = notice_of(self._store.owner, deletion.key, deletion.delivery)
            await self._store.put(name, msgspec.json.encode(_Notice(now_wall_s)))
        self._file(deletion, now_wall_s)
        self._disk.delete(_REMOVED, row)

    async def delete(self, row: str, deletion: Deletion) -> None:
        key, delivery, store = deletion.key, deletion.delivery, self._store
        if deletion.url != store.url:  # The objects may have been copied to this store without the notice.
            self.add_soon(key, delivery)
        elif (notice := await self._notice(key, delivery)) and notice.held_wall_s > deletion.due_s:
            self._disk.delete(_BINNED, row)  # The notice was taken away, and another site has given it again.
            return self._file(deletion, notice.held_wall_s)
        elif notice:
            for index in parts_of(delivery):
                await store.delete(name_of(store.owner, key, delivery, index))
            await self.take_out(key, delivery)
        self._disk.delete(_BINNED, row)

    async def has(self, key: str, delivery: Delivery) -> bool:
        return await self._notice(key, delivery) is not None

    async def take_out(self, key: str, delivery: Delivery) -> None:
        await self._store.delete(notice_of(self._store.owner, key, delivery))

    async def _notice(self, key: str, delivery: Delivery) -> _Notice | None:
        data = await self._store.get(notice_of(self._store.owner, key, delivery))
        with suppress(*UNDECODABLE):
            return None if data is None else codec.decode_json(data, _Notice)
        return None

    def _file(self, deletion: Deletion, since_wall_s: float) -> None:
        key, delivery = deletion.key, deletion.delivery
        row = f"{since_wall_s:016.0f} {name_of(NO_OWNER, key, delivery, 0)}"
        self._disk.put(
            _BINNED, row, codec.encode(Deletion(key, delivery, since_wall_s, self._store.url)), b""
        )

    def _rows(self, bucket: str, after: str) -> Iterator[tuple[str, Deletion]]:
        return ((row, codec.decode(label, Deletion)) for row, label in self._disk.labels(bucket, after))
