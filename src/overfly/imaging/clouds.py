"""Finds cloud in a raster of red, green, blue and near infrared, unless its scene states where that is.

Over clear land, blue stays close to half of red, whatever grows there. Haze and cloud add to blue beyond that, and the
excess is the *haze index* (the "haze optimized transform" of Zhang, Guindon and Cihlar, 2002). Its level over clear
land depends on the air and on the product's calibration, so each scene is judged against its own clearest land.

The thresholds were tuned on real labelled scenes, and `python -m benchmarks cloud_mask` holds them to others. They are
in a raster's counts, of which `raster.FULL_REFLECTANCE` make a reflectance of 1.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.camera import Cloudiness, Earth
from overfly.imaging.clipping import ordered, ordered_in_capture
from overfly.imaging.packed import band
from overfly.imaging.raster import Raster, Words
from overfly.imaging.windows import covered_by, part_of
from overfly.orbits.kernel import checked_kernel

WATER_INFRARED = 42
"""A pixel with no more near infrared than this is water or deep shadow, however blue it is."""
DARKEST_BLUE, BRIGHTEST_GROUND_BLUE = 68, 144
"""A pixel with less blue than the first is never cloud, and one with more than the second always is."""
CLEAREST_PERCENT = 5
"""The share of a scene's land that gives the haze index of clear ground."""
HAZE_MARGIN, MOST_HAZE = 7, 56
"""A pixel is cloud if its haze index exceeds that of clear ground by the margin, or exceeds `MOST_HAZE`."""

_SAMPLES = 1024
"""About how many pixels are read to find the haze index of clear ground."""


def is_cloud(raster: Raster) -> NDArray[np.bool_]:
    """Return which pixels look like cloud, by row and column."""
    found: NDArray[np.bool_] = _find(raster.words)
    return found


def cloud_of(raster: Raster, earth: Earth | None) -> NDArray[np.bool_]:
    """Return which pixels are cloud. Their colours decide only where the imagery behind the shots states nothing."""
    if earth is None or not earth.states_cloud:
        return is_cloud(raster)
    sky = np.zeros(raster.words.shape, np.uint8)
    for shot in raster.shots:
        for box in covered_by(shot, raster.grid):
            np.maximum(sky[box], earth.sky(part_of(raster.grid, *box), shot.time_s), out=sky[box])
    return np.asarray((sky == Cloudiness.CLOUD) | ((sky != Cloudiness.CLEAR) & is_cloud(raster)))


def cloud_percent(raster: Raster, earth: Earth | None = None) -> float:
    """Return the share of a capture's data that is cloud, from 0 to 100. Only the ground that was ordered counts."""
    shown = raster.has_data & ordered_in_capture(raster)
    return 100 * int(np.count_nonzero(cloud_of(raster, earth) & shown)) / max(int(np.count_nonzero(shown)), 1)


def data_share(raster: Raster) -> float:
    """Return the share of the ordered ground for which a capture has data."""
    if (has_data := raster.has_data).all():
        return 1.0
    return _share(has_data, ordered_in_capture(raster))


def masked_of_wanted(tile: Raster, earth: Earth) -> tuple[float, float]:
    """Return `cloud_percent` and `data_share` for the `wanted` ground of a tile that has been masked and rectified.

    Its cloud is gone by then, so what the mask has cut out counts.
    """
    [shot] = tile.shots
    seen = wanted = ordered(tile.grid, [replace(shot, outline=shot.wanted)])
    if shot.data_share is not None:
        seen = wanted & (tile.has_data | earth.covers(tile.grid, shot.time_s))
    return 100 * _share(~tile.has_data, seen), _share(seen, wanted)


def _share(some: NDArray[np.bool_], among: NDArray[np.bool_]) -> float:
    return int(np.count_nonzero(some & among)) / max(int(np.count_nonzero(among)), 1)


def without(raster: Raster, cloud: NDArray[np.bool_]) -> Words:
    """Return the raster with no data where it has `cloud`, and next to that."""
    clear: Words = _erase(raster.words, cloud)
    return clear


@checked_kernel
def _haze(word: int) -> int:
    return int(band(word, 2) - (band(word, 0) >> 1))


@checked_kernel
def _haze_limit(scene: Words) -> int:
    flat, counts, land = scene.ravel(), np.zeros(384, np.int32), 0
    for i in range(0, len(flat), len(flat) // _SAMPLES | 1):
        if band(flat[i], 3) > WATER_INFRARED:
            counts[_haze(flat[i]) + 128] += 1
            land += 1
    clearer = 0
    for haze in range(-128, MOST_HAZE - HAZE_MARGIN):
        clearer += counts[haze + 128]
        if 100 * clearer > CLEAREST_PERCENT * land:
            return haze + HAZE_MARGIN
    return MOST_HAZE


@checked_kernel
def _find(scene: Words) -> NDArray[np.bool_]:
    flat, limit = scene.ravel(), _haze_limit(scene)
    cloud = np.empty(len(flat), np.bool_)
    for i in range(len(flat)):
        word = flat[i]
        blue = band(word, 2)
        is_hazy = (blue >= DARKEST_BLUE) & (_haze(word) > limit)
        cloud[i] = (band(word, 3) > WATER_INFRARED) & (is_hazy | (blue > BRIGHTEST_GROUND_BLUE))
    return cloud.reshape(scene.shape)


@checked_kernel
def _erase(scene: Words, cloud: NDArray[np.bool_]) -> Words:
    height, width = scene.shape
    clear = np.empty((height, width), np.uint32)
    padded = np.zeros(width + 2, np.bool_)
    for row in range(height):
        above, below = cloud[max(row - 1, 0)], cloud[min(row + 1, height - 1)]
        for i in range(width):
            padded[i + 1] = cloud[row, i]
        for i in range(width):
            near = above[i] | below[i] | padded[i] | padded[i + 1] | padded[i + 2]
            clear[row, i] = scene[row, i] * (not near)
    return clear
