"""An order in parts ends with one more job, which joins the parts that were delivered."""

import pytest
from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.books import area_key
from overfly.model import codec
from overfly.model.jobs.job import ErrorBody
from overfly.orders.areas import Tile
from overfly.orders.order import Order
from overfly.orders.parts import Cut
from overfly.orders.recipes import Terms
from tests.desk.test_clerk import played
from tests.desk.world import EPOCH, World

FLEET = replace(World.fleet, joinable=("mosaic",))


def row(parts: int, apart_deg: float = 0.2, west: float = 0) -> list[Cut]:
    lons = [(west + number * apart_deg + 180) % 360 - 180 for number in range(parts)]
    return [Cut((Tile(0, lon),), (lon, 0, lon + 0.1, 0.2), 100) for lon in lons]


def order_of(key: str, cuts: list[Cut], recipe: str = "mosaic", **terms: object) -> Order:
    return FLEET.with_join(progress.new_order(key, "ada", recipe, Terms(**terms), "", cuts, EPOCH))


async def place(world: World, key: str, parts: int, **terms: object) -> None:
    order = order_of(key, row(parts), **terms)
    while not await world.books.swap((None, order), put={area_key(order): codec.encode(row(parts))}):
        pass


def test_only_parts_that_one_image_can_show_at_their_resolution_are_joined() -> None:
    assert order_of("k", row(3)).may_join and order_of("k", row(3, west=179.7)).may_join
    assert not order_of("k", row(1)).may_join
    assert not order_of("k", row(2, apart_deg=4)).may_join
    assert not order_of("k", row(3), tile_mb=30_000).may_join
    assert not order_of("k", row(3), recipe="change").may_join


@pytest.mark.parametrize("seed", range(12))
@played
async def test_the_delivered_parts_are_joined_once_through_lost_calls_and_restarts(seed: int) -> None:
    world = World(seed, faults=0.03)
    world.ends = ["delivered"] * 4 + ["failed"]
    for step in range(70):
        world.faults *= step < 40
        if step < 6:
            await place(world, f"order-{step}", 1 + step)
        if world.faults and world.draw.random() < 0.1:
            world.restart(world.draw.choice("abc"))
        if step == 5 + seed:
            await world.books.change(Order, "order-3", progress.cancelling)
        await world.play(600)
        assert all(part.ended for it in world.books.all(Order) if it.ended for part in it.every_part)

    orders = world.books.all(Order)
    assert world.admitted.keys() <= {part.job for order in orders for part in order.every_part}
    assert all(order.ended for order in orders) and any(order.joined for order in orders)
    for order in orders:
        delivered = [part.job for part in order.parts if part.status == "delivered"]
        assert (order.status == "delivered") == (len(delivered) == len(order.parts))
        assert bool(order.joined) == (len(delivered) > 1) or order.key == "order-3"
        if order.joined and order.joined.job in world.admitted:
            assert [step.job for step in world.admitted[order.joined.job].product_steps] == delivered
            assert order.joined.status == world.latest[order.joined.job].job.status


@pytest.mark.parametrize(
    "refusal", [ErrorBody("no", refused=True), ErrorBody("no", refused=True, limit="jobs")]
)
@played
async def test_an_order_whose_join_is_refused_is_delivered_all_the_same(refusal: ErrorBody) -> None:
    world = World()
    world.refusal_of = lambda job: refusal if job.product_steps else None
    await place(world, "k", 2)
    await world.play(5 * 3600)
    order = world.books.get(Order, "k")
    assert (order.status, order.reason, order.joined.status) == ("delivered", None, "failed")
    assert order.joined.reason.endswith("no")
