"""Submits the waiting parts of orders, as ordinary jobs of their owners."""

import asyncio
from collections import defaultdict
from datetime import datetime, timedelta
from functools import partial

from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.desk import Desk
from overfly.model.errors import Unavailable
from overfly.model.job import CAPTURE, ErrorBody, JobRecord
from overfly.orders.order import Order, Part
from overfly.orders.parts import Cut
from overfly.orders.recipes import Look, Terms, job_over

RETRY = timedelta(minutes=5)
"""How long an order rests after a refusal, unless that says when to come back."""


class Submitter:
    def __init__(self, desk: Desk) -> None:
        self._desk, self._books, self._ground = desk, desk.books, desk.ground
        self._rests_until: dict[str, datetime] = {}
        self._turns = defaultdict[tuple[str, str], asyncio.Lock](asyncio.Lock)
        """An owner's orders of one priority take turns, a part at a time, so none can hold up the others."""

    def due(self, now: datetime) -> list[Order]:
        """Return the orders that have parts to submit. The one that can wait least is first."""
        self._rests_until = {key: until for key, until in self._rests_until.items() if until > now}
        orders = (
            it
            for it in self._books.all(Order)
            if it.status == "under_way" and it.key not in self._rests_until
        )
        due = [order for order in orders if any(part.status == "waiting" for part in order.parts)]
        return sorted(due, key=lambda order: order.waits_until)

    async def submit(self, order: Order) -> None:
        """Try each waiting part once, or until one meets a limit that the rest would meet too."""
        refusal = None
        for number, cut in enumerate(await self._books.area(order)):
            if self._is_waiting(order.key, number):
                async with self._turns[order.owner, order.terms.priority]:
                    refusal = await self._submit_part(order, number, cut) or refusal
                if refusal and progress.holds_up_all(refusal):
                    break
        if refusal:
            rest = timedelta(seconds=refusal.retry_after_s) if refusal.retry_after_s else RETRY
            self._rests_until[order.key] = await self._ground.now() + rest

    def _is_waiting(self, key: str, number: int) -> bool:
        order = self._books.get(Order, key)
        return order is not None and order.status == "under_way" and order.parts[number].status == "waiting"

    async def _submit_part(self, order: Order, number: int, cut: Cut) -> ErrorBody | None:
        async def is_wanted() -> bool:
            try:
                await self._books.refresh()
            except Unavailable:
                return False
            return self._is_waiting(order.key, number)

        if not self._is_waiting(order.key, number):  # It was given up while it waited for its turn.
            return None
        answer: JobRecord | ErrorBody
        if (who := await self._desk.acting_for(order.owner)) is None:
            answer = _for_now(f"{order.owner} has no token that may order; ask an operator for one")
        elif (terms := await self._terms_of(order, order.parts[number])) is None:
            answer = _for_now("the product of the period before, to compare with, is still under way")
        else:
            answer = await self._ground.submit(job_over(cut.tiles, order.recipe, terms), who, is_wanted)
        now, epoch = await self._ground.now(), self._ground.fleet.epoch
        if isinstance(answer, JobRecord):
            await self._books.change(
                Order, order.key, partial(progress.with_jobs, records=[answer], epoch=epoch, now=now)
            )
            return None
        await self._books.change(
            Order, order.key, partial(progress.with_refusal, number=number, refusal=answer, now=now)
        )
        return answer

    async def _terms_of(self, order: Order, part: Part) -> Terms | None:
        """Return the terms of a part's job, or None if they are not known yet.

        In a standing order, a change looks back to the latest product of the same ground.
        """
        terms = replace(order.terms, key=part.job)
        if order.standing is None or order.recipe != "change":
            return terms
        periods = (
            it for it in self._books.all(Order) if (it.standing, it.owner) == (order.standing, order.owner)
        )
        earlier = sorted(
            (it for it in periods if it.created < order.created), key=lambda it: it.created, reverse=True
        )
        for same in (other for period in earlier for other in period.parts if other.bbox == part.bbox):
            if not same.ended:
                return None
            if same.status == "delivered" and (history := await self._ground.history(same.job)):
                captures = (
                    (history.job.step[it.step], it.start_s) for it in history.tasks if it.op == CAPTURE
                )
                return replace(
                    terms, earlier=tuple(Look(step.lat, step.lon, at_s) for step, at_s in captures)
                )
        return terms


def _for_now(reason: str) -> ErrorBody:
    return ErrorBody(reason, refused=True, retry_after_s=RETRY.total_seconds())
