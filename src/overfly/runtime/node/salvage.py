"""Replaces a damaged database with a new one that has every row that still matches its checksum.

The old database is set aside, with any blob files that no row refers to any more. They replace whatever an earlier
salvage set aside. Nothing is removed until the new database is durable, so an interrupted salvage is simply done again.

SQLite reports a device's read error as it does damage, but such an error may pass. So the rows are gathered again until
no more turn up, and the salvage is interrupted if the files then cannot be read.
"""

import os
import shutil
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from itertools import islice
from pathlib import Path

from overfly.model.inventory import Row, damage_row
from overfly.model.ports import DAMAGE
from overfly.runtime.durable import sync_folder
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
_PAGE_COUNT = slice(28, 32)
"""The bytes of SQLite's file header that hold the page count (sqlite.org/fileformat.html).

If the count is 0, SQLite uses the size of the file instead.
"""
_FILES = (DATABASE, WAL, WAL_INDEX)
_READ_BYTES = 1 << 20


def salvage(folder: Path, finding: str) -> None:
    """Rebuild the damaged disk in `folder` from its intact rows.

    `finding` describes the damage. It is stored under `DAMAGE` on the new disk, for the node to act on.
    """
    aside = folder / SET_ASIDE
    shutil.rmtree(aside, ignore_errors=True)
    (aside / BLOBS).mkdir(mode=0o700, parents=True)
    for name in (DATABASE, WAL):
        if (folder / name).exists():
            shutil.copy(folder / name, aside / name)
    files = {path.name for path in (folder / BLOBS).iterdir()}
    with _replacement(folder) as new:
        _mend_first_page(aside / DATABASE)
        kept, kept_before = -1, -2
        while kept > kept_before:
            with closing(open_from_outside(aside)) as old:
                _fill(new, (b for b in _intact_blobs(old, aside) if b[0].file is None or b[0].file in files))
            _read_through(aside)
            kept_before = kept
            (kept,) = new.execute("SELECT count(*) FROM blobs WHERE bucket != ?", (DAMAGE,)).fetchone()
        _fill(new, [(damage_row(finding, kept), b"")])
        unnamed = files - {file for (file,) in new.execute("SELECT file FROM blobs")}
    for name in unnamed:
        (folder / BLOBS / name).replace(aside / BLOBS / name)
    (folder / DAMAGE_FOUND).unlink(missing_ok=True)


@contextmanager
def _replacement(folder: Path) -> Iterator[sqlite3.Connection]:
    draft = folder / _DRAFT
    shutil.rmtree(draft, ignore_errors=True)
    draft.mkdir(mode=0o700)
    with closing(connect(draft / DATABASE)) as db:
        yield db
        total = sum(checksum for (checksum,) in db.execute("SELECT checksum FROM blobs"))
        db.execute("UPDATE totals SET checksum = ?", (str(total),))
        db.commit()
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    for name in (COMMITS, WAL, WAL_INDEX):
        (folder / name).unlink(missing_ok=True)
    sync_folder(folder)
    (draft / DATABASE).replace(folder / DATABASE)
    sync_folder(folder)
    shutil.rmtree(draft)


def _fill(db: sqlite3.Connection, blobs: Iterable[tuple[Row, bytes | None]]) -> None:
    rows = ((*row, data) for row, data in blobs)
    db.executemany("INSERT OR REPLACE INTO blobs VALUES (?, ?, ?, ?, ?, ?)", rows)


def _read_through(folder: Path) -> None:
    """Read all of the database in `folder`, and so raise `OSError` if the device gives errors."""
    for path in (folder / name for name in (DATABASE, WAL) if (folder / name).exists()):
        with path.open("rb") as file:
            for offset in range(0, path.stat().st_size, _READ_BYTES):
                os.pread(file.fileno(), _READ_BYTES, offset)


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


def _intact_blobs(db: sqlite3.Connection, folder: Path) -> Iterator[tuple[Row, bytes | None]]:
    """Yield every intact row. A scan ends at a bad page, so the table and its index are scanned from both ends."""
    most = sum((folder / name).stat().st_size for name in _FILES if (folder / name).exists())
    # Without this setting, SQLite refuses to read a truncated file.
    list(_until_damage(db, "PRAGMA writable_schema = ON"))
    numbers: set[int] = set()
    for order in ("rowid", "rowid DESC", "bucket, key", "bucket DESC, key DESC"):
        scan = _until_damage(db, f"SELECT rowid FROM blobs ORDER BY {order}")
        numbers.update(number for (number,) in islice(scan, most) if isinstance(number, int))
    for number in sorted(numbers):
        query = f"SELECT {ROW}, CAST(data AS BLOB) FROM blobs WHERE rowid = ?"
        for *fields, data in _until_damage(db, query, number):
            if (row := Row._make(fields)).is_intact():
                yield row, data


def _until_damage(db: sqlite3.Connection, query: str, *values: object) -> Iterator[sqlite3.Row]:
    try:
        yield from db.execute(query, values)
    except ERRORS as error:
        if not is_damage(error):
            raise
