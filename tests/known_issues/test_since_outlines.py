"""A `change` since a product goes back to the capture that the product shows, also beside another's outline."""

import random
from pathlib import Path

from msgspec.structs import replace

from overfly.ground.products.descriptions import captures_in
from overfly.ground.records.carrying_over import bare_history
from overfly.model.jobs.job import Delivery
from overfly.orders.areas import Tile
from overfly.orders.baselines import tiles_in
from overfly.orders.recipes import Terms, job_over
from tests.imaging.test_change import all_over, box, fleet_with, marks, ordered, product_of
from tests.imaging.test_change_since import history_of
from tests.imaging.test_imagery import DAY_S, FELLED, FOREST
from tests.known_issues.marks import known_issue_with_control, promised

FIELD = 9.975, 1.0, 9.987, 1.02
"""It lies at the edge of its tile, where the next one overlaps that."""


@known_issue_with_control("`--since` knows only the box around each capture's outline")
def test_a_felling_is_marked_in_a_field_within_the_box_of_a_later_capture(
    tmp_path: Path, is_triggered: bool
) -> None:
    """The second capture is a triangle that lies clear of the field, and was taken after the felling."""
    fleet = fleet_with(tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_05=all_over(FELLED))
    west = 9.972 if is_triggered else 10.05
    triangle = Tile(1.07, 10.07, (((west, 1.15), (10.15, 1.15), (10.15, 0.99)),))
    field = Tile(1.07, 9.888, box(*FIELD)[0].outline)
    mosaic, draw = job_over([field, triangle], "mosaic", Terms()), random.Random(0)
    product = product_of(fleet, mosaic, 0, draw)
    captures = [
        replace(it, time_s=at_s) for it, at_s in zip(captures_in(product), (0, 2 * DAY_S), strict=True)
    ]
    record = replace(
        history_of(mosaic).record, delivery=Delivery("mosaic", {}, "", 1, captures=tuple(captures))
    )
    result = ordered(fleet, box(*FIELD), Terms().since(tiles_in(bare_history(record))), 4 * DAY_S, draw)
    assert result.has_data.mean() > 0.9
    with promised():
        assert marks(result)[1:-1, 1:-1].all()
