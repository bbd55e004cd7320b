"""What one site knows of the products in the object store, for a fleet that keeps them there.

The store is one more holder of a product, which all sites share. A product is delivered to disks as ever, and stays on
them until the store has given back the same bytes. So an outage of the store delays no job.

A site that has held a product against its record's checksum keeps a *receipt*, with a checksum for each part, and gives
out only parts that match it. A product that was in the store, and is no longer, is *doubted* until it is found again.

A product may still be in a store that the fleet used earlier: see `known_stores.py`.

The store has a product, lacks it, or does not say. In the last case a call raises `Unavailable`, and nothing follows.
"""

import hashlib
import math
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from overfly.ground.products.bin import Bin
from overfly.ground.products.known_stores import KnownStores
from overfly.ground.products.objects import NO_OWNER, name_of, read_whole
from overfly.ground.products.parts import is_same, parts_of
from overfly.ground.products.tenancy import FOLDERS
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.receipt import RECEIPTS, Receipt
from overfly.model.ports import Host, ObjectStore
from overfly.model.timeouts import ROUND_WALL_S

_DOUBTED = "doubted in the object store"
_MAX_UNANSWERED = 64


def owners_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> list[str]:
    """Return the owner of the objects of a disk's fleet, if it has any. `labels` lists a bucket."""
    return [owner for owner, _ in labels(FOLDERS)]


@dataclass(eq=False)
class Uploads:
    _host: Host
    _stores: KnownStores
    _is_removed: Callable[[str, Delivery], bool]
    _on_doubt: Callable[[], None]
    unanswered: dict[str, tuple[Delivery, float]] = field(default_factory=dict)
    """Some products of which the store did not say anything when it was last asked, and when that was."""
    verified_bytes: int = 0
    """How much this site has read from the store in order to verify it."""
    may_have_some_elsewhere: bool = True
    """Set whenever a receipt may name another store than this site's own."""
    _reading: dict[tuple[str, str], Future[bytes | None]] = field(default_factory=dict)
    _finding: dict[tuple[str, str], Future[bool]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._disk, self.store = self._host.disk, self._stores.own
        self.bin = Bin(self._disk, self.store)

    def has_receipt(self, key: str, delivery: Delivery) -> bool:
        return self._receipt(key, delivery) is not None

    def doubted(self) -> list[str]:
        return [key for key, _ in self._disk.labels(_DOUBTED)]

    def has_just_failed(self, key: str) -> bool:
        """Return whether a call about a product has failed a moment ago, so that another would only wait as long."""
        _, failed_s = self.unanswered.get(key, (None, -math.inf))
        return self._host.now() < failed_s + ROUND_WALL_S * self._host.speed

    async def find(self, key: str, delivery: Delivery) -> bool:
        """Read all of a product, and return whether the store has it.

        Concurrent calls share one reading. But one that began before this call may have missed an upload.
        """
        if (earlier := self._finding.get(name := (key, delivery.sha256))) is not None and await earlier:
            return True
        if (found := self._finding.get(name)) is None:
            found = self._finding[name] = Future()
            spawn(self._find_for_all(key, delivery))
        return await found

    async def check(self, key: str, delivery: Delivery) -> bool:
        """As `find`, but a product is not read if its objects have the tags on its receipt.

        One whose objects have no owner, or are in another store, is copied into this fleet's folder.
        """
        receipt = self._receipt(key, delivery)
        try:
            if receipt and (receipt.owner == NO_OWNER or receipt.url != self.store.url):
                read = partial(self._read_by_receipt, key, delivery)
                if await self._stores.note_filled() and await self.put(key, delivery, read):
                    return True
            elif (
                receipt
                and receipt.tags
                and await _tags(self.store, receipt.owner, key, delivery) == receipt.tags
            ):
                return True
        except Unavailable:
            self._note_unanswered(key, delivery)
            raise
        return await self.find(key, delivery)

    async def read(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """Return one part of a product, or None if the store lacks the right bytes."""
        if (data := await self._read_by_receipt(key, delivery, index)) is not None:
            return data
        return await self._read_by_receipt(key, delivery, index) if await self.find(key, delivery) else None

    async def put(self, key: str, delivery: Delivery, read: Callable[[int], Awaitable[bytes | None]]) -> bool:
        """Make sure that this fleet's own objects give back a product. Return False if `read` lacks a part.

        So it does if the product has been removed. The upload may have overtaken the deletion, which is then repeated.
        """
        try:
            is_there = await self._put(key, delivery, read)
        except Unavailable:
            if not self._is_removed(key, delivery):
                raise
        if self._is_removed(key, delivery):
            self.delete_soon(key, delivery)
            return False
        return is_there

    async def _put(
        self, key: str, delivery: Delivery, read: Callable[[int], Awaitable[bytes | None]]
    ) -> bool:
        owner = self.store.owner
        if await self._find_at(self.store, owner, key, delivery):
            return True
        for index in parts_of(delivery):
            if self._is_removed(key, delivery) or (data := await read(index)) is None:
                return False
            await self.store.put(name_of(owner, key, delivery, index), data)
        if not await self._find_at(self.store, owner, key, delivery):
            raise Unavailable("the object store does not give back what it was given")
        return True

    def delete_soon(self, key: str, delivery: Delivery) -> None:
        self._forget(key)
        self.bin.add_soon(key, delivery)

    def _receipt(self, key: str, delivery: Delivery) -> Receipt | None:
        if (label := self._disk.label(RECEIPTS, key)) is None:
            return None
        receipt = codec.decode(label, Receipt)
        is_its_own = is_same(receipt.delivery, delivery) and receipt.delivery.era == delivery.era
        return receipt if is_its_own else None

    async def _read_by_receipt(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        if (receipt := self._receipt(key, delivery)) is None or not (store := self._stores.at(receipt.url)):
            return None
        try:
            data = await self._get_once(store, name_of(receipt.owner, key, delivery, index))
        except Unavailable:
            self._note_unanswered(key, delivery)
            raise
        return data if data is not None and _digest_of(data) == receipt.digests[index] else None

    def _get_once(self, store: ObjectStore, name: str) -> Future[bytes | None]:
        """Share a read that is under way. It outlasts a client who gives up, and that client's next try joins it."""
        if (reading := self._reading.get(place := (store.url, name))) is None:
            reading = self._reading[place] = store.get(name)
            reading.when_done(lambda: self._forget_read(place))
        return reading

    def _forget_read(self, place: tuple[str, str]) -> None:
        del self._reading[place]

    async def _find_for_all(self, key: str, delivery: Delivery) -> None:
        name = key, delivery.sha256
        was_there = self.has_receipt(key, delivery)
        try:
            is_there = await self._find_in(self.store, key, delivery) or await self._find_elsewhere(
                key, delivery
            )
        except Unavailable as error:
            self._note_unanswered(key, delivery)
            return self._finding.pop(name).fail(error)
        self.unanswered.pop(key, None)
        if was_there and not is_there and self.has_receipt(key, delivery):
            self._disk.delete(RECEIPTS, key)
            self._disk.put(_DOUBTED, key, b"", b"")
            self._disk.sync()
            self._on_doubt()
        self._finding.pop(name).resolve(is_there)

    async def _find_elsewhere(self, key: str, delivery: Delivery) -> bool:
        await self._stores.refresh()
        for store in self._stores.others:
            if await self._find_in(store, key, delivery):
                self.may_have_some_elsewhere = True
                return True
        if (receipt := self._receipt(key, delivery)) and self._stores.at(receipt.url) is None:
            raise Unavailable(
                f"the product of {key!r} was left in {receipt.url}; copy the objects from there to {self.store.url} "
                "under their names, or delete the product"
            )
        return False

    async def _find_in(self, store: ObjectStore, key: str, delivery: Delivery) -> bool:
        find_at = partial(self._find_at, store)
        return await find_at(store.owner, key, delivery) or await find_at(NO_OWNER, key, delivery)

    async def _find_at(self, store: ObjectStore, owner: str, key: str, delivery: Delivery) -> bool:
        # The tags come first, so that an object which changes meanwhile differs from its receipt.
        tags, digests = await _tags(store, owner, key, delivery), list[bytes]()

        def take(part: bytes) -> None:
            digests.append(_digest_of(part))
            self.verified_bytes += len(part)

        if not await read_whole(store, owner, key, delivery, take):
            return False
        self._forget(key)
        if not self._is_removed(key, delivery):
            receipt = Receipt(delivery, store.url, owner, tuple(digests), tags)
            self._disk.put(RECEIPTS, key, codec.encode(receipt), b"")
        return True

    def _note_unanswered(self, key: str, delivery: Delivery) -> None:
        self.unanswered[key] = delivery, self._host.now()
        if len(self.unanswered) > _MAX_UNANSWERED:
            del self.unanswered[next(iter(self.unanswered))]

    def _forget(self, key: str) -> None:
        self.unanswered.pop(key, None)
        for bucket in (RECEIPTS, _DOUBTED):
            self._disk.delete(bucket, key)


async def _tags(store: ObjectStore, owner: str, key: str, delivery: Delivery) -> tuple[str, ...]:
    """Return the tag of each part, or nothing if any has none."""
    tags = []
    for index in parts_of(delivery):
        if (tag := await store.tag(name_of(owner, key, delivery, index))) is None:
            return ()
        tags.append(tag)
    return tuple(tags)


def _digest_of(part: bytes) -> bytes:
    return hashlib.sha256(part).digest()
