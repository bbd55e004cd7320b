"""The order desk is told a start's instant, and neither the hour that was written nor the name of a `pytz` zone."""

import asyncio
import json
from contextlib import suppress
from datetime import datetime
from typing import Any
from zoneinfo import ZoneInfo

import httpx
import pytest
import pytz

from overfly.client import Client, InputError
from overfly.model.codec import decode_json
from overfly.orders.order import StandingOrder
from tests.desk.test_edits import ask
from tests.desk.world import World
from tests.known_issues.marks import known_issue_with_control, promised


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


@known_issue_with_control("a `pytz` zone is taken for a fixed offset")
def test_a_start_in_winter_keeps_its_hour_in_summer(
    monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    nine, zone = datetime.fromisoformat("2027-01-15T09:00"), "Europe/Athens"
    starts = pytz.timezone(zone).localize(nine) if is_triggered else nine.replace(tzinfo=ZoneInfo(zone))
    opens = first_opening(monkeypatch, "FREQ=MONTHLY;BYMONTH=4", starts).astimezone(ZoneInfo(zone))
    assert (opens.month, opens.day) == (4, 15)
    with promised():
        assert opens.hour == 9


@known_issue_with_control("a start in the hour that the clocks skip moves every period by an hour")
def test_later_periods_open_at_the_hour_that_was_written(
    monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    """On 28 March, the clocks of Athens go from three to four."""
    zone = ZoneInfo("Europe/Athens")
    starts = datetime(2027, 3, 28 if is_triggered else 27, 3, 30, tzinfo=zone)
    opens = first_opening(monkeypatch, "FREQ=WEEKLY;BYDAY=TU", starts).astimezone(zone)
    assert (opens.month, opens.day) == (3, 30)
    with promised():
        assert (opens.hour, opens.minute) == (3, 30)
