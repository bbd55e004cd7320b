"""The resolution that was ordered holds for every tile and step, whatever a pixel weighs."""

import json
import math
import random
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.imaging.extent import check_pixel_sizes
from overfly.imaging.operations import mosaic
from overfly.imaging.raster import Band, Detections, Layers, Raster
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job_format import fingerprint
from overfly.orders.areas import Tile
from overfly.orders.recipes import Terms, at_resolution, job_over
from overfly.orders.resolution import resolutions_m
from tests.fleets import small
from tests.imaging.ordering import ANCHORAGE, BAY, Box, as_tried, product_of, sides_m, values_of
from tests.imaging.test_change import all_over, fleet_with
from tests.imaging.test_imagery import FOREST

COUNTS = [round(value / 25) for value in FOREST]


@pytest.fixture
def forest(tmp_path: Path) -> Fleet:
    return fleet_with(tmp_path, keys='cloud = "none"', on_2026_06_01=all_over(FOREST))


def any_area(draw: random.Random, west: float, south: float, room_deg: float) -> list[Box]:
    """Return one or two boxes, each from a speck to more than a tile."""

    def box(left: float) -> Box:
        wide, tall = (room_deg / 2.1 * 10 ** draw.uniform(-2.5, 0) for _ in range(2))
        return left, south, left + wide, south + tall

    return [box(west + number * room_deg / 2) for number in range(draw.choice((1, 2)))]


def layers_of(count: int, data_type: str, *, at_full_resolution: bool):
    def copy_bands(inputs, context) -> Layers:
        scene = mosaic(inputs, context.at_full_resolution() if at_full_resolution else context)
        values = np.dstack([scene.pixels[:, :, number % 4] for number in range(count)]).astype(data_type)
        return Layers(values, scene.grid, tuple(Band(f"band {number}") for number in range(count)), 0)

    return copy_bands


def same_raster(inputs, context) -> Raster:
    return mosaic(inputs, context)


@pytest.mark.parametrize("seed", range(24))
def test_a_product_has_the_ordered_pixels_and_the_values_that_its_plug_in_keeps(
    forest: Fleet, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    draw = random.Random(seed)
    count, data_type = draw.choice((1, 2, 3, 8, 32)), draw.choice(("uint8", "int16", "float32", "float64"))
    if seed % 4:
        fleet = as_tried(monkeypatch, forest, layers_of(count, data_type, at_full_resolution=seed % 2 == 0))
    else:
        count, fleet = 4, as_tried(monkeypatch, forest, same_raster, output_ratio=draw.choice((0.25, 1, 4)))
    pixel_m = round(10 ** draw.uniform(1.8, 3.3))
    product = product_of(fleet, "own", any_area(draw, 9.93, draw.uniform(0.92, 1.05), 0.45), pixel_m)
    assert sides_m(product) == pytest.approx((pixel_m, pixel_m), rel=0.025)
    assert [set(band.compressed()) for band in values_of(product)] == [{COUNTS[n % 4]} for n in range(count)]


@pytest.mark.parametrize("recipe", ["mosaic", "change"])
@pytest.mark.parametrize("seed", range(12))
def test_a_built_in_recipe_has_the_ordered_pixels_anywhere(recipe: str, seed: int) -> None:
    draw = random.Random(seed)
    pixel_m, west = round(10 ** draw.uniform(2.2, 3.7)), draw.uniform(-179, 179)
    product = product_of(small(), recipe, any_area(draw, west, draw.uniform(-80, 80), 0.5), pixel_m)
    assert sides_m(product) == pytest.approx((pixel_m, pixel_m), rel=0.01)


def test_a_small_area_without_an_ordered_resolution_still_has_enough_pixels(forest: Fleet) -> None:
    assert values_of(product_of(forest, "mosaic", [ANCHORAGE]))[0].size >= 4096


def test_layers_of_a_fleet_file_without_pixel_bytes_have_the_ordered_pixels(
    forest: Fleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    for count, data_type in ((8, "float32"), (1, "uint8")):
        fleet = as_tried(
            monkeypatch, forest, layers_of(count, data_type, at_full_resolution=True), pixel_bytes=None
        )
        assert sides_m(product_of(fleet, "own", [BAY], 100)) == pytest.approx((100, 100), rel=0.025)


def test_a_plug_in_with_coarser_pixels_than_were_ordered_fails_with_that_reason(
    forest: Fleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    fleet = as_tried(
        monkeypatch, forest, lambda inputs, it: mosaic(inputs, it.with_pixels(5000)), output_ratio=1
    )
    with pytest.raises(OverflyError, match=r"must return pixels of 60 m, as were ordered, not of 19\d m"):
        product_of(fleet, "own", [BAY], 60)


def points(count: int):
    def detect(inputs, context) -> Detections:
        scene = mosaic(inputs, context)
        shot, said = scene.shots[0], {"pixel_m": -111_200 * scene.grid.lat_per_row}
        place = np.mean(shot.outline[0], axis=0).tolist() if shot.outline else [shot.lon, shot.lat]
        found = {"type": "Feature", "geometry": {"type": "Point", "coordinates": place}, "properties": said}
        return Detections([found] * count)

    return detect


@pytest.mark.parametrize(("each_tile", "boxes"), [(True, [BAY, ANCHORAGE]), (False, [ANCHORAGE])])
def test_a_detector_sees_the_ordered_pixels_in_a_small_tile_too(
    forest: Fleet, monkeypatch: pytest.MonkeyPatch, each_tile: bool, boxes: list[Box]
) -> None:
    fleet = as_tried(monkeypatch, forest, points(1), each_tile=each_tile)
    found = json.loads(product_of(fleet, "own", boxes, 90))["features"]
    assert [it["properties"]["pixel_m"] for it in found] == pytest.approx([90] * len(boxes), rel=0.025)


@pytest.mark.parametrize("count", [700, 6000])
def test_a_detector_may_find_as_much_in_coarser_pixels_as_in_its_trial(
    forest: Fleet, monkeypatch: pytest.MonkeyPatch, count: int
) -> None:
    fleet = as_tried(monkeypatch, forest, points(count), each_tile=True)
    assert len(json.loads(product_of(fleet, "own", [BAY], 1000))["features"]) == count


def test_a_job_that_states_its_resolution_is_the_one_that_was_stored_without() -> None:
    terms = at_resolution(200, "change", Terms(key="k"), resolutions_m(small()))
    stated, stored = (job_over([Tile(45, 4)], "change", it) for it in (terms, replace(terms, pixel_m=None)))
    assert stated.step["change"].pixel_m == 200 and fingerprint(stated) == fingerprint(stored)


@pytest.mark.parametrize("factor", [0.5, math.sqrt(2)])
def test_a_resolution_that_the_sizes_do_not_give_is_refused(factor: float) -> None:
    terms = at_resolution(200, "mosaic", Terms(key="k"), resolutions_m(small()))
    job = job_over([Tile(45, 4), Tile(45.18, 4)], "mosaic", replace(terms, pixel_m=200 * factor))
    with pytest.raises(InputError, match=r"step 'mosaic': `pixel_m` is .* give pixels of 200 m"):
        check_pixel_sizes(job, small())
