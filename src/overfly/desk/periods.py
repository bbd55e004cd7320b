"""Opens the periods of standing orders.

The clerk may be late. So whoever changes a standing order first opens the periods that are due, on the old terms.
"""

from datetime import datetime

from msgspec.structs import replace

from overfly.desk import progress, series
from overfly.desk.books import area_key
from overfly.desk.desk import Desk
from overfly.model import codec
from overfly.model.errors import InputError, Unavailable
from overfly.orders.order import Order, Period, StandingOrder


async def open_periods(desk: Desk, key: str, now: datetime) -> None:
    """Make the order of each period that is due, in the same commit that moves the standing order past it."""
    books = desk.books
    while (old := books.get(StandingOrder, key)) and (period := due_period(old, now)):
        opening = series.with_baseline(old, desk.ground.fleet.epoch)
        new = await _moved_on(desk, opening, period, now)
        if not (cuts := await books.area(old)):
            raise Unavailable("this standing order has just ended; ask again")
        order = desk.ground.fleet.with_join(progress.order_for_period(opening, cuts, now))
        if books.get(Order, order.key):  # An edit at a site whose clock is behind has made it the next again.
            await books.swap((old, new))
        else:
            await books.swap((old, new), (None, order), put={area_key(order): codec.encode(cuts)})


def due_period(standing: StandingOrder, now: datetime) -> Period | None:
    return standing.next if standing.next and standing.next.opens <= now else None


async def _moved_on(desk: Desk, standing: StandingOrder, past: Period, now: datetime) -> StandingOrder:
    finished = replace(standing, next=None, status="finished", ended=now)
    try:
        following = await desk.worker.first_period(
            standing.schedule, standing.starts_as_written, past.opens, standing.owner, zone=standing.zone
        )
    except InputError as error:
        return replace(finished, reason=str(error))
    return replace(standing, next=following) if following else finished
