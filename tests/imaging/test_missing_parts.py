"""A joined `change` tells the ground of a part without a product from ground that was not ordered."""

from pathlib import Path

import numpy as np
import pytest
import rasterio
import shapely
from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.books import area_key
from overfly.imaging.change_bands import Quality
from overfly.imaging.clipping import enclosed
from overfly.imaging.grid import Bounds, grid_over
from overfly.imaging.imager import Imager
from overfly.imaging.quicklook import quicklook
from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.jobs.job import ErrorBody, Job
from overfly.model.jobs.job_format import MAX_OUTLINE_POSITIONS, job_for_any_fleet, job_to_json, parse_job
from overfly.orders.areas import Tile
from overfly.orders.joining import joining_job, missing_ground, outline_around
from overfly.orders.order import Order
from overfly.orders.parts import cut_into_parts
from overfly.orders.recipes import Terms, job_over
from tests.desk.test_clerk import played
from tests.desk.test_joins import order_of, row
from tests.desk.world import EPOCH, World
from tests.imaging.ordering import ANCHORAGE, BAY, product_of
from tests.imaging.test_change import all_over, fleet_with
from tests.imaging.test_imagery import FOREST
from tests.imaging.test_stated_pixels import CLEAR, FIELDS

LOST = 10.19, 1.02, 10.25, 1.08


async def join_without_the_middle_part() -> Job:
    world, cuts = (
        World(),
        [cut for box in (BAY, LOST, ANCHORAGE) for cut in cut_into_parts([shapely.box(*box)])],
    )
    world.fleet, world.ends = replace(world.fleet, joinable=("change",)), ["delivered"]
    order = world.fleet.with_join(progress.new_order("k", "ada", "change", Terms(), "", cuts, EPOCH))
    world.refusal_of = lambda job: ErrorBody("no") if job.key == order.parts[1].job else None
    assert await world.books.swap((None, order), put={area_key(order): codec.encode(cuts)})
    await world.play(86_400)
    order = world.books.get(Order, "k")
    assert [part.status for part in order.parts] == ["delivered", "failed", "delivered"]
    return job_for_any_fleet(job_to_json(world.admitted[order.joined.job]))


@played
async def test_a_failed_part_is_not_called_not_ordered(tmp_path: Path) -> None:
    fleet = fleet_with(tmp_path, keys=CLEAR, on_2026_05_01=all_over(FOREST), on_2026_06_01=FIELDS)
    parts = [product_of(fleet, "change", [box], 200) for box in (BAY, ANCHORAGE)]
    step = (await join_without_the_middle_part()).step["mosaic"]
    pictures = [
        Imager(fleet).compute("mosaic", parts, 500, product=True, parameters=it)
        for it in (step.parameters, ())
    ]
    with rasterio.MemoryFile(pictures[0]) as memory, memory.open() as file:
        values = file.read()
        lost, unordered = (values[4][file.index(lon, 1.05)] for lon in (10.22, 10.28))
        marked = np.count_nonzero(values[4] == Quality.NO_PRODUCT) * np.prod(file.res)
    assert (lost, unordered) == (Quality.NO_PRODUCT, Quality.NOT_ORDERED)
    assert marked == pytest.approx(shapely.box(*LOST).area, rel=0.1) and quicklook(pictures[0])
    with rasterio.MemoryFile(pictures[1]) as memory, memory.open() as file:
        assert set(file.read()[values != file.read()]) == {0} and (values[:4] == file.read()[:4]).all()


@pytest.mark.parametrize("west", [10, 179.5])
def test_intricate_ground_is_widened_until_a_job_can_hold_it(west: float) -> None:
    def square(lon: float, lat: float) -> Tile:
        ring = [((lon + x + 180) % 360 - 180, lat + y) for x in (-0.01, 0.01) for y in (-x, x)]
        return Tile(lat, (lon + 180) % 360 - 180, (tuple(ring),))

    sites = [(west + 0.05 * column, 0.05 * row) for column in range(20) for row in range(20)]
    outline = outline_around([square(*site) for site in sites])
    assert sum(map(len, outline)) <= MAX_OUTLINE_POSITIONS
    inside = enclosed(grid := grid_over(Bounds(west - 0.5, -0.5, west + 1.5, 1.5), 160_000), outline)
    for lon, lat in sites:
        assert inside[int((lat - grid.lat) / grid.lat_per_row), int((lon - grid.lon) / grid.lon_per_column)]
    assert inside.mean() < 0.3


def test_only_a_join_takes_missing_ground(tmp_path: Path) -> None:
    fleet = fleet_with(tmp_path, keys=CLEAR, on_2026_05_01=all_over(FOREST))
    job = job_over([Tile(1, 10), Tile(1, 10.1)], "mosaic", Terms(key="k"))
    for op in ("mosaic", "orthorectify"):
        raw = job_to_json(job)
        next(step for step in raw["steps"] if step["op"] == op)["missing"] = [[[0, 0], [1, 0], [1, 1]]]
        with pytest.raises(InputError, match="`missing`"):
            parse_job(raw, fleet)


def test_a_join_can_tell_a_failed_part_from_ground_that_was_not_ordered() -> None:
    order = order_of("k", cuts := row(3), recipe="change")
    first, second = (replace(part, status="delivered") for part in order.parts[::2])
    whole = replace(order, parts=(first, second), joined=replace(first, job="joined"))
    partial = replace(whole, parts=(first, second, replace(order.parts[1], status="failed")))
    jobs = [
        joining_job(it, missing_ground(it, its))
        for it, its in ((whole, cuts[::2]), (partial, [*cuts[::2], cuts[1]]))
    ]
    assert jobs[0] != jobs[1]


def test_no_fleet_takes_a_mosaic_whose_parameter_passes_for_its_missing_ground() -> None:
    capture = {"id": "c", "op": "capture", "lat": 0, "lon": 0, "size_mb": 1}
    mosaic, out = {"id": "m", "op": "mosaic", "inputs": ["c"]}, {"id": "o", "op": "downlink", "inputs": ["m"]}
    assert job_for_any_fleet({"key": "k", "steps": [capture, mosaic, out]})
    mosaic["parameters"] = {"missing": "x"}
    assert job_for_any_fleet({"key": "k", "steps": [capture, mosaic, out]}) is None
