"""Products that lack ground which was ordered, or have more."""

import random
from pathlib import Path

from overfly.orders.geojson import parts_of
from overfly.orders.parts import cut_into_parts
from overfly.orders.recipes import Terms
from tests.imaging.test_change import (
    DARK_FOREST,
    NOON_S,
    box,
    coloured,
    fleet_with,
    marks,
    ordered,
    patches,
    two_periods,
)
from tests.imaging.test_imagery import CLOUD, FELLED, FOREST
from tests.known_issues.marks import known_issue_with_control, promised
from tests.orders.test_parts import captured, fields


@known_issue_with_control("roofs in the captured scene cannot be told from small clouds")
def test_a_loss_shows_among_roofs_that_are_still_there(tmp_path: Path, is_triggered: bool) -> None:
    roofs = patches(1, 1, 0.05)
    first, second = coloured(roofs, CLOUD, FOREST), coloured(roofs & is_triggered, CLOUD, FELLED)
    fleet = fleet_with(tmp_path, on_2026_05_01=first, on_2026_06_01=second)
    result, _ = ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S, random.Random(0))
    with promised():
        assert marks(result).mean() > 0.1


@known_issue_with_control("a pixel that was left out as possible haze counts as seen")
def test_a_loss_with_just_the_colour_of_haze_is_marked(tmp_path: Path, is_triggered: bool) -> None:
    first, second = two_periods(tmp_path, DARK_FOREST, (900, 1100, 900, 2800 if is_triggered else 2400))
    with promised():
        assert (marks(first) | marks(second)).all()


@known_issue_with_control("outlines are widened until a job has at most 4,096 positions")
def test_thousands_of_fields_are_captured_without_the_ground_between_them(is_triggered: bool) -> None:
    area = fields(45 if is_triggered else 10, 0.5)
    ground = captured(cut_into_parts(parts_of(area.__geo_interface__)))
    assert ground.covers(area)
    with promised():
        assert area.buffer(0.0027).covers(ground)
