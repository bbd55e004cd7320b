"""A node's disk: SQLite in WAL mode, with large blobs in files beside it.

- Writes gather in one transaction, and `sync` commits it with one fdatasync of the log.
- A blob's file is durable before the row that names it, and is removed only after the row is. Files that no
  row names are what a crash left, and go when the disk is next opened.
- The database is not locked exclusively, so it can be looked at, and damaged, from outside while its node
  runs. `Onlooker`, `holds`, `corrupt` and `copy_synced` do that, and never wait for the node.
"""

import os
import random
import secrets
import shutil
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import closing
from pathlib import Path

LARGE_BYTES = 256 * 1024
"""Above this, writing a blob twice (log, then database) costs more than a file's two extra syncs."""

_FILES_AT_ONCE = 16
"""More are removed on a thread: freeing a gigabyte can take the file system over a second."""
_DATABASE = "disk.sqlite"
_FILES = "blobs"
# A commit writes half a dozen pages however little it holds, so they are small.
_SETUP = """
PRAGMA page_size = 1024;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = OFF;
PRAGMA wal_autocheckpoint = 1024;
CREATE TABLE IF NOT EXISTS blobs (
    shelf TEXT NOT NULL, key TEXT NOT NULL, file TEXT, label BLOB NOT NULL, data BLOB,
    PRIMARY KEY (shelf, key)
);
"""
_ONE = "FROM blobs WHERE shelf = ? AND key = ?"


def sync_folder(folder: Path) -> None:
    """Make the names in a folder durable."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_durably(path: Path, data: bytes) -> None:
    """After a crash the file is whole: old or new. Only its owner can read it."""
    draft = path.with_name(path.name + ".new")
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(path.parent)


class SqliteDisk:
    def __init__(self, folder: Path) -> None:
        self._files = folder / _FILES
        self._files.mkdir(parents=True, exist_ok=True)
        sync_folder(folder.parent)
        self._db = sqlite3.connect(folder / _DATABASE, isolation_level="IMMEDIATE", timeout=30)
        self._db.executescript(_SETUP)
        self._unnamed: list[str] = []
        named = {file for (file,) in self._db.execute("SELECT file FROM blobs WHERE file IS NOT NULL")}
        for path in self._files.iterdir():
            if path.name not in named:
                path.unlink()

    def put(self, shelf: str, key: str, label: bytes, data: bytes) -> None:
        self._give_up_file(shelf, key)
        file = None
        if len(data) > LARGE_BYTES:
            file = secrets.token_hex(16)
            write_durably(self._files / file, data)
        row = (shelf, key, file, label, None if file else data)
        self._db.execute("INSERT OR REPLACE INTO blobs VALUES (?, ?, ?, ?, ?)", row)

    def relabel(self, shelf: str, key: str, label: bytes) -> None:
        self._db.execute("UPDATE blobs SET label = ? WHERE shelf = ? AND key = ?", (label, shelf, key))

    def move(self, shelf: str, key: str, to_shelf: str, to_key: str, label: bytes) -> None:
        self.delete(to_shelf, to_key)
        query = "UPDATE blobs SET shelf = ?, key = ?, label = ? WHERE shelf = ? AND key = ?"
        self._db.execute(query, (to_shelf, to_key, label, shelf, key))

    def get(self, shelf: str, key: str) -> bytes | None:
        row = self._db.execute(f"SELECT file, data {_ONE}", (shelf, key)).fetchone()
        if row is None:
            return None
        file, data = row
        return (self._files / str(file)).read_bytes() if file else bytes(data)

    def label(self, shelf: str, key: str) -> bytes | None:
        row = self._db.execute(f"SELECT label {_ONE}", (shelf, key)).fetchone()
        return row[0] if row else None

    def delete(self, shelf: str, key: str) -> None:
        self._give_up_file(shelf, key)
        self._db.execute(f"DELETE {_ONE}", (shelf, key))

    def labels(self, shelf: str, after: str = "") -> Iterator[tuple[str, bytes]]:
        # In pages, because a cursor that is left half read would keep the log from being reused.
        query = "SELECT key, label FROM blobs WHERE shelf = ? AND key > ? ORDER BY key LIMIT 128"
        while page := self._db.execute(query, (shelf, after)).fetchall():
            yield from page
            after = page[-1][0]

    def sync(self) -> None:
        self._db.commit()
        if len(self._unnamed) > _FILES_AT_ONCE:
            threading.Thread(target=self._unlink, args=[self._unnamed], daemon=True).start()
        else:
            self._unlink(self._unnamed)
        self._unnamed = []

    def _unlink(self, files: list[str]) -> None:
        for file in files:
            (self._files / file).unlink(missing_ok=True)

    def _give_up_file(self, shelf: str, key: str) -> None:
        row = self._db.execute(f"SELECT file {_ONE}", (shelf, key)).fetchone()
        if row and row[0]:
            self._unnamed.append(row[0])


class Onlooker:
    """Reads the synced labels of a disk that another process has open."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._db: sqlite3.Connection | None = None

    def label(self, shelf: str, key: str) -> bytes | None:
        """None also if the disk is not there yet, or its node is in the way."""
        try:
            self._db = self._db or _visit(self._folder)
            row = self._db.execute(f"SELECT label {_ONE}", (shelf, key)).fetchone()
        except sqlite3.OperationalError:
            return None
        return row[0] if row else None


def holds(folder: Path, shelf: str) -> bool:
    """Whether the disk in `folder` has anything synced on that shelf. If its node is in the way, it may."""
    if not (folder / _DATABASE).exists():
        return False
    try:
        with closing(_visit(folder)) as db:
            return db.execute("SELECT 1 FROM blobs WHERE shelf = ?", (shelf,)).fetchone() is not None
    except sqlite3.OperationalError as error:
        return error.sqlite_errorcode != sqlite3.SQLITE_ERROR  # Killed before it had made its table.


def corrupt(folder: Path, shelves: Sequence[str], chance: random.Random) -> bool:
    """Flip bytes in one blob on these shelves. False if there is none, or its node is in mid-write."""
    query = "SELECT rowid FROM blobs WHERE shelf = ? AND (file IS NOT NULL OR length(data) > 0)"
    try:
        with closing(_visit(folder)) as db:
            db.execute("BEGIN IMMEDIATE")
            rows = [row for shelf in shelves for (row,) in db.execute(query, (shelf,))]
            if not rows:
                return False
            row = chance.choice(rows)
            (file,) = db.execute("SELECT file FROM blobs WHERE rowid = ?", (row,)).fetchone()
            with (folder / _FILES / file).open("r+b") if file else db.blobopen("blobs", "data", row) as blob:
                blob.seek(0, os.SEEK_END)
                offset = chance.randrange(blob.tell())
                blob.seek(offset)
                flipped = bytes(byte ^ chance.randrange(1, 256) for byte in blob.read(8))
                blob.seek(offset)
                blob.write(flipped)
            db.commit()
            return True
    except sqlite3.OperationalError:
        return False


def copy_synced(folder: Path, copy: Path) -> bool:
    """Copy what a crash just now would leave. False, and no copy, if its node is in the way."""
    (copy / _FILES).mkdir(parents=True, exist_ok=True)
    try:
        with closing(_visit(folder)) as db:
            db.execute("VACUUM INTO ?", (str(copy / _DATABASE),))
        with closing(_visit(copy)) as db:
            for (file,) in db.execute("SELECT file FROM blobs WHERE file IS NOT NULL").fetchall():
                shutil.copyfile(folder / _FILES / file, copy / _FILES / file)
    except (sqlite3.OperationalError, FileNotFoundError):
        shutil.rmtree(copy)
        return False
    return True


def _visit(folder: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"{(folder / _DATABASE).absolute().as_uri()}?mode=rw", uri=True, timeout=0)
