"""One view of the synthetic Earth may catch a field that is smaller than a pixel, and the next view miss it."""

import random
from pathlib import Path

import pytest

from overfly.orders.recipes import Terms
from tests.imaging.test_change import NOON_S, Series, box, fleet_with, marks, ordered


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_second_view_of_the_same_moment_shows_nothing_new(tmp_path: Path, is_triggered: bool) -> None:
    fleet, series, tiles = fleet_with(tmp_path, "dark = false"), Series(), box(4.1, 44.9, 4.3, 45.05)
    views, terms = random.Random(19), Terms(tile_mb=1000)
    first = ordered(fleet, tiles, terms, NOON_S, views, series)
    second = ordered(fleet, tiles, terms, NOON_S, views if is_triggered else random.Random(19), series)
    assert marks(first).any() and second.has_data.mean() > 0.3
    assert marks(second)[first.has_data].sum() == 0
