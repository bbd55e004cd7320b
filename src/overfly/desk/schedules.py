"""Turns an RRULE of RFC 5545 into periods. Each lasts until the next, and the last as long as the one before."""

import re
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

from dateutil.rrule import rrulestr

from overfly.model.errors import InputError
from overfly.orders.order import Period

_FORM = re.compile(r"(RRULE:)?[A-Z0-9=,;+-]{1,500}", re.IGNORECASE | re.ASCII)
_TOO_OFTEN = re.compile(r"MINUTELY|SECONDLY|BYSECOND|BYMINUTE=[^;]*,|INTERVAL=(-|\+?0+(;|$))", re.IGNORECASE)
_HOW = "give one RRULE, such as FREQ=DAILY;COUNT=7"


def first_period(schedule: str, starts: datetime, time: datetime, *, may_have_begun: bool) -> Period | None:
    """Return the first period that opens after `time`, or with `may_have_begun` the first that closes after it."""
    if not _FORM.fullmatch(schedule):
        raise InputError(f"schedule: {_HOW}, and its start in `starts`")
    if _TOO_OFTEN.search(schedule):
        raise InputError("schedule: may recur once an hour at most")
    try:
        if schedule == "FREQ=MONTHLY":  # By the RFC, a month that lacks the day of `starts` would be skipped.
            schedule += f";BYMONTHDAY={starts.astimezone(UTC).day},-1;BYSETPOS=1"
        periods = _periods(iter(rrulestr(schedule, dtstart=starts.astimezone(UTC))))
        return next((it for it in periods if (it.closes if may_have_begun else it.opens) > time), None)
    except (ValueError, TypeError, IndexError, OverflowError) as error:
        raise InputError(f"schedule: cannot be read ({error}); {_HOW}") from None


def _periods(times: Iterator[datetime]) -> Iterator[Period]:
    opens, length = next(times, None), timedelta(days=1)
    while opens is not None:
        following = next(times, None)
        length = following - opens if following else length
        yield Period(opens, opens + length)
        opens = following
