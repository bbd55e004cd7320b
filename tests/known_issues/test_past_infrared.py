"""`earth.cloudless` refuses a scene without near infrared, but `earth.seen` hands a plug-in its green in that band."""

from collections.abc import Sequence
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.imaging.operations import Context, mosaic
from overfly.imaging.raster import Raster, as_pixels
from overfly.model.errors import OverflyError
from tests.fleets import small
from tests.imaging.ordering import BAY, as_tried, product_of, values_of
from tests.imaging.test_change import all_over, fleet_with
from tests.imaging.test_imagery import DAY_S, FOREST
from tests.imaging.test_mixed_scenes import MEASURED
from tests.imaging.test_stated_pixels import CLEAR
from tests.known_issues.marks import known_issue_with_control, promised


def in_may(inputs: Sequence[Raster], context: Context) -> Raster:
    now = mosaic(inputs, context)
    return replace(now, pixels=as_pixels(context.earth.seen(now.grid, -230 * DAY_S)))


@known_issue_with_control("past imagery has a copy of green in its fourth band")
def test_a_plug_in_is_given_no_green_for_past_near_infrared(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    forest = all_over(FOREST)
    fleet = fleet_with(
        tmp_path, keys=CLEAR, on_2026_05_01=forest[: 3 if is_triggered else 4], on_2026_06_01=forest
    )
    fleet = replace(fleet, ops=as_tried(monkeypatch, small(), in_may).ops)
    try:
        values = values_of(product_of(fleet, "own", [BAY]))
    except OverflyError as error:
        assert is_triggered and "near infrared" in str(error)
        return
    assert values[1].count()
    with promised():
        assert set(values[3].compressed().tolist()) <= {MEASURED}
