"""What steps produce. A capture and every built-in operation give a `Raster`, and a plug-in may also give `Layers` or
`Detections`.
"""

import math
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import DTypeLike, NDArray

from overfly.imaging.grid import Bounds, Grid, lon_stretch
from overfly.model.jobs.captures import BaselineBox
from overfly.model.jobs.job import Outline

BANDS = 4
FULL_REFLECTANCE = 400
"""The count that stands for a reflectance of 1. A band ends at 255, which only cloud, snow and salt exceed."""
NEAR_INFRARED = "near infrared"
NO_INFRARED = "no near infrared"
"""The name of the fourth band, which is then empty, in a product of scenes that have only red, green and blue."""
WIDE_NODATA = 256
"""The no-data value of a raster's product if its pixels use all that 8 bits can hold. It then has 16."""

Pixels = NDArray[np.uint8]
"""An image, indexed by row, column and band."""
Words = NDArray[np.uint32]
"""An image as one 32-bit integer for each pixel, indexed by row and column, with red in the lowest byte."""


class Shot(Struct, frozen=True, omit_defaults=True):
    """Everything that determines a capture: the satellite, the target, the time and the viewing angles."""

    satellite: str
    lat: float
    lon: float
    time_s: float
    off_nadir_deg: float
    azimuth_deg: float
    outline: Outline = ()
    baseline_s: float | None = None
    before_baseline: bool = False
    """These two and `outline` are those of the capture's `Step`."""
    cloud_percent: float | None = None
    """What the mask finds in the capture. It is noted on board if the fleet has `[weather]`, and there is daylight."""
    data_share: float | None = None
    """The share of the ordered ground that `cloud_percent` is of, if the fleet's scenes do not cover all of it."""
    wanted: Outline = ()
    """If the capture is another job's, the ground of it that this job may show. In the product it is the `outline`."""
    lacks_infrared: bool = False
    """Whether it shows a scene without near infrared. Only the cloud mask may use the green that stands in for that."""
    baseline_boxes: tuple[BaselineBox, ...] = ()
    """As in the capture's `Step`."""


class Band(Struct, frozen=True, array_like=True):
    """What one band of an image measures. A stored value stands for `value * scale + offset`."""

    name: str
    scale: float = 1.0
    offset: float = 0.0


_REFLECTANCES = tuple(Band(name, 1 / FULL_REFLECTANCE) for name in ("red", "green", "blue", NEAR_INFRARED))
QUALITY = Band("quality")
_COLOURS = Band("red"), Band("green"), Band("blue")


class Layers(Struct, frozen=True):
    """Measurements of a part of the Earth, in any number of bands of one numeric type, on a north-up grid."""

    values: NDArray[Any]
    """The values by row, column and band."""
    grid: Grid
    bands: tuple[Band, ...]
    nodata: float
    """The value that a pixel without data has in every band. It may be NaN."""
    shots: tuple[Shot, ...] = ()

    @property
    def area(self) -> Bounds:
        return self.grid.bounds

    @property
    def has_data(self) -> NDArray[np.bool_]:
        return has_data(self.values, self.nodata)


class Detector(Struct, frozen=True, array_like=True):
    """What found some detections, if that runs on each tile."""

    name: str
    """The operation with its parameters."""
    pixel_deg: float


class Detections(Struct, frozen=True):
    """Things that were found on the ground, as GeoJSON features in longitude and latitude."""

    features: list[dict[str, Any]]
    shots: tuple[Shot, ...] = ()
    detector: Detector | None = None
    """Overfly fills this in, so that `mosaic` can tell what two tiles both show."""


class Raster(Struct, frozen=True):
    """A picture of a part of the Earth.

    `pixels` is uint8, of shape (grid.height, grid.width, 4), and read-only in an input. The first three
    bands are red, green and blue, for people. The fourth is a measurement, named by `measure`. A pixel
    without data is 0 in all four bands. In any other pixel, a 0 is a value like the rest.
    """

    pixels: Pixels
    grid: Grid
    area: Bounds
    """The area that was ordered. A raw capture's grid is skewed and covers more than this, until it is orthorectified.
    """
    measure: str = NEAR_INFRARED
    """While this is near infrared, all four bands are reflectances: see `FULL_REFLECTANCE`."""
    shots: tuple[Shot, ...] = ()
    """The captures that this raster was made from. Overfly fills this in, so an operation need not."""
    scale: float = 1.0
    offset: float = 0.0
    """Any other measure is the fourth band times `scale`, plus `offset`."""
    enlarged_from_deg: tuple[float, ...] = ()
    """Its `grains_deg`, if it was made of larger pixels than its own. Overfly fills this in where it matters."""
    quality: NDArray[np.uint8] | None = None
    """Why each pixel of a `change` has no data. Only a product keeps this, as its fifth band."""
    unmeasured: NDArray[np.bool_] | None = None
    """The pixels that have no near infrared, if only some lack it. Without this, the shots tell for whole tiles."""

    @property
    def grains_deg(self) -> dict[Shot, float]:
        """For each shot, the longest side of the pixels that it has gone through, in degrees of latitude."""
        if self.enlarged_from_deg:
            return dict(zip(self.shots, self.enlarged_from_deg, strict=True))
        return {shot: self.grid.pixel_deg(shot.lat) for shot in self.shots}

    @property
    def all_shots_lack_infrared(self) -> bool:
        return bool(self.shots) and all(shot.lacks_infrared for shot in self.shots)

    @property
    def pixel_ground(self) -> float:
        """How much ground one pixel covers, in square degrees of latitude."""
        grid, lat = self.grid, (self.area.south + self.area.north) / 2
        square_deg = grid.lon_per_column * grid.lat_per_row - grid.lon_per_row * grid.lat_per_column
        return abs(square_deg) / lon_stretch(lat)

    @property
    def fits_its_area(self) -> bool:
        """Whether the grid is north-up, and its edges lie within half a pixel of the area's."""
        if not self.grid.is_north_up:
            return False
        grid, area, edges = self.grid, self.area, self.grid.bounds
        return (
            2 * max(abs(edges.west - area.west), abs(edges.east - area.east)) <= grid.lon_per_column
            and 2 * max(abs(edges.south - area.south), abs(edges.north - area.north)) <= -grid.lat_per_row
        )

    @property
    def layers(self) -> Layers:
        """The same pixels, with what each band means."""
        is_natural = self.measure == NEAR_INFRARED
        bands = _REFLECTANCES if is_natural else (*_COLOURS, Band(self.measure, self.scale, self.offset))
        if is_natural and self.unmeasured is None and self.all_shots_lack_infrared:
            bands = (*bands[:3], Band(NO_INFRARED))
        if self.quality is not None:
            return Layers(np.dstack([self.pixels, self.quality]), self.grid, (*bands, QUALITY), 0, self.shots)
        return Layers(self.pixels, self.grid, bands, 0, self.shots)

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


Result = Raster | Layers | Detections
"""What a step produces."""


def has_data(values: NDArray[Any], nodata: float) -> NDArray[np.bool_]:
    """Return which pixels of an image, by row and column, have something other than `nodata` in a band."""
    found = np.zeros(values.shape[:2], np.bool_)
    for band in np.moveaxis(values, 2, 0):  # Much quicker than `any` along so short an axis.
        found |= ~np.isnan(band) if math.isnan(nodata) else band != nodata
    return found


def filled(shape: tuple[int, ...], nodata: float, data_type: DTypeLike) -> NDArray[Any]:
    """Return an image without data. If `nodata` is 0, it takes no memory until it is written to."""
    return np.full(shape, nodata, data_type) if nodata else np.zeros(shape, data_type)


def blank(grid: Grid) -> Words:
    return np.zeros((grid.height, grid.width), np.uint32)


def as_pixels(words: Words) -> Pixels:
    return words.view(np.uint8).reshape(*words.shape, BANDS)
