"""Reads a finished product back into what a step takes as an input."""

import io
import math

import numpy as np

from overfly.imaging.feature_collection import START, read_features
from overfly.imaging.grid import Grid
from overfly.imaging.raster import BANDS, NEAR_INFRARED, QUALITY, Band, Detections, Layers, Raster, Result

_STARTS = b"II*\0\x08\0\0\0", b"II+\0\x08\0\0\0", START
_PIXEL_SCALE, _TIEPOINT = 33550, 33922


def is_product(data: bytes) -> bool:
    """Return whether a step's input is a product, and not an output in the format of `encoding.py`."""
    return data.startswith(_STARTS)


def read_product(data: bytes) -> Result:
    """Return what was written as this product. The `quality` of a change is left out, as it is between steps."""
    import tifffile  # loads slowly, and a satellite reads no products

    from overfly.imaging.product import describe

    about = describe(data)
    if about.is_detections:
        return Detections(read_features(data), about.shots)
    with tifffile.TiffFile(io.BytesIO(data)) as tiff:
        page = tiff.pages.first
        (per_column, per_row, _), corner = page.tags[_PIXEL_SCALE].value, page.tags[_TIEPOINT].value
        values = page.asarray(maxworkers=1).reshape(about.height, about.width, len(about.bands))
    grid = Grid(about.width, about.height, corner[3], corner[4], per_column, -per_row)
    bands = tuple(map(Band, about.bands, about.scales, about.offsets))
    is_raster = about.bands[:3] == ("red", "green", "blue") and len(bands) == BANDS + (bands[-1] == QUALITY)
    if not (is_raster and about.data_type == "uint8" and about.nodata == 0):
        values.setflags(write=False)
        return Layers(
            values, grid, bands, math.nan if about.nodata is None else float(about.nodata), about.shots
        )
    pixels, fourth = np.ascontiguousarray(values[..., :BANDS]), bands[BANDS - 1]
    pixels.setflags(write=False)
    scaling = (1.0, 0.0) if fourth.name == NEAR_INFRARED else (fourth.scale, fourth.offset)
    return Raster(pixels, grid, about.bounds, fourth.name, about.shots, *scaling)
