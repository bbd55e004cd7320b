"""Turns an RRULE of RFC 5545 into periods. Each lasts until the next, and the last as long as the one before.

A rule's days and hours are those of its order's time zone, so a period is shorter or longer when the clocks change.
"""

import re
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

from dateutil.rrule import rrulestr

from overfly.model.errors import InputError
from overfly.orders.order import Period
from overfly.orders.zones import UTC_OFFSET, zone_of

_FORM = re.compile(r"(RRULE:)?[A-Z0-9=,;+-]{1,500}", re.IGNORECASE | re.ASCII)
_TOO_OFTEN = re.compile(r"MINUTELY|SECONDLY|BY(SECOND|MINUTE)=[^;]*,|INTERVAL=(-|\+?0+(;|$))", re.IGNORECASE)
_WEEKDAYS = re.compile(r"(?<=BYDAY=)[^;]*")
_END = re.compile(r"(COUNT|UNTIL)=[^;]*;?")
_HOW = "give one RRULE, such as FREQ=DAILY;COUNT=7"


def first_period(
    schedule: str, starts: datetime, time: datetime, *, may_have_begun: bool, zone: str = UTC_OFFSET
) -> Period | None:
    """Return the first period that opens after `time`, or with `may_have_begun` the first that closes after it."""
    if not _FORM.fullmatch(schedule):
        raise InputError(f"schedule: {_HOW}, and its start in `starts`")
    if _TOO_OFTEN.search(schedule):
        raise InputError("schedule: may recur once an hour at most")
    rule, clock = _with_numbered_weekdays(schedule.upper()), zone_of(zone)
    try:
        # A time that the clocks skip keeps its hour, so that the later periods have it.
        as_written = starts.replace(tzinfo=clock)
        starts = as_written if as_written.utcoffset() == starts.utcoffset() else starts.astimezone(clock)
        if schedule == "FREQ=MONTHLY":  # By the RFC, a month that lacks the day of `starts` would be skipped.
            rule += f";BYMONTHDAY={starts.day},-1;BYSETPOS=1"
        periods = _periods(*(_times(it, starts) for it in (rule, _END.sub("", rule).rstrip(";"))))
        return next((it for it in periods if (it.closes if may_have_begun else it.opens) > time), None)
    except (ValueError, TypeError, IndexError, OverflowError) as error:
        raise InputError(f"schedule: cannot be read ({error}); {_HOW}") from None


def _with_numbered_weekdays(rule: str) -> str:
    """Return a rule such as `BYDAY=MO,3FR` with each Monday by its number.

    The RFC takes the days of either kind, where dateutil would take only those that are of both.
    """
    days = found[0].split(",") if (found := _WEEKDAYS.search(rule)) else []
    if all(day.isalpha() for day in days):
        return rule
    if not re.search("FREQ=(MONTHLY|YEARLY)", rule):
        raise InputError("schedule: BYDAY takes days such as MO,TH, and a number only with MONTHLY or YEARLY")
    weeks = range(1, 6 if "FREQ=MONTHLY" in rule or "BYMONTH=" in rule else 54)
    numbered = (",".join(f"{week}{day}" for week in weeks) if day.isalpha() else day for day in days)
    return _WEEKDAYS.sub(",".join(numbered), rule)


def _times(rule: str, starts: datetime) -> Iterator[datetime]:
    return (it.astimezone(UTC) for it in rrulestr(rule, dtstart=starts))


def _periods(times: Iterator[datetime], endless: Iterator[datetime]) -> Iterator[Period]:
    """`endless` has the times of the same rule without its end, which give an only period its length."""
    opens, length = next(times, None), None
    while opens is not None:
        # An hour that the clocks skip falls together with the next.
        following = next(filter(opens.__lt__, times), None)
        if following or length is None:
            length = (following or next(filter(opens.__lt__, endless), opens + timedelta(days=1))) - opens
        yield Period(opens, opens + length)
        opens = following
