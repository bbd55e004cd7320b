"""Delivered products at one station. They stay for good: nothing here deletes one that is intact.

A station never holds a product and pieces of it too. The record counts bytes, so releasing either would deny both.
"""

import hashlib
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec import msgpack

from overfly.dtn.store import Store, log_span
from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch, ReplicateProduct
from overfly.ground.products.large_store import LargeProductStore, output_of, put_part
from overfly.model.fleet import Fleet
from overfly.model.job import Delivery
from overfly.model.ports import PRODUCTS, Disk, Host

FETCH_WALL_S = 2.0

_decode = msgpack.Decoder(Delivery).decode


class Absence(NamedTuple):
    """Every product site that can be heard has said that it does not have a product."""

    silent: tuple[str, ...]
    """The others."""

    @property
    def kind(self) -> str:
        return "product_out_of_reach" if self.silent else "product_lost"


def _matches(data: bytes, delivery: Delivery) -> bool:
    return hashlib.sha256(data).hexdigest() == delivery.sha256


def put_product(disk: Disk, key: str, delivery: Delivery, read: Callable[[int], bytes]) -> bool:
    """Put a product from a backup on a disk, given its file's `read`. False if it does not match its checksum."""
    parts, data = delivery.parts, b""
    if parts is None:
        digest = hashlib.sha256(data := read(-1))
    else:
        digest = hashlib.sha256()
        for index in range(parts.count):
            part = read(parts.start_byte(index + 1) - parts.start_byte(index))
            digest.update(part)
            put_part(disk, key, index, part)
    if digest.hexdigest() != delivery.sha256:
        return False
    disk.put(PRODUCTS, key, msgpack.encode(delivery), data)
    return True


class ProductStore:
    def __init__(
        self,
        host: Host,
        fleet: Fleet,
        store: Store,
        membership: Membership,
        calls: Calls,
        on_damage: Callable[[str], None],
    ) -> None:
        self._on_damage = on_damage
        self._host = host
        self._fleet = fleet
        self._store = store
        self._membership = membership
        self._calls = calls
        self._large = LargeProductStore(host, store, membership, calls, self._lost_one)
        self.has_lost_one = False

    def load(self) -> None:
        incomplete = []
        for key, label in self._host.disk.labels(PRODUCTS):
            delivery = _decode(label)
            if delivery.parts is None or self._large.has_all_parts(key, delivery):
                self._log("kept", key, delivery)
            else:
                incomplete.append((key, delivery))
        for key, delivery in incomplete:
            self._large.discard(key, delivery)
        for key in list(self._store.jobs):
            self.absorb(key)

    def accept(self, key: str, delivery: Delivery) -> None:
        """Move the accepted product, if it is whole here, from the pieces to the shelf where it stays."""
        if delivery.parts is not None:
            self._large.shelve(key, delivery)
        elif not self.has(key) and (data := self._store.read_whole(output_of(key, delivery))) is not None:
            self._keep(key, delivery, data)

    def absorb(self, key: str) -> None:
        """Drop the pieces of a product that is here already."""
        if (label := self._host.disk.label(PRODUCTS, key)) is not None:
            self._store.remove(list(self._store.pieces(output_of(key, _decode(label))).values()))

    def has(self, key: str) -> bool:
        return self._host.disk.label(PRODUCTS, key) is not None

    def read(self, key: str, delivery: Delivery, part: int = 0) -> bytes | None:
        """The product, or if it is bulky one part of it. So for `fetch`."""
        if delivery.parts is not None:
            return self._large.read(key, delivery, part)
        data = self._host.disk.get(PRODUCTS, key)
        if data is None:
            return self._store.read_whole(output_of(key, delivery))
        if _matches(data, delivery):
            return data
        self._log("released", key, delivery, why="corrupt")
        self._host.disk.delete(PRODUCTS, key)
        self._host.log("failure", kind="corrupt", about=[self._host.name], jobs=[key])
        self._lost_one()
        return None

    def _lost_one(self) -> None:
        self.has_lost_one = True
        self._on_damage("A product did not match its checksum. It will be copied again from another site.")

    async def fetch(self, key: str, delivery: Delivery, part: int = 0) -> tuple[str, bytes] | None:
        """The product from another site, and that site's name."""
        if delivery.parts is not None:
            return await self._large.fetch(key, delivery, part)
        for site in self._membership.product_sites(key):
            if site != self._host.name:
                answer = await self._calls.ask(
                    site, lambda call_id: Fetch(self._host.name, call_id, key, delivery), FETCH_WALL_S
                )
                if answer.body is not None and _matches(answer.body, delivery):
                    return site, answer.body
        return None

    async def absence(self, key: str, delivery: Delivery) -> Absence | None:
        """For when a fetch has failed. None if a product site has the product after all, or is slow to say."""
        question = partial(Fetch, self._host.name, key=key, delivery=delivery)
        asked = {
            site: self._calls.ask(site, question, FETCH_WALL_S)
            for site in self._membership.live_product_sites()
        }
        for answer in asked.values():
            if (await answer).code != 404:
                return None
        return Absence(tuple(site for site in self._fleet.product_sites if site not in asked))

    async def secure(self, key: str, delivery: Delivery) -> bool:
        """Whether the product is intact here, after fetching it if need be."""
        if delivery.parts is not None:
            return await self._large.secure(key, delivery)
        if self.read(key, delivery) is not None:
            return True
        fetched = await self.fetch(key, delivery)
        if fetched is not None:
            self._keep(key, delivery, fetched[1])
            self._log("stored", key, delivery, **{"from": fetched[0]})
        return fetched is not None

    async def is_kept_twice(self, key: str, delivery: Delivery) -> bool:
        """Ask the product's two product sites to make sure of it."""
        product_sites = self._membership.product_sites(key)[:2]
        kept = [await self.secure_at(product_site, key, delivery) for product_site in product_sites]
        return sum(kept) >= min(2, len(self._fleet.product_sites))

    async def secure_at(self, product_site: str, key: str, delivery: Delivery) -> bool:
        if product_site == self._host.name:
            return await self.secure(key, delivery)
        answer = await self._calls.ask(
            product_site,
            lambda call_id: ReplicateProduct(self._host.name, call_id, key, delivery),
            FETCH_WALL_S,
        )
        return answer.code == 200

    def _keep(self, key: str, delivery: Delivery, data: bytes) -> None:
        self._host.disk.put(PRODUCTS, key, msgpack.encode(delivery), data)
        self.absorb(key)
        self._host.disk.sync()

    def _log(self, event: str, key: str, delivery: Delivery, **more: object) -> None:
        log_span(self._host, event, output_of(key, delivery), 0.0, delivery.size_mb, **more)
