"""Tells when a scene was taken: by a tag for that, or else by the one date in its name."""

import re
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta

from overfly.imaging.scenes.header import Header, Unsettled
from overfly.model.fleets.fleet import SceneKeys

_TAGS = (
    "PRODUCT_START_TIME",
    "SENSING_TIME",
    "ACQUISITIONDATETIME",
    "ACQUISITION_DATE",
    "DATE_ACQUIRED",
    "ACQUIRED",
)
_YEAR = r"(?P<year>(?:19|20)\d\d)"
_TIME = r"(?:[T _](?P<hour>[01]\d|2[0-3])(?P<colon>[-:_.]?)(?P<minute>[0-5]\d)(?P=colon)(?P<second>[0-5]\d))?"
_DATES = (
    re.compile(
        rf"(?<![0-9a-z]){_YEAR}(?P<mark>[-:_./]?)(?P<month>\d\d)(?P=mark)(?P<day>\d\d){_TIME}(?![0-9a-z])"
    ),
    re.compile(rf"(?:(?<=\.)A?|doy|(?<=^L[CET]\d{{7}})){_YEAR}(?P<ordinal>\d{{3}}){_TIME}(?![0-9a-z])"),
)
"""A date from year to day, and a day of the year as NASA and USGS write it. Letters next to one may be a checksum's."""
_KEY = "date = 2026-06-30  # the day of its overflight; or put just that date in the file's name"


def date_of(header: Header, keys: SceneKeys, *, is_own_product: bool) -> datetime:
    if keys.date is not None:
        return datetime.combine(keys.date, time(), UTC)
    named = _dates_in(header.stem)
    if tagged := next((found[0] for tag in _TAGS if (found := _dates_in(header.tags.get(tag, "")))), None):
        if named and all(abs(one - tagged) > timedelta(days=1) for one in named):
            raise Unsettled(f"is named for {named[0].date()}, but its tags say {tagged.date()}", _KEY)
        return tagged
    if len({one.date() for one in named}) > 1:
        raise Unsettled("has more than one date in its name", _KEY)
    if named:
        return named[0]
    # Other programs set this tag to the time of their export.
    if is_own_product and (written := _dates_in(header.tags.get("TIFFTAG_DATETIME", ""))):
        return written[0]
    raise Unsettled("has no date that is surely that of its overflight", _KEY)


def _dates_in(text: str) -> list[datetime]:
    dates = []
    for found in (found for form in _DATES for found in form.finditer(text)):
        part = {
            name: int(digits or 0)
            for name, digits in found.groupdict().items()
            if name not in ("mark", "colon")
        }
        with suppress(ValueError):
            if "ordinal" in part:
                day = datetime.strptime(found["year"] + found["ordinal"], "%Y%j").date()
            else:
                day = date(part["year"], part["month"], part["day"])
            dates.append(datetime.combine(day, time(part["hour"], part["minute"], part["second"]), UTC))
    return dates
