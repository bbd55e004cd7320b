"""Haze is never marked as change, whether its scene states its cloud or, with `is_unstated`, does not."""

import random
from itertools import product
from pathlib import Path

import numpy as np
import pytest

from overfly.imaging.change_bands import Quality
from overfly.imaging.raster import Raster
from overfly.imaging.vegetation import summed
from overfly.model.fleets.fleet import Fleet
from overfly.orders.recipes import Terms
from tests.imaging.test_change import (
    DARK_FOREST,
    NOON_S,
    PALE,
    SIDE,
    all_over,
    box,
    fleet_with,
    marks,
    ordered,
    patches,
    verdicts,
)
from tests.imaging.test_change_is_plain import AREA, IN_BAND_5, with_mask
from tests.imaging.test_imagery import CLOUD, FOREST

STATED_OR_NOT = pytest.mark.parametrize("is_unstated", [True, False], ids=["unstated", "stated"])
CLEAR = np.zeros((SIDE, SIDE))


def hazy_fleet(folder: Path, is_unstated: bool, **scenes: tuple[np.ndarray, np.ndarray]) -> Fleet:
    """Each scene is its ground, and the opacity of the cloud over it."""
    shown = {
        name: with_mask(ground + (all_over(CLOUD) - ground) * opacity, opacity > 0)
        for name, (ground, opacity) in scenes.items()
    }
    return fleet_with(folder, "", "" if is_unstated else IN_BAND_5, **shown)


def change_of(fleet: Fleet, tile_mb: float = 3000) -> Raster:
    return ordered(fleet, AREA, Terms(tile_mb=tile_mb), NOON_S, random.Random(0))


@STATED_OR_NOT
def test_haze_of_any_thickness_on_either_side_marks_no_unchanged_ground(
    tmp_path: Path, is_unstated: bool
) -> None:
    opacities = np.tile(np.interp(np.arange(SIDE), (90, 200), (0, 0.4)), (SIDE, 1)), 0.1 * patches(0, 20, 0.1)
    marked = 0
    for number, (colour, opacity, step) in enumerate(
        product((FOREST, (250, 500, 250, 3500), (900, 900, 600, 2500)), opacities, (1, -1))
    ):
        (folder := tmp_path / str(number)).mkdir()
        first, second = ((all_over(colour), it) for it in (opacity, CLEAR)[::step])
        result = change_of(hazy_fleet(folder, is_unstated, on_2026_05_01=first, on_2026_06_01=second))
        assert result.has_data.any()
        marked += marks(result).sum()
    assert marked == 0


@STATED_OR_NOT
def test_small_clouds_with_hazy_edges_mark_no_unchanged_forest(tmp_path: Path, is_unstated: bool) -> None:
    forest, cores = all_over(FOREST), patches(1, 1, 0.03)
    opacity = np.minimum(cores + 0.1 * summed(cores, (1, 1)) + 0.04 * summed(cores, (2, 2)), 1)
    fleet = hazy_fleet(tmp_path, is_unstated, on_2026_05_01=(forest, opacity), on_2026_06_01=(forest, CLEAR))
    results = [change_of(fleet, tile_mb) for tile_mb in (3000, 10_000)]
    assert all(it.has_data.any() for it in results)
    assert not any(marks(it).any() for it in results)


@STATED_OR_NOT
@pytest.mark.parametrize("opacity", [0, 0.05, 0.1])
def test_haze_that_lifts_thins_or_stays_marks_nothing(
    tmp_path: Path, is_unstated: bool, opacity: float
) -> None:
    opacities = {"on_2026_05_01": 0, "on_2026_06_01": 0.1, "on_2027_01_05": opacity}
    scenes = {name: (all_over(DARK_FOREST), CLEAR + it) for name, it in opacities.items()}
    said = verdicts(hazy_fleet(tmp_path, is_unstated, **scenes), 0, 1)
    assert said == ["no data", "no data" if opacity else "no change"]


@pytest.mark.parametrize("stated", ["2026-05-01", "2026-06-01"])
@pytest.mark.parametrize("is_loss", [True, False])
def test_a_change_with_the_colour_of_haze_counts_only_if_the_paler_scene_states_its_cloud(
    tmp_path: Path, stated: str, is_loss: bool
) -> None:
    first, second = (all_over(colour) for colour in (DARK_FOREST, PALE)[:: 1 if is_loss else -1])
    keys = f'files = "*{stated}*"\ncloud = "none"'
    result = change_of(fleet_with(tmp_path, "", keys, on_2026_05_01=first, on_2026_06_01=second))
    is_known = is_loss == (stated == "2026-06-01")
    assert set(np.unique(result.quality)) == {Quality.COMPARED if is_known else Quality.HAZE}
    assert (marks(result) == is_known).all()


@pytest.mark.parametrize(
    ("opacities", "said"), [((0, 0.08), "no data"), ((0.08, 0), "no data"), ((0, 0), "no change")]
)
def test_haze_over_an_old_gain_is_nothing_new(
    tmp_path: Path, opacities: tuple[float, ...], said: str
) -> None:
    first, second = ((all_over(FOREST), CLEAR + it) for it in opacities)
    bare = all_over((1500, 1200, 800, 2000)), CLEAR
    fleet = hazy_fleet(tmp_path, True, on_2026_05_01=bare, on_2026_06_01=first, on_2027_01_05=second)
    assert verdicts(fleet, 0, 1) == ["marked", said]


@pytest.mark.parametrize("pixel_m", [20, 50, 100])
def test_the_rim_of_a_stated_cloud_is_no_change_in_an_order_that_is_finer_than_the_scene(
    tmp_path: Path, pixel_m: float
) -> None:
    forest = all_over(FOREST)
    scenes = {"on_2026_05_01": (forest, patches(1, 8, 0.1)), "on_2026_06_01": (forest, patches(2, 8, 0.1))}
    fleet = hazy_fleet(tmp_path, False, **scenes)
    result = ordered(fleet, box(10.1, 1.05, 10.15, 1.1), Terms(pixel_m=pixel_m), NOON_S, random.Random(0))
    assert result.has_data.mean() > 0.4
    assert not marks(result).any()
