"""A station's delivered products: it reads them for clients and for other sites, verifies them, and mends them.

A product is mended part by part, so it outlasts damage to every copy as long as each part is good somewhere.
Any station can send pieces in a product's name, so no client gets a piece or a part before the whole has matched its
checksum.
"""

import hashlib
import math
from collections.abc import Callable, Sequence

from overfly.dtn.store import Store
from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch, ReplicateProduct
from overfly.ground.products.fetcher import FETCH_WALL_S, Fetcher
from overfly.ground.products.shelf import Shelf, matches, output_of, part_label, parts_of
from overfly.model import codec
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.job import Answer, Delivery
from overfly.model.plan import Output
from overfly.model.ports import PARTS, PRODUCTS, Disk, Host, next_turn

VERIFIED_WALL_S = 60.0
"""A large product that was verified this recently is assumed intact. Rereading it takes longer than callers wait."""
REWRITE_WALL_S = 60.0
"""A part that could not be read back is only read again for this long, since fetching it again may not help either."""


def put_product(disk: Disk, key: str, delivery: Delivery, read: Callable[[int], bytes]) -> bool:
    """Restore a product from a backup file to `disk`, and return whether it matched its checksum.

    `read` is the open file's `read` method.
    """
    digest = hashlib.sha256(data := b"" if delivery.parts else read(-1))
    if parts := delivery.parts:
        for index in range(parts.count):
            digest.update(part := read(parts.start_byte(index + 1) - parts.start_byte(index)))
            disk.put(PARTS, f"{index}/{key}", part_label(part, delivery), part)
    if digest.hexdigest() != delivery.sha256:
        return False
    disk.put(PRODUCTS, key, codec.encode(delivery), data)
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
        has_summed: Callable[[Output, Delivery], bool],
    ) -> None:
        """`has_summed` tells whether the loose pieces of a large output are known to make a product."""
        self._host, self._store, self._membership, self._calls = host, store, membership, calls
        self._on_damage, self._has_summed = on_damage, has_summed
        self.shelf = Shelf(host, store, self._doubted, has_summed)
        self.fetcher = Fetcher(host, fleet, membership, calls)
        self.has_lost_one = False
        """Set when a product fails a read, so that the scrubber starts a round."""
        self._securing: dict[tuple[str, str], Future[bool]] = {}
        self._verified_s: dict[str, float] = {}
        self._rewrite_s: dict[tuple[str, int], float] = {}
        """When each part that could not be read back may be fetched again, by key and index."""

    def has(self, key: str) -> bool:
        return self.shelf.has(key)

    def read(self, key: str, delivery: Delivery, part: int = 0, *, is_to_keep: bool = False) -> bytes | None:
        """Return a small product, or one part of a large one, or None if this station has no good bytes of it.

        A part that another site `is_to_keep` may be unchecked, or any loose piece, since that site sums its copy.
        """
        may_serve = is_to_keep or delivery.parts is None or self.shelf.is_checked(key, delivery, part)
        if may_serve and (data := self.shelf.read(key, delivery, part)) is not None:
            return data
        output = output_of(key, delivery)
        if delivery.parts is None:
            data = self._store.read_whole(output)
            return data if data is not None and matches(data, delivery) else None
        held = self._store.pieces(output).get(part)
        return self._store.read(held) if held and (is_to_keep or self._has_summed(output, delivery)) else None

    def answer(self, request: Fetch) -> Answer:
        """Answer another site. A count includes the parts that merely cannot be read just now."""
        key, delivery = request.key, request.delivery
        if request.purpose != "count":
            data = self.read(key, delivery, request.part, is_to_keep=request.purpose == "copy")
            return Answer(404) if data is None else Answer(200, body=data)
        here, output = set(self.shelf.parts_here(key, delivery)), output_of(key, delivery)
        if delivery.parts or self._store.label(output):
            here.update(self._store.pieces(output))
        return Answer(200, body=bytes(index in here for index in parts_of(delivery)))

    async def ensure_copy(self, key: str, delivery: Delivery, *, is_on_record: bool = False) -> bool:
        """Make sure that this station has an intact copy of the product, and return whether it does.

        What is missing or bad is fetched from other sites. Another product under the same key is replaced only if
        `delivery` `is_on_record`, that is, if it was read from the records here. Concurrent calls share one result.
        """
        if not is_on_record and self.shelf.has_another(key, delivery):
            return False
        if (securing := self._securing.get(name := (key, delivery.sha256))) is not None:
            return await securing
        self._securing[name] = Future()
        self.shelf.accept(key, delivery)
        is_intact = await (self._secure_large if delivery.parts else self._secure_small)(key, delivery)
        self._securing.pop(name).resolve(is_intact)
        return is_intact

    async def is_kept_twice(self, key: str, delivery: Delivery) -> bool:
        """Ask the job's two product sites to verify or fetch its product.

        Return whether both now have an intact copy.
        """
        sites = self._membership.product_sites(key, delivery.sites)[:2]
        return sum([await self._secure_at(site, key, delivery) for site in sites]) == 2

    async def _secure_at(self, site: str, key: str, delivery: Delivery) -> bool:
        if site == self._host.name:
            return await self.ensure_copy(key, delivery)
        return (await self._calls.ask(site, FETCH_WALL_S, ReplicateProduct, key, delivery)).code == 200

    async def _secure_small(self, key: str, delivery: Delivery) -> bool:
        if self.shelf.read(key, delivery, 0) is None:
            return await self._fetch(key, delivery, 0) is not None
        if not self.has(key):
            self.shelf.trust(key, delivery)
        return True

    async def _secure_large(self, key: str, delivery: Delivery) -> bool:
        since_s = self._host.now() - VERIFIED_WALL_S * self._host.speed
        if self._verified_s.get(key, -math.inf) >= since_s and self.shelf.has(key, delivery):
            return True
        # What is known to be lacking comes first, so that a try which cannot succeed does not read all the rest.
        here = set(self.shelf.parts_here(key, delivery))
        lacking = [i for i in parts_of(delivery) if i not in here or self.shelf.is_unreadable(key, i)]
        if not all([await self._mended(key, delivery, index) is not None for index in lacking]):
            return False
        sha256 = await self._sum(key, delivery)
        if sha256 not in (None, delivery.sha256):
            # A part is wrong though it matches its label. No checked part gives way while an unchecked one may be it.
            unchecked = [i for i in parts_of(delivery) if not self.shelf.is_checked(key, delivery, i)]
            sha256 = await self._replace(key, delivery, unchecked or parts_of(delivery))
        if sha256 != delivery.sha256:
            return False
        if not self.shelf.has(key, delivery):
            self.shelf.keep(key, delivery)
        self._verified_s = {other: at_s for other, at_s in self._verified_s.items() if at_s >= since_s}
        self._verified_s[key] = self._host.now()
        return True

    async def _replace(self, key: str, delivery: Delivery, parts: Sequence[int]) -> str | None:
        """Fetch `parts` again until the copy has the right checksum, and return its last one.

        Each other site is asked first in turn, since any of them may have the same wrong part.
        """
        others = [s for s in self._membership.product_sites(key, delivery.sites) if s != self._host.name]
        for first in others or [""]:
            for index in parts:
                await self._fetch(key, delivery, index, first)
            if (sha256 := await self._sum(key, delivery)) in (None, delivery.sha256):
                break
        return sha256

    async def _sum(self, key: str, delivery: Delivery) -> str | None:
        """Read a large product, mending it on the way. Return its checksum, or None if a part cannot be had."""
        digest, is_whole = hashlib.sha256(), True
        for index in parts_of(delivery):
            data = await self._mended(key, delivery, index)
            digest.update(data or b"")
            is_whole &= data is not None
        return digest.hexdigest() if is_whole else None

    async def _mended(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        await next_turn(self._host)
        data = self.shelf.read(key, delivery, index)
        return await self._fetch(key, delivery, index) if data is None else data

    async def _fetch(self, key: str, delivery: Delivery, index: int, first: str = "") -> bytes | None:
        """Put a good part on the shelf, from this station's loose pieces or from another site, and return it.

        A fetched part is read back, since even a new disk may take what it cannot read.
        """
        if self._host.now() < self._rewrite_s.get((key, index), -math.inf):
            return None
        if delivery.parts and (data := self.shelf.adopt(key, delivery, index)) is not None:
            return data
        if (fetched := await self.fetcher.to_keep(key, delivery, index, first)) is None:
            return None
        self.shelf.put(key, delivery, index, fetched.data, fetched.source)
        if self.shelf.read_back(key, delivery, index) is None:
            self._rewrite_s[key, index] = self._host.now() + REWRITE_WALL_S * self._host.speed
            return None
        return fetched.data

    def _doubted(self, reason: str) -> None:
        self.has_lost_one = True
        self._on_damage(reason)
