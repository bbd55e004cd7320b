"""Wherever a `change` has data it is the plain difference of its two scenes, and elsewhere it says why it has none."""

import io
import random
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from overfly.imaging.change_bands import Quality
from overfly.imaging.imager import Imager, check_ops
from overfly.imaging.quicklook import quicklook
from overfly.model.errors import InputError
from overfly.orders.areas import tiles_of
from overfly.orders.recipes import Terms, job_over
from tests.imaging.test_change import (
    DARK_FOREST,
    GAP,
    NOON_S,
    PALE,
    SIDE,
    all_over,
    any_area,
    box,
    coloured,
    fleet_with,
    marks,
    opened,
    ordered,
    patches,
    product_of,
    within,
)
from tests.imaging.test_imagery import CLOUD, DAY_S, FELLED, FOREST

ROOF, SAND = (3600, 3700, 3900, 4000), (4600, 4100, 3700, 5000)
CLEAR, IN_BAND_5 = 'cloud = "none"', "cloud = { band = 5 }"
AREA = box(10, 1, 10.15, 1.15)


def ndvi(planes: np.ndarray) -> np.ndarray:
    return ((planes[3] - planes[0]) / np.maximum(planes[3] + planes[0], 1)).clip(0)


def with_mask(planes: np.ndarray, mask: np.ndarray) -> np.ndarray:
    return np.concatenate([planes, mask[None]])


@pytest.mark.parametrize("seed", range(24))
def test_wherever_a_product_has_data_it_is_the_plain_difference_of_its_two_scenes(
    tmp_path: Path, seed: int
) -> None:
    draw, is_stated = random.Random(seed), seed % 3 > 0
    colours = np.array([FOREST, FELLED, *([DARK_FOREST, PALE, ROOF, SAND] if is_stated else [])])
    grounds, scenes = [], {}
    for number, name in enumerate(["on_2026_05_01", "on_2026_06_01"]):
        kinds = np.random.default_rng([seed, number]).integers(len(colours), size=(SIDE // 40,) * 2)
        grounds.append(ground := np.moveaxis(colours[np.kron(kinds, np.ones((40, 40), int))], 2, 0))
        cloud = patches(100 * seed + number, draw.choice([4, 20]), draw.choice([0, 0.03, 0.1]))
        scene = coloured(cloud, CLOUD, ground)
        scene = coloured(
            patches(100 * seed + number + 7, draw.choice([4, 20]), draw.choice([0, 0.2])), GAP, scene
        )
        scenes[name] = with_mask(scene, cloud) if is_stated else scene
    weather = draw.choice(["", "dark = false", f"dark = false\nseed = {seed}"])
    fleet = fleet_with(tmp_path, weather, IN_BAND_5 * is_stated, **scenes)
    truth, tiles, errors = ndvi(grounds[1]) - ndvi(grounds[0]), any_area(draw), list[float]()
    terms = Terms(tile_mb=10 ** draw.uniform(3.3, 4.7), baseline_s=draw.choice([None, -230 * DAY_S]))
    for day in (day for day in range(12) if len(errors) < 300):
        result = ordered(fleet, tiles, terms, NOON_S + day * DAY_S, draw, steepest_deg=55)
        assert ((result.quality == Quality.COMPARED) == result.has_data).all()
        for gain in np.unique(truth):
            # A pixel on the edge of a field is a blend of two.
            found = result.pixels[result.has_data & within(truth == gain, result, 2), 3] / 128 - 1
            errors += abs(found - gain).tolist()
    # Counts are rounded, which matters most where a pixel has only a part of its ground to go by.
    assert len(errors) >= 300 and max(errors) < 0.125 and np.quantile(errors, 0.9) < 0.04


@pytest.mark.parametrize("weather", ["", "dark = false\nseed = 0"])
def test_a_loss_shows_among_roofs_that_are_still_there_if_the_scenes_state_their_cloud(
    tmp_path: Path, weather: str
) -> None:
    roofs = patches(1, 1, 0.05)
    first, second = coloured(roofs, CLOUD, FOREST), coloured(roofs, CLOUD, FELLED)
    fleet = fleet_with(tmp_path, weather, CLEAR, on_2026_05_01=first, on_2026_06_01=second)
    results = [
        ordered(fleet, AREA, Terms(), NOON_S + day * DAY_S, random.Random(0))
        for day in range(4 if weather else 1)
    ]
    assert all((marks(it) == it.has_data).all() for it in results) and any(
        it.has_data.any() for it in results
    )
    assert all(it.has_data.all() for it in results) != bool(weather)


@pytest.mark.parametrize(
    ("keys", "is_shown"),
    [
        ("", [0, 0, 1]),
        (CLEAR, [1, 1, 1]),
        (IN_BAND_5, [0, 1, 0]),
        ("cloud = { band = 5, values = [9] }", [1, 1, 0]),
    ],
)
def test_a_mosaic_and_its_share_of_cloud_go_by_what_the_scene_states(
    tmp_path: Path, keys: str, is_shown: list[int]
) -> None:
    thirds = np.tile(np.digitize(np.arange(SIDE), (120, 160)), (SIDE, 1))
    scene = np.moveaxis(np.array([(*SAND, 5), (*ROOF, 0), (*FOREST, 9)])[thirds], 2, 0)
    fleet = fleet_with(tmp_path, "dark = false", keys, on_2026_06_01=scene)
    result = opened(product_of(fleet, job_over(AREA, "mosaic", Terms()), NOON_S, random.Random(0)))
    assert [result.has_data[within(thirds == n, result, 4)].mean() for n in range(3)] == is_shown
    [shot] = result.shots
    assert shot.cloud_percent == pytest.approx(100 - 100 * np.mean(is_shown), abs=5)
    capture = (imager := Imager(fleet)).capture(replace(shot, cloud_percent=None), 3000, product=False)
    assert imager.cloud_in(capture) == pytest.approx(shot.cloud_percent, abs=1)


@pytest.mark.parametrize("is_earlier", [True, False])
@pytest.mark.parametrize("ground", [FOREST, (250, 500, 250, 3500), (900, 900, 600, 2500)])
def test_haze_that_a_scene_states_marks_no_unchanged_ground(
    tmp_path: Path, ground: tuple[int, ...], is_earlier: bool
) -> None:
    opacity = np.tile(np.interp(np.arange(SIDE), (90, 200), (0, 0.4)), (SIDE, 1))
    hazy = with_mask(all_over(ground) + (all_over(CLOUD) - all_over(ground)) * opacity, opacity > 0)
    clear = with_mask(all_over(ground), 0 * opacity)
    first, second = (hazy, clear) if is_earlier else (clear, hazy)
    fleet = fleet_with(tmp_path, "", IN_BAND_5, on_2026_05_01=first, on_2026_06_01=second)
    result = ordered(fleet, AREA, Terms(), NOON_S, random.Random(0))
    assert result.has_data.any() and not marks(result).any()


@pytest.mark.parametrize("band", [4, 6])
def test_a_mask_of_cloud_must_be_a_further_band_of_the_scene(tmp_path: Path, band: int) -> None:
    scene = with_mask(all_over(FOREST), np.zeros((SIDE, SIDE)))
    with pytest.raises(InputError, match=rf"(?s)no mask of cloud in band {band}.*\ncloud = "):
        check_ops(fleet_with(tmp_path, "", f"cloud = {{ band = {band} }}", on_2026_06_01=scene))


def test_the_quick_look_of_a_change_is_transparent_under_cloud(tmp_path: Path) -> None:
    fleet = fleet_with(
        tmp_path, on_2026_05_01=all_over(FOREST), on_2026_06_01=coloured(patches(0, 40, 0.5), CLOUD)
    )
    product = product_of(fleet, job_over(AREA, "change", Terms()), NOON_S, random.Random(0))
    opacity = np.array(Image.open(io.BytesIO(quicklook(product))))[:SIDE, 20:SIDE, 3]
    assert set(opacity.flat) == {0, 255}


def test_the_fifth_band_says_why_a_pixel_has_no_data(tmp_path: Path) -> None:
    strips = np.tile(np.digitize(np.arange(SIDE), (112, 140, 168, 196)), (SIDE, 1))
    lake = 40, 60, 60, 40
    first = np.array([FOREST, FOREST, GAP, GAP, lake])[strips]
    second = np.array([FELLED, CLOUD, GAP, FOREST, (40, 60, 60, 75)])[strips]
    scenes = {"on_2026_05_01": np.moveaxis(first, 2, 0), "on_2026_06_01": np.moveaxis(second, 2, 0)}
    fleet = fleet_with(tmp_path, "dark = true", **scenes)
    tiles = tiles_of(
        {"type": "Polygon", "coordinates": [[[10, 1], [10.18, 1], [10.18, 1.1], [10, 1.15], [10, 1]]]}
    )
    by_day, by_night = (ordered(fleet, tiles, Terms(), time_s, random.Random(0)) for time_s in (NOON_S, 0))
    why = Quality.COMPARED, Quality.CLOUD, Quality.NO_IMAGERY, Quality.NO_BASELINE, Quality.UNRESOLVED
    for number, reason in enumerate(why):
        assert set(by_day.quality[within(strips == number, by_day, 3)]) - {Quality.NOT_ORDERED} == {reason}
    assert set(by_night.quality.flat) == {Quality.NOT_ORDERED, Quality.DARK}
    assert by_day.quality[0, -1] == Quality.NOT_ORDERED and by_day.quality[-1].all()
