"""Serves what is new in a period of a standing `change`. It is made on request from the products, and is not stored."""

import asyncio
from collections.abc import Callable
from datetime import datetime, timedelta
from functools import partial
from typing import Annotated, TypeVar

from fastapi import APIRouter, Path, Request, Response
from fastapi.responses import StreamingResponse
from starlette.exceptions import HTTPException

from overfly.api.description import Call
from overfly.api.guards.access import holder_of
from overfly.desk import series
from overfly.desk.desk import Desk
from overfly.desk.routes import requests
from overfly.imaging.new_change import NewChange
from overfly.model.errors import NotFound, Refused, SceneUnreadable, Unavailable
from overfly.model.jobs.job_format import GEOTIFF
from overfly.orders.baselines import tiles_in
from overfly.orders.order import Order, Part

MAX_PRODUCT_BYTES = 256_000_000
CALLS = {"get /v1/orders/{key}/parts/{number}/new": Call(GEOTIFF, (200, 403, 404, 409, 410, 422))}
_CHUNK_BYTES = 1 << 20
_T = TypeVar("_T")


def new_change_routes(desk: Desk) -> APIRouter:
    routes = APIRouter(tags=["orders"])

    @routes.get("/v1/orders/{key}/parts/{number}/new")
    async def new(request: Request, key: str, number: Annotated[int, Path(ge=1)]) -> Response:
        """Get what is new since each pixel's last clear look, in one part of a period of a standing `change`.

        Parts count from 1. The GeoTIFF has the bands of the product, and a sixth that says which look that was.
        """
        if holder_of(request).is_read_only:
            raise HTTPException(403, "an observer's token gets no products")
        order = await requests.find(desk, Order, key, request)
        if not series.is_in_series(order):
            raise Refused(f"order {order.key!r} is in no series of a standing `change`; download its product")
        if number > len(order.parts) or order.parts[number - 1].status != "delivered":
            raise NotFound(f"order {order.key!r} has no delivered part {number}")
        # An owner's calls take turns, so that they hold the memory of one, and hold up nobody else's.
        async with desk.books.turn_at((NewChange, order.owner)):
            data = await _new_in(desk, order, number - 1)
        chunks = (data[start : start + _CHUNK_BYTES] for start in range(0, len(data), _CHUNK_BYTES))
        return StreamingResponse(chunks, headers={"Content-Length": str(len(data))}, media_type=GEOTIFF)

    return routes


async def _new_in(desk: Desk, order: Order, index: int) -> bytes:
    own = order.parts[index].job
    if (product := await _product(desk, own)) is None:
        raise HTTPException(410, f"the product of {own!r} has been deleted, or has expired")
    new = await _made(own, partial(NewChange, product, await asyncio.to_thread(desk.open_scenes)))
    parts, are_all = await _looks_before(desk, order, index)
    for part in parts:
        if not new.wants_more:
            are_all = False
            break
        if not part.ended:
            raise Refused(f"the earlier part {part.job!r} is still under way; ask again once it has ended")
        if (product := await _product(desk, part.job)) is None:
            await _made(own, partial(new.pass_over, part.job))
        else:
            await _made(part.job, partial(new.look_back_to, part.job, product))
    if not are_all:
        await _made(own, new.give_up)
    return await _made(own, partial(new.as_cog, desk.ground.fleet.epoch))


async def _looks_before(desk: Desk, order: Order, index: int) -> tuple[list[Part], bool]:
    """Return the parts that may have been captured before one of `order`, latest first, and whether those are all."""
    own = await _captured(desk, order, order.parts[index])
    found = series.parts_before(order, index, desk.books.all(Order), own)
    are_all = series.has_all_before(order, index, desk.books.all(Order), own)
    if series.take_turns([order, *(period for period, _ in found)]):
        return [part for _, part in found], are_all
    timed = [(await _captured(desk, period, part), part) for period, part in found]
    return [part for time, part in sorted(timed, key=lambda it: it[0], reverse=True) if time < own], are_all


async def _captured(desk: Desk, period: Order, part: Part) -> datetime:
    """Return when a part's product was first captured. For one that has none, that is when its period opened."""
    history = await desk.ground.history(part.job) if part.status == "delivered" else None
    times_s = [tile.time_s for tile in tiles_in(history)] if history else []
    return desk.ground.fleet.epoch + timedelta(seconds=min(times_s)) if times_s else period.created


async def _product(desk: Desk, key: str) -> bytes | None:
    record = await desk.ground.status(key)
    if (
        record
        and record.delivery
        and (parts := record.delivery.parts)
        and parts.size_bytes > MAX_PRODUCT_BYTES
    ):
        raise Refused(
            f"the product of {key!r} has over {MAX_PRODUCT_BYTES:,} bytes; download the products, and subtract "
            "their fourth bands"
        )
    return await desk.ground.product(key)


async def _made(key: str, make: Callable[[], _T]) -> _T:
    """Work on a product in a thread. Its bytes are whatever a satellite sent, and may be no image at all."""
    try:
        return await asyncio.to_thread(make)
    except MemoryError:
        raise Unavailable("this site is short of memory; ask again, here or at another site") from None
    except SceneUnreadable as error:
        raise Unavailable(str(error)) from None
    except Exception as error:
        raise Refused(
            f"the product of {key!r} cannot be read ({error}); delete it to go on with no data in its place"
        ) from None
