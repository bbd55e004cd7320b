"""Holds a step to the size of pixel that was ordered, or else to the least number of pixels that a product has."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from overfly.imaging.camera import window_of
from overfly.imaging.grid import LONGEST_DEG_M, MIN_PIXELS, grid_at, union
from overfly.imaging.infrared import with_blends_unmeasured
from overfly.imaging.operations import Context, mosaic
from overfly.imaging.raster import Detections, Layers, Raster, Result
from overfly.imaging.windows import centres
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import OpCost
from overfly.model.jobs.job import MOSAIC

_SLACK = 1.02
"""A pixel counts as the ordered one if their sides differ by less than this factor."""
_MOST_COARSER = 1.06
"""`overfly op try` rounds an `output_ratio` up by as much as a tenth, which makes a pixel's side so much longer."""
_FINEST_OF_CELLS = 0.9
"""A picture of shared tiles has no pixel whose side is less than this share of theirs."""


def as_ordered_for(cost: OpCost, given: Result, context: Context) -> Result:
    """Return a plug-in's input, with the pixels from which its `cost` says that it makes the ordered ones."""
    if not (context.pixel_deg and isinstance(given, Raster)):
        return given
    pixel_deg = context.pixel_deg * math.sqrt(cost.pixel_ratio)
    if given.fits_its_area and 1 / _SLACK < _pixel_deg(given) / pixel_deg < _SLACK:
        return given
    return _resampled(given, replace(context, pixel_deg=pixel_deg))


def as_ordered_of(op: str, result: Result, context: Context) -> Result:
    """Return a plug-in's image with the ordered pixels, or raise `OverflyError` if its own are coarser.

    Of finer pixels it takes the nearest, so no value is made up.
    """
    if not context.pixel_deg or isinstance(result, Detections):
        return result
    own, ratio = result.grid, _pixel_deg(result) / context.pixel_deg
    if ratio > _MOST_COARSER * (1 + 1 / min(own.width, own.height)):
        raise OverflyError(
            f"the plug-in for {op} must return pixels of {context.pixel_deg * LONGEST_DEG_M:.3g} m, as were ordered, "
            f"not of {_pixel_deg(result) * LONGEST_DEG_M:.3g} m; declare it as `overfly op try` says"
        )
    if 1 / _SLACK < ratio < _SLACK and (not isinstance(result, Raster) or result.fits_its_area):
        return result
    if isinstance(result, Raster):
        return _resampled(result, context)
    grid = grid_at(result.area, context.pixel_deg)
    lons, lats = centres(grid, grid.lon)
    rows = ((lats - own.lat) // own.lat_per_row).clip(0, own.height - 1).astype(np.int64)
    columns = ((lons - own.lon) // own.lon_per_column).clip(0, own.width - 1).astype(np.int64)
    return replace(result, values=result.values[rows, columns], grid=grid)


def least_for_wanted(inputs: Sequence[Result], ground: float | None) -> int:
    """Return the `Context.pixels` with which a picture of shared tiles has `MIN_PIXELS` once it is cut to its order.

    It is 0 if the tiles have too few for that. The pool gives such an order captures of its own.
    """
    shared = [it for it in inputs if isinstance(it, Raster) and any(shot.wanted for shot in it.shots)]
    if not shared:
        return 0
    shots = [shot for it in shared for shot in it.shots]
    wanted = union([window_of(replace(it, outline=it.wanted or it.outline)) for it in shots])
    if (pixel_ground := wanted.ground / MIN_PIXELS) < (_FINEST_OF_CELLS * min(map(_pixel_deg, shared))) ** 2:
        return 0
    return math.ceil((ground or union([it.area for it in shared]).ground) / pixel_ground)


def _resampled(raster: Raster, context: Context) -> Raster:
    return with_blends_unmeasured(MOSAIC, mosaic([raster], context), [raster], context)


def _pixel_deg(image: Raster | Layers) -> float:
    return image.grid.pixel_deg((image.area.south + image.area.north) / 2)
