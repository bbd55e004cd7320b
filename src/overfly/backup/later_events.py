"""Reads which jobs a lost fleet's event logs tell of.

The logs are not synced, so they may lack the latest jobs. They only add to what the disks show.
A line that can undo what the backup has, by a removal or by a later job under its key, has a checksum. It counts only
if that is right. Release 0.4.0 logged none.
"""

import gzip
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from overfly.backup.mention import Mention
from overfly.ground.records.carrying_over import bare_record
from overfly.model.errors import InputError
from overfly.model.events.jobs import check_of
from overfly.model.identity import FIRST_ERA, Era, JobId
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.expiry import Horizon

T = TypeVar("T")

_GZIP_MAGIC = b"\x1f\x8b"
_IDENTIFYING = "admitted", "booked", "delivered"
"""The events that tell which of a key's jobs they are about, and whose that is. Only the leader logs them."""
_TRACES = (
    *("ordered", "captured", "computed", "stored", "saved", "kept", "released"),
    *("replanned", "superseded", "cancelled", "failed"),
)
"""Other events that only an admitted job can cause. The planners', for one, also name quotes and refused jobs."""


class _JobEvent(Struct, frozen=True):
    t: float
    event: str
    job: str
    era: Era = FIRST_ERA
    priority: str = "routine"
    owner: str = ""
    sha256: str = ""
    submitted_s: float | None = None
    check: int | None = None


class _Start(Struct, frozen=True):
    fleet_id: str


class _Expiry(Struct, frozen=True):
    era: Era
    products_s: float
    jobs_s: float
    spared: frozenset[str]
    """Release 0.4.0 did not log these. Any product may be among them, so its events show none to have expired."""
    check: int | None = None


class Logged(NamedTuple):
    mentions: list[Mention]
    """What the logs say of each key's latest job."""
    last_s: float
    """The time of their last event about any job."""
    names: set[tuple[Path, str]]
    """Each log that names a fleet, with that name."""
    deleted: list[tuple[Path, JobId]]
    """Each job whose product was deleted, with the log that says so."""
    horizons: list[tuple[Path, Era, Horizon]]


def read_logs(logs: Iterable[Path]) -> Logged:
    latest, last_s, names = dict[str, tuple[_JobEvent, Path]](), 0.0, set[tuple[Path, str]]()
    deleted, horizons = list[tuple[Path, JobId]](), list[tuple[Path, Era, Horizon]]()
    for log in logs:
        lines = _lines_of(log)
        for it in _events(lines, b'"expired"', _Expiry):
            if it.check in (None, check_of(it.products_s, it.jobs_s, it.era, sorted(it.spared))):
                horizons.append((log, it.era, Horizon(it.products_s, it.jobs_s, it.spared)))
        names.update((log, start.fleet_id) for start in _events(lines, b'"fleet_id"', _Start))
        for event in _events(lines, b'"job"', _JobEvent):
            if event.event == "product_deleted" and event.check in (None, check_of(event.job, event.era)):
                deleted.append((log, JobId(event.job, event.era)))
            if event.event not in _IDENTIFYING and event.event not in _TRACES:
                continue
            if event.check not in (None, check_of(event.job, event.era, event.submitted_s)):
                continue
            last_s = max(last_s, event.t)
            if event.job not in latest or _rank(event) > _rank(latest[event.job][0]):
                latest[event.job] = event, log
    mentions = [_mention(event, log) for event, log in latest.values()]
    return Logged(mentions, last_s, names, deleted, horizons)


def _rank(event: _JobEvent) -> tuple[bool, Era, float, bool, float]:
    """Order a key's events so that the last is of its latest job, and says the most about that."""
    return event.event in _IDENTIFYING, event.era, event.submitted_s or 0, bool(event.sha256), -event.t


def _mention(event: _JobEvent, log: Path) -> Mention:
    record = bare_record(
        JobId(event.job, event.era), event.t if event.submitted_s is None else event.submitted_s
    )
    record = replace(record, priority=event.priority, owner=event.owner)
    return Mention(log, record, submitted_s=event.submitted_s, sha256=event.sha256)


def _lines_of(log: Path) -> list[bytes]:
    try:
        data = log.read_bytes()
    except OSError as error:  # It may pass, and to go on would free the keys of the jobs that it hides.
        raise InputError(
            f"{log}: cannot be read ({error.strerror}); try again, or move it out of the folder and leave a copy "
            "that `dd conv=noerror,sync` has made of it"
        ) from None
    # A compressed log may have lost its start. What `zcat` has read of one may stand under its name.
    if log.suffix == ".gz" and not data.startswith((_GZIP_MAGIC, b"{")):
        raise InputError(
            f"{log}: is damaged (its start is lost); put a whole copy in its place, or move it out of the folder. "
            "A later job that no log tells of is forgotten"
        )
    try:
        text = gzip.decompress(data) if data.startswith(_GZIP_MAGIC) else data
    except (zlib.error, gzip.BadGzipFile, EOFError) as error:
        raise InputError(
            f"{log}: is damaged ({error}); put in its place what `zcat` can read of it. "
            "A later job that no log tells of is forgotten"
        ) from None
    return text.splitlines()


def _events(lines: Iterable[bytes], field: bytes, kind: type[T]) -> Iterator[T]:
    for line in lines:
        if field in line:
            try:
                event = msgspec.json.decode(line, type=kind)
            except UNDECODABLE:
                continue
            yield event
