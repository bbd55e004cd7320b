"""Lists the opportunities over an area, by the planner's own search for overflights.

The orbits, the outages and the forecast come from the replicated records, so a search is no work for ground control. It
runs in a thread of the desk, a few hours of the sky at a time, and searches take turns at that.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from datetime import datetime, timedelta
from typing import NamedTuple, TypeVar

import numpy as np

from overfly.aio.bridge import awaited
from overfly.desk.quotes import mean_chance
from overfly.ground.estimation.outages import read_outages
from overfly.ground.fleet.version_records import read_outlook
from overfly.ground.sequencer.operators.forecasts import read_forecast
from overfly.model.errors import InputError, Unavailable
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, Step
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.model.operations.outage import PlannedOutage
from overfly.model.ports import Records
from overfly.orbits.sky import Sky
from overfly.orders.areas import Tile
from overfly.orders.opportunity import NamedOverflight, Opportunities, Opportunity
from overfly.orders.order import CLOUDY_PERCENT, OpportunityRequest
from overfly.planning.candidates.overflights import OVERFLIGHT_S, OverflightSearch
from overfly.resources.timelines import NEVER, Ints
from overfly.weather.forecast import Forecast

T = TypeVar("T")
_MOST_TILES, _MOST_CLOUD_TILES = 100, 5
"""So many tiles, evenly spread, stand for a larger area: in the search, and in the chance of cloud."""
_MOST_DAYS, _SATELLITE_DAYS = 14, 1440
"""A search covers so many days. In a large fleet that would take too long, so it covers fewer, but at least one."""
_TURN_S = 3 * 3600
"""How much mission time a search covers in one turn."""
_LONGEST_WINDOW_S = 1800
"""A satellite at 2,000 km takes 29 minutes from one horizon to the other."""
_ANGLE_WITHIN_S = 0.1


class Circumstances(NamedTuple):
    """What a search goes by, besides the fleet file."""

    now_s: float
    almanac: Almanac
    outages: Sequence[PlannedOutage] = ()
    forecast: CloudForecast | None = None


class Lookout:
    def __init__(self, fleet: Fleet, records: Records) -> None:
        self._fleet, self._records = fleet, records
        self._sky: tuple[int, Sky] | None = None
        """The latest almanac's stamp and its sky, which keeps the positions that it has computed."""
        self._turn, self._turn_of = asyncio.Lock(), defaultdict[str, asyncio.Lock](asyncio.Lock)

    async def search(
        self,
        tiles: Sequence[Tile],
        asked: OpportunityRequest,
        now: datetime,
        by: str,
        has_left: Callable[[], Awaitable[bool]],
    ) -> Opportunities:
        """Search for the token's holder `by`, who has one search under way at a time."""
        async with self._turn_of[by]:
            known = await awaited(self._read((now - self._fleet.epoch).total_seconds()))
            if self._sky is None or self._sky[0] != known.almanac.stamp:
                self._sky = known.almanac.stamp, Sky(known.almanac.roster(self._fleet), known.almanac)
            search = Search(self._fleet, self._sky[1], known, tiles, asked)
            while not search.is_done:
                async with self._turn:
                    if await has_left():
                        raise Unavailable("this request may have been given up; ask again")
                    await _to_the_end(search.go_on)
            return search.result

    async def _read(self, now_s: float) -> Circumstances:
        outlook, outages = await read_outlook(self._records, self._fleet), await read_outages(self._records)
        given = await read_forecast(self._records)
        return Circumstances(now_s, outlook.almanac, outages, given.forecast if given else None)


async def _to_the_end(work: Callable[[], None]) -> None:
    """Run `work` in a thread, and wait for it even if cancelled, since no two threads may share a sky."""
    running = asyncio.ensure_future(asyncio.to_thread(work))
    try:
        await asyncio.shield(running)
    finally:
        await asyncio.wait([running])


class Search:
    """One search for opportunities, without I/O."""

    def __init__(
        self, fleet: Fleet, sky: Sky, known: Circumstances, tiles: Sequence[Tile], asked: OpportunityRequest
    ) -> None:
        self._fleet, self._sky, self._known, self._limit = (
            known.almanac.roster(fleet),
            sky,
            known,
            asked.limit,
        )
        self._percent = CLOUDY_PERCENT if asked.max_cloud_percent is None else asked.max_cloud_percent
        self._tiles, self._steepest_deg = _spread(tiles, _MOST_TILES), asked.max_off_nadir_deg
        terms = {
            name: getattr(asked, name) for name in ("min_sun_elevation_deg", "max_off_nadir_deg", "window")
        }
        captures = [Step("", CAPTURE, lat=tile.lat, lon=tile.lon, **terms) for tile in self._tiles]
        self._searched_s, self._until_s = self._span_s(*captures[0].window_s(fleet.epoch))
        cameras = [self._fleet.capabilities[one.name].camera for one in self._fleet.satellites]
        capture_s = np.array([math.ceil(camera.capture_s) if camera else 0 for camera in cameras])
        self._flights = OverflightSearch(
            sky,
            captures,
            self._searched_s,
            np.zeros_like(capture_s),
            capture_s,
            fleet.settings.access_guard_s,
            overlap_s=_LONGEST_WINDOW_S,
        )
        self._forecast: Forecast | None = None
        self._found: list[Opportunity] = []
        self._done_with = 0
        """How many overflights have been listed or passed over."""

    def _span_s(self, opens_s: float, closes_s: float) -> tuple[int, int]:
        now_s = self._known.now_s
        if opens_s >= closes_s:
            raise InputError("window: must end after it begins; give the earlier time first")
        if closes_s <= now_s or opens_s >= now_s + MAX_NOT_BEFORE_S:
            raise InputError(
                f"window: must take in some of the next {MAX_NOT_BEFORE_S // 86_400} days, "
                f"and by this fleet's clock it is {self._date_of(round(now_s)).isoformat()}"
            )
        from_s = math.ceil(max(opens_s, now_s + self._fleet.settings.command_guard_s))
        days = min(_MOST_DAYS, max(1, _SATELLITE_DAYS // len(self._fleet.satellites)))
        return from_s, int(min(closes_s, from_s + days * 86_400, now_s + MAX_NOT_BEFORE_S))

    @property
    def is_done(self) -> bool:
        return len(self._found) >= self._limit or self._searched_s >= self._until_s

    @property
    def result(self) -> Opportunities:
        return Opportunities(tuple(self._found), self._date_of(self._until_s), self._percent)

    def go_on(self) -> None:
        """Search some hours further. An overflight near their end may go on, so it and all later ones wait."""
        self._searched_s = min(self._searched_s + _TURN_S, self._until_s)
        whole_by_s = self._searched_s - 2 * OVERFLIGHT_S if self._searched_s < self._until_s else math.inf
        flights = self._flights.overflights(self._searched_s)
        for satellite, starts_s, ends_s in zip(*(rows[self._done_with :] for rows in flights), strict=True):
            if len(self._found) >= self._limit or ends_s.max() > whole_by_s:
                break
            self._done_with += 1
            if self._is_on_duty(name := self._fleet.satellites[satellite].name, starts_s.min(), ends_s.max()):
                self._found.append(self._opportunity(name, starts_s, ends_s))

    def _is_on_duty(self, satellite: str, start_s: int, end_s: int) -> bool:
        own = (outage for outage in self._known.outages if outage.node == satellite)
        is_out = any(outage.from_s < end_s and start_s < outage.until_s for outage in own)
        return not is_out and satellite not in self._fleet.off_duty(start_s)

    def _opportunity(self, satellite: str, starts_s: Ints, ends_s: Ints) -> Opportunity:
        """`starts_s` and `ends_s` have each tile's access window."""
        seen = [
            (self._tiles[i], int(starts_s[i]), int(ends_s[i]))
            for i in np.flatnonzero(starts_s != NEVER).tolist()
        ]
        middle, from_s, to_s = seen[len(seen) // 2]

        def angle_deg(time_s: float) -> float:
            return self._sky.view(satellite, middle.lat, middle.lon, time_s).off_nadir_deg

        start, end = self._date_of(int(starts_s.min())), self._date_of(int(ends_s.max()))
        chances = list(self._cloudy_chances(_spread(seen, _MOST_CLOUD_TILES)))
        return Opportunity(
            NamedOverflight(satellite, start, end, self._steepest_deg).id,
            satellite,
            start,
            end,
            off_nadir_deg=round(_least(angle_deg, from_s, to_s), 1),
            steepest_deg=round(max(angle_deg(from_s), angle_deg(to_s)), 1),
            share_in_view=sum(tile.share for tile, *_ in seen) / sum(tile.share for tile in self._tiles),
            cloudy_chance=mean_chance(chances),
        )

    def _cloudy_chances(self, seen: Sequence[tuple[Tile, int, int]]) -> Iterator[float | None]:
        if self._forecast is None:
            self._forecast = Forecast(self._fleet)
            self._forecast.take(self._known.forecast)
        for tile, start_s, _ in seen:
            yield self._forecast.chance_cloudy(
                tile.lat, tile.lon, start_s, self._percent / 100, self._known.now_s
            )

    def _date_of(self, time_s: int) -> datetime:
        return self._fleet.epoch + timedelta(seconds=time_s)


def _spread(items: Sequence[T], most: int) -> list[T]:
    return [items[i] for i in np.linspace(0, len(items) - 1, min(most, len(items))).round().astype(int)]


def _least(angle_deg: Callable[[float], float], from_s: float, to_s: float) -> float:
    """Return the least of an angle that falls and then rises."""
    while to_s - from_s > _ANGLE_WITHIN_S:
        middle_s = (from_s + to_s) / 2
        is_rising = angle_deg(middle_s) < angle_deg(middle_s + _ANGLE_WITHIN_S / 10)
        from_s, to_s = (from_s, middle_s) if is_rising else (middle_s, to_s)
    return angle_deg(from_s)
