"""Joins finished products into one picture. It copies their pixels, so it has their values and their resolution."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from overfly.imaging.camera import window_of
from overfly.imaging.change_bands import Quality
from overfly.imaging.clipping import enclosed
from overfly.imaging.grid import MAX_EMPTY_PIXELS, Bounds, Grid, grid_of, union
from overfly.imaging.infrared import unmeasured_in
from overfly.imaging.operations import MOST_ENLARGED, Context, drawn_together
from overfly.imaging.raster import BANDS, QUALITY, Layers, Raster, Words, as_pixels, blank
from overfly.imaging.stored import with_unmeasured
from overfly.imaging.warp import paint
from overfly.imaging.windows import infrared_gaps
from overfly.model.jobs.job import Outline

_MEASURED, _UNMEASURED = 1, 2
_MOST_GROWTH = 2
"""A picture has at most so many times the pixels that its parts have, or that were planned for it."""


def join(parts: Sequence[Raster], context: Context) -> Raster:
    """Return the picture of `parts`, with later ones on top. `context` has the pixels that were planned for them."""
    area = union([part.area for part in parts])
    planned = context.grid_over(area)
    grid = next(_affordable_grids(parts, area, planned), planned)
    picture = drawn_together(parts, parts, grid, grid.bounds, blends=False)
    if any(map(infrared_gaps, parts)):
        shots = tuple(shot for part in parts for shot in part.shots)
        unmeasured = _copied(parts, map(_infrared_marks, parts), grid) == _UNMEASURED
        picture = with_unmeasured(replace(picture, shots=shots), unmeasured)
    if any(part.quality is None for part in parts):
        return picture
    reasons = _copied(parts, (np.array(part.quality, np.uint32) for part in parts), grid)
    return replace(picture, quality=np.where(picture.has_data, Quality.COMPARED, reasons).astype(np.uint8))


def with_missing_noted(picture: Layers, missing: Outline) -> Layers:
    """Return a finished picture whose fifth band, if it has one, no longer calls the `missing` ground not ordered."""
    if picture.bands[BANDS:] != (QUALITY,):
        return picture
    values = picture.values.copy()
    values[enclosed(picture.grid, missing) & ~picture.has_data, BANDS] = Quality.NO_PRODUCT
    return replace(picture, values=values)


def _copied(parts: Sequence[Raster], marks: Iterable[Words], grid: Grid) -> Words:
    """Return the marks of each part's pixels, in the places that those pixels have in the picture."""
    canvas = blank(grid)
    for part, own in zip(parts, marks, strict=True):
        paint(canvas, grid, replace(part, pixels=as_pixels(own)), blends=False)
    return canvas


def _infrared_marks(part: Raster) -> Words:
    return np.asarray(np.where(unmeasured_in(part), _UNMEASURED, _MEASURED) * part.has_data, np.uint32)


def _affordable_grids(parts: Sequence[Raster], area: Bounds, planned: Grid) -> Iterator[Grid]:
    """Yield the grids with the pixels of a part, finest first, that do not enlarge the others too much.

    A very small part has far finer pixels than the rest, so that it has enough of them.
    """
    parts = sorted(parts, key=lambda part: part.pixel_ground)
    grounds = [sum(it.ground for it in dict.fromkeys(map(window_of, part.shots))) for part in parts]
    shown = sum(ground / part.pixel_ground for ground, part in zip(grounds, parts, strict=True))
    held = sum(part.words.size for part in parts)
    most = min(
        max(MOST_ENLARGED * held, _MOST_GROWTH * planned.width * planned.height), held + MAX_EMPTY_PIXELS
    )
    for first, finest in enumerate(parts):
        per_column = min(part.grid.lon_per_column for part in parts[first:])
        grid = grid_of(area, per_column, min(-part.grid.lat_per_row for part in parts[first:]))
        if sum(grounds) / finest.pixel_ground <= _MOST_GROWTH * shown and grid.width * grid.height <= most:
            yield grid
