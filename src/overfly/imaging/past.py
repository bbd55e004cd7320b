"""Finds the time with which `change` compares each pixel, and draws the ground of that time.

A pixel's baseline is the last look that saw it. One rule, in `sight.py`, decides that for the present and for each
look alike, and a product notes what it withheld besides. So a look counts just where its own product had data, or
lacked only a usable past, and a lasting change is marked once, by the first product that sees it.
A pixel that no look saw keeps the baseline that it had in the first that covered it.
"""

import math
from collections.abc import Sequence
from functools import cache
from itertools import product

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.camera import Earth, tile_bounds, window_of
from overfly.imaging.clipping import ordered
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Raster, Shot, Words, blank
from overfly.imaging.rims import Borrowed
from overfly.imaging.sight import Retake, Sky, grain_of, margin_of, overlays_of
from overfly.imaging.windows import Box, centres, covered_by, part_of
from overfly.model.job import DROPPED, Moment, Sight
from overfly.model.job_format import MAX_LOOKS

_STEEPEST_MARGIN = 4
"""The margin of a view at 60 degrees. A look that noted none surely showed what lay so far from cloud."""
_WIDEST_STRIDE = 5
_MOST_SHEET_PIXELS = 2**22
"""There are more than four sheets only while the inputs, once for each, have fewer pixels than this."""


class _Seen(Moment, frozen=True):
    """The moment of a look that saw the ground. Nothing older may be blended in, as it would be beside cloud."""


class Past:
    """The moment that each pixel of a north-up grid is compared with, unless it is `left_out`."""

    def __init__(
        self,
        grid: Grid,
        left_out: NDArray[np.bool_],
        inputs: Sequence[Raster],
        earth: Earth,
        retake: Retake | None,
    ) -> None:
        shots = [shot for raster in inputs for shot in raster.shots]
        grain, self._margin = grain_of(grid, inputs), margin_of(grid, inputs)
        affordable = math.isqrt(
            _MOST_SHEET_PIXELS // sum((raster.words.size for raster in inputs), left_out.size)
        )
        self._stride = max(min(int(2 + 3 * grain), _WIDEST_STRIDE, affordable), 2)
        """Pixels that are so far apart have next to no ground in common."""
        self._grid, self._shots, self._earth, self._left_out = grid, shots, earth, left_out
        self._moments: list[Moment | None] = [None, None]
        self._labels = np.zeros(left_out.shape, np.uint16)
        """Indexes into `_moments`. A pixel without a past has 0, and one with its capture's own baseline has 1."""
        self._retake = retake
        self._unsure = np.zeros(left_out.shape, np.uint16)
        """The label of a later look that may have seen the pixel too, or 0."""
        self._sky = Sky(earth, minds_scenes=any(shot.earlier for shot in shots))
        self._overlays = cache(lambda sight: list(overlays_of(sight, grid)))
        self._is_ordered = ordered(grid, shots)
        self.in_view = np.zeros(left_out.shape, np.bool_)
        """The ordered pixels that the shots so far given to `erase_unseen` will have seen, unless they are withheld."""
        for shot in shots:
            for box in covered_by(shot, grid):
                self._labels[box] = ~left_out[box]
        self._find_last_looks()

    def erase_unseen(self, layer: Words, shots: Sequence[Shot]) -> None:
        """Leave in a picture of the present only what one of its shots will have seen, once that is an earlier look."""
        grid, is_seen = self._grid, np.zeros(layer.shape, np.bool_)
        for shot in shots:
            for overlay in self._overlays(Sight(shot.lat, shot.lon, (), shot.outline)):
                if not self._left_out[box := overlay.box].all() and (shot.earlier or layer[box].any()):
                    is_its = overlay.covered | ~self._is_ordered[box]
                    is_seen[box] |= is_its & overlay.clear(self._sky, shot.time_s, self._margin)
        for box in (box for shot in shots for box in covered_by(shot, grid)):
            layer[box] *= is_seen[box] | self._left_out[box]
            self.in_view[box] |= is_seen[box] & self._is_ordered[box] & ~self._left_out[box]

    def turn_to_unsure_looks(self) -> NDArray[np.bool_]:
        """From now on, compare each pixel with a later look that may have seen it. Return the pixels that have one."""
        self._labels = self._unsure
        return np.asarray(self._unsure != 0)

    def turn_to_own_captures(self, inputs: Sequence[Raster], numbers: NDArray[np.uint16]) -> None:
        """From now on, compare each pixel with the input of that number, counted from 1, or with nothing for 0."""
        self._labels = np.zeros(numbers.shape, np.uint16)
        for number, raster in enumerate(inputs, 1):
            for shot in raster.shots:
                for box in covered_by(shot, self._grid):
                    self._labels[box][numbers[box] == number] = self._label(
                        _Seen(self._earth.as_of_s(shot.time_s))
                    )

    def _find_last_looks(self) -> None:
        labels, unseen = self._labels, np.zeros(self._labels.shape, np.uint16)
        boxes = [(shot.earlier, box) for shot in self._shots for box in covered_by(shot, self._grid)]
        for earlier, box in boxes:
            unseen[box] = self._label(earlier.beyond) if earlier and earlier.beyond else 1
        notes: dict[object, str] = {}
        for time_s, sight, baseline, is_cut in sorted(self._looks(), key=lambda look: -look[0]):
            scene = sight.lat, sight.lon, sight.pixels, self._earth.as_of_s(time_s)
            if sight.withheld == DROPPED:
                sight = replace(sight, withheld=notes.get(scene, ""))
            notes[scene] = sight.withheld
            for overlay in self._overlays(sight):
                if (is_open := overlay.covered & (labels[box := overlay.box] == 1)).any():
                    label = self._label(_Seen(self._earth.as_of_s(time_s)))
                    is_seen = overlay.in_mosaic(self._retake, time_s) if self._retake else None
                    if is_seen is None:
                        margin = sight.margin or max(self._margin, 0 if is_cut else _STEEPEST_MARGIN)
                        is_seen = overlay.clear(self._sky, time_s, margin) & ~overlay.withheld
                        if not is_cut:
                            is_unsure = is_open & ~is_seen & overlay.partly_clear(self._sky, time_s)
                            self._unsure[box][is_unsure & (self._unsure[box] == 0)] = label
                    labels[box][is_open & is_seen] = label
                    unseen[box][is_open] = self._label(baseline)
        for earlier, box in boxes:
            if earlier and len(earlier.looks) >= MAX_LOOKS:  # Older looks may have been left out.
                unseen[box] *= unseen[box] == 1
        for _, box in boxes:
            np.copyto(labels[box], unseen[box], where=labels[box] == 1)

    def _looks(self) -> list[tuple[float, Sight, Moment, bool]]:
        """Return each look's time, sight and baseline, and whether its product was cut to what it saw.

        One that has no sight is taken for a capture of this job's.
        """
        outlines, found = {(shot.lat, shot.lon): shot.outline for shot in self._shots}, {}
        for shot in self._shots:
            if (earlier := shot.earlier) and (first := earlier.first):
                for (lat, lon, time_s), given in earlier.sight_of.items():
                    sight = given or Sight(lat, lon, (), outlines.get((lat, lon), ()))
                    is_cut = given is None or given.margin is not None
                    found[lat, lon, time_s] = (
                        time_s,
                        sight.within(shot.outline),
                        sight.baseline or first,
                        is_cut,
                    )
        return list(found.values())

    def _label(self, moment: Moment) -> int:
        if moment not in self._moments:
            self._moments.append(moment)
        return self._moments.index(moment)

    def _labels_of(self, shot: Shot) -> list[int]:
        counts = (np.bincount(self._labels[box].ravel()) for box in covered_by(shot, self._grid))
        return sorted({int(label) for count in counts for label in np.flatnonzero(count) if label})

    def _ground(self, label: int, grid: Grid, shot: Shot) -> Words:
        moment = self._moments[label]
        return (
            _ground_of(moment, grid, shot, self._earth) if moment else _own_baseline(grid, shot, self._earth)
        )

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
        lons, lats = centres(other, grid.lon + grid.width * grid.lon_per_column / 2)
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


def _ground_of(moment: Moment, grid: Grid, shot: Shot, earth: Earth) -> Words:
    if isinstance(moment, _Seen):
        return earth.shown(grid, moment.time_s, shot.time_s)
    return (earth.earlier if moment.is_before else earth.cloudless)(grid, moment.time_s, shot.time_s)


def _own_baseline(grid: Grid, shot: Shot, earth: Earth) -> Words:
    """Return the ground as it was at the shot's baselines, or else as last seen before the shot."""
    canvas = _ground_of(Moment.of_capture(shot.time_s, shot.baseline_s), grid, shot, earth)
    for lat, lon, time_s in shot.baselines:
        area = tile_bounds(lat, lon)
        lons, lats = centres(grid, area.west)
        inside = (area.west <= lons) & (lons < area.east) & (area.south <= lats) & (lats < area.north)
        if inside.any():
            (left, right), (top, bottom) = (
                np.flatnonzero(inside.any(axis))[[0, -1]].tolist() for axis in (0, 1)
            )
            box = np.s_[top : bottom + 1, left : right + 1]
            np.copyto(
                canvas[box], earth.cloudless(part_of(grid, *box), time_s, shot.time_s), where=inside[box]
            )
    return canvas


def _nearest(places: NDArray[np.float64], way: slice, size: int) -> NDArray[np.int32]:
    """Return the nearest of a sheet's rows, or of its columns, to each place."""
    its = np.arange(size, dtype=np.int32)[way] if way.start < size else np.zeros(1, np.int32)
    return np.asarray(
        its[((places - 0.5 - way.start) / way.step).round().astype(np.int32).clip(0, len(its) - 1)]
    )
