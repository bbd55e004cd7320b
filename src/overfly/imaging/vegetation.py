"""The vegetation index, NDVI, and when a difference in it can be told from noise, haze and the blur of resampling."""

from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.packed import band
from overfly.imaging.raster import FULL_REFLECTANCE, Words, as_pixels
from overfly.orbits.kernel import checked_kernel

CHANGE_THRESHOLD = 32
"""The least change of the vegetation index that is marked, in 256ths."""
_LEAST_BLURRED = CHANGE_THRESHOLD * 3 // 4
"""What must be left of a change after blurring, which weakens the edge of a real one. See `journal/change.md`."""
_NOISE = 2
"""By how many counts rounding and the light in a shadow may shift a band. That matters only on dark ground."""
_DIMMEST_CLOUD = FULL_REFLECTANCE // 2
"""Haze that was thick enough to hide the ground would have at least so many counts in each band."""
_BLOCK = 512
"""Blurring takes much memory, so it goes over about so many rows and columns at a time."""


@checked_kernel
def vegetation(word: int) -> int:
    """Return the NDVI in 256ths, with water counted as bare ground. It is a ratio, so shadows do not affect it."""
    red, infrared = band(word, 0), band(word, 3)
    return int(256 * max(infrared - red, 0) // max(infrared + red, 1))


@checked_kernel
def is_within_noise(one: int, other: int) -> bool:
    """Return whether two pixels could have the same `vegetation`, if each count may be off by `_NOISE`."""
    return _at_most(one, 1) >= _at_most(other, -1) and _at_most(other, 1) >= _at_most(one, -1)


@checked_kernel
def _at_most(word: int, way: int) -> int:
    """Return the highest `vegetation` that noise could hide in a pixel, or with a `way` of -1 the lowest."""
    red, infrared = max(band(word, 0) - way * _NOISE, 0), max(band(word, 3) + way * _NOISE, 0)
    return int(256 * max(infrared - red, 0) // max(infrared + red, 1))


def differs(one: Words, other: Words) -> NDArray[np.bool_]:
    """Return the pixels whose `vegetation` differs by enough to decide whether a change is marked."""
    first, second = (_ndvi(it & 255, it >> 24) for it in (one, other))
    return np.asarray(abs(first - second) >= CHANGE_THRESHOLD // 2)


def may_be_haze(clear: Words, pale: Words) -> NDArray[np.bool_]:
    """Return which pixels of `pale` look, in every band, like those of `clear` under haze.

    Haze takes each band the same share of the way to the white of a cloud, and red tells that share.
    Bluish haze adds more to green and blue, but none adds more to near infrared than to red.
    """
    ground, seen = (as_pixels(np.ascontiguousarray(words)).astype(np.int32) for words in (clear, pale))
    added, room = seen - ground, _DIMMEST_CLOUD - ground
    least = np.minimum(added[..., :1] / np.maximum(room[..., :1], 1) * room, added[..., :1])
    return np.asarray((added >= least - _NOISE).all(axis=-1) & (added[..., 3] <= added[..., 0] + _NOISE))


def unresolved(
    before: Words, after: Words, clouded: NDArray[np.bool_], reach: tuple[int, int]
) -> NDArray[np.bool_]:
    """Return the pixels that differ by the threshold, but not once both images are blurred, or next to `clouded` ones.

    The blur sums twice over the rows and columns within `reach`. Only pixels that have data in both images count.
    """
    found, side = np.zeros(after.shape, np.bool_), max(_BLOCK, *reach)
    rows, columns = (2 * pixels for pixels in reach)
    for top, left in product(*(range(0, size, side) for size in after.shape)):
        block = np.s_[top : top + side, left : left + side]
        if not (after[block].any() and before[block].any()):
            continue
        above, aside = min(top, rows), min(left, columns)
        wider = np.s_[top - above : top + side + rows, left - aside : left + side + columns]
        in_both = (before[wider] != 0) & (after[wider] != 0)
        then, now = (np.moveaxis(as_pixels(words[wider] * in_both), 2, 0)[::3] for words in (before, after))
        gains = _ndvi(*now) - _ndvi(*then)
        blurred = _ndvi(*(summed(plane, 2 * reach) for plane in now)) - _ndvi(
            *(summed(plane, 2 * reach) for plane in then)
        )
        is_doubtful = (np.sign(gains) * blurred < _LEAST_BLURRED) | (summed(clouded[wider], reach) > 0)
        is_marked = abs(gains) >= CHANGE_THRESHOLD
        found[block] = (is_marked & is_doubtful)[above : above + side, aside : aside + side]
    return found


def _ndvi(red: NDArray[Any], infrared: NDArray[Any]) -> NDArray[np.int64]:
    """Return the `vegetation` of each pixel, or of each sum of pixels."""
    red, infrared = red.astype(np.int64), infrared.astype(np.int64)
    return np.asarray(256 * np.maximum(infrared - red, 0) // np.maximum(infrared + red, 1))


def summed(plane: NDArray[Any], reaches: tuple[int, ...]) -> NDArray[np.int64]:
    """Sum `plane` over each of `reaches` in turn, which are of rows and of columns alternately."""
    for pixels in reaches:
        sums, at = np.zeros((len(plane) + 1, plane.shape[1]), np.int64), np.arange(len(plane))
        plane.cumsum(axis=0, dtype=np.int64, out=sums[1:])
        plane = (sums[np.minimum(at + pixels + 1, len(plane))] - sums[np.maximum(at - pixels, 0)]).T
    return plane
