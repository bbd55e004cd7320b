"""Finds the time with which `change` compares each pixel, and draws the ground of that time.

A pixel's baseline is the last look that saw it: by daylight, and clear of cloud. One rule decides that for the
present and for each look alike. So a look counts just where its own product had data, and a lasting change is marked
once, by the first product that sees it.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.camera import TILE_DEG, Earth, tile_bounds, window_of
from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.raster import Raster, Shot, Words, blank
from overfly.imaging.rims import Borrowed
from overfly.imaging.vegetation import summed
from overfly.imaging.warp import windows
from overfly.model.job import Earlier, beside
from overfly.model.job_format import MAX_LOOKS, OUTLINE_REACH_DEG

Box = tuple[slice, slice]
_WIDEST_MARGIN, _WIDEST_STRIDE = 8, 5
_MOST_SHEET_PIXELS = 2**22
"""There are more than four sheets only while the inputs, once for each, have fewer pixels than this."""
_BEYOND_TILE_DEG = OUTLINE_REACH_DEG - TILE_DEG / 2
_SAMPLE_DEG, _MOST_SAMPLES = 0.001, 4
"""Cloud is looked for about every 100 m, which finds the smallest, but at most so often across a pixel."""


class Moment(NamedTuple):
    time_s: float
    is_before: bool = False
    """Whether it stands for the fleet's past imagery before that time."""

    def ground(self, grid: Grid, earth: Earth) -> Words:
        return earth.earlier(grid, self.time_s) if self.is_before else earth.cloudless(grid, self.time_s)


class Past:
    """The moment that each pixel of a north-up grid is compared with, unless it is `left_out`."""

    def __init__(
        self, grid: Grid, left_out: NDArray[np.bool_], inputs: Sequence[Raster], earth: Earth
    ) -> None:
        shots = [shot for raster in inputs for shot in raster.shots]
        grain_deg = max((deg for raster in inputs for deg in raster.grains_deg.values()), default=0)
        grain = grain_deg / -grid.lat_per_row
        self._margin = min(int(1.3 + grain), _WIDEST_MARGIN)
        """So many pixels beside cloud are not clear either. The mask and each resampling widen a cloud's hole."""
        affordable = math.isqrt(
            _MOST_SHEET_PIXELS // sum((raster.words.size for raster in inputs), left_out.size)
        )
        self._stride = max(min(int(2 + 3 * grain), _WIDEST_STRIDE, affordable), 2)
        """Pixels that are so far apart have next to no ground in common."""
        self._grid, self._shots, self._earth, self._left_out = grid, shots, earth, left_out
        self._moments: list[Moment | None] = [None, None]
        self._labels = np.zeros(left_out.shape, np.uint16)
        """Indexes into `_moments`. A pixel without a past has 0, and one with its capture's own baseline has 1."""
        self._clouded = cache(earth.clouded)
        self._in_a_tile = np.zeros(left_out.shape, np.bool_)
        for shot in shots:
            for box in boxes_of(window_of(shot), grid):
                self._in_a_tile[box] = True
            for box in covered_by(shot, grid):
                self._labels[box] = ~left_out[box]
        self._find_last_looks()

    def erase_unseen(self, layer: Words, shots: Sequence[Shot]) -> None:
        """Leave in a picture of the present only what one of its shots will have seen, once that is an earlier look."""
        grid, is_seen = self._grid, np.zeros(layer.shape, np.bool_)
        for shot in shots:
            for box, is_in in self._in_sight(window_of(shot)):
                if layer[box].any() and not self._left_out[box].all():
                    is_seen[box] |= is_in & self._saw(box, shot.time_s)
        for box in (box for shot in shots for box in covered_by(shot, grid)):
            layer[box] *= is_seen[box] | self._left_out[box]

    def _saw(self, box: Box, time_s: float) -> NDArray[np.bool_]:
        """Return what a look saw. Only in a series does a scene's cloud, which may be roofs, get a margin."""
        part, margin = part_of(self._grid, *box), self._margin
        wider = part.window(-margin, -margin, part.height + 2 * margin, part.width + 2 * margin)
        hidden = _hidden(wider, time_s, self._earth)
        if any(shot.earlier for shot in self._shots) and not hidden.all():
            hidden |= self._clouded(wider, self._earth.as_of_s(time_s))
        return np.asarray(summed(hidden, (margin, margin))[margin:-margin, margin:-margin] == 0)

    def _in_sight(self, tile: Bounds) -> Iterator[tuple[Box, NDArray[np.bool_]]]:
        """Yield the pixels of a tile, with those beside it that lie in no other, into which its outline may reach."""
        grid = self._grid
        more = 1 + math.ceil(_BEYOND_TILE_DEG / -grid.lat_per_row)
        for (rows, columns), box in zip(boxes_of(tile, grid), boxes_of(tile, grid, more), strict=True):
            is_in, top, left = ~self._in_a_tile[box], box[0].start, box[1].start
            is_in[rows.start - top : rows.stop - top, columns.start - left : columns.stop - left] = True
            yield box, is_in

    def _find_last_looks(self) -> None:
        grid, earth, labels = self._grid, self._earth, self._labels
        looks = {look for shot in self._shots if shot.earlier for look in _looks_of(shot.earlier)}
        was_looked_at = np.zeros(labels.shape, np.bool_)
        for shot in self._shots:
            for box in covered_by(shot, grid) if shot.earlier and shot.earlier.boxes else ():
                was_looked_at[box] = True
        for time_s, area in sorted(looks, key=lambda look: -look[0]):
            for box, is_in in self._in_sight(area):
                if (is_open := is_in & (labels[box] == 1)).any():
                    labels[box][is_open & self._saw(box, time_s)] = self._label(Moment(earth.as_of_s(time_s)))
                    was_looked_at[box] |= is_in
        for shot in sorted(self._shots, key=lambda shot: _before_looks(shot) is None) if looks else ():
            first = _before_looks(shot)
            for box in covered_by(shot, grid):
                labels[box][(labels[box] == 1) & was_looked_at[box]] = self._label(first) if first else 0

    def _label(self, moment: Moment) -> int:
        if moment not in self._moments:
            self._moments.append(moment)
        return self._moments.index(moment)

    def _labels_of(self, shot: Shot) -> list[int]:
        counts = (np.bincount(self._labels[box].ravel()) for box in covered_by(shot, self._grid))
        return sorted({int(label) for count in counts for label in np.flatnonzero(count) if label})

    def _ground(self, label: int, grid: Grid, shot: Shot) -> Words:
        moment = self._moments[label]
        return moment.ground(grid, self._earth) if moment else _own_baseline(grid, shot, self._earth)

    def drawn(self) -> Words:
        """Return the past, drawn straight on the grid."""
        past = blank(self._grid)
        latest_first = sorted(self._shots, key=lambda shot: -shot.time_s)
        for shot in {window_of(shot): shot for shot in latest_first}.values():
            for label in self._labels_of(shot):
                for box in covered_by(shot, self._grid):
                    ground = self._ground(label, part_of(self._grid, *box), shot)
                    np.copyto(past[box], ground, where=self._labels[box] == label)
        return past

    def drawn_at(self, borrowed: Borrowed, source: Raster) -> Words:
        """Return the past of each borrowed pixel, at the place in `source` that it has its data from."""
        found, (rows, columns) = np.zeros(len(borrowed.pixels[0]), np.uint32), borrowed.sources
        for shot in sorted(source.shots, key=lambda shot: -shot.time_s):
            for down, across in covered_by(shot, source.grid):
                is_in = (
                    (down.start <= rows)
                    & (rows < down.stop)
                    & (across.start <= columns)
                    & (columns < across.stop)
                )
                labels = self._labels[borrowed.pixels] * is_in
                for label in filter(None, np.unique(labels).tolist()):
                    ground, these = (
                        self._ground(label, part_of(source.grid, down, across), shot),
                        labels == label,
                    )
                    found[these] = ground[rows[these] - down.start, columns[these] - across.start]
        return found

    @property
    def sheets(self) -> list[Box]:
        """The sets of pixels for each of which `drawn_on` gives a picture.

        Resampling blends a pixel with the ground of its neighbours, which must therefore be of that pixel's own moment.
        So if moments differ, a sheet has only pixels that lie a stride apart.
        """
        if all(len(self._labels_of(shot)) <= 1 for shot in self._shots):
            return [np.s_[0:, 0:]]
        ways = [slice(first, None, self._stride) for first in range(self._stride)]
        return list(product(ways, ways))

    def drawn_on(self, other: Grid, shot: Shot, sheets: Sequence[Box]) -> list[Words]:
        """Return the past under a shot on another grid, which may be skewed, once for each sheet."""
        first, *rest = self._labels_of(shot) or [0]
        ground = self._ground(first, other, shot) if first else blank(other)
        if not rest:
            return [ground] * len(sheets)
        grid = self._grid
        lons, lats = _centres(other, grid.lon + grid.width * grid.lon_per_column / 2)
        places = (lats - grid.lat) / grid.lat_per_row, (lons - grid.lon) / grid.lon_per_column
        pictures, labels = [np.array(ground) for _ in sheets], []
        for sheet in sheets:
            rows, columns = (
                _nearest(at, way, size)
                for at, way, size in zip(places, sheet, (grid.height, grid.width), strict=True)
            )
            labels.append(self._labels[rows, columns])
        for label in rest:
            ground = self._ground(label, other, shot)
            for picture, nearest in zip(pictures, labels, strict=True):
                np.copyto(picture, ground, where=nearest == label)
        return pictures


def _hidden(grid: Grid, time_s: float, earth: Earth) -> NDArray[np.bool_]:
    """Return the pixels of a north-up grid that were dark at that time, or had any of the sky's cloud in them."""
    each = min(math.ceil(-grid.lat_per_row / _SAMPLE_DEG), _MOST_SAMPLES)
    finer = replace(
        grid,
        width=grid.width * each,
        height=grid.height * each,
        lon_per_column=grid.lon_per_column / each,
        lat_per_row=grid.lat_per_row / each,
    )
    hidden = earth.hidden(finer, time_s).reshape(grid.height, each, grid.width, each)
    return np.asarray(hidden.any(axis=(1, 3)))


def _looks_of(earlier: Earlier) -> list[tuple[float, Bounds]]:
    """Return the time of each look, and the ground that it covered."""
    areas = [
        Bounds(west, south, east + 360 * (east < west), north) for west, south, east, north in earlier.boxes
    ]
    areas = areas or [tile_bounds(lat, lon) for lat, lon, _ in earlier.looks]
    return [(time_s, area) for (*_, time_s), area in zip(earlier.looks, areas, strict=True)]


def _before_looks(shot: Shot) -> Moment | None:
    """Return the baseline of what none of a shot's looks saw, or None if older looks may have been left out."""
    if shot.earlier is None or not 0 < len(shot.earlier.looks) < MAX_LOOKS:
        return None
    if shot.earlier.first_s is not None:
        return Moment(shot.earlier.first_s)
    return Moment(min(time_s for *_, time_s in shot.earlier.looks), is_before=True)


def _own_baseline(grid: Grid, shot: Shot, earth: Earth) -> Words:
    """Return the ground as it was at the shot's baselines, or else as last seen before the shot."""
    moment = Moment(shot.time_s, is_before=True) if shot.baseline_s is None else Moment(shot.baseline_s)
    canvas = moment.ground(grid, earth)
    for lat, lon, time_s in shot.baselines:
        area = tile_bounds(lat, lon)
        lons, lats = _centres(grid, area.west)
        inside = (area.west <= lons) & (lons < area.east) & (area.south <= lats) & (lats < area.north)
        if inside.any():
            (left, right), (top, bottom) = (
                np.flatnonzero(inside.any(axis))[[0, -1]].tolist() for axis in (0, 1)
            )
            box = np.s_[top : bottom + 1, left : right + 1]
            np.copyto(canvas[box], earth.cloudless(part_of(grid, *box), time_s), where=inside[box])
    return canvas


def _nearest(places: NDArray[np.float64], way: slice, size: int) -> NDArray[np.int32]:
    """Return the nearest of a sheet's rows, or of its columns, to each place."""
    its = np.arange(size, dtype=np.int32)[way] if way.start < size else np.zeros(1, np.int32)
    return np.asarray(
        its[((places - 0.5 - way.start) / way.step).round().astype(np.int32).clip(0, len(its) - 1)]
    )


def _centres(grid: Grid, near_lon: float) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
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
