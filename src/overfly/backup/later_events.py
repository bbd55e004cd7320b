"""Reads what happened after a backup from the lost fleet's event logs, if any survived."""

import math
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct

from overfly.model.decoding import UNDECODABLE
from overfly.model.errors import InputError

_GZIP_MAGIC = b"\x1f\x8b"
_GZIP_STREAM = 16 + zlib.MAX_WBITS


class JobEvent(Struct, frozen=True):
    t: float
    event: str
    job: str
    priority: str = "routine"
    owner: str = ""
    sha256: str = ""


class LaterEvents(Struct):
    admitted: dict[str, JobEvent] = {}
    """By job key, the job's `admitted` event or, if the logs lack that, its `booked` or `delivered` event."""
    delivered: dict[str, str] = {}
    """The checksum of each delivered job's product."""
    last_s: float = -math.inf


def read_later_events(folders: Sequence[Path]) -> LaterEvents:
    """Return the admissions and deliveries in the event logs under `folders`. Damaged lines are skipped."""
    found = LaterEvents()
    for folder in folders:
        logs = [path for path in sorted(folder.rglob("*.jsonl*")) if path.parent.name == "events"]
        if not logs:
            raise InputError(f"--events: {folder} has no event logs; name the lost fleet's --data folder")
        for event in (event for log in logs for event in _job_events(log)):
            found.last_s = max(found.last_s, event.t)
            if event.event == "admitted" or event.job not in found.admitted:
                found.admitted[event.job] = event
            if event.event == "delivered":
                found.delivered[event.job] = event.sha256
    return found


def _job_events(log: Path) -> Iterator[JobEvent]:
    data = log.read_bytes()
    try:
        text = zlib.decompressobj(_GZIP_STREAM).decompress(data) if data.startswith(_GZIP_MAGIC) else data
    except zlib.error as error:
        raise InputError(f"{log}: is damaged ({error}); move it out of the folder") from None
    for line in text.splitlines():
        if b'"admitted"' in line or b'"booked"' in line or b'"delivered"' in line:
            try:
                event = msgspec.json.decode(line, type=JobEvent)
            except UNDECODABLE:
                continue
            if event.event in ("admitted", "booked", "delivered"):
                yield event
