"""The vault's bulky products. Each stays in the pieces that it came in, and is never read at one go.

A product is here once it has its entry on the shelf of products, and that is written after its parts. Parts
without an entry are those of a copy that was cut short, and the next copy writes over them.
"""

import hashlib
import math
from collections.abc import Callable
from functools import partial

import google_crc32c
from msgspec import msgpack

from overfly.dtn.store import Store, log_span
from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch
from overfly.ground.products.large_transfer import PIECE_WALL_S
from overfly.model.future import Future
from overfly.model.job import Delivery
from overfly.model.plan import Output
from overfly.model.ports import PARTS, PRODUCTS, Disk, Host, next_turn

SOUND_WALL_S = 60.0
"""A product that was read through this recently is taken to be intact. Whoever asks waits less than that takes."""


def output_of(key: str, delivery: Delivery) -> Output:
    return Output(key, delivery.step, delivery.attempts[delivery.step])


def _count(delivery: Delivery) -> int:
    assert delivery.parts is not None
    return delivery.parts.count


def put_part(disk: Disk, key: str, index: int, data: bytes) -> None:
    disk.put(PARTS, f"{index}/{key}", google_crc32c.value(data).to_bytes(4), data)


class LargeProductStore:
    def __init__(
        self, host: Host, store: Store, membership: Membership, calls: Calls, on_loss: Callable[[], None]
    ) -> None:
        self._host, self._disk, self._store = host, host.disk, store
        self._membership, self._calls, self._on_loss = membership, calls, on_loss
        self._securing: dict[str, Future[bool]] = {}
        self._sound_s: dict[str, float] = {}

    def shelve(self, key: str, delivery: Delivery) -> None:
        """If it is whole among the pieces. No byte is copied."""
        output = output_of(key, delivery)
        if self._has(key) or self._store.label(output) is None:
            return
        for index, held in list(self._store.pieces(output).items()):
            self._store.move_out(held, PARTS, f"{index}/{key}", held.piece.crc32c.to_bytes(4))
        self._enter(key, delivery)

    def read(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """One part. If it has gone bad, the whole product is given up."""
        if not self._has(key):
            held = self._store.pieces(output_of(key, delivery)).get(index)
            return self._store.read(held) if held else None
        data, crc = self._disk.get(PARTS, f"{index}/{key}"), self._disk.label(PARTS, f"{index}/{key}")
        if data is not None and google_crc32c.value(data).to_bytes(4) == crc:
            return data
        log_span(self._host, "released", output_of(key, delivery), 0.0, delivery.size_mb, why="corrupt")
        self.discard(key, delivery)
        self._host.log("failure", kind="corrupt", about=[self._host.name], jobs=[key])
        self._on_loss()
        return None

    def has_all_parts(self, key: str, delivery: Delivery) -> bool:
        """A salvage may have kept a product's entry, and not all of its parts."""
        return all(self._disk.label(PARTS, f"{part}/{key}") is not None for part in range(_count(delivery)))

    def discard(self, key: str, delivery: Delivery) -> None:
        self._disk.delete(PRODUCTS, key)
        for part in range(_count(delivery)):
            self._disk.delete(PARTS, f"{part}/{key}")
        self._sound_s.pop(key, None)

    async def fetch(self, key: str, delivery: Delivery, index: int) -> tuple[str, bytes] | None:
        """One part from another site, and that site's name."""
        question = partial(Fetch, self._host.name, key=key, delivery=delivery, part=index)
        for site in self._membership.product_sites(key):
            if site != self._host.name:
                answer = await self._calls.ask(site, question, PIECE_WALL_S)
                if answer.body is not None:
                    return site, answer.body
        return None

    async def secure(self, key: str, delivery: Delivery) -> bool:
        """Whether it is intact here, after fetching it if need be. All who ask meanwhile share the work."""
        since_s = self._host.now() - SOUND_WALL_S * self._host.speed
        if self._sound_s.get(key, -math.inf) >= since_s:
            return True
        if key in self._securing:
            return await self._securing[key]
        outcome = self._securing[key] = Future()
        self.shelve(key, delivery)
        sound = await self._is_intact(key, delivery) or await self._copy(key, delivery)
        if sound:
            self._sound_s = {other: at_s for other, at_s in self._sound_s.items() if at_s >= since_s}
            self._sound_s[key] = self._host.now()
        del self._securing[key]
        outcome.resolve(sound)
        return sound

    async def _is_intact(self, key: str, delivery: Delivery) -> bool:
        for index in range(_count(delivery)):
            await next_turn(self._host)
            if not self._has(key) or self.read(key, delivery, index) is None:
                return False
        return self._has(key)

    async def _copy(self, key: str, delivery: Delivery) -> bool:
        digest = hashlib.sha256()
        for index in range(_count(delivery)):
            fetched = await self.fetch(key, delivery, index)
            if fetched is None or self._has(key):
                return self._has(key)
            source, data = fetched
            digest.update(data)
            put_part(self._disk, key, index, data)
        if digest.hexdigest() != delivery.sha256:
            return False
        self._enter(key, delivery)
        log_span(self._host, "stored", output_of(key, delivery), 0.0, delivery.size_mb, **{"from": source})
        return True

    def _has(self, key: str) -> bool:
        return self._disk.label(PRODUCTS, key) is not None

    def _enter(self, key: str, delivery: Delivery) -> None:
        self._disk.put(PRODUCTS, key, msgpack.encode(delivery), b"")
        self._store.remove(list(self._store.pieces(output_of(key, delivery)).values()))
        self._disk.sync()
