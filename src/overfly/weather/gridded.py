"""Cloud cover that is given on a grid at some times, and interpolated between those.

Outside its area the sky is clear, and outside its times it repeats. No limit on cloud is judged by either unless the
fleet file allows it: see `Forecast.unknown_weather`.
"""

from collections.abc import Callable, Sequence
from datetime import datetime, timedelta
from typing import Any

import numpy as np
from numpy.typing import NDArray

from overfly.model.operations.cloud_forecast import NO_VALUE, CloudForecast, Grid
from overfly.orbits.kernel import Floats

_LONGEST_GAP_S = 86_400
"""Fields that lie further apart say nothing of the time between them."""
Layer = NDArray[np.uint8]
"""The cover at one time, in per cent."""


class GriddedCover:
    def __init__(
        self, grid: Grid, times_s: Sequence[float], layer: Callable[[int], Layer], epoch: datetime
    ) -> None:
        self.grid, self._count, self._layer, self._epoch = grid, len(times_s), layer, epoch
        self._times_s = np.array([*times_s, 2 * times_s[-1] - times_s[-2]])
        """The time of each layer, and last the time at which the first comes round again."""

    def at(self, lat: Floats, lon: Floats, time_s: Floats) -> Floats:
        return self._blend(lat, lon, time_s, lambda percent: percent * (percent != NO_VALUE)) / 100

    def has_times(self, from_s: float, until_s: float) -> bool:
        times_s = self._times_s[:-1]
        gaps_s = np.diff(times_s)[(times_s[1:] > from_s) & (times_s[:-1] < until_s)]
        return bool(times_s[0] <= from_s and until_s <= times_s[-1] and (gaps_s <= _LONGEST_GAP_S).all())

    def has_places(self, lat: Floats, lon: Floats, time_s: Floats) -> NDArray[np.bool_]:
        return self._blend(lat, lon, time_s, lambda percent: percent != NO_VALUE) > 0.99

    def _blend(self, lat: Floats, lon: Floats, time_s: Floats, of: Callable[[Layer], NDArray[Any]]) -> Floats:
        """Interpolate what `of` makes of the stored values. Outside the file's area that is 0."""
        grid, first_s = self.grid, self._times_s[0]
        height, width = grid.rows, grid.columns
        time_s = first_s + (time_s - first_s) % (self._times_s[-1] - first_s)
        moment = np.interp(time_s, self._times_s, np.arange(len(self._times_s)))
        row, column = (lat - grid.north) / grid.lat_step, (lon - grid.west) % 360 / grid.lon_step
        is_global, total = grid.is_global, np.zeros(len(lat))
        for numbers, when in _either_side(moment):
            for number in np.unique(numbers).tolist():
                layer = self._layer(number % self._count)
                for rows, down in _either_side(row - 0.5):
                    for columns, across in _either_side(column - 0.5):
                        within = columns % width if is_global else columns.clip(0, width - 1)
                        values = of(layer[rows.clip(0, height - 1), within])
                        total += (numbers == number) * when * down * across * values
        return np.asarray(total * ((row >= 0) & (row <= height) & (is_global | (column <= width))))

    def __str__(self) -> str:
        """Say when and where the file has weather."""
        grid = self.grid
        height, width, west = grid.rows, grid.columns, (grid.west + 180) % 360 - 180
        south, north = max(grid.north + height * grid.lat_step, -90), min(grid.north, 90)
        lons = (
            "all longitudes" if grid.is_global else f"longitudes {west:g} to {west + width * grid.lon_step:g}"
        )
        return (
            f"{self._count} times from {self._date(self._times_s[0])} to {self._date(self._times_s[-2])}, "
            f"at latitudes {south:g} to {north:g} and {lons}"
        )

    def _date(self, time_s: float) -> str:
        return f"{self._epoch + timedelta(seconds=time_s):%Y-%m-%d %H:%M}"


def cover_of(forecast: CloudForecast, epoch: datetime) -> GriddedCover:
    layers = np.frombuffer(forecast.values(), np.uint8).reshape(-1, forecast.grid.rows, forecast.grid.columns)
    return GriddedCover(forecast.grid, forecast.times_s, layers.__getitem__, epoch)


def _either_side(position: Floats) -> list[tuple[NDArray[np.int64], Floats]]:
    """Return the whole numbers below and above each position, with their weights in a linear interpolation."""
    below = np.floor(position).astype(np.int64)
    return [(below, 1 - (position - below)), (below + 1, position - below)]
