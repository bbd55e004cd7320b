"""The clerk: the one desk at a time that follows orders' jobs, submits their parts, opens periods and calls webhooks.

The clerk rewrites its `Duty` in every round, and another desk takes over once that has stood still. This only saves
work. Two clerks at once do no harm, since a job is admitted once and every write is a compare-and-swap.

Whatever may be slow is an *errand*, which runs beside the rounds. Each order and each webhook has errands of its own,
so none delays another.
"""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import datetime
from functools import partial

from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.desk import progress
from overfly.desk.books import Duty
from overfly.desk.courier import Courier, Post
from overfly.desk.desk import Desk
from overfly.desk.desk_pool import DeskPool
from overfly.desk.failures import OnBug, contained
from overfly.desk.periods import due_period, open_periods
from overfly.desk.series import after_gaps, still_needed
from overfly.desk.stray_cells import IDLE_S, delete_strays
from overfly.desk.submitter import Submitter
from overfly.ground.records.schema import TAKEN_IN
from overfly.ground.records.strays import are_all_of
from overfly.model.errors import Unavailable
from overfly.model.identity import Era
from overfly.model.jobs.job import UNDER_WAY, JobRecord
from overfly.model.timeouts import SILENT_WALL_S, STUCK_WALL_S
from overfly.orders.order import Order, StandingOrder
from overfly.orders.webhook import Webhook

KEPT_ORDERS = 1000
"""So many of an owner's orders are kept once they have ended. The jobs of older ones stay in the archive."""
_PATIENT_ROUNDS = round(STUCK_WALL_S / SILENT_WALL_S)


class Clerk:
    def __init__(self, desk: Desk, post: Post, on_bug: OnBug) -> None:
        self._desk, self._books, self._ground, self._post, self._on_bug = (
            desk,
            desk.books,
            desk.ground,
            post,
            on_bug,
        )
        self._pool = DeskPool(desk.ground, on_bug)
        self._submitter = Submitter(desk, self._pool)
        self._couriers: dict[str, Courier] = {}
        self._errands: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._needed = Counter[str]()
        """By owner: how many orders beyond `KEPT_ORDERS` their standing orders needed at the last count."""
        self._stood_still = 0, 0
        """The revision of the duty, and for how many rounds it has had it."""
        self._swept_s = -math.inf
        self._found = set[tuple[Era, str]]()
        """The jobs that a search for forgotten ones has found, so that it goes on where a failure has ended it."""

    async def round(self) -> None:
        """Do what is due, if this desk is the clerk or should be. Call it every `SILENT_WALL_S`."""
        await self._books.refresh()
        if not any([self._books.all(Order), self._books.all(StandingOrder), self._books.all(Webhook)]):
            return
        duty = self._books.get(Duty)
        if duty is None:
            await self._books.swap((None, Duty(self._desk.site, (await self._ground.changes(None)).cursor)))
        elif duty.site != self._desk.site and self._has_lapsed(duty):
            await self._books.swap((duty, replace(duty, site=self._desk.site)))
        if await self._follow_jobs():
            await self._forget_old_orders()
        else:
            self._couriers.clear()  # What they know of their receivers' rests goes out of date.

    def _has_lapsed(self, duty: Duty) -> bool:
        (seen, rounds), revision = self._stood_still, self._books.revision(duty)
        self._stood_still = revision, rounds + 1 if revision == seen else 0
        return self._stood_still[1] >= _PATIENT_ROUNDS

    async def _follow_jobs(self) -> bool:
        """Bring the orders up to date with their jobs. Return False if this desk is not the clerk.

        Errands are started after each batch of changes, so that no period is missed behind a backlog.
        """
        while (duty := self._books.get(Duty)) and duty.site == self._desk.site:
            now = await self._ground.now()
            batch, by_order = await self._ground.changes(duty.cursor), defaultdict[str, list[JobRecord]](list)
            for change in batch.changes:
                by_order[progress.order_key_of(change.job.key)].append(change.job)
                if change.job.ended:
                    self._pool.release(change.job.key)
            for key, records in by_order.items():
                with contained(self._on_bug, f"the order {key!r}"):
                    await self._take_in(key, records, now)
                    for record in records:
                        if (order := self._books.get(Order, key)) and progress.is_stray(order, record):
                            await self._ground.cancel(record.key, order.owner, order.cancelled_by)
            if await self._books.swap((duty, replace(duty, cursor=batch.cursor))):
                self._start_errands(now)
                if not batch.more:
                    return True
        return False

    async def _take_in(self, key: str, records: list[JobRecord], now: datetime) -> None:
        epoch = self._ground.fleet.epoch
        await self._books.change(
            Order, key, partial(progress.with_jobs, records=records, epoch=epoch, now=now)
        )

    def _start_errands(self, now: datetime) -> None:
        if (duty := self._books.get(Duty)) and (era := self._books.era) and duty.era != era:
            self._start("find forgotten jobs", "", partial(self._take_in_forgotten, era))
        now_s = (now - self._ground.fleet.epoch).total_seconds()
        if duty and self._ground.fleet.pool and now_s >= self._swept_s + IDLE_S:
            self._start("delete stray cells", "", partial(self._delete_strays, duty.cells_since_s, now_s))
        for order in self._books.all(Order):
            if progress.is_over(order, now):
                self._start("give up", order.key, partial(self._give_up, order, now))
            if not order.ended and any(part.is_given_up for part in order.every_part):
                self._start("withdraw", order.key, partial(self._submitter.withdraw, order))
        for order in self._submitter.due(now):
            if any(
                order.wants(part) and now < progress.waits_until(order, part) for part in order.every_part
            ):
                self._start("submit", order.key, partial(self._submitter.submit, order))
        for standing in self._books.all(StandingOrder):
            if due_period(standing, now):
                self._start("open", standing.key, partial(open_periods, self._desk, standing.key, now))
        hooks = {hook.secret: hook for hook in self._books.all(Webhook)}
        self._couriers = {
            it: self._couriers.get(it) or Courier(self._desk, hooks[it], self._post) for it in hooks
        }
        for secret, courier in self._couriers.items():
            self._start("tell", secret, courier.round)

    def _start(self, kind: str, subject: str, work: Callable[[], Awaitable[None]]) -> None:
        """Start an errand, unless the last of its kind for this subject is still running."""

        async def run() -> None:
            try:
                # After either, a later round finds it still to be done.
                with suppress(Unavailable), contained(self._on_bug, f"an errand to {kind}"):
                    await work()
            finally:
                del self._errands[kind, subject]

        if (kind, subject) not in self._errands:
            self._errands[kind, subject] = asyncio.create_task(run())

    async def _delete_strays(self, since_s: float, now_s: float) -> None:
        since_s = await delete_strays(self._ground, since_s, now_s)
        await self._books.change(Duty, "", lambda duty: replace(duty, cells_since_s=since_s))
        self._swept_s = now_s

    async def _give_up(self, order: Order, now: datetime) -> None:
        # After a restore, a job may be older than its order, and so lie behind the clerk's cursor.
        waiting = (part for part in order.every_part if part.status == "waiting" and not part.is_given_up)
        jobs = [await self._ground.status(part.job) for part in waiting]
        await self._take_in(order.key, [job for job in jobs if job], now)
        await self._books.change(Order, order.key, partial(progress.without_unwanted, now=now))
        for part in order.every_part if order.status == "cancelling" else ():
            if part.status in UNDER_WAY:
                await self._ground.cancel(part.job, order.owner, order.cancelled_by)

    async def _take_in_forgotten(self, era: Era) -> None:
        """Fail the parts whose jobs a new era lacks, once each product that is left has got a record again."""
        taken_in = self._books.records.get_many([TAKEN_IN + site for site in self._ground.fleet.sites])
        if not are_all_of(era, await awaited(taken_in)):
            return
        for order in self._books.all(Order):
            for job in progress.counted_jobs(order):
                if (era, job) not in self._found and await self._ground.status(job):
                    self._found.add((era, job))
            if gone := [job for job in progress.counted_jobs(order) if (era, job) not in self._found]:
                forget = partial(progress.without_forgotten, jobs=gone, now=await self._ground.now())
                await self._books.change(Order, order.key, forget)
        await self._books.change(Duty, "", lambda duty: replace(duty, era=era))
        self._found.clear()

    async def _forget_old_orders(self) -> None:
        """Remove many at a time, since a removal makes every desk read the books anew."""
        by_owner = defaultdict[str, list[Order | StandingOrder]](list)
        orders: list[Order | StandingOrder] = [*self._books.all(Order), *self._books.all(StandingOrder)]
        with_periods = {order.standing for order in self._books.all(Order)}
        for order in orders:
            if order.ended and (isinstance(order, Order) or order.key not in with_periods):
                by_owner[order.owner].append(order)
        for owner, ended in by_owner.items():
            if len(ended) > 1.1 * KEPT_ORDERS + self._needed[owner]:
                own = [order for order in self._books.all(Order) if order.owner == owner]
                needed = still_needed(own, self._books.all(StandingOrder))
                oldest = sorted(ended, key=lambda order: order.ended or order.created)[:-KEPT_ORDERS]
                spent = [it for it in oldest if it.key not in needed]
                self._needed[owner] = len(oldest) - len(spent)
                for period in after_gaps(own, {it.key for it in spent if isinstance(it, Order)}):
                    await self._books.change(Order, period.key, partial(replace, follows_gap=True))
                if spent:
                    await self._books.swap(*((order, None) for order in spent))
