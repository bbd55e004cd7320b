"""A forecast of the total cloud cover that an operator has handed in, small enough for one write to the records."""

import math
import zlib
from datetime import datetime
from itertools import pairwise
from typing import Annotated

from msgspec import Meta, Struct

from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.model.inputs.fields import Latitude, Longitude

GRIB = "application/x-grib"
MOST_VALUES = 1_300_000
"""In steps of `STEP_PERCENT`, so many fit in one request however ragged the cloud is."""
STEP_PERCENT = 10
MOST_TIMES = 200
NO_VALUE = 255
_FINEST_DEG, _LEAST_GAP_S = 1e-6, 1e-3
"""Readers divide by a cell's size, and by the gap between two times."""
MOST_LOOKS = 1000

_MissionTime = Annotated[float, Meta(ge=0, le=1e10)]


class Grid(Extensible, frozen=True):
    """Cells of latitude and longitude, from their north-western corner on."""

    north: float
    west: float
    lat_step: float
    """It is negative."""
    lon_step: float
    rows: int
    columns: int

    @property
    def is_global(self) -> bool:
        return (self.columns + 0.5) * self.lon_step >= 360


class CloudForecast(Extensible, frozen=True):
    grid: Grid
    times_s: tuple[float, ...]
    percent: bytes
    """A byte for each time, row and column, compressed by zlib."""

    def values(self) -> bytes:
        """Return those bytes. Raise `InputError` unless they and the times fit the grid."""
        grid, times_s = self.grid, (-1e10, *self.times_s, 1e10)
        has_cells = _FINEST_DEG <= -grid.lat_step <= 180 and _FINEST_DEG <= grid.lon_step <= 360
        is_grid = has_cells and min(grid.rows, grid.columns) > 0
        if not (is_grid and math.hypot(grid.north, grid.west) < 720):
            raise InputError("grid: is no grid of latitudes and longitudes; send the GRIB file itself")
        if not (
            2 <= len(self.times_s) <= MOST_TIMES and all(b - a >= _LEAST_GAP_S for a, b in pairwise(times_s))
        ):
            raise InputError(
                f"times_s: give 2 to {MOST_TIMES} mission times, in order and at least 1 ms apart"
            )
        try:
            values = (stream := zlib.decompressobj()).decompress(self.percent, MOST_VALUES + 1)
        except zlib.error as error:
            raise InputError(f"percent: is damaged ({error}); send it again") from None
        if not stream.eof or len(values) != len(self.times_s) * grid.rows * grid.columns:
            raise InputError(f"percent: give one value for each time and cell, and at most {MOST_VALUES:,}")
        if values.translate(None, bytes((*range(101), NO_VALUE))):
            raise InputError(f"percent: give values up to 100, or {NO_VALUE} for none")
        return values


class GivenForecast(Extensible, frozen=True):
    at_s: float
    by: str
    forecast: CloudForecast


class CloudQuestion(Struct, frozen=True, forbid_unknown_fields=True):
    looks: Annotated[tuple[tuple[Latitude, Longitude, _MissionTime], ...], Meta(max_length=MOST_LOOKS)]
    percent: Annotated[float, Meta(ge=0, le=100)]
    """A look is cloudy if cloud covers more than this."""


class ForecastStatus(Struct, frozen=True):
    """What an operator is told of the forecast that holds. All is None if none has been handed in."""

    given: datetime | None = None
    by: str | None = None
    covers: str | None = None
    """Its times and its area, in words."""
