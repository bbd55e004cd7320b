"""Simulates the camera. Its footprint covers more than the tile, and is stretched in the direction of its tilt."""

from enum import IntEnum
from functools import lru_cache
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.grid import Bounds, Grid, cos_deg, lon_stretch, wrap_lon
from overfly.imaging.raster import Raster, Shot, Words, as_pixels
from overfly.model.jobs.job import Outline, beside

TILE_DEG = 0.186
"""A tile's side in degrees of latitude: 20.7 km, so that tiles 20 km apart overlap a little."""


class Cloudiness(IntEnum):
    """What the imagery states of the cloud in a pixel. Where several captures overlap, the greatest holds."""

    NO_DATA, CLEAR, UNSTATED, CLOUD = range(4)


class Earth(Protocol):
    """A source of imagery: the synthetic terrain, or the user's own scenes."""

    @property
    def states_cloud(self) -> bool:
        """Whether `sky` states anything anywhere."""

    def ground_of(self, shot: Shot) -> "Earth":
        """Return the Earth, without weather, in which a scene that has no near infrared is an error only where `shot`
        was ordered. Around that it is like cloud: `clouded` has it, and the past has a hole there.
        """

    def seen(self, grid: Grid, time_s: float) -> Words:
        """Return what a camera sees at that time."""

    def cloudless(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        """Return the ground as it was at that time.

        If it is to be compared with a capture of `present_s`, a partly hidden pixel differs from that as its rest does.
        """

    def shown(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        """Return `cloudless`, but with holes where that would have to take the ground from an older scene."""

    def clouded(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """Return the pixels into which a capture of that time blends cloud, which no mask may then be able to find."""

    def patched(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """Return the pixels of which the scene that a capture of that time shows has only a part."""

    def sky(self, grid: Grid, time_s: float) -> NDArray[np.uint8]:
        """Return the `Cloudiness` of each pixel in a capture of that time."""

    def covers(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """Return the pixels for which a capture of that time has data."""

    def unstated(self, grid: Grid, time_s: float, *, earlier: bool = False) -> NDArray[np.bool_]:
        """Return the pixels whose scene does not state its cloud: that of `seen` at that time, or that of `earlier`."""

    def lacks_infrared(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """Return the pixels in which a capture of that time shows a scene that has no near infrared."""

    def may_lack_infrared(self, grid: Grid, time_s: float) -> bool:
        """Return whether there is any such scene, even if later ones hide it in every pixel of `grid`."""

    def as_of_s(self, time_s: float) -> float:
        """Return a time with the same `cloudless` and `clouded`, which is the same for as many times as is known."""

    def earlier(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        """Return the cloudless ground that a capture of that time is compared with, unless it names a baseline."""

    def tags(self, grid: Grid, time_s: float) -> dict[str, str]:
        """Return what a product on `grid`, captured by that time, must say of its source."""


class Framed(Protocol):
    """A tile's centre, and the outline of what is wanted of it, as a capture's step and its shot have them."""

    @property
    def lat(self) -> float: ...
    @property
    def lon(self) -> float: ...
    @property
    def outline(self) -> Outline: ...


@lru_cache(maxsize=256)
def tile_bounds(lat: float, lon: float) -> Bounds:
    half_lat = TILE_DEG / 2
    half_lon = half_lat * lon_stretch(lat)
    west = wrap_lon(lon - half_lon)
    return Bounds(west, max(lat - half_lat, -90.0), west + 2 * half_lon, min(lat + half_lat, 90.0))


def is_same_ground(one: Framed, other: Framed) -> bool:
    """Return whether two tiles have more in common than an edge."""
    east_deg = wrap_lon(one.lon - other.lon) / lon_stretch(one.lat)
    return max(abs(one.lat - other.lat), abs(east_deg)) < 0.9 * TILE_DEG


def window_of(shot: Framed) -> Bounds:
    """Return the ground that the camera reads out: the box around the shot's outline, or else its whole tile."""
    if not shot.outline:
        return tile_bounds(shot.lat, shot.lon)
    lons, lats = zip(*(position for ring in rings_of(shot) for position in ring), strict=True)
    west = wrap_lon(min(lons))
    return Bounds(west, min(lats), west + (max(lons) - min(lons)), max(lats))


def is_on_tile(shot: Framed) -> bool:
    """Return whether a shot's window has any ground of its tile. An outline may reach a little past that."""
    window, tile = window_of(shot), tile_bounds(shot.lat, shot.lon)
    east_deg = wrap_lon(window.west - tile.west)
    is_between = window.west - window.east < east_deg < tile.east - tile.west
    return is_between and window.south < tile.north and tile.south < window.north


def rings_of(shot: Framed) -> Outline:
    """Return the shot's outline, with longitudes that run on past 180 degrees so that it is in one piece."""
    return tuple(tuple((beside(lon, shot.lon), lat) for lon, lat in ring) for ring in shot.outline)


def photograph(earth: Earth, shot: Shot, pixels: int) -> Raster:
    """Return the image of `earth` that the camera takes in `shot`, with about `pixels` pixels."""
    area = window_of(shot)
    half_lon, half_lat = (area.east - area.west) / 2, (area.north - area.south) / 2

    # The window, stretched by 1 / cos(off nadir) along the azimuth, then grown to hold all of it.
    stretch = 1 / max(cos_deg(shot.off_nadir_deg), 0.25)
    east, north = cos_deg(shot.azimuth_deg - 90), cos_deg(shot.azimuth_deg)
    wide, tall = 1 + (stretch - 1) * east * east, 1 + (stretch - 1) * north * north
    across, down = area.sides_deg
    # The shear is a share of the window's sides. In a narrow one, all of it would draw each pixel out into a streak.
    shear = (stretch - 1) * east * north * min(2 * min(across, down) / max(across, down), 1)
    grow = 1.02 * (max(wide, tall) + abs(shear)) / stretch
    x, y = half_lon * grow, half_lat * grow
    corner_lon, corner_lat = (
        area.west + half_lon + x * (shear - wide),
        area.south + half_lat + y * (tall - shear),
    )
    footprint = Grid(2, 2, corner_lon, corner_lat, x * wide, -y * tall, -x * shear, y * shear)

    grid = footprint.resized(pixels, across / down)
    return Raster(as_pixels(earth.seen(grid, shot.time_s)), grid, area, shots=(shot,))
