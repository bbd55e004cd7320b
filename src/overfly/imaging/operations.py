"""The built-in image operations. A plug-in operation is a function with the same signature.

An operation takes one or more rasters, from anywhere on Earth, and returns one. It must be pure: `overfly
check` runs it again, perhaps on another machine, and expects the same bytes.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import combinations, product
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace
from numba import njit
from numpy.typing import NDArray

from overfly.imaging.camera import TILE_DEG, Earth, window_of
from overfly.imaging.clouds import WATER_INFRARED, is_cloud, without_clouds
from overfly.imaging.extent import extent_of
from overfly.imaging.grid import Bounds, Grid, grid_over, lon_stretch, union, wrap_lon
from overfly.imaging.making import Making
from overfly.imaging.packed import band, clamp, gather, mix, pixel, spread
from overfly.imaging.past import Past
from overfly.imaging.raster import BANDS, NEAR_INFRARED, Band, Raster, Shot, Words, as_pixels, blank
from overfly.imaging.rims import Borrowed
from overfly.imaging.shares import as_shares, whole_past
from overfly.imaging.sight import Retake
from overfly.imaging.vegetation import CHANGE_THRESHOLD, is_within_noise, may_be_haze, unresolved, vegetation
from overfly.imaging.warp import paint, resample
from overfly.imaging.windows import Box, boxes_of, covered_by, part_of
from overfly.imaging.withheld import withhold
from overfly.model.job import CLOUD_MASK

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
    makings: tuple[Making, ...] = ()
    """How each input was made, if that is known of all. Only the built-in operations are told."""
    retake: Retake | None = None
    keeps_resolution: bool = False
    """Whether `mosaic` keeps the finest pixels of its inputs. It does for a step that yields detections. A step that
    yields an image has asked for the size of that by its `output_ratio`."""

    def at_full_resolution(self) -> "Context":
        """Return the context with which `mosaic` keeps the finest pixels of its inputs."""
        return replace(self, keeps_resolution=True)

    def with_pixels(self, pixels: int) -> "Context":
        """Return the context with which `mosaic` gives about so many pixels."""
        return replace(self, pixels=pixels, keeps_resolution=False)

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
    grid = _finest_grid(inputs, area, context) if context.keeps_resolution else context.grid_over(area)
    canvas, (measure, scale, offset) = blank(grid), astuple(_shared_measure(inputs))
    is_scaled = measure not in (NEAR_INFRARED, UNLIKE_MEASURES)
    for raster in pictures:
        paint(canvas, grid, _rescaled(raster, scale, offset) if is_scaled else raster)
    return Raster(as_pixels(canvas), grid, area, measure, inputs[-1].shots, scale, offset)


def _finest_grid(inputs: Sequence[Raster], area: Bounds, context: Context) -> Grid:
    """Return a grid over `area` with the pixels of the finest input, unless that would enlarge the rest too much."""
    if len({raster.grid for raster in inputs}) == 1 and inputs[0].fits_its_area:
        return inputs[0].grid

    def pixel_ground(raster: Raster) -> float:
        grid, lat = raster.grid, (raster.area.south + raster.area.north) / 2
        square_deg = grid.lon_per_column * grid.lat_per_row - grid.lon_per_row * grid.lat_per_column
        return abs(square_deg) / lon_stretch(lat)

    pixels = round((context.ground or area.ground) / min(map(pixel_ground, inputs)))
    return grid_over(area, min(pixels, _MOST_ENLARGED * sum(it.words.size for it in inputs)), context.ground)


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
    return _masked_by(inputs, inputs, context)


def _masked_by(cloudy: Sequence[Raster], inputs: Sequence[Raster], context: Context) -> Raster:
    """Cut the cloud that each of `cloudy` has out of the input in its place, which is on the same grid."""
    if len(inputs) > 1:
        pictures = (_masked(*pair, context, _MOST_ENLARGED) for pair in zip(inputs, cloudy, strict=True))
        return _joined(inputs, pictures, context)
    return _masked(inputs[0], cloudy[0], context, math.inf)


def _masked(raster: Raster, cloudy: Raster, context: Context, most_enlarged: float) -> Raster:
    grid = context.grid_over(raster.area) if raster.fits_its_area else raster.grid.resized(context.pixels)
    if grid.width * grid.height > (most_pixels := most_enlarged * raster.words.size):
        grid = grid.resized(round(most_pixels))
    # Clouds are found first, since resampling blends bright land and blue water into the colour of haze.
    if raster.measure == NEAR_INFRARED:  # In any other raster, cloud cannot be told.
        clear = without_clouds(cloudy)
        raster = replace(raster, pixels=as_pixels(clear if raster is cloudy else raster.words * (clear != 0)))
    return replace(raster, pixels=as_pixels(resample(raster, grid)), grid=grid)


def change(inputs: Sequence[Raster], context: Context) -> Raster:
    """Show where vegetation has grown (green) or gone (red), over the land in grey and water in blue.

    The fourth band is the difference of the vegetation index, NDVI. At each pixel, the last input with data is compared
    with the previous one that has data there. If there is none, it is compared with past imagery: see `past.py`. That
    is not done where the inputs hold a before and an after of their own, so a hole in either is a hole.

    The past goes through the same camera and the same steps as the present, so unchanged ground gives equal pixels.
    Where the views of two captures may explain a difference, the earlier one's ground goes that way too.
    Where the two sides cannot be made alike, a difference that their blur may explain is a hole: see `_unresolved`.
    Where it is unsure which look last saw a pixel, that has data only if both give the same verdict.

    The result's `shots` are those that have pixels to note as `withheld`, each with its note.
    """
    area = union([raster.area for raster in inputs])
    grid = context.grid_over(area)
    twice = _captured_twice(inputs, grid)
    inputs = [raster for raster in inputs if raster.measure == NEAR_INFRARED]
    before, after, layer = blank(grid), blank(grid), blank(grid)
    clouded, looks_back = np.zeros(after.shape, np.bool_), np.zeros(after.shape, np.bool_)
    past = Past(grid, twice, inputs, context.earth, context.retake)
    drawn, rims = past.drawn(), []
    earlier_input, later_input = np.zeros((2, *after.shape), np.uint16)
    for number, raster in enumerate(inputs, 1):
        rims.append(borrowed := _present(layer, clouded, grid, raster, context))
        past.erase_unseen(layer, raster.shots)
        for part in _painted(grid, raster, borrowed):
            new, last = layer[part], after[part]
            before[part] = np.where(new != 0, last, before[part])
            earlier_input[part] = np.where(new != 0, later_input[part], earlier_input[part])
            later_input[part] = np.where(new != 0, number, later_input[part])
            after[part], layer[part] = np.where(new != 0, new, last), 0
            looks_back[part] = (after[part] != 0) & (before[part] == 0) & ~twice[part]

    def look_back(drawn: Words) -> NDArray[np.bool_]:
        """Draw the past on `before`, and return where that was made like the present."""
        np.copyto(before, drawn, where=looks_back)
        if not context.makings:
            for raster, borrowed in zip(inputs, rims, strict=True):
                _look_back_from_rim(before, looks_back, raster, borrowed, past)
        elif looks_back.any():
            alike = _made_alike(after, grid, inputs, past, context)
            np.copyto(before, alike, where=(is_made := looks_back & (before != 0) & (alike != 0)))
            return np.asarray(is_made)
        return np.zeros(after.shape, np.bool_)

    is_alike = look_back(drawn)
    doubts, is_doubtful = (
        list(_unresolved(before, after, clouded, grid, inputs)),
        np.zeros(after.shape, np.bool_),
    )
    for window, pixels in doubts:
        is_doubtful[window] |= pixels & twice[window]
    if context.makings and context.averaged:  # Two scenes may have data for different parts of a pixel.
        is_doubtful |= twice & (abs(_verdicts(_compare(before, after, False))) == 1)
    if context.makings and is_doubtful.any():
        past.turn_to_own_captures(inputs, earlier_input * is_doubtful)
        alike = _made_alike(after, grid, inputs, past, context)
        np.copyto(before, alike, where=(is_settled := is_doubtful & (alike != 0)))
        is_alike |= is_settled
        after[is_doubtful & ~is_settled] = 0
    for window, pixels in doubts:
        after[window][pixels & ~is_alike[window]] = 0
    # Only scenes have haze of their own. All other cloud is known, and has been cut out.
    compared = _compare(before, after, has_haze := context.averaged is not None)
    boxes = {it: list(covered_by(it, grid)) for raster in inputs for it in raster.shots if it.earlier}
    is_open = np.zeros(after.shape, np.bool_)
    for shot, box in ((shot, box) for shot, its in boxes.items() for box in its):
        if (holes := past.in_view[box] & (compared[box] == 0)).any():
            pictures = drawn[box], before[box], after[box]
            is_open[box] |= _left_open(holes, *pictures, part_of(grid, *box), shot, context.earth)
    if (is_unsure := past.turn_to_unsure_looks()).any():
        look_back(past.drawn())
        otherwise = _compare(before, after, has_haze)
        compared[is_unsure] *= _verdicts(compared[is_unsure]) == _verdicts(otherwise[is_unsure])
    notes = withhold(is_open, abs(_verdicts(compared)) == 1, boxes) if is_open.any() else {}
    noted = tuple(replace(shot, withheld=note) for shot, note in notes.items())
    return Raster(as_pixels(compared), grid, area, VEGETATION_CHANGE, noted, scale=1 / 128, offset=-1.0)


def _left_open(
    holes: NDArray[np.bool_], drawn: Words, before: Words, after: Words, grid: Grid, shot: Shot, earth: Earth
) -> NDArray[np.bool_]:
    """Return the `holes` that a later look may judge: the present was spoilt there, may be hazy, or has a gap.

    A later look cannot do better where the baseline is to blame. The present then becomes the baseline.
    """
    is_paler = _verdicts(_compare(np.array(before), np.array(after), False)) == -1
    found = holes & (is_paler | ((after == 0) & (drawn != 0)))
    if (has_no_past := holes & (drawn == 0)).any():
        found |= has_no_past & earth.patched(grid, shot.time_s)
    return np.asarray(found)


def _verdicts(compared: Words) -> NDArray[np.int64]:
    """Return 1 for a gain, -1 for a loss, 0 for no change, and 2 for no data."""
    gains = 2 * (compared >> 24).astype(np.int64) - 256
    return np.where(compared == 0, 2, np.sign(gains) * (abs(gains) >= CHANGE_THRESHOLD))


def _painted(grid: Grid, raster: Raster, borrowed: Borrowed) -> list[Any]:
    """Return the parts of `grid` that a raster was painted on. To go over all of it for each tile would take long."""
    return [*boxes_of(raster.area, grid), borrowed.pixels]


def _present(
    layer: Words, clouded: NDArray[np.bool_], grid: Grid, raster: Raster, context: Context
) -> Borrowed:
    """Paint on `layer` what `raster` shows of the ground, and note in `clouded` where cloud has spoilt it.

    A capture that was too dark shows nothing, since all of it would look bare.
    """
    borrowed = _paint_means(layer, grid, raster, context)
    covered = [(shot, window) for shot in raster.shots for window in covered_by(shot, grid)]
    for shot, window in covered:
        if shot in context.unlit:
            layer[window] = 0
        elif layer[window].any():
            part = part_of(grid, *window)
            shown = Raster(as_pixels(layer[window].copy()), part, raster.area)
            spoilt = is_cloud(shown) | context.earth.clouded(part, shot.time_s)
            clouded[window] |= spoilt
            layer[window][spoilt] = 0
    return borrowed


def _paint_means(layer: Words, grid: Grid, raster: Raster, context: Context) -> Borrowed:
    """Paint `raster`. If a pixel of the Earth's is a mean of all its ground, it is that here too, and no part of it."""
    borrowed = paint(layer, grid, raster)
    if context.averaged:
        on_rim = layer[borrowed.pixels]
        for window in boxes_of(raster.area, grid):
            if (box := layer[window]).any():
                means = context.averaged(raster, cut := part_of(grid, *window))
                np.copyto(box, means, where=(box != 0) & (means != 0))
                # A past that is made alike shows the same part of a pixel.
                if not (context.makings or raster.has_data.all()):
                    shares = context.averaged(_coverage(raster), cut) & 255
                    box[(shares != 0) & (shares < _WHOLE)] = 0
        layer[borrowed.pixels] = on_rim
    return borrowed


def _made_alike(after: Words, grid: Grid, inputs: Sequence[Raster], past: Past, context: Context) -> Words:
    """Return what `after` would show, had the inputs' captures been of the past."""
    sheets, layer = past.sheets, blank(grid)
    shares, *canvases = (blank(grid) for _ in range(1 + len(sheets)))
    for raster, making in zip(inputs, context.makings, strict=True):
        _, *remade = _made_again(making, iter(raster.shots), past, sheets, context)
        for canvas, old in zip((shares, *canvases), remade, strict=True):
            for part in _painted(grid, old, _paint_means(layer, grid, old, context)):
                canvas[part], layer[part] = np.where(layer[part] != 0, layer[part], canvas[part]), 0
    for sheet, canvas in zip(sheets, canvases, strict=True):
        at = np.nonzero(canvas[sheet])
        now = after[sheet][at]
        layer[sheet][at] = whole_past(now, now, canvas[sheet][at], shares[sheet][at])
    return layer


def _made_again(
    making: Making, shots: Iterator[Shot], past: Past, sheets: Sequence[Box], context: Context
) -> list[Raster]:
    """Return a step's output as it was, then the share of each pixel that both sides show, and each sheet of the past.

    All have the same holes.
    """
    if making.grid:
        shot = next(shots)
        seen = context.earth.seen(making.grid, shot.time_s)
        now = Raster(as_pixels(seen), making.grid, window_of(shot), shots=(shot,))
        # Ground that only one side shows must add nothing to the difference of a pixel that it is blended into.
        olds = past.drawn_on(making.grid, shot, sheets)
        is_shown = (without_clouds(now) != 0) & ~context.earth.clouded(making.grid, shot.time_s)
        for old in olds:
            is_shown &= old != 0
        pictures = as_shares(is_shown) * (seen != 0), *(np.where(is_shown, old, seen) for old in olds)
        return [now, *(replace(now, pixels=as_pixels(picture)) for picture in pictures)]
    versions = list(
        zip(*(_made_again(it, shots, past, sheets, context) for it in making.inputs), strict=True)
    )
    behind = tuple(shot for raster in versions[0] for shot in raster.shots)
    its = Context(making.pixels, context.earth, extent_of([window_of(shot) for shot in behind]).ground)
    work = partial(_masked_by, versions[0]) if making.op == CLOUD_MASK else mosaic
    return [replace(work(rasters, its), shots=behind) for rasters in versions]


def _look_back_from_rim(
    before: Words, looks_back: NDArray[np.bool_], raster: Raster, borrowed: Borrowed, past: Past
) -> None:
    """Borrowed pixels do not show the ground at their centres, so look their past up where they do."""
    if len(borrowed.pixels[0]):
        found = past.drawn_at(borrowed, raster)
        before[borrowed.pixels] = np.where(looks_back[borrowed.pixels], found, before[borrowed.pixels])


def _coverage(raster: Raster) -> Raster:
    """Return a raster that is 255 where `raster` has data, and 1 in its holes."""
    shares = blank(raster.grid)  # It stays empty between the tiles, where averaging would take long.
    for shot in raster.shots:
        for window in covered_by(shot, raster.grid):
            shares[window] = as_shares(raster.words[window] != 0)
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
            for window in covered_by(shot, grid):
                yield window, unresolved(before[window], after[window], clouded[window], reach)


def _captured_twice(inputs: Sequence[Raster], grid: Grid) -> NDArray[np.bool_]:
    """Return the pixels for which two of the inputs hold different captures of the same ground."""
    held_by: dict[Shot, set[int]] = {}
    for number, raster in enumerate(inputs):
        for shot in raster.shots:
            held_by.setdefault(shot, set()).add(number)
    covered = {shot: list(covered_by(shot, grid)) for shot in held_by}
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


@njit(cache=True)
def _compare(before: Words, after: Words, has_haze: bool) -> Words:
    """Return the picture of `change`, with a hole where noise or haze may explain a difference."""
    height, width = after.shape
    out = np.zeros(after.shape, np.uint32)
    for row in range(height):
        for column in range(width):
            word, old = after[row, column], before[row, column]
            if not (word and old):
                continue
            gain = vegetation(word) - vegetation(old)
            greener, paler = (word, old) if gain > 0 else (old, word)
            if abs(gain) >= CHANGE_THRESHOLD and (
                is_within_noise(word, old) or (has_haze and may_be_haze(greener, paler))
            ):
                continue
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
