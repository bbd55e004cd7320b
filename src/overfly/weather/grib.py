"""Reads the total cloud cover from a GRIB file, such as an extract of ERA5, GFS or ECMWF's open data.

Cover is interpolated between the file's grid points and between its times. Outside its area the sky is clear, and
outside its times the file repeats. No limit on cloud is judged by either unless the fleet file allows it: see
`Forecast.unknown_weather`.
"""

import mmap
import re
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import rasterio
from numpy.typing import NDArray
from rasterio.errors import RasterioError

from overfly.model.errors import InputError
from overfly.orbits.kernel import Floats
from overfly.orbits.lru import LruCache

_NAMES = ("Total cloud cover", "(prodType 0, cat 6, subcat 192)")
"""How GDAL describes the field. The second is ECMWF's own code for it, in GRIB 2."""
_WHOLE_SKY = re.compile(r"-(EATM|SFC|NTAT|MSL|MISSING|RESERVED\((10|200)\))$|^0-HTGL$")
"""How GDAL names the levels at which the field stands for the whole atmosphere. GFS has it for single layers too."""
_OVERCAST = {"[%]": 100, "[-]": 1}
"""The units of a cover. GDAL gives others to an ensemble's spread and to a probability."""
_LAYERS_KEPT = 48
_LONGEST_GAP_S = 86_400
"""Fields that lie further apart say nothing of the time between them."""
_NO_VALUE = 255
_Layer = NDArray[np.uint8]


class _Field(NamedTuple):
    """The cloud cover at one time: its band in the file, and the value that stands for an overcast sky."""

    band: int
    overcast: float
    rank: tuple[bool, float]
    """Of two for one time the greater counts: the cover at a moment over its mean, and then the later forecast."""


class GribCover:
    """Implements `CloudCover`. It decodes a time's field only when that is needed."""

    def __init__(self, path: str, epoch: datetime) -> None:
        self._path, self._epoch = path, epoch
        try:
            with rasterio.open(path, driver="GRIB") as file:
                grid, self._shape, crs = file.transform, file.shape, file.crs
                fields = self._fields_of(file)
            has_one_grid = len(_grids_in(path)) == 1
        except (RasterioError, OSError) as error:
            raise self._unfit(f"cannot be read as GRIB ({error})", "download it again") from None
        if not has_one_grid:
            raise self._unfit(
                "has fields on more than one grid", "keep the cloud cover of one area, as with `grib_copy -w`"
            )
        if len(fields) < 2:
            raise self._unfit(
                f"has the total cloud cover for {len(fields)} times",
                "get `tcc`, or `TCDC` of the entire atmosphere, for two or more",
            )
        # GDAL gives a reduced grid no width, and takes one with a rotated pole for geographic.
        if (
            crs is None
            or not crs.is_geographic
            or "ob_tran" in crs.to_proj4()
            or min(*self._shape, grid.a) <= 0
        ):
            raise self._unfit(
                "is not on a regular grid of latitudes and longitudes, but on a reduced, rotated or projected one",
                "ask its provider for a regular grid, or regrid it, as with `cdo remapbil,r1440x721`",
            )
        self._is_global = (self._shape[1] + 0.5) * grid.a >= 360
        self._west, self._lon_step, self._north, self._lat_step = grid.c, grid.a, grid.f, grid.e
        times_s = sorted(fields)
        self._fields = [fields[time_s] for time_s in times_s]
        self._times_s = np.array([*times_s, 2 * times_s[-1] - times_s[-2]])
        """The time of each field, and last the time at which the first comes round again."""
        self._layers: LruCache[int, _Layer] = LruCache(_LAYERS_KEPT)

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

    def at(self, lat: Floats, lon: Floats, time_s: Floats) -> Floats:
        return self._blend(lat, lon, time_s, lambda percent: percent * (percent != _NO_VALUE)) / 100

    def has_times(self, from_s: float, until_s: float) -> bool:
        times_s = self._times_s[:-1]
        gaps_s = np.diff(times_s)[(times_s[1:] > from_s) & (times_s[:-1] < until_s)]
        return bool(times_s[0] <= from_s and until_s <= times_s[-1] and (gaps_s <= _LONGEST_GAP_S).all())

    def has_places(self, lat: Floats, lon: Floats, time_s: Floats) -> NDArray[np.bool_]:
        return self._blend(lat, lon, time_s, lambda percent: percent != _NO_VALUE) > 0.99

    def _blend(
        self, lat: Floats, lon: Floats, time_s: Floats, of: Callable[[_Layer], NDArray[Any]]
    ) -> Floats:
        """Interpolate what `of` makes of the stored values. Outside the file's area that is 0."""
        first_s, (height, width) = self._times_s[0], self._shape
        time_s = first_s + (time_s - first_s) % (self._times_s[-1] - first_s)
        moment = np.interp(time_s, self._times_s, np.arange(len(self._times_s)))
        row, column = (lat - self._north) / self._lat_step, (lon - self._west) % 360 / self._lon_step
        is_global, total = self._is_global, np.zeros(len(lat))
        for numbers, when in _either_side(moment):
            for number in np.unique(numbers).tolist():
                layer = self._layers.get(number % len(self._fields), self._read)
                for rows, down in _either_side(row - 0.5):
                    for columns, across in _either_side(column - 0.5):
                        within = columns % width if is_global else columns.clip(0, width - 1)
                        values = of(layer[rows.clip(0, height - 1), within])
                        total += (numbers == number) * when * down * across * values
        return np.asarray(total * ((row >= 0) & (row <= height) & (is_global | (column <= width))))

    def __str__(self) -> str:
        """Say when and where the file has weather."""
        (height, width), west = self._shape, (self._west + 180) % 360 - 180
        south, north = max(self._north + height * self._lat_step, -90), min(self._north, 90)
        lons = (
            "all longitudes"
            if self._is_global
            else f"longitudes {west:g} to {west + width * self._lon_step:g}"
        )
        return (
            f"{len(self._fields)} times from {self._date(self._times_s[0])} to {self._date(self._times_s[-2])}, "
            f"at latitudes {south:g} to {north:g} and {lons}"
        )

    def sample(self) -> Floats:
        numbers = range(0, len(self._fields), -(-len(self._fields) // 4))
        percent = np.concatenate([self._layers.get(number, self._read).ravel() for number in numbers])
        percent = percent[percent != _NO_VALUE]
        if percent.max(initial=0) <= 1 < self._fields[0].overcast and percent.any():
            raise self._unfit(
                "says that it is in per cent, but has no value above 1", "multiply it, as with `cdo mulc,100`"
            )
        if not percent.size:
            raise self._unfit("has no values", "download it again")
        return np.asarray(percent[:: len(percent) // 4000 | 1] / 100)

    def _read(self, number: int) -> _Layer:
        field = self._fields[number]
        try:
            with rasterio.open(self._path, driver="GRIB") as file:
                percent = file.read(field.band, masked=True) * (100 / field.overcast)
        except RasterioError as error:
            raise self._unfit(f"is damaged ({error})", "download it again") from None
        return np.asarray(np.rint(percent.clip(0, 100).filled(_NO_VALUE)), np.uint8)

    def _date(self, time_s: float) -> str:
        return f"{self._epoch + timedelta(seconds=time_s):%Y-%m-%d %H:%M}"

    def _unfit(self, what: str, fix: str) -> InputError:
        return InputError(f"fleet file, [weather]: the `grib` file {self._path} {what}; {fix}")


def _grids_in(path: str) -> set[bytes]:
    """Return the definition of each message's grid. GDAL draws them all on the first one's, wherever they lie."""
    with Path(path).open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:

        def number(start: int, size: int) -> int:
            return int.from_bytes(data[start : start + size])

        grids, start = set(), data.find(b"GRIB")
        while start >= 0:
            if number(start + 7, 1) == 1:
                size, section = number(start + 4, 3), start + 8 + number(start + 8, 3)
                grids.add(data[section + 5 : section + 28])
            else:
                size, section = number(start + 8, 8), start + 16 + number(start + 16, 4)
                section += number(section, 4) * (
                    number(section + 4, 1) == 2
                )  # The local section is optional.
                grids.add(data[section + 30 : section + 72])
            start = data.find(b"GRIB", min(start + max(size, 4), len(data)))
        return grids


def _either_side(position: Floats) -> list[tuple[NDArray[np.int64], Floats]]:
    """Return the whole numbers below and above each position, with their weights in a linear interpolation."""
    below = np.floor(position).astype(np.int64)
    return [(below, 1 - (position - below)), (below + 1, position - below)]
