"""A GRIB file has its cloud where and when the file says, or is refused for its true reason."""

import struct
from datetime import UTC, datetime

import numpy as np
import pytest

from overfly.model.errors import InputError
from overfly.weather.grib import read_forecast_file
from overfly.weather.gridded import cover_of
from tests.weather.files import write_grib

EPOCH = datetime(2027, 1, 4, tzinfo=UTC)


def message(hours, percent=90, *, columns=8, scanning=0, packing=0):
    """Return a message of GRIB 1 with one cover on 4 rows of 8 columns, a degree apart, from 50 N and 0 E."""
    product = bytes([2, 7, 96, 255, 128, 71, 200, 0, 0, 27, 1, 4, 0, 0, 1, hours, 0, 0, 0, 0, 0, 21, 0, 0, 0])
    corners = (50_000).to_bytes(3) + bytes([0, 0, 0, 128]) + (47_000).to_bytes(3) + (7000).to_bytes(3)
    grid = struct.pack(">3B2H13s2HB4x", 0, 255, 0, columns, 4, corners, 1000, 1000, scanning)
    values = bytes([packing | 8, *[0] * 6, 8, *[percent] * 32, 0])
    body = b"".join((len(section) + 3).to_bytes(3) + section for section in (product, grid, values))
    return b"GRIB" + (len(body) + 12).to_bytes(3) + b"\1" + body + b"7777"


def cover_at(path, hours=6, lon=3):
    cover = cover_of(read_forecast_file(str(path), "the file", EPOCH, 0), EPOCH)
    return cover.at(np.array([48.0]), np.array([lon]), np.array([hours * 3600.0]))[0]


@pytest.mark.parametrize(
    ("keys", "said"),
    [
        ({"packing": 0x50}, "second-order"),
        ({"scanning": 128}, "east to west"),
        ({"columns": 0xFFFF}, "on a reduced"),
        ({"percent": 200}, "cover of 200%"),
    ],
)
def test_what_cannot_be_read_rightly_is_refused_with_its_cause(tmp_path, keys, said):
    (path := tmp_path / "a.grb").write_bytes(message(0, **keys) + message(12, **keys))
    with pytest.raises(InputError, match=said):
        cover_at(path)


def test_a_forecast_may_have_nearly_clear_nights(tmp_path):
    messages = (message(hours, 60 if hours % 24 else 1) for hours in range(0, 96, 6))
    (path := tmp_path / "a.grb").write_bytes(b"".join(messages))
    assert cover_at(path) == pytest.approx(0.6)


def test_an_old_index_hides_no_times(tmp_path):
    data = (path := write_grib(tmp_path / "a.grb2", {0: 10, 6: 10, 12: 90})).read_bytes()
    starts = enumerate((0, data.find(b"GRIB", 4)), 1)
    lines = (f"{number}:{start}:d=2027010400:TCDC:entire atmosphere:anl:\n" for number, start in starts)
    (tmp_path / "a.grb2.idx").write_text("".join(lines))
    assert cover_at(path, 12) == pytest.approx(0.9)


def test_a_global_grid_may_begin_half_a_cell_east_of_greenwich(tmp_path):
    path = write_grib(tmp_path / "a.grb2", dict.fromkeys((0, 12), (0, 100, *[0] * 6)), (0, -90, 360, 90))
    assert cover_at(path, lon=67.5) == pytest.approx(1)
