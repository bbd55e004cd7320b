"""Where the last look at some ground cannot be told, a change is marked again, or is not marked at all."""

import random
from pathlib import Path

from msgspec.structs import replace

from overfly.ground.products.descriptions import captures_in
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model.jobs.job import Delivery
from overfly.orders.baselines import tiles_in
from overfly.orders.recipes import Terms, job_over
from tests.desk.test_clerk import HOUR_S, periods, played
from tests.desk.test_series import deliver, new_in, watching
from tests.imaging.test_change import all_over, box, fleet_with, marks, opened, ordered
from tests.imaging.test_change_since import history_of
from tests.imaging.test_imagery import DAY_S, FELLED, FOREST
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("the last looks are read from the earlier products, and go with them")
@played
async def test_a_felling_is_new_only_once_whatever_is_removed(tmp_path: Path, is_triggered: bool) -> None:
    world = await watching(4, 3)
    await world.play(12 * HOUR_S)
    deliver(world, tmp_path, FOREST, FELLED, FELLED)
    if is_triggered:
        del world.products[list(world.admitted)[1]]
    said, *_ = await new_in(world, periods(world)[2])
    with promised():
        assert said == "no change"


@known_issue_with_control("a delivery does not say where cloud let the lower of two overlapping tiles show")
def test_a_felling_is_not_marked_again_where_two_tiles_overlap(tmp_path: Path, is_triggered: bool) -> None:
    """The lower tile is captured after the felling, and the upper one before it."""
    scenes = {"on_2026_06_01": all_over(FOREST), "on_2027_01_05": all_over(FELLED)}
    fleet = fleet_with(tmp_path, "dark = false\nseed = 1" if is_triggered else "", **scenes)
    imager, tiles = Imager(fleet), box(10, 1, 10.3, 1.1)
    strip = box(10.148, 1.005, 10.152, 1.095)
    marked_again = 0
    for hour in range(0, 24, 4):
        shots = (
            Shot("a", *it[:2], day * DAY_S + hour * HOUR_S, 0, 0, it.outline)
            for it, day in zip(tiles, (2, 0), strict=True)
        )
        masked = [
            imager.compute("cloud_mask", [imager.capture(it, 3000, product=False)], 3000, product=False)
            for it in shots
        ]
        product = imager.compute("mosaic", masked, 6000, product=True)
        history, delivery = (
            history_of(job_over(tiles, "mosaic", Terms())),
            Delivery("", {}, "", 1, captures=captures_in(product)),
        )
        terms = Terms().since(tiles_in(replace(history, record=replace(history.record, delivery=delivery))))
        later, earlier = (
            ordered(fleet, strip, terms, 5 * DAY_S + hour * HOUR_S, random.Random(0)),
            opened(product),
        )
        rows, columns = marks(later).nonzero()
        lons, lats = (
            later.grid.lon + columns * later.grid.lon_per_column,
            later.grid.lat + rows * later.grid.lat_per_row,
        )
        then = earlier.pixels[
            ((lats - earlier.grid.lat) / earlier.grid.lat_per_row).astype(int),
            ((lons - earlier.grid.lon) / earlier.grid.lon_per_column).astype(int),
        ].astype(int)
        marked_again += ((then[:, 3] > 0) & (then[:, 3] < 2 * then[:, 0])).sum()
    with promised():
        assert marked_again == 0
