"""Where two captures of a product overlap, a `change` since that product neither denies nor repeats a change."""

import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.products.descriptions import captures_in
from overfly.ground.records.carrying_over import bare_history
from overfly.imaging.change_bands import Quality
from overfly.imaging.raster import Raster
from overfly.model.jobs.job import Delivery
from overfly.orders.areas import Tile
from overfly.orders.baselines import tiles_in
from overfly.orders.recipes import Terms, job_over
from tests.imaging.test_change import all_over, box, fleet_with, marks, ordered, product_of
from tests.imaging.test_change_since import history_of
from tests.imaging.test_imagery import DAY_S, FELLED, FOREST

FIELD = 9.975, 1.0, 9.987, 1.02
"""It lies at the edge of its tile, where the next one overlaps that."""


def change_since(folder: Path, tiles: list[Tile], times_s: list[float], area: list[Tile]) -> Raster:
    """Return the `change` of `area` since a mosaic of `tiles`. All the forest is felled at `DAY_S`."""
    fleet = fleet_with(folder, on_2026_06_01=all_over(FOREST), on_2027_01_05=all_over(FELLED))
    mosaic, draw = job_over(tiles, "mosaic", Terms()), random.Random(0)
    product = product_of(fleet, mosaic, 0, draw)
    captures = [replace(it, time_s=at_s) for it, at_s in zip(captures_in(product), times_s, strict=True)]
    record = replace(
        history_of(mosaic).record, delivery=Delivery("mosaic", {}, "", 1, captures=tuple(captures))
    )
    return ordered(fleet, area, Terms().since(tiles_in(bare_history(record))), 4 * DAY_S, draw)


def beside_a_triangle(west: float) -> list[Tile]:
    """Return the field's tile, and then a triangle that lies clear of the field."""
    triangle = Tile(1.07, 10.07, (((west, 1.15), (10.15, 1.15), (10.15, 0.99)),))
    return [Tile(1.07, 9.888, box(*FIELD)[0].outline), triangle]


def test_a_felling_is_not_denied_in_a_field_within_the_box_of_a_later_capture(tmp_path: Path) -> None:
    result = change_since(tmp_path, beside_a_triangle(9.972), [0, 2 * DAY_S], box(*FIELD))
    assert not result.has_data.any()
    assert result.quality is not None and (result.quality[1:-1, 1:-1] == Quality.NO_BASELINE).all()


@pytest.mark.parametrize(("west", "second_s"), [(10.05, 2 * DAY_S), (9.972, DAY_S / 2)])
def test_a_felling_is_marked_outside_that_box_or_if_it_followed_both_captures(
    tmp_path: Path, west: float, second_s: float
) -> None:
    result = change_since(tmp_path, beside_a_triangle(west), [0, second_s], box(*FIELD))
    assert result.has_data.mean() > 0.9 and marks(result)[1:-1, 1:-1].all()


def two_parts() -> list[Tile]:
    """Return the tiles of a joined product. Each part centres its own, so the last two mostly coincide."""
    return [*box(9.92, 1, 10.22, 1.1), *box(10.22, 1, 10.26, 1.1)]


def test_a_felling_is_not_marked_again_in_an_overlap_of_a_joined_product(tmp_path: Path) -> None:
    """The upper tile of the first part was captured just after the felling, and the lower one just before."""
    result = change_since(
        tmp_path, two_parts(), [DAY_S - 60, DAY_S + 60, DAY_S + 80], box(10.05, 1, 10.1, 1.05)
    )
    upper = two_parts()[1].outline[0]
    column = round((min(lon for lon, _ in upper) - result.grid.lon) / result.grid.lon_per_column)
    assert marks(result)[1:-1, 1 : column - 1].all() and not marks(result)[:, column + 1 :].any()
    assert result.has_data.mean() > 0.8


@pytest.mark.parametrize("is_top_felled", [True, False])
def test_ground_that_was_captured_before_and_after_a_felling_has_no_data(
    tmp_path: Path, is_top_felled: bool
) -> None:
    field, times_s = box(10, 1, 10.05, 1.05), sorted([DAY_S - 60, DAY_S + 60], reverse=not is_top_felled)
    assert not change_since(tmp_path, field * 2, times_s, field).has_data.any()


def test_a_felling_is_not_marked_again_along_the_rim_of_a_product(tmp_path: Path) -> None:
    """Only the western tile was captured before the felling."""
    result = change_since(tmp_path, box(10, 1, 10.3, 1.1), [0, 2 * DAY_S], box(10.14, 1, 10.3, 1.1))
    quarter = result.grid.width // 4
    assert marks(result)[:, 0].all() and result.has_data[:, quarter:].all()
    assert not marks(result)[:, quarter:].any()


def test_parts_that_only_adjoin_may_have_been_captured_days_apart(tmp_path: Path) -> None:
    result = change_since(tmp_path, two_parts(), [-2 * DAY_S, 0, 2 * DAY_S], box(10, 1, 10.1, 1.05))
    assert result.has_data.mean() > 0.95 and marks(result)[1:-1, 1:-1].all()


def test_a_felling_is_not_marked_again_along_the_seam_of_two_parts(tmp_path: Path) -> None:
    """Only the part beyond the seam was captured before the felling."""
    result = change_since(tmp_path, two_parts(), [2 * DAY_S, 2 * DAY_S, 0], box(10.1, 1, 10.22, 1.1))
    assert result.has_data.mean() > 0.95 and not marks(result).any()
