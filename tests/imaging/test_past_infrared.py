"""A plug-in may draw the colours of a past scene without near infrared, and gets no green for that band."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.imaging.operations import Context, mosaic
from overfly.imaging.product import describe
from overfly.imaging.raster import Raster, as_pixels
from overfly.model.errors import OverflyError
from tests.fleets import small
from tests.imaging.ordering import BAY, as_tried, product_of, values_of
from tests.imaging.test_change import all_over, fleet_with
from tests.imaging.test_imagery import DAY_S, FELLED, FOREST
from tests.imaging.test_mixed_scenes import MEASURED
from tests.imaging.test_stated_pixels import CLEAR


def in_may(inputs: Sequence[Raster], context: Context) -> Raster:
    now = mosaic(inputs, context)
    return replace(now, pixels=as_pixels(context.earth.seen(now.grid, -230 * DAY_S)))


def colours_of_may(inputs: Sequence[Raster], context: Context) -> Raster:
    then = in_may(inputs, context)
    return replace(then, pixels=np.dstack([then.pixels[..., :3], mosaic(inputs, context).pixels[..., 3]]))


def test_a_plug_in_may_read_the_colours_of_a_past_without_near_infrared(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    fleet = fleet_with(
        tmp_path, keys=CLEAR, on_2026_05_01=all_over(FELLED)[:3], on_2026_06_01=all_over(FOREST)
    )
    fleet = replace(fleet, ops=as_tried(monkeypatch, small(), colours_of_may).ops)
    values = values_of(product := product_of(fleet, "own", [BAY]))
    assert describe(product).bands[3] == "near infrared"
    assert set(values[0].compressed()) == {FELLED[0] // 25} and set(values[3].compressed()) == {MEASURED}


@pytest.mark.parametrize("is_triggered", [True, False])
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
    assert set(values[3].compressed().tolist()) <= {MEASURED}
