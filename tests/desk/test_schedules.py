"""The periods of a schedule."""

from calendar import monthrange
from datetime import UTC, datetime, timedelta

import pytest

from overfly.desk.schedules import first_period
from overfly.model.errors import InputError
from overfly.orders.order import StandingOrder
from tests.desk.test_clerk import played
from tests.desk.test_edits import WATCH, ask
from tests.desk.world import World


@pytest.mark.parametrize("day", [1, 28, 29, 30, 31])
def test_every_month_has_a_period(day: int) -> None:
    opens = starts = datetime(2027, 1, day, 6, tzinfo=UTC)
    for month in range(2, 13):
        opens = first_period("FREQ=MONTHLY", starts, opens, may_have_begun=False).opens
        assert opens == starts.replace(month=month, day=min(day, monthrange(2027, month)[1]))


@pytest.mark.parametrize(
    "rule", ["FREQ=HOURLY;INTERVAL=6;COUNT=1", "UNTIL=20270104T050000Z;FREQ=HOURLY;INTERVAL=6"]
)
def test_an_only_period_is_as_long_as_its_rule_says(rule: str) -> None:
    starts = datetime(2027, 1, 4, tzinfo=UTC)
    assert first_period(rule, starts, starts, may_have_begun=True).closes == starts + timedelta(hours=6)


def openings(rule: str, starts: str, count: int, zone: str = "+00:00") -> list[str]:
    """Return when the first periods open, in UTC and without the year."""
    first, found = datetime.fromisoformat(starts), []
    time = first - timedelta(seconds=1)
    while len(found) < count and (period := first_period(rule, first, time, may_have_begun=False, zone=zone)):
        assert period.opens < period.closes
        found.append(f"{(time := period.opens):%m-%dT%H:%M}")
    return found


@pytest.mark.parametrize(
    ("rule", "starts", "zone", "expected"),
    [
        ("FREQ=MONTHLY", "2027-01-01T00:00+01:00", "+01:00", ["12-31T23:00", "01-31T23:00", "02-28T23:00"]),
        (
            "FREQ=WEEKLY;BYDAY=MO",
            "2027-02-01T08:00+10:00",
            "Australia/Brisbane",
            ["01-31T22:00", "02-07T22:00"],
        ),
        ("FREQ=DAILY", "2027-03-27T08:00Z", "Europe/Berlin", ["03-27T08:00", "03-28T07:00", "03-29T07:00"]),
        ("FREQ=DAILY", "2027-03-27T01:30Z", "Europe/Berlin", ["03-27T01:30", "03-28T01:30", "03-29T00:30"]),
        ("FREQ=HOURLY", "2027-03-28T00:00Z", "Europe/Berlin", ["03-28T00:00", "03-28T01:00", "03-28T02:00"]),
        ("FREQ=DAILY;BYHOUR=9;BYMINUTE=0;BYSECOND=0", "2027-02-01T00:00Z", "-03:30", ["02-01T12:30"]),
    ],
)
def test_a_rule_follows_the_clocks_of_its_zone(
    rule: str, starts: str, zone: str, expected: list[str]
) -> None:
    assert openings(rule, starts, len(expected), zone) == expected


@pytest.mark.parametrize(
    ("rule", "days"),
    [
        ("FREQ=MONTHLY;BYDAY=FR,3FR", ["12-03", "12-10", "12-17", "12-24", "12-31", "01-07"]),
        ("freq=monthly;byday=mo,-1we;count=5", ["12-06", "12-13", "12-20", "12-27", "12-29"]),
        ("FREQ=MONTHLY;BYDAY=MO,1WE;BYSETPOS=2", ["12-06", "01-05", "02-07", "03-06", "04-05", "05-03"]),
        ("FREQ=YEARLY;BYDAY=FR,1MO", ["12-03", "12-10", "12-17", "12-24", "12-31", "01-03"]),
        ("FREQ=YEARLY;BYMONTH=12;BYDAY=FR,1MO", ["12-03", "12-06", "12-10", "12-17", "12-24", "12-31"]),
    ],
)
def test_plain_and_numbered_weekdays_add_up(rule: str, days: list[str]) -> None:
    assert openings(rule, "2027-12-01T00:00Z", 6) == [f"{day}T00:00" for day in days]


@pytest.mark.parametrize("zone", ["", "Athens", "Europe", "../../etc/passwd", "localtime", "+25:00", "a\0"])
def test_an_unknown_zone_is_refused(zone: str) -> None:
    with pytest.raises(InputError, match=r"zone: .* IANA"):
        openings("FREQ=DAILY", "2027-01-01T00:00Z", 1, zone)


@pytest.mark.parametrize("rule", ["FREQ=WEEKLY;BYDAY=3FR", "FREQ=DAILY;BYSECOND=0,30"])
def test_a_rule_that_cannot_be_kept_is_refused(rule: str) -> None:
    with pytest.raises(InputError, match="schedule: "):
        openings(rule, "2027-01-01T00:00Z", 1)


@played
async def test_a_standing_order_keeps_its_zone_through_periods_and_edits() -> None:
    async def after(method: str, path: str, **fields: object) -> tuple[str, str]:
        await ask(world, method, path, **fields)
        await world.play(24 * 3600 if method == "POST" else 0)
        standing = world.books.get(StandingOrder, "watch")
        return standing.zone, f"{standing.next.opens:%m-%dT%H}"

    world, order = World(), {"key": "watch", "recipe": "mosaic", "area": [0, 0, 0.1, 0.1]}
    mondays = {"schedule": "FREQ=WEEKLY;BYDAY=MO", "starts": "2027-01-04T08:00:00+10:00"}
    assert await after("POST", "/v1/standing-orders", **order, **mondays) == ("+10:00", "01-10T22")
    assert await after("PATCH", WATCH, schedule="FREQ=WEEKLY;BYDAY=FR") == ("+10:00", "01-07T22")
    assert await after("PATCH", WATCH, starts="2027-01-04T20:00:00-08:00") == ("-08:00", "01-09T04")
    assert await after("PATCH", WATCH, zone="Europe/Berlin") == ("Europe/Berlin", "01-08T04")
    assert await after("PATCH", WATCH, starts="2027-07-01T23:00:00Z") == ("Europe/Berlin", "07-01T23")
