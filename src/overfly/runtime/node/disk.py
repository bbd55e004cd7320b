"""A node's disk: SQLite in WAL mode, with large blobs in files beside it.

- Writes gather in one transaction, and `sync` commits it with one fdatasync of the log.
- A blob's file is durable before the row that names it, and is removed only after the row is. Files that no
  row names are what a crash left, and go when the disk is next opened.
- A row is trusted only if it matches its checksum, and a key counts as absent only once the rows around it have been
  verified (`model/inventory.py`). If damage is found while the disk is open, the node stops instead of answering.
  Opening a damaged disk salvages it, which keeps the intact rows. So to a node, damage looks like a restart with some
  rows missing, which nodes can recover from.
- SQLite's own structure has no checksums: its links between pages, and the table's copy of each key, which a
  read by the index never sees. `PRAGMA integrity_check` covers those, at opening and repeatedly after that.
- A large disk is not read through when it is opened, since it stores its inventory (`stored_inventory.py`). Its
  structure and its sums are then checked in the background, which also removes the files that no row names.
- The database is not locked exclusively, so other processes can read it, or inject damage, while its node runs.
  `DiskReader`, `holds`, `corrupt` and `copy_synced` do that, and never wait for the node.
"""

import math
import os
import random
import secrets
import shutil
import sqlite3
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress
from functools import cached_property
from itertools import islice
from pathlib import Path
from typing import Literal, NoReturn

import numpy as np

from overfly.dtn.packs import extents_in
from overfly.model.errors import Unavailable, Unreadable
from overfly.model.inventory import Damaged, Inventory, KeyRange, Row
from overfly.processes.forks import say
from overfly.runtime.durable import read_if_readable, sync_folder, write_durably
from overfly.runtime.node.bad_sectors import HAS_ROOM, READ_AGAIN, read_again, stop_waiting
from overfly.runtime.node.database import (
    BLOBS,
    COMMITS,
    DAMAGE_FOUND,
    DATABASE,
    ERRORS,
    PAGE_BYTES,
    ROW,
    SMALL_CACHE,
    TABLES,
    WAL,
    WAL_INDEX,
    connect,
    is_damage,
    open_from_outside,
    row_at,
    tables_of,
    verified_row,
)
from overfly.runtime.node.orphans import Orphans
from overfly.runtime.node.salvage import room_mb, salvage
from overfly.runtime.node.staged_file import WRITERS, StagedFile, has_ample_room
from overfly.runtime.node.stored_inventory import StoredInventory

LARGE_BYTES = 256 * 1024
"""Blobs larger than this are stored in files of their own.

SQLite would write them twice, to its log and then to the database, which costs more than a file's two extra syncs.
"""

MAX_RANGES_IN_MEMORY = 4096
"""A disk with more key ranges than this is large. Verifying the rows of so many takes about a second."""

_FILES_AT_ONCE = 16
"""The most files that `sync` deletes itself. More go to a thread, since freeing a gigabyte can take over a second."""
_SCRUB_RANGES = 32
"""How many key ranges one step of a scrub reads. It then takes a few milliseconds."""
_PAGES_PER_SCRUB = 4096
"""The database pages per scrub step that are allowed for SQLite's integrity check.

A database with N times this many pages is checked once in N steps, so larger ones are checked less often.
"""
_CHECKS_PER_READ_AGAIN = 8
"""Unreadable sectors are tried again with one integrity check in this many, since a device may labour over each."""
_FILE_MISSING = "one of its files is missing"
_ONE = "FROM blobs WHERE bucket = ? AND key = ?"
_INTO = "INTO blobs VALUES (?, ?, ?, ?, ?, ?)"
_RELABEL = "UPDATE blobs SET label = ?, checksum = ?, data = ? WHERE bucket = ? AND key = ?"
_WITH_DATA = f"SELECT {ROW}, CAST(data AS BLOB) {_ONE}"


def _raise(finding: str) -> NoReturn:
    raise Damaged(finding)


class _Guard:
    """Passes each error of the disk within a `with` block to `fail`. A generator would cost as much as a query."""

    def __init__(self, fail: Callable[[Exception], NoReturn]) -> None:
        self._fail = fail

    def __enter__(self) -> None:
        pass

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if error is not None and isinstance(error, (Damaged, OSError, *ERRORS)):
            self._fail(error)


class SqliteDisk:
    def __init__(
        self,
        folder: Path,
        stop: Callable[[str], NoReturn] = _raise,
        storage_mb: float = math.inf,
        cluster: str = "",
    ) -> None:
        """Open the disk, and salvage it first if it is damaged. `stop` is called for damage that is found later.

        `storage_mb` is the size of a satellite's store, which a salvage does not overfill. A new database
        states `cluster`.
        """
        self._storage_mb = storage_mb
        self.on_error: Callable[[Exception], None] = lambda _: None
        """Called with an error that is no damage, such as that of a full disk, before it is raised."""
        self._folder, self._files, self._stop = folder, folder / BLOBS, stop
        self._guard = _Guard(self._fail)
        self._files.mkdir(parents=True, exist_ok=True)
        sync_folder(folder.parent)
        read_again(folder)
        try:
            self._inventory, self._commits, named = _verify_all(folder)
        except (Damaged, *ERRORS) as error:
            salvage(folder, _note_damage(folder, error), storage_mb, cluster)
            self._inventory, self._commits, named = _verify_all(folder)
        with self._guard:
            self._db = connect(folder / DATABASE, cluster)
        if isinstance(self._inventory, StoredInventory):
            self._inventory.db = self._db
        self._counter = os.open(folder / COMMITS, os.O_WRONLY | os.O_CREAT, 0o600)
        self._checkpointed = 0
        """The count of commits when the log was last emptied."""
        # The last commit may be only in the kernel's cache, if its sync failed or was cut short by a kill. Another sync
        # would not do, since Linux marks pages as clean when it has failed to write them. So they are written again.
        # Nor may later commits follow it in the same log, as they would unless all who read that log have finished.
        with self._guard:
            is_emptied = self._empty_log("RESTART")
        if not is_emptied:
            self._db.close()
            os.close(self._counter)
            raise OSError("another process is reading its database, and does not finish")
        self._count_commits()
        self._unnamed: list[str] = []
        self._prefix = secrets.token_hex(4)
        """How the names of the files begin that are written from now on."""
        if named is not None:
            self._unlink([path.name for path in self._files.iterdir() if path.name not in named])
        self.orphans = Orphans(folder)
        self._cached: int | None = None
        """The database's file, once its cache has been dropped. To close it would drop SQLite's locks on it."""
        self._inodes = self._inodes_now()
        self._to_scrub: Iterator[tuple[str, str]] = iter(())
        self._structure = _StructureCheck(folder, self._prefix if named is None else None)
        self._store_large_inventory()

    def put(self, bucket: str, key: str, label: bytes, data: bytes | Path) -> None:
        """Write a blob. A path is that of a staged file, which is durable already."""
        if not isinstance(data, Path) and len(data) > LARGE_BYTES:
            with self._guard:
                write_durably(path := self._new_file(), data)
            data = path
        file, inline = (data.name, None) if isinstance(data, Path) else (None, data)
        row = Row.of(bucket, key, label, file)
        with self._guard:
            # Most keys are new, and then one statement does.
            if not self._db.execute(f"INSERT OR IGNORE {_INTO}", (*row, inline)).rowcount:
                self._forget(bucket, key)
                self._db.execute(f"INSERT OR REPLACE {_INTO}", (*row, inline))
            self._enter(row)

    def stage(self, data: bytes, on_done: Callable[[], None]) -> StagedFile | None:
        if len(data) <= LARGE_BYTES or not has_ample_room(self._files, len(data)):
            return None
        return StagedFile(self._writers, self._new_file(), data, self.put, on_done)

    @cached_property
    def _writers(self) -> ThreadPoolExecutor:
        return ThreadPoolExecutor(WRITERS)

    def _new_file(self) -> Path:
        return self._files / (self._prefix + secrets.token_hex(12))

    def relabel(
        self, bucket: str, key: str, label: bytes, is_whole: Callable[[bytes], bool] | None = None
    ) -> bool:
        with self._guard:
            found = is_whole and self._db.execute(_WITH_DATA, (bucket, key)).fetchone()
            if not (is_whole and found) or (old := verified_row(found[:-1], bucket, key)).file is not None:
                self._rewrite(bucket, key, bucket, key, label)
            elif is_whole(data := found[-1] or b""):
                # SQLite writes a row whole. It is handed the checked bytes, or it would read them once more.
                new = Row.of(bucket, key, label)
                self._db.execute(_RELABEL, (label, new.checksum, data, bucket, key))
                self._inventory.remove(old)
                self._enter(new)
            else:
                return False
        return True

    def move(self, bucket: str, key: str, to_bucket: str, to_key: str, label: bytes) -> None:
        self.delete(to_bucket, to_key)
        self._rewrite(bucket, key, to_bucket, to_key, label)

    def get(self, bucket: str, key: str) -> bytes | None:
        with self._guard:
            found = self._db.execute(_WITH_DATA, (bucket, key)).fetchone()
            if found is None:
                self._confirm_absence(bucket, key)
                return None
            if (row := verified_row(found[:-1], bucket, key)).file is None:
                return bytes(found[-1] or b"")
        try:
            return (self._files / row.file).read_bytes()
        except FileNotFoundError:
            return b""
        except OSError as error:
            raise Unreadable(error.strerror) from None

    def uncache(self, bucket: str, key: str, *, at_any_cost: bool = False) -> None:
        with self._guard:
            row = self._find(bucket, key)
            self._db.execute("PRAGMA shrink_memory")
        if row is not None and row.file is not None:
            _uncache(self._files / row.file)
        elif row is not None and at_any_cost:
            _uncache(self._folder / WAL)  # SQLite holds no lock on this file.
            with suppress(OSError):
                if self._cached is None:
                    self._cached = os.open(self._folder / DATABASE, os.O_RDONLY)
                os.posix_fadvise(self._cached, 0, 0, os.POSIX_FADV_DONTNEED)

    def drop_orphans(self) -> None:
        self.orphans.drop()

    def label(self, bucket: str, key: str) -> bytes | None:
        with self._guard:
            row = self._find(bucket, key)
        return row.label if row else None

    def delete(self, bucket: str, key: str) -> None:
        with self._guard:
            if self._forget(bucket, key):
                self._db.execute(f"DELETE {_ONE}", (bucket, key))

    def buckets(self) -> list[str]:
        return self._inventory.buckets()

    def labels(self, bucket: str, after: str = "") -> Iterator[tuple[str, bytes]]:
        # Read one whole key range at a time. A half-read cursor would keep SQLite from reusing its log.
        start: str | None = after
        while start is not None:
            with self._guard:
                keys, low = self._inventory.range_of(bucket, start), start
                start = keys.end
                rows = self._read(self._db, bucket, keys)
            yield from ((row.key, row.label) for row in rows if row.key > after and row.key >= low)

    def sync(self) -> None:
        if self._db.in_transaction:
            self._commit()
        if not self._unnamed:
            return
        if len(self._unnamed) > _FILES_AT_ONCE:
            threading.Thread(target=self._unlink, args=[self._unnamed], daemon=True).start()
        else:
            self._unlink(self._unnamed)
        self._unnamed = []

    def scrub(self) -> None:
        """Check the next few hundred rows, so that damage is found while other nodes still have good copies.

        The rows are read as they would be after a restart: through a new connection, which opens the files by name and
        has no cache.
        """
        self._store_large_inventory()
        self.sync()
        with self._guard:
            if self._inodes_now() != self._inodes:
                raise Damaged(_FILE_MISSING)
            self._empty_log("PASSIVE")  # One bad byte there would lose all later commits.
            with closing(open_from_outside(self._folder, timeout_s=30)) as db:
                if _totals_of(db) != (self._commits, self._inventory.total):
                    raise Damaged("its latest writes are missing")
                if not (step := list(islice(self._to_scrub, _SCRUB_RANGES))):
                    self._to_scrub = self._inventory.starts()
                    step = list(islice(self._to_scrub, _SCRUB_RANGES))
                for bucket, start in step:
                    self._read(db, bucket, self._inventory.range_of(bucket, start))
            self._structure.step()
            if stop_waiting(self._folder, self._has_room):
                raise Damaged(HAS_ROOM)

    def reusable_bytes(self) -> int:
        """Return the room that deleted rows have left in the database, which new rows take first."""
        with self._guard:
            return int(self._db.execute("PRAGMA freelist_count").fetchone()[0]) * PAGE_BYTES

    def database_bytes(self) -> int:
        """Return the room that the rows take in the database, with the blobs that have no files of their own."""
        with self._guard:
            return (
                int(self._db.execute("PRAGMA page_count").fetchone()[0]) * PAGE_BYTES - self.reusable_bytes()
            )

    def close(self) -> None:
        """Close the disk. What was not synced is lost, as it is when a node is killed."""
        self._structure.close()
        self._db.close()
        os.close(self._counter)
        if self._cached is not None:
            os.close(self._cached)
            self._cached = None

    def _store_large_inventory(self) -> None:
        whole = self._inventory
        if not isinstance(whole, StoredInventory) and whole.count_ranges() > MAX_RANGES_IN_MEMORY:
            with self._guard:
                self._inventory, self._to_scrub = StoredInventory.written(self._db, whole), iter(())
            self._commit()

    def _fail(self, error: Exception) -> NoReturn:
        if isinstance(error, FileNotFoundError):
            error = Damaged(_FILE_MISSING)
        if not (isinstance(error, Damaged) or is_damage(error)):
            self.on_error(error)
        self._stop(_note_damage(self._folder, error))

    def _has_room(self, size_mb: float) -> bool:
        return min(size_mb, self._storage_mb) <= room_mb(self._db, self._storage_mb)

    def _find(self, bucket: str, key: str) -> Row | None:
        """Return a verified row, or None only if there really is no such row."""
        if (row := row_at(self._db, bucket, key)) is None:
            self._confirm_absence(bucket, key)
        return row

    def _confirm_absence(self, bucket: str, key: str) -> None:
        neighbours = self._read(self._db, bucket, self._inventory.range_of(bucket, key))
        if any(neighbour.key == key for neighbour in neighbours):
            raise Damaged("its index has lost a row")

    def _read(self, db: sqlite3.Connection, bucket: str, keys: KeyRange) -> list[Row]:
        below, ends = ("", ()) if keys.end is None else ("AND key < ?", (keys.end,))
        query = f"SELECT {ROW} FROM blobs WHERE bucket = ? AND key >= ? {below} ORDER BY key LIMIT ?"
        rows = list(map(Row._make, db.execute(query, (bucket, keys.start, *ends, keys.rows + 1))))
        self._inventory.confirm(bucket, keys, rows)
        return rows

    def _enter(self, row: Row) -> None:
        if self._inventory.add(row):
            self._read(self._db, row.bucket, self._inventory.range_of(row.bucket, row.key))

    def _forget(self, bucket: str, key: str) -> bool:
        """Remove the row of `key` from the in-memory inventory of checksums, and return whether the row existed.

        If damage has hidden the row from SQLite, it stays in the inventory, so the next read of its range detects the
        loss.
        """
        if (row := row_at(self._db, bucket, key)) is not None:
            self._inventory.remove(row)
            if row.file is not None:
                self._unnamed.append(row.file)
        return row is not None

    def _rewrite(self, bucket: str, key: str, to_bucket: str, to_key: str, label: bytes) -> None:
        query = "UPDATE blobs SET bucket = ?, key = ?, label = ?, file = ?, checksum = ? WHERE bucket = ? AND key = ?"
        with self._guard:
            if (old := self._find(bucket, key)) is not None:
                new = Row.of(to_bucket, to_key, label, old.file)
                self._db.execute(query, (*new, bucket, key))
                self._inventory.remove(old)
                self._enter(new)

    def _empty_log(self, mode: Literal["PASSIVE", "RESTART"]) -> bool:
        """Copy the write-ahead log into the database, durably. The commit after that makes SQLite start a new log.

        Return False if a reader is in the way. Only the mode `RESTART` waits for readers.
        """
        if self._checkpointed != self._commits:
            [(is_busy, pages, copied)] = self._db.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()
            if is_busy or copied != pages:
                return False
            self._commit()
            self._checkpointed = self._commits
        return True

    def _commit(self) -> None:
        self._commits += 1
        with self._guard:
            if isinstance(self._inventory, StoredInventory):
                self._inventory.seal()
            totals = (self._commits, str(self._inventory.total))
            self._db.execute("UPDATE totals SET commits = ?, checksum = ?", totals)
            self._db.commit()
            self._count_commits()

    def _count_commits(self) -> None:
        """Write the number of commits to the `COMMITS` file.

        The file is written after each commit and is not synced, so it may lag behind the database but is never ahead.
        """
        os.pwrite(self._counter, 2 * self._commits.to_bytes(8), 0)

    def _inodes_now(self) -> list[int]:
        inodes = []
        for name in (DATABASE, WAL, WAL_INDEX, BLOBS, COMMITS):
            with suppress(FileNotFoundError):
                inodes.append((self._folder / name).stat().st_ino)
        return inodes

    def _unlink(self, files: list[str]) -> None:
        for file in files:
            _drop(self._files / file)


def _uncache(path: Path) -> None:
    with suppress(OSError), path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _drop(path: Path) -> None:
    """Delete a file that no row names. One that cannot be, as with a bad inode, costs only its room."""
    try:
        path.unlink(missing_ok=True)
    except OSError as error:
        say(f"{path} is no longer needed, but cannot be deleted ({error.strerror}). Check the file system.")


class _StructureCheck:
    """Checks the structure of an open database repeatedly. It runs on a thread, since it reads every page."""

    def __init__(self, folder: Path, new_prefix: str | None) -> None:
        """For a disk that was opened without being read through, `new_prefix` is how its new files' names begin."""
        self._folder, self._new_prefix, self._thread = folder, new_prefix, ThreadPoolExecutor(1)
        self._running: Future[int] | None = None
        self._steps_to_wait = 0
        self._checks = 0

    def step(self) -> None:
        """Raise the error of a check that has finished and failed, if any. Start the next check if it is due."""
        if self._running is not None and self._running.done():
            ended, self._running = self._running, None
            self._steps_to_wait = ended.result() // _PAGES_PER_SCRUB
        self._steps_to_wait -= 1
        if self._running is None and self._steps_to_wait < 0:
            self._running = self._thread.submit(self._check)

    def _check(self) -> int:
        self._checks += 1
        if self._checks % _CHECKS_PER_READ_AGAIN == 0 and read_again(self._folder):
            raise Damaged(READ_AGAIN)
        pages = _check_structure(self._folder)
        if self._checks == 1 and self._new_prefix is not None:
            _finish_opening(self._folder, self._new_prefix)
        return pages

    def close(self) -> None:
        self._thread.shutdown()


def _check_structure(folder: Path) -> int:
    """Run SQLite's integrity check on the database in `folder`. Return its number of pages, or raise `Damaged`.

    The faster `quick_check` is not enough, because it skips the index.
    """
    with closing(open_from_outside(folder, timeout_s=30)) as db:
        db.execute(SMALL_CACHE)
        if (finding := db.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
            raise Damaged(f"its database is malformed ({finding.splitlines()[-1]})")
        return int(db.execute("PRAGMA page_count").fetchone()[0])


def _finish_opening(folder: Path, new_prefix: str) -> None:
    """Check that no row of a large disk is missing, and remove the files from before it was opened that none names."""
    with closing(open_from_outside(folder, timeout_s=30)) as db:
        db.execute("BEGIN")
        # Each half of the checksums is added up by itself, so that SQLite's integers do not overflow.
        high, low = db.execute("SELECT sum(checksum >> 28), sum(checksum & 0xfffffff) FROM blobs").fetchone()
        if (high << 28) + low != _totals_of(db)[1]:
            raise Damaged("rows are missing")
        rows = db.execute(f"SELECT {ROW} FROM blobs WHERE file IS NOT NULL")
        named = np.sort(np.fromiter((hash(verified_row(row, row[0], row[1]).file) for row in rows), np.int64))
    with os.scandir(folder / BLOBS) as entries:
        for name in (entry.name for entry in entries if not entry.name.startswith(new_prefix)):
            if named.searchsorted(hash(name)) == named.searchsorted(hash(name), "right"):
                _drop(folder / BLOBS / name)


def is_sound(folder: Path) -> bool:
    """Return whether a stopped node's disk can be read as it is, and has been written to. Its data is not changed."""
    with suppress(Damaged, OSError, *ERRORS):
        _, commits, _ = _verify_all(folder, even_if_large=True)
        return commits > 0
    return False


def _verify_all(folder: Path, *, even_if_large: bool = False) -> tuple[Inventory, int, set[str] | None]:
    """Verify every row of the disk in `folder`, and raise `Damaged` if anything is wrong.

    Return the inventory of rows, the number of commits, and the names of the blob files that rows refer to.
    Of a large disk only the seal of its inventory is verified, and no names are returned.
    """
    if (folder / DAMAGE_FOUND).exists():
        finding = read_if_readable(folder / DAMAGE_FOUND) or b"it failed a check"
        raise Damaged(finding.decode(errors="replace"))
    counter = read_if_readable(folder / COMMITS) if (folder / COMMITS).exists() else b""
    if counter is None or counter[:8] != counter[8:]:
        raise Damaged("its count of commits is garbled")
    if not (folder / DATABASE).exists() or not (folder / DATABASE).stat().st_size:
        if any((folder / BLOBS).iterdir()) or any(counter):
            raise Damaged("its database is missing")
        return Inventory((), 0), 0, set()
    named: set[str | None] = {None}

    def noting_file(fields: sqlite3.Row) -> Row:
        named.add((row := Row._make(fields)).file)
        return row

    with closing(open_from_outside(folder, timeout_s=30)) as db:
        tables = tables_of(db)
        commits, total = _totals_of(db) if tables or any((folder / BLOBS).iterdir()) else (0, 0)
        if commits < int.from_bytes(counter[:8]):
            raise Damaged("its latest writes are missing")
        if tables and not even_if_large and (stored := StoredInventory.found_in(db, total)):
            return stored, commits, None
        _check_structure(folder)
        files = {path.name for path in (folder / BLOBS).iterdir()}
        rows = db.execute(f"SELECT {ROW} FROM blobs ORDER BY bucket, key") if tables else ()
        inventory = Inventory(map(noting_file, rows), total)
        if named - files != {None}:
            raise Damaged("the file of a blob is missing")
        return inventory, commits, files & named


def _totals_of(db: sqlite3.Connection) -> tuple[int, int]:
    """Return the number of commits and the sum of all rows' checksums, as stored in the `totals` table."""
    if tables_of(db) == TABLES:
        match db.execute("SELECT commits, checksum FROM totals").fetchmany(2):
            case [(int(commits), str(total))] if 0 <= commits < 1 << 62 and total.isdecimal():
                return commits, int(total)
    raise Damaged("its tables are garbled")


def _note_damage(folder: Path, error: Exception) -> str:
    """Mark the disk in `folder` to be salvaged when it is next opened, and return a description of the damage.

    If `error` does not indicate damage, it is raised again instead.
    """
    if not (isinstance(error, Damaged) or is_damage(error)):
        raise error
    finding = str(error) if isinstance(error, Damaged) else f"SQLite cannot use its database ({error})"
    finding = finding[:200].encode("ascii", "replace").decode()
    with suppress(OSError):  # Without the marker, the next start must detect the damage again.
        write_durably(folder / DAMAGE_FOUND, finding.encode())
    return finding


class DiskReader:
    """Reads blobs from a node's disk while another process has it open.

    It sees only synced writes, and cannot tell an absent label from one that damage has hidden.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._db: sqlite3.Connection | None = None

    def label(self, bucket: str, key: str) -> bytes | None:
        """Return a label, or None if it is absent, or if the disk is missing, damaged or locked."""
        try:
            self._db = self._db or open_from_outside(self._folder)
            row = row_at(self._db, bucket, key)
        except (Damaged, *ERRORS):
            self._db = None  # The node will put a new database in its place.
            return None
        return row.label if row else None

    def get(self, bucket: str, key: str) -> bytes | None:
        """Return a blob's data, unchecked, or None if it is absent or cannot be read."""
        try:
            self._db = self._db or open_from_outside(self._folder)
            return _data_in(self._db, self._folder, bucket, key)
        except (Damaged, OSError, *ERRORS):
            self._db = None
            return None


def read_labels(folder: Path, bucket: str, *, may_skip: bool = False) -> list[tuple[str, bytes]]:
    """Return the synced keys and labels in a bucket of a running node's disk. Raises `Unavailable` if it cannot.

    With `may_skip`, a damaged row is left out instead.
    """
    labels = []
    try:
        with closing(open_from_outside(folder, timeout_s=1)) as db:
            for (key,) in db.execute("SELECT key FROM blobs WHERE bucket = ?", (bucket,)).fetchall():
                with suppress(Damaged) if may_skip else nullcontext():
                    if row := row_at(db, bucket, key):
                        labels.append((row.key, row.label))
            return labels
    except (Damaged, *ERRORS) as error:
        raise Unavailable(f"the disk in {folder} cannot be read ({error})") from None


def read_data(folder: Path, bucket: str, key: str) -> bytes | None:
    """Return a synced blob's data from a node's disk, or None if it is absent or cannot be read."""
    try:
        with closing(open_from_outside(folder, timeout_s=1)) as db:
            return _data_in(db, folder, bucket, key)
    except (Damaged, OSError, *ERRORS):
        return None


def _data_in(db: sqlite3.Connection, folder: Path, bucket: str, key: str) -> bytes | None:
    if (found := db.execute(_WITH_DATA, (bucket, key)).fetchone()) is None:
        return None
    file = verified_row(found[:-1], bucket, key).file
    return bytes(found[-1] or b"") if file is None else (folder / BLOBS / file).read_bytes()


def holds(folder: Path, bucket: str) -> bool:
    """Return whether a disk has anything synced in a bucket. A disk that is locked counts as having something."""
    if not (folder / DATABASE).exists():
        return False
    try:
        with closing(open_from_outside(folder)) as db:
            return db.execute("SELECT 1 FROM blobs WHERE bucket = ?", (bucket,)).fetchone() is not None
    except ERRORS as error:
        # A plain SQLITE_ERROR means that the node was killed before it had made its table.
        return getattr(error, "sqlite_errorcode", 0) != sqlite3.SQLITE_ERROR


def corrupt(folder: Path, buckets: Sequence[str], chance: random.Random) -> bool:
    """Inject corruption: flip a few bytes in a random piece or product on the disk in `folder`, chosen from `buckets`.

    Return False if there is none, or if the node is in the middle of a write.
    """
    query = "SELECT rowid, CAST(label AS BLOB), file, length(data) FROM blobs WHERE bucket = ?"
    try:
        with closing(open_from_outside(folder, "rw")) as db:
            db.execute("BEGIN IMMEDIATE")
            places = [
                (row, file, extent)
                for bucket in buckets
                for row, label, file, size in db.execute(query, (bucket,))
                for extent in extents_in(
                    bucket, label, (folder / BLOBS / file).stat().st_size if file else size or 0
                )
            ]
            if not places:
                return False
            row, file, extent = chance.choice(places)
            with (folder / BLOBS / file).open("r+b") if file else db.blobopen("blobs", "data", row) as blob:
                blob.seek(offset := chance.choice(extent))
                flipped = bytes(
                    byte ^ chance.randrange(1, 256) for byte in blob.read(min(8, extent.stop - offset))
                )
                blob.seek(offset)
                blob.write(flipped)
            db.commit()
            return True
    except (OSError, *ERRORS):
        return False


def damage(folder: Path, chance: random.Random) -> None:
    """Inject damage into a stopped node's disk: pick one file, and flip a bit in it, truncate it or delete it."""
    paths = [folder / DATABASE, folder / WAL, *sorted(folder.glob(f"{BLOBS}/*"))[:1]]
    if not (paths := [path for path in paths if path.exists() and path.stat().st_size]):
        return
    path = chance.choice(paths)
    offset = chance.randrange(path.stat().st_size)
    match chance.choice(("flip", "flip", "cut", "delete")):
        case "flip":
            with path.open("r+b") as file:
                (byte,) = os.pread(file.fileno(), 1, offset)
                os.pwrite(file.fileno(), bytes([byte ^ 1 << chance.randrange(8)]), offset)
        case "cut":
            os.truncate(path, offset)
        case "delete":
            path.unlink()


def copy_synced(folder: Path, copy: Path) -> bool:
    """Copy the synced content of a running node's disk from `folder` to `copy`, and return whether that worked.

    If the node's own writes get in the way, no copy is left behind.
    """
    (copy / BLOBS).mkdir(parents=True, exist_ok=True)
    try:
        with closing(open_from_outside(folder, "rw")) as db:
            db.execute("VACUUM INTO ?", (str(copy / DATABASE),))
        with closing(open_from_outside(copy, "rw")) as db:
            for (file,) in db.execute("SELECT file FROM blobs WHERE file IS NOT NULL").fetchall():
                shutil.copyfile(folder / BLOBS / file, copy / BLOBS / file)
    except (FileNotFoundError, *ERRORS):
        shutil.rmtree(copy)
        return False
    return True
