"""The built-in image operations. A plug-in operation is a function with the same signature.

An operation takes one or more rasters, from anywhere on Earth, and returns one. It must be pure: `overfly
check` runs it again, perhaps on another machine, and expects the same bytes.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import combinations, product
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace
from numba import njit
from numpy.typing import NDArray

from overfly.imaging.camera import TILE_DEG, Earth, tile_bounds, window_of
from overfly.imaging.clouds import WATER_INFRARED, is_cloud, without_clouds
from overfly.imaging.grid import Bounds, Grid, grid_over, lon_stretch, union, wrap_lon
from overfly.imaging.packed import band, clamp, gather, mix, pixel, spread
from overfly.imaging.raster import BANDS, NEAR_INFRARED, Band, Raster, Shot, Words, as_pixels, blank
from overfly.imaging.rims import Borrowed
from overfly.imaging.vegetation import CHANGE_THRESHOLD, unresolved, vegetation
from overfly.imaging.warp import paint, resample, windows
from overfly.model.job import beside

VEGETATION_CHANGE = "vegetation change"
UNLIKE_MEASURES = "unlike measures"
"""The name of a mosaic's fourth band if those of its inputs measure different things."""
GAINED, LOST = (30, 220, 90), (245, 60, 40)
"""The colours in which `change` marks vegetation that has grown and gone."""

_BLURRED_GRAINS = 1.4
"""The reach of the blur under which a change must still show, in the largest pixels that an input has gone through."""
_WHOLE = 240
"""A pixel counts as whole if an input has data for so many 255ths of it."""
_MOST_ENLARGED = 32
"""One of several inputs of a mask is drawn with at most so many times its pixels, and not with those of them all."""
_SAME_GROUND_DEG = 0.9 * TILE_DEG
"""Captures whose centres are nearer than this both ways are of the same ground. Others at most share an edge."""


class Context(Struct, frozen=True):
    """What an operation is given besides its inputs."""

    pixels: int
    """About how many pixels the output should have, so that its real size matches the size that was planned for it."""
    earth: Earth
    """The source of past imagery: `earth.cloudless(grid, time_s)` returns the ground as it was at that time."""
    ground: float | None = None
    """How much ground was captured, in square degrees of latitude. None stands for all of the output's area."""
    unlit: frozenset[Shot] = frozenset()
    """The captures behind the inputs that were too dark to tell cloud or vegetation."""
    averaged: Callable[[Raster, Grid], Words] | None = None
    """If `earth` gives each pixel the mean of its ground, this resamples a raster in the same way."""

    @property
    def size_bytes(self) -> int:
        """The real size that was planned for the output."""
        return self.pixels * BANDS

    def grid_over(self, area: Bounds, bytes_per_pixel: int = BANDS) -> Grid:
        """Return the north-up grid over `area` that gives the output its planned size."""
        return grid_over(area, self.size_bytes // bytes_per_pixel, self.ground)


Operation = Callable[[Sequence[Raster], Context], Raster]


def mosaic(inputs: Sequence[Raster], context: Context) -> Raster:
    """Put all the inputs on one north-up grid. Later ones lie on top, and earlier ones fill their holes."""
    return _joined(inputs, inputs, context)


def _joined(inputs: Sequence[Raster], pictures: Iterable[Raster], context: Context) -> Raster:
    """Return the mosaic of `pictures`, one of each input. Only one at a time need be in memory."""
    area = union([raster.area for raster in inputs])
    grid = context.grid_over(area)
    canvas, (measure, scale, offset) = blank(grid), astuple(_shared_measure(inputs))
    is_scaled = measure not in (NEAR_INFRARED, UNLIKE_MEASURES)
    for raster in pictures:
        paint(canvas, grid, _rescaled(raster, scale, offset) if is_scaled else raster)
    return Raster(as_pixels(canvas), grid, area, measure, inputs[-1].shots, scale, offset)


def _shared_measure(inputs: Sequence[Raster]) -> Band:
    """Return the fourth band of a mosaic. If only their scales differ, it spans the values of all the inputs."""
    last = inputs[-1]
    if any(raster.measure != last.measure for raster in inputs):
        return Band(UNLIKE_MEASURES)
    if last.measure == NEAR_INFRARED or len({(raster.scale, raster.offset) for raster in inputs}) == 1:
        return Band(last.measure, last.scale, last.offset)
    ends = [raster.offset + count * raster.scale for raster in inputs for count in (1, 255)]
    scale = (max(ends) - min(ends)) / 254 or 1.0
    return Band(last.measure, scale, min(ends) - scale)


def _rescaled(raster: Raster, scale: float, offset: float) -> Raster:
    if (raster.scale, raster.offset) == (scale, offset):
        return raster
    counts = ((np.arange(256) * raster.scale + raster.offset - offset) / scale).round().clip(1, 255)
    counts[0], pixels = 0, raster.pixels.copy()
    pixels[..., 3] = counts.astype(np.uint8)[pixels[..., 3]]
    return replace(raster, pixels=pixels)


def orthorectify(inputs: Sequence[Raster], context: Context) -> Raster:
    """Resample the inputs onto a north-up grid, cropped to their tiles. `mosaic` does just that, so this calls it."""
    return mosaic(inputs, context)


def cloud_mask(inputs: Sequence[Raster], context: Context) -> Raster:
    """Set cloud pixels and their neighbours to no data. A single input keeps its footprint; several are mosaicked."""
    if len(inputs) > 1:
        return _joined(inputs, (_masked(raster, context, _MOST_ENLARGED) for raster in inputs), context)
    return _masked(inputs[0], context, math.inf)


def _masked(raster: Raster, context: Context, most_enlarged: float) -> Raster:
    grid = context.grid_over(raster.area) if raster.fits_its_area else raster.grid.resized(context.pixels)
    if grid.width * grid.height > (most_pixels := most_enlarged * raster.words.size):
        grid = grid.resized(round(most_pixels))
    # Clouds are found first, since resampling blends bright land and blue water into the colour of haze.
    is_picture = raster.measure == NEAR_INFRARED  # In any other raster, cloud cannot be told.
    clear = replace(raster, pixels=as_pixels(without_clouds(raster))) if is_picture else raster
    return replace(raster, pixels=as_pixels(resample(clear, grid)), grid=grid)


def change(inputs: Sequence[Raster], context: Context) -> Raster:
    """Show where vegetation has grown (green) or gone (red), over the land in grey and water in blue.

    The fourth band is the difference of the vegetation index, NDVI. At each pixel, the last input with data is compared
    with the previous one that has data there. If there is none, it is compared with past imagery: see `_baseline`. That
    is not done where the inputs hold a before and an after of their own, so a hole in either is a hole.

    There is no data where the difference cannot be told: see `_present` and `_unresolved`.
    """
    area = union([raster.area for raster in inputs])
    grid = context.grid_over(area)
    twice = _captured_twice(inputs, grid)
    inputs = [raster for raster in inputs if raster.measure == NEAR_INFRARED]
    shots = [shot for raster in inputs for shot in raster.shots]
    before, after, layer = _baseline(grid, shots, context.earth), blank(grid), blank(grid)
    before[twice] = 0
    clouded = np.zeros(after.shape, np.bool_)
    for raster in inputs:
        borrowed = _present(layer, clouded, grid, raster, context)
        if len(borrowed.pixels[0]):
            # These pixels do not show the ground at their centres, so the past is looked up where they do.
            past = _baseline(raster.grid, raster.shots, context.earth)[borrowed.sources]
            past[twice[borrowed.pixels]] = 0
            before[borrowed.pixels] = np.where(after[borrowed.pixels], before[borrowed.pixels], past)
        # Only what was painted is gone over, or each of many tiles would cost as much as all of them.
        boxes: list[Any] = [
            np.s_[top:bottom, left:right] for _, (top, bottom, left, right) in windows(grid, raster.area)
        ]
        for part in (*boxes, borrowed.pixels):
            new, last = layer[part], after[part]
            before[part] = np.where((new != 0) & (last != 0), last, before[part])
            after[part], layer[part] = np.where(new != 0, new, last), 0
    for window, pixels in list(_unresolved(before, after, clouded, grid, inputs)):
        after[window][pixels] = 0
    return Raster(
        as_pixels(_compare(before, after)), grid, area, VEGETATION_CHANGE, scale=1 / 128, offset=-1.0
    )


def _present(
    layer: Words, clouded: NDArray[np.bool_], grid: Grid, raster: Raster, context: Context
) -> Borrowed:
    """Paint on `layer` what `raster` shows of the ground, and note in `clouded` where cloud has spoilt it.

    A capture that was too dark shows nothing, since all of it would look bare.
    """
    borrowed = paint(layer, grid, raster)
    if context.averaged:
        # The past is a mean of all of a pixel's ground, so the present must be that too, and no sample or part of it.
        on_rim = layer[borrowed.pixels]
        for _, (top, bottom, left, right) in windows(grid, raster.area):
            if (box := layer[top:bottom, left:right]).any():
                cut = grid.window(top, left, *box.shape)
                means = context.averaged(raster, cut)
                np.copyto(box, means, where=(box != 0) & (means != 0))
                if not raster.has_data.all():
                    shares = context.averaged(_coverage(raster), cut) & 255
                    box[(shares != 0) & (shares < _WHOLE)] = 0
        layer[borrowed.pixels] = on_rim
    for shot in raster.shots:
        for window in _covered_by(shot, grid):
            if shot in context.unlit:
                layer[window] = 0
            elif layer[window].any():
                part = _part_of(grid, *window)
                shown = Raster(as_pixels(layer[window].copy()), part, raster.area)
                spoilt = is_cloud(shown) | context.earth.clouded(part, shot.time_s)
                clouded[window] |= spoilt
                layer[window][spoilt] = 0
    return borrowed


def _coverage(raster: Raster) -> Raster:
    """Return a raster that is 255 where `raster` has data, and 1 in its holes."""
    shares = blank(raster.grid)  # It stays empty between the tiles, where averaging would take long.
    for shot in raster.shots:
        for window in _covered_by(shot, raster.grid):
            shares[window] = np.where(raster.words[window], np.uint32(0xFFFFFFFF), np.uint32(0x01010101))
    return replace(raster, pixels=as_pixels(shares))


def _unresolved(
    before: Words, after: Words, clouded: NDArray[np.bool_], grid: Grid, inputs: Sequence[Raster]
) -> Iterator[tuple[tuple[slice, slice], NDArray[np.bool_]]]:
    """Yield windows, and the pixels in each whose difference may have come from the ground or the cloud nearby.

    The camera and earlier steps have blended each pixel of the present with its neighbours, and not those of the past.
    """
    for raster in inputs:
        for shot, grain_deg in raster.grains_deg.items():
            reach_deg = _BLURRED_GRAINS * grain_deg
            reach = (
                max(round(reach_deg / -grid.lat_per_row), 1),
                max(round(reach_deg * lon_stretch(shot.lat) / grid.lon_per_column), 1),
            )
            for window in _covered_by(shot, grid):
                yield window, unresolved(before[window], after[window], clouded[window], reach)


def _captured_twice(inputs: Sequence[Raster], grid: Grid) -> NDArray[np.bool_]:
    """Return the pixels for which two of the inputs hold different captures of the same ground."""
    held_by: dict[Shot, set[int]] = {}
    for number, raster in enumerate(inputs):
        for shot in raster.shots:
            held_by.setdefault(shot, set()).add(number)
    covered = {shot: list(_covered_by(shot, grid)) for shot in held_by}
    twice = np.zeros((grid.height, grid.width), np.bool_)
    for one, other in combinations(held_by, 2):
        east_deg = wrap_lon(one.lon - other.lon) / lon_stretch(one.lat)
        is_same_ground = max(abs(one.lat - other.lat), abs(east_deg)) < _SAME_GROUND_DEG
        if is_same_ground and len(held_by[one] | held_by[other]) > 1:
            for (rows, columns), (other_rows, other_columns) in product(covered[one], covered[other]):
                twice[_overlap(rows, other_rows), _overlap(columns, other_columns)] = True
    return twice


def _overlap(one: slice, other: slice) -> slice:
    return slice(max(one.start, other.start), min(one.stop, other.stop))


def _baseline(grid: Grid, shots: Sequence[Shot], earth: Earth) -> Words:
    """Return the ground under each shot as it was at the shot's baseline, or else as last seen before the shot."""
    past = blank(grid)
    latest_first = sorted(shots, key=lambda shot: -shot.time_s)
    for shot in {window_of(shot): shot for shot in latest_first}.values():
        for rows, columns in _covered_by(shot, grid):
            part = _part_of(grid, rows, columns)
            past[rows, columns] = (
                earth.earlier(part, shot.time_s)
                if shot.baseline_s is None
                else earth.cloudless(part, shot.baseline_s)
            )
            for lat, lon, time_s in shot.baselines:
                _draw_past(past[rows, columns], part, tile_bounds(lat, lon), earth, time_s)
    return past


def _part_of(grid: Grid, rows: slice, columns: slice) -> Grid:
    return grid.window(rows.start, columns.start, rows.stop - rows.start, columns.stop - columns.start)


def _draw_past(canvas: Words, grid: Grid, area: Bounds, earth: Earth, time_s: float) -> None:
    """Draw the ground of that time on the pixels whose centres lie in `area`. The grid may be skewed."""
    across, down = np.arange(grid.width) + 0.5, np.arange(grid.height)[:, None] + 0.5
    lons, lats = (
        beside(grid.lon, area.west) + across * grid.lon_per_column,
        grid.lat + down * grid.lat_per_row,
    )
    if not grid.is_north_up:
        lons, lats = lons + down * grid.lon_per_row, lats + across * grid.lat_per_column
    inside = (area.west <= lons) & (lons < area.east) & (area.south <= lats) & (lats < area.north)
    if inside.any():
        (left, right), (top, bottom) = (np.flatnonzero(inside.any(axis))[[0, -1]].tolist() for axis in (0, 1))
        box = np.s_[top : bottom + 1, left : right + 1]
        ground = earth.cloudless(grid.window(top, left, bottom + 1 - top, right + 1 - left), time_s)
        np.copyto(canvas[box], ground, where=inside[box])


def _covered_by(shot: Shot, grid: Grid) -> Iterator[tuple[slice, slice]]:
    """Yield the rows and columns that a shot has data for, with its rim. A skewed grid is a raw capture's own."""
    if not grid.is_north_up:
        yield slice(0, grid.height), slice(0, grid.width)
        return
    more = 1 if shot.outline else 0
    for _, (top, bottom, left, right) in windows(grid, window_of(shot)):
        yield (
            slice(max(top - more, 0), min(bottom + more, grid.height)),
            slice(max(left - more, 0), min(right + more, grid.width)),
        )


@njit(cache=True)
def _compare(before: Words, after: Words) -> Words:
    height, width = after.shape
    out = np.zeros(after.shape, np.uint32)
    for row in range(height):
        for column in range(width):
            word = after[row, column]
            if not (word and before[row, column]):
                continue
            gain = vegetation(word) - vegetation(before[row, column])
            grey = min(72 + (2 * band(word, 0) + 3 * band(word, 1) + band(word, 3) >> 3), 207)
            is_water = band(word, 3) <= WATER_INFRARED
            colour = spread(
                pixel(grey - 40, grey, grey + 48, 0) if is_water else pixel(grey, grey, grey - 8, 0)
            )
            if abs(gain) >= CHANGE_THRESHOLD:
                mark = pixel(*GAINED, 0) if gain > 0 else pixel(*LOST, 0)
                colour = mix(colour, spread(mark), min(120 + 2 * abs(gain), 256))
            out[row, column] = gather(colour) | clamp(128 + int(gain / 2), 1, 255) << 24
    return out
