"""The search for opportunities, and the orders that name one."""

import asyncio
from datetime import timedelta
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import httpx
import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from overfly.desk.lookout import Circumstances, Lookout, Search
from overfly.model.errors import InputError, Unavailable
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.plan import Plan
from overfly.model.operations.outage import PlannedOutage
from overfly.orbits.sky import Sky
from overfly.orders.areas import Tile
from overfly.orders.opportunity import NamedOverflight, Opportunities, Opportunity
from overfly.orders.order import OpportunityRequest, Order
from overfly.orders.parts import cut_into_parts
from overfly.orders.recipes import Terms, job_over
from overfly.weather.grib import read_forecast_file
from tests.desk.test_clerk import played
from tests.desk.test_edits import ask
from tests.desk.world import World
from tests.fleets import kestrel, small
from tests.planning.bench import Bench
from tests.weather.files import write_grib

PORT, HOUR_S = Tile(38, 23.6), 3600
ID = "a-007@20270104T094107Z+95"


def search(
    fleet: Fleet, tiles: Any = (PORT,), known: Circumstances | None = None, **asked: Any
) -> Opportunities:
    known = known or Circumstances(0, Almanac())
    request = OpportunityRequest(**{"min_sun_elevation_deg": None} | asked)
    found = Search(fleet, Sky(fleet, known.almanac), known, tiles, request)
    while not found.is_done:
        found.go_on()
    return found.result


def span_s(fleet: Fleet, it: Opportunity) -> tuple[float, float]:
    return (it.start - fleet.epoch).total_seconds(), (it.end - fleet.epoch).total_seconds()


def test_every_overflight_is_listed_once_and_whole_with_its_angles() -> None:
    fleet, sky = small(), Sky(small())
    window = fleet.epoch, fleet.epoch + timedelta(hours=10)
    found = search(fleet, window=window, max_off_nadir_deg=40, limit=100).opportunities
    assert 10 < len(found) < 100 and [it.start for it in found] == sorted(it.start for it in found)

    def angle_deg(satellite: str, time_s: float) -> float:
        is_near = np.linalg.norm(sky.position_km(satellite, time_s) - ground_km) < 4000
        return sky.view(satellite, PORT.lat, PORT.lon, time_s).off_nadir_deg if is_near else 90

    lat, lon = np.radians(PORT[:2])
    ground_km = 6371 * np.array([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    for it in found:
        start_s, end_s = span_s(fleet, it)
        angles_deg = [angle_deg(it.satellite, time_s) for time_s in np.arange(start_s, end_s + 0.5, 0.5)]
        assert (it.off_nadir_deg, it.steepest_deg) == pytest.approx(
            (min(angles_deg), max(angles_deg)), abs=0.15
        )
        assert max(angles_deg) <= 40 and it.share_in_view == 1
        assert start_s < 60 or angle_deg(it.satellite, start_s - 10) > 40
        assert end_s > 10 * HOUR_S - 60 or angle_deg(it.satellite, end_s + 10) > 40
    for one in fleet.satellites:
        own = [span_s(fleet, it) for it in found if it.satellite == one.name]
        for time_s in range(120, 10 * HOUR_S - 120, 120):
            if angle_deg(one.name, time_s) < 37:
                assert sum(start_s <= time_s <= end_s for start_s, end_s in own) == 1


def test_the_planner_takes_each_named_opportunity_and_no_other() -> None:
    fleet, sky = small(), Sky(small())
    window = fleet.epoch + timedelta(hours=2), fleet.epoch + timedelta(days=1)
    for it in search(fleet, window=window, max_off_nadir_deg=45, limit=6).opportunities:
        terms = Terms(opportunity=it.id, min_sun_elevation_deg=None, deadline_s=12 * HOUR_S, tile_mb=500)
        plan = Bench().admit(job_over([PORT], "mosaic", terms))
        (capture,) = (task for task in plan.tasks if task.op == CAPTURE)
        start_s, end_s = span_s(fleet, it)
        assert capture.node == it.satellite and start_s <= capture.start_s < capture.end_s <= end_s
        assert (
            sky.view(it.satellite, PORT.lat, PORT.lon, capture.start_s).off_nadir_deg <= it.steepest_deg + 0.1
        )
    others = replace(terms, opportunity=it.id.replace(it.satellite, "nobody"))
    assert not isinstance(refusal := Bench().submit(job_over([PORT], "mosaic", others)), Plan)
    assert "nobody" in str(refusal)


def test_new_orbits_and_announced_outages_count() -> None:
    fleet = small()
    first, second, *others = search(fleet, known=Circumstances(HOUR_S, Almanac())).opportunities
    old = fleet.satellites[fleet.index[first.satellite]]
    moved = Almanac([FleetVersion.of(2, 0, 1000, [replace(old, epoch=old.epoch + timedelta(seconds=200))])])
    outage = PlannedOutage(second.satellite, span_s(fleet, second)[0], 1)
    now = search(fleet, known=Circumstances(HOUR_S, moved, [outage])).opportunities
    assert first not in now and second not in now and others[0] in now
    later = next(it for it in now if it.satellite == first.satellite)
    assert (later.end - first.end).total_seconds() == pytest.approx(200, abs=30)


def test_the_chance_of_cloud_follows_the_forecast(tmp_path: Path) -> None:
    fleet = replace(small(), weather=None)
    file = write_grib(tmp_path / "f", dict.fromkeys(range(0, 48, 3), (100, 100, 100, 100, 0, 0, 0, 0)))
    known = Circumstances(0, Almanac(), forecast=read_forecast_file(str(file), "", fleet.epoch, 0))
    west, east = (search(fleet, [Tile(-30, lon)], known).opportunities[0] for lon in (-90, 45))
    assert west.cloudy_chance > east.cloudy_chance + 0.2
    assert search(fleet).opportunities[0].cloudy_chance is None


def test_a_region_is_partly_in_view_and_the_polar_night_has_no_opportunity() -> None:
    tiles = [tile for cut in cut_into_parts([shapely.box(18, 35, 25, 40)]) for tile in cut.tiles]
    shares = [
        it.share_in_view for it in search(kestrel(), tiles, max_off_nadir_deg=30, limit=20).opportunities
    ]
    assert len(tiles) > 500 and 0 < min(shares) < 0.5 < max(shares) <= 1
    dark = search(small(), [Tile(78, 15)], min_sun_elevation_deg=10)
    assert not dark.opportunities and (dark.until - small().epoch).days == 14


@pytest.mark.parametrize(("from_days", "until_days"), [(-2, -1), (31, 32), (2, 1)])
def test_a_window_that_cannot_be_searched_is_refused(from_days: int, until_days: int) -> None:
    window = tuple(small().epoch + timedelta(days=days) for days in (from_days, until_days))
    with pytest.raises(InputError, match="window: must"):
        search(small(), window=window)


@pytest.mark.parametrize("text", ["", "a-007", "a@20271304T094107Z+95", "a@00010101T000000Z+1", f"{ID}_deg"])
def test_text_that_is_no_id_is_refused(text: str) -> None:
    with pytest.raises(InputError, match="copy an id"):
        job_over([PORT], "mosaic", Terms(opportunity=text))


@played
async def test_an_order_keeps_to_its_opportunity_and_a_standing_one_names_none() -> None:
    world, asked = (
        World(),
        {"key": "o", "recipe": "mosaic", "area": [0, 0, 1, 0.1], "opportunity": f"{ID}_20deg"},
    )
    window = "2027-01-05T00:00:00Z", "2027-01-06T00:00:00Z"
    for path, more in (
        ("/v1/standing-orders", {"schedule": "FREQ=DAILY"}),
        ("/v1/orders", {"window": window}),
    ):
        with pytest.raises(httpx.HTTPStatusError) as refusal:
            await ask(world, "POST", path, **asked, **more)
        assert refusal.value.response.json()["reason"].startswith("opportunity: ")
    await ask(world, "POST", "/v1/orders", **asked)
    await world.play(HOUR_S)
    captures = [step for job in world.admitted.values() for step in job.steps if step.op == CAPTURE]
    named = NamedOverflight.of(ID).window
    assert {(it.satellite, it.window, it.max_off_nadir_deg) for it in captures} == {("a-007", named, 20)}
    assert world.books.get(Order, "o").terms.window == named


def test_a_search_that_cannot_read_the_records_fails_alone() -> None:
    async def scenario() -> None:
        records = Mock(**{f"{call}.return_value": read for call in ("get", "get_many", "scan", "changed")})
        searching = Lookout(fleet, records).search([PORT], OpportunityRequest(), fleet.epoch, "", AsyncMock())
        request = asyncio.create_task(searching)
        await asyncio.sleep(0)
        read.fail(Unavailable("no majority"))  # The desk's reader of the records does this.
        with pytest.raises(Unavailable):
            await request

    fleet, read = small(), Future[None]()
    asyncio.run(scenario())
