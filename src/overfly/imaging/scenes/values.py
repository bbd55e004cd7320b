"""Tells how a scene's stored values become reflectance: each is multiplied by a scale, and an offset is added."""

import math
import re
from contextlib import suppress
from itertools import product
from typing import NamedTuple

import numpy as np
import rasterio
from numpy.typing import NDArray
from rasterio.windows import Window

from overfly.imaging.raster import FULL_REFLECTANCE
from overfly.imaging.scenes.bands import COLOURS, has_sensors_bands
from overfly.imaging.scenes.header import Header, Unsettled
from overfly.model.fleets.fleet import CloudMask, SceneKeys

_COUNTS = "uint8", "uint16", "int16", "uint32", "int32"
DTYPES = (*_COUNTS, "float32", "float64")
_OFFSET_KEY = "offset = 0  # -0.1 for ESA's own counts of Sentinel-2 since 2022, -0.2 for Landsat's Level 2"
_SCALE_KEY = (
    f"scale = 0.0001  # reflectance = value * scale + offset; 0.0000275 for Landsat's Level 2\n{_OFFSET_KEY}"
)
_PICTURE_KEY = f"scale = {1 / FULL_REFLECTANCE}  # this keeps a picture's colours as they are\noffset = 0"
_MASK_VALUES = 0, 1, 255, 65_535
_SAMPLE_SIDE = 128
_PATCHES = 5
"""A mask is sampled in so many patches each way, and not from an overview, which may have blended its classes."""
_CLASSES_KEY = (
    "values = [3, 8, 9, 10] }  # each whole value that means cloud or its shadow; these are Sentinel-2's SCL"
)
_DARKEST, _BRIGHTEST = 0.03, 255 / FULL_REFLECTANCE
"""No daylit scene is all darker than the first reflectance. The camera shows all above the second as white."""
_SNOW = 1.5
"""No band of half a scene is so bright, even over snow or cloud."""
_NOISE = 0.02
"""How far below 0 the correction for the air can take a dark reflectance."""


class Coding(NamedTuple):
    scale: float
    offset: float
    has_scale: bool
    """Whether the file or the fleet file gives the scale. Floats without one are reflectances themselves."""


def coding_of(file: rasterio.DatasetReader, header: Header, band: int, keys: SceneKeys) -> Coding:
    dtype, own_scale = file.dtypes[band - 1], file.scales[band - 1]
    # Whatever has turned counts into reflectances, or into a picture, may have left the counts' tags behind.
    has_counts = dtype in _COUNTS or keys.scale not in (None, 1)
    scale, offset = _tagged(header, band) if has_counts and dtype != "uint8" else (None, None)
    # GDAL gives a scale of 1 where there is none, and writes an offset of 0 beside any scale. Neither states anything.
    scale = keys.scale or (scale if own_scale == 1 else own_scale)
    offset = (file.offsets[band - 1] or offset) if keys.offset is None else keys.offset
    if has_counts and scale is None:
        raise Unsettled(
            "does not give the scale of its counts", _PICTURE_KEY if dtype == "uint8" else _SCALE_KEY
        )
    # Providers add an offset. Some who pass their scenes on take that off again, and the pixels cannot tell.
    if offset is None and not _is_before_esas_offset(header):
        if has_sensors_bands(header):
            raise Unsettled("does not say whether its values still have their provider's offset", _OFFSET_KEY)
        if has_counts and dtype != "uint8":
            raise Unsettled("does not give the offset of its counts", _OFFSET_KEY)
    return Coding(scale or 1.0, offset or 0.0, scale is not None)


def _tagged(header: Header, band: int) -> tuple[float | None, float | None]:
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
        return scale, number("ADD_OFFSET")
    return None, None


def _sample(file: rasterio.DatasetReader, numbers: list[int]) -> NDArray[np.float64]:
    shape = len(numbers), min(file.height, _SAMPLE_SIDE), min(file.width, _SAMPLE_SIDE)
    return np.asarray(file.read(numbers, out_shape=shape, masked=True).astype(np.float64).filled(np.nan))


def check_alpha(file: rasterio.DatasetReader, band: int) -> None:
    """Raise `Unsettled` if the alpha band is no mask. GDAL marks the last of any four bands of 8 bits as alpha."""
    if not np.isin(np.nan_to_num(_sample(file, [band])), _MASK_VALUES).all():
        raise Unsettled(
            f"marks band {band} as alpha, though it holds more than a mask",
            'bands = ["red", "green", "blue", "nir"]  # in the file\'s order, with "alpha" if it is that',
        )


def check_cloud_values(file: rasterio.DatasetReader, mask: CloudMask) -> None:
    """Raise `Unsettled` if a sample of the band that marks cloud refutes the keys by which it would be read."""
    starts = (
        set(np.linspace(0, max(size - _SAMPLE_SIDE, 0), _PATCHES, dtype=int).tolist())
        for size in (file.width, file.height)
    )
    patches = (file.read(window=Window(*at, _SAMPLE_SIDE, _SAMPLE_SIDE)) for at in product(*starts))
    sample = np.hstack([patch.reshape(file.count, -1) for patch in patches])
    found, others = np.unique(sample[mask.band - 1]), np.delete(sample, mask.band - 1, axis=0)
    # Fill has a mark of its own, such as Landsat's 1, which says nothing of how cloud is marked.
    on_ground = sample[
        mask.band - 1, (np.isfinite(others) & (others != 0) & (others != file.nodata)).any(axis=0)
    ]
    marks = found[np.isfinite(found) & (found != 0) & (found != (file.nodata or 0))]
    seen = f"has values such as {', '.join(f'{it:g}' for it in marks[:6])} in band {mask.band}"
    key = f"cloud = {{ band = {mask.band}, {_CLASSES_KEY}"
    if (marks % 1).any():
        raise Unsettled(
            f"{seen}, which are no classes. Write that band again without scaling or blending", key
        )
    is_plain_mask = len(marks) < 2 and np.isin(marks, _MASK_VALUES).all()
    if not mask.values and not is_plain_mask:
        raise Unsettled(f"{seen}, and does not say which of them are cloud", key)
    if (
        mask.values
        and len(marks)
        and max(mask.values) < 256 < np.median(marks)
        and not np.isin(mask.values, on_ground).any()
    ):
        raise Unsettled(f"{seen}, which are flags. `values` must list whole values, and not bits", key)


def check_values(file: rasterio.DatasetReader, numbers: list[int], codings: list[Coding]) -> None:
    """Raise `Unsettled` if a sample of the scene cannot be reflectance. Pixels can refute a coding, but settle none."""
    sample = _sample(file, numbers)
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
    is_mask = np.asarray(np.isin(stored, _MASK_VALUES).all(axis=1))
    if (
        not file.descriptions[numbers[3] - 1]
        and len(set(numbers)) == len(COLOURS)
        and is_mask[3]
        and not is_mask[:3].any()
    ):
        raise Unsettled(
            f"has a mask in band {numbers[3]}, and no near infrared",
            'bands = ["red", "green", "blue", "mask"]',
        )


def _is_before_esas_offset(header: Header) -> bool:
    """Return whether the file names a version of ESA's processor before 04.00, which brought the offset."""
    return bool(re.match(r"0?[0-3]\.", header.tags.get("PROCESSING_BASELINE", "")))
