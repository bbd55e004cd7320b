"""A part is cut for the fleet as it is when the part is submitted."""

import pytest
from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.books import area_key
from overfly.desk.schedules import first_period
from overfly.desk.series import parts_before
from overfly.model import codec
from overfly.model.jobs.job import CAPTURE, ErrorBody, Job
from overfly.orders.areas import Tile
from overfly.orders.order import Order, StandingOrder
from overfly.orders.parts import Cut
from overfly.orders.recipes import TILE_MB, Terms, at_resolution
from tests.desk.test_clerk import HOUR_S, OVER_QUOTA, periods, played
from tests.desk.world import EPOCH, World

TILES = tuple(Tile(0, lon / 5) for lon in range(4))
CUTS = [Cut(TILES[:3], (0, 0, 0.4, 0), 300), Cut(TILES[3:], (0.6, 0, 0.6, 0), 100)]


def captures_of(job: Job) -> list[float]:
    return [step.lon for step in job.steps if step.op == CAPTURE]


def shrink_stores(world: World) -> None:
    world.fleet = replace(world.fleet, part_mb=dict.fromkeys(("mosaic", "change"), TILE_MB))
    world.refusal_of = lambda job: ErrorBody("too large", refused=True) if len(captures_of(job)) > 1 else None


@pytest.mark.parametrize("seed", range(10))
@played
async def test_parts_that_have_waited_are_cut_for_stores_that_have_shrunk(seed: int) -> None:
    world = World(seed)
    world.refusal_of = lambda _: OVER_QUOTA
    order = progress.new_order("port", "ada", "mosaic", Terms(), "", CUTS, EPOCH)
    assert await world.books.swap((None, order), put={area_key(order): codec.encode(CUTS)})
    await world.play(HOUR_S / 4)
    world.faults = 0.03
    shrink_stores(world)
    await world.play(HOUR_S)
    world.faults = 0
    await world.play(3 * HOUR_S)
    [order] = world.books.all(Order)
    assert (order.status, sum(part.area_km2 for part in order.parts)) == ("delivered", 400)
    assert sorted(captures_of(world.admitted[part.job]) for part in order.parts) == [[it.lon] for it in TILES]


@played
async def test_each_period_is_cut_for_the_fleet_of_its_day_and_looks_back_to_its_own_ground() -> None:
    world, schedule = World(), "FREQ=HOURLY;INTERVAL=3;COUNT=2"
    first = first_period(schedule, EPOCH, EPOCH, may_have_begun=True)
    standing = StandingOrder("watch", "active", "ada", "change", Terms(), "", EPOCH, schedule, EPOCH, first)
    assert await world.books.swap(
        (None, replace(standing, series=1)), put={area_key(standing): codec.encode(CUTS)}
    )
    await world.play(2 * HOUR_S)
    shrink_stores(world)
    await world.play(4 * HOUR_S)
    before, after = periods(world)
    assert [(it.status, len(it.parts)) for it in (before, after)] == [("delivered", 2), ("delivered", 4)]
    assert before.parts[0] in (part for _, part in parts_before(after, 2, [before], after.created))


@played
async def test_an_order_keeps_its_resolution_in_a_fleet_whose_pixels_take_other_bytes() -> None:
    world = World()
    terms = at_resolution(20, "mosaic", Terms(), world.fleet.resolution_m)
    order = progress.new_order("port", "ada", "mosaic", terms, "", CUTS[1:], EPOCH)
    world.fleet = replace(world.fleet, resolution_m={"mosaic": 20})
    assert await world.books.swap((None, order), put={area_key(order): codec.encode(CUTS[1:])})
    await world.play(HOUR_S)
    [job] = world.admitted.values()
    assert (job.step["cap0"].size_mb, job.step["mosaic"].pixel_m) == (TILE_MB, 20)
