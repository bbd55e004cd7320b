"""Cuts STAPI areas into tiles, outlines tiles and draws detections, in a worker with limited time and memory."""

from collections.abc import Sequence

import msgspec

from overfly.aio.rpc import Message
from overfly.imaging.footprints import footprint
from overfly.model.errors import InputError
from overfly.orders.areas import Tile, tiles_of
from overfly.orders.limited_worker import LimitedWorker, Limits, answer_requests

LIMITS = Limits(cpu_s=2.0, memory_mb=256)
DRAWING_LIMITS = Limits(cpu_s=30.0, memory_mb=2048)
"""Those of a second worker, which draws detections. Nobody can simplify a product."""


class _Cut(Message, frozen=True):
    geojson: bytes
    """The area as JSON, whose numbers may be too large for MessagePack."""


class _Outline(Message, frozen=True):
    tiles: Sequence[Tile]


class _Draw(Message, frozen=True):
    product: bytes


_Request = _Cut | _Outline | _Draw


class GeometryWorker(LimitedWorker):
    def __init__(self, limits: Limits = LIMITS) -> None:
        super().__init__(_work, limits)

    async def tiles_of(self, geojson: object, by: str = "") -> list[Tile]:
        return msgspec.convert(await self._ask(_Cut(msgspec.json.encode(geojson)), by), list[Tile])

    async def footprint(self, tiles: Sequence[Tile], by: str = "") -> dict[str, object]:
        return dict(await self._ask(_Outline(tiles), by))

    async def quicklook(self, product: bytes, by: str = "") -> bytes:
        return bytes(await self._ask(_Draw(product), by))


def _work(cpu_s: str, memory_mb: str) -> None:
    answer_requests(_Request, _result_of, cpu_s, memory_mb)


def _result_of(request: _Request) -> object:
    match request:
        case _Cut(geojson):
            return tiles_of(msgspec.json.decode(geojson))
        case _Outline(tiles):
            return footprint(tiles)
        case _Draw(product):
            from overfly.imaging.quicklook import quicklook  # loads Pillow, which areas can do without

            try:
                return quicklook(product)
            except Exception as error:  # Its bytes are whatever a satellite sent.
                raise InputError(repr(error)) from None
