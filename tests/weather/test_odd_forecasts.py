"""A forecast is refused unless its readers can use it."""

import zlib
from contextlib import suppress
from datetime import UTC, datetime
from itertools import product

import numpy as np

from overfly.model.errors import InputError
from overfly.model.operations.cloud_forecast import CloudForecast, Grid
from overfly.weather.gridded import cover_of

DAY_S = 86_400
ODD = (0.0, 5e-324, 1e-300, 1e-17, 1e-6, 1e-3, 90.0, 500.0, 9e9, 1e308, float("inf"), float("nan"))


def test_a_forecast_whose_rows_have_no_height_is_refused() -> None:
    def is_taken(lat_step: float) -> bool:
        with suppress(InputError):
            return bool(
                CloudForecast(Grid(90, 0, lat_step, 180, 2, 2), (0, DAY_S), zlib.compress(bytes(8))).values()
            )
        return False

    assert is_taken(-90)
    assert not is_taken(-5e-324)


def test_a_forecast_with_any_odd_number_is_refused_or_gives_a_cover_everywhere() -> None:
    lat, lon, time_s = np.array(list(product((-90, 0, 90), (-180, 0, 1), (0, 5e-324, 1e6)))).T
    taken = 0
    for place, odd, sign in product(range(6), ODD, (1, -1)):
        numbers = [90.0, 0.0, -90.0, 180.0, 0.0, float(DAY_S)]
        numbers[place] = sign * odd
        forecast = CloudForecast(Grid(*numbers[:4], 2, 2), tuple(numbers[4:]), zlib.compress(bytes([50] * 8)))
        with suppress(InputError), np.errstate(over="raise", invalid="raise", divide="raise"):
            cover = cover_of(forecast, datetime(2027, 1, 4, tzinfo=UTC))
            assert set(cover.at(lat, lon, time_s).round(6)) <= {0, 0.5} and str(cover)
            taken += 1
    assert taken > 40
