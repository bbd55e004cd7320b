"""Each product is listed in its own collection, and an error in one costs the catalogue nothing else."""

import asyncio
import random
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from overfly.desk.catalogue.index import Search
from overfly.desk.catalogue.keeper import OTHER, CatalogueKeeper
from overfly.ground.network.tickets import always_waiting
from overfly.model.errors import Unavailable
from overfly.model.jobs.captures import Capture
from overfly.model.jobs.history import PlacedStep
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.job_format import job_for_any_fleet
from overfly.orders.areas import Tile
from overfly.orders.recipes import Terms, job_over
from tests.desk.test_clerk import played
from tests.desk.test_index import drawn
from tests.desk.world import World
from tests.simulation.reading import reader

TWO_POINTS = ((3.96, 52),) * 3, ((4.02, 52.02),) * 3


@pytest.mark.parametrize(
    ("flaw", "found"),
    [
        ("outline", {"odd", "plain"}),
        ("item", {"odd", "plain"}),
        ("history", {"plain"}),
        ("no history", {"odd", "plain"}),
        ("no history, and unread", {"odd", "plain"}),
    ],
)
@played
async def test_one_odd_product_stops_no_search(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, flaw: str, found: set[str]
) -> None:
    async def item(key: str) -> dict[str, Any] | None:
        if (key, flaw) == ("odd", "no history, and unread"):
            raise Unavailable
        items = {"item": {"geometry": None}, "no history": drawn(random.Random(0), key).item}
        return items.get(flaw) if key == "odd" else None

    async def history(key: str) -> Any:
        if key == "odd" and flaw.startswith("no history"):  # So it is after an accepted loss.
            return None
        return await World.history(world, "unknown" if (key, flaw) == ("odd", "history") else key)

    monkeypatch.setattr("overfly.desk.catalogue.keeper.STUCK_WALL_S", None)
    world, bugs = World(), list[Exception]()
    world.item, world.history = item, history
    for key, outline in (("odd", TWO_POINTS if flaw == "outline" else ()), ("plain", ())):
        job = job_over([Tile(52, 4, outline)], "mosaic", Terms(key=key))
        record = await world.submit(job, world.holders[0], always_waiting)
        world.write(replace(record, status="delivered", delivery=Delivery("mosaic", {}, "", 1)))
    desk = world.desk("a", world.books)
    desk.tokens.derived_key = str.encode
    keeper = CatalogueKeeper(desk, tmp_path / "index", bugs.append)
    tasks = [asyncio.create_task(work) for work in (keeper.search(Search(), 10), keeper.follow())]
    [first], _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    assert {it["id"] for it in first.result()} == found
    assert len(bugs) == (flaw in ("item", "history"))


@pytest.mark.parametrize(
    ("recipes", "has_expired", "collection"),
    [
        (("change", "change"), False, "change"),
        (("change", "change"), True, "change"),
        (("mosaic", "mosaic"), False, "mosaic"),
        (("mosaic", "change"), False, OTHER),
    ],
)
@played
async def test_a_joined_picture_is_in_the_collection_of_its_parts(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    recipes: tuple[str, str],
    has_expired: bool,
    collection: str,
) -> None:
    async def item(key: str) -> dict[str, Any]:
        bands = [{"name": name} for name in ("red", "green", "blue", "vegetation change")]
        return drawn(random.Random(0), key).item | {"assets": {"product": {"bands": bands}}}

    async def history(key: str) -> Any:
        whole = await World.history(world, key)
        return whole.thinned() if has_expired and key == "a" else whole

    monkeypatch.setattr("overfly.desk.catalogue.keeper.STUCK_WALL_S", None)
    world, bugs = World(), list[Exception]()
    world.item, world.history = item, history
    parts = [
        job_over([Tile(52, 4)], recipe, Terms(key=key)) for key, recipe in zip("ab", recipes, strict=True)
    ]
    for job in (*parts, job_for_any_fleet(reader("a", "b"))):
        record = await world.submit(job, world.holders[0], always_waiting)
        world.write(replace(record, status="delivered", delivery=Delivery("mosaic", {}, "", 1)))
    desk = world.desk("a", world.books)
    desk.tokens.derived_key = str.encode
    keeper = CatalogueKeeper(desk, tmp_path / "index", bugs.append)
    tasks = [asyncio.create_task(work) for work in (keeper.search(Search(), 10), keeper.follow())]
    [first], _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    assert ({it["id"]: it["collection"] for it in first.result()}["joined"], bugs) == (collection, [])


@pytest.mark.parametrize("captures", [(Capture(52, 4, 7200.5),), ()], ids=["listed", "before format 11"])
@played
async def test_the_sketch_of_a_product_of_products_has_their_place_and_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, captures: tuple[Capture, ...]
) -> None:
    async def item(key: str) -> dict[str, Any]:
        raise Unavailable

    async def history(key: str) -> Any:
        whole, planned = (
            await World.history(world, key),
            PlacedStep("cap0", 0, "capture", "a", 7200, 7201, 1, None),
        )
        return replace(whole, tasks=(planned,) if key == "a" and not captures else ())

    monkeypatch.setattr("overfly.desk.catalogue.keeper.STUCK_WALL_S", None)
    world, bugs = World(), list[Exception]()
    world.item, world.history = item, history
    for job in (job_over([Tile(52, 4)], "mosaic", Terms(key="a")), job_for_any_fleet(reader("a"))):
        record = await world.submit(job, world.holders[0], always_waiting)
        world.write(
            replace(record, status="delivered", delivery=Delivery("all", {}, "", 1, captures=captures))
        )
    desk = world.desk("a", world.books)
    desk.tokens.derived_key = str.encode
    keeper = CatalogueKeeper(desk, tmp_path / "index", bugs.append)
    tasks = [asyncio.create_task(work) for work in (keeper.search(Search(), 10), keeper.follow())]
    [first], _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    [found] = (it for it in first.result() if it["id"] == "joined")
    assert found["bbox"] == pytest.approx([3.85, 51.91, 4.15, 52.09], abs=0.01) and not bugs
    assert [found["properties"][f"{it}_datetime"][11:] for it in ("start", "end")] == [
        "02:00:00Z",
        "02:00:01Z",
    ]
