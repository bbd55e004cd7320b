"""Finds the orders that would take turns with a new one for its owner's quota and shares."""

from collections.abc import AsyncIterator
from contextlib import suppress
from datetime import datetime

from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.desk import Desk
from overfly.desk.rehearsal import Rival
from overfly.model.errors import InputError
from overfly.orders.order import Order, StandingOrder
from overfly.orders.parts import Cut

_MOST_ORDERS, _MOST_PERIODS = 16, 12
"""A dry run plays so many waiting orders and as many standing ones, and so many periods of each of those."""


async def rivals_of(desk: Desk, new: Order) -> list[Rival]:
    books, found = desk.books, list[Rival]()
    await books.refresh()
    waiting = (it for it in books.all(Order) if it.owner == new.owner and any(map(it.wants, it.parts)))
    for order in sorted(waiting, key=lambda it: it.waits_until)[:_MOST_ORDERS]:
        if len(cuts := await books.area(order)) == len(order.parts):  # Or else it has just changed.
            found.append((order, cuts))
    active = (it for it in books.all(StandingOrder) if it.owner == new.owner and it.status == "active")
    for standing in sorted(active, key=lambda it: it.next.opens if it.next else new.created)[:_MOST_ORDERS]:
        if cuts := await books.area(standing):
            found += [(period, cuts) async for period in _periods(desk, standing, cuts, new.waits_until)]
    return found


async def _periods(
    desk: Desk, standing: StandingOrder, cuts: list[Cut], until: datetime
) -> AsyncIterator[Order]:
    with suppress(InputError):  # Such a schedule ends there for the clerk too.
        for _ in range(_MOST_PERIODS):
            if not (period := standing.next) or period.opens >= until:
                return
            yield progress.order_for_period(standing, cuts, period.opens)
            following = await desk.worker.first_period(
                standing.schedule,
                standing.starts_as_written,
                period.opens,
                standing.owner,
                zone=standing.zone,
            )
            standing = replace(standing, next=following)
