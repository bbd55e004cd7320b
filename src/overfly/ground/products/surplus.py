"""Deletes the copies that a site no longer needs: those that it took down itself, or kept in place of another.

The order of a product's sites follows from its record and the fleet file alone, so all agree on it whatever they hear.
A site deletes its copy only when `product_copies` sites that come before it have just read theirs whole, and found them
good. So no two sites can each count on the other, the first holders never delete, and no wrong view costs a copy.

A lower `product_copies` deletes nothing, since a disk remembers the highest number that it has been run with.
Nor does any site to which the product was delivered, since plans count on reading it there.
"""

from contextlib import suppress

from overfly.ground.network.calls import UNSURE, Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import ReplicateProduct
from overfly.ground.products.checked import CheckedSegments
from overfly.ground.products.parts import entries_after, parts_after
from overfly.ground.products.store import ProductStore
from overfly.ground.records.registry import Registry
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import Delivery
from overfly.model.ports import SiteHost, sleep
from overfly.model.timeouts import CALL_WALL_S, FROZEN_WALL_S, LEADER_WALL_S, REST_WALL_S

_MOST_COPIES = "most copies"
_BATCH = 32
_RESTS_PER_ROUND = 3
"""The pause after a round is so many times as long as the round, since copies may be needed for weeks."""


class Surplus:
    def __init__(
        self,
        host: SiteHost,
        membership: Membership,
        calls: Calls,
        products: ProductStore,
        registry: Registry,
        checked: CheckedSegments,
    ) -> None:
        self._host, self._membership, self._calls = host, membership, calls
        self._products, self._registry, self._checked = products, registry, checked
        label = host.disk.label(_MOST_COPIES, _MOST_COPIES)
        before = codec.decode(label, int) if label else 2
        self._most_copies = max(before, membership.copies)
        if self._most_copies > before:
            host.disk.put(_MOST_COPIES, _MOST_COPIES, codec.encode(self._most_copies), b"")
        self._keys: dict[str, None] = {}
        """The products of which anything is here, though this is none of their usual sites."""
        products.shelf.on_write = self._note

    async def work(self) -> None:
        """Run for ever. Nothing is deleted while sites come and go, since it would only be fetched again."""
        host = self._host
        await sleep(host, FROZEN_WALL_S * host.speed)
        await self._note_all()
        began_s = host.now()
        while True:
            sites = self._membership.live_product_sites()
            await sleep(host, max(FROZEN_WALL_S * host.speed, _RESTS_PER_ROUND * (host.now() - began_s)))
            began_s = host.now()
            with suppress(Unavailable):
                for key in list(self._keys):
                    if sites == self._membership.live_product_sites():
                        await self._review(key)
                        await sleep(host, REST_WALL_S * host.speed)

    async def _note_all(self) -> None:
        """Note what the disk had at the start. An unfinished copy has parts, and no entry."""
        host, key, name = self._host, "", ""
        while entries := entries_after(host.disk, key, _BATCH):
            for key, delivery in entries.items():
                self._note(key, delivery)
            await sleep(host, REST_WALL_S * host.speed)
        while parts := parts_after(host.disk, name, _BATCH):
            for key, delivery in parts.values():
                self._note(key, delivery)
            name = max(parts)
            await sleep(host, REST_WALL_S * host.speed)

    def _note(self, key: str, delivery: Delivery) -> None:
        if not self._is_usual_site(key, delivery):
            self._keys[key] = None

    def _is_usual_site(self, key: str, delivery: Delivery) -> bool:
        copies = max(self._most_copies, len(delivery.sites))
        return self._host.name in self._membership.all_sites(key, delivery.sites)[:copies]

    async def _review(self, key: str) -> None:
        record = await self._registry.record(key)
        delivery = None if record is None or record.removed else record.delivery
        if record is None or delivery is None or self._is_usual_site(key, delivery):
            del self._keys[key]
        elif not self._products.shelf.has_any(key, delivery):
            del self._keys[key]  # It has moved to an object store.
        elif not await self._registry.unlogged([record]) and (sites := await self._vouching(key, delivery)):
            self._checked.count_on(sites)
            self._products.shelf.discard(key, delivery)
            self._products.forget_troubles(key)
            del self._keys[key]

    async def _vouching(self, key: str, delivery: Delivery) -> list[str]:
        """Return enough earlier sites that have a good copy at this moment, or else none."""
        host, membership = self._host, self._membership
        if host.name in membership.keepers(key, delivery.sites):
            return []
        order = membership.all_sites(key, delivery.sites)
        earlier = list(filter(membership.hears, order[: order.index(host.name)]))
        sites = (await self._products.census.holders(earlier, key, delivery))[: self._most_copies]
        # A large product takes longer to read than a call waits, and is then vouched for without another reading.
        for _ in range(delivery.part_count if len(sites) == self._most_copies else 0):
            places, by_s = membership.places(), host.now() + LEADER_WALL_S * host.speed
            asked = [self._calls.ask(site, CALL_WALL_S, ReplicateProduct, key, delivery) for site in sites]
            codes = {(await answer).code for answer in asked}
            if places != membership.places() or membership.has_just_woken or host.now() > by_s:
                break
            if UNSURE.code not in codes:
                is_needed = host.name in membership.keepers(key, delivery.sites)
                is_needed |= self._products.is_securing(key, delivery)
                return sites if codes == {200} and not is_needed else []
        return []
