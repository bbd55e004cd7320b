"""Finds the *rim* of an order: the pixels that its outlines pass through.

Resampling looks at a pixel's centre, and on the rim that may lie outside what was captured. An area that is narrower
than a pixel has nothing but rim. So a pixel of the rim that gets no data from its centre takes it from a point of the
outline within it.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.camera import Framed, rings_of
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Raster, Words
from overfly.model.jobs.job import beside

Places = tuple[NDArray[np.int64], NDArray[np.int64]]
"""The rows and the columns of some pixels, as an index into an image."""
_Floats = NDArray[np.float64]
_SLACK = 1e-6
"""An outline that runs along an image's edge may be rounded to this many pixels outside it."""


class Rim(NamedTuple):
    """The pixels that outlines pass through, and for each passage a point of the outline within the pixel."""

    pixels: Places
    lons: _Floats
    lats: _Floats


class Borrowed(NamedTuple):
    """Pixels of a rim that had no data at their centres, and the pixels of the source that they were given."""

    pixels: Places
    sources: Places


_NOWHERE = np.empty(0, np.int64), np.empty(0, np.int64)
_NOTHING = Borrowed(_NOWHERE, _NOWHERE)


def rim_of(grid: Grid, shots: Sequence[Framed]) -> Rim:
    """Return the rim of the shots' outlines on a north-up grid."""
    middle = grid.lon + grid.width * grid.lon_per_column / 2
    corner, size = np.array((grid.lon, grid.lat)), np.array((grid.lon_per_column, grid.lat_per_row))
    limits, traces = np.array((grid.width, grid.height)), [np.empty((0, 2))]
    for shot in shots:
        turn = np.array((beside(shot.lon, middle) - shot.lon, 0))
        traces += [_trace((np.array(ring) + turn - corner) / size, limits) for ring in rings_of(shot)]
    points = np.concatenate(traces)
    points = points[((points >= -_SLACK) & (points <= limits + _SLACK)).all(axis=1)]
    columns, rows = np.floor(points).astype(np.int64).clip(0, limits - 1).T
    return Rim((rows, columns), *(corner + points * size).T)


def paint_rim(canvas: Words, grid: Grid, source: Raster) -> Borrowed:
    """Give each empty pixel on the rim of `source` what that shows on the outline there. `grid` is north-up."""
    if not any(shot.outline for shot in source.shots):
        return _NOTHING
    (rows, columns), lons, lats = rim_of(grid, source.shots)
    old, area = source.grid, source.area
    north = lats - old.lat
    east = lons + 360 * np.round(((area.west + area.east) / 2 - lons) / 360) - old.lon
    scale = old.lon_per_column * old.lat_per_row - old.lon_per_row * old.lat_per_column
    xs = (east * old.lat_per_row - north * old.lon_per_row) / scale
    ys = (north * old.lon_per_column - east * old.lat_per_column) / scale
    within = (np.minimum(xs, ys) >= -_SLACK) & (xs <= old.width + _SLACK) & (ys <= old.height + _SLACK)
    down, across = ys.clip(0, old.height - 1).astype(np.int64), xs.clip(0, old.width - 1).astype(np.int64)
    [usable] = np.nonzero(within & (canvas[rows, columns] == 0) & (source.words[down, across] != 0))
    _, firsts = np.unique(rows[usable] * grid.width + columns[usable], return_index=True)
    chosen = usable[firsts]
    borrowed = Borrowed((rows[chosen], columns[chosen]), (down[chosen], across[chosen]))
    canvas[borrowed.pixels] = source.words[borrowed.sources]
    return borrowed


def _trace(corners: _Floats, limits: NDArray[np.int64]) -> _Floats:
    """Return the middle of each stretch that a ring has within one pixel. Positions are (column, row).

    A place along the ring is the number of its edge, plus the share of that edge that lies behind it.
    """
    steps = np.roll(corners, -1, axis=0) - corners
    cuts = [np.arange(len(corners) + 1.0)]
    for starts, moves, limit in zip(corners.T, steps.T, limits, strict=True):
        firsts = np.floor(np.minimum(starts, starts + moves)).clip(-1, limit) + 1
        counts = (
            (np.ceil(np.maximum(starts, starts + moves)).clip(0, limit + 1) - firsts).clip(0).astype(np.int64)
        )
        edges = np.repeat(np.arange(len(corners)), counts)
        lines = firsts[edges] + np.arange(len(edges)) - (np.cumsum(counts) - counts)[edges]
        cuts.append(edges + (lines - starts[edges]) / moves[edges])
    places = np.unique(np.concatenate(cuts))
    middles = (places[:-1] + places[1:]) / 2
    edges = middles.astype(np.int64).clip(0, len(corners) - 1)
    return np.asarray(corners[edges] + (middles - edges)[:, None] * steps[edges])
