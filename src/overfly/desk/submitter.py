"""Submits the waiting parts of orders, in the way of a batch, as ordinary jobs of their owners."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from functools import partial, reduce

from msgspec.structs import replace

from overfly.api.on_behalf import WINDOW, side_by_side
from overfly.desk import progress
from overfly.desk.crowding import has_own_captures
from overfly.desk.desk import Desk
from overfly.desk.desk_pool import DeskPool
from overfly.desk.rounds import Round
from overfly.desk.sizing import fitted
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import ErrorBody, Job, JobRecord, Outline
from overfly.orders.joining import joining_job, missing_ground
from overfly.orders.order import Order, Part
from overfly.orders.parts import Cut
from overfly.orders.recipes import job_over

_Event = Callable[[Order, datetime], Order]


class _Notes:
    """Writes events into one order. One write takes in all that have come during the last."""

    def __init__(self, desk: Desk, key: str) -> None:
        self._desk, self._key, self._writing = desk, key, asyncio.Lock()
        self._events, self._written = list[_Event](), asyncio.Event()

    def add(self, event: _Event) -> None:
        """Leave an event for the next write."""
        self._events.append(event)

    async def write(self, event: _Event) -> None:
        """Return once the books have the event. After `Unavailable` they have it once, or not at all."""
        events, written = self._events, self._written
        events.append(event)
        async with self._writing:
            if events is self._events:
                self._events, self._written = [], asyncio.Event()
                now = await self._desk.ground.now()
                await self._desk.books.change(
                    Order, self._key, lambda old: reduce(lambda order, it: it(order, now), events, old)
                )
                written.set()
        if not written.is_set():
            raise Unavailable("the write that had this event has failed")


class Submitter:
    def __init__(self, desk: Desk, pool: DeskPool) -> None:
        self._desk, self._books, self._ground, self._pool = desk, desk.books, desk.ground, pool
        self._rests_until: dict[tuple[str, str | None], datetime] = {}
        """By an order's key and `expedited_by`, since being expedited ends its rest."""
        self._windows = defaultdict[tuple[str, str], asyncio.Semaphore](partial(asyncio.Semaphore, WINDOW))
        """An owner's orders of one priority take turns in one window, so none can hold up the others."""

    def due(self, now: datetime) -> list[Order]:
        """Return the orders that have parts to submit. The one that can wait least is first."""
        self._rests_until = {key: until for key, until in self._rests_until.items() if until > now}
        orders = (
            it
            for it in self._books.all(Order)
            if it.status == "under_way" and (it.key, it.expedited_by) not in self._rests_until
        )
        due = [order for order in orders if any(map(order.wants, order.every_part))]
        return sorted(due, key=lambda order: order.waits_until)

    async def submit(self, order: Order) -> None:
        """Play one round of tries at the waiting parts."""
        order, cuts = await fitted(self._desk, order.key)
        notes, must_rest = _Notes(self._desk, order.key), False
        missing: Outline = ()
        if joined := order.joined:
            if order.recipe == "change":  # No other picture says why a pixel has no data.
                missing = await asyncio.to_thread(missing_ground, order, cuts)
            cuts.append(Cut(tuple(tile for cut in cuts for tile in cut.tiles), joined.bbox, joined.area_km2))
        tries = Round(cuts)

        async def submit_part(part: tuple[int, Cut]) -> None:
            nonlocal must_rest
            number, cut = part
            try:
                is_worth_it = tries.is_worth_trying(cut)
                answer = await self._submit_part(order, number, cut, notes, missing) if is_worth_it else None
                if isinstance(answer, ErrorBody):
                    tries.note(number, answer)
                elif isinstance(answer, str):
                    tries.is_held_up = must_rest = True
                    notes.add(lambda order, now: progress.held_up(order, answer, now))
                elif answer:
                    notes.add(self._with_job(answer))
            except Unavailable:
                tries.is_held_up = True  # A later round finds the rest still waiting.

        window = self._windows[order.owner, order.terms.priority]
        await side_by_side(enumerate(cuts), submit_part, window)
        await notes.write(tries.with_refusals)
        if tries.refusals or must_rest:
            self._rests_until[order.key, order.expedited_by] = await self._ground.now() + tries.rest

    async def withdraw(self, order: Order) -> None:
        """Find out for good whether each part that was given up in doubt has a job."""
        notes = _Notes(self._desk, order.key)

        async def withdraw_part(part: Part) -> None:
            with suppress(Unavailable):  # A later round finds it still in doubt.
                if record := await self._ground.withdraw(part.job, order.owner):
                    await notes.write(self._with_job(record))
                else:
                    self._pool.release(part.job)
                    await notes.write(lambda order, now: progress.withdrawn(order, [part.job], now))

        # The tries that are in doubt may have taken all of the owner's window.
        in_doubt = (part for part in order.every_part if part.is_given_up)
        await side_by_side(in_doubt, withdraw_part, asyncio.Semaphore(WINDOW))

    def _with_job(self, record: JobRecord) -> _Event:
        return lambda order, now: progress.with_jobs(order, [record], self._ground.fleet.epoch, now)

    def _wanted(self, key: str, number: int) -> Part | None:
        order = self._books.get(Order, key)
        return order.every_part[number] if order and order.wants(order.every_part[number]) else None

    async def _acting_for(self, order: Order) -> Principal | None:
        who = await self._desk.acting_for(order.owner)
        return replace(who, is_expedited=True) if who and order.expedited_by else who

    async def _submit_part(
        self, order: Order, number: int, cut: Cut, notes: _Notes, missing: Outline
    ) -> JobRecord | ErrorBody | str | None:
        """Return ground control's answer, or why the order cannot be submitted yet, or None for an unwanted part."""

        async def is_wanted() -> bool:
            try:
                _, rights = await asyncio.gather(self._books.refresh(), self._acting_for(order))
            except Unavailable:
                return False
            return rights == who and self._wanted(order.key, number) is not None

        if not self._wanted(order.key, number):  # It was given up while it waited for its turn.
            return None
        if (who := await self._acting_for(order)) is None:
            return f"{order.owner} has no token that may order; ask an operator for one"
        now = await self._ground.now()
        await notes.write(lambda order, now: progress.with_tries(order, [number], now))
        if (part := self._wanted(order.key, number)) is None:
            return None
        if number == len(order.parts):
            return await self._ground.submit(
                joining_job(replace(order, joined=part), missing), who, is_wanted
            )

        def job_at(now: datetime) -> tuple[Job, float]:
            terms, fleet = progress.terms_of(order, part, now), self._ground.fleet
            return job_over(cut.tiles, order.recipe, terms, fleet.each_tile), (
                now - fleet.epoch
            ).total_seconds()

        job, now_s = job_at(now)
        if has_own_captures(progress.terms_of(order, part, now), order.standing):
            return await self._ground.submit(job, who, is_wanted)
        async with self._pool.turn(job, who, now_s) as has_waited:
            if has_waited:
                job, now_s = job_at(await self._ground.now())
            if (merging := await self._pool.job_for(job, who, now_s)) is not job:
                answer = await self._ground.submit(merging, replace(who, merges_cells=True), is_wanted)
                if isinstance(answer, JobRecord):
                    return answer
                if answer.refused:  # Only a refusal overtakes the earlier tries.
                    self._pool.release(job.key)
            return await self._ground.submit(job, who, is_wanted)
