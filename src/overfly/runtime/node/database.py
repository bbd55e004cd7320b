"""The files of a node's disk, the tables in its database, and which of SQLite's errors mean damage."""

import sqlite3
import zlib
from collections.abc import Sequence
from pathlib import Path

from overfly.model.inventory import Damaged, Row

DATABASE = "disk.sqlite"
WAL = DATABASE + "-wal"
WAL_INDEX = DATABASE + "-shm"
BLOBS = "blobs"
"""The folder of the blobs that are too large for the database."""
COMMITS = "commits"
"""The name of a file that counts the database's commits.

SQLite silently ignores a write-ahead log from the point of any damage, and this separate count reveals the loss.
"""
DAMAGE_FOUND = "damage-found"
"""A file that says what damage was found. It exists until the disk has been salvaged."""
SET_ASIDE = "damaged"
"""The folder in which the damaged files are kept after the disk has been salvaged (rebuilt from its intact rows)."""
UNREADABLE = "unreadable"
"""The folder in which databases with unreadable sectors are kept: see `bad_sectors.py`."""

PAGE_BYTES = 1024
"""SQLite's page size. It is small because even the smallest commit writes about six pages."""
ROW = "bucket, key, label, file, checksum"
TABLES = (
    "CREATE TABLE blobs (bucket TEXT, key TEXT, label BLOB, file TEXT, checksum INT, data BLOB,"
    " PRIMARY KEY (bucket, key))",
    "CREATE TABLE totals (commits INT, checksum TEXT)",
)
SMALL_CACHE = "PRAGMA cache_size = -200"
"""Limits SQLite's cache to 200 kB. It would grow to 2 MB in each satellite, with pages that the kernel has too."""
_SETTINGS = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = OFF;
PRAGMA cell_size_check = ON;
PRAGMA wal_autocheckpoint = 1024;
{SMALL_CACHE};
"""

_APPLICATION_ID = slice(68, 72)
"""The bytes of SQLite's file header that hold `application_id` (sqlite.org/fileformat.html)."""

ERRORS = (sqlite3.DatabaseError, UnicodeDecodeError, MemoryError)
"""The exceptions that the `sqlite3` module can raise for a damaged file.

`UnicodeDecodeError` arises when SQLite's own error message is not valid text.
"""
_NO_DAMAGE = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PERM,
)
_IOERR_CORRUPTFS = sqlite3.SQLITE_IOERR | 33 << 8
"""How SQLite reports a device's `EIO` while it opens a database. Not every build of Python names this code."""
_READ_ERRORS = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ, _IOERR_CORRUPTFS)


def is_damage(error: BaseException) -> bool:
    """Return whether `error` means that the database is damaged, as opposed to full, busy or inaccessible."""
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
    return isinstance(error, ERRORS) and (code in _READ_ERRORS or code & 0xFF not in _NO_DAMAGE)


def connect(path: Path, cluster: str = "") -> sqlite3.Connection:
    """Open a database for its one writer. A new one gets its tables, and states its `cluster` with its first write."""
    db = sqlite3.connect(path, isolation_level="IMMEDIATE", timeout=30)
    db.execute(f"PRAGMA page_size = {PAGE_BYTES}")
    if cluster and not path.stat().st_size:
        db.execute(f"PRAGMA application_id = {_id_of(cluster)}")
    db.executescript(_SETTINGS)
    if not tables_of(db):
        db.executescript(f"BEGIN; {'; '.join(TABLES)}; INSERT INTO totals VALUES (0, '0'); COMMIT;")
    return db


def may_be_foreign(path: Path, cluster: str) -> bool:
    """Return whether a database has been written, and does not state `cluster`. It needs no other file for that.

    Do not call this in a process that has the database open, since closing the file would drop SQLite's locks.
    """
    try:
        with path.open("rb") as file:
            header = file.read(_APPLICATION_ID.stop)
    except OSError:
        return path.exists()
    return bool(header) and int.from_bytes(header[_APPLICATION_ID]) != _id_of(cluster)


def _id_of(cluster: str) -> int:
    """It is positive, since SQLite's field has a sign, and is 0 in a database that states nothing."""
    return zlib.crc32(cluster.encode()) >> 1 | 1


def open_from_outside(folder: Path, mode: str = "ro", timeout_s: float = 0) -> sqlite3.Connection:
    """Open the existing database in `folder`. In the read-only mode `ro`, even closing it leaves the data unchanged."""
    uri = f"{(folder / DATABASE).absolute().as_uri()}?mode={mode}"
    return sqlite3.connect(uri, uri=True, timeout=timeout_s)


def tables_of(db: sqlite3.Connection) -> tuple[str, ...]:
    return tuple(sql for (sql,) in db.execute("SELECT sql FROM sqlite_master WHERE type = 'table'"))


def row_at(db: sqlite3.Connection, bucket: str, key: str) -> Row | None:
    """Return a verified row. None does not show that there is no such row, since damage may hide it."""
    fields = db.execute(f"SELECT {ROW} FROM blobs WHERE bucket = ? AND key = ?", (bucket, key)).fetchone()
    return None if fields is None else verified_row(fields, bucket, key)


def verified_row(fields: Sequence[object], bucket: str, key: str) -> Row:
    row = Row._make(fields)
    if row[:2] != (bucket, key) or not row.is_intact():
        raise Damaged("a row does not match its checksum")
    return row
