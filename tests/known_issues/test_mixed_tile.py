"""A tile states once, for all of its pixels, whether it has near infrared."""

from pathlib import Path

from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from tests.imaging.ordering import BAY, product_of, values_of
from tests.imaging.test_change import all_over, fleet_with
from tests.imaging.test_imagery import FOREST
from tests.imaging.test_mixed_scenes import LONS, MEASURED, STRIPS, measured_in
from tests.imaging.test_stated_pixels import CLEAR
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("a tile that shows any scene without near infrared loses that band throughout")
def test_a_tile_keeps_the_near_infrared_that_was_measured(tmp_path: Path, is_triggered: bool) -> None:
    fleet = measured_in(tmp_path, (10.1 if is_triggered else 11) > LONS)
    west = values_of(product_of(fleet, "mosaic", [BAY]))[:, :, :10]
    assert west[0].count() == west[0].size
    with promised():
        assert (west[3].filled(0) == MEASURED).all()


@known_issue_with_control("a large capture loses its near infrared to a scene that a later one hides")
def test_a_hidden_scene_costs_a_large_capture_nothing(tmp_path: Path, is_triggered: bool) -> None:
    forest = all_over(FOREST)
    fleet = fleet_with(
        tmp_path, keys=CLEAR, on_2026_05_01=forest[: 3 if is_triggered else 4], on_2026_06_01=forest
    )
    values = values_of(
        b"".join(Imager(fleet).stream(Shot("a-000", 1.1, 10.1, 0, 0, 0), 3000, product=True).chunks)
    )
    assert values[0].count() == values[0].size
    with promised():
        assert (values[3].filled(0) == MEASURED).all()


@known_issue_with_control("two steps in a row blend green into the near infrared beside a tile that lacks it")
def test_two_steps_on_products_blend_no_green_in(tmp_path: Path, is_triggered: bool) -> None:
    fleet = measured_in(tmp_path, (10.2 if is_triggered else 11) > LONS)
    maker, found = Imager(fleet), set[int]()
    for pixel_m in (None, 150, 200):
        made = [product_of(fleet, "mosaic", [box], pixel_m) for box in STRIPS]
        for size_mb, is_last in ((1500, False), (30_000, True)):
            made = [maker.compute("orthorectify", made, size_mb, product=is_last)]
        found |= set(values_of(made[0])[3].compressed().tolist())
    with promised():
        assert found == {MEASURED}
