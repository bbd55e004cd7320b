"""A standing `change` keeps its baseline, and the desk works out what is new from its products."""

import json
import random
from datetime import timedelta
from pathlib import Path

import httpx
import msgspec
import pytest
import rasterio

from overfly.desk.series import MOST_PERIODS, has_all_before, parts_before, with_series
from overfly.imaging.change_bands import Quality
from overfly.imaging.new_change import LOOKS_TAG, REMOVED_TAG
from overfly.model import codec
from overfly.model.calls.principal import Principal
from overfly.orders.baselines import tiles_in
from overfly.orders.order import Order, StandingOrder
from overfly.orders.recipes import Terms
from overfly.runtime.etcd.state import encode_commit
from tests.desk.test_clerk import HOUR_S, NO_ROOM, add_webhooks, periods, place, place_standing, played
from tests.desk.test_edits import WATCH, ask
from tests.desk.world import EPOCH, World
from tests.imaging.test_change import all_over, fleet_with, marks, opened, product_of
from tests.imaging.test_change_since import history_of
from tests.imaging.test_imagery import CLOUD, DAY_S, FELLED, FOREST

AREA = [10, 1, 10.1, 1.1]


async def watching(every_h: int = 24, count: int = 4) -> World:
    world, schedule = World(), f"FREQ=HOURLY;INTERVAL={every_h};COUNT={count}"
    order = {"key": "watch", "recipe": "change", "area": AREA, "schedule": schedule}
    await ask(world, "POST", "/v1/standing-orders", **order, starts=EPOCH.isoformat())
    return world


def deliver(world: World, folder: Path, *days: tuple[int, ...]) -> None:
    """Make each period's product, of ground that was forest before, and then has a colour for each day."""
    scenes = {f"on_2027_01_0{4 + day}": all_over(colour) for day, colour in enumerate(days)}
    fleet = fleet_with(folder, on_2026_06_01=all_over(FOREST), **scenes)
    for day, (key, job) in enumerate(it for it in world.admitted.items() if it[0].startswith("watch")):
        world.products[key] = product_of(fleet, job, (day + 0.5) * DAY_S, random.Random(day))


async def new_in(world: World, period: Order) -> tuple[str, list[str], list[str]]:
    """Return what is new over all of a period's ground, the products that gave its last looks, and those now gone."""
    data = (await ask(world, "GET", f"/v1/orders/{period.key}/parts/1/new")).content
    result, names = opened(data), {(0, 0): "no data", (1, 0): "no change", (1, 1): "marked"}
    with rasterio.MemoryFile(data) as memory, memory.open() as file:
        looks, removed = (json.loads(file.tags()[tag]) for tag in (LOOKS_TAG, REMOVED_TAG))
        assert file.read(6).max() == len(looks)
    return names.get((result.has_data.mean(), marks(result).mean()), "mixed"), looks, removed


@played
async def test_a_felling_stays_in_every_product_and_is_new_at_the_first_clear_look(tmp_path: Path) -> None:
    world = await watching(4)
    await world.play(16 * HOUR_S)
    deliver(world, tmp_path, FOREST, CLOUD, FELLED, FELLED)
    first, _, third, _ = world.admitted
    assert [marks(opened(it)).mean() for it in world.products.values()] == [0, 0, 1, 1]
    assert [await new_in(world, it) for it in periods(world)] == [
        ("no change", [], []),
        ("no data", [], []),
        ("marked", [first], []),
        ("no change", [third], []),
    ]
    del world.products[third]
    assert await new_in(world, periods(world)[3]) == ("no data", [], [third])
    with pytest.raises(httpx.HTTPStatusError, match="410"):
        await new_in(world, periods(world)[2])


@pytest.mark.parametrize(
    ("edit", "series", "is_new"),
    [
        ({"priority": "urgent"}, 1, False),
        ({"area": AREA}, 1, False),
        ({"area": [10, 1, 10.09, 1.1]}, 2, False),
        ({"resolution_m": 30}, 2, False),
        ({"baseline_s": -DAY_S}, 2, True),
    ],
)
@played
async def test_an_edit_of_the_pixels_or_the_baseline_begins_a_new_series(
    tmp_path: Path, edit: dict[str, object], series: int, is_new: bool
) -> None:
    world = await watching(4, 2)
    await world.play(2 * HOUR_S)
    assert (await ask(world, "PATCH", WATCH, **edit)).json()["series"] == series
    await world.play(6 * HOUR_S)
    assert [it.series for it in periods(world)] == [1, series]
    baselines = [(job.steps[0].baseline_s, job.steps[0].before_baseline) for job in world.admitted.values()]
    assert baselines == [(0, True), (-DAY_S, False) if is_new else (0, True)]
    deliver(world, tmp_path, FELLED)
    assert (await new_in(world, periods(world)[1]))[0] == ("marked" if is_new else "no change")


def polygon(*ring: tuple[float, float]) -> dict[str, object]:
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}


WITHOUT_A_CORNER = (10, 1), (10.1, 1), (10.1, 1.1), (10.07, 1.1), (10.07, 1.03), (10, 1.03)


@pytest.mark.parametrize(
    ("area", "between"),
    [
        (AREA, polygon(*WITHOUT_A_CORNER)),
        (
            polygon(*WITHOUT_A_CORNER),
            polygon(*((round(20.1 - lon, 2), lat) for lon, lat in WITHOUT_A_CORNER)),
        ),
    ],
    ids=["a corner", "its mirror image"],
)
@played
async def test_ground_that_is_cut_out_and_put_back_keeps_its_last_look(
    tmp_path: Path, area: object, between: object
) -> None:
    world, schedule = World(), "FREQ=HOURLY;INTERVAL=4;COUNT=3"
    order = {"key": "watch", "recipe": "change", "area": area, "schedule": schedule}
    await ask(world, "POST", "/v1/standing-orders", **order, starts=EPOCH.isoformat())
    await world.play(2 * HOUR_S)
    for edited in (between, area):
        await ask(world, "PATCH", WATCH, area=edited)
        await world.play(4 * HOUR_S)
    await world.play(2 * HOUR_S)
    assert len({part.bbox for period in periods(world) for part in period.parts}) == 1
    deliver(world, tmp_path, FELLED)
    (first, second, third), last = world.admitted, periods(world)[2]
    new = opened((await ask(world, "GET", f"/v1/orders/{last.key}/parts/1/new")).content)
    whole = opened(world.products[third])
    assert (await new_in(world, last))[1] == [second, first]
    assert (new.has_data == marks(whole)).all() and new.has_data.any() and not marks(new).any()


@played
async def test_only_the_latest_periods_are_looked_back_to() -> None:
    world = await watching(4, 1)
    await world.play(4 * HOUR_S)
    [first] = periods(world)
    *earlier, last = (
        msgspec.structs.replace(first, key=f"watch-{n}", created=EPOCH + timedelta(days=n))
        for n in range(100)
    )
    found = parts_before(last, 0, [*earlier, last], last.created)
    assert MOST_PERIODS == 64 and [period for period, _ in found] == earlier[:-65:-1]
    assert [has_all_before(last, 0, [*earlier[-n:], last], last.created) for n in (64, 65)] == [True, False]


@pytest.mark.parametrize("limit", ["overfly.desk.series.MOST_PERIODS", "overfly.desk.series._KEPT_PERIODS"])
@played
async def test_a_felling_is_not_new_again_once_its_period_is_too_far_back_or_forgotten(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, limit: str
) -> None:
    monkeypatch.setattr(limit, 1 if "MOST" in limit else 2)
    monkeypatch.setattr("overfly.desk.clerk.KEPT_ORDERS", 1000 if "MOST" in limit else 1)
    world = await watching(4, 9)
    await world.play(11 * HOUR_S)
    deliver(world, tmp_path, FELLED, CLOUD, FELLED)
    await place(world, "other", 1)
    await world.play(HOUR_S / 2)
    assert len(periods(world)) == (3 if "MOST" in limit else 2)
    new = opened((await ask(world, "GET", f"/v1/orders/{periods(world)[-1].key}/parts/1/new")).content)
    assert new.quality is not None and not new.has_data.any() and (new.quality == Quality.NO_LAST_LOOK).all()


@played
async def test_to_note_a_gap_before_a_period_is_no_news() -> None:
    world = await watching(4, 1)
    await add_webhooks(world, "ada/hook")
    await world.play(4 * HOUR_S)
    [period], heard = periods(world), set(world.posts)
    await world.books.change(Order, period.key, lambda it: msgspec.structs.replace(it, follows_gap=True))
    await world.play(HOUR_S)
    assert heard and set(world.posts) == heard


@played
async def test_the_latest_products_are_looked_back_to_however_many_other_orders_end(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.desk.clerk.KEPT_ORDERS", 2)
    world = await watching(15, 3)
    for number in range(6):
        await world.play(3 * HOUR_S)
        await place(world, f"other-{number}", 1)
    deliver(world, tmp_path, FELLED)
    assert world.books.get(Order, "other-0") is None
    assert [(await new_in(world, it))[0] for it in periods(world)] == ["marked", "no change"]


@played
async def test_nothing_is_called_new_without_the_products_to_tell(tmp_path: Path) -> None:
    async def code(key: str, number: int = 1) -> int:
        with pytest.raises(httpx.HTTPStatusError) as error:
            await ask(world, "GET", f"/v1/orders/{key}/parts/{number}/new")
        return error.value.response.status_code

    def as_under_way(order: Order) -> Order:
        return msgspec.structs.replace(
            order, parts=(msgspec.structs.replace(order.parts[0], status="downlinking"),)
        )

    world = await watching(4, 2)
    await place(world, "port", 1)
    await world.play(8 * HOUR_S)
    deliver(world, tmp_path, FELLED)
    first, second = periods(world)
    assert [await code("port"), await code(second.key, 2), await code(second.key, 0)] == [409, 404, 422]
    world.products[first.parts[0].job] = b"II*\0 and no more"
    assert await code(second.key) == 409
    del world.products[first.parts[0].job]
    world.stop(*"abc")
    await world.books.change(Order, first.key, as_under_way)
    assert await code(second.key) == 409


@played
async def test_a_period_that_is_overtaken_after_an_edit_counts_from_its_capture(tmp_path: Path) -> None:
    world = await watching(24)
    for_now = msgspec.structs.replace(NO_ROOM, may_pass=True)
    world.refusal_of = lambda job: for_now if "T000000Z" in job.key and world.now_s < 6 * HOUR_S else None
    await world.play(HOUR_S)
    await ask(world, "PATCH", WATCH, schedule="FREQ=HOURLY;INTERVAL=4;COUNT=3")
    await world.play(11 * HOUR_S)
    deliver(world, tmp_path, FOREST, FELLED, FELLED)
    second, first, _ = world.admitted
    assert [await new_in(world, it) for it in periods(world)] == [
        ("marked", [second], []),
        ("no change", [], []),
        ("no change", [first], []),
    ]


@played
async def test_an_observer_gets_no_pixels_of_what_is_new(tmp_path: Path) -> None:
    world = await watching(4, 1)
    await world.play(4 * HOUR_S)
    deliver(world, tmp_path, FELLED)
    world.holders[0] = Principal("olga", "observer")
    with pytest.raises(httpx.HTTPStatusError, match="403"):
        await new_in(world, periods(world)[0])


@pytest.mark.parametrize(
    ("looks", "baseline"), [([], (0, True)), ([[0, 0, -900.0], [0, 0, -70.0]], (-70, False))]
)
@played
async def test_a_standing_order_that_was_stored_with_earlier_looks_goes_on_from_one_baseline(
    looks: list[list[float]], baseline: tuple[float, bool]
) -> None:
    world = World()
    world.stop(*"abc")
    await place_standing(world, "FREQ=HOURLY;INTERVAL=4;COUNT=2", "change")
    *stamp, stored = codec.to_builtins(world.books.get(StandingOrder, "watch"))
    del stored["series"], stored["terms"]["before_baseline"]
    stored["terms"] |= {"earlier": looks, "sights": []}
    world.state.apply(
        encode_commit({}, {"desk/books/standing/watch": codec.encode_bare([*stamp, stored])}, [])
    )
    world.restart("a")
    await world.play(8 * HOUR_S)
    assert [(it.steps[0].baseline_s, it.steps[0].before_baseline) for it in world.admitted.values()] == [
        baseline
    ] * 2


@played
async def test_the_parts_of_an_order_since_a_product_have_its_tiles_times_or_are_refused() -> None:
    def baselines_s(key: str) -> list[list[float | None]]:
        jobs = (job for job in world.admitted.values() if job.key.startswith(key))
        return [[step.baseline_s for step in job.steps if step.op == "capture"] for job in jobs]

    world, area, border = World(), [10, 1, 10.3, 1.1], [10.1, 1, 10.2, 1.05]
    await ask(world, "POST", "/v1/orders", key="first", recipe="mosaic", area=area)
    await world.play(HOUR_S)
    terms = Terms().since(tiles_in(history_of(*world.admitted.values(), 10, -90_000)))
    since = msgspec.to_builtins({"baseline_s": terms.baseline_s, "baseline_tiles": terms.baseline_tiles})
    unordered = since | {"baseline_tiles": [[*it[:2], 0] for it in since["baseline_tiles"]]}
    with pytest.raises(httpx.HTTPStatusError, match="422") as refusal:
        await ask(world, "POST", "/v1/orders", key="once", recipe="change", area=border, **unordered)
    assert "90,010 s apart" in refusal.value.response.text
    await ask(world, "POST", "/v1/orders", key="once", recipe="change", area=area, **since)
    watch = {"key": "watch", "recipe": "change", "area": area, "schedule": "FREQ=HOURLY;INTERVAL=4;COUNT=3"}
    await ask(world, "POST", "/v1/standing-orders", **watch, **since)
    await world.play(HOUR_S)
    with pytest.raises(httpx.HTTPStatusError, match="422"):
        await ask(world, "PATCH", WATCH, area=border, **unordered)
    assert (await ask(world, "PATCH", WATCH, priority="urgent")).json()["series"] == 1
    await world.play(4 * HOUR_S)
    assert (await ask(world, "PATCH", WATCH, baseline_s=10)).json()["series"] == 2
    await world.play(4 * HOUR_S)
    assert (baselines_s("once"), baselines_s("watch")) == (
        [[10, -90_000]],
        [[10, -90_000], [10, -90_000], [10, 10]],
    )


@pytest.mark.parametrize(
    ("old", "is_new"),
    [((900, None), False), ((880, 100), False), ((400, None), True), ((400, 150), True)],
    ids=["of-0.4.0", "of-another-fleet-file", "coarser-of-0.4.0", "coarser"],
)
@played
async def test_only_another_resolution_starts_a_new_series(
    old: tuple[float, float | None], is_new: bool
) -> None:
    [standing] = (await watching()).books.all(StandingOrder)
    before, after = (
        msgspec.structs.replace(standing, terms=Terms(tile_mb=tile_mb, pixel_m=pixel_m))
        for tile_mb, pixel_m in (old, (900, 100))
    )
    assert with_series(before, after, has_other_area=False).series == standing.series + is_new
