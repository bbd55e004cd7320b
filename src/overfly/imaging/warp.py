"""Resamples images from one grid to another.

Reflectances are blended bilinearly, except next to a pixel without data. Any other measure may be a class or a mask,
between whose values there are none, so it is copied from the nearest pixel.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.packed import clamp, gather, in_vectors, mix, spread
from overfly.imaging.raster import NEAR_INFRARED, Raster, Words, as_pixels, blank
from overfly.imaging.rims import Borrowed, paint_rim
from overfly.orbits.kernel import checked_kernel

_ONE = 1 << 24
"""The length of one source pixel, in the fixed-point coordinates that `_warp` uses."""
_SLACK = 1e-6
"""An area that ends on a pixel's edge may be rounded to this many pixels past it."""
Window = tuple[int, int, int, int]
"""A rectangle of the output image: its top, bottom, left and right, in pixels."""
_Step = tuple[int, int]
"""A position or an offset in the source image, as (column, row) in fixed point."""


def resample(source: Raster, grid: Grid) -> Words:
    """Return `source` resampled onto `grid`. The two grids' origins must be on the same side of the antimeridian."""
    canvas = blank(grid)
    _paint_window(canvas, grid, source, 0.0, (0, grid.height, 0, grid.width), source.measure == NEAR_INFRARED)
    if grid.is_north_up:
        paint_rim(canvas, grid, source)
    return canvas


def thinned_for(source: Raster, grid: Grid) -> Raster:
    """Return `source` halved until `grid` would skip none of its pixels. A small tile has very fine ones."""
    lat = (source.area.south + source.area.north) / 2
    while source.measure == NEAR_INFRARED and 2 * (old := source.grid).pixel_deg(lat) < grid.pixel_deg(lat):
        if (half := old.with_shape((old.width + 1) // 2, (old.height + 1) // 2)) == old:
            break
        source = replace(source, pixels=as_pixels(resample(source, half)), grid=half)
    return source


def paint(canvas: Words, grid: Grid, source: Raster, *, blends: bool = True) -> Borrowed:
    """Draw `source`, cropped to its area, onto `canvas`, whose `grid` is north-up. Pixels without data are skipped."""
    area, blends = source.area, blends and source.measure == NEAR_INFRARED
    is_speck = area.east - area.west < grid.lon_per_column and area.south - area.north > grid.lat_per_row
    for turn_deg, window in windows(grid, area):
        if is_speck:
            _paint_speck(canvas, source, window, blends)
        else:
            _paint_window(canvas, grid, source, turn_deg, window, blends)
    return paint_rim(canvas, grid, source)


def windows(grid: Grid, area: Bounds) -> Iterator[tuple[float, Window]]:
    """Yield the pixels of a north-up grid that lie in `area`, with what must be added to its longitudes to get there.

    There is one such window, or none, unless the grid goes all round the Earth.
    """
    top, bottom = (area.north - grid.lat) / grid.lat_per_row, (area.south - grid.lat) / grid.lat_per_row
    for turn_deg in (0.0, 360.0, -360.0):
        left = (area.west + turn_deg - grid.lon) / grid.lon_per_column
        right = (area.east + turn_deg - grid.lon) / grid.lon_per_column
        if right > 0 and left < grid.width and bottom > 0 and top < grid.height:
            yield turn_deg, (*_span(top, bottom, grid.height), *_span(left, right, grid.width))


def window_around(grid: Grid, area: Bounds) -> Window:
    """Return the fewest pixels of a north-up grid that hold all that it has of `area`, or else the nearest one."""

    def outward(start: float, end: float, size: int) -> tuple[int, int]:
        first = min(max(math.floor(start + _SLACK), 0), size - 1)
        return first, min(max(math.ceil(end - _SLACK), first + 1), size)

    turns_deg = (turn_deg for turn_deg, _ in windows(grid, area))
    turn_deg = next(turns_deg, 360.0 * round((grid.lon - area.west) / 360))
    top, bottom = ((lat - grid.lat) / grid.lat_per_row for lat in (area.north, area.south))
    left, right = ((lon + turn_deg - grid.lon) / grid.lon_per_column for lon in (area.west, area.east))
    return *outward(top, bottom, grid.height), *outward(left, right, grid.width)


def _span(start: float, end: float, size: int) -> tuple[int, int]:
    """Return the range of pixels whose centres lie between the two positions, or else the nearest pixel."""
    first = min(max(math.ceil(start - 0.5), 0), size - 1)
    return first, min(max(math.ceil(end - 0.5), first + 1), size)


def _paint_speck(canvas: Words, source: Raster, window: Window, blends: bool) -> None:
    """Paint a source that is smaller than a pixel, as in a mosaic across a continent, in one colour."""
    data = source.pixels[source.has_data]
    if len(data):
        top, bottom, left, right = window
        colour = data.sum(axis=0, dtype="int64") // len(data) if blends else data[len(data) // 2]
        canvas[top:bottom, left:right] = int.from_bytes(bytes(colour.tolist()), "little")


def _paint_window(
    canvas: Words, grid: Grid, source: Raster, turn_deg: float, window: Window, blends: bool
) -> None:
    old = source.grid
    scale = _ONE / (old.lon_per_column * old.lat_per_row - old.lon_per_row * old.lat_per_column)

    def in_source(lon: float, lat: float) -> tuple[int, int]:
        column = lon * old.lat_per_row - lat * old.lon_per_row
        row = lat * old.lon_per_column - lon * old.lat_per_column
        return round(column * scale), round(row * scale)

    first = in_source(
        grid.lon + (grid.lon_per_column + grid.lon_per_row) / 2 - old.lon - turn_deg,
        grid.lat + (grid.lat_per_column + grid.lat_per_row) / 2 - old.lat,
    )
    across = in_source(grid.lon_per_column, grid.lat_per_column)
    down = in_source(grid.lon_per_row, grid.lat_per_row)
    _warp(canvas, source.words, window, first, across, down, blends)


@checked_kernel
def _warp(
    canvas: Words, source: Words, window: Window, first: _Step, across: _Step, down: _Step, blends: bool
) -> None:
    """Resample `source` into the rectangle `window` of `canvas`.

    `first` is where the canvas's first pixel lies in the source, and `across` and `down` are the steps per column and
    row. Each row takes several loops, because the compiler vectorises the arithmetic only if the look-ups are separate.
    """
    top, bottom, left, right = window
    height, width = source.shape
    flat, count = source.ravel(), in_vectors(right - left)
    words = np.empty(count, np.uint32)
    places, corners = np.empty((4, count), np.uint32), np.empty((4, count), np.uint32)
    for row in range(top, bottom):
        start_x, start_y = (
            first[0] + left * across[0] + row * down[0],
            first[1] + left * across[1] + row * down[1],
        )
        for i in range(count):
            x, y = start_x + i * across[0] >> 16, start_y + i * across[1] >> 16
            x0, x1 = clamp(x - 128 >> 8, 0, width - 1), clamp(x + 128 >> 8, 0, width - 1)
            y0, y1 = width * clamp(y - 128 >> 8, 0, height - 1), width * clamp(y + 128 >> 8, 0, height - 1)
            places[0, i], places[1, i], places[2, i], places[3, i] = y0 + x0, y0 + x1, y1 + x0, y1 + x1
        for corner in range(4):
            for i in range(count):
                corners[corner, i] = flat[places[corner, i]]
        for i in range(count):
            x, y = start_x + i * across[0] >> 16, start_y + i * across[1] >> 16
            a, b, c, d = corners[0, i], corners[1, i], corners[2, i], corners[3, i]
            upper, lower = mix(spread(a), spread(b), x - 128 & 255), mix(spread(c), spread(d), x - 128 & 255)
            nearest = (a if x & 128 else b) if y & 128 else (c if x & 128 else d)
            word = gather(mix(upper, lower, y - 128 & 255)) if (min(a, b, c, d) != 0) & blends else nearest
            inside = (x >= 0) & (x >> 8 < width) & (y >= 0) & (y >> 8 < height)
            words[i] = word * inside
        line = canvas[row, left:right]
        for i in range(right - left):
            line[i] = words[i] if words[i] else line[i]
