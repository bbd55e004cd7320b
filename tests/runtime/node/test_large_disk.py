"""A large disk opens without being read through, and still never gives a wrong label or misses one."""

import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from overfly.model.inventory import Damaged, Row
from overfly.model.ports import DAMAGE
from overfly.runtime.node import disk as disks
from overfly.runtime.node.database import BLOBS, DATABASE
from overfly.runtime.node.disk import LARGE_BYTES, SqliteDisk, damage, is_sound

KEYS = [f"{number:04d}" for number in range(1000)]


@pytest.fixture
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setattr(disks, "MAX_RANGES_IN_MEMORY", 8)
    with closing(SqliteDisk(tmp_path / "disk")) as disk:
        for key in KEYS:
            disk.put("a", key, key.encode(), b"")
        disk.scrub()
    return tmp_path / "disk"


def check_in_the_background(disk: SqliteDisk) -> None:
    disk.scrub()
    disk._structure._running.exception()
    disk.scrub()


def test_it_opens_on_a_few_rows(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    read, is_intact = [], Row.is_intact
    monkeypatch.setattr(Row, "is_intact", lambda row: read.append(row) or is_intact(row))
    SqliteDisk(folder).close()
    assert len(read) < 10


def test_it_keeps_what_was_synced_through_writes_deletions_and_kills(folder: Path) -> None:
    draw, synced = random.Random(0), {("a", key): key.encode() for key in KEYS}
    for _ in range(30):
        with closing(SqliteDisk(folder)) as disk:
            assert {(b, key): label for b in ("a", "b", DAMAGE) for key, label in disk.labels(b)} == synced
            bucket, first, written = draw.choice("ab"), draw.randrange(900), dict(synced)
            for key in KEYS[first : first + 100]:
                disk.delete(bucket, key)
                written.pop((bucket, key), None)
            for key in draw.sample(KEYS, 60):
                disk.put(bucket, key, label := draw.randbytes(4), b"")
                written[bucket, key] = label
            if draw.random() < 0.7:
                disk.sync()
                synced = written
    assert is_sound(folder)


@pytest.mark.parametrize("bucket", ["a", "inventory of a"])
@pytest.mark.parametrize("is_read", [True, False])
def test_missing_rows_are_found_by_a_read_or_in_the_background(
    folder: Path, bucket: str, is_read: bool
) -> None:
    with closing(sqlite3.connect(folder / DATABASE)) as db, db:
        db.execute("DELETE FROM blobs WHERE bucket = ? AND key BETWEEN '0400' AND '0600'", (bucket,))
    with closing(SqliteDisk(folder)) as disk, pytest.raises(Damaged):
        disk.label("a", "0500x") if is_read else check_in_the_background(disk)
    with closing(SqliteDisk(folder)) as disk:
        assert disk.label(DAMAGE, DAMAGE) and (disk.label("a", "0999"), disk.label("a", "0500x")) == (
            b"0999",
            None,
        )


def answers(folder: Path) -> tuple[dict[str, bytes | None], bool]:
    with closing(SqliteDisk(folder)) as disk:
        return {key: disk.label("a", key) for key in KEYS}, disk.label(DAMAGE, DAMAGE) is not None


def test_no_damage_changes_an_answer(folder: Path, tmp_path: Path) -> None:
    for seed in range(60):
        damage(copy := shutil.copytree(folder, tmp_path / str(seed)), random.Random(seed))
        try:
            labels, is_salvaged = answers(copy)
        except Damaged:  # The node stops, and its next start salvages the disk.
            labels, is_salvaged = answers(copy)
        assert all(label == key.encode() or (is_salvaged and label is None) for key, label in labels.items())


def test_rows_that_were_written_without_keeping_the_ranges_are_taken_in(folder: Path) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(disks.StoredInventory, "found_in", lambda *_: None)
        patch.setattr(disks, "MAX_RANGES_IN_MEMORY", 10**9)
        with closing(SqliteDisk(folder)) as disk:
            disk.put("a", "0500x", b"new", b"")
            disk.sync()
    with closing(SqliteDisk(folder)) as disk:
        assert dict(disk.labels("a"))["0500x"] == b"new" and disk.label(DAMAGE, DAMAGE) is None
    assert is_sound(folder)


def test_only_the_files_that_a_kill_has_left_are_removed(folder: Path) -> None:
    with closing(SqliteDisk(folder)) as disk:
        disk.put("b", "old", b"", data := bytes(LARGE_BYTES + 1))
        disk.sync()
        disk.put("b", "lost", b"", data)
    with closing(SqliteDisk(folder)) as disk:
        disk.put("b", "new", b"", data)
        check_in_the_background(disk)
        assert (
            disk.get("b", "old") == disk.get("b", "new") == data
            and len(list((folder / BLOBS).iterdir())) == 2
        )
