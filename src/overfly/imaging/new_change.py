"""Works out what is new in a `change` since each pixel's last clear look, from products with the same baseline.

Each product is the NDVI of its own time less that of the baseline. So the difference of two is the change between them.
"""

import io
import json
import math
from collections.abc import Callable, Sequence
from datetime import datetime
from itertools import product
from typing import Any, NamedTuple

import numpy as np
import tifffile
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.camera import Earth
from overfly.imaging.change_bands import DIFFERENCE, GAINED, LEAST_MARKED, LOST, UNCHANGED, Quality
from overfly.imaging.cog import write_cog
from overfly.imaging.grid import Grid
from overfly.imaging.product import describe
from overfly.imaging.provenance import Provenance
from overfly.imaging.raster import QUALITY, Band, Layers, Shot, Words
from overfly.imaging.stored import INFRARED_TAG
from overfly.imaging.terrain import Terrain
from overfly.imaging.vegetation import may_be_haze
from overfly.imaging.windows import centres, covered_by, part_of
from overfly.model.errors import InputError

LOOKS_TAG, REMOVED_TAG = "OVERFLY_LAST_LOOKS", "OVERFLY_REMOVED_LOOKS"
"""The tags that list, as JSON, the products that gave a pixel its last look, and those that were no longer there."""
MOST_PIXELS = 2**27
_BANDS = Band("red"), Band("green"), Band("blue"), DIFFERENCE, QUALITY, Band("last look")
_MOST_LOOKS = 255
_GREY = 170, 170, 162


_Degrees = NDArray[np.float64]
_Places = tuple[NDArray[np.intp], ...]
"""The rows and the columns of some pixels."""


class _Counts(NamedTuple):
    """The fourth band of a product."""

    grid: Grid
    values: NDArray[np.uint8]

    def at(self, lons: _Degrees, lats: _Degrees) -> NDArray[np.uint8]:
        """Return the count at each place, which is 0 where there is no data."""
        grid = self.grid
        rows = ((lats - grid.lat) // grid.lat_per_row).astype(np.int64)
        columns = ((lons - grid.lon) % 360 // grid.lon_per_column).astype(np.int64)
        is_on_it = (rows >= 0) & (rows < grid.height) & (columns < grid.width)
        return np.asarray(self.values[rows * is_on_it, columns * is_on_it] * is_on_it)


class _Look(NamedTuple):
    """What a product's captures saw at some pixels, and whether the scene of each leaves its cloud unstated."""

    seen: Words
    is_unstated: NDArray[np.bool_]


class NewChange:
    """What is new in one product. Give it the earlier products, the latest first, while it `wants_more`.

    The result has the bands of a `change`, and a sixth: the number of each pixel's last look in `LOOKS_TAG`, counted
    from 1. A pixel that none of them saw has 0 there, and is compared with the baseline, unless you `give_up`.
    """

    def __init__(self, data: bytes, scenes: Earth | None = None) -> None:
        """`scenes` is the fleet's own imagery, if it has any. A product no longer has the colours that tell haze."""
        self._scenes = scenes
        self._about, self._grid, values, self._is_of_scenes = _read(data)
        self._values = np.dstack([values, np.zeros(values.shape[:2], np.uint8)])
        self._own = _Counts(self._grid, values[..., 3])
        self._open = np.nonzero(values[..., 3])
        """The pixels that have data, and for which no earlier look has been found yet."""
        self._looks, self._removed = list[str](), list[str]()

    @property
    def wants_more(self) -> bool:
        return len(self._open[0]) > 0 and len(self._looks) < _MOST_LOOKS

    def pass_over(self, key: str) -> None:
        """Note that an earlier product has been deleted, or has expired. It may have seen any pixel that is open."""
        self._removed.append(key)
        self.give_up()

    def give_up(self) -> None:
        """Leave no data in the pixels that still lack a look, since theirs may be one that cannot be read."""
        self._values[self._open] = 0, 0, 0, 0, Quality.NO_LAST_LOOK, 0
        self._open = self._open[0][:0], self._open[1][:0]

    def look_back_to(self, key: str, data: bytes) -> None:
        about, grid, values, is_of_scenes = _read(data)
        earlier, (rows, columns) = _Counts(grid, values[..., 3]), self._open
        lons, lats = centres(self._grid, self._grid.lon)
        then = earlier.at(lons[0, columns], lats[rows, 0])
        if not (is_seen := then != 0).any():
            return
        self._looks.append(key)
        self._open, rows, columns = (rows[~is_seen], columns[~is_seen]), rows[is_seen], columns[is_seen]
        pixels = self._values[rows, columns]
        gains = pixels[:, 3].astype(np.int16) - then[is_seen]
        [marked] = np.nonzero(abs(gains) >= LEAST_MARKED)
        pixels[abs(pixels[:, 3].astype(np.int16) - UNCHANGED) >= LEAST_MARKED, :3] = _GREY
        pixels[marked, :3] = np.where(gains[marked, None] > 0, GAINED, LOST)
        pixels[:, 3], pixels[:, 5] = (UNCHANGED + gains).clip(1, 255), len(self._looks)
        is_shifted = _may_be_shifted(earlier, self._own, lons[0, columns[marked]], lats[rows[marked], 0])
        pixels[marked[is_shifted], :5] = 0, 0, 0, 0, Quality.UNRESOLVED
        marked = marked[~is_shifted]
        at = rows[marked], columns[marked]
        if not (self._scenes or is_of_scenes or self._is_of_scenes):
            is_aliased = ~_has_changed(about.shots, self._about.shots, self._grid, at)
            pixels[marked[is_aliased], :5] = 0, 0, 0, 0, Quality.UNRESOLVED
        elif self._scenes and len(marked):
            looks = (_look(self._scenes, it.shots, self._grid, at) for it in (about, self._about))
            is_hazy = _may_be_hazy(*looks, is_gain=gains[marked] > 0)
            pixels[marked[is_hazy], :5] = 0, 0, 0, 0, Quality.HAZE
        self._values[rows, columns] = pixels

    def as_cog(self, epoch: datetime) -> bytes:
        layers = Layers(self._values, self._grid, _BANDS, 0, self._about.shots)
        tags = {LOOKS_TAG: json.dumps(self._looks), REMOVED_TAG: json.dumps(self._removed)}
        is_sparse = 2 * np.count_nonzero(self._values[..., 4]) < self._values[..., 4].size
        return write_cog(layers, bytes.fromhex(self._about.lineage), epoch, sparse=bool(is_sparse), tags=tags)


def _look(scenes: Earth, shots: Sequence[Shot], grid: Grid, at: _Places) -> _Look:
    return _Look(_drawn(scenes.seen, shots, grid, at), _drawn(scenes.unstated, shots, grid, at) != 0)


def _drawn(
    draw: Callable[[Grid, float], NDArray[Any]], shots: Sequence[Shot], grid: Grid, at: _Places
) -> Words:
    """Return what `draw` gives for some pixels, at the time of the last shot that covers each."""
    found = np.zeros(len(at[0]), np.uint32)
    for shot in shots:
        for rows, columns in covered_by(shot, grid):
            is_in = (
                (at[0] >= rows.start)
                & (at[0] < rows.stop)
                & (at[1] >= columns.start)
                & (at[1] < columns.stop)
            )
            if is_in.any():
                own = at[0][is_in] - rows.start, at[1][is_in] - columns.start
                found[is_in] = draw(part_of(grid, rows, columns), shot.time_s)[own]
    return found


def _has_changed(
    earlier: Sequence[Shot], later: Sequence[Shot], grid: Grid, at: _Places
) -> NDArray[np.bool_]:
    """Return the pixels in which the synthetic Earth differs between two looks, at the centre or at a corner.

    A camera samples that Earth at points, so one view can catch a sliver of an old change that another has missed.
    """
    has_changed = np.zeros(len(at[0]), np.bool_)
    for across, down in ((0, 0), *product((-0.5, 0.5), repeat=2)):
        moved = replace(
            grid, lon=grid.lon + across * grid.lon_per_column, lat=grid.lat + down * grid.lat_per_row
        )
        [rest] = np.nonzero(~has_changed)
        then, now = (
            _drawn(Terrain().cloudless, it, moved, (at[0][rest], at[1][rest])) for it in (earlier, later)
        )
        has_changed[rest] = (then != now) & (then != 0) & (now != 0)
    return has_changed


def _may_be_hazy(then: _Look, now: _Look, *, is_gain: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the differences that haze may explain: over the later look for a loss, and over the earlier for a gain."""
    has_lifted = then.is_unstated & may_be_haze(now.seen, then.seen)
    return np.where(is_gain, has_lifted, now.is_unstated & may_be_haze(then.seen, now.seen))


def _may_be_shifted(earlier: _Counts, later: _Counts, lons: _Degrees, lats: _Degrees) -> NDArray[np.bool_]:
    """Return the places at which two products may differ only because their views put an old change's edge elsewhere.

    Each then has, within a pixel of that place, what the other has there. Beside a hole, one of them is enough.
    """
    wide = max(earlier.grid.lon_per_column, later.grid.lon_per_column)
    tall = -min(earlier.grid.lat_per_row, later.grid.lat_per_row)
    steps = (-1, 0, 1) if earlier.grid == later.grid else (-1.5, -1, -0.5, 0, 0.5, 1, 1.5)
    is_beside_hole, is_reached = np.zeros(len(lons), np.bool_), np.zeros((2, 2, len(lons)), np.bool_)
    for one, other, reached in zip((earlier, later), (later, earlier), is_reached, strict=True):
        count = one.at(lons, lats).astype(np.int16)
        for east, north in product(steps, steps):
            near = other.at(lons + east * wide, lats + north * tall)
            reached |= (near != 0) & np.array([near > count - LEAST_MARKED, near < count + LEAST_MARKED])
            is_beside_hole |= near == 0
    return np.asarray(is_reached.all(axis=1).sum(axis=0) + is_beside_hole >= 2)


def _read(data: bytes) -> tuple[Provenance, Grid, NDArray[np.uint8], bool]:
    """The last is whether the product says that it shows scenes, which the fleet may no longer have."""
    about = describe(data)
    area, shape = about.bounds, (about.height, about.width, len(about.bands))
    if about.bands != tuple(band.name for band in _BANDS[:-1]):
        raise InputError("it is no `change` with a band of quality")
    with tifffile.TiffFile(io.BytesIO(data)) as tiff:
        page = tiff.pages.first
        # Its maker may have been taken over, and a few bytes can describe an image of any size.
        pixels = math.prod(page.chunks[:2]) * math.prod(page.chunked)
        if (page.shape, str(page.dtype), page.compression) != (shape, "uint8", 1) or pixels > MOST_PIXELS:
            raise InputError(f"it is not as its description says, or has over {MOST_PIXELS:,} pixels")
        values, tags = page.asarray(), str(page.tags.valueof("GDAL_METADATA"))
    sides = (area.east - area.west) / about.width, (area.south - area.north) / about.height
    return about, Grid(about.width, about.height, area.west, area.north, *sides), values, INFRARED_TAG in tags
