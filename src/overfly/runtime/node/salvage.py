"""Replaces a damaged database with a new one that has every row that still matches its checksum.

The old database is set aside, with any blob files that no row refers to any more (`orphans.py`). They replace
whatever an earlier salvage set aside. Nothing is removed until the new database is durable, so an interrupted salvage
is simply done again.

SQLite reports a device's read error as it does damage, but such an error may pass. So what fails is asked for
again in many rounds. After each, the files are read page by page, and any error there interrupts the salvage.

A database whose sectors stay unreadable is salvaged without them, and is kept: see `bad_sectors.py`. If they can be
read after all, a later salvage brings back the job data and the segments that they had hidden. It brings back nothing
else: a node works out all its other rows again, and old ones could mislead it.
"""

import math
import os
import secrets
import shutil
import sqlite3
import zlib
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import islice
from pathlib import Path

from overfly.dtn.packs import size_mb_of, unpack
from overfly.model.inventory import Row, damage_row
from overfly.model.ports import DAMAGE, PARTS, PIECES, PRODUCTS, SEGMENTS, UNCLAIMED
from overfly.runtime.durable import sync_folder
from overfly.runtime.node.bad_sectors import (
    Notes,
    Remains,
    all_remains,
    copy_database,
    drop_unfinished_remains,
    forget_failed_starts,
    keep_remains,
)
from overfly.runtime.node.database import (
    BLOBS,
    COMMITS,
    DAMAGE_FOUND,
    DATABASE,
    ERRORS,
    PAGE_BYTES,
    ROW,
    SET_ASIDE,
    WAL,
    WAL_INDEX,
    connect,
    is_damage,
    open_from_outside,
)

_DRAFT = "draft"
_FINISHED = "salvaged.sqlite"
_PAGE_COUNT = slice(28, 32)
"""The bytes of SQLite's file header that hold the page count (sqlite.org/fileformat.html).

If the count is 0, SQLite uses the size of the file instead.
"""
_FILES = (DATABASE, WAL, WAL_INDEX)
_ROUNDS = 10
"""A row is given up after so many rounds that gain nothing.

No query needs more reads than the check that follows its round. So whatever share of reads fails at random, the chance
that the query fails and the check passes is at most a quarter, and under one in a million that they always do.
"""
_IRREPLACEABLE = (PIECES, PRODUCTS, PARTS, UNCLAIMED, SEGMENTS)
_ROUNDING_MB = 1e-6

_Blob = tuple[Row, bytes | None]


def salvage(folder: Path, finding: str, storage_mb: float = math.inf, cluster: str = "") -> None:
    """Rebuild the damaged disk in `folder` from its intact rows.

    `finding` describes the damage. It is stored under `DAMAGE` on the new disk, for the node to act on. `storage_mb`
    is the size of the node's store, which pieces that come back must fit. The new database states `cluster`.
    """
    aside = folder / SET_ASIDE
    shutil.rmtree(aside, ignore_errors=True)
    (aside / BLOBS).mkdir(mode=0o700, parents=True, exist_ok=True)  # A bad inode may have stayed.
    _take_over(folder)
    drop_unfinished_remains(folder)
    holes = copy_database(folder, aside)
    files = {path.name for path in (folder / BLOBS).iterdir()}
    with _replacement(folder, cluster) as new:
        taken: set[int] = set()
        for row, data in _gather(aside, taken):
            if row.file is None or row.file in files:
                _fill(new, [(row, data)])
                taken.update(_digest(*piece) for piece in _unpacked(row, data))
        gone_through = [old for old in all_remains(folder) if _bring_back(old, folder, new, storage_mb)]
        (kept,) = new.execute("SELECT count(*) FROM blobs WHERE bucket != ?", (DAMAGE,)).fetchone()
        _fill(new, [(damage_row(finding, kept), b"")])
        unnamed = files - {file for (file,) in new.execute("SELECT file FROM blobs")}
        if holes:
            keep_remains(folder, aside, Notes(holes, taken))
    for name in unnamed:
        with suppress(OSError):
            (folder / BLOBS / name).replace(aside / BLOBS / name)
    for remains in gone_through:
        if remains.notes.holes or remains.notes.waiting_mb:
            remains.save()
        else:
            shutil.rmtree(remains.folder, ignore_errors=True)
    forget_failed_starts(folder)
    (folder / DAMAGE_FOUND).unlink(missing_ok=True)


def room_mb(db: sqlite3.Connection, storage_mb: float) -> float:
    """Return how much the pieces in `db` leave free of a store of `storage_mb`."""
    rows = db.execute(f"SELECT {ROW} FROM blobs WHERE bucket = ?", (PIECES,)).fetchall()
    used_mb = sum(size_mb_of(row.label) for row in map(Row._make, rows) if row.is_intact())
    return max(storage_mb - used_mb, 0) + _ROUNDING_MB


def _gather(folder: Path, taken: set[int]) -> Iterator[_Blob]:
    """Yield the intact blobs of the copy in `folder` whose digests are not in `taken`, and add theirs to it."""
    _mend_first_page(folder / DATABASE)
    read: set[int] = set()
    idle_rounds = 0
    while idle_rounds < _ROUNDS:
        before, failed = len(read), list[str]()
        with closing(open_from_outside(folder)) as old:
            for blob in _intact_blobs(old, folder, read, failed):
                if (digest := _digest(*blob)) not in taken:
                    taken.add(digest)
                    yield blob
        _read_through(folder)
        if not failed:
            return
        idle_rounds = idle_rounds + 1 if len(read) == before else 0


def _digest(row: Row, data: bytes | None) -> int:
    return row.checksum ^ zlib.crc32(data or b"")


def _unpacked(row: Row, data: bytes | None) -> list[_Blob]:
    """Return each piece of a pack as a row of its own, yet without a key. Any other row gives none."""
    pieces = unpack(row.label, data or b"") if row.bucket == PIECES else []
    return [(Row.of(PIECES, "", label), its_data) for label, its_data in pieces]


def _bring_back(remains: Remains, folder: Path, db: sqlite3.Connection, storage_mb: float) -> bool:
    """Add to `db` what `remains` have gained since the last salvage, and return whether all of it could be read.

    Nothing that the node has written since is replaced, but a blob that it got with zeros in its data is. A piece
    for which there is no room is left for a later salvage, so those of a pack come back one by one.
    """
    query = f"SELECT {ROW}, data FROM blobs WHERE bucket = ? AND key = ?"
    taken = remains.notes.taken
    had = taken.copy()
    (serial,) = db.execute("SELECT max(0 + key) FROM blobs WHERE bucket = ?", (PIECES,)).fetchone()
    serial = serial or 0
    free_mb, remains.notes.waiting_mb = room_mb(db, storage_mb), 0.0

    def restore(row: Row, key: str, data: bytes | None) -> None:
        if file := row.file and secrets.token_hex(16):
            os.link(remains.folder / BLOBS / str(row.file), folder / BLOBS / file)
        _fill(db, [(Row.of(row.bucket, key, row.label, file), data)])

    try:
        for row, data in _gather(remains.folder, taken):
            if row.bucket not in _IRREPLACEABLE or (
                row.file and not (remains.folder / BLOBS / row.file).exists()
            ):
                continue
            found = db.execute(query, row[:2]).fetchone()
            is_mended = found and Row._make(found[:-1]) == row and _digest(row, found[-1]) in had
            if is_mended or (row.bucket != PIECES and not found):
                taken.update(_digest(*piece) for piece in _unpacked(row, data))
                restore(row, row.key, data)
            elif row.bucket == PIECES:
                packed = _unpacked(row, data)
                for piece in [it for it in packed if _digest(*it) not in taken] if packed else [(row, data)]:
                    if (size_mb := size_mb_of(piece[0].label)) > free_mb:
                        remains.notes.waiting_mb += size_mb
                        taken.discard(_digest(row, data))
                        continue
                    key = (
                        str(serial + 1) if found or packed else row.key
                    )  # Its number may have gone to another.
                    serial, free_mb = max(serial, int(key)), free_mb - size_mb
                    taken.add(_digest(*piece))
                    restore(piece[0], key, piece[1])
    except OSError:
        return False
    finally:
        sync_folder(folder / BLOBS)
    return True


@contextmanager
def _replacement(folder: Path, cluster: str) -> Iterator[sqlite3.Connection]:
    draft = folder / _DRAFT
    shutil.rmtree(draft, ignore_errors=True)
    draft.mkdir(mode=0o700)
    with closing(connect(draft / DATABASE, cluster)) as db:
        yield db
        total = sum(checksum for (checksum,) in db.execute("SELECT checksum FROM blobs"))
        db.execute("UPDATE totals SET checksum = ?", (str(total),))
        db.commit()
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    (draft / DATABASE).replace(folder / _FINISHED)
    sync_folder(folder)
    _take_over(folder)
    shutil.rmtree(draft)


def _take_over(folder: Path) -> None:
    """Put a finished database in the place of the old one, which is of no use once its log has gone."""
    if (folder / _FINISHED).exists():
        for name in (COMMITS, WAL, WAL_INDEX):
            (folder / name).unlink(missing_ok=True)
        sync_folder(folder)
        (folder / _FINISHED).replace(folder / DATABASE)
        sync_folder(folder)


def _fill(db: sqlite3.Connection, blobs: Iterable[_Blob]) -> None:
    rows = ((*row, data) for row, data in blobs)
    db.executemany("INSERT OR REPLACE INTO blobs VALUES (?, ?, ?, ?, ?, ?)", rows)


def _read_through(folder: Path) -> None:
    """Read all of the database in `folder` as SQLite would, and so raise `OSError` if the device gives errors."""
    for path in (folder / name for name in (DATABASE, WAL) if (folder / name).exists()):
        with path.open("rb") as file:
            for offset in range(0, path.stat().st_size, PAGE_BYTES):
                os.pread(file.fileno(), PAGE_BYTES, offset)


def _mend_first_page(path: Path) -> None:
    """Overwrite the first page of the database at `path` with that of a new, empty database.

    SQLite reads nothing if this page is damaged. It holds only the header and the schema, which are alike on every
    node's disk.
    """
    with closing(connect(path.with_name(_DRAFT))):
        pass
    page = bytearray(path.with_name(_DRAFT).read_bytes()[:PAGE_BYTES])
    path.with_name(_DRAFT).unlink()
    page[_PAGE_COUNT] = bytes(4)
    path.touch(0o600)
    with path.open("r+b") as file:
        file.write(page)


def _intact_blobs(db: sqlite3.Connection, folder: Path, read: set[int], failed: list[str]) -> Iterator[_Blob]:
    """Yield every intact row whose number is not in `read`, and add it. Add each query that fails to `failed`.

    A scan ends at a bad page, so the table and its index are scanned from both ends.
    """
    most = sum((folder / name).stat().st_size for name in _FILES if (folder / name).exists())
    # Without this setting, SQLite refuses to read a truncated file.
    list(_until_damage(db, failed, "PRAGMA writable_schema = ON"))
    numbers: set[int] = set()
    for order in ("rowid", "rowid DESC", "bucket, key", "bucket DESC, key DESC"):
        scan = _until_damage(db, failed, f"SELECT rowid FROM blobs ORDER BY {order}")
        numbers.update(number for (number,) in islice(scan, most) if isinstance(number, int))
    for number in sorted(numbers - read):
        query = f"SELECT {ROW}, CAST(data AS BLOB) FROM blobs WHERE rowid = ?"
        for *fields, data in _until_damage(db, failed, query, number):
            read.add(number)
            if (row := Row._make(fields)).is_intact():
                yield row, data


def _until_damage(
    db: sqlite3.Connection, failed: list[str], query: str, *values: object
) -> Iterator[sqlite3.Row]:
    try:
        yield from db.execute(query, values)
    except ERRORS as error:
        if not is_damage(error):
            raise
        failed.append(query)
