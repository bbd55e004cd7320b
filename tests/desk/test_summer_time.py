"""A standing order keeps the hour and the time zone in which its start was written."""

import asyncio
import json
from contextlib import suppress
from datetime import datetime
from typing import Any
from zoneinfo import ZoneInfo

import httpx
import pytest
import pytz
from dateutil import tz

from overfly.client import Client, InputError
from overfly.model.codec import decode_json
from overfly.orders.order import StandingOrder
from tests.desk.test_clerk import played
from tests.desk.test_edits import ask
from tests.desk.world import World


def first_opening(monkeypatch: pytest.MonkeyPatch, schedule: str, starts: datetime) -> datetime:
    """Hand the order desk the request that the client makes."""

    def site(_: object, request: httpx.Request) -> httpx.Response:
        sent.update(json.loads(request.content))
        return httpx.Response(422, json={"reason": "this site takes nothing"})

    async def place() -> httpx.Response:
        return await ask(World(), "POST", "/v1/standing-orders", **sent)

    sent: dict[str, Any] = {}
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", site)
    with Client(["http://127.0.0.1:1"], "secret") as client, suppress(InputError):
        client.place_standing_order("mosaic", (10, 1, 10.1, 1.1), schedule, starts=starts)
    return decode_json(asyncio.run(place()).content, StandingOrder).next.opens


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_start_in_winter_keeps_its_hour_in_summer(
    monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    nine, zone = datetime.fromisoformat("2027-01-15T09:00"), "Europe/Athens"
    starts = pytz.timezone(zone).localize(nine) if is_triggered else nine.replace(tzinfo=ZoneInfo(zone))
    opens = first_opening(monkeypatch, "FREQ=MONTHLY;BYMONTH=4", starts).astimezone(ZoneInfo(zone))
    assert (opens.month, opens.day) == (4, 15)
    assert opens.hour == 9


@pytest.mark.parametrize("is_triggered", [True, False])
def test_later_periods_open_at_the_hour_that_was_written(
    monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    """On 28 March, the clocks of Athens go from three to four."""
    zone = ZoneInfo("Europe/Athens")
    starts = datetime(2027, 3, 28 if is_triggered else 27, 3, 30, tzinfo=zone)
    opens = first_opening(monkeypatch, "FREQ=WEEKLY;BYDAY=TU", starts).astimezone(zone)
    assert (opens.month, opens.day) == (3, 30)
    assert (opens.hour, opens.minute) == (3, 30)


def test_a_zone_without_a_name_is_refused() -> None:
    starts = datetime(2027, 1, 15, 9, tzinfo=tz.tzstr("EET-2EEST"))
    with Client(["http://127.0.0.1:1"], "secret") as client, pytest.raises(InputError, match="give `zone`"):
        client.place_standing_order("mosaic", (10, 1, 10.1, 1.1), "FREQ=DAILY", starts=starts)


@played
async def test_the_skipped_hour_outlasts_the_records_an_edit_and_a_period() -> None:
    async def next_opening(method: str, path: str = "/a", **fields: object) -> str:
        answer = await ask(world, method, f"/v1/standing-orders{path}", **fields)
        return f"{decode_json(answer.content, StandingOrder).next.opens.astimezone(ZoneInfo(zone)):%d %H:%M}"

    world, zone = World(), "Europe/Athens"
    order = {"key": "a", "recipe": "mosaic", "area": [10, 1, 10.1, 1.1], "zone": zone}
    timing = {"schedule": "FREQ=DAILY", "starts": "2026-03-29T03:30:00+02:00"}
    await next_opening("POST", "", **order, **timing)
    await world.play(3 * 3600)
    assert await next_opening("GET") == "05 03:30"
    assert await next_opening("PATCH", schedule="FREQ=WEEKLY") == "10 03:30"
