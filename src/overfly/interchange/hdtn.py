"""Reads and writes HDTN's contact plan format: a JSON object with a list of one-way `contacts`.

Times are seconds from when the plan is loaded, or Unix times if HDTN is told so. The file does not say which,
so a plan that lies wholly after 2001 is taken to be in Unix time. The rate is `rateBitsPerSec`, or in older
plans `rate` in Mbit/s; 0 or none is no limit. Numbers may be quoted. HDTN ignores our `epoch` and `nodes`.

Both rates are written, as whole numbers. In some versions HDTN's route search reads only `rate`, and passes over
a contact that has none.
"""

import json
import math
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Annotated

import msgspec
from msgspec import Meta, Raw, Struct

from overfly.interchange.schedule import OneWay, Schedule
from overfly.model.errors import InputError
from overfly.model.inputs.decoding import UNDECODABLE, decode_json

_UNIX_TIMES_FROM_S = 1e9


class _Contact(Struct, rename="camel"):
    source: int
    dest: int
    start_time: float
    end_time: float
    rate_bits_per_sec: float | None = None
    rate: float = 0
    owlt: float = 0


class _File(Struct):
    contacts: list[Raw]
    epoch: Annotated[datetime, Meta(tz=True)] | None = None
    nodes: dict[str, int] = {}


def write(schedule: Schedule) -> Iterator[str]:
    epoch = schedule.epoch and schedule.epoch.isoformat()
    yield f'{{\n"epoch": {json.dumps(epoch)},\n"nodes": {json.dumps(schedule.numbers)},\n"contacts": ['
    for index, contact in enumerate(schedule.contacts):
        fields = {
            "contact": index,
            "source": schedule.numbers[contact.source],
            "dest": schedule.numbers[contact.to],
            "startTime": round(contact.start_s),
            "endTime": round(contact.end_s),
            "rateBitsPerSec": int(contact.mbps * 1e6),
            "rate": math.ceil(contact.mbps),
            "owlt": round(contact.light_s),
        }
        yield f"{',' if index else ''}\n  {json.dumps(fields)}"
    yield "\n]\n}\n"


def read(text: str, place: str, epoch: datetime | None) -> Schedule:
    file = _decode(text, place)
    names = {number: name for name, number in file.nodes.items()}
    decode, contacts = msgspec.json.Decoder(_Contact, strict=False).decode, []
    for raw in file.contacts:
        try:
            given = decode(raw)
            mbps = given.rate if given.rate_bits_per_sec is None else given.rate_bits_per_sec / 1e6
            source, to = (names.get(number, str(number)) for number in (given.source, given.dest))
            contact = OneWay(source, to, given.start_time, given.end_time, mbps or math.inf, given.owlt)
            if not contact.end_s <= contact.start_s:
                contacts.append(contact.checked())
        except (ValueError, *UNDECODABLE) as error:
            line = text.count("\n", 0, text.find(bytes(raw).decode())) + 1
            raise InputError(f"{place}, line {line}: {error}") from None
    epoch = epoch or file.epoch
    if epoch is None and (first_s := min((c.start_s for c in contacts), default=0)) >= _UNIX_TIMES_FROM_S:
        try:
            epoch = datetime.fromtimestamp(first_s, UTC)
        except (ValueError, OverflowError):
            raise InputError(f"{place}: {first_s:.0f} is too late for a Unix time; give seconds") from None
        contacts = [c._replace(start_s=c.start_s - first_s, end_s=c.end_s - first_s) for c in contacts]
    empty = len(file.contacts) - len(contacts)
    warning = f"{empty:,} contact(s) do not end after they start. They carry nothing, in HDTN or here."
    return Schedule(contacts, file.nodes, epoch, [warning] if empty else [])


def _decode(text: str, place: str) -> _File:
    try:
        return msgspec.json.decode(text, type=_File)
    except UNDECODABLE as error:
        try:
            decode_json(text)  # Slower, but it knows the line.
        except json.JSONDecodeError as located:
            raise InputError(f"{place}, line {located.lineno}: not JSON ({located.msg})") from None
        raise InputError(f'{place}: {error}; an HDTN plan is {{"contacts": [...]}}') from None
