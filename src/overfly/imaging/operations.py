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

from overfly.imaging.blur import blurred_gains
from overfly.imaging.camera import TILE_DEG, Earth, tile_bounds, window_of
from overfly.imaging.clouds import WATER_INFRARED, without_clouds
from overfly.imaging.grid import Bounds, Grid, grid_over, lon_stretch, union, wrap_lon
from overfly.imaging.packed import band, clamp, gather, mix, pixel, spread
from overfly.imaging.raster import BANDS, NEAR_INFRARED, Band, Raster, Shot, Words, as_pixels, blank
from overfly.imaging.rims import rim_of
from overfly.imaging.warp import paint, resample, windows
from overfly.model.job import beside

VEGETATION_CHANGE = "vegetation change"
UNLIKE_MEASURES = "unlike measures"
"""The name of a mosaic's fourth band if those of its inputs measure different things."""
CHANGE_THRESHOLD = 32
"""The least change of the vegetation index that is reported, in 256ths."""
GAINED, LOST = (30, 220, 90), (245, 60, 40)
"""The colours in which `change` marks vegetation that has grown and gone."""

_BLURRED_GRAINS = 1.4
"""The reach of the blur under which a change must still show, in the largest pixels that an input has gone through."""
_WHOLE = 240
"""A pixel counts as whole if an input has data for so many 255ths of it."""
_STRIP_PIXELS = 2**22
"""The past is read at an input's resolution in strips of so many pixels, since that takes much memory."""
_MOST_ENLARGED = 32
"""One of several inputs of a mask is drawn with at most so many times its pixels, and not with those of them all."""
_SAME_GROUND_DEG = 0.9 * TILE_DEG
"""Captures whose centres are nearer than this both ways are of the same ground. Others at most share an edge."""
_VEGETATION_SCALE = np.array([0, *(65536 // total for total in range(1, 511))], np.int32)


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
    minds_grains: bool = False
    """Whether `earth` may show detail that the inputs lack, since it is the user's scenes or a step enlarges them."""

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

    At each pixel, the last input with data is compared with the previous one that has data there. If there is none,
    it is compared with past imagery: see `_baseline`. That is not done where the inputs hold a before and an after of
    their own, so a hole in either is a hole. The fourth band is the change of the vegetation index, NDVI.
    A capture that was too dark counts as having no data, since all of it would look bare. So does an input whose
    fourth band is not near infrared.
    """
    area = union([raster.area for raster in inputs])
    grid = context.grid_over(area)
    twice = _captured_twice(inputs, grid)
    inputs = [raster for raster in inputs if raster.measure == NEAR_INFRARED]
    shots = [shot for raster in inputs for shot in raster.shots]
    before, after, layer = _baseline(grid, shots, context.earth), blank(grid), blank(grid)
    before[twice] = 0
    for raster in inputs:
        borrowed = paint(layer, grid, raster)
        if context.averaged:
            # A sample of the present would differ from a mean of the past, wherever fields are smaller than a pixel.
            on_rim = layer[borrowed.pixels]
            for _, (top, bottom, left, right) in windows(grid, raster.area):
                box = layer[top:bottom, left:right]
                if box.any():
                    cut, window = grid.window(top, left, *box.shape), np.s_[top:bottom, left:right]
                    means = context.averaged(raster, cut)
                    np.copyto(box, means, where=(box != 0) & (means != 0))
                    looks_back = (box != 0) & (before[window] != 0) & (after[window] == 0)
                    _match_holes(before[window], box, looks_back, raster, cut, context)
            layer[borrowed.pixels] = on_rim
        if len(borrowed.pixels[0]):
            # These pixels do not show the ground at their centres, so the past is looked up where they do.
            past = _baseline(raster.grid, raster.shots, context.earth)[borrowed.sources]
            past[twice[borrowed.pixels]] = 0
            before[borrowed.pixels] = np.where(after[borrowed.pixels], before[borrowed.pixels], past)
        for shot in context.unlit.intersection(raster.shots):
            for window in _covered_by(shot, grid):
                layer[window] = 0
        # Only what was painted is gone over, or each of many tiles would cost as much as all of them.
        boxes: list[Any] = [
            np.s_[top:bottom, left:right] for _, (top, bottom, left, right) in windows(grid, raster.area)
        ]
        for part in (*boxes, borrowed.pixels):
            new, last = layer[part], after[part]
            before[part] = np.where((new != 0) & (last != 0), last, before[part])
            after[part], layer[part] = np.where(new != 0, new, last), 0
    for raster in inputs if context.minds_grains else ():
        for shot, grain_deg in raster.grains_deg.items():
            _drop_unresolved(before, after, grid, shot, grain_deg)
    # The small clouds of a scene leave scraps of ground anywhere, which are as narrow as a rim.
    rim = np.full(after.shape, context.averaged is not None)
    rim[rim_of(grid, shots).pixels] = True
    return Raster(
        as_pixels(_compare(before, after, rim)), grid, area, VEGETATION_CHANGE, scale=1 / 128, offset=-1.0
    )


def _match_holes(
    before: Words, after: Words, wanted: NDArray[np.bool_], raster: Raster, grid: Grid, context: Context
) -> None:
    """Where `raster` has data for only a part of a `wanted` pixel, make both of its means over the same part."""

    def means(words: Words) -> Words:
        assert context.averaged
        return context.averaged(replace(raster, pixels=as_pixels(words)), grid)

    if not wanted.any() or (has_data := raster.has_data).all():
        return
    shares = blank(raster.grid)  # It stays empty between the tiles, where averaging would take long.
    for shot in raster.shots:
        for window in _covered_by(shot, raster.grid):
            shares[window] = np.where(has_data[window], np.uint32(0xFFFFFFFF), np.uint32(0x01010101))
    if not (is_partial := wanted & (means(shares) & 255 < _WHOLE)).any():
        return
    past, own = blank(raster.grid), raster.grid
    rows = max(_STRIP_PIXELS // own.width, 1)
    for top in range(0, own.height, rows):
        if (kept := has_data[top : top + rows]).any():
            strip = _baseline(own.window(top, 0, *kept.shape), raster.shots, context.earth)
            np.copyto(past[top : top + rows], strip, where=kept)
    then, now = means(past), means(raster.words * (past != 0))
    is_partial &= (then != 0) & (now != 0)
    before[is_partial], after[is_partial] = then[is_partial], now[is_partial]


def _drop_unresolved(before: Words, after: Words, grid: Grid, shot: Shot, grain_deg: float) -> None:
    """Undo in `before` each change within `shot` that does not show at a resolution which that really has.

    Earlier steps have blurred or sampled the present, and not the past. So the two differ in their finest detail.
    """
    reach_deg = _BLURRED_GRAINS * grain_deg
    reach = (
        round(reach_deg / -grid.lat_per_row),
        round(reach_deg * lon_stretch(shot.lat) / grid.lon_per_column),
    )
    for window in _covered_by(shot, grid) if any(reach) else ():
        for block, blurred in blurred_gains(before[window].copy(), after[window], reach):
            past, present = before[window][block], after[window][block]
            gains = _vegetation_of(present) - _vegetation_of(past)
            # Half of the threshold is what blurring leaves at the edge of a real change.
            is_unresolved = (abs(gains) >= CHANGE_THRESHOLD) & (
                2 * np.sign(gains) * blurred < CHANGE_THRESHOLD
            )
            np.copyto(past, present, where=is_unresolved & (past != 0) & (present != 0))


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
            part = grid.window(
                rows.start, columns.start, rows.stop - rows.start, columns.stop - columns.start
            )
            past[rows, columns] = (
                earth.earlier(part, shot.time_s)
                if shot.baseline_s is None
                else earth.cloudless(part, shot.baseline_s, shot.time_s)
            )
            for lat, lon, time_s in shot.baselines:
                _draw_past(past[rows, columns], part, tile_bounds(lat, lon), earth, time_s, shot.time_s)
    return past


def _draw_past(canvas: Words, grid: Grid, area: Bounds, earth: Earth, time_s: float, shown_s: float) -> None:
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
        ground = earth.cloudless(grid.window(top, left, bottom + 1 - top, right + 1 - left), time_s, shown_s)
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
def _vegetation(word: int) -> int:
    """Return the NDVI in 256ths, with water counted as bare ground. It is a ratio, so shadows do not affect it."""
    red, infrared = band(word, 0), band(word, 3)
    return int(max(infrared - red, 0) * _VEGETATION_SCALE[infrared + red] >> 8)


def _vegetation_of(words: Words) -> NDArray[np.int64]:
    """Return the `_vegetation` of each pixel."""
    red, infrared = (words & 255).astype(np.int64), (words >> 24).astype(np.int64)
    return np.asarray(np.maximum(infrared - red, 0) * _VEGETATION_SCALE[infrared + red] >> 8)


@njit(cache=True)
def _compare(before: Words, after: Words, rim: NDArray[np.bool_]) -> Words:
    height, width = after.shape
    out = np.zeros(after.shape, np.uint32)
    for row in range(height):
        for column in range(width):
            word = after[row, column]
            if not (word and before[row, column]):
                continue
            now = _vegetation(word)
            gain = now - _vegetation(before[row, column])
            if abs(gain) >= CHANGE_THRESHOLD and _only_an_edge(
                before, after, row, column, gain, rim[row, column]
            ):
                gain = 0
            grey = min(72 + (2 * band(word, 0) + 3 * band(word, 1) + band(word, 3) >> 3), 207)
            is_water = band(word, 3) <= WATER_INFRARED
            colour = spread(
                pixel(grey - 40, grey, grey + 48, 0) if is_water else pixel(grey, grey, grey - 8, 0)
            )
            if abs(gain) >= CHANGE_THRESHOLD:
                mark = pixel(*GAINED, 0) if gain > 0 else pixel(*LOST, 0)
                colour = mix(colour, spread(mark), min(120 + 2 * abs(gain), 256))
            out[row, column] = gather(colour) | clamp(128 + (gain >> 1), 1, 255) << 24
    return out


@njit(cache=True)
def _only_an_edge(before: Words, after: Words, row: int, column: int, gain: int, on_rim: bool) -> bool:
    """Return whether the vegetation change `gain` at a pixel is probably just an edge that resampling has shifted.

    A change counts as real if at least three neighbouring pixels have changed in the same direction. On the
    rim of a narrow area there may be fewer, and then all of them must have.
    """
    agreeing = compared = 0
    for y in range(max(row - 1, 0), min(row + 2, after.shape[0])):
        for x in range(max(column - 1, 0), min(column + 2, after.shape[1])):
            if after[y, x] and before[y, x]:
                near = _vegetation(after[y, x]) - _vegetation(before[y, x])
                agreeing += near * gain > 0 and abs(near) >= CHANGE_THRESHOLD
                compared += 1
    return agreeing < (min(compared, 4) if on_rim else 4)
