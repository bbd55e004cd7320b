"""Finds the pixels that were ordered, so that a product can be clipped to them.

GDAL could do this, but a product's checksum must not depend on its version, and satellites do not load it.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.camera import Framed, rings_of, window_of
from overfly.imaging.grid import Bounds, Grid, union, wrap_lon
from overfly.imaging.raster import Layers, Raster, Shot, filled
from overfly.imaging.rims import rim_of
from overfly.imaging.warp import window_around, windows
from overfly.model.jobs.job import Outline, beside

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


def cropped_to_wanted(image: Layers) -> Layers:
    """Return an image as if only the `wanted` ground of each shot had been captured. No pixel is resampled."""
    shots = tuple(replace(it, outline=it.wanted or it.outline, wanted=()) for it in image.shots)
    top, bottom, left, right = window_around(image.grid, union([window_of(shot) for shot in shots]))
    grid = image.grid.window(top, left, bottom - top, right - left)
    values = image.values[top:bottom, left:right]
    return replace(image, values=values, grid=replace(grid, lon=wrap_lon(grid.lon)), shots=shots)


def clipped(image: Raster | Layers) -> Raster | Layers:
    layers = image.layers if isinstance(image, Raster) else image
    inside = ordered(image.grid, image.shots)
    values = filled(layers.values.shape, layers.nodata, layers.values.dtype)
    values[inside] = layers.values[inside]
    return replace(image, pixels=values) if isinstance(image, Raster) else replace(image, values=values)


def wholly_ordered(grid: Grid, shot: Framed) -> NDArray[np.bool_]:
    """Return which pixels of a north-up grid over a shot's window have no ground outside its outline."""
    if not shot.outline:
        return np.ones((grid.height, grid.width), np.bool_)
    inside = _filled(grid, shot)
    inside[rim_of(grid, [shot]).pixels] = False
    return inside


def enclosed(grid: Grid, outline: Outline) -> NDArray[np.bool_]:
    """Return which pixels of a north-up grid have their centres within an odd number of rings."""
    corner, size = (grid.lon, grid.lat), (grid.lon_per_column, grid.lat_per_row)
    rings = (np.array([(beside(lon, grid.lon), lat) for lon, lat in ring]) for ring in outline)
    return _within(grid, [((ring - corner) / size).tolist() for ring in rings])


def ordered_in_capture(capture: Raster) -> NDArray[np.bool_]:
    """Return which pixels of a raw capture, whose grid is skewed, have their centres on the ground that was ordered."""
    return _centred_in(capture.grid, capture.area, capture.shots)


def centred_in(grid: Grid, shot: Shot) -> NDArray[np.bool_]:
    """Return which pixels of any grid have their centres on the ground that is wanted of a shot."""
    area = window_of(shot := replace(shot, outline=shot.wanted or shot.outline))
    return _centred_in(replace(grid, lon=beside(grid.lon, area.west)), area, [shot])


def _centred_in(grid: Grid, area: Bounds, shots: Sequence[Framed]) -> NDArray[np.bool_]:
    """If the outlines are too narrow to hold any centre, `area` counts."""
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

    if (inside := _within(grid, [in_pixels(ring) for shot in shots for ring in shot.outline])).any():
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
