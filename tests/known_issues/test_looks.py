"""`change` repeats or invents a change."""

import random
from pathlib import Path

import numpy as np

from overfly.model.history import JobHistory
from overfly.orders.recipes import Terms
from tests.desk.test_clerk import played
from tests.desk.test_edits import WITHOUT_A_CORNER, forgotten_looks, polygon
from tests.imaging.test_change import (
    NOON_S,
    box,
    coloured,
    felled_fleet,
    fleet_with,
    marks,
    ordered,
    patches,
    wrong_pixels,
)
from tests.imaging.test_imagery import CLOUD, DAY_S, FOREST
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("parts with the same box and the same size are taken for the same ground")
@played
async def test_a_standing_change_keeps_its_looks_through_a_period_of_its_mirror_image(
    is_triggered: bool,
) -> None:
    mirrored = [(0.5 - lon, lat if is_triggered or lat != 0.0625 else 0.07) for lon, lat in WITHOUT_A_CORNER]
    forgotten = await forgotten_looks(polygon(*WITHOUT_A_CORNER), polygon(*mirrored))
    with promised():
        assert not forgotten


@known_issue_with_control(
    "only a `change` notes its margin beside cloud, so a mosaic is judged by the later job's"
)
def test_a_change_since_a_partly_cloudy_mosaic_marks_nothing_that_it_showed(
    tmp_path: Path, is_triggered: bool
) -> None:
    fleet, tiles, draw = (
        felled_fleet(tmp_path, "dark = true\nseed = 0"),
        box(10, 1, 10.15, 1.15),
        random.Random(0),
    )
    recipe, repeated, shares = "mosaic" if is_triggered else "change", 0, []
    for time_s in (NOON_S + day * DAY_S for day in range(8)):
        made = list[JobHistory]()
        first, _ = ordered(fleet, tiles, Terms(), time_s, draw, made, recipe=recipe)
        later, _ = ordered(fleet, tiles, Terms().since(made), time_s + DAY_S, draw)
        repeated += wrong_pixels([first, later])[1]
        shares.append(first.has_data.mean())
    assert any(0.1 < share < 0.9 for share in shares)
    with promised():
        assert repeated == 0


@known_issue_with_control("haze that is too thin for the cloud mask still lowers the earlier scene's index")
def test_thin_haze_in_the_earlier_scene_marks_no_unchanged_forest(tmp_path: Path, is_triggered: bool) -> None:
    haze = tuple(np.average([FOREST, CLOUD], axis=0, weights=(9, 1) if is_triggered else (7, 3)))
    where = patches(0, 20, 0.1)
    fleet = fleet_with(tmp_path, on_2026_05_01=coloured(where, haze), on_2026_06_01=coloured(where, FOREST))
    result, _ = ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S, random.Random(0))
    assert result.has_data.any()
    with promised():
        assert not marks(result).any()
