"""A site's standing duties to the object store: it uploads, deletes, keeps the mark, and leaves earlier stores.

Each duty goes through all its chores in every round, so neither a duty nor a chore that keeps failing holds up another.
A duty is in *trouble* from the first chore that fails until it has had a round in which none did.
"""

import math
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice

from overfly.ground.products.known_stores import KnownStores
from overfly.ground.products.store import ProductStore
from overfly.ground.products.tenancy import LOOK_WALL_S, Tenancy
from overfly.ground.products.uploads import Uploads
from overfly.ground.records.registry import Registry
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.events.sites import StoreFailing, StoreWorking
from overfly.model.future import spawn
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.receipt import RECEIPTS, Receipt
from overfly.model.ports import PRODUCTS, SiteHost, next_turn, sleep
from overfly.model.timeouts import PATIENCE_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S

_AT_ONCE = 4
_RECEIPTS_PER_TURN = 64

_Chores = AsyncIterator[list[Awaitable[object]]]
"""The chores of one round, a few at a time."""


@dataclass(eq=False)
class Uploader:
    _host: SiteHost
    _products: ProductStore
    _uploads: Uploads
    _stores: KnownStores
    _tenancy: Tenancy
    _registry: Registry
    _has_share: Callable[[], bool]
    """Whether every product that belongs at this site is here or in a store, with none missing."""
    _troubles: dict[Callable[[], _Chores], str] = field(default_factory=dict)
    _look_s: float = -math.inf
    _all_started_s: float = math.inf
    """By then the sites that were started together with this one have read from the store."""

    @property
    def trouble(self) -> str | None:
        """Why a call to the store has failed, while any duty is in trouble."""
        return next(iter(self._troubles.values()), None)

    def to_tell(self) -> str | None:
        """Return what the status says. An operator gives up an earlier store once that names it no more."""
        told = dict.fromkeys(filter(None, (self._stores.why_keep_others(), *self._troubles.values())))
        return ". Also, ".join(told) or None

    def start(self) -> None:
        self._all_started_s = self._host.now() + PATIENCE_WALL_S * self._host.speed
        for duty in (self._moves, self._deletions, self._looks, self._questions, self._relocations):
            spawn(self._keep_doing(duty))

    async def _keep_doing(self, duty: Callable[[], _Chores]) -> None:
        host = self._host
        while True:
            await sleep(host, SILENT_WALL_S * host.speed)
            has_failed = False
            with suppress(Unavailable):  # The records cannot be read, which has an alert of its own.
                async for chores in duty():
                    outcomes = [spawn(_failure_of(chore)) for chore in chores]
                    if failures := [failure for outcome in outcomes if (failure := await outcome)]:
                        has_failed = True
                        self._note(duty, str(failures[0]))
                        await sleep(host, SAMPLE_WALL_S * host.speed)
                    await next_turn(host)
                if not has_failed:
                    self._note(duty, None)

    def _note(self, duty: Callable[[], _Chores], trouble: str | None) -> None:
        before = self.trouble
        if trouble is None:
            self._troubles.pop(duty, None)
        else:
            self._troubles[duty] = trouble
        if self.trouble != before:
            self._host.log((StoreFailing if self.trouble else StoreWorking)(self.trouble))

    async def _moves(self) -> _Chores:
        after = ""
        while keys := [key for key, _ in islice(self._host.disk.labels(PRODUCTS, after), _AT_ONCE)]:
            if not await self._stores.note_filled():
                if self._stores.is_read_here and self._host.now() >= self._all_started_s:
                    yield [_refuse(self._stores.why_not_agreed())]
                return
            records = [record for record in await self._registry.records(keys) if record]
            # Two sites must still have a product when its delivery is logged.
            unlogged = await self._registry.unlogged(records)
            yield [self._move(record) for record in records if record.key not in unlogged]
            after = keys[-1]

    async def _deletions(self) -> _Chores:
        after, bin, tenancy = "", self._uploads.bin, self._tenancy
        while tenancy.may_delete and (removed := dict(islice(bin.to_add(after), _AT_ONCE))):
            yield [bin.add(row, deletion, tenancy.held_wall_s) for row, deletion in removed.items()]
            after = max(removed)
        after = ""
        while tenancy.may_delete and (
            due := dict(islice(bin.to_delete(after, tenancy.series_wall_s, tenancy.held_wall_s), _AT_ONCE))
        ):
            yield [bin.delete(row, deletion) for row, deletion in due.items()]
            after = max(due)

    async def _looks(self) -> _Chores:
        """Reading the mark also shows an outage of the store while there is nothing else to do."""
        host = self._host
        if self._looks in self._troubles or host.now() >= self._look_s or not self._stores.is_agreed:
            self._look_s = host.now() + LOOK_WALL_S * host.speed
            with suppress(Unavailable):
                await self._stores.refresh()
            yield [self._tenancy.look()]

    async def _relocations(self) -> _Chores:
        """Bring this site's share of the products from earlier stores to the agreed one."""
        stores, uploads = self._stores, self._uploads
        if stores.is_agreed and uploads.may_have_some_elsewhere:
            after, uploads.may_have_some_elsewhere = "", False
            while rows := dict(islice(self._host.disk.labels(RECEIPTS, after), _RECEIPTS_PER_TURN)):
                receipts = ((key, codec.decode(label, Receipt)) for key, label in rows.items())
                elsewhere = ((key, it.delivery) for key, it in receipts if it.url != stores.own.url)
                while some := list(islice(elsewhere, _AT_ONCE)):
                    uploads.may_have_some_elsewhere = True  # The next round shows whether these have moved.
                    yield [uploads.check(key, delivery) for key, delivery in some]
                after = max(rows)
                await next_turn(self._host)
        # A product that no store has just now may yet be put back into the one that had it.
        if (
            stores.is_agreed
            and stores.others
            and not (uploads.may_have_some_elsewhere or uploads.doubted())
            and self._has_share()
        ):
            await stores.note_done()
        if why := stores.why_keep_others():
            yield [_refuse(why)]

    async def _questions(self) -> _Chores:
        """Ask again for what has had no answer."""
        for key, (delivery, _) in list(self._uploads.unanswered.items()):
            yield [self._uploads.find(key, delivery)]

    async def _move(self, record: JobRecord) -> None:
        """Upload a product if it is the one on record, and release this site's copy."""
        key, delivery, products = record.key, record.delivery, self._products
        if delivery is None or record.removed or not products.shelf.has(key, delivery):
            return

        async def read(index: int) -> bytes | None:
            return products.read(key, delivery, index)

        if await self._uploads.put(key, delivery, read):
            products.leave_to_store(key, delivery)


async def _refuse(why: str) -> None:
    raise Unavailable(why)


async def _failure_of(chore: Awaitable[object]) -> Unavailable | None:
    try:
        await chore
    except Unavailable as error:
        return error
    return None
