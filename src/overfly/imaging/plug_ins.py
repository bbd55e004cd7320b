"""The time and memory limits of a plug-in operation, and the checks that make its result safe for later steps."""

import math

import msgspec
import numpy as np

from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.raster import BANDS, Raster
from overfly.model.errors import OverflyError
from overfly.model.fleet import OpCost
from overfly.processes.limited import Limits

TIME_S, TIME_S_PER_MB = 10, 1
MEMORY_MB, MEMORY_MB_PER_MB = 1000, 20
"""A plug-in's default time and memory limits, and the increase in each per MB of the step's real inputs and output."""

_SPARE_PIXELS = 1_000_000
_MAX_PIXELS_SHARE = 4
"""A plug-in's result may have this many times the planned number of pixels, plus `_SPARE_PIXELS`.

The pieces of a larger output would exceed the size that a radio accepts.
"""
_MIN_SPAN_DEG = 1e-4
"""The minimum extent of a plug-in result's grid or area, about 10 m. Resampling divides by that extent."""
_MAX_MEASURE_CHARS = 200


def limits_of(cost: OpCost, real_bytes: int) -> Limits:
    """Return a plug-in's time and memory limits: those in `cost`, or else defaults that grow with `real_bytes`."""
    real_mb = real_bytes // 1_000_000
    return Limits(
        cost.time_limit_s or TIME_S + TIME_S_PER_MB * real_mb,
        cost.memory_limit_mb or MEMORY_MB + MEMORY_MB_PER_MB * real_mb,
    )


def checked(op: str, result: object, wanted_pixels: int) -> Raster:
    """Return a plug-in's result in plain types, or raise an `OverflyError` that says what is wrong with it.

    Later built-in steps read the result inside the satellite's main process, so anything that could crash them must
    be rejected here.
    """
    must = f"the plug-in for {op} must return"
    if not isinstance(result, Raster):
        raise OverflyError(f"{must} a Raster, not {type(result).__name__}")
    try:
        described = msgspec.to_builtins((result.grid, result.area, result.measure), enc_hook=_plain)
        grid, area, measure = msgspec.convert(described, tuple[Grid, Bounds, str])
    except (TypeError, msgspec.ValidationError) as error:
        raise OverflyError(f"{must} a Raster with a Grid, Bounds and a text as measure ({error})") from error
    pixels, shape = np.ascontiguousarray(result.pixels), (grid.height, grid.width, BANDS)
    if pixels.dtype != np.uint8 or pixels.shape != shape:
        raise OverflyError(
            f"{must} uint8 pixels of shape {shape}, to fit their grid, not {pixels.dtype} of shape {pixels.shape}"
        )
    if grid.height * grid.width > _MAX_PIXELS_SHARE * wanted_pixels + _SPARE_PIXELS:
        raise OverflyError(
            f"{must} about {wanted_pixels} pixels, as its `output_ratio` says, not {grid.height * grid.width}"
        )
    if not _is_on_earth(grid):
        raise OverflyError(f"{must} a grid that covers some ground, not {grid}")
    if not _is_a_place(area):
        raise OverflyError(f"{must} an area that covers some ground, with west in [-180, 180), not {area}")
    if len(measure) > _MAX_MEASURE_CHARS or not measure.isprintable():
        raise OverflyError(f"{must} a measure of at most {_MAX_MEASURE_CHARS} printable characters")
    # 0 means "no data", so raise any band at 0 to 1 in a pixel whose other bands have data.
    return Raster(np.maximum(pixels, pixels.any(axis=2, keepdims=True)), grid, area, measure)


def _plain(value: object) -> object:
    if isinstance(value, np.generic):
        return value.item()
    raise TypeError(f"it has a {type(value).__name__}")


def _is_on_earth(grid: Grid) -> bool:
    across = grid.lon_per_column * grid.width, grid.lat_per_column * grid.width
    down = grid.lon_per_row * grid.height, grid.lat_per_row * grid.height
    if not all(abs(degrees) <= 720 for degrees in (grid.lon, grid.lat, *across, *down)):
        return False
    square_degrees = abs(across[0] * down[1] - across[1] * down[0])
    return square_degrees > _MIN_SPAN_DEG * max(math.hypot(*across), math.hypot(*down))


def _is_a_place(area: Bounds) -> bool:
    return (
        -180 <= area.west <= 180
        and _MIN_SPAN_DEG <= area.east - area.west <= 360 + _MIN_SPAN_DEG
        and -90 <= area.south <= area.north - _MIN_SPAN_DEG
        and area.north <= 90
    )
