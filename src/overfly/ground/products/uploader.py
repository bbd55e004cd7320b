"""A site's standing duties to the object store: it uploads, deletes, and finds out whether the store answers.

Each duty goes through all its chores in every round, so neither a duty nor a chore that keeps failing holds up another.
A duty is in *trouble* from the first chore that fails until it has had a round in which none did.
"""

import math
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice

from overfly.ground.products.objects import NO_OWNER
from overfly.ground.products.store import ProductStore
from overfly.ground.products.uploads import Uploads
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import OWNERLESS
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.future import spawn
from overfly.model.job import JobRecord
from overfly.model.ports import PRODUCTS, SiteHost, next_turn, sleep
from overfly.model.timeouts import PATIENCE_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S

_AT_ONCE = 4

_Chores = AsyncIterator[list[Awaitable[object]]]
"""The chores of one round, a few at a time."""


@dataclass(eq=False)
class Uploader:
    _host: SiteHost
    _products: ProductStore
    _uploads: Uploads
    _registry: Registry
    _troubles: dict[Callable[[], _Chores], str] = field(default_factory=dict)
    _probe_s: float = -math.inf

    @property
    def trouble(self) -> str | None:
        """Why a call to the store has failed, while any duty is in trouble."""
        return next(iter(self._troubles.values()), None)

    def start(self) -> None:
        spawn(self._claim_ownerless())
        for duty in (self._moves, self._deletions, self._questions):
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
            self._host.log("store_failing" if self.trouble else "store_working", reason=self.trouble)

    async def _moves(self) -> _Chores:
        after = ""
        while keys := [key for key, _ in islice(self._host.disk.labels(PRODUCTS, after), _AT_ONCE)]:
            records = [record for record in await self._registry.records(keys) if record]
            # Two sites must still have a product when its delivery is logged.
            unlogged = await self._registry.unlogged(records)
            yield [self._move(record) for record in records if record.key not in unlogged]
            after = keys[-1]

    async def _deletions(self) -> _Chores:
        """Every site deletes every removed product. That repeats a cheap call, and spares them an agreement."""
        after, uploads = "", self._uploads
        while due := dict(islice(uploads.due_deletions(after), _AT_ONCE)):
            is_heir = uploads.has_stored_without_owner or await self._host.records.get(OWNERLESS)
            owners = [uploads.store.owner, NO_OWNER] if is_heir else [uploads.store.owner]
            yield [uploads.delete(row, deletion, owners) for row, deletion in due.items()]
            after = max(due)

    async def _questions(self) -> _Chores:
        """Ask again for what has had no answer, and now and then for an object that does not exist."""
        host, store = self._host, self._uploads.store
        if self._questions in self._troubles or host.now() >= self._probe_s:
            self._probe_s = host.now() + PATIENCE_WALL_S * host.speed
            yield [store.get(f"{store.owner}/nothing")]
        for key, (delivery, _) in list(self._uploads.unanswered.items()):
            yield [self._uploads.find(key, delivery)]

    async def _move(self, record: JobRecord) -> None:
        """Upload a product if it is the one on record, and release this site's copy."""
        key, delivery, products = record.key, record.delivery, self._products
        if delivery is None or record.removed or not products.shelf.has(key, delivery):
            return

        def read(index: int) -> bytes | None:
            return None if products.is_removed(key, delivery) else products.read(key, delivery, index)

        async def move() -> None:
            if await self._uploads.put(key, delivery, read) and not products.is_removed(key, delivery):
                products.leave_to_store(key, delivery)

        failure = await _failure_of(move())
        if products.is_removed(key, delivery):  # The upload may have overtaken the deletion.
            self._uploads.delete_soon(key, delivery)
        elif failure is not None:
            raise failure

    async def _claim_ownerless(self) -> None:
        """Note in the records what this disk shows, so that it outlasts the disk."""
        while self._uploads.has_stored_without_owner:
            with suppress(Unavailable):
                await self._host.records.commit({OWNERLESS: 0}, {OWNERLESS: codec.encode(None)})
                return
            await sleep(self._host, SILENT_WALL_S * self._host.speed)


async def _failure_of(chore: Awaitable[object]) -> Unavailable | None:
    try:
        await chore
    except Unavailable as error:
        return error
    return None
