"""Reads a finished product back into what a step takes as an input.

A `product` step with an outline yields that outline, and then the product. The outline is carried along in the shots,
and only the last step cuts to it, since `change` must be able to repeat all steps before it.
"""

import io
import math
import re

import numpy as np
from msgspec.structs import replace

from overfly.imaging.camera import window_of
from overfly.imaging.feature_collection import START, read_features
from overfly.imaging.grid import Grid
from overfly.imaging.making import Making
from overfly.imaging.provenance import Provenance
from overfly.imaging.raster import BANDS, QUALITY, Band, Detections, Layers, Raster, Result, Shot
from overfly.imaging.stored import RASTER_TAG, as_raster
from overfly.model import codec
from overfly.model.errors import OverflyError
from overfly.model.jobs.job import Outline

_OUTLINED = b"outlined"
_STARTS = b"II*\0\x08\0\0\0", b"II+\0\x08\0\0\0", START, _OUTLINED
_PIXEL_SCALE, _TIEPOINT, _METADATA = 33550, 33922, 42112
_GREEN_AS_INFRARED = re.compile('"OVERFLY_NEAR_INFRARED">(partly )?green<')
"""Up to release 0.4.0, only this tag said that a product's fourth band is a copy of green."""


def is_product(data: bytes) -> bool:
    """Return whether a step's input is a product, and not an output in the format of `encoding.py`."""
    return data.startswith(_STARTS)


def is_whole_product(data: bytes) -> bool:
    return is_product(data) and not data.startswith(_OUTLINED)


def as_taken(product: bytes, outline: Outline) -> bytes:
    """Return the output of a `product` step."""
    if not outline:
        return product
    rings = codec.encode_bare([[(lon + 0.0, lat + 0.0) for lon, lat in ring] for ring in outline])
    return b"".join((_OUTLINED, len(rings).to_bytes(4, "little"), rings, product))


def _taken(data: bytes) -> tuple[bytes, Outline, Provenance]:
    from overfly.imaging.product import describe  # loads slowly, and a satellite reads no products

    outline: Outline = ()
    if data.startswith(_OUTLINED):
        start = len(_OUTLINED) + 4
        end = start + int.from_bytes(data[start - 4 : start], "little")
        outline, data = codec.decode_bare(data[start:end], Outline), data[end:]
    return data, outline, describe(data)


def making_of_product(data: bytes) -> Making | None:
    """Return how the output of a `product` step was made, if it is a rectified tile."""
    tile = _taken(data)[2].tile
    return tile.making if tile else None


def shots_of_product(data: bytes) -> tuple[Shot, ...]:
    return _taken(data)[2].shots


def content_bytes(data: bytes) -> int:
    """Return the size of a step's input or output. That of a product leaves out its overviews and its padding."""
    if not is_product(data) or (about := _taken(data)[2]).is_detections:
        return len(data)
    return about.width * about.height * len(about.bands) * np.dtype(about.data_type).itemsize


def read_product(data: bytes, *, with_quality: bool = False) -> Result:
    """Return what was written as this product. By default a change lacks its `quality`, as it does between steps."""
    product, outline, about = _taken(data)
    result = _read(product, about)
    if isinstance(result, Raster) and not with_quality:
        result = replace(result, quality=None)
    if about.tile and isinstance(result, Raster):
        shot, grains_deg = replace(result.shots[0], wanted=outline), about.tile.enlarged_from_deg
        return replace(result, area=window_of(shot), shots=(shot,), enlarged_from_deg=grains_deg)
    if outline:
        raise OverflyError(
            "an earlier release made its input, so it cannot be cut to an outline; order it again"
        )
    return result


def _read(data: bytes, about: Provenance) -> Result:
    import tifffile

    if about.is_detections:
        return Detections(read_features(data), about.shots)
    with tifffile.TiffFile(io.BytesIO(data)) as tiff:
        page = tiff.pages.first
        (per_column, per_row, _), corner = page.tags[_PIXEL_SCALE].value, page.tags[_TIEPOINT].value
        values = page.asarray(maxworkers=1).reshape(about.height, about.width, len(about.bands))
        tags = page.tags[_METADATA].value
    grid = Grid(about.width, about.height, corner[3], corner[4], per_column, -per_row)
    bands, shots = tuple(map(Band, about.bands, about.scales, about.offsets)), about.shots
    values.setflags(write=False)
    layers = Layers(values, grid, bands, math.nan if about.nodata is None else float(about.nodata), shots)
    has_colours = about.bands[:3] == ("red", "green", "blue") and len(bands) == BANDS + (bands[-1] == QUALITY)
    is_raster = has_colours and ((about.data_type, about.nodata) == ("uint8", 0) or RASTER_TAG in tags)
    if _GREEN_AS_INFRARED.search(tags):
        shots = tuple(replace(it, lacks_infrared=True) for it in shots)
    return replace(as_raster(layers, about.bounds) if is_raster else layers, shots=shots)
