"""Elements are the same in each form in which they are published."""

import json
from datetime import UTC, datetime
from pathlib import Path

import pytest
from sgp4.io import fix_checksum

from overfly.model.errors import InputError
from overfly.model.fleets.element_file import parse_elements, read_epoch

FIRST = fix_checksum("1 25544U 98067A   27004.50000000  .00000000  00000-0  00000-0 0  999")
SECOND = fix_checksum("2 25544  51.6416 247.4627 0006703 130.5360 325.0288 15.5012539156353")


def read(text):
    return parse_elements(text, Path("file"), datetime(2027, 1, 4, tzinfo=UTC))


@pytest.mark.parametrize(
    "text",
    [
        json.dumps({"name": "ISS", "line1": FIRST, "line2": SECOND}),
        json.dumps([{"tle2": SECOND, "tle1": FIRST, "tle0": "0 ISS", "norad_cat_id": 25544}]),
        json.dumps([{"OBJECT_NAME": "ISS", "tle": f"{FIRST}\r\n{SECOND}"}]),
        f"ISS\n{fix_checksum(FIRST.replace('00000-0', ' ' * 7))}\n{SECOND}",
    ],
)
def test_a_tle_may_be_in_json_or_leave_its_drag_blank(text):
    assert read(text) == read(f"ISS\n{FIRST}\n{SECOND}")


def test_a_tle_in_json_is_checked_like_any_other():
    with pytest.raises(InputError, match=r"entry 1.*checksum"):
        read(json.dumps({"line1": FIRST, "line2": SECOND.replace("51.6", "52.6")}))


def test_an_epoch_may_be_in_a_leap_second():
    assert read_epoch("2016-12-31T23:59:60.5", "file") == datetime(2017, 1, 1, 0, 0, 0, 500_000, UTC)
