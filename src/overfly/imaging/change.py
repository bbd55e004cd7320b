"""The operation `change`: the difference of vegetation between a capture and its baseline."""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import combinations, product
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.baseline import Past, by_baseline, drawn_at, drawn_on, earlier_captures, stated_baseline
from overfly.imaging.camera import is_same_ground, window_of
from overfly.imaging.change_bands import DIFFERENCE, LEAST_MARKED, UNCHANGED, Quality, compare
from overfly.imaging.clouds import cloud_of, without
from overfly.imaging.extent import extent_of
from overfly.imaging.grid import Grid, lon_stretch, union
from overfly.imaging.infrared import is_marked_in, marks_of
from overfly.imaging.making import Making
from overfly.imaging.operations import Context, masked_by, mosaic
from overfly.imaging.raster import NEAR_INFRARED, Raster, Shot, Words, as_pixels, blank
from overfly.imaging.rims import Borrowed
from overfly.imaging.shares import as_shares, shared_part, whole_past
from overfly.imaging.vegetation import may_be_haze, unresolved
from overfly.imaging.warp import paint
from overfly.imaging.windows import boxes_of, covered_by, part_of
from overfly.model.jobs.job import CLOUD_MASK

_BLURRED_GRAINS = 1.4
"""The reach of the blur under which a change must still show, in the largest pixels that an input has gone through."""
_WHOLE = 240
"""A pixel counts as whole if an input has data for so many 255ths of it."""


def change(inputs: Sequence[Raster], context: Context) -> Raster:
    """Show where vegetation has grown (green) or gone (red), over the land in grey and water in blue.

    The fourth band is the difference of the vegetation index, NDVI. At each pixel, the last input with data is compared
    with the previous one that has data there. If there is none, it is compared with its capture's baseline. That is not
    done where the inputs hold a before and an after of their own, so a hole in either is a hole.

    The past goes through the same camera and the same steps as the present, so unchanged ground gives equal pixels.
    Where the views of two captures may explain a difference, the earlier one's ground goes that way too.
    Where the two sides cannot be made alike, a difference that their blur may explain is a hole: see `_unresolved`.
    """
    area = union([raster.area for raster in inputs])
    grid = context.grid_over(area)
    twice, quality = _captured_twice(inputs, grid), np.zeros((grid.height, grid.width), np.uint8)
    for box in (box for raster in inputs for shot in raster.shots for box in covered_by(shot, grid)):
        quality[box] = Quality.NO_IMAGERY
    inputs = [raster for raster in inputs if raster.measure == NEAR_INFRARED]
    baseline, shots = stated_baseline(context.earth), [shot for raster in inputs for shot in raster.shots]
    drawn = drawn_on(
        grid, [it for it in shots if not all(twice[box].all() for box in covered_by(it, grid))], baseline
    )
    before, after, layer = blank(grid), blank(grid), blank(grid)
    clouded, looks_back, is_alike, is_doubtful = np.zeros((4, *after.shape), np.bool_)
    (earlier_input, later_input), rims = np.zeros((2, *after.shape), np.uint16), []
    for number, raster in enumerate(inputs, 1):
        rims.append(borrowed := _present(layer, clouded, grid, raster, context))
        _note_holes(quality, layer, grid, raster, context)
        if raster.unmeasured is not None:
            _erase_unmeasured(layer, quality, grid, raster, context)
        for part in _painted(grid, raster, borrowed):
            new, last = layer[part], after[part]
            before[part] = np.where(new != 0, last, before[part])
            earlier_input[part] = np.where(new != 0, later_input[part], earlier_input[part])
            later_input[part] = np.where(new != 0, number, later_input[part])
            after[part], layer[part] = np.where(new != 0, new, last), 0
            looks_back[part] = (after[part] != 0) & (before[part] == 0) & ~twice[part]

    if looks_back.any():
        np.copyto(before, drawn, where=looks_back)
        if context.makings:
            alike, present = _made_alike(after, grid, inputs, baseline, context)
            np.copyto(before, alike, where=(is_alike := looks_back & (before != 0) & (alike != 0)))
            np.copyto(after, present, where=is_alike)
            _erase_patched(after, looks_back & ~is_alike, grid, shots, context)
        else:
            for raster, borrowed in zip(inputs, rims, strict=True):
                _look_back_from_rim(before, looks_back, raster, borrowed, baseline)
    quality[looks_back], quality[before != 0] = Quality.NO_BASELINE, Quality.UNRESOLVED

    doubts = list(_unresolved(before, after, clouded, grid, inputs))
    for window, pixels in doubts:
        is_doubtful[window] |= pixels & twice[window]
    if context.makings and context.averaged:  # Two scenes may have data for different parts of a pixel.
        is_doubtful |= twice & _is_marked(compare(before, after))
    if context.makings and is_doubtful.any():
        past = earlier_captures(context.earth, grid, inputs, earlier_input)
        alike, present = _made_alike(after, grid, inputs, past, context)
        np.copyto(before, alike, where=(is_settled := is_doubtful & (alike != 0)))
        np.copyto(after, present, where=is_settled)
        is_alike |= is_settled
        after[is_doubtful & ~is_settled] = 0
    for window, pixels in doubts:
        after[window][pixels & ~is_alike[window]] = 0
    compared = compare(before, after)
    if (
        context.averaged
    ):  # Only scenes have haze of their own. All other cloud is known, and has been cut out.
        is_hazy = _hazy(compared, before, after, twice, grid, shots, context)
        compared[is_hazy], quality[is_hazy] = 0, Quality.HAZE
    quality[compared != 0] = Quality.COMPARED
    name, scale, offset = DIFFERENCE.name, DIFFERENCE.scale, DIFFERENCE.offset
    return Raster(as_pixels(compared), grid, area, name, scale=scale, offset=offset, quality=quality)


def _hazy(
    compared: Words,
    before: Words,
    after: Words,
    twice: NDArray[np.bool_],
    grid: Grid,
    shots: Sequence[Shot],
    context: Context,
) -> NDArray[np.bool_]:
    """Return the marked pixels that haze may explain: over the present for a loss, and over the past for a gain."""
    found, unstated = np.zeros(compared.shape, np.bool_), context.earth.unstated
    for shot in shots:
        for box in covered_by(shot, grid):
            is_marked, is_gain = _is_marked(compared[box]), compared[box] >> 24 > UNCHANGED
            then, now, is_hazy = before[box][is_marked], after[box][is_marked], is_marked.copy()
            is_hazy[is_marked] = np.where(is_gain[is_marked], may_be_haze(now, then), may_be_haze(then, now))
            if (is_shown := is_hazy & (twice[box] | ~is_gain)).any():
                found[box] |= is_shown & unstated(part_of(grid, *box), shot.time_s)
            if (is_past := is_hazy & ~is_shown).any():
                earlier = shot.baseline_s is None or shot.before_baseline
                time_s = shot.time_s if shot.baseline_s is None else shot.baseline_s
                found[box] |= is_past & by_baseline(
                    part_of(grid, *box), shot, time_s, partial(unstated, earlier=earlier)
                )
    return found


def _note_holes(
    quality: NDArray[np.uint8], layer: Words, grid: Grid, raster: Raster, context: Context
) -> None:
    """Note in `quality` why `layer`, which has what `raster` shows of the ground, has holes."""
    for shot in raster.shots:
        for box in covered_by(shot, grid):
            if shot in context.unlit:
                quality[box] = Quality.DARK
            elif (holes := layer[box] == 0).any():
                quality[box][holes & context.earth.covers(part_of(grid, *box), shot.time_s)] = Quality.CLOUD


def _erase_unmeasured(
    layer: Words, quality: NDArray[np.uint8], grid: Grid, raster: Raster, context: Context
) -> None:
    """Erase from `layer` the pixels into which `raster` blends a scene without near infrared from beside the order."""
    marks = blank(grid)
    for part in _painted(grid, raster, _paint_means(marks, grid, marks_of(raster), context)):
        is_green = is_marked_in(marks[part])
        layer[part] = np.where(is_green, 0, layer[part])
        quality[part] = np.where(is_green, Quality.NO_IMAGERY, quality[part])


def _erase_patched(
    after: Words, pixels: NDArray[np.bool_], grid: Grid, shots: Sequence[Shot], context: Context
) -> None:
    """Erase those of `pixels` that lie partly in a gap of their scene, through which an older one may show."""
    for shot in shots:
        for box in covered_by(shot, grid):
            if pixels[box].any():
                after[box][pixels[box] & context.earth.patched(part_of(grid, *box), shot.time_s)] = 0


def _is_marked(compared: Words) -> NDArray[np.bool_]:
    return np.asarray((compared != 0) & (abs((compared >> 24).astype(np.int16) - UNCHANGED) >= LEAST_MARKED))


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
            shown = Raster(as_pixels(layer[window].copy()), part, raster.area, shots=(shot,))
            may_be_green = shot.lacks_infrared and raster.unmeasured is None
            ground = context.earth if may_be_green else context.earth.ground_of(shot)
            spoilt = cloud_of(shown, context.earth) | ground.clouded(part, shot.time_s)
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


def _made_alike(
    after: Words, grid: Grid, inputs: Sequence[Raster], past: Past, context: Context
) -> tuple[Words, Words]:
    """Return what `after` would show had the inputs' captures been of the past, and the present to compare that with.

    A capture may blend an older scene into a pixel, through a gap. Both then stand for the rest of that pixel.
    """
    layer, canvases = blank(grid), [blank(grid) for _ in range(3)]
    for raster, making in zip(inputs, context.makings, strict=True):
        _, *remade = _made_again(making, iter(raster.shots), past, context)
        for canvas, old in zip(canvases, remade, strict=False):
            for part in _painted(grid, old, _paint_means(layer, grid, old, context)):
                canvas[part], layer[part] = np.where(layer[part] != 0, layer[part], canvas[part]), 0
    at, present = np.nonzero(canvases[1]), after
    shares, then, shared = (canvas[at] for canvas in canvases)
    if context.averaged:
        present = np.array(after)
        present[at] = np.where(shares & 255 == 255, after[at], shared_part(shared, shares) * (after[at] != 0))
    layer[at] = whole_past(present[at], after[at], then, shares)
    return layer, present


def _made_again(making: Making, shots: Iterator[Shot], past: Past, context: Context) -> list[Raster]:
    """Return a step's output as it was, then the share of each pixel that both sides show, and then the past.

    With scenes, the last is the present of that share alone. All have the same holes.
    """
    earth = context.earth
    if making.grid:
        shot = next(shots)
        seen, old = earth.seen(making.grid, shot.time_s), past(making.grid, shot)
        now = Raster(as_pixels(seen), making.grid, window_of(shot), shots=(shot,))
        # Ground that only one side shows must add nothing to the difference of a pixel that it is blended into.
        clouded = earth.ground_of(shot).clouded(making.grid, shot.time_s)
        is_shown = (without(now, cloud_of(now, earth)) != 0) & ~clouded & (old != 0)
        shares = as_shares(is_shown) * (seen != 0)
        pictures = [shares, np.where(is_shown, old, seen)]
        pictures += [np.where(is_shown, seen, shares)] if context.averaged else []
        return [now, *(replace(now, pixels=as_pixels(picture)) for picture in pictures)]
    versions = list(zip(*(_made_again(it, shots, past, context) for it in making.inputs), strict=True))
    behind = tuple(shot for raster in versions[0] for shot in raster.shots)
    its = Context(making.pixels, earth, extent_of([window_of(shot) for shot in behind]).ground)
    work = partial(masked_by, versions[0]) if making.op == CLOUD_MASK else mosaic
    return [replace(work(rasters, its), shots=behind) for rasters in versions]


def _look_back_from_rim(
    before: Words, looks_back: NDArray[np.bool_], raster: Raster, borrowed: Borrowed, past: Past
) -> None:
    """Borrowed pixels do not show the ground at their centres, so look their past up where they do."""
    if len(borrowed.pixels[0]):
        found = drawn_at(borrowed, raster, past)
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
        if is_same_ground(one, other) and len(held_by[one] | held_by[other]) > 1:
            for (rows, columns), (other_rows, other_columns) in product(covered[one], covered[other]):
                twice[_overlap(rows, other_rows), _overlap(columns, other_columns)] = True
    return twice


def _overlap(one: slice, other: slice) -> slice:
    return slice(max(one.start, other.start), min(one.stop, other.stop))
