"""The raster: the one type that every step produces, and so the one that every operation takes."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from overfly.imaging.grid import Bounds, Grid

BANDS = 4
FULL_REFLECTANCE = 400
"""The count that stands for a reflectance of 1. A band ends at 255, which only cloud, snow and salt exceed."""

Pixels = NDArray[np.uint8]
"""An image, indexed by row, column and band."""
Words = NDArray[np.uint32]
"""An image as one 32-bit integer for each pixel, indexed by row and column, with red in the lowest byte."""


class Shot(Struct, frozen=True):
    """Everything that determines a capture: the satellite, the target, the time and the viewing angles."""

    satellite: str
    lat: float
    lon: float
    time_s: float
    off_nadir_deg: float
    azimuth_deg: float


class Raster(Struct, frozen=True):
    """A picture of a part of the Earth.

    `pixels` is uint8, of shape (grid.height, grid.width, 4), and read-only in an input. The first three
    bands are red, green and blue, for people. The fourth is a measurement, named by `measure`. A pixel
    without data is 0 in all bands; any other is 1 or more in all.
    """

    pixels: Pixels
    grid: Grid
    area: Bounds
    """The area that was ordered. A raw capture's grid is skewed and covers more than this, until it is orthorectified.
    """
    measure: str = "near infrared"
    shots: tuple[Shot, ...] = ()
    """The captures that this raster was made from. Overfly fills this in, so an operation need not."""

    @property
    def has_data(self) -> NDArray[np.bool_]:
        found: NDArray[np.bool_] = self.words != 0
        return found

    @property
    def words(self) -> Words:
        words = self.pixels.view(np.uint32)[:, :, 0]
        # Always read-only, or numba would compile each kernel twice.
        words.setflags(write=False)
        return words


def blank(grid: Grid) -> Words:
    return np.zeros((grid.height, grid.width), np.uint32)


def as_pixels(words: Words) -> Pixels:
    return words.view(np.uint8).reshape(*words.shape, BANDS)
