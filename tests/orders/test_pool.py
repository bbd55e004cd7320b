"""The pool's choices, against a ground control that admits whatever it is not told to refuse."""

import math
from datetime import UTC, datetime

import pytest
import shapely
from hypothesis import example, given
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.imaging.footprints import ground_of
from overfly.model.calls.principal import FIRST_OPERATOR, POOL, Principal, Quota
from overfly.model.future import spawn
from overfly.model.jobs.job import Job, Step
from overfly.model.policy import PoolPolicy
from overfly.orders.areas import Tile
from overfly.orders.cells import cells_under, shape_of
from overfly.orders.pool import Forecast, Pool
from overfly.orders.recipes import Terms, job_over

HERE = Tile(23.01, 90.02)
TERMS = Terms(start="now", min_sun_elevation_deg=None)


class Ground:
    def __init__(self, *, crowd: int = 3, reuse: float = 0, **terms: object) -> None:
        self.now_s, self.admits, self.orders = 0.0, True, 0
        self.cells: dict[str, tuple[Job, float]] = {}
        self.cancelled: list[str] = []
        self.own: Forecast | None = Forecast(2000)
        self.cell_s = self.merged_s = 2000.0
        """What the dry runs of an order's own captures, of a cell and of their merging say."""
        policy = PoolPolicy(repeats=2, reuse=reuse)
        self.pool = Pool(policy, datetime(2027, 1, 4, tzinfo=UTC), self, "ABCDE", {})
        for _ in range(crowd):
            assert self.order(**terms) == []

    async def submit(self, cell: Job) -> float | None:
        self.cells[cell.key] = cell, self.now_s + cell.not_before_s
        return self.cells[cell.key][1] if self.admits else None

    async def dry_run(self, job: Job, who: Principal) -> Forecast | None:
        if who == POOL or job.product_steps:
            return Forecast(self.merged_s if job.product_steps else self.cell_s)
        is_over = who.quota and sum(step.size_mb for step in job.steps) > 1000 * who.quota.capture_gb
        return Forecast(limit="capture_gb") if is_over else self.own

    def new_key(self) -> str:
        return f"cell-{len(self.cells)}"

    def discard(self, key: str) -> None:
        self.cancelled.append(key)

    def order(
        self, tile: Tile = HERE, customer: str | None = None, quota: Quota | None = None, **terms: object
    ) -> list[str]:
        """Return the cells that serve a new order."""
        self.orders += 1
        order = job_over([tile], "change", replace(TERMS, **{"key": str(self.orders)} | terms))
        who = Principal(customer, "analyst", quota) if customer else FIRST_OPERATOR
        job = spawn(self.pool.job_for(order, self.now_s, self.now_s, who)).result()
        return [step.job for step in job.product_steps]


@example(0.45, 0.45, 1, False)  # Just one cell.
@given(st.floats(-79.5, 79.5), st.floats(-180, 180), st.integers(1, 3), st.booleans())
def test_cells_cover_just_the_ordered_ground(lat: float, lon: float, count: int, is_outlined: bool) -> None:
    def wrapped(lon: float) -> float:
        return (lon + 180) % 360 - 180

    east = 0.18 / math.cos(math.radians(lat))
    corners = ((-0.08, -0.07), (0.08, -0.02), (0.01, 0.08))
    tiles = [
        Tile(lat, wrapped(x), (tuple((wrapped(x + a), lat + b) for a, b in corners),) * is_outlined)
        for x in (lon + east * column for column in range(count))
    ]
    outlines = cells_under(shape_of(job_over(tiles, "mosaic", TERMS)))
    parts = [ground_of(Step("", "", lat=it.lat, lon=it.lon, outline=ring)) for it, ring in outlines.items()]
    ordered = shapely.union_all([ground_of(tile) for tile in tiles])
    assert shapely.symmetric_difference(shapely.union_all(parts), ordered).area < 1e-6 * ordered.area
    assert len(outlines) <= 2 * (count + 2)


def test_the_cells_of_one_place_go_to_the_same_sites_and_another_place_gets_others() -> None:
    ground, beside, far = Ground(), Tile(HERE.lat + 0.3, HERE.lon), Tile(-10.01, 30.02)
    for _ in range(3):
        ground.order(far)
    here, there = {*ground.order(), *ground.order(beside)}, ground.order(far)
    assert len(here) > 4
    [ours], [theirs] = ({ground.cells[key][0].sites for key in keys} for keys in (here, there))
    assert len(ours) == len(theirs) == PoolPolicy().sites
    assert {*ours, *theirs} == set("ABCDE")


@pytest.mark.parametrize(("gap_s", "shares"), [(60, True), (3000, False)])
def test_a_crowd_gets_cells_only_if_more_orders_will_come_before_their_start(
    gap_s: float, shares: bool
) -> None:
    ground, dawn_s, cells = Ground(crowd=0, reuse=PoolPolicy().reuse), 30_000, []
    for number in range(8):
        ground.now_s = number * gap_s
        cells = ground.order(not_before_s=dawn_s - ground.now_s)
    assert bool(cells) == shares


def test_orders_that_do_not_overlap_have_their_own_captures() -> None:
    ground = Ground(crowd=0)
    assert not any(ground.order(Tile(0.09 + 0.18 * y, 0.09 + 0.18 * x)) for y in range(9) for x in range(9))


def test_an_order_that_is_asked_for_again_makes_no_crowd() -> None:
    Ground(crowd=10, key="the same")


def test_a_customer_is_no_crowd_for_itself() -> None:
    ground = Ground(crowd=10, customer="ada")
    assert ground.order(customer="bob")


def test_an_order_with_a_limit_on_cloud_never_shares() -> None:
    Ground(crowd=10, max_cloud_percent=20)


def test_an_order_whose_job_is_in_doubt_gets_the_same_cells_again() -> None:
    ground = Ground()
    cells = ground.order(key="a")
    ground.now_s = 3000
    assert (ground.order(key="a"), ground.cancelled) == (cells, [])


def test_a_cell_serves_no_order_that_starts_after_it() -> None:
    ground = Ground()
    first = ground.order()
    ground.now_s = 1500
    assert ground.order() == first != []
    assert ground.order() == ground.order() == first
    ground.now_s = 2800
    later = ground.order()
    assert later
    assert all(ground.cells[key][1] >= 2800 for key in later)


def test_a_cell_serves_no_order_on_other_terms_or_of_more_detail() -> None:
    ground = Ground()
    cells = set(ground.order())
    for terms in ({"tile_mb": 3100}, {"tile_mb": 500}, {"max_cloud_percent": 10}, {"baseline_s": 0}):
        assert cells.isdisjoint(ground.order(**terms))


def test_a_routine_crowd_holds_up_no_urgent_order() -> None:
    ground = Ground()
    assert ground.order()
    assert ground.order(priority="urgent") == []


def test_urgent_orders_share_urgent_cells() -> None:
    ground = Ground(priority="urgent")
    assert ground.order(priority="urgent") == ground.order(priority="urgent") == list(ground.cells)
    assert {cell.priority for cell, _ in ground.cells.values()} == {"urgent"}


def test_an_order_whose_cell_is_refused_has_its_own_captures() -> None:
    ground = Ground()
    ground.admits = False
    assert ground.order() == []
    refused, ground.admits = set(ground.cells), True
    assert refused.isdisjoint(cells := ground.order())
    assert cells


def test_a_cell_is_cancelled_with_its_last_order_and_serves_no_other_then() -> None:
    ground = Ground()
    cells = ground.order(key="a")
    ground.order(key="b")
    ground.pool.release("a")
    assert ground.cancelled == []
    ground.pool.release("b")
    assert ground.cancelled == cells
    assert set(cells).isdisjoint(ground.order())


@pytest.mark.parametrize(
    "own", [None, *(Forecast(limit=limit) for limit in ("jobs", "capture_gb", "fair_share", "paused"))]
)
def test_no_cell_is_booked_for_an_order_that_a_limit_may_keep_out(own: Forecast | None) -> None:
    ground = Ground()
    ground.own = own
    assert (ground.order(customer="ada"), ground.cells) == ([], {})


def test_an_order_over_a_fair_share_may_use_the_cells_that_others_have_booked() -> None:
    ground = Ground()
    cells = ground.order()
    ground.own = Forecast(limit="fair_share")
    assert ground.order(customer="ada") == cells != []


@pytest.mark.parametrize(("capture_gb", "cells"), [(11, 0), (12, 4)])
def test_an_order_shares_only_if_its_quota_has_room_for_its_cells_captures(
    capture_gb: int, cells: int
) -> None:
    ground = Ground()
    assert len(ground.order(customer="ada", quota=Quota(capture_gb=capture_gb))) == len(ground.cells) == cells


def test_no_cell_is_booked_that_would_come_over_a_hold_later_than_own_captures() -> None:
    ground = Ground()
    ground.cell_s += PoolPolicy().hold_s + 1
    assert (ground.order(), ground.cells) == ([], {})


def test_an_order_whose_merging_would_come_over_a_hold_later_has_its_own_captures() -> None:
    ground = Ground()
    ground.merged_s += PoolPolicy().hold_s + 1
    assert (ground.order(), ground.cancelled) == ([], list(ground.cells))


def test_an_order_that_has_no_plan_of_its_own_shares_cells_that_come_at_any_time() -> None:
    ground = Ground()
    ground.own, ground.cell_s, ground.merged_s = Forecast(), 9000, 9500
    assert ground.order()


def test_an_order_in_doubt_keeps_its_cells_whatever_a_dry_run_would_say_by_now() -> None:
    ground = Ground()
    cells = ground.order(key="a")
    ground.own, ground.merged_s = None, math.inf
    assert (ground.order(key="a"), ground.cancelled) == (cells, [])
