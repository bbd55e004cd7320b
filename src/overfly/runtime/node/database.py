"""The files of a node's disk, the tables in its database, and which of SQLite's errors mean damage."""

import sqlite3
from pathlib import Path

DATABASE = "disk.sqlite"
WAL = DATABASE + "-wal"
WAL_INDEX = DATABASE + "-shm"
BLOBS = "blobs"
"""The folder of the blobs that are too large for the database."""
COMMITS = "commits"
"""A file with a second count of the commits, because SQLite takes a damaged log for one that ends early."""
DAMAGE_FOUND = "damage-found"
"""A file that says what damage was found. It exists until the disk has been salvaged."""
SET_ASIDE = "damaged"
"""The folder that holds what the latest salvage replaced."""

PAGE_BYTES = 1024
"""A commit writes half a dozen pages however little it holds, so they are small."""
ROW = "bucket, key, label, file, checksum"
TABLES = (
    "CREATE TABLE blobs (bucket TEXT, key TEXT, label BLOB, file TEXT, checksum INT, data BLOB,"
    " PRIMARY KEY (bucket, key))",
    "CREATE TABLE totals (commits INT, checksum TEXT)",
)
_SETTINGS = f"""
PRAGMA page_size = {PAGE_BYTES};
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = OFF;
PRAGMA cell_size_check = ON;
PRAGMA wal_autocheckpoint = 1024;
"""

ERRORS = (sqlite3.DatabaseError, UnicodeDecodeError, MemoryError)
"""All that the `sqlite3` module raises over a damaged file. The second is for SQLite's own message."""
_NO_DAMAGE = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PERM,
)


def is_damage(error: BaseException) -> bool:
    """Return whether an error means damage. A disk that is full, busy or out of reach may be perfectly intact."""
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
    is_unreadable = code in (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ)
    return isinstance(error, ERRORS) and (is_unreadable or code & 0xFF not in _NO_DAMAGE)


def connect(path: Path) -> sqlite3.Connection:
    """Open a database for its one writer, and give it its tables if it is new."""
    db = sqlite3.connect(path, isolation_level="IMMEDIATE", timeout=30)
    db.executescript(_SETTINGS)
    if not tables_of(db):
        db.executescript(f"BEGIN; {'; '.join(TABLES)}; INSERT INTO totals VALUES (0, '0'); COMMIT;")
    return db


def visit(folder: Path, mode: str = "ro", timeout_s: float = 0) -> sqlite3.Connection:
    """Open a database that exists. With the mode `ro`, not even closing it changes its files."""
    uri = f"{(folder / DATABASE).absolute().as_uri()}?mode={mode}"
    return sqlite3.connect(uri, uri=True, timeout=timeout_s)


def tables_of(db: sqlite3.Connection) -> tuple[str, ...]:
    return tuple(sql for (sql,) in db.execute("SELECT sql FROM sqlite_master WHERE type = 'table'"))
