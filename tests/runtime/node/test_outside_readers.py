"""A reader of a node's disk keeps SQLite from emptying its log, and the node must not take that for done."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from overfly.runtime.node import disk as disk_module
from overfly.runtime.node.database import DATABASE, SET_ASIDE, WAL, connect, open_from_outside
from overfly.runtime.node.disk import SqliteDisk


def reading(folder: Path) -> sqlite3.Connection:
    db = open_from_outside(folder)
    db.execute("BEGIN")
    db.execute("SELECT count(*) FROM blobs").fetchall()
    return db


def save(disk: SqliteDisk, key: str, data: bytes) -> None:
    disk.put("products", key, b"", data)
    disk.sync()


@pytest.mark.parametrize("sees_last_commit", [False, True])
def test_a_disk_does_not_open_while_a_reader_keeps_it_on_its_old_log(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, sees_last_commit: bool
) -> None:
    """That log may end in a commit whose sync has failed, and a power cut would then lose all that follows it."""

    def impatient(path: Path, cluster: str) -> sqlite3.Connection:
        (db := connect(path, cluster)).execute("PRAGMA busy_timeout = 0")
        return db

    monkeypatch.setattr(disk_module, "connect", impatient)
    with closing(SqliteDisk(tmp_path / "running")) as disk:
        save(disk, "a", b"the product")
        folder = shutil.copytree(tmp_path / "running", tmp_path / "node")
    with closing(reading(folder)):
        if not sees_last_commit:
            with closing(connect(folder / DATABASE)) as db, db:
                db.execute("UPDATE totals SET commits = commits + 1")
        with pytest.raises(OSError, match="another process is reading"):
            SqliteDisk(folder)
    salt = (folder / WAL).read_bytes()[16:24]
    with closing(SqliteDisk(folder)) as disk:
        assert disk.get("products", "a") == b"the product" and not (folder / SET_ASIDE).exists()
        assert (folder / WAL).read_bytes()[16:24] != salt


def test_a_scrub_empties_the_log_that_a_reader_kept_the_last_one_from_emptying(tmp_path: Path) -> None:
    with closing(SqliteDisk(tmp_path)) as disk:
        save(disk, "a", b"earlier")
        with closing(reading(tmp_path)):
            save(disk, "b", b"the product")
            disk.scrub()
        disk.scrub()
        assert b"the product" in (tmp_path / DATABASE).read_bytes()
