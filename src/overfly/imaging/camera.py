"""Simulates the camera. Its footprint covers more than the tile, and is stretched in the direction of its tilt."""

from typing import Protocol

from overfly.imaging.grid import Bounds, Grid, cos_deg, lon_stretch, wrap_lon
from overfly.imaging.raster import Raster, Shot, Words, as_pixels

TILE_DEG = 0.186
"""A tile's side in degrees of latitude: 20.7 km, so that tiles 20 km apart overlap a little."""


class Earth(Protocol):
    """A source of imagery: the synthetic terrain, or the user's own GeoTIFF."""

    def seen(self, grid: Grid, time_s: float) -> Words: ...

    def cloudless(self, grid: Grid, time_s: float) -> Words: ...


def tile_bounds(lat: float, lon: float) -> Bounds:
    half_lat = TILE_DEG / 2
    half_lon = half_lat * lon_stretch(lat)
    west = wrap_lon(lon - half_lon)
    return Bounds(west, max(lat - half_lat, -90.0), west + 2 * half_lon, min(lat + half_lat, 90.0))


def photograph(earth: Earth, shot: Shot, pixels: int) -> Raster:
    """Return the image of `earth` that the camera takes in `shot`, with about `pixels` pixels."""
    area = tile_bounds(shot.lat, shot.lon)
    half_lat = TILE_DEG / 2
    half_lon = half_lat * lon_stretch(shot.lat)

    # A square, stretched by 1 / cos(off nadir) along the azimuth, then grown to hold the whole tile.
    stretch = 1 / max(cos_deg(shot.off_nadir_deg), 0.25)
    east, north = cos_deg(shot.azimuth_deg - 90), cos_deg(shot.azimuth_deg)
    wide, tall = 1 + (stretch - 1) * east * east, 1 + (stretch - 1) * north * north
    shear = (stretch - 1) * east * north
    grow = 1.02 * (max(wide, tall) + abs(shear)) / stretch
    x, y = half_lon * grow, half_lat * grow
    corner_lon, corner_lat = area.west + half_lon + x * (shear - wide), shot.lat + y * (tall - shear)
    footprint = Grid(2, 2, corner_lon, corner_lat, x * wide, -y * tall, -x * shear, y * shear)

    grid = footprint.resized(pixels)
    return Raster(as_pixels(earth.seen(grid, shot.time_s)), grid, area, shots=(shot,))
