"""Where pixels lie on the Earth, in degrees of longitude and latitude (EPSG:4326).

`west` is in [-180, 180) and `east` is greater, so an area across the antimeridian has `east` over 180.
Products must come out the same on every machine: so only the float operations that IEEE 754 fixes
are used, and sines and cosines, whose last bit is up to the C library, are rounded.
"""

import math
from collections.abc import Sequence

from msgspec import Struct

MIN_SIDE = 64
"""The minimum width and height of a raster in pixels, however much `byte_scale` shrinks the data."""
MAX_ASPECT = 6.0
"""The maximum ratio of a raster's sides, in pixels.

A thinner area gets oblong pixels, because otherwise `MIN_SIDE` on its short side could make the pixel count
arbitrarily large.
"""


def cos_deg(angle_deg: float) -> float:
    return round(math.cos(math.radians(angle_deg)) * 65536) / 65536


def wrap_lon(lon: float) -> float:
    return (lon + 180) % 360 - 180


def lon_stretch(lat: float) -> float:
    """Return how many degrees of longitude are as long as one of latitude. It is capped beyond 87 degrees."""
    return 1 / max(cos_deg(lat), 0.05)


class Bounds(Struct, frozen=True, array_like=True):
    west: float
    south: float
    east: float
    north: float

    @property
    def bbox(self) -> tuple[float, float, float, float]:
        """The (west, south, east, north) box of GeoJSON and STAC. Across the antimeridian, east is less than west."""
        if self.east - self.west >= 360:
            return -180, self.south, 180, self.north
        return self.west, self.south, self.east - 360 if self.east > 180 else self.east, self.north


class Grid(Struct, frozen=True, array_like=True):
    """The size of an image, and the affine map from its pixels to longitude and latitude.

    Pixel corner (column, row) is at longitude `lon + column * lon_per_column + row * lon_per_row`, and likewise for
    latitude.
    """

    width: int
    height: int
    lon: float
    lat: float
    lon_per_column: float
    lat_per_row: float
    lon_per_row: float = 0.0
    lat_per_column: float = 0.0

    def resized(self, pixels: int) -> "Grid":
        """Return a grid with the same footprint and about this many pixels."""
        width, height = _shape(pixels, self.width / self.height)
        across, down = self.width / width, self.height / height
        return Grid(
            width,
            height,
            self.lon,
            self.lat,
            self.lon_per_column * across,
            self.lat_per_row * down,
            self.lon_per_row * down,
            self.lat_per_column * across,
        )


def grid_over(area: Bounds, pixels: int) -> Grid:
    """Return a north-up grid of about this many pixels, square on the ground, that fits the area exactly."""
    lons, lats = area.east - area.west, area.north - area.south
    width, height = _shape(pixels, lons / lon_stretch((area.south + area.north) / 2) / lats)
    return Grid(width, height, area.west, area.north, lons / width, -lats / height)


def _shape(pixels: int, aspect: float) -> tuple[int, int]:
    ratio = min(max(aspect, 1 / aspect), MAX_ASPECT)
    short = max(MIN_SIDE, round(math.sqrt(pixels / ratio)))
    long = round(short * ratio)
    return (long, short) if aspect > 1 else (short, long)


def union(areas: Sequence[Bounds]) -> Bounds:
    """Return the smallest bounds that contain all `areas`, crossing the antimeridian if that makes them narrower."""
    if len(areas) == 1:
        return areas[0]
    spans = sorted((area.west, area.east) for area in areas)
    west, east = spans[0][0], max(end for _, end in spans)
    reach = east - 360
    widest_gap = west - reach
    for start, end in spans:
        if start - reach > widest_gap:
            widest_gap, west, east = start - reach, start, reach + 360
        reach = max(reach, end)
    return Bounds(west, min(a.south for a in areas), min(east, west + 360), max(a.north for a in areas))
