"""Short ways to make outputs for the imaging tests."""

from datetime import UTC, datetime
from typing import Any

from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model.fleets.fleet import Crosslink, Fleet, GroundLink, Hardware, OpCost, Settings


def fleet_with(*ops: str, **settings: Any) -> Fleet:
    return Fleet(
        name="imaging",
        epoch=datetime(2027, 1, 4, tzinfo=UTC),
        satellites=(),
        stations=(),
        satellite=Hardware(128_000, 40, 15),
        crosslink=Crosslink(2, 3000, 80, 670, 200, 10, 120, 600, 10),
        ground_link=GroundLink(10, 400, 2, 30),
        ops={op: OpCost(40, 0.5) for op in ops},
        settings=Settings(**settings),
    )


IMAGER = Imager(fleet_with())
FARMLAND = 45.0, 4.2


def capture(
    lat: float,
    lon: float,
    time_s: float = 0,
    view: tuple[float, float] = (25, 50),
    size_mb: float = 3000,
    product: bool = False,
) -> bytes:
    return IMAGER.capture(Shot("a-000", lat, lon, time_s, *view), size_mb, product=product)


def step(op: str, *inputs: bytes, size_mb: float = 3000, product: bool = False) -> bytes:
    return Imager(fleet_with(op), stand_ins=()).compute(op, inputs, size_mb, product=product)
