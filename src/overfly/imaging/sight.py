"""Decides what a look saw: the ground that it covered, by daylight and clear of cloud, in its own product's pixels.

`change` cuts its product to just that, and notes there what the rule was given. A later job has those notes as the
look's `Sight`. So it finds the same ground, whatever its own area, resolution and view. The few
pixels that pass the rule and still have no data are noted one by one: see `withheld.py`.

A mosaic is not cut by that rule, so its tile is made again to see where it had data. Of any other product, it is
unsure whether it showed the ground beside cloud.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import cache, cached_property

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.camera import TILE_DEG, Earth, window_of
from overfly.imaging.clipping import ordered
from overfly.imaging.grid import Grid, lon_stretch
from overfly.imaging.raster import Raster, blank
from overfly.imaging.vegetation import summed
from overfly.imaging.warp import paint
from overfly.imaging.windows import Box, boxes_of, centres, part_of
from overfly.imaging.withheld import is_withheld
from overfly.model.job import WIDEST_MARGIN, Sight

_SAMPLE_DEG, _MOST_SAMPLES = 0.001, 4
"""Cloud is looked for about every 100 m, which finds the smallest, but at most so often across a pixel."""
_MOST_FINER, _MOST_PIXELS = 64, 2**22
"""A look is judged on at most so many pixels for each of the present's, and at most so many more in all."""
_MOST_CAPTURED = 4
"""Its capture may have so many times those pixels, if it is to be taken again."""

Retake = Callable[[Sight, float, int], Raster | None]
"""Makes again the tile that a look at some time gave its mosaic, if that can be done in at most so many pixels."""


def grain_of(grid: Grid, inputs: Sequence[Raster]) -> float:
    """Return the side of the largest pixels that the inputs have gone through, in those of `grid`."""
    return (
        max((deg for raster in inputs for deg in raster.grains_deg.values()), default=0) / -grid.lat_per_row
    )


def margin_of(grid: Grid, inputs: Sequence[Raster]) -> int:
    """Return how many pixels beside cloud are not clear either.

    The mask cuts out each pixel with cloud in it, and its neighbours. So its hole reaches up to two grains beyond the
    cloud, and the centre of the first clear pixel must lie further off than that.
    """
    return min(max(math.ceil(2 * grain_of(grid, inputs) - 0.5), 1), WIDEST_MARGIN)


class Sky:
    """Tells what was clear. A scene's own cloud, which may be roofs, counts only if it `minds_scenes`."""

    def __init__(self, earth: Earth, *, minds_scenes: bool) -> None:
        self._earth, self._clouded, self._minds_scenes = earth, cache(earth.clouded), minds_scenes

    def clear(self, grid: Grid, time_s: float, margin: int) -> NDArray[np.bool_]:
        """Return the pixels of a north-up grid that had daylight at that time, and no cloud within `margin` pixels."""
        wider = grid.window(-margin, -margin, grid.height + 2 * margin, grid.width + 2 * margin)
        hidden = np.asarray(self._hidden(wider, time_s).any(axis=(1, 3)))
        if self._minds_scenes and not hidden.all():
            hidden |= self._clouded(wider, self._earth.as_of_s(time_s))
        return np.asarray(summed(hidden, (margin, margin))[margin:-margin, margin:-margin] == 0)

    def partly_clear(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """Return the pixels of a north-up grid that had daylight at that time, and were not all under cloud."""
        hidden = self._hidden(grid, time_s).all(axis=(1, 3))
        # A scene's cloud spoils the pixels on its edge too, though it covers only a part of them.
        wider = grid.window(-1, -1, grid.height + 2, grid.width + 2)
        unspoilt = ~self._clouded(wider, self._earth.as_of_s(time_s))
        return np.asarray(~hidden & (summed(unspoilt, (1, 1))[1:-1, 1:-1] > 0))

    def _hidden(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """Return which samples were hidden, by their pixel's row, their row in it, and the same for columns."""
        each = min(math.ceil(-grid.lat_per_row / _SAMPLE_DEG - 1e-6) or 1, _MOST_SAMPLES)
        finer = replace(
            grid,
            width=grid.width * each,
            height=grid.height * each,
            lon_per_column=grid.lon_per_column / each,
            lat_per_row=grid.lat_per_row / each,
        )
        return self._earth.hidden(finer, time_s).reshape(grid.height, each, grid.width, each)


class Overlay:
    """A look's own pixels, laid over a `box` of the present's. Each of those goes by the one under its centre."""

    def __init__(self, sight: Sight, own: Grid, grid: Grid, box: Box) -> None:
        self.box, self._sight = box, sight
        lons, lats = centres(part_of(grid, *box), own.lon + own.width * own.lon_per_column / 2)
        rows, columns = (lats - own.lat) // own.lat_per_row, (lons - own.lon) // own.lon_per_column
        self._is_on_it = (rows >= 0) & (rows < own.height) & (columns >= 0) & (columns < own.width)
        down, across = rows.clip(0, own.height - 1).astype(int), columns.clip(0, own.width - 1).astype(int)
        around = math.ceil(grid.lat_per_row / own.lat_per_row / 2 - 0.75)
        top, left = max(int(down.min()) - around, 0), max(int(across.min()) - around, 0)
        height = min(int(down.max()) + 1 + around, own.height) - top
        width = min(int(across.max()) + 1 + around, own.width) - left
        affordable = min(_MOST_FINER * self._is_on_it.size, _MOST_PIXELS + self._is_on_it.size)
        step = math.ceil(max(math.sqrt(height * width / affordable), max(height, width) / affordable))
        self._part = own.window(top, left, 1, 1).window(0, 0, -(-height // step), -(-width // step), step)
        self._places, self._step = ((down - top) // step, (across - left) // step), step
        self._affordable, self._own_places = affordable, (down, across)

    @cached_property
    def covered(self) -> NDArray[np.bool_]:
        return np.asarray(ordered(self._part, [self._sight])[self._places] & self._is_on_it)

    @cached_property
    def withheld(self) -> NDArray[np.bool_]:
        return is_withheld(self._sight.withheld if _grid_of(self._sight) else "", *self._own_places)

    def clear(self, sky: Sky, time_s: float, margin: int) -> NDArray[np.bool_]:
        return np.asarray(sky.clear(self._part, time_s, -(-margin // self._step))[self._places])

    def partly_clear(self, sky: Sky, time_s: float) -> NDArray[np.bool_]:
        return np.asarray(sky.partly_clear(self._part, time_s)[self._places])

    def in_mosaic(self, retake: Retake, time_s: float) -> NDArray[np.bool_] | None:
        """Return where the look's mosaic had data by daylight, if it can be made again."""
        if (tile := retake(self._sight, time_s, _MOST_CAPTURED * self._affordable)) is None:
            return None
        paint(canvas := blank(self._part), self._part, tile)
        return np.asarray(canvas[self._places] != 0)


def overlays_of(sight: Sight, grid: Grid) -> Iterator[Overlay]:
    """Yield the parts of a north-up grid that a sight's product reached."""
    own = _grid_of(sight) or grid
    coarser = max(own.lat_per_row / grid.lat_per_row, own.lon_per_column / grid.lon_per_column)
    for box in boxes_of(window_of(sight), grid, math.ceil(coarser - 1e-6)):
        yield Overlay(sight, own, grid, box)


def _grid_of(sight: Sight) -> Grid | None:
    """Return the grid of a sight's product, unless that is unknown, or has pixels that are larger than a tile."""
    if sight.pixels is None:
        return None
    west, south, east, north, width, height = sight.pixels
    grid = Grid(width, height, west, north, (east - west) / width, (south - north) / height)
    sides_deg = grid.lon_per_column / lon_stretch(sight.lat), -grid.lat_per_row
    return grid if all(1e-9 < side <= TILE_DEG for side in sides_deg) else None
