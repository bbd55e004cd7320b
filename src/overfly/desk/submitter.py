"""Submits the waiting parts of orders, in the way of a batch, as ordinary jobs of their owners."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from datetime import datetime, timedelta
from functools import partial

from msgspec.structs import replace

from overfly.api.on_behalf import WINDOW, side_by_side
from overfly.desk import progress
from overfly.desk.desk import Desk
from overfly.model.errors import Unavailable
from overfly.model.job import CAPTURE, ErrorBody, JobRecord
from overfly.orders.order import Order, Part
from overfly.orders.parts import Cut
from overfly.orders.recipes import Look, Terms, job_over

RETRY = timedelta(minutes=5)
"""How long an order rests after a refusal, unless that says when to come back."""

_Answer = JobRecord | ErrorBody


class Submitter:
    def __init__(self, desk: Desk) -> None:
        self._desk, self._books, self._ground = desk, desk.books, desk.ground
        self._rests_until: dict[str, datetime] = {}
        self._windows = defaultdict[tuple[str, str], asyncio.Semaphore](partial(asyncio.Semaphore, WINDOW))
        """An owner's orders of one priority take turns in one window, so none can hold up the others."""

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
        """Try each waiting part once, or until one meets a limit that the rest would meet too.

        The refusals are written down last, since what follows from one depends on whether other parts are under way.
        """
        refusals, unnoted, noting = dict[int, ErrorBody](), dict[int, JobRecord](), asyncio.Lock()
        is_held_up = False

        async def submit_part(part: tuple[int, Cut]) -> None:
            nonlocal is_held_up
            number, cut = part
            try:
                answer = None if is_held_up else await self._submit_part(order, number, cut)
                if isinstance(answer, ErrorBody):
                    refusals[number], is_held_up = answer, is_held_up or progress.holds_up_all(answer)
                elif answer:
                    unnoted[number] = answer
                    async with noting:  # One write takes in all that have been admitted during the last.
                        await self._note(order, {number: unnoted.pop(number) for number in list(unnoted)})
            except Unavailable:
                is_held_up = True  # A later round finds the rest still waiting.

        window = self._windows[order.owner, order.terms.priority]
        await side_by_side(enumerate(await self._books.area(order)), submit_part, window)
        await self._note(order, refusals)
        if refusals:
            wait_s = max(refusal.retry_after_s or 0 for refusal in refusals.values())
            self._rests_until[order.key] = await self._ground.now() + (timedelta(seconds=wait_s) or RETRY)

    def _is_waiting(self, key: str, number: int) -> bool:
        order = self._books.get(Order, key)
        return order is not None and order.status == "under_way" and order.parts[number].status == "waiting"

    async def _submit_part(self, order: Order, number: int, cut: Cut) -> _Answer | None:
        async def is_wanted() -> bool:
            try:
                await self._books.refresh()
            except Unavailable:
                return False
            return self._is_waiting(order.key, number)

        if not self._is_waiting(order.key, number):  # It was given up while it waited for its turn.
            return None
        if (who := await self._desk.acting_for(order.owner)) is None:
            return _for_now(f"{order.owner} has no token that may order; ask an operator for one")
        if (terms := await self._terms_of(order, order.parts[number])) is None:
            return _for_now("the product of the period before, to compare with, is still under way")
        return await self._ground.submit(job_over(cut.tiles, order.recipe, terms), who, is_wanted)

    async def _note(self, order: Order, answers: Mapping[int, _Answer]) -> None:
        """Write down what the parts with these numbers got."""

        def with_answers(order: Order) -> Order:
            records = [answer for answer in answers.values() if isinstance(answer, JobRecord)]
            order = progress.with_jobs(order, records, self._ground.fleet.epoch, now)
            for number, answer in answers.items():
                if isinstance(answer, ErrorBody):
                    order = progress.with_refusal(order, number, answer, now)
            return order

        if answers:
            now = await self._ground.now()
            await self._books.change(Order, order.key, with_answers)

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
