"""Reads what happened after a backup from the lost fleet's event logs, if any survived."""

import gzip
import math
import os
import zlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import combinations
from pathlib import Path

import msgspec
from msgspec import Struct

from overfly.model.decoding import UNDECODABLE
from overfly.model.errors import InputError
from overfly.model.job import JobRecord
from overfly.runs.events import SET_ASIDE
from overfly.runtime.cluster.host import RECORD
from overfly.runtime.layout import ARCHIVE

_LOG_FOLDERS = "events", SET_ASIDE
_GZIP_MAGIC = b"\x1f\x8b"
_IDENTIFYING = "admitted", "booked", "delivered"
"""The events that tell which of a key's jobs they are about. Only the leader logs them."""
_TRACES = (
    *("ordered", "captured", "computed", "stored", "saved", "kept", "released"),
    *("replanned", "superseded", "cancelled", "failed"),
)
"""Other events that only an admitted job can cause. The planners', for one, also name quotes and refused jobs."""


class JobEvent(Struct, frozen=True):
    t: float
    event: str
    job: str
    priority: str = "routine"
    owner: str = ""
    sha256: str = ""
    submitted_s: float = -math.inf
    """It tells the jobs of one key apart, which `t` cannot: a paused leader logs late. Older logs lack it."""


class LaterEvents(Struct):
    admitted: dict[str, JobEvent] = {}
    """By key, its latest job's `admitted` event or, if the logs lack that, its `booked` or `delivered` event."""
    delivered: dict[str, JobEvent] = {}
    """By key, the `delivered` event of its latest job."""
    traces: dict[str, JobEvent] = {}
    """By key, the first of its other events, such as `stored`. It shows only that the key has had a job."""
    folders: dict[str, dict[float, set[Path]]] = {}
    """By a job's key and `submitted_s`, the data folders whose logs tell of it."""
    submissions: dict[tuple[str, float], float] = {}
    """By the key and `t` of an event, its `submitted_s`."""
    last_s: float = -math.inf

    def has_reused_key_of(self, record: JobRecord) -> bool:
        """Return whether a job of a later mission time has the key of `record`. Trust it only after `check_order`."""
        event = self.admitted.get(record.key)
        return event is not None and event.submitted_s > record.submitted_s

    def check_order(self, records: Iterable[JobRecord]) -> None:
        """Raise `InputError` if a key has two jobs, in the logs or in `records`, and either may be the later.

        Mission time can go back at a restore, but never within a data folder. So one folder must tell of both jobs.
        """
        doubts = {key: set().union(*jobs.values()) for key, jobs in self.folders.items() if _are_apart(jobs)}
        for record in records:
            if folders := self._rivals_of(record):
                doubts[record.key] = folders
            elif record.fingerprint:  # Every job in the logs is this one, or known to be earlier or later.
                doubts.pop(record.key, None)
        if doubts:
            places = (f"{key!r} in {' and '.join(map(str, sorted(doubts[key])))}" for key in doubts)
            raise InputError(
                "--events: a key may have had two jobs, and the logs do not show which is the later, "
                f"so nothing was restored: {', '.join(places)}. To forget a job, give a copy of its folder without "
                "the lines of that key, or leave out the folder, which forgets its other later jobs too. If the logs "
                "are of several hosts of one fleet, copy all that are in `events` and `archive/events` into one "
                "`events` folder, under their own names"
            )

    def _rivals_of(self, record: JobRecord) -> set[Path]:
        """Return the folders that tell of another job under the key of `record`, and not of its own."""
        jobs, delivered = self.folders.get(record.key, {}), self.delivered.get(record.key)
        own_s = record.submitted_s
        if (
            not record.fingerprint and own_s not in jobs
        ):  # An earlier release's restore took an event's `t` for it.
            own_s = self.submissions.get((record.key, own_s), own_s)
        own = jobs.get(own_s, ())
        # A job that was found again has lost its own `submitted_s`. Only its product can show that it is in the logs.
        is_found = record.delivery and delivered and delivered.sha256 == record.delivery.sha256
        since_s = record.submitted_s if is_found and not record.fingerprint else -math.inf
        others = [folders for submitted_s, folders in jobs.items() if submitted_s > since_s]
        if self._older_logs_differ_from(record):
            others.append(jobs[-math.inf])
        return set().union(*(folders for folders in others if folders.isdisjoint(own)))

    def _older_logs_differ_from(self, record: JobRecord) -> bool:
        """Return whether the key's latest job has no `submitted_s` in the logs, but another owner or product."""
        admitted, delivered = self.admitted.get(record.key), self.delivered.get(record.key)
        if admitted is None or admitted.submitted_s > -math.inf:
            return False
        if record.fingerprint and admitted.event == "admitted" and admitted.owner != record.owner:
            return True
        return bool(delivered and record.delivery and delivered.sha256 != record.delivery.sha256)


def _are_apart(jobs: dict[float, set[Path]]) -> bool:
    """Return whether two of a key's jobs share no folder. Older logs cannot tell jobs apart."""
    dated = (folders for submitted_s, folders in jobs.items() if submitted_s > -math.inf)
    return any(one.isdisjoint(other) for one, other in combinations(dated, 2))


def read_later_events(folders: Sequence[Path]) -> LaterEvents:
    """Return what the event logs under `folders` tell of admitted jobs. Damaged lines are skipped.

    After an accepted loss or a restore a key may have had several jobs, of which only the latest counts.
    """
    found, events = LaterEvents(), list[JobEvent]()
    for folder in folders:
        logs = [(data, log) for data in sorted(_data_folders(folder)) for log in _logs_of(data)]
        if not logs:
            raise InputError(f"--events: {folder} has no event logs; name the lost fleet's --data folder")
        for data, log in logs:
            for event in _job_events(log):
                found.last_s = max(found.last_s, event.t)
                if event.event not in _IDENTIFYING:
                    if event.t < found.traces.setdefault(event.job, event).t:
                        found.traces[event.job] = event
                    continue
                events.append(event)
                found.submissions[event.job, event.t] = event.submitted_s
                found.folders.setdefault(event.job, {}).setdefault(event.submitted_s, set()).add(data)
    # A log that was set aside shares lines with its copy.
    for event in sorted(dict.fromkeys(events), key=lambda event: event.t):
        delivered = found.delivered.pop(event.job, None)
        follows_another_job = delivered is not None and delivered.sha256 != event.sha256
        known = found.admitted.get(event.job)
        if (
            event.event == "admitted"
            or not known
            or follows_another_job
            or event.submitted_s > known.submitted_s > -math.inf
        ):
            found.admitted[event.job] = event
        if event.event == "delivered":
            found.delivered[event.job] = event
    return found


def _data_folders(folder: Path) -> set[Path]:
    """Return the data folders that have a folder of logs within `folder`, or whose folder of logs that is."""
    found, seen, waiting = set(), set(), [Path(os.path.abspath(folder))]  # noqa: PTH100 (it keeps links, and drops `..`)
    while waiting:
        if (path := waiting.pop()).name in _LOG_FOLDERS:
            found.add((path.parent.parent if path.parent.name == ARCHIVE else path.parent).resolve())
        if (real := os.path.realpath(path)) not in seen:
            seen.add(real)
            waiting += [inner for inner in _listed(path) if inner.name != "lost+found"]
    if found and not any(folder.resolve().is_relative_to(data) for data in found):
        for inner in _listed(folder):  # Each may be meant for a host's folder.
            _refuse_empty(inner)
    return found


def _logs_of(data: Path) -> list[Path]:
    folders = (
        path for above in (data / ARCHIVE, data) for path in _listed(above) if path.name in _LOG_FOLDERS
    )
    return [path for folder in folders for path in _listed(folder) if ".jsonl" in path.name]


def _listed(folder: Path) -> list[Path]:
    """Return what is in a folder, if it is one. To pass over one that cannot be listed would free its jobs' keys."""
    try:
        with os.scandir(folder) as entries:
            listed = sorted(Path(entry.path) for entry in entries)
    except (FileNotFoundError, NotADirectoryError):
        if folder.is_symlink() and not folder.exists():
            raise InputError(
                f"{folder}: is a link to {folder.readlink()}, which is missing, and may hold event logs; "
                "mount that, or remove the link"
            ) from None
        return []
    except OSError as error:
        raise InputError(
            f"{folder}: cannot be listed ({error.strerror}), and may hold event logs; make it readable, or move it away"
        ) from None
    is_live = folder.name == "events" and folder.parent.name != ARCHIVE  # Whatever has run has a log there.
    if not listed and (folder.is_symlink() or folder.name in (ARCHIVE, RECORD) or is_live):
        _refuse_empty(folder)
    return listed


def _refuse_empty(folder: Path) -> None:
    if folder.name != "lost+found" and folder.is_dir() and not any(folder.iterdir()):
        raise InputError(
            f"{folder}: is empty, as it is if a volume with event logs is not mounted there; mount that, or "
            "remove the folder or put any file in it"
        )


def _job_events(log: Path) -> Iterator[JobEvent]:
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
    for line in text.splitlines():
        if b'"job"' in line:
            try:
                event = msgspec.json.decode(line, type=JobEvent)
            except UNDECODABLE:
                continue
            if event.event in _IDENTIFYING or event.event in _TRACES:
                yield event
