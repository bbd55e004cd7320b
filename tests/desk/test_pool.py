"""Parts that crowd a place share tiles, through lost calls and desks that restart or are the clerk together."""

import math
from collections.abc import AsyncIterator
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from overfly.desk import desk_pool, progress
from overfly.desk.books import Duty, area_key
from overfly.desk.crowding import Crowding
from overfly.model import codec
from overfly.model.calls.principal import POOL, Principal
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import ErrorBody, Job, JobRecord, Quote
from overfly.model.policy import PoolPolicy
from overfly.orders.areas import Tile
from overfly.orders.order import Order
from overfly.orders.parts import Cut
from overfly.orders.recipes import Terms, job_over
from tests.desk.test_clerk import played
from tests.desk.world import World

CUTS = [Cut((Tile(0.01, 0.01),), (0, 0, 0.1, 0.2), 100)]


@pytest.fixture(autouse=True)
def pauses_of_one_tick(monkeypatch: pytest.MonkeyPatch) -> None:
    """The world's time is the turns of its loop. A real pause could last a day of it."""
    for pause in ("BEAT_WALL_S", "SILENT_WALL_S"):
        monkeypatch.setattr(desk_pool, pause, 0)


class MergingWorld(World):
    fleet = replace(World.fleet, pool=PoolPolicy(repeats=1, reuse=0))

    def __init__(self, seed: int = 0, faults: float = 0) -> None:
        self.discarded: set[str] = set()
        self.harmed: list[str] = []
        self.let_go: dict[str, bool] = {}
        """Each cell that a pool has set out to discard, and whether that came through. Strays go in another way."""
        super().__init__(seed, faults)

    @property
    def merging(self) -> list[Job]:
        return [job for job in self.admitted.values() if job.product_steps]

    def write(self, record: JobRecord) -> None:
        is_new = record.key not in self.latest
        super().write(
            replace(record, start_s=record.start_s + is_new * self.admitted[record.key].not_before_s)
        )

    async def quote(self, job: Job, who: Principal) -> Quote | ErrorBody:
        def dry_run() -> Quote | ErrorBody:
            return self.refusal_of(job) or Quote(self.now_s, math.inf, self.now_s, self.now_s + 3000, 0, ())

        return await self.call(dry_run)

    def readers_of(self, key: str) -> list[str]:
        return [
            job.key
            for job in self.merging
            if any(step.job == key for step in job.product_steps) and not self.latest[job.key].job.ended
        ]

    async def discard(self, key: str, who: Principal) -> None:
        def discard() -> None:
            self.discarded.add(key)
            self.harmed += self.readers_of(key)
            self.let_go[key] = True

        self.let_go.setdefault(key, False)
        await self.call(discard)

    async def delete_product(self, key: str, who: Principal) -> bool:
        def delete() -> bool:
            if not (readers := self.readers_of(key)):
                self.discarded.add(key)
            return not readers

        return bool(await self.call(delete))

    async def jobs_of(self, owner: str, since_s: float) -> AsyncIterator[JobRecord]:
        for record in await self.call(lambda: [change.job for change in self.latest.values()]):
            if record.owner == owner and record.submitted_s >= since_s:
                yield record

    async def place(self, key: str, owner: str, cuts: list[Cut] = CUTS, **terms: object) -> None:
        given = Terms(start="now", min_sun_elevation_deg=None, deadline_s=86_400, **terms)
        order = progress.new_order(key, owner, "mosaic", given, "", cuts, self.fleet.date_of(self.now_s))
        while not await self.books.swap((None, order), put={area_key(order): codec.encode(cuts)}):
            pass


@pytest.mark.parametrize("seed", range(12))
@played
async def test_each_part_has_one_job_and_no_cell_is_discarded_while_one_needs_it(seed: int) -> None:
    world = MergingWorld(seed, faults=0.03)
    full = ErrorBody("the lines are full", refused=True, may_pass=True)
    world.refusal_of = lambda _: full if world.draw.random() < world.faults * 3 else None
    for step in range(90):
        world.faults *= step < 50
        if step < 24:
            await world.place(f"order-{step}", ("ada", "bob")[step % 2])
        if world.faults and world.draw.random() < 0.1:
            world.restart(world.draw.choice("abc"))
        if step < 40 and world.draw.random() < 0.2:
            await world.books.change(Order, f"order-{world.draw.randrange(24)}", progress.cancelling)
        await world.play(300 if step < 24 else 1500)
    for number in range(6):  # Every burst may have met a refused cell, so these show that the pool goes on.
        await world.place(f"calm-{number}", ("ada", "bob")[number % 2])
    await world.play(30_000)
    orders = world.books.all(Order)
    assert {order.status for order in orders} <= {"delivered", "cancelled"}
    parts = {order.parts[0].job for order in orders}
    assert {it.job.owner for key, it in world.latest.items() if key not in parts} == {POOL.owner}
    assert world.merging and not world.harmed
    assert world.discarded >= world.latest.keys() - parts
    assert all(world.let_go.values())


@played
async def test_a_discard_that_is_lost_is_made_again() -> None:
    class Lossy(MergingWorld):
        async def discard(self, key: str, who: Principal) -> None:
            if key not in self.let_go:
                self.let_go[key] = False
                raise Unavailable
            await super().discard(key, who)

    world = Lossy()
    for key, owner in zip("abc", ("ada", "ada", "bob"), strict=True):
        await world.place(key, owner)
        await world.play(300)
    await world.play(30_000)
    assert world.let_go == dict.fromkeys(world.merging[0].source_keys, True)


@played
async def test_cells_go_with_their_last_part_and_an_order_can_have_its_own_captures() -> None:
    world = MergingWorld()
    for key, owner in (
        ("a", "ada"),
        ("b", "ada"),
        ("lone", "ada"),
        ("c", "bob"),
        ("d", "bob"),
        ("own", "bob"),
    ):
        await world.place(key, owner, own_captures=key == "own")
        await world.play(300)
    await world.play(30_000)
    assert [progress.order_key_of(job.key) for job in world.merging] == ["c", "d"]
    first, second = ({step.job for step in job.product_steps} for job in world.merging)
    assert first == second == world.discarded


@pytest.mark.parametrize(("tile_mb", "shares"), [(11, False), (12, True)])
@played
async def test_a_part_shares_only_if_cells_give_it_the_fewest_pixels(tile_mb: float, shares: bool) -> None:
    """At 10 m for 3,000 MB, a quarter of a tile of 11.5 MB has 4,096 pixels."""
    quarter = Tile(0.01, 0.01, (((0.01, 0.01), (0.103, 0.01), (0.103, 0.103), (0.01, 0.103)),))
    world = MergingWorld()
    for key, owner in zip("abc", ("ada", "ada", "bob"), strict=True):
        await world.place(key, owner, [replace(CUTS[0], tiles=(quarter,))], tile_mb=tile_mb)
        await world.play(300)
    await world.play(30_000)
    assert [order.status for order in world.books.all(Order)] == ["delivered"] * 3
    assert bool(world.merging) == shares


@played
async def test_the_cells_of_a_lost_clerk_go_once_no_part_reads_them() -> None:
    world = MergingWorld()
    for key, owner in zip("abc", ("ada", "ada", "bob"), strict=True):
        await world.place(key, owner)
        await world.play(300)
    while not world.merging:
        await world.play(10)
    for site in "abc":
        world.restart(site)
    assert not world.discarded
    await world.play(30_000)
    assert world.discarded == {step.job for job in world.merging for step in job.product_steps}
    duty = world.books.get(Duty)
    assert duty and duty.cells_since_s > max(it.job.submitted_s for it in world.latest.values())


async def crowded() -> MergingWorld:
    world = MergingWorld()
    for key in "ab":
        await world.place(key, "ada")
        await world.play(300)
    return world


@played
async def test_no_cell_is_booked_for_an_analyst_over_quota() -> None:
    world, over = await crowded(), ErrorBody("over quota", refused=True, may_pass=True, limit="jobs")
    world.refusal_of = lambda job: over if job.key.startswith("over") else None
    await world.place("over", "bob")
    await world.play(7200)
    assert world.books.get(Order, "over").parts[0].reason == "over quota"
    assert POOL.owner not in {it.job.owner for it in world.latest.values()}


@played
async def test_parts_that_are_tried_together_book_no_cells_for_the_same_room_in_a_quota() -> None:
    world, over = await crowded(), ErrorBody("over quota", refused=True, may_pass=True, limit="jobs")
    world.refusal_of = lambda job: over if job.key.startswith("wide") and world.merging else None
    cuts = [Cut((Tile(0.01, lon),), (lon, 0, lon + 0.1, 0.2), 100) for lon in (-0.53, 0.01, 0.55)]
    await world.place("wide", "bob", cuts)
    await world.play(900)
    [merging] = world.merging
    assert {key for key, it in world.latest.items() if it.job.owner == POOL.owner} == {*merging.source_keys}


@pytest.mark.parametrize(
    ("who", "tile", "later_s", "is_held"),
    [
        ("bob", CUTS[0].tiles[0], 0, True),
        ("ada", CUTS[0].tiles[0], 0, False),
        ("bob", Tile(5, 5), 0, False),
        ("bob", CUTS[0].tiles[0], 20_000, False),
    ],
)
@played
async def test_a_dry_run_counts_the_hold_only_where_others_crowd_its_place_and_time(
    who: str, tile: Tile, later_s: float, is_held: bool
) -> None:
    world = await crowded()
    fleet, orders = world.fleet, world.books.all(Order)
    crowding = Crowding(
        fleet.pool, fleet.epoch, orders, Principal(who, "analyst"), fleet.date_of(world.now_s)
    )
    job = job_over([tile], "mosaic", orders[0].terms)
    assert crowding.hold_s(job, world.now_s + later_s) == is_held * fleet.pool.hold_s


@pytest.mark.parametrize(("left_s", "status"), [(40_000, "delivered"), (-1, "failed")])
@played
async def test_a_part_whose_cell_has_failed_gets_its_own_captures_while_it_has_time(
    left_s: float, status: str
) -> None:
    world = await crowded()
    await world.place("c", "bob")
    while not world.merging:
        await world.play(10)
    record, due_s = world.latest[world.merging[0].key].job, world.now_s + left_s
    world.write(replace(record, status="failed", reason="its input 'cell-1' was cancelled", due_s=due_s))
    await world.play(30_000)
    order = world.books.get(Order, "c")
    job = world.admitted[order.parts[0].job]
    assert (order.status, bool(job.product_steps)) == (status, left_s < 0)
    assert left_s < 0 or world.latest[job.key].job.start_s + job.deadline_s == pytest.approx(due_s, abs=600)
    assert world.discarded == {*world.merging[0].source_keys}


@played
async def test_a_part_whose_cell_fails_after_the_longest_wait_gets_its_own_captures() -> None:
    world = await crowded()
    await world.place("c", "bob")
    while not world.merging:
        await world.play(10)
    await world.books.change(Order, "c", lambda it: replace(it, waits_until=world.fleet.date_of(world.now_s)))
    record, due_s = world.latest[world.merging[0].key].job, world.now_s + 40_000
    world.write(replace(record, status="failed", reason="its input 'cell-1' was cancelled", due_s=due_s))
    await world.play(30_000)
    assert world.books.get(Order, "c").status == "delivered"


EPOCH = datetime(2030, 1, 1, tzinfo=UTC)
WINDOW = EPOCH + timedelta(days=3), EPOCH + timedelta(days=4)
OPENS_S, DEADLINE_S = 3 * 86_400, 21_600


def later_order_without_its_cell() -> Order:
    terms = Terms(window=WINDOW, deadline_s=DEADLINE_S)
    order = progress.new_order("later", "bob", "mosaic", terms, "", CUTS, EPOCH)
    record = JobRecord(order.parts[0].job, "failed", "", "routine", OPENS_S, OPENS_S + DEADLINE_S, 0)
    record = replace(record, owner="bob", reason="its input 'cell-1' was cancelled")
    return progress.with_jobs(order, [record], EPOCH, EPOCH)


@pytest.mark.parametrize("now_s", [600, OPENS_S - 1, OPENS_S + 3600])
def test_a_part_whose_cell_has_failed_keeps_its_start_with_its_deadline(now_s: int) -> None:
    order = later_order_without_its_cell()
    terms = progress.terms_of(order, order.parts[0], EPOCH + timedelta(seconds=now_s))
    start_s = now_s + terms.not_before_s
    assert (terms.start, terms.own_captures) == ("now", True)
    assert (start_s, start_s + terms.deadline_s) == (max(now_s, OPENS_S), OPENS_S + DEADLINE_S)


def test_the_pieces_of_a_part_whose_cell_has_failed_keep_its_deadline() -> None:
    order, _ = progress.with_smaller_parts(later_order_without_its_cell(), CUTS, {0: CUTS * 3})
    assert [part.due for part in order.parts] == [WINDOW[0] + timedelta(seconds=DEADLINE_S)] * 3
