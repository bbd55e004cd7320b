"""Finds the rows and columns of a grid that some ground takes up."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.camera import window_of
from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.raster import NEAR_INFRARED, Raster, Shot
from overfly.imaging.warp import windows
from overfly.model.jobs.job import beside

Box = tuple[slice, slice]


def centres(grid: Grid, near_lon: float) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the longitudes and the latitudes of a grid's pixels, as arrays that broadcast to its shape."""
    across, down = np.arange(grid.width)[None] + 0.5, np.arange(grid.height)[:, None] + 0.5
    lons, lats = beside(grid.lon, near_lon) + across * grid.lon_per_column, grid.lat + down * grid.lat_per_row
    if grid.is_north_up:
        return lons, lats
    return lons + down * grid.lon_per_row, lats + across * grid.lat_per_column


def part_of(grid: Grid, rows: slice, columns: slice) -> Grid:
    return grid.window(rows.start, columns.start, rows.stop - rows.start, columns.stop - columns.start)


def boxes_of(area: Bounds, grid: Grid, more: int = 0) -> Iterator[Box]:
    """Yield the rows and columns of a north-up grid that lie in `area`, or within `more` pixels of it."""
    for _, (top, bottom, left, right) in windows(grid, area):
        yield (
            slice(max(top - more, 0), min(bottom + more, grid.height)),
            slice(max(left - more, 0), min(right + more, grid.width)),
        )


def covered_by(shot: Shot, grid: Grid) -> Iterator[Box]:
    """Yield the rows and columns that a shot has data for, with its rim. A skewed grid is a raw capture's own."""
    if grid.is_north_up:
        yield from boxes_of(window_of(shot), grid, 1 if shot.outline else 0)
    else:
        yield slice(0, grid.height), slice(0, grid.width)


def infrared_gaps(raster: Raster) -> list[Box]:
    """Return the rows and columns in which a raster's near infrared was not measured."""
    lacking = (shot for shot in raster.shots if shot.lacks_infrared and raster.measure == NEAR_INFRARED)
    return [box for shot in lacking for box in covered_by(shot, raster.grid)]
