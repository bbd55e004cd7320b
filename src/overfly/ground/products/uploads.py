"""How products lie in an object store, for a fleet that keeps them there. Nothing else knows that.

The store is one more holder of a product, which all sites share. A product is delivered to disks as ever, and stays on
them until the store has given back the same bytes. So an outage of the store delays no job.

Each part is one object, whose name follows from the job's record. A site notes which products it has seen in the
store, only so that it need not ask again. Every call that waits may raise `Unavailable`.
"""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field

from overfly.ground.products.parts import parts_of
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.job import Delivery
from overfly.model.ports import Disk, ObjectStore

_UPLOADED = "uploaded products"


@dataclass(eq=False)
class Uploads:
    _store: ObjectStore
    _disk: Disk
    _under_way: dict[str, Future[None]] = field(default_factory=dict)

    def is_noted(self, key: str, delivery: Delivery) -> bool:
        return self._disk.label(_UPLOADED, key) == self._note_of(delivery)

    async def find(self, key: str, delivery: Delivery) -> bool:
        """Return whether the store gives back all of a product. An object may be there from a failed upload."""
        digest = hashlib.sha256()
        for index in parts_of(delivery):
            if (data := await self.read(key, delivery, index)) is None:
                return False
            digest.update(data)
        if digest.hexdigest() != delivery.sha256:
            return False
        self._disk.put(_UPLOADED, key, self._note_of(delivery), b"")
        return True

    def read(self, key: str, delivery: Delivery, index: int) -> Future[bytes | None]:
        return self._store.get(_name_of(key, delivery, index))

    async def put(self, key: str, delivery: Delivery, read: Callable[[int], bytes | None]) -> bool:
        """Make sure that the store gives back each part that `read` gives. Return False if that gives none."""
        ended = self._under_way[key] = Future()
        try:
            is_whole = all(
                [await self._put_part(_name_of(key, delivery, i), read(i)) for i in parts_of(delivery)]
            )
        except Unavailable:
            self._under_way.pop(key, ended).resolve(None)
            raise
        if is_whole:
            self._disk.put(_UPLOADED, key, self._note_of(delivery), b"")
        self._under_way.pop(key, ended).resolve(None)
        return is_whole

    async def _put_part(self, name: str, data: bytes | None) -> bool:
        if data is not None and await self._store.get(name) != data:
            await self._store.put(name, data)
            if await self._store.get(name) != data:
                raise Unavailable("the object store does not give back what it was given")
        return data is not None

    async def delete(self, key: str, delivery: Delivery) -> None:
        """Delete a product. Every site does, once its own upload has ended, so that none can put it back."""
        if key in self._under_way:
            await self._under_way[key]
        for index in parts_of(delivery):
            await self._store.delete(_name_of(key, delivery, index))
        self._disk.delete(_UPLOADED, key)

    def _note_of(self, delivery: Delivery) -> bytes:
        return hashlib.sha256(f"{self._store.url} {delivery.sha256}".encode()).digest()[:8]


def _name_of(key: str, delivery: Delivery, index: int) -> str:
    # Two jobs may have the same bytes, and each is deleted by itself. A key may have any characters.
    job = hashlib.sha256(f"{delivery.era}/{key}".encode()).hexdigest()[:32]
    return f"{job}-{delivery.sha256}.{index}"
