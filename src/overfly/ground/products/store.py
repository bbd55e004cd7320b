"""Stores delivered products permanently on one station's disk. An intact product is never deleted.

A small product is one blob. A large one stays in the parts that it arrived in, and is never read all at once. Its
entry in the bucket of products is written after its parts, so parts without an entry belong to a copy that was cut
short, and the next copy overwrites them.

A station never holds both a product and pieces of it. The event log records byte ranges and not copies, so logging the
release of either would say that the station had neither.
"""

import hashlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import google_crc32c
from msgspec import msgpack

from overfly.dtn.store import Store, log_span
from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch, ReplicateProduct
from overfly.ground.products.large_transfer import PIECE_WALL_S
from overfly.model.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.job import Delivery
from overfly.model.plan import Output
from overfly.model.ports import PARTS, PRODUCTS, Disk, Host, next_turn

FETCH_WALL_S = 2.0
LINE_WAIT_S, LINE_SHARE = 600, 0.25
"""A copy over a limited line is given this long, and the time that it would take with this share of the line."""
VERIFIED_WALL_S = 60.0
"""A large product that was verified this recently is assumed intact. Rereading it takes longer than callers wait."""

_decode = msgpack.Decoder(Delivery).decode


class Absence(NamedTuple):
    """The finding that every reachable product site has said that it does not have a product."""

    unreachable: tuple[str, ...]

    @property
    def kind(self) -> str:
        return "product_out_of_reach" if self.unreachable else "product_lost"


def output_of(key: str, delivery: Delivery) -> Output:
    return Output(key, delivery.step, delivery.attempts[delivery.step])


def put_product(disk: Disk, key: str, delivery: Delivery, read: Callable[[int], bytes]) -> bool:
    """Restore a product from a backup file to `disk`, and return whether it matched its checksum.

    `read` is the open file's `read` method.
    """
    digest = hashlib.sha256(data := b"" if delivery.parts else read(-1))
    if parts := delivery.parts:
        for index in range(parts.count):
            digest.update(part := read(parts.start_byte(index + 1) - parts.start_byte(index)))
            disk.put(PARTS, f"{index}/{key}", _crc(part), part)
    if digest.hexdigest() != delivery.sha256:
        return False
    disk.put(PRODUCTS, key, msgpack.encode(delivery), data)
    return True


@dataclass(eq=False)
class ProductStore:
    _host: Host
    _fleet: Fleet
    _store: Store
    _membership: Membership
    _calls: Calls
    _on_damage: Callable[[str], None]
    has_lost_one: bool = False
    """Set when a product fails its checksum, so that the scrubber starts a round."""
    _securing: dict[str, Future[bool]] = field(default_factory=dict)
    _last_copy: Future[None] | None = None
    _verified_s: dict[str, float] = field(default_factory=dict)

    def load(self) -> None:
        """Log each product on the disk as `kept`. Discard any whose parts did not all survive a salvage."""
        disk = self._host.disk
        for key, label in list(disk.labels(PRODUCTS)):
            delivery = _decode(label)
            if all(disk.label(PARTS, part) is not None for part in _part_keys(key, delivery)):
                self._log("kept", key, delivery)
            else:
                self._discard(key, delivery)
        for key in list(self._store.jobs):
            self.release_pieces(key)

    def accept(self, key: str, delivery: Delivery) -> None:
        """Store the delivered product of job `key` permanently, if this station has all of its pieces."""
        output = output_of(key, delivery)
        if self.has(key) or self._store.label(output) is None:
            return
        if delivery.parts is not None:
            for index, held in list(self._store.pieces(output).items()):
                self._store.move_out(held, PARTS, f"{index}/{key}", held.piece.crc32c.to_bytes(4))
            self._keep(key, delivery)
        elif (data := self._store.read_whole(output)) is not None:
            self._keep(key, delivery, data)

    def release_pieces(self, key: str) -> None:
        """Delete this station's loose pieces of job `key`'s product, if the whole product is already stored here."""
        if (label := self._host.disk.label(PRODUCTS, key)) is not None:
            self._store.remove(list(self._store.pieces(output_of(key, _decode(label))).values()))

    def has(self, key: str) -> bool:
        return self._host.disk.label(PRODUCTS, key) is not None

    def read(self, key: str, delivery: Delivery, part: int = 0) -> bytes | None:
        """Return a small product, or one part of a large one, or None if it is missing or corrupt.

        A corrupt product is deleted entirely, and reported.
        """
        disk, output = self._host.disk, output_of(key, delivery)
        if delivery.parts is None:
            if (data := disk.get(PRODUCTS, key)) is None:
                return self._store.read_whole(output)
            if _matches(data, delivery):
                return data
        elif not self.has(key):
            held = self._store.pieces(output).get(part)
            return self._store.read(held) if held else None
        elif (data := disk.get(PARTS, name := f"{part}/{key}")) is not None and _crc(data) == disk.label(
            PARTS, name
        ):
            return data
        self._log("released", key, delivery, why="corrupt")
        self._discard(key, delivery)
        self._host.log("failure", kind="corrupt", about=[self._host.name], jobs=[key])
        self.has_lost_one = True
        self._on_damage("A product did not match its checksum. It will be copied again from another site.")
        return None

    async def fetch(
        self, key: str, delivery: Delivery, part: int = 0, *, to_keep: bool = False
    ) -> tuple[str, bytes] | None:
        """Fetch a small product, or one part of a large one, from another site. Return that site and the bytes.

        Where lines are limited, a copy that this station is `to_keep` has to wait for idle time on them, and
        such copies come one at a time.
        """
        if not (to_keep and self._fleet.ground):
            return await self._ask_sites(key, delivery, part, 0)
        before, done = self._last_copy, Future[None]()
        self._last_copy = done
        if before is not None:
            await before
        within_s = LINE_WAIT_S + self._fleet.line_s(delivery.part_mb) / LINE_SHARE
        fetched = await self._ask_sites(key, delivery, part, within_s)
        done.resolve(None)
        return fetched

    async def _ask_sites(
        self, key: str, delivery: Delivery, part: int, within_s: float
    ) -> tuple[str, bytes] | None:
        limit_wall_s = (PIECE_WALL_S if delivery.parts else FETCH_WALL_S) + within_s / self._host.speed
        for site in self._membership.product_sites(key, delivery.sites):
            if site != self._host.name:
                data = (await self._calls.ask(site, limit_wall_s, Fetch, key, delivery, part, within_s)).body
                if data is not None and (delivery.parts or _matches(data, delivery)):
                    return site, data
        return None

    async def absence(self, key: str, delivery: Delivery) -> Absence | None:
        """Check whether a product is really missing, by asking every reachable product site for it.

        Return an `Absence` if all say that they lack it, and None if any has it or does not answer in time.
        """
        sites = self._membership.live_product_sites()
        for answer in [self._calls.ask(site, FETCH_WALL_S, Fetch, key, delivery) for site in sites]:
            if (await answer).code != 404:
                return None
        return Absence(tuple(site for site in self._fleet.sites if site not in sites))

    async def ensure_copy(self, key: str, delivery: Delivery) -> bool:
        """Make sure that this station has an intact copy of the product, and return whether it does.

        A missing or corrupt copy is fetched from another site.
        """
        if delivery.parts is not None:
            return await self._secure_large(key, delivery, range(delivery.parts.count))
        if self.read(key, delivery) is not None:
            return True
        if self._fleet.ground is None:
            return await self._copy_small(key, delivery)
        # The copy takes a while, and those who ask again meanwhile must not start another.
        if key not in self._securing:
            self._securing[key] = copying = spawn(self._copy_small(key, delivery))
            copying.when_done(partial(self._forget_copy, key))
            return await copying
        return await self._securing[key]

    def _forget_copy(self, key: str) -> None:
        del self._securing[key]

    async def _copy_small(self, key: str, delivery: Delivery) -> bool:
        if (fetched := await self.fetch(key, delivery, to_keep=True)) is not None:
            self._keep(key, delivery, fetched[1])
            self._log("stored", key, delivery, **{"from": fetched[0]})
        return fetched is not None

    async def secure_at(self, site: str, key: str, delivery: Delivery) -> bool:
        """Ask `site` to verify its copy of the product, or fetch one. Return whether it now has an intact copy."""
        if site == self._host.name:
            return await self.ensure_copy(key, delivery)
        return (await self._calls.ask(site, FETCH_WALL_S, ReplicateProduct, key, delivery)).code == 200

    async def is_kept_twice(self, key: str, delivery: Delivery) -> bool:
        """Ask the job's two product sites to verify or fetch its product.

        Return whether both now have an intact copy.
        """
        sites = self._membership.product_sites(key, delivery.sites)[:2]
        kept = [await self.secure_at(site, key, delivery) for site in sites]
        return sum(kept) >= 2

    async def _secure_large(self, key: str, delivery: Delivery, parts: range) -> bool:
        """Verify or fetch a large product, and return whether it is intact here. Concurrent calls share one result."""
        since_s = self._host.now() - VERIFIED_WALL_S * self._host.speed
        if self._verified_s.get(key, -math.inf) >= since_s:
            return True
        if key in self._securing:
            return await self._securing[key]
        self._securing[key] = Future()
        self.accept(key, delivery)
        is_intact = await self._verify(key, delivery, parts) or await self._copy(key, delivery, parts)
        if is_intact:
            self._verified_s = {other: at_s for other, at_s in self._verified_s.items() if at_s >= since_s}
            self._verified_s[key] = self._host.now()
        self._securing.pop(key).resolve(is_intact)
        return is_intact

    async def _verify(self, key: str, delivery: Delivery, parts: range) -> bool:
        for index in parts:
            await next_turn(self._host)
            if not self.has(key) or self.read(key, delivery, index) is None:
                return False
        return self.has(key)

    async def _copy(self, key: str, delivery: Delivery, parts: range) -> bool:
        digest = hashlib.sha256()
        for index in parts:
            fetched = await self.fetch(key, delivery, index, to_keep=True)
            if fetched is None or self.has(key):
                return self.has(key)
            source, data = fetched
            digest.update(data)
            self._host.disk.put(PARTS, f"{index}/{key}", _crc(data), data)
        if digest.hexdigest() != delivery.sha256:
            return False
        self._keep(key, delivery)
        self._log("stored", key, delivery, **{"from": source})
        return True

    def _keep(self, key: str, delivery: Delivery, data: bytes = b"") -> None:
        self._host.disk.put(PRODUCTS, key, msgpack.encode(delivery), data)
        self.release_pieces(key)
        self._host.disk.sync()

    def _discard(self, key: str, delivery: Delivery) -> None:
        self._host.disk.delete(PRODUCTS, key)
        for part in _part_keys(key, delivery):
            self._host.disk.delete(PARTS, part)
        self._verified_s.pop(key, None)

    def _log(self, event: str, key: str, delivery: Delivery, **more: object) -> None:
        log_span(self._host, event, output_of(key, delivery), 0.0, delivery.size_mb, **more)


def _part_keys(key: str, delivery: Delivery) -> list[str]:
    return [f"{index}/{key}" for index in range(delivery.parts.count if delivery.parts else 0)]


def _crc(data: bytes) -> bytes:
    return int(google_crc32c.value(data)).to_bytes(4)


def _matches(data: bytes, delivery: Delivery) -> bool:
    return hashlib.sha256(data).hexdigest() == delivery.sha256
