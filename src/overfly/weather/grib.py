"""Reads the total cloud cover from a GRIB file, such as an extract of ERA5, GFS or ECMWF's open data.

Cover is interpolated between the file's grid points and between its times. Outside its area the sky is clear, and
outside its times the file repeats, so the weather of any past week will do. A fleet says both as it starts.
"""

import re
from collections.abc import Iterator
from datetime import datetime, timedelta
from typing import NamedTuple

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
_LAYERS_KEPT = 48
_POLE_DEG = 88
"""A Gaussian grid of the whole Earth ends a little short of the poles."""


class _Field(NamedTuple):
    """The cloud cover at one time: its band in the file, and the value that stands for an overcast sky."""

    band: int
    overcast: float


class GribCover:
    """Implements `CloudCover`. It decodes a time's field only when that is needed."""

    def __init__(self, path: str, epoch: datetime) -> None:
        self._path, self._has_holes = path, False
        fields: dict[float, _Field] = {}
        try:
            with rasterio.open(path, driver="GRIB") as file:
                grid, self._shape, crs = file.transform, file.shape, file.crs
                tagged = [(band, file.tags(band)) for band in file.indexes]
                # The cover at a moment, which is template 0, goes before its mean over the hours before.
                for band, tags in sorted(tagged, key=lambda entry: entry[1].get("GRIB_PDS_PDTN") != "0"):
                    is_cover = tags.get("GRIB_COMMENT", "").startswith(_NAMES)
                    if is_cover and _WHOLE_SKY.search(tags["GRIB_SHORT_NAME"]):
                        valid_s = float(tags["GRIB_VALID_TIME"].split()[0]) - epoch.timestamp()
                        fields.setdefault(valid_s, _Field(band, 100 if "%" in tags["GRIB_UNIT"] else 1))
        except RasterioError as error:
            raise self._unfit(f"cannot be read as GRIB ({error})", "download it again") from None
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
        self._epoch, self._is_global = epoch, (self._shape[1] + 0.5) * grid.a >= 360
        self._west, self._lon_step, self._north, self._lat_step = grid.c, grid.a, grid.f, grid.e
        times_s = sorted(fields)
        self._fields = [fields[time_s] for time_s in times_s]
        self._times_s = np.array([*times_s, 2 * times_s[-1] - times_s[-2]])
        """The time of each field, and last the time at which the first comes round again."""
        self._layers: LruCache[int, NDArray[np.uint8]] = LruCache(_LAYERS_KEPT)

    def at(self, lat: Floats, lon: Floats, time_s: Floats) -> Floats:
        first_s, (height, width) = self._times_s[0], self._shape
        time_s = first_s + (time_s - first_s) % (self._times_s[-1] - first_s)
        moment = np.interp(time_s, self._times_s, np.arange(len(self._times_s)))
        row, column = (lat - self._north) / self._lat_step, (lon - self._west) % 360 / self._lon_step
        is_global = self._is_global
        percent = np.zeros(len(lat))
        for numbers, when in _either_side(moment):
            for number in np.unique(numbers).tolist():
                layer = self._layers.get(number % len(self._fields), self._read)
                for rows, down in _either_side(row - 0.5):
                    for columns, across in _either_side(column - 0.5):
                        within = columns % width if is_global else columns.clip(0, width - 1)
                        percent += (
                            (numbers == number)
                            * when
                            * down
                            * across
                            * layer[rows.clip(0, height - 1), within]
                        )
        return np.asarray(percent / 100 * ((row >= 0) & (row <= height) & (is_global | (column <= width))))

    def describe(self) -> Iterator[str]:
        """Yield a line on what the file holds, and a warning of each part of the weather that it leaves to a rule."""
        first, last = (self._epoch + timedelta(seconds=time_s) for time_s in self._times_s[[0, -2]])
        yield (
            f"weather: cloud cover at {len(self._fields)} times from {first:%Y-%m-%d %H:%M} to {last:%Y-%m-%d %H:%M}, "
            f"of {self.sample().mean():.0%} on average. Outside those times the `grib` file repeats."
        )
        if not first <= self._epoch < last:
            yield "warning: the fleet's `epoch` is outside the `grib` file's times, so its weather is not real."
        (height, width), west = self._shape, (self._west + 180) % 360 - 180
        south, east = self._north + height * self._lat_step, west + width * self._lon_step
        if not self._is_global or south > -_POLE_DEG or self._north < _POLE_DEG:
            yield (
                f"warning: the `grib` file covers only the area of latitudes {south:g} to {self._north:g} and "
                f"longitudes {west:g} to {east:g}. Outside it the sky is always clear."
            )
        if self._has_holes:
            yield "warning: the `grib` file has points without a value. The sky is clear at those."

    def sample(self) -> Floats:
        numbers = range(0, len(self._fields), -(-len(self._fields) // 4))
        percent = np.concatenate([self._layers.get(number, self._read).ravel() for number in numbers])
        return np.asarray(percent[:: len(percent) // 4000 | 1] / 100)

    def _read(self, number: int) -> NDArray[np.uint8]:
        field = self._fields[number]
        try:
            with rasterio.open(self._path, driver="GRIB") as file:
                values = file.read(field.band, masked=True)
        except RasterioError as error:
            raise self._unfit(f"is damaged ({error})", "download it again") from None
        self._has_holes |= np.ma.is_masked(values)
        return np.asarray(np.rint(np.clip(values.filled(0) * (100 / field.overcast), 0, 100)), np.uint8)

    def _unfit(self, what: str, fix: str) -> InputError:
        return InputError(f"fleet file, [weather]: the `grib` file {self._path} {what}; {fix}")


def _either_side(position: Floats) -> list[tuple[NDArray[np.int64], Floats]]:
    """Return the whole numbers below and above each position, with their weights in a linear interpolation."""
    below = np.floor(position).astype(np.int64)
    return [(below, 1 - (position - below)), (below + 1, position - below)]
