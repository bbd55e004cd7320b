"""Lets the desks share the parts of an area that took long to cut.

A request that takes long is answered 503, since it may have been given up. Its next try may go to any site, and would
take as long there. So the parts are left in the records:

    cut/SLOT/REQUEST    the parts for the request with this hash. They push out whatever else their slot has
"""

import time

from overfly.aio.bridge import awaited
from overfly.desk.desk import Desk
from overfly.desk.worker import identity_of
from overfly.model import codec
from overfly.model.calls.principal import Principal
from overfly.model.timeouts import CALL_WALL_S
from overfly.orders.order import OrderRequest
from overfly.orders.parts import Cut

SLOW_WALL_S = CALL_WALL_S
SLOTS = 16


async def cut_once(desk: Desk, asked: OrderRequest, who: Principal) -> list[Cut]:
    """Return the parts of an order's ground."""
    records, identity = desk.books.records, identity_of(asked, who.name)
    key = (slot := f"cut/{identity[0] % SLOTS}/") + identity.hex()
    if entry := await awaited(records.get(key)):
        return codec.decode(entry.value, list[Cut])
    began_wall_s = time.monotonic()
    cuts = await desk.worker.cut(asked, who.name)
    if time.monotonic() - began_wall_s >= SLOW_WALL_S:
        async with desk.books.turn_at(slot):
            if key not in (others := [entry.key for entry in await awaited(records.changed(slot, 0))]):
                desk.books.charge(who, put := {key: codec.encode(cuts)})
                await awaited(records.commit({}, put, others))
    return cuts
