"""Rotates a long-running fleet's event logs, process logs and link meters to bound their size, and reads them back.

    RECORD/KIND/NAME                  the current file, where KIND is events, logs or meters
    RECORD/archive/KIND/NAME@TIME.gz  what it held up to that time

- An event log is moved to the archive by its writer, so no event is lost. Logs and meters are copied and then
  emptied, which may lose a line that is written just then.
- When the archive is too large, its oldest files are deleted. `overfly check` needs a record with none deleted.
"""

import asyncio
import csv
import gzip
import operator
import os
import re
import shutil
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from overfly.runs.events import ROLL_BYTES, SET_ASIDE, mending_bad_sectors, readable_lines
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.layout import ARCHIVE
from overfly.workloads.lines import read_plain

KEEP_MB = 2000.0
_ROUND_WALL_S = 60.0
_DRAFT = "draft"
_ARCHIVED = re.compile(r".+@[0-9]+(\.gz)?")
_TIME = re.compile(rb'{"t":(-?\d+\.?\d*)')


async def rotate_for_ever(supervisor: Supervisor, keep_mb: float = KEEP_MB) -> None:
    record = supervisor.deployment.folders.record
    assert record is not None
    while True:
        with supervisor.trying_to_write(str(record / ARCHIVE)):
            await asyncio.to_thread(rotate, record, keep_mb)
        await asyncio.sleep(_ROUND_WALL_S)


def rotate(record: Path, keep_mb: float) -> None:
    """Archive the files that have grown large, and delete the oldest archived ones beyond `keep_mb`."""
    try:
        _archive(record, record / ARCHIVE)
    finally:  # If the disk is too full for that, deleting matters all the more.
        _trim(record / ARCHIVE, keep_mb)


def _archive(record: Path, archive: Path) -> None:
    """A log or meter that cannot be archived is left as it is. Its error is raised once the rest have been."""
    errors = []
    for kind in ("logs", "meters"):
        for path in (record / kind).glob("*"):
            try:
                if path.stat().st_size > ROLL_BYTES:
                    _pack(path, archive / kind / f"{path.name}@{time.time_ns()}.gz")
                    os.truncate(path, 0)
            except OSError as error:
                errors.append(OSError(error.errno, error.strerror, str(path)))
    for path in _archived(archive, "events/*[0-9]"):
        with mending_bad_sectors(path):
            path.read_bytes()
        _pack(path, path.with_name(f"{path.name}.gz"))
        path.unlink()
    if errors:
        raise errors[0]


def _trim(archive: Path, keep_mb: float) -> None:
    for draft in archive.glob(f"*/{_DRAFT}"):
        draft.unlink()
    room_bytes = keep_mb * 1e6
    for path in sorted(_archived(archive, "*/*.gz"), key=_stamp, reverse=True):
        room_bytes -= path.stat().st_size
        if room_bytes < 0:
            path.unlink()


def files_of(record: Path, kind: str) -> Iterator[tuple[str, Path]]:
    """Yield the original name and the path of every archived or current file of `kind` (events, logs or meters).

    Files with the same original name come oldest first.
    """
    # A kill can leave a file both compressed and uncompressed.
    archived = {path.name.removesuffix(".gz"): path for path in _archived(record / ARCHIVE, f"{kind}/*")}
    for path in sorted(archived.values(), key=_stamp):
        yield path.name.rpartition("@")[0], path
    for path in sorted((record / kind).glob("*")):
        yield path.name, path


def put_back(record: Path, folder: Path) -> None:
    """Add to the joined logs in `folder` each line that they lack and that a log which `record` set aside has."""
    for old in sorted([*record.glob(f"{SET_ASIDE}/*@*"), *record.glob(f"{ARCHIVE}/{SET_ASIDE}/*@*")]):
        (log := folder / old.name.partition("@")[0]).touch()
        lines = log.read_bytes().splitlines(keepends=True)
        log.write_bytes(b"".join(_with_missing(lines, list(readable_lines(old)))))


def _with_missing(lines: list[bytes], old: list[bytes]) -> Iterator[bytes]:
    """Yield `lines`, and those of `old` that they lack. Many events share a time, so the order of `old` comes first."""
    places, own, done = defaultdict[bytes, deque[int]](deque), set(old), 0
    for place, line in enumerate(lines):
        places[line].append(place)
    for number, line in enumerate(old):
        if places[line]:
            end = max(done, places[line].popleft() + 1)
            yield from lines[done:end]
            done = end
            continue
        # Other lines of the same time are from an earlier file if `old` has only begun, and else from a later one.
        is_before = operator.lt if number else operator.le
        while (
            done < len(lines) and lines[done] not in own and is_before(_time_of(lines[done]), _time_of(line))
        ):
            yield lines[done]
            done += 1
        yield line
    yield from lines[done:]


def _time_of(line: bytes) -> float:
    return float(found[1]) if (found := _TIME.match(line)) else 0.0


def whole_lines(path: Path) -> bytes:
    """Return a file's content without a last line that is incomplete."""
    data = read_plain(path)
    return data[: data.rfind(b"\n") + 1]


def read_meters(records: Iterable[Path]) -> Counter[tuple[str, str, float]]:
    """Return each contact's control traffic in bytes, from the meter files in the folders `records`.

    That is everything but job data, summed over both directions. The key is the two nodes and the contact's start time.
    """
    control_bytes: Counter[tuple[str, str, float]] = Counter()
    for record in records:
        for _, path in files_of(record, "meters"):
            for row in csv.reader(whole_lines(path).decode(errors="replace").splitlines()):
                with suppress(ValueError):  # Meter files are not synced, so a power cut can garble any line.
                    a, b, start_s, sent = row
                    control_bytes[a, b, float(start_s)] += int(sent)
    return control_bytes


def _archived(archive: Path, pattern: str) -> list[Path]:
    """Return the archive's own files that match `pattern`. Any other, such as an operator's copy, is left alone."""
    return [path for path in archive.glob(pattern) if _ARCHIVED.fullmatch(path.name)]


def _stamp(path: Path) -> int:
    return int(path.name.removesuffix(".gz").rpartition("@")[2])


def _pack(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    draft = target.with_name(_DRAFT)
    with source.open("rb") as plain, draft.open("wb") as file:
        with gzip.GzipFile(fileobj=file, mode="wb", compresslevel=3) as packed:
            shutil.copyfileobj(plain, packed)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(target)
