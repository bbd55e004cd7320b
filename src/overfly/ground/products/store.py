"""A station's delivered products: it reads them for clients and for other sites, verifies them, and mends them.

A product is mended part by part, so it outlasts damage to every copy as long as each part is good somewhere.
Any station can send pieces in a product's name, so no client gets a piece or a part before the whole has matched its
checksum.
"""

import hashlib
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from itertools import islice
from typing import Literal, NamedTuple

from overfly.dtn.store import Store
from overfly.ground.network.calls import UNSURE, Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch, ReplicateProduct
from overfly.ground.products.census import Absence, Census
from overfly.ground.products.descriptions import UNREADABLE, Descriptions
from overfly.ground.products.fetcher import Fetcher
from overfly.ground.products.loose import LoosePieces
from overfly.ground.products.parts import Fault, Whereabouts, parts_of
from overfly.ground.products.shelf import Shelf
from overfly.ground.products.uploads import Uploads
from overfly.imaging.product import HEAD_BYTES
from overfly.model.errors import Unavailable
from overfly.model.events.jobs import Uploaded
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer, Delivery
from overfly.model.messaging.real_sizes import output_bytes
from overfly.model.ports import Host, next_turn, sleep
from overfly.model.timeouts import CALL_WALL_S, HUNG_WALL_S, POLL_WALL_S

MAX_NAMED = 64
"""A heartbeat names no more products than this as those that its site cannot keep."""
DESCRIBED_AT_ONCE = 2
"""So many products are read from an object store at once to be described. A read outlasts a caller who leaves."""
BUSY = Answer(503, reason="this site is busy reading from the object store; ask again")
NO_ROOM = Answer(507)


class Placed(NamedTuple):
    """The sites that were asked to keep a product, by their answers."""

    kept: list[str]
    full: list[str]
    failed: list[str]


class ProductStore:
    def __init__(
        self,
        host: Host,
        fleet: Fleet,
        store: Store,
        membership: Membership,
        calls: Calls,
        on_damage: Callable[[str], None],
        on_summed: Callable[[str], None],
    ) -> None:
        self._host, self._membership, self._calls, self._on_damage = host, membership, calls, on_damage
        self.loose = LoosePieces(host, fleet.settings, store, on_summed)
        self.shelf = Shelf(host, store, self.loose, self._doubted)
        self.fetcher = Fetcher(host, fleet, membership, calls)
        self._descriptions = Descriptions(self.read)
        self._describing = 0
        self.census = Census(host.name, fleet.sites, membership, calls)
        self.is_removed: Callable[[str, Delivery], bool] = lambda _key, _delivery: False
        """A control site tells through this whether it knows a product to be removed. It then takes no copy of it."""
        self.uploads: Uploads | None = None
        """A control site sets this if the fleet keeps its products in an object store."""
        self.has_lost_one = False
        """Set when a product fails a read, so that the scrubber starts a round."""
        self.bad_reads = 0
        """How often a part on this disk has been newly found corrupt or unreadable."""
        self.fetched = 0
        """How many products this station has lacked and fetched, whoever has asked for that."""
        self._account, self._settings = store.account, fleet.settings
        self.wanted_bytes: dict[str, float] = {}
        """For each product that has found no room on this disk, how much it needs."""
        self._securing: dict[tuple[str, str], Future[bool]] = {}
        self._verified_s: dict[str, float] = {}
        """When each product was lately verified, if that took many turns. It may take longer than callers wait."""
        self._rewrite_s: dict[tuple[str, int], float] = {}
        """When each part that could not be read back may be written again. Until then it is only read again."""

    def cannot_keep(self, key: str) -> bool:
        """Return whether this site has failed to read back a product, or to receive it."""
        return key in self.shelf.not_read_back or key in self.fetcher.stalls.keys

    def places_given_up(self) -> tuple[str, ...] | Literal["any"]:
        """Return the products that other sites are to keep in place of this one."""
        unread, stalls = self.shelf.not_read_back, self.fetcher.stalls
        if len(unread) > MAX_NAMED or stalls.is_own_fault:
            return "any"
        return tuple(islice(unread | stalls.keys, MAX_NAMED))

    def read(self, key: str, delivery: Delivery, part: int = 0, *, is_to_keep: bool = False) -> bytes | None:
        """Return one part of a product, or None if this station has no good bytes of it.

        A part that another site `is_to_keep` need not have been checked, since that site sums its copy.
        """
        may_serve = is_to_keep or self.shelf.is_checked(key, delivery, part)
        if may_serve and (data := self.shelf.read(key, delivery, part)) is not None:
            return data
        return self.loose.read(key, delivery, part) if is_to_keep or self.loose.make(key, delivery) else None

    async def read_anywhere(self, key: str, delivery: Delivery, part: int) -> bytes | None:
        """Return one part of a product for a client: from this site, from another, or from the object store."""
        data = await self.read_at_sites(key, delivery, part)
        return await self.read_upload(key, delivery, part) if data is None else data

    async def read_at_sites(self, key: str, delivery: Delivery, part: int) -> bytes | None:
        if (data := self.read(key, delivery, part)) is not None:
            return data
        fetched = await self.fetcher.for_client(key, delivery, part)
        return fetched.data if fetched else None

    def whereabouts(self, key: str, delivery: Delivery) -> Whereabouts | None:
        if self.shelf.is_checked(key, delivery, 0):
            return Whereabouts(key, delivery)
        holders = self.fetcher.direct_holders(key, delivery)
        return Whereabouts(key, delivery, holders) if holders else None

    async def head(self, key: str, delivery: Delivery) -> bytes | None:
        """Return the first parts of a product for a client, until they have `HEAD_BYTES`."""
        return await _head_from(self.read_anywhere, key, delivery)

    async def describe(self, key: str, delivery: Delivery) -> Answer | None:
        """Have a product described where it lies, or return None if nothing that holds it can be read just now."""
        if (here := self._descriptions.answer(key, delivery)).code in (200, UNREADABLE):
            return here
        if elsewhere := await self.fetcher.description(key, delivery):
            return elsewhere
        host = self._host
        give_up_s = host.now() + CALL_WALL_S * host.speed
        while self._describing >= DESCRIBED_AT_ONCE:
            if host.now() >= give_up_s:
                return BUSY
            await sleep(host, POLL_WALL_S * host.speed)
        self._describing += 1
        try:
            head = await _head_from(self.read_upload, key, delivery)
        finally:
            self._describing -= 1
        return None if head is None else self._descriptions.answer_from(head, delivery)

    async def read_upload(self, key: str, delivery: Delivery, part: int) -> bytes | None:
        with suppress(Unavailable):
            return await self.uploads.read(key, delivery, part) if self.uploads else None
        return None

    async def absence(self, key: str, delivery: Delivery) -> Absence | None:
        """As `Census.absence`, for a product that an object store is known to lack too.

        The store is asked again after the sites, since the product may have moved there meanwhile.
        """
        if await self.is_uploaded(key, delivery) is False:
            absence = await self.census.absence(key, delivery)
            if absence is None or await self.is_uploaded(key, delivery) is False:
                return absence
        self.census.forget(key)
        return None

    def doubted(self) -> list[str]:
        """Return the products that have failed a read, here or in the object store."""
        return self.shelf.doubted() + (self.uploads.doubted() if self.uploads else [])

    def note_loss(self) -> None:
        self.has_lost_one = True

    def is_kept(self, key: str, delivery: Delivery) -> bool:
        """Return whether this site has a good copy of a product, or knows that it needs none."""
        is_safe = self.shelf.has(key, delivery) or (self.uploads and self.uploads.has_receipt(key, delivery))
        return bool(is_safe) or self.is_removed(key, delivery)

    def leave_to_store(self, key: str, delivery: Delivery) -> None:
        """Release this site's copy of a product that the object store has."""
        if self.shelf.has(key, delivery):
            self._descriptions.answer(key, delivery)  # It is kept, or every catalogue would read the store.
        self._host.log(Uploaded(key, delivery.sha256))
        self.shelf.discard(key, delivery)

    async def is_uploaded(self, key: str, delivery: Delivery) -> bool | None:
        """Return whether an object store has the product, or None if it does not answer."""
        if self.uploads is None:
            return False
        with suppress(Unavailable):
            return None if self.uploads.has_just_failed(key) else await self.uploads.find(key, delivery)
        return None

    def answer(self, request: Fetch) -> Answer:
        """Answer another site. A count includes the parts that merely cannot be read just now."""
        key, delivery = request.key, request.delivery
        if request.purpose == "description":
            return self._descriptions.answer(key, delivery)
        if request.purpose == "count":
            if has_receipt := bool(self.uploads and self.uploads.has_receipt(key, delivery)):
                spawn(self.is_uploaded(key, delivery))  # The caller has not found it there.
            faults = {
                index: fault
                for index in parts_of(delivery)
                if (fault := self.shelf.fault(key, delivery, index))
                and not self.loose.of_part(key, delivery, index)
            }
            unreadable = frozenset(index for index, fault in faults.items() if fault is Fault.UNREADABLE)
            is_here = [index in unreadable or index not in faults for index in parts_of(delivery)]
            return self.census.answer(key, is_here, unreadable, has_receipt=has_receipt)
        data = self.read(key, delivery, request.part, is_to_keep=request.purpose == "copy")
        return Answer(404) if data is None else Answer(200, body=data)

    def accept(self, key: str, delivery: Delivery) -> None:
        """Make a product out of its loose pieces, as `Shelf.accept` does, unless it has been removed."""
        if self.loose.of_part(key, delivery, 0) and not self.is_removed(key, delivery):
            self.shelf.accept(key, delivery)

    def discard(self, key: str, delivery: Delivery) -> None:
        """Delete a product that the records have removed."""
        self.shelf.discard(key, delivery)
        self.forget_troubles(key)
        if self.uploads is not None:
            self.uploads.delete_soon(key, delivery)

    def forget_troubles(self, key: str) -> None:
        self.census.forget(key)
        self.wanted_bytes.pop(key, None)
        self.fetcher.stalls.keys.pop(key, None)

    async def ensure_copy(self, key: str, delivery: Delivery, *, is_on_record: bool = False) -> bool:
        """Make sure that this station has an intact copy of the product, and return whether it does.

        One in the object store will do.

        What is missing or bad is fetched from other sites. Another product under the same key is replaced only if
        `delivery` `is_on_record`, that is, if it was read from the records here. Concurrent calls share one result.
        """
        if not is_on_record and self.shelf.has_another(key, delivery):
            return False
        if (securing := self._securing.get(name := (key, delivery.sha256))) is not None:
            return await securing
        self._securing[name] = Future()
        # A delivery only shelves the pieces that are here already.
        was_lacking = not (self.shelf.has if is_on_record else self.shelf.has_any)(key, delivery)
        self.accept(key, delivery)
        if is_intact := await self._secure_anywhere(key, delivery):
            self.fetched += was_lacking and self.shelf.has(key, delivery)
            self.fetcher.stalls.keys.pop(key, None)
            self.wanted_bytes.pop(key, None)
        self._account.release(key)
        self._securing.pop(name).resolve(is_intact)
        return is_intact

    def is_securing(self, key: str, delivery: Delivery) -> bool:
        return (key, delivery.sha256) in self._securing

    async def replicate(self, key: str, delivery: Delivery) -> Answer:
        """Answer a request that this station verify or fetch its copy of a product."""
        if await self.ensure_copy(key, delivery):
            return Answer(200)
        return NO_ROOM if key in self.wanted_bytes else Answer(404)

    async def place(self, key: str, delivery: Delivery) -> Placed:
        """Ask the sites at which a product belongs to verify or fetch it. The next stands in for one without room."""
        placed, name = Placed([], [], []), self._host.name
        for site in self._membership.product_sites(key, delivery.sites):
            if len(placed.kept) + len(placed.failed) == self._membership.copies:
                break
            if site == name:
                answer = await self.replicate(key, delivery)
            else:
                answer = await self._calls.ask(site, CALL_WALL_S, ReplicateProduct, key, delivery)
            {200: placed.kept, NO_ROOM.code: placed.full}.get(answer.code, placed.failed).append(site)
        return placed

    async def bring_within_reach(self, key: str, delivery: Delivery, absence: Absence) -> bool:
        """Have a third site copy a product from beyond a cut link. Return whether one has, or may still be at it."""
        sites = self._membership.sites_hearing(absence.unreachable)
        for site in (site for site in sites if site != self._host.name):
            answer = await self._calls.ask(site, CALL_WALL_S, ReplicateProduct, key, delivery)
            if answer.code in (200, UNSURE.code):
                return True
        return False

    async def is_kept_twice(self, key: str, delivery: Delivery) -> bool:
        """Place a product, and return whether two sites now have an intact copy."""
        return len((await self.place(key, delivery)).kept) >= 2

    async def _secure_anywhere(self, key: str, delivery: Delivery) -> bool:
        """The sites are asked before the object store, so that a store which hangs delays no copy between them."""
        if not (self.uploads and self.shelf.entry(key) is None and self.uploads.has_receipt(key, delivery)):
            if await self._secure(key, delivery):
                return True
            if not await self.is_uploaded(key, delivery):
                return False
        self.leave_to_store(key, delivery)  # A copy may have been begun here, or be damaged.
        return True

    async def _secure(self, key: str, delivery: Delivery) -> bool:
        since_s, shelf = self._host.now() - HUNG_WALL_S * self._host.speed, self.shelf
        if self._verified_s.get(key, -math.inf) >= since_s and shelf.has(key, delivery):
            return True
        # What is known to be lacking comes first, so that a try which cannot succeed does not read all the rest.
        lacking = [index for index in parts_of(delivery) if shelf.fault(key, delivery, index)]
        if not all([await self._mended(key, delivery, index) is not None for index in lacking]):
            return False
        sha256 = await self._sum(key, delivery)
        if sha256 not in (None, delivery.sha256):
            # A part is wrong though it matches its label. No checked part gives way while an unchecked one may be it.
            unchecked = [index for index in parts_of(delivery) if not shelf.is_checked(key, delivery, index)]
            sha256 = await self._replace(key, delivery, unchecked or parts_of(delivery))
        if sha256 != delivery.sha256:
            return False
        if lacking or not shelf.has(key, delivery):
            if self.is_removed(key, delivery):
                return False
            shelf.keep(key, delivery)
        if delivery.part_count > 1:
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
        """Read a product, mending it on the way. Return its checksum, or None if a part cannot be had."""
        digest, is_whole = hashlib.sha256(), True
        for index in parts_of(delivery):
            data = await self._mended(key, delivery, index)
            digest.update(data or b"")
            is_whole &= data is not None
        return digest.hexdigest() if is_whole else None

    async def _mended(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        if index:
            await next_turn(self._host)
        data = self.shelf.read(key, delivery, index)
        return await self._fetch(key, delivery, index) if data is None else data

    async def _fetch(self, key: str, delivery: Delivery, index: int, first: str = "") -> bytes | None:
        """Put a good part on the shelf, from this station's loose pieces or from another site, and return it."""
        if self._host.now() < self._rewrite_s.get((key, index), -math.inf) or self.is_removed(key, delivery):
            return None
        if (
            self.shelf.adopt(key, delivery, index)
            and (data := self.shelf.read(key, delivery, index)) is not None
        ):
            return data
        is_new = self.shelf.fault(key, delivery, index) is Fault.ABSENT
        if is_new and not self._book(key, delivery):
            return None
        fetched = await self.fetcher.to_keep(key, delivery, index, first)
        if fetched is None or self.is_removed(key, delivery):
            return None
        size_bytes = len(fetched.data)
        if not (self._account.spend(key, size_bytes) if is_new else self._account.take(size_bytes)):
            self._account.release(key)
            self.wanted_bytes[key] = size_bytes
            return None
        if self.shelf.put(key, delivery, index, fetched.data, fetched.source):
            return fetched.data
        self._rewrite_s[key, index] = self._host.now() + HUNG_WALL_S * self._host.speed
        return None

    def _book(self, key: str, delivery: Delivery) -> bool:
        """Book room for all the parts that are absent. The size of a small product is known only once it has come."""
        if self._account.has_booked(key):
            return True
        if self.wanted_bytes.get(key, -math.inf) > self._account.spare_bytes:
            return False
        if delivery.parts:
            absent = sum(self.shelf.fault(key, delivery, i) is Fault.ABSENT for i in parts_of(delivery))
            size_bytes = absent * delivery.parts.size_bytes / delivery.parts.count
        else:
            size_bytes = self.wanted_bytes.get(key) or output_bytes(self._settings, delivery.size_mb)
        if self._account.book(key, size_bytes):
            self.wanted_bytes.pop(key, None)
        else:
            self.wanted_bytes[key] = size_bytes
        return key not in self.wanted_bytes

    def _doubted(self, reason: str) -> None:
        self.bad_reads += 1
        self.note_loss()
        self._on_damage(reason)


async def _head_from(
    read: Callable[[str, Delivery, int], Awaitable[bytes | None]], key: str, delivery: Delivery
) -> bytes | None:
    head = b""
    for index in parts_of(delivery):
        if (part := await read(key, delivery, index)) is None:
            return None
        if len(head := head + part) >= HEAD_BYTES:
            break
    return head
