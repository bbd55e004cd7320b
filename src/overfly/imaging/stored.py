"""Turns a raster into the bands of its product, and back.

A raster's pixel has no data only if all its bands are 0, but a GeoTIFF has one no-data value for each band by
itself. So a raster in which 0 is a value gets another no-data value, which none of its pixels has.

Near infrared that was not measured has no data in a product. Green stands in for it again when that is read.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.grid import Bounds
from overfly.imaging.raster import BANDS, NEAR_INFRARED, NO_INFRARED, WIDE_NODATA, Layers, Raster
from overfly.imaging.windows import infrared_gaps

INFRARED_TAG = "OVERFLY_NEAR_INFRARED"
"""The tag in which a product says whether its scenes had near infrared."""
RASTER_TAG = "OVERFLY_RASTER"
"""The tag by which a product with a no-data value other than 0 says that it is a raster, and not layers."""


def as_stored(raster: Raster) -> Layers:
    """Return the bands of a raster's product. Near infrared that was not measured has no data."""
    layers = raster.layers
    if np.count_nonzero(raster.pixels) < BANDS * np.count_nonzero(raster.words):
        is_used = np.zeros(WIDE_NODATA, np.bool_)
        is_used[raster.pixels] = True
        nodata = int(max(np.flatnonzero(~is_used), default=WIDE_NODATA))
        values = layers.values.astype(np.min_scalar_type(nodata))
        values[~raster.has_data] = nodata
        layers = replace(layers, values=values, nodata=nodata)
    if gaps := infrared_gaps(raster):
        layers = replace(layers, values=layers.values.copy())
        for gap in gaps if raster.unmeasured is None else [raster.unmeasured]:
            layers.values[..., BANDS - 1][gap] = layers.nodata
    return layers


def as_raster(stored: Layers, area: Bounds) -> Raster:
    """Return the raster for which `as_stored` gave these bands."""
    values, fourth = stored.values[..., :BANDS], stored.bands[BANDS - 1]
    pixels = np.array(np.where(values == stored.nodata, 0, values) if stored.nodata else values, np.uint8)
    quality = stored.values[..., BANDS] if len(stored.bands) > BANDS else None
    raster = Raster(pixels, stored.grid, area, shots=stored.shots, quality=quality)
    if fourth.name not in (NEAR_INFRARED, NO_INFRARED):
        raster = replace(raster, measure=fourth.name, scale=fourth.scale, offset=fourth.offset)
    pixels.setflags(write=False)
    return with_stand_in(raster, values[..., BANDS - 1] == stored.nodata)


def with_stand_in(raster: Raster, is_empty: NDArray[np.bool_]) -> Raster:
    """Return `raster` with green in the pixels whose near infrared `is_empty`, which it then states as unmeasured."""
    if not (gaps := infrared_gaps(raster)):
        return raster
    pixels = raster.pixels.copy()
    for box in gaps:
        np.copyto(pixels[box][..., BANDS - 1], pixels[box][..., 1], where=is_empty[box])
    pixels.setflags(write=False)
    return with_unmeasured(replace(raster, pixels=pixels), is_empty)


def with_unmeasured(raster: Raster, unmeasured: NDArray[np.bool_]) -> Raster:
    """Return `raster`, which states that these pixels have no near infrared. If none has any, its shots say enough."""
    has_data = raster.has_data
    has_none = raster.all_shots_lack_infrared and unmeasured[has_data].all()
    return replace(raster, unmeasured=None if has_none else unmeasured & has_data)
