"""Finds the pixels that were ordered, so that a product can be clipped to them.

GDAL could do this, but a product's checksum must not depend on its version, and satellites do not load it.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.camera import Framed, rings_of, window_of
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Raster
from overfly.imaging.rims import rim_of
from overfly.imaging.warp import windows
from overfly.model.jobs.job import beside

_Corners = list[tuple[float, float]]
"""A ring, as columns and rows."""


def ordered(grid: Grid, shots: Sequence[Framed]) -> NDArray[np.bool_]:
    """Return which pixels of a north-up grid lie in the outline of a shot, or in the tile of one that has none.

    A pixel that an outline passes through counts too, so that an area narrower than a pixel is not lost.
    """
    inside = np.zeros((grid.height, grid.width), np.bool_)
    for shot in shots:
        for _, (top, bottom, left, right) in windows(grid, window_of(shot)):
            part = grid.window(top, left, bottom - top, right - left)
            inside[top:bottom, left:right] |= _filled(part, shot) if shot.outline else True
    inside[rim_of(grid, shots).pixels] = True
    return inside


def wholly_ordered(grid: Grid, shot: Framed) -> NDArray[np.bool_]:
    """Return which pixels of a north-up grid over a shot's window have no ground outside its outline."""
    if not shot.outline:
        return np.ones((grid.height, grid.width), np.bool_)
    inside = _filled(grid, shot)
    inside[rim_of(grid, [shot]).pixels] = False
    return inside


def ordered_in_capture(capture: Raster) -> NDArray[np.bool_]:
    """Return which pixels of a raw capture, whose grid is skewed, have their centres on the ground that was ordered.

    If an outline is too narrow to hold any, its box counts.
    """
    grid, area = capture.grid, capture.area
    scale = grid.lon_per_column * grid.lat_per_row - grid.lon_per_row * grid.lat_per_column

    def in_pixels(ring: Sequence[tuple[float, float]]) -> _Corners:
        away = [(beside(lon, area.west) - grid.lon, lat - grid.lat) for lon, lat in ring]
        return [
            (
                (east * grid.lat_per_row - north * grid.lon_per_row) / scale,
                (north * grid.lon_per_column - east * grid.lat_per_column) / scale,
            )
            for east, north in away
        ]

    if (inside := _within(grid, [in_pixels(ring) for shot in capture.shots for ring in shot.outline])).any():
        return inside
    box = (area.west, area.south), (area.east, area.south), (area.east, area.north), (area.west, area.north)
    return _within(grid, [in_pixels(box)])


def _filled(grid: Grid, shot: Framed) -> NDArray[np.bool_]:
    """Fill the shot's outline on a north-up grid."""
    corner, size = (beside(grid.lon, shot.lon), grid.lat), (grid.lon_per_column, grid.lat_per_row)
    return _within(grid, [((np.array(ring) - corner) / size).tolist() for ring in rings_of(shot)])


def _within(grid: Grid, rings: Sequence[_Corners]) -> NDArray[np.bool_]:
    """Return the pixels within `rings`, which are those whose row an odd number of edges cross to their left."""
    crossings = np.zeros((grid.height, grid.width + 1), np.bool_)
    centres = np.arange(grid.height) + 0.5
    for corners in rings:
        for (x0, y0), (x1, y1) in zip(corners, corners[1:] + corners[:1], strict=True):
            [rows] = np.nonzero((centres < y0) != (centres < y1))
            xs = x0 + (centres[rows] - y0) * (x1 - x0) / (y1 - y0)
            crossings[rows, np.ceil(xs - 0.5).clip(0, grid.width).astype(int)] ^= True
    return np.logical_xor.accumulate(crossings[:, :-1], axis=1)
