"""A contact plan as CSV, in the columns of a run's `contacts.csv`: `a,b,start_s,end_s,mbps`.

A row goes both ways. `back_mbps` is the rate from b to a, if it differs, and 0 makes the contact one-way.
`light_s` is the light time. Other columns, and lines that start with #, are ignored.
"""

import csv
import io
from collections.abc import Iterator
from datetime import datetime

from overfly.interchange.schedule import OneWay, Schedule
from overfly.model.errors import InputError
from overfly.model.inputs.decoding import table_rows

_COLUMNS = ("a", "b", "start_s", "end_s", "mbps")


def write(schedule: Schedule) -> Iterator[str]:
    """Write a fleet's contact plan as CSV. The two directions of each contact must be next to each other."""
    text = io.StringIO()
    rows = csv.writer(text, lineterminator="\n")
    rows.writerow((*_COLUMNS, "back_mbps"))
    for out, back in zip(schedule.contacts[::2], schedule.contacts[1::2], strict=True):
        rows.writerow((*out[:5], back.mbps))
    yield text.getvalue()


def read(text: str, place: str, epoch: datetime | None) -> Schedule:
    contacts = []
    for line, row in table_rows(text, _COLUMNS, place):
        try:
            contacts += _directions(row)
        except ValueError as error:
            raise InputError(f"{place}, line {line}: {error}") from None
    return Schedule(contacts, {}, epoch)


def _directions(row: dict[str, str]) -> list[OneWay]:
    def number(column: str, default: float = 0.0) -> float:
        try:
            return float(row.get(column) or default)
        except ValueError:
            raise ValueError(f"`{column}` must be a number, not {row[column]!r}") from None

    if missing := [column for column in _COLUMNS if not row.get(column)]:
        raise ValueError(f"`{missing[0]}` is missing")
    out = OneWay(row["a"], row["b"], number("start_s"), number("end_s"), number("mbps"), number("light_s"))
    if out.is_empty:
        return []
    back = out._replace(source=out.to, to=out.source, mbps=number("back_mbps", out.mbps))
    return [out.checked(), back.checked()] if back.mbps else [out.checked()]
