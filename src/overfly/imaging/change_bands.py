"""What the bands of a `change` mean, and how one of its pixels is drawn."""

from enum import IntEnum

import numpy as np

from overfly.imaging.clouds import WATER_INFRARED
from overfly.imaging.packed import band, clamp, gather, mix, pixel, spread
from overfly.imaging.raster import Band, Words
from overfly.imaging.vegetation import CHANGE_THRESHOLD, is_within_noise, vegetation
from overfly.orbits.kernel import checked_kernel

VEGETATION_CHANGE = "vegetation change"
DIFFERENCE = Band(VEGETATION_CHANGE, 1 / 128, -1.0)
"""The fourth band: the difference of NDVI."""
UNCHANGED, LEAST_MARKED = 128, CHANGE_THRESHOLD // 2
"""The count of that band for no difference, and how far from it a pixel must be to be marked."""
GAINED, LOST = (30, 220, 90), (245, 60, 40)
"""The colours in which `change` marks vegetation that has grown and gone."""


class Quality(IntEnum):
    """The fifth band of a product, which says why a pixel has no data in the other four."""

    NOT_ORDERED = 0
    COMPARED = 1
    CLOUD = 2
    """The capture has cloud there or nearby, or an earlier step has cut the pixel out."""
    DARK = 3
    NO_IMAGERY = 4
    """The fleet's scenes do not cover the pixel, or the input has no near infrared."""
    NO_BASELINE = 5
    """The baseline does not show the ground there."""
    UNRESOLVED = 6
    """Noise, or the blur of resampling, may explain the difference."""
    HAZE = 7
    """The difference has the colour of haze, and the paler scene does not state its cloud."""
    NO_LAST_LOOK = 8
    """Only in what is new: the pixel's last clear look may be in a product that is gone, or too far back."""
    NO_PRODUCT = 9
    """Only in a joined picture: the pixel was ordered, but its part has failed or was cancelled."""


@checked_kernel
def compare(before: Words, after: Words) -> Words:
    """Return the picture of `change`, with a hole where noise may explain a difference."""
    height, width = after.shape
    out = np.zeros(after.shape, np.uint32)
    for row in range(height):
        for column in range(width):
            word, old = after[row, column], before[row, column]
            if not (word and old):
                continue
            gain = vegetation(word) - vegetation(old)
            if abs(gain) >= CHANGE_THRESHOLD and is_within_noise(word, old):
                continue
            grey = min(72 + (2 * band(word, 0) + 3 * band(word, 1) + band(word, 3) >> 3), 207)
            is_water = band(word, 3) <= WATER_INFRARED
            colour = spread(
                pixel(grey - 40, grey, grey + 48, 0) if is_water else pixel(grey, grey, grey - 8, 0)
            )
            if abs(gain) >= CHANGE_THRESHOLD:
                mark = pixel(*GAINED, 0) if gain > 0 else pixel(*LOST, 0)
                colour = mix(colour, spread(mark), min(120 + 2 * abs(gain), 256))
            out[row, column] = gather(colour) | clamp(UNCHANGED + int(gain / 2), 1, 255) << 24
    return out
