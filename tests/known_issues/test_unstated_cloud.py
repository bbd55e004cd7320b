"""Four bands cannot tell haze from a loss of its colour, or a roof from a cloud. Each control states its cloud."""

import random
from itertools import product
from pathlib import Path

import numpy as np
import pytest

from overfly.imaging.raster import Raster
from overfly.imaging.vegetation import summed
from overfly.model.fleets.fleet import Fleet
from overfly.orders.recipes import Terms
from tests.imaging.test_change import (
    DARK_FOREST,
    NOON_S,
    SIDE,
    all_over,
    coloured,
    fleet_with,
    marks,
    ordered,
    patches,
    verdicts,
)
from tests.imaging.test_change_is_plain import AREA, IN_BAND_5, with_mask
from tests.imaging.test_imagery import CLOUD, FELLED, FOREST
from tests.known_issues.marks import known_issue_with_control, promised

HAZE = "haze that a scene does not state is read as a change"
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


@known_issue_with_control(HAZE)
def test_haze_of_any_thickness_on_either_side_marks_no_unchanged_ground(
    tmp_path: Path, is_triggered: bool
) -> None:
    opacities = np.tile(np.interp(np.arange(SIDE), (90, 200), (0, 0.4)), (SIDE, 1)), 0.1 * patches(0, 20, 0.1)
    marked = 0
    for number, (colour, opacity, step) in enumerate(
        product((FOREST, (250, 500, 250, 3500), (900, 900, 600, 2500)), opacities, (1, -1))
    ):
        (folder := tmp_path / str(number)).mkdir()
        first, second = ((all_over(colour), it) for it in (opacity, CLEAR)[::step])
        result = change_of(hazy_fleet(folder, is_triggered, on_2026_05_01=first, on_2026_06_01=second))
        assert result.has_data.any()
        marked += marks(result).sum()
    with promised():
        assert marked == 0


@known_issue_with_control(HAZE)
def test_small_clouds_with_hazy_edges_mark_no_unchanged_forest(tmp_path: Path, is_triggered: bool) -> None:
    forest, cores = all_over(FOREST), patches(1, 1, 0.03)
    opacity = np.minimum(cores + 0.1 * summed(cores, (1, 1)) + 0.04 * summed(cores, (2, 2)), 1)
    fleet = hazy_fleet(tmp_path, is_triggered, on_2026_05_01=(forest, opacity), on_2026_06_01=(forest, CLEAR))
    results = [change_of(fleet, tile_mb) for tile_mb in (3000, 10_000)]
    assert all(it.has_data.any() for it in results)
    with promised():
        assert not any(marks(it).any() for it in results)


@known_issue_with_control(HAZE)
@pytest.mark.parametrize("opacity", [0, 0.05, 0.1])
def test_haze_that_lifts_thins_or_stays_marks_nothing(
    tmp_path: Path, is_triggered: bool, opacity: float
) -> None:
    opacities = {"on_2026_05_01": 0, "on_2026_06_01": 0.1, "on_2027_01_05": opacity}
    scenes = {name: (all_over(DARK_FOREST), CLEAR + it) for name, it in opacities.items()}
    said = verdicts(hazy_fleet(tmp_path, is_triggered, **scenes), 0, 1)
    with promised():
        assert said == ["no data", "no data" if opacity else "no change"]


@known_issue_with_control("roofs that a scene does not state to be clear are taken for small clouds")
def test_a_loss_shows_among_roofs_that_are_still_there(tmp_path: Path, is_triggered: bool) -> None:
    first, second = ((coloured(patches(1, 1, 0.05), CLOUD, it), CLEAR) for it in (FOREST, FELLED))
    result = change_of(hazy_fleet(tmp_path, is_triggered, on_2026_05_01=first, on_2026_06_01=second))
    assert (marks(result) == result.has_data).all() and marks(result).mean() > 0.1
    with promised():
        assert marks(result).all()
