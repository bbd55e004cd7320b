"""Whatever happens to a disk's files, it gives back what was written or nothing, and says when it has lost some."""

import errno
import os
import random
import shutil
import sqlite3
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from overfly.model.inventory import Damaged
from overfly.model.ports import DAMAGE
from overfly.runtime.node import salvage
from overfly.runtime.node.database import DAMAGE_FOUND, SET_ASIDE, open_from_outside
from overfly.runtime.node.disk import LARGE_BYTES, DiskReader, SqliteDisk

Written = dict[tuple[str, str], bytes]
BUCKETS = ("jobs", "products")
KEYS = [f"key-{number:04d}" for number in range(200)]


def fill(disk: SqliteDisk, chance: random.Random) -> Written:
    """Some of it ends up in the database, and some only in the log."""
    written: Written = {}
    for number in range(400):
        bucket, key = chance.choice(BUCKETS), chance.choice(KEYS)
        if (bucket, key) in written and chance.random() < 0.5:
            disk.delete(bucket, key)
            del written[bucket, key]
        else:
            written[bucket, key] = label = f"label of {bucket} {key}".encode()
            disk.put(
                bucket, key, label, bytes(LARGE_BYTES + 1 if number % 200 == 0 else chance.randrange(1500))
            )
        if number == 300:
            disk.scrub()
        elif number % 40 == 0:
            disk.sync()
    disk.sync()
    return written


def labels_of(disk: SqliteDisk) -> Written:
    listed = {(bucket, key): label for bucket in BUCKETS for key, label in disk.labels(bucket)}
    looked_up = {(bucket, key): disk.label(bucket, key) for bucket in BUCKETS for key in KEYS}
    assert listed == {place: label for place, label in looked_up.items() if label is not None}
    return listed


def damage(folder: Path, chance: random.Random, but: str = "") -> None:
    """Flip, zero, cut or delete in one file. Half of the flips are aimed at a key or a label."""
    path = chance.choice([p for p in sorted(folder.rglob("*")) if p.is_file() and p.name != but])
    path = chance.choice([path, folder / "disk.sqlite", folder / "disk.sqlite-wal"])
    data, how = (
        path.read_bytes(),
        chance.choice(("flip", "flip", "aim", "aim", "head", "zero", "cut", "delete")),
    )
    offset = chance.randrange(min(len(data), 1024) if how == "head" else len(data))
    if how == "delete":
        path.unlink()
    elif how == "cut":
        os.truncate(path, offset)
    else:
        offset = max(0, data.find(b"key-", offset)) + 6 if how == "aim" else offset
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(700) if how == "zero" else bytes([data[offset] ^ 1 << chance.randrange(8)]))


@pytest.fixture(scope="module")
def killed(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Written]:
    """A folder as a kill leaves it."""
    folder = tmp_path_factory.mktemp("killed")
    with closing(SqliteDisk(folder / "running")) as disk:
        written = fill(disk, random.Random(0))
        shutil.copytree(folder / "running", folder / "node")
    return folder / "node", written


def test_damage_to_a_stopped_disk_loses_nothing_unsaid(killed: tuple[Path, Written], tmp_path: Path) -> None:
    alarms = 0
    for seed in range(int(os.environ.get("DAMAGE_SEEDS", "100"))):
        folder = shutil.copytree(killed[0], tmp_path / str(seed))
        damage(folder, random.Random(seed))
        with closing(SqliteDisk(folder)) as disk:
            alarm = disk.label(DAMAGE, DAMAGE)
            with suppress(Damaged):
                found = labels_of(disk)
                assert all(label == "label of {} {}".format(*at).encode() for at, label in found.items()), (
                    seed
                )
                assert alarm or found == killed[1], seed
                disk.put("jobs", KEYS[0], b"", bytes(5000))
                disk.scrub()
        with closing(SqliteDisk(folder)) as disk:
            labels_of(disk)
            alarms += disk.label(DAMAGE, DAMAGE) is not None
        shutil.rmtree(folder)
    assert alarms > 20


@pytest.mark.parametrize("bad_reads", [1, 5, 20])
def test_read_errors_during_a_salvage_lose_no_row(
    killed: tuple[Path, Written], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, bad_reads: int
) -> None:
    """SQLite reports a device's read error as a malformed database. These begin once the files have been copied."""
    folder, pread = shutil.copytree(killed[0], tmp_path / "node"), os.pread
    (folder / DAMAGE_FOUND).write_text("it gave a read error")
    fails = iter([True] * bad_reads)

    def open_on_a_bad_device(path: Path) -> sqlite3.Connection:
        assert path.name == SET_ASIDE
        db = open_from_outside(path)

        def execute(query: str, values: tuple) -> sqlite3.Cursor:
            if next(fails, False):
                raise sqlite3.DatabaseError("database disk image is malformed")
            return db.execute(query, values)

        return SimpleNamespace(execute=execute, close=db.close)

    def read_on_a_bad_device(*place: int) -> bytes:
        if next(fails, False):
            raise OSError(errno.EIO, "Input/output error")
        return pread(*place)

    monkeypatch.setattr(salvage, "open_from_outside", open_on_a_bad_device)
    monkeypatch.setattr(os, "pread", read_on_a_bad_device)
    disk = None
    while disk is None:
        with suppress(OSError):
            disk = SqliteDisk(folder)
    with closing(disk):
        assert labels_of(disk) == killed[1]


@pytest.mark.parametrize("share", [0.0002, 0.002, 0.02])
def test_a_few_reads_in_a_hundred_that_fail_throughout_a_salvage_lose_no_row(
    killed: tuple[Path, Written], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, share: float
) -> None:
    """SQLite reads a page at a time, and each query here needs 100."""
    folder, pread, chance = shutil.copytree(killed[0], tmp_path / "node"), os.pread, random.Random(1)
    (folder / DAMAGE_FOUND).write_text("it gave a read error")

    def open_on_a_bad_device(path: Path) -> sqlite3.Connection:
        db = open_from_outside(path)

        def execute(query: str, values: tuple) -> sqlite3.Cursor:
            if chance.random() > (1 - share) ** 100:
                raise sqlite3.DatabaseError("database disk image is malformed")
            return db.execute(query, values)

        return SimpleNamespace(execute=execute, close=db.close)

    def read_on_a_bad_device(*place: int) -> bytes:
        if chance.random() < share:
            raise OSError(errno.EIO, "Input/output error")
        return pread(*place)

    with monkeypatch.context() as for_now:
        for_now.setattr(salvage, "open_from_outside", open_on_a_bad_device)
        for_now.setattr(os, "pread", read_on_a_bad_device)
        for _ in range(5):
            with suppress(OSError):
                SqliteDisk(folder).close()
    with closing(SqliteDisk(folder)) as disk:
        assert labels_of(disk) == killed[1]


def test_a_sector_that_stays_unreadable_does_not_keep_a_disk_from_opening(
    killed: tuple[Path, Written], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder = shutil.copytree(killed[0], tmp_path / "node")
    (folder / DAMAGE_FOUND).write_text("it gave a read error")

    def reach_the_sector(*_: object) -> None:
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(shutil, "copy", reach_the_sector)
    for _ in range(20):
        with suppress(OSError):
            SqliteDisk(folder).close()
    SqliteDisk(folder).close()


def test_damage_to_a_running_disk_changes_no_answer(tmp_path: Path) -> None:
    stops = 0
    for seed in range(int(os.environ.get("DAMAGE_SEEDS", "40"))):
        chance, folder = random.Random(seed), tmp_path / str(seed)
        with closing(SqliteDisk(folder)) as disk:
            written, onlooker = fill(disk, chance), DiskReader(folder)
            damage(
                folder, chance, but="disk.sqlite-shm"
            )  # Cutting a mapped file is a kill, of the test as well.
            for (bucket, key), label in written.items():
                assert onlooker.label(bucket, key) in (label, None), seed
            try:
                assert labels_of(disk) == written, seed
                disk.scrub()
                assert labels_of(disk) == written, seed
                stopped = False
            except Damaged:
                stopped = True
        del onlooker
        with closing(SqliteDisk(folder)) as disk:
            assert disk.label(DAMAGE, DAMAGE) or (not stopped and labels_of(disk) == written), seed
        stops += stopped
        shutil.rmtree(folder)
    assert stops > 8


@pytest.mark.parametrize("change", ["DELETE FROM blobs", "UPDATE blobs SET key = 'zzz'"])
def test_a_running_disk_does_not_call_a_vanished_key_absent(tmp_path: Path, change: str) -> None:
    disk = SqliteDisk(tmp_path)
    for key in KEYS:
        disk.put("jobs", key, b"delivered", b"")
    disk.sync()
    with closing(sqlite3.connect(tmp_path / "disk.sqlite")) as db, db:
        db.execute(f"{change} WHERE key = 'key-0100'")
    with pytest.raises(Damaged):
        disk.label("jobs", "key-0100")
    with pytest.raises(Damaged):
        list(disk.labels("jobs", after="key-0099"))


def flip_the_tables_copy_of_a_key(data: bytes) -> tuple[int, bytes]:
    return data.index(b"key-0100label"), b"j"


def give_a_page_two_owners(data: bytes) -> tuple[int, bytes]:
    """Return a write that makes one overflow page of a blob link to the successor of another."""
    pages = [at for at in range(0, len(data), 1024) if data[at + 4 : at + 1024] == b"d" * 1020]
    first, second = [at for at in pages if any(data[at : at + 4])][:2]
    return first, data[second : second + 4]


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("spoil", [flip_the_tables_copy_of_a_key, give_a_page_two_owners])
def test_damage_that_no_read_by_the_index_meets_is_found_and_mended(
    tmp_path: Path, spoil: Callable[[bytes], tuple[int, bytes]], is_running: bool
) -> None:
    disk = SqliteDisk(tmp_path)
    for key in KEYS:
        disk.put("jobs", key, b"label", b"d" * 3000)
    disk.scrub()
    if not is_running:
        disk.close()
    offset, wrong = spoil((tmp_path / "disk.sqlite").read_bytes())
    with (tmp_path / "disk.sqlite").open("r+b") as file:
        os.pwrite(file.fileno(), wrong, offset)
    if is_running:
        with closing(disk), pytest.raises(Damaged):
            for _ in range(1000):
                disk.scrub()
                time.sleep(0.01)
    with closing(SqliteDisk(tmp_path)) as disk:
        assert disk.label(DAMAGE, DAMAGE)
        assert len(list(disk.labels("jobs"))) >= len(KEYS) - 1
    with closing(sqlite3.connect(tmp_path / "disk.sqlite")) as db:
        assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_an_onlooker_does_not_believe_a_changed_label(tmp_path: Path) -> None:
    disk = SqliteDisk(tmp_path)
    disk.put("jobs", "port", b"delivered", b"")
    disk.sync()
    with closing(sqlite3.connect(tmp_path / "disk.sqlite")) as db, db:
        db.execute("UPDATE blobs SET label = ?", (b"accepted",))
    assert DiskReader(tmp_path).label("jobs", "port") is None


def test_a_bad_header_costs_no_row_and_only_the_latest_damage_is_kept(
    killed: tuple[Path, Written], tmp_path: Path
) -> None:
    folder, sizes = shutil.copytree(killed[0], tmp_path / "node"), []
    SqliteDisk(folder).close()  # So that the header is not in the log as well.
    for _ in range(3):
        with (folder / "disk.sqlite").open("r+b") as file:
            file.write(b"X")
        with closing(SqliteDisk(folder)) as disk:
            assert labels_of(disk) == killed[1] and disk.label(DAMAGE, DAMAGE)
        sizes.append(sum(path.stat().st_size for path in (folder / "damaged").rglob("*")))
    assert 0 < sizes[2] <= sizes[0]


def test_files_whose_rows_are_lost_are_set_aside_and_not_deleted(tmp_path: Path) -> None:
    product = random.randbytes(LARGE_BYTES + 1)
    with closing(SqliteDisk(tmp_path)) as disk:
        disk.put("products", "port", b"", product)
        disk.sync()
    (tmp_path / "disk.sqlite").unlink()
    with closing(SqliteDisk(tmp_path)) as disk:
        assert disk.label(DAMAGE, DAMAGE) and disk.get("products", "port") is None
    assert [path.read_bytes() for path in (tmp_path / "damaged" / "blobs").iterdir()] == [product]
