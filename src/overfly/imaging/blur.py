"""Blurs two images alike, so that they can be compared though one of them was resampled more than the other."""

from collections.abc import Iterator
from itertools import product

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.raster import Words, as_pixels

_BLOCK = 512
"""Blurring takes much memory, so it goes over about so many rows and columns at a time."""
_Box = tuple[slice, slice]


def blurred_gains(
    before: Words, after: Words, reach: tuple[int, int]
) -> Iterator[tuple[_Box, NDArray[np.int64]]]:
    """Yield the blocks that have data, and the change of NDVI there in 256ths, between the blurred images.

    Each is summed twice over the rows and columns within `reach`. Only pixels that have data in both count.
    """
    side = max(_BLOCK, *reach)
    rows, columns = (2 * pixels for pixels in reach)
    for top, left in product(*(range(0, size, side) for size in after.shape)):
        block = np.s_[top : top + side, left : left + side]
        if not (after[block].any() and before[block].any()):
            continue
        above, aside = min(top, rows), min(left, columns)
        wider = np.s_[top - above : top + side + rows, left - aside : left + side + columns]
        in_both = (before[wider] != 0) & (after[wider] != 0)
        then, now = (_ndvi(words[wider] * in_both, reach) for words in (before, after))
        yield block, (now - then)[above : above + side, aside : aside + side]


def _ndvi(words: Words, reach: tuple[int, int]) -> NDArray[np.int64]:
    red, infrared = (_blurred(as_pixels(words)[..., band].astype(np.int64), reach) for band in (0, 3))
    return np.asarray(256 * np.maximum(infrared - red, 0) // np.maximum(infrared + red, 1))


def _blurred(plane: NDArray[np.int64], reach: tuple[int, int]) -> NDArray[np.int64]:
    for pixels in 2 * reach:
        sums, at = np.pad(plane, ((1, 0), (0, 0))).cumsum(axis=0), np.arange(len(plane))
        plane = (sums[np.minimum(at + pixels + 1, len(plane))] - sums[np.maximum(at - pixels, 0)]).T
    return plane
