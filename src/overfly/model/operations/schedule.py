"""What other systems are told of each satellite's and station's hours ahead. All times are dates in UTC."""

import csv
import io
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Literal

import msgspec
from msgspec import Struct

from overfly.model.inputs.fields import Table, Text, ZonedTime

MAX_HOURS = 24
DEFAULT_HOURS = 6


class Activity(Struct, frozen=True, omit_defaults=True):
    """One thing that a node is to do. A pass is in the schedules of both of its ends."""

    node: str
    kind: Literal["capture", "pass", "booked_pass"]
    start: datetime
    end: datetime
    peer: str | None = None
    job: str | None = None
    step: str | None = None
    lat: float | None = None
    lon: float | None = None
    """Where the camera points. Captures that share an exposure have the same."""


class Schedules(Struct, frozen=True):
    """The whole schedules of some nodes, from `now` `until` a full hour of mission time."""

    now: datetime
    until: datetime
    nodes: dict[str, list[Activity]]
    cursor: str
    """What to give as `since`, to get only the nodes whose schedules may have changed."""
    next: str | None
    """What to give as `after` for the next page, or None on the last."""


class ScheduleChange(Struct, frozen=True):
    change: Literal["added", "removed"]
    activity: Activity


class DeniedPass(Table, frozen=True):
    """Denies each pass over `station` that overlaps this time: those of `satellite`, or else all."""

    station: Text
    start: ZonedTime
    end: ZonedTime
    satellite: Text | None = None


def date_at(epoch: datetime, time_s: float) -> datetime:
    return epoch.astimezone(UTC) + timedelta(seconds=time_s)


def as_csv(activities: Iterable[Activity], *, has_header: bool = True) -> str:
    """Return a row for each activity. A quote is put before text that a spreadsheet would take for a formula."""
    table = csv.DictWriter(text := io.StringIO(), Activity.__struct_fields__)
    if has_header:
        table.writeheader()
    for row in map(msgspec.to_builtins, activities):
        risky = (
            key for key, value in row.items() if isinstance(value, str) and value.lstrip()[:1] in "=+-@'"
        )
        table.writerow(row | {key: f"'{row[key]}" for key in risky})
    return text.getvalue()
