"""Draws the ground with which `change` compares a capture."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.camera import Earth, window_of
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Raster, Shot, Words, blank
from overfly.imaging.rims import Borrowed
from overfly.imaging.vegetation import differs
from overfly.imaging.windows import Box, centres, covered_by, part_of
from overfly.model.jobs.job_format import MIN_OUTLINE_DEG

_INSET_DEG = MIN_OUTLINE_DEG / 3
"""A window's rim lies so far within it, about 5 m. That is past the margin by which the parts of an order overlap."""
_Value = TypeVar("_Value", bound=np.generic)
Past = Callable[[Grid, Shot], Words]
"""Draws the past under a shot, on a grid that may be skewed."""


def stated_baseline(earth: Earth) -> Past:
    """Return the past that each shot states. One that states none has the imagery before its own time."""

    def draw(grid: Grid, shot: Shot) -> Words:
        own = earth.ground_of(shot)
        if shot.baseline_s is None:
            return own.earlier(grid, shot.time_s, shot.time_s)
        ground = own.earlier if shot.before_baseline else own.cloudless

        def at(part: Grid, time_s: float) -> Words:
            return ground(part, time_s, shot.time_s)

        return _without_disputed(by_baseline(grid, shot, shot.baseline_s, at), grid, shot, at)

    return draw


def _without_disputed(past: Words, grid: Grid, shot: Shot, draw: Callable[[Grid, float], Words]) -> Words:
    """Return `past` with holes where a shot's boxes overlap, and their times have different vegetation.

    The earlier product may show any of them there. A box says neither where its capture had cloud, nor where its
    outline ran.
    """
    if not shot.baseline_boxes:
        return past
    (lons, lats), top_s = _places(grid, shot), np.full(past.shape, np.nan)
    for *bbox, time_s in reversed(shot.baseline_boxes):
        is_in, is_free = _is_in(bbox, lons, lats), np.isnan(top_s)
        if (is_under := is_in & ~is_free & (top_s != time_s)).any():
            box = _box_around(is_under)
            lower = draw(part_of(grid, *box), time_s)
            past[box][is_under[box] & (lower != 0) & differs(lower, past[box])] = 0
        top_s[is_in & is_free] = time_s
    return past


def _is_in(bbox: Sequence[float], lons: NDArray[np.float64], lats: NDArray[np.float64]) -> NDArray[np.bool_]:
    west, south, east, north = bbox
    return ((lons - west) % 360 <= (east - west) % 360) & (south <= lats) & (lats <= north)


def _places(grid: Grid, shot: Shot) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the longitudes and latitudes that say which of a shot's boxes each pixel is in.

    A pixel beyond the shot's window is blended into its rim, so it counts as lying there.
    """
    area, (lons, lats) = window_of(shot), centres(grid, shot.lon)
    middle, half = (area.west + area.east) / 2, (area.east - area.west) / 2 - _INSET_DEG
    east_deg = (lons - middle + 180) % 360 - 180
    return middle + east_deg.clip(-half, half), lats.clip(area.south + _INSET_DEG, area.north - _INSET_DEG)


def _box_around(pixels: NDArray[np.bool_]) -> Box:
    rows, columns = (np.flatnonzero(pixels.any(axis)).tolist() for axis in (1, 0))
    return slice(rows[0], rows[-1] + 1), slice(columns[0], columns[-1] + 1)


def by_baseline(
    grid: Grid, shot: Shot, elsewhere_s: float, draw: Callable[[Grid, float], NDArray[_Value]]
) -> NDArray[_Value]:
    """Return what `draw` gives for each pixel at the time of its box among the shot's, or else at `elsewhere_s`."""
    if not shot.baseline_boxes:
        return draw(grid, elsewhere_s)
    (lons, lats), times_s = _places(grid, shot), np.full((grid.height, grid.width), elsewhere_s, float)
    for *bbox, time_s in shot.baseline_boxes:
        times_s[_is_in(bbox, lons, lats)] = time_s
    picture = None
    for time_s in np.unique(times_s).tolist():
        box = _box_around(is_then := times_s == time_s)
        drawn = draw(part_of(grid, *box), time_s)
        picture = np.zeros(times_s.shape, drawn.dtype) if picture is None else picture
        np.copyto(picture[box], drawn, where=is_then[box])
    assert picture is not None
    return picture


def earlier_captures(earth: Earth, grid: Grid, inputs: Sequence[Raster], numbers: NDArray[np.uint16]) -> Past:
    """Return the past in which each pixel of `grid` is as the input of that number saw it, counted from 1."""
    times_s = np.full(numbers.shape, np.nan)
    for number, raster in enumerate(inputs, 1):
        for shot in raster.shots:
            for box in covered_by(shot, grid):
                times_s[box][numbers[box] == number] = earth.as_of_s(shot.time_s)
    return partial(_at_times, earth, grid, times_s)


def _at_times(earth: Earth, grid: Grid, times_s: NDArray[np.float64], other: Grid, shot: Shot) -> Words:
    lons, lats = centres(other, grid.lon + grid.width * grid.lon_per_column / 2)
    rows = ((lats - grid.lat) // grid.lat_per_row).clip(0, grid.height - 1).astype(int)
    columns = ((lons - grid.lon) // grid.lon_per_column).clip(0, grid.width - 1).astype(int)
    nearest_s, picture = times_s[rows, columns], blank(other)
    for number, time_s in enumerate(np.unique(nearest_s[~np.isnan(nearest_s)]).tolist()):
        # Resampling blends a pixel with its neighbours, so those that have no time get the first one's ground.
        shown = earth.ground_of(shot).shown(other, time_s, shot.time_s)
        np.copyto(picture, shown, where=(nearest_s == time_s) | (not number))
    return picture


def drawn_on(grid: Grid, shots: Sequence[Shot], past: Past) -> Words:
    """Return the past under some shots, drawn straight on a north-up grid. That of the earliest lies on top."""
    picture = blank(grid)
    for shot in {window_of(shot): shot for shot in _latest_first(shots)}.values():
        for box in covered_by(shot, grid):
            picture[box] = past(part_of(grid, *box), shot)
    return picture


def drawn_at(borrowed: Borrowed, source: Raster, past: Past) -> Words:
    """Return the past of each borrowed pixel, at the place in `source` that it has its data from."""
    found, (rows, columns) = np.zeros(len(borrowed.pixels[0]), np.uint32), borrowed.sources
    for shot in _latest_first(source.shots):
        for down, across in covered_by(shot, source.grid):
            these = (
                (down.start <= rows)
                & (rows < down.stop)
                & (across.start <= columns)
                & (columns < across.stop)
            )
            if these.any():
                ground = past(part_of(source.grid, down, across), shot)
                found[these] = ground[rows[these] - down.start, columns[these] - across.start]
    return found


def _latest_first(shots: Sequence[Shot]) -> list[Shot]:
    return sorted(shots, key=lambda shot: -shot.time_s)
