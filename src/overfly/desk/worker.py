"""Works out areas and schedules in a process with limited time and memory, since a short one can take any amount."""

import asyncio
import hashlib
from collections import deque
from datetime import datetime
from weakref import WeakValueDictionary

import msgspec
import shapely
from shapely.geometry.base import BaseGeometry

from overfly.aio.rpc import Message
from overfly.desk.schedules import first_period
from overfly.model.errors import InputError
from overfly.orders.geojson import parts_of
from overfly.orders.limited_worker import LimitedWorker, Limits, answer_requests
from overfly.orders.order import OrderRequest, Period
from overfly.orders.parts import Cut, cut_into_parts, widened
from overfly.orders.zones import UTC_OFFSET

LIMITS = Limits(cpu_s=6.0, memory_mb=1024)
_KEPT_AREAS = 16


class _Cut(Message, frozen=True):
    request: bytes
    """An `OrderRequest` as JSON, since the numbers in its area may be too large for MessagePack."""


class _FirstPeriod(Message, frozen=True):
    schedule: str
    starts: str
    """As text, since MessagePack keeps no offset."""
    time: datetime
    may_have_begun: bool
    zone: str


class Worker(LimitedWorker):
    def __init__(self) -> None:
        super().__init__(_work, LIMITS)
        self._latest = deque[tuple[bytes, list[Cut]]](maxlen=_KEPT_AREAS)
        self._turns = WeakValueDictionary[bytes, asyncio.Lock]()

    async def cut(self, asked: OrderRequest, by: str) -> list[Cut]:
        """Return the parts of an order's ground.

        Each try of a request asks for them again. So the latest results are kept, and a try waits for the one before.
        """
        async with self._turns.setdefault(identity := identity_of(asked, by), asyncio.Lock()):
            if not (cuts := dict(self._latest).get(identity)):
                too_hard = "area: is too intricate to work out; simplify it, or split it into several orders"
                cuts = msgspec.convert(await self._ask(_Cut(_as_json(asked)), by, too_hard), list[Cut])
                self._latest.append((identity, cuts))
            return cuts

    async def first_period(
        self,
        schedule: str,
        starts: datetime,
        time: datetime,
        by: str,
        *,
        may_have_begun: bool = False,
        zone: str = UTC_OFFSET,
    ) -> Period | None:
        too_hard = "schedule: its next date takes too long to find; simplify it, or give a later `starts`"
        found = await self._ask(
            _FirstPeriod(schedule, starts.isoformat(), time, may_have_begun, zone), by, too_hard
        )
        return msgspec.convert(found, Period) if found else None


def identity_of(asked: OrderRequest, by: str) -> bytes:
    """Return a hash that is the same for each try of one client's request."""
    return hashlib.sha256(by.encode() + _as_json(asked)).digest()


def _as_json(asked: OrderRequest) -> bytes:
    return msgspec.json.encode({name: getattr(asked, name) for name in OrderRequest.__struct_fields__})


def _work(cpu_s: str, memory_mb: str) -> None:
    answer_requests(_Cut | _FirstPeriod, _result_of, cpu_s, memory_mb)


def _result_of(request: _Cut | _FirstPeriod) -> object:
    if isinstance(request, _FirstPeriod):
        return first_period(
            request.schedule,
            datetime.fromisoformat(request.starts),
            request.time,
            may_have_begun=request.may_have_begun,
            zone=request.zone,
        )
    return cuts_for(msgspec.json.decode(request.request, type=OrderRequest))


def cuts_for(asked: OrderRequest) -> list[Cut]:
    shapes = _shapes_of(asked)
    return cut_into_parts(widened(shapes, asked.width_km) if asked.width_km else shapes, asked.tile_mb)


def _shapes_of(asked: OrderRequest) -> list[BaseGeometry]:
    if (asked.area is None) == (asked.area_file is None):
        raise InputError("order: give either `area` or `area_file`")
    if asked.area_file is not None:
        from overfly.desk.area_files import shapes_in  # loads GDAL

        return shapes_in(asked.area_file)
    if not isinstance(asked.area, tuple):
        return parts_of(asked.area)
    west, south, east, north = asked.area
    if not (box := shapely.box(west, south, east + 360 * (east < west), north)).area or south > north:
        raise InputError("area: a bounding box is [west, south, east, north], and must enclose some ground")
    return [box]
