"""Changes that `change` misses, or marks twice."""

import random
from pathlib import Path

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
    wrong_pixels,
)
from tests.imaging.test_imagery import CLOUD, DAY_S, FELLED, FOREST
from tests.imaging.test_withheld import GAP, PALE, all_over, periods
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("roofs in the captured scene cannot be told from small clouds")
def test_a_loss_shows_among_roofs_that_are_still_there(tmp_path: Path, is_triggered: bool) -> None:
    roofs = patches(1, 1, 0.05)
    first, second = coloured(roofs, CLOUD, FOREST), coloured(roofs & is_triggered, CLOUD, FELLED)
    fleet = fleet_with(tmp_path, on_2026_05_01=first, on_2026_06_01=second)
    result, _ = ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S, random.Random(0))
    with promised():
        assert marks(result).mean() > 0.1


@known_issue_with_control("two scenes cannot tell haze from a loss of its colour, and haze may come back")
def test_a_loss_with_just_the_colour_of_haze_is_marked(tmp_path: Path, is_triggered: bool) -> None:
    first, second = two_periods(tmp_path, DARK_FOREST, (900, 1100, 900, 2800 if is_triggered else 2400))
    with promised():
        assert (marks(first) | marks(second)).all()


@known_issue_with_control("only the baseline's own scene is asked whether its pale ground was haze")
def test_a_gain_from_just_the_colour_of_haze_is_marked(tmp_path: Path, is_triggered: bool) -> None:
    pale = all_over(PALE if is_triggered else (900, 1100, 900, 2400))
    fleet = fleet_with(tmp_path, on_2026_04_01=pale, on_2026_05_01=pale, on_2026_06_01=all_over(DARK_FOREST))
    first, second = periods(fleet, 0, 1)
    with promised():
        assert (marks(first) | marks(second)).all()


@known_issue_with_control("a pixel that lies partly in a gap counts as wholly seen, or as wholly unseen")
def test_a_loss_on_the_edges_of_gaps_is_marked_once_through_an_edit(
    tmp_path: Path, is_triggered: bool
) -> None:
    flawed = coloured(patches(1, 4, 0.3 * is_triggered), GAP, FELLED)
    fleet = fleet_with(
        tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_03=flawed, on_2027_01_06=all_over(FELLED)
    )
    draw, series, areas = random.Random(0), [], [box(10, 1, 10.15, 1.15), *[box(10, 1, 10.1, 1.1)] * 2]
    results = [
        ordered(fleet, it, Terms(), NOON_S + 3 * n * DAY_S, draw, series)[0] for n, it in enumerate(areas)
    ]
    assert results[-1].has_data.mean() > 0.5
    with promised():
        assert wrong_pixels(results) == (0, 0)
