"""Reads the total cloud cover from a GRIB file, such as an extract of ERA5, GFS or ECMWF's open data."""

import math
import mmap
import re
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np
import rasterio
from rasterio.enums import Resampling
from rasterio.errors import RasterioError

from overfly.model.errors import InputError
from overfly.model.operations.cloud_forecast import (
    MOST_TIMES,
    MOST_VALUES,
    NO_VALUE,
    STEP_PERCENT,
    CloudForecast,
    Grid,
)
from overfly.orbits.kernel import Floats
from overfly.orbits.lru import LruCache
from overfly.weather.gridded import GriddedCover, Layer

_NAMES = ("Total cloud cover", "(prodType 0, cat 6, subcat 192)")
"""How GDAL describes the field. The second is ECMWF's own code for it, in GRIB 2."""
_WHOLE_SKY = re.compile(r"-(EATM|SFC|NTAT|MSL|MISSING|RESERVED\((10|200)\))$|^0-HTGL$")
"""How GDAL names the levels at which the field stands for the whole atmosphere. GFS has it for single layers too."""
_OVERCAST = {"[%]": 100, "[-]": 1}
"""The units of a cover. GDAL gives others to an ensemble's spread and to a probability."""
_LAYERS_KEPT = 48
_ROUNDING_PERCENT = 2
"""How far the packing of a cover can take it out of its range."""
_IRREGULAR = (
    "is not on a regular grid of latitudes and longitudes, but on a reduced, rotated or projected one",
    "ask its provider for a regular grid, or regrid it, as with `cdo remapbil,r1440x721`",
)
_WESTWARD = "has rows that run from east to west", "turn them round, as with `cdo invertlon`"
_SECOND_ORDER = (
    "has GRIB 1's second-order or spectral packing",
    "pack it plainly, as with `grib_set -r -s packingType=grid_simple`",
)


class _Field(NamedTuple):
    """The cloud cover at one time: its band in the file, and the value that stands for an overcast sky."""

    band: int
    overcast: float
    rank: tuple[bool, float]
    """Of two for one time the greater counts: the cover at a moment over its mean, and then the later forecast."""


class GribCover(GriddedCover):
    """Implements `CloudCover`. It decodes a time's field only when that is needed."""

    def __init__(self, path: str, epoch: datetime, called: str | None = None) -> None:
        """An error begins with what the file is `called`."""
        self._path, self._epoch = path, epoch
        self._called = called or f"fleet file, [weather]: the `grib` file {path}"
        try:
            grids, self._is_whole, troubles = _outline_of(path)
            if troubles:
                raise self._unfit(*min(troubles))
            with _opened(path) as file:
                grid, shape, crs = file.transform, file.shape, file.crs
                fields = self._fields_of(file)
        except InputError:
            raise
        except (RasterioError, OSError, ValueError) as error:
            raise self._unfit(f"cannot be read as GRIB ({error})", "download it again") from None
        if len(grids) != 1:
            raise self._unfit(
                "has fields on more than one grid", "keep the cloud cover of one area, as with `grib_copy -w`"
            )
        if len(fields) < 2:
            raise self._unfit(
                f"has the total cloud cover for {len(fields)} times",
                "get `tcc`, or `TCDC` of the entire atmosphere, for two or more",
            )
        # GDAL takes a grid with a rotated pole for geographic.
        if crs is None or not crs.is_geographic or "ob_tran" in crs.to_proj4() or min(*shape, grid.a) <= 0:
            raise self._unfit(*_IRREGULAR)
        times_s = sorted(fields)
        self._fields, layers = [fields[time_s] for time_s in times_s], LruCache[int, Layer](_LAYERS_KEPT)
        cells = Grid(grid.f, grid.c, grid.e, grid.a, *shape)
        super().__init__(
            cells, times_s, lambda number: layers.get(number, lambda _: self._read([number], shape)[0]), epoch
        )

    def _fields_of(self, file: rasterio.DatasetReader) -> dict[float, _Field]:
        """Return the field that counts at each mission time."""
        listed: dict[float, list[_Field]] = {}
        for band in file.indexes:
            tags = file.tags(band)
            is_cover = tags.get("GRIB_COMMENT", "").startswith(_NAMES) and tags["GRIB_UNIT"] in _OVERCAST
            if is_cover and _WHOLE_SKY.search(tags["GRIB_SHORT_NAME"]):
                valid_s, issued_s = (float(tags[f"GRIB_{name}_TIME"].split()[0]) for name in ("VALID", "REF"))
                rank = tags.get("GRIB_PDS_PDTN", "0") in ("0", "1"), issued_s
                field = _Field(band, _OVERCAST[tags["GRIB_UNIT"]], rank)
                listed.setdefault(valid_s - self._epoch.timestamp(), []).append(field)
        best = {time_s: max(fields, key=lambda one: one.rank) for time_s, fields in listed.items()}
        for time_s, field in best.items():
            rivals = (one.band for one in listed[time_s] if one.rank == field.rank and one != field)
            if any(not np.array_equal(file.read(band), file.read(field.band)) for band in rivals):
                raise self._unfit(
                    f"has different covers for {self._date(time_s)}, as an ensemble has",
                    "keep one of them, as with `grib_copy -w number=0`",
                )
        return best

    def sample(self) -> Floats:
        def values_at(numbers: Iterable[int]) -> Layer:
            return np.concatenate([layer[layer != NO_VALUE] for layer in map(self._layer, numbers)])

        every = range(len(self._fields))
        percent = values_at(numbers := every[:: -(-len(every) // 4)])
        if percent.max(initial=0) <= 1:  # Only the whole file can show that it has no more.
            cloudiest = max(every, key=lambda number: int(values_at([number]).astype(int).max(initial=-1)))
            percent = values_at([*numbers, cloudiest])
        if percent.max(initial=0) <= 1 < self._fields[0].overcast and percent.any():
            raise self._unfit(
                "says that it is in per cent, but has no value above 1", "multiply it, as with `cdo mulc,100`"
            )
        if not percent.size:
            raise self._unfit("has no values", "download it again")
        return np.asarray(percent[:: len(percent) // 4000 | 1] / 100)

    def condensed(self, now_s: float) -> CloudForecast:
        """Return the times from `now_s` on, with as many cells averaged into one as their number calls for."""
        if not self._is_whole:
            raise self._unfit("is cut short", "download it again")
        if self._times_s[-2] <= now_s:
            raise self._unfit(
                f"has {self}, but the fleet's time is {self._date(now_s)}", "give a newer forecast"
            )
        self.sample()
        first, grid = max(int(np.searchsorted(self._times_s, now_s, "right")) - 1, 0), self.grid
        numbers = range(first, len(self._fields))[:MOST_TIMES]
        share = min(1.0, math.sqrt(MOST_VALUES / (len(numbers) * grid.rows * grid.columns)))
        rows, columns = max(int(share * grid.rows), 1), max(int(share * grid.columns), 1)
        steps = grid.lat_step * grid.rows / rows, grid.lon_step * grid.columns / columns
        percent = zlib.compress(np.array(self._read(numbers, (rows, columns), STEP_PERCENT)).tobytes())
        times_s = tuple(self._times_s[numbers].tolist())
        return CloudForecast(Grid(grid.north, grid.west, *steps, rows, columns), times_s, percent)

    def _read(self, numbers: Sequence[int], shape: tuple[int, int], step_percent: int = 1) -> list[Layer]:
        layers = []
        try:
            with _opened(self._path) as file:
                for field in (self._fields[number] for number in numbers):
                    percent = file.read(field.band, masked=True).compressed() * (100 / field.overcast)
                    if (wrong := percent[~(abs(percent - 50) <= 50 + _ROUNDING_PERCENT)]).size:
                        raise self._unfit(
                            f"has a cloud cover of {wrong[0]:.4g}% in field {field.band}",
                            "download it again, or correct its unit or its value for missing data",
                        )
                    cover = file.read(field.band, masked=True, out_shape=shape, resampling=Resampling.average)
                    steps = (cover * (100 / field.overcast)).clip(0, 100) / step_percent
                    layers.append(np.asarray((steps.round() * step_percent).filled(NO_VALUE), np.uint8))
        except RasterioError as error:
            raise self._unfit(f"is damaged ({error})", "download it again") from None
        return layers

    def _unfit(self, what: str, fix: str) -> InputError:
        return InputError(f"{self._called} {what}; {fix}")


def read_forecast_file(path: str, called: str, epoch: datetime, now_s: float) -> CloudForecast:
    """Return the forecast in a file. Raise `InputError`, which begins with what it is `called`, if it is unfit."""
    return GribCover(path, epoch, called).condensed(now_s)


@contextmanager
def _opened(path: str) -> Iterator[rasterio.DatasetReader]:
    """Open the file as it is. GDAL would trust an old index beside it, and shift a global grid as it turns it."""
    with (
        rasterio.Env(GRIB_ADJUST_LONGITUDE_RANGE=False),
        rasterio.open(path, driver="GRIB", USE_IDX="NO") as file,
    ):
        yield file


def _outline_of(path: str) -> tuple[set[bytes], bool, set[tuple[str, str]]]:
    """Return the definition of each message's grid, whether all messages are whole, and what GDAL would misread.

    GDAL draws them all on the first one's grid, wherever they lie, and passes over one that is cut short.
    """
    with Path(path).open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:

        def number(start: int, size: int) -> int:
            return int.from_bytes(data[start : start + size])

        grids, is_whole, start = set(), True, data.find(b"GRIB")
        troubles: set[tuple[str, str]] = set()
        while start >= 0:
            if number(start + 7, 1) == 1:
                size, section = number(start + 4, 3), start + 8 + number(start + 8, 3)
                grids.add(data[section + 5 : section + 28])
                has_grid, has_bitmap = (bool(number(start + 15, 1) & bit) for bit in (128, 64))
                values = section + number(section, 3) * has_grid
                values += number(values, 3) * has_bitmap
                found = {
                    _IRREGULAR: has_grid and number(section + 6, 2) == 0xFFFF,
                    _WESTWARD: has_grid and number(section + 27, 1) >= 128,
                    _SECOND_ORDER: number(values + 3, 1) >= 64,
                }
            else:
                size, section = number(start + 8, 8), start + 16 + number(start + 16, 4)
                if number(section + 4, 1) == 2:  # The local section is optional.
                    section += number(section, 4)
                grids.add(data[section + 30 : section + 72])
                found = {
                    _IRREGULAR: number(section + 10, 1) > 0,
                    _WESTWARD: number(section + 12, 2) in (0, 40) and number(section + 71, 1) >= 128,
                }
            if data[start + size - 4 : start + size] == b"7777":
                troubles |= {trouble for trouble, is_found in found.items() if is_found}
            else:
                is_whole = False
            start = data.find(b"GRIB", min(start + max(size, 4), len(data)))
        return grids, is_whole, troubles
