"""Tells how a scene's stored values become reflectance: each is multiplied by a scale, and an offset is added."""

import math
import re
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import rasterio

from overfly.imaging.raster import FULL_REFLECTANCE
from overfly.imaging.scenes.bands import Bands
from overfly.imaging.scenes.header import LANDSAT_7, LANDSAT_8, PLANET, Header, Unsettled, has_word
from overfly.model.fleet import SceneKeys

USUAL_SCALES = {"uint8": 1 / FULL_REFLECTANCE, "uint16": 1e-4, "int16": 1e-4, "float32": 1.0, "float64": 1.0}
"""The reflectance of one count, in a file that says nothing of it."""
OFFSET_KEY = "offset = -0.1 if it has ESA's own counts, or offset = 0 if they were harmonised"
_SCALE_KEY = "scale = 0.0001, or whatever turns its values into reflectance, and any `offset`"
_LANDSAT_KEY = "scale = 0.0000275 and offset = -0.2 for Collection 2, Level 2, or else those of its MTL file"
_ESA_OFFSETS = "BOA_ADD_OFFSET", "RADIO_ADD_OFFSET"
_COUNTS = "uint16", "int16"
_SAMPLE_SIDE = 128
_DARKEST, _BRIGHTEST = 0.03, 255 / FULL_REFLECTANCE
"""No daylit scene is all darker than the first reflectance. The camera shows all above the second as white."""


class Coding(NamedTuple):
    scale: float
    offset: float
    has_scale: bool
    has_offset: bool
    """These two say whether the file or the fleet file gives the number, which is otherwise the usual one."""


def coding_of(
    file: rasterio.DatasetReader, header: Header, bands: Bands, band: int, keys: SceneKeys
) -> Coding:
    dtype = file.dtypes[band - 1]
    # Whatever has turned counts into reflectances may have left the counts' tags behind.
    has_counts = dtype in _COUNTS or keys.scale not in (None, 1)
    scale, offset = None, None
    if (own := (file.scales[band - 1], file.offsets[band - 1])) != (1, 0):
        scale, offset = own
    elif has_counts:
        scale, offset = _tagged(header, band)
    scale, offset = keys.scale or scale, offset if keys.offset is None else keys.offset
    if dtype in _COUNTS and bands.sensor in (LANDSAT_7, LANDSAT_8) and None in (scale, offset):
        raise Unsettled("has Landsat's counts, and does not give their scale and offset", _LANDSAT_KEY)
    if has_counts and bands.sensor == PLANET and scale is None and not has_word(header.stem, "SR|TOAR"):
        raise Unsettled("has radiance by its name, where Planet's SR products have reflectance", _SCALE_KEY)
    if offset is None and dtype != "uint8" and _had_an_offset(header, band):
        raise Unsettled("is of Sentinel-2's baseline 04.00 or later, and gives no offset", OFFSET_KEY)
    is_rendered = dtype == "uint8"  # An offset is for counts, and such a picture has none left.
    return Coding(
        scale or USUAL_SCALES[dtype], offset or 0.0, scale is not None, offset is not None or is_rendered
    )


def _tagged(header: Header, band: int) -> tuple[float, float] | tuple[None, None]:
    """Return the scale and offset in the tags that GDAL passes on from ESA's products, or in those of NetCDF."""

    def number(*tags: str) -> float | None:
        if (text := header.tag(band, *tags)) is None:
            return None
        with suppress(ValueError):
            if math.isfinite(value := float(text)):
                return value
        raise Unsettled(f"has a tag {tags[0]} that is no number", _SCALE_KEY)

    if (counts := number(*_ESA_OFFSETS)) is not None:
        whole = number("BOA_QUANTIFICATION_VALUE", "QUANTIFICATION_VALUE") or 10_000
        return 1 / whole, counts / whole
    if (scale := number("SCALE_FACTOR")) and scale != 1:
        return scale, number("ADD_OFFSET") or 0.0
    return None, None


def check_values(file: rasterio.DatasetReader, numbers: list[int], codings: list[Coding]) -> None:
    """Raise `Unsettled` if a sample of the scene cannot be reflectance, so that its products would be blank."""
    shape = len(numbers), min(file.height, _SAMPLE_SIDE), min(file.width, _SAMPLE_SIDE)
    sample = file.read(numbers, out_shape=shape, masked=True).astype(np.float64).filled(np.nan)
    stored = sample[:, np.isfinite(sample).all(axis=0) & (sample > 0).any(axis=0)]
    if not stored.size:
        return
    values = np.array([row * one.scale + one.offset for row, one in zip(stored, codings, strict=True)])
    low, high = np.percentile(values.min(axis=0), 10), values.max()
    darkest, brightest = (0, 2) if all(one.has_scale for one in codings) else (_DARKEST, _BRIGHTEST)
    if low > brightest or high < darkest:
        raise Unsettled(
            f"would have reflectances from {low:.3g} to {high:.3g}, where land has 0.02 to 0.5", _SCALE_KEY
        )


def _had_an_offset(header: Header, band: int) -> bool:
    """Return whether the file was made from a product of ESA's whose counts had an offset."""
    text = f"_N{header.tags.get('PROCESSING_BASELINE', '').replace('.', '').zfill(4)}_{header.stem}_"
    return re.search(r"_N0[4-9]\d\d_", text) is not None or header.tag(band, *_ESA_OFFSETS) not in (None, "0")
