"""Finds the pixels that were ordered, so that a product can be clipped to them.

GDAL could do this, but a product's checksum must not depend on its version, and satellites do not load it.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.camera import rings_of, window_of
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Shot
from overfly.imaging.rims import rim_of
from overfly.imaging.warp import windows
from overfly.model.job import beside


def ordered(grid: Grid, shots: Sequence[Shot]) -> NDArray[np.bool_]:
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


def _filled(grid: Grid, shot: Shot) -> NDArray[np.bool_]:
    """Fill the shot's outline. A pixel is inside it if an odd number of edges cross its row to its left."""
    crossings = np.zeros((grid.height, grid.width + 1), np.bool_)
    corner, size = (beside(grid.lon, shot.lon), grid.lat), (grid.lon_per_column, grid.lat_per_row)
    centres = np.arange(grid.height) + 0.5
    for ring in rings_of(shot):
        corners = ((np.array(ring) - corner) / size).tolist()
        for (x0, y0), (x1, y1) in zip(corners, corners[1:] + corners[:1], strict=True):
            [rows] = np.nonzero((centres < y0) != (centres < y1))
            xs = x0 + (centres[rows] - y0) * (x1 - x0) / (y1 - y0)
            crossings[rows, np.ceil(xs - 0.5).clip(0, grid.width).astype(int)] ^= True
    return np.logical_xor.accumulate(crossings[:, :-1], axis=1)
