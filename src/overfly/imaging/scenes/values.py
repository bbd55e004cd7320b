"""Tells how a scene's stored values become reflectance: each is multiplied by a scale, and an offset is added."""

import math
import re
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import rasterio

from overfly.imaging.raster import FULL_REFLECTANCE
from overfly.imaging.scenes.bands import COLOURS, Bands
from overfly.imaging.scenes.header import (
    LANDSAT_7,
    LANDSAT_8,
    PLANET,
    SENTINEL_2,
    Header,
    Unsettled,
    has_word,
)
from overfly.model.fleet import SceneKeys

_COUNTS = "uint16", "int16", "uint32", "int32"
USUAL_SCALES = {"uint8": 1 / FULL_REFLECTANCE, **dict.fromkeys(_COUNTS, 1e-4), "float32": 1.0, "float64": 1.0}
"""The reflectance of one count, in a file that says nothing of it."""
_SCALE_KEY = "scale = 0.0001, or whatever turns its values into reflectance, and any `offset`"
_LANDSAT_KEY = "scale = 0.0000275 and offset = -0.2 for Collection 2, Level 2, or else those of its MTL file"
_SAMPLE_SIDE = 128
_DARKEST, _BRIGHTEST = 0.03, 255 / FULL_REFLECTANCE
"""No daylit scene is all darker than the first reflectance. The camera shows all above the second as white."""
_SNOW = 1.5
"""No band of half a scene is so bright, even over snow or cloud."""
_NOISE = 0.02
"""How far below 0 the correction for the air can take a dark reflectance."""


class _Offset(NamedTuple):
    size: float
    key: str


_OFFSETS = {
    SENTINEL_2: _Offset(
        0.1, "offset = -0.1 if it has ESA's own counts, or offset = 0 if they were harmonised"
    ),
    LANDSAT_7: _Offset(0.2, _LANDSAT_KEY),
    LANDSAT_8: _Offset(0.2, _LANDSAT_KEY),
}
"""What providers add to each reflectance. Some who pass their scenes on take that off again, and some do not."""


class Coding(NamedTuple):
    scale: float
    offset: float
    has_scale: bool
    """Whether the file or the fleet file gives the scale, which is otherwise the usual one."""
    open_offset: _Offset | None
    """The offset that the sensor's counts may have, if neither file says whether these do."""


def coding_of(
    file: rasterio.DatasetReader, header: Header, bands: Bands, band: int, keys: SceneKeys
) -> Coding:
    dtype, own_scale = file.dtypes[band - 1], file.scales[band - 1]
    # Whatever has turned counts into reflectances may have left the counts' tags behind.
    has_counts = dtype in _COUNTS or keys.scale not in (None, 1)
    scale, offset = _tagged(header, band) if has_counts else (None, None)
    # GDAL gives a scale of 1 and an offset of 0 for a file that has none.
    scale = keys.scale or (scale if own_scale == 1 else own_scale)
    offset = (file.offsets[band - 1] or offset) if keys.offset is None else keys.offset
    if has_counts and scale is None and bands.sensor in (LANDSAT_7, LANDSAT_8):
        raise Unsettled("has Landsat's counts, and does not give their scale", _LANDSAT_KEY)
    if has_counts and scale is None and bands.sensor == PLANET and not has_word(header.stem, "SR|TOAR"):
        raise Unsettled("has radiance by its name, where Planet's SR products have reflectance", _SCALE_KEY)
    is_settled = offset is not None or dtype == "uint8" or _is_before_esas_offset(header)
    open_offset = None if is_settled else _OFFSETS.get(bands.sensor or "")
    return Coding(scale or USUAL_SCALES[dtype], offset or 0.0, scale is not None, open_offset)


def _tagged(header: Header, band: int) -> tuple[float, float] | tuple[None, None]:
    """Return the scale and offset in the tags that GDAL passes on from ESA's products, or in those of NetCDF."""

    def number(*tags: str) -> float | None:
        if (text := header.tag(band, *tags)) is None:
            return None
        with suppress(ValueError):
            if math.isfinite(value := float(text)):
                return value
        raise Unsettled(f"has a tag {tags[0]} that is no number", _SCALE_KEY)

    if (counts := number("BOA_ADD_OFFSET", "RADIO_ADD_OFFSET")) is not None:
        whole = number("BOA_QUANTIFICATION_VALUE", "QUANTIFICATION_VALUE") or 10_000
        return 1 / whole, counts / whole
    if (scale := number("SCALE_FACTOR")) and scale != 1:
        return scale, number("ADD_OFFSET") or 0.0
    return None, None


def check_values(file: rasterio.DatasetReader, numbers: list[int], codings: list[Coding]) -> None:
    """Raise `Unsettled` if a sample of the scene cannot be reflectance, or may still hold an offset."""
    shape = len(numbers), min(file.height, _SAMPLE_SIDE), min(file.width, _SAMPLE_SIDE)
    sample = file.read(numbers, out_shape=shape, masked=True).astype(np.float64).filled(np.nan)
    stored = sample[:, np.isfinite(sample).all(axis=0) & (sample > 0).any(axis=0)]
    if not stored.size:
        return
    values = np.array([row * one.scale + one.offset for row, one in zip(stored, codings, strict=True)])
    low, high = np.percentile(values.min(axis=0), 10), values.max()
    has_scale = all(one.has_scale for one in codings)
    darkest, brightest = (0, 2) if has_scale else (_DARKEST, _BRIGHTEST)
    if low > brightest or high < darkest or (not has_scale and np.median(values.max(axis=0)) > _SNOW):
        raise Unsettled(
            f"would have reflectances from {low:.3g} to {high:.3g}, where land has 0.02 to 0.5", _SCALE_KEY
        )
    if low < -2 * _NOISE and (taken_off := min(one.offset for one in codings)) < 0:
        raise Unsettled(
            f"would have reflectances of {low:.3g} with an offset of {taken_off:g}",
            "offset = 0 if that has been taken off already",
        )
    if len(set(numbers)) == len(COLOURS) and np.isin(stored[3], (1, 65_535)).all() and not has_scale:
        raise Unsettled(
            f"has a mask in band {numbers[3]}, and no near infrared",
            'bands = ["red", "green", "blue", "mask"]',
        )
    # Only ground that is darker than the offset shows that none has been added.
    if (offset := codings[0].open_offset) and np.percentile(values.min(axis=0), 2) > offset.size - _NOISE:
        raise Unsettled(
            f"gives no offset, and may have one of {offset.size}, since nothing in it is darker", offset.key
        )


def _is_before_esas_offset(header: Header) -> bool:
    """Return whether the file names a version of ESA's processor before 04.00, which brought the offset."""
    return has_word(header.stem, r"N0[0-3]\d\d") or bool(
        re.match(r"0?[0-3]\.", header.tags.get("PROCESSING_BASELINE", ""))
    )
