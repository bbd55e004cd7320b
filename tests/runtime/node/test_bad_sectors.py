"""A sector that stays unreadable keeps no node down, and what it hid comes back if it can be read after all."""

import errno
import os
import random
import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import pytest

from overfly.dtn.store import Store
from overfly.model.errors import InputError
from overfly.model.events.event import Event
from overfly.model.identity import JobId
from overfly.model.inventory import Damaged
from overfly.model.jobs.plan import Output
from overfly.model.ports import DAMAGE, PRODUCTS
from overfly.runs.events import EventLog, read_events
from overfly.runtime.cluster.merge import _join_events
from overfly.runtime.durable import mend_from_spare, write_with_spare
from overfly.runtime.host.rotation import rotate
from overfly.runtime.layout import ARCHIVE
from overfly.runtime.node import disk as disk_module
from overfly.runtime.node.bad_sectors import FAILED_STARTS, SECTOR_BYTES
from overfly.runtime.node.database import COMMITS, DAMAGE_FOUND, DATABASE, UNREADABLE, WAL
from overfly.runtime.node.disk import LARGE_BYTES, SqliteDisk
from overfly.runtime.node.gauge import FileGauge
from tests.backup.test_backups import logged_keys
from tests.pieces import cut

Sectors = set[tuple[int, int]]
"""Sectors, each as its file's inode and its offset."""


def io_error() -> OSError:
    return OSError(errno.EIO, "Input/output error")


@pytest.fixture
def bad(monkeypatch: pytest.MonkeyPatch) -> Sectors:
    """Python's reads of these sectors fail. SQLite's do not, so `spoil` leaves the mark that they would have."""
    sectors: Sectors = set()

    def check(inode: int, offset: int = 0, size: float = float("inf")) -> None:
        if any(inode == other and offset <= at < offset + size for other, at in sectors):
            raise io_error()

    pread, copy, read_bytes = os.pread, shutil.copy, Path.read_bytes
    monkeypatch.setattr(os, "pread", lambda fd, n, at: check(os.fstat(fd).st_ino, at, n) or pread(fd, n, at))
    monkeypatch.setattr(shutil, "copy", lambda path, to: check(path.stat().st_ino) or copy(path, to))
    monkeypatch.setattr(Path, "read_bytes", lambda path: check(path.stat().st_ino) or read_bytes(path))
    return sectors


def sectors_of(path: Path) -> list[tuple[int, int]]:
    return [(path.stat().st_ino, offset) for offset in range(0, path.stat().st_size, SECTOR_BYTES)]


def spoil(folder: Path, bad: Sectors, sectors: list[tuple[int, int]]) -> None:
    bad.update(sectors)
    (folder / DAMAGE_FOUND).write_text("it gave a read error")


def start(folder: Path) -> SqliteDisk:
    for _ in range(FAILED_STARTS):
        with suppress(OSError):
            return SqliteDisk(folder)
    return SqliteDisk(folder)


def products(disk: SqliteDisk) -> dict[str, bytes | None]:
    return {key: disk.get(PRODUCTS, key) for key, _ in list(disk.labels(PRODUCTS))}


def killed(tmp_path: Path) -> tuple[Path, dict[str, bytes | None]]:
    """A folder with products in its database, in its log and in files."""
    chance = random.Random(0)
    with closing(SqliteDisk(tmp_path / "running")) as disk:
        for number in range(30):
            disk.put(PRODUCTS, str(number), b"", chance.randbytes(3000 if number % 14 else LARGE_BYTES + 1))
            if number == 20:
                disk.scrub()
        disk.sync()
        return shutil.copytree(tmp_path / "running", tmp_path / "node"), products(disk)


@pytest.mark.parametrize(
    ("name", "which"),
    [(DATABASE, slice(4)), (DATABASE, slice(6, 7)), (DATABASE, slice(None)), (WAL, slice(3, 4))],
)
def test_what_a_bad_sector_hid_comes_back_and_undoes_no_later_write(
    tmp_path: Path, bad: Sectors, name: str, which: slice
) -> None:
    folder, written = killed(tmp_path)
    spoil(folder, bad, sectors_of(folder / name)[which])
    with closing(start(folder)) as disk:
        assert disk.label(DAMAGE, DAMAGE) and products(disk) != written
        for key in [key for key, data in products(disk).items() if data == written[key]][:1]:
            disk.delete(PRODUCTS, key)
            del written[key]
        for key in map(str, range(1, 30, 3)):
            disk.put(PRODUCTS, key, b"", b"later")
            written[key] = b"later"
        disk.sync()
    (folder / DAMAGE_FOUND).write_text("other damage, whose salvage empties `damaged/`")
    SqliteDisk(folder).close()
    bad.clear()
    with closing(SqliteDisk(folder)) as disk:
        assert products(disk) == written
    assert not list((folder / UNREADABLE).iterdir())


def test_read_errors_at_a_few_starts_cost_no_row(tmp_path: Path, bad: Sectors) -> None:
    folder, written = killed(tmp_path)
    spoil(folder, bad, sectors_of(folder / DATABASE))
    for _ in range(FAILED_STARTS):
        with pytest.raises(OSError, match="Input/output"):
            SqliteDisk(folder)
    bad.clear()
    with closing(SqliteDisk(folder)) as disk:
        assert products(disk) == written


def test_a_running_disk_stops_for_sectors_that_yield_though_one_stays_bad(
    tmp_path: Path, bad: Sectors
) -> None:
    folder, written = killed(tmp_path)
    spoil(folder, bad, sectors := sectors_of(folder / DATABASE))
    with closing(start(folder)) as disk:
        before = products(disk)
        bad.intersection_update(sectors[6:7])
        with pytest.raises(Damaged, match="can be read again"):
            while True:
                disk.scrub()
    with closing(SqliteDisk(folder)) as disk:
        assert len(before) < len(written) - 3 <= len(products(disk))
        disk.delete(DAMAGE, DAMAGE)
        disk.sync()
    with closing(SqliteDisk(folder)) as disk:
        assert not disk.label(DAMAGE, DAMAGE)


class Node:
    """As much of a host as a store needs."""

    name, speed = "s-000", 1

    def __init__(self, disk: SqliteDisk) -> None:
        self.disk = disk

    def now(self) -> float:
        return 0

    def at(self, time_s: float, callback: object) -> None:
        pass

    def log(self, event: Event) -> None:
        pass

    def store(self) -> Store:
        (store := Store(self, lambda _: None)).load()
        return store


def test_a_piece_comes_back_though_its_number_has_gone_to_another(tmp_path: Path, bad: Sectors) -> None:
    first, second = Output("a", "cap", 1), Output("b", "cap", 1)
    with closing(SqliteDisk(tmp_path)) as disk:
        Node(disk).store().add(cut(first, b"first", 3, 30, {}, 9e4))
    spoil(tmp_path, bad, sectors_of(tmp_path / DATABASE))
    with closing(start(tmp_path)) as disk:
        store = Node(disk).store()
        assert not store.jobs
        store.add(cut(second, b"second", 2, 20, {}, 9e4))
    bad.clear()
    with closing(SqliteDisk(tmp_path)) as disk:
        store = Node(disk).store()
        assert (store.read_whole(first), store.read_whole(second)) == (b"first", b"second")


@pytest.mark.parametrize("piece_bytes", [10, LARGE_BYTES + 1])
def test_pieces_that_a_bad_sector_hid_fit_the_store_when_they_come_back(
    tmp_path: Path, bad: Sectors, piece_bytes: int
) -> None:
    first, second = Output("a", "cap", 1), Output("b", "cap", 1)
    hidden = random.Random(0).randbytes(3 * piece_bytes)
    with closing(SqliteDisk(tmp_path)) as disk:
        Node(disk).store().add(cut(first, hidden, 3, 3000, {}, 9e4))
    spoil(tmp_path, bad, sectors_of(tmp_path / DATABASE))
    with closing(start(tmp_path)) as disk:
        Node(disk).store().add(cut(second, b"second", 2, 3000, {}, 9e4))
    bad.clear()
    SqliteDisk(tmp_path, storage_mb=4000).close()
    (tmp_path / DAMAGE_FOUND).write_text("other damage, while they wait")
    with closing(SqliteDisk(tmp_path, storage_mb=4000)) as disk:
        store = Node(disk).store()
        assert store.used_mb == 4000 and store.read_whole(second) == b"second"
        disk.scrub()
        store.release_job(JobId("b", 0))
        with pytest.raises(Damaged, match="now fit"):
            disk.scrub()
    with closing(SqliteDisk(tmp_path, storage_mb=4000)) as disk:
        store = Node(disk).store()
        assert store.used_mb == 3000 and store.read_whole(first) == hidden
        disk.scrub()
    assert not list((tmp_path / UNREADABLE).iterdir())


@pytest.mark.parametrize("is_scrubbed", [False, True])
@pytest.mark.parametrize("sector", range(1, 9))
def test_a_pack_is_whole_again_once_a_bad_sector_in_it_yields(
    tmp_path: Path, bad: Sectors, sector: int, is_scrubbed: bool
) -> None:
    output, hidden = Output("a", "cap", 1), random.Random(0).randbytes(30_000)
    with closing(SqliteDisk(tmp_path)) as disk:
        Node(disk).store().add(cut(output, hidden, 6, 3000, {}, 9e4))
    spoil(tmp_path, bad, [sectors_of(tmp_path / DATABASE)[sector]])
    with closing(start(tmp_path)) as disk:
        if is_scrubbed:
            Node(disk).store().scrub()
            disk.sync()
    bad.clear()
    with closing(SqliteDisk(tmp_path, storage_mb=3000)) as disk:
        assert Node(disk).store().read_whole(output) == hidden
    assert not list((tmp_path / UNREADABLE).iterdir())


@pytest.mark.parametrize("has_bad_sector", [False, True])
def test_a_salvage_that_is_cut_off_at_any_rename_loses_nothing(
    tmp_path: Path, bad: Sectors, monkeypatch: pytest.MonkeyPatch, has_bad_sector: bool
) -> None:
    original, written = killed(tmp_path)
    replace, renames_left = Path.replace, 0

    def replace_or_die(path: Path, target: Path) -> Path:
        nonlocal renames_left
        if (renames_left := renames_left - (path.parent.name != UNREADABLE)) == 0:
            renames_left = -1
            raise OSError("killed")
        return replace(path, target)

    monkeypatch.setattr(Path, "replace", replace_or_die)
    for cut_at in range(1, 7):
        folder, renames_left = shutil.copytree(original, tmp_path / str(cut_at)), -1
        spoil(folder, bad, sectors_of(folder / DATABASE)[:has_bad_sector])
        for _ in range(FAILED_STARTS * has_bad_sector):
            with pytest.raises(OSError, match="Input/output"):
                SqliteDisk(folder)
        renames_left = cut_at
        start(folder).close()
        renames_left = -1
        bad.clear()
        with closing(SqliteDisk(folder)) as disk:
            assert products(disk) == written, cut_at


def test_a_read_error_while_sqlite_opens_its_files_is_damage(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder, written = killed(tmp_path)
    error = sqlite3.OperationalError("disk I/O error")
    error.sqlite_errorcode = 8458  # What SQLite gives for a bad sector in the header or in the log.

    def fail_once(*_: object, **__: object) -> None:
        monkeypatch.undo()
        raise error

    monkeypatch.setattr(disk_module, "open_from_outside", fail_once)
    with closing(SqliteDisk(folder)) as disk:
        assert disk.label(DAMAGE, DAMAGE) and products(disk) == written


def test_a_bad_sector_in_a_small_file_stops_no_start(tmp_path: Path, bad: Sectors) -> None:
    folder, written = killed(tmp_path)
    write_with_spare(state := tmp_path / "state.json", b"{}")
    (gauge := tmp_path / "gauge").write_bytes(b"1")
    bad.update(sectors_of(folder / COMMITS), sectors_of(state), sectors_of(gauge))
    for number, path in enumerate((folder / COMMITS, state)):
        os.link(path, tmp_path / str(number))  # So no new file gets its inode.
    with closing(SqliteDisk(folder)) as disk:
        assert products(disk) == written
    assert mend_from_spare(state) and state.read_bytes() == b"{}"
    assert FileGauge(gauge).read() is None


@pytest.mark.parametrize("which", [slice(-1, None), slice(2, 3), slice(None)], ids=["last", "inner", "all"])
def test_a_bad_sector_in_an_event_log_costs_only_its_own_lines(
    tmp_path: Path, bad: Sectors, which: slice
) -> None:
    path = tmp_path / "events" / "site.jsonl"
    with closing(EventLog(path)) as log:
        for number in range(400):
            log.write(number, "site", "started", {})
    written, spoiled = path.read_bytes(), sectors_of(path)[which]
    bad.update(spoiled)
    with closing(EventLog(path)) as log:
        log.write(400, "site", "started", {})
    times = [event["t"] for event in read_events(path.parent, ["started"])]
    assert times == sorted(set(times)) and times[-1] == 400
    assert 400 - 100 * len(spoiled) < len(times) < 401
    bad.clear()
    assert [old.read_bytes() for old in tmp_path.glob("events-unreadable/*")] == [written]


def test_a_bad_sector_in_an_old_event_log_does_not_stop_the_rotation(tmp_path: Path, bad: Sectors) -> None:
    path = tmp_path / ARCHIVE / "events" / "site.jsonl@1"
    path.parent.mkdir(parents=True)
    path.write_bytes(b"{}\n" * SECTOR_BYTES)
    bad.add(sectors_of(path)[1])
    rotate(tmp_path, keep_mb=1)
    assert [packed.name for packed in path.parent.iterdir()] == ["site.jsonl@1.gz"]
    assert len(list(tmp_path.glob(f"{ARCHIVE}/events-unreadable/*"))) == 1


@pytest.mark.parametrize("which", [slice(1, 2), slice(None)], ids=["inner", "all"])
@pytest.mark.parametrize("is_rolled", [False, True])
def test_read_errors_that_pass_hide_no_event_from_a_restore_or_a_merge(
    tmp_path: Path, bad: Sectors, which: slice, is_rolled: bool
) -> None:
    record, keys = tmp_path / "record", [f"job-{number}" for number in range(200)]
    path = record / "events" / "site.jsonl"
    with closing(EventLog(path)) as log:
        for number, key in enumerate(keys):
            log.write(number, "site", "admitted", {"job": key})
    written = path.read_bytes()
    bad.update(sectors_of(path)[which])
    if is_rolled:
        os.renames(path, record / ARCHIVE / "events" / "site.jsonl@1")
        rotate(record, keep_mb=1)
    with closing(EventLog(path)) as log:
        log.write(200, "site", "started", {})
    with pytest.raises(InputError, match=r"site\.jsonl@.*cannot be read.*try again"):
        logged_keys(record)
    bad.clear()
    assert logged_keys(record) == set(keys)
    _join_events([record], tmp_path)
    assert (tmp_path / path.name).read_bytes() == written + path.read_bytes().splitlines(keepends=True)[-1]


@pytest.mark.parametrize("which", [slice(0, 1), slice(1, 2), slice(None)], ids=["first", "inner", "all"])
def test_a_merge_keeps_the_order_of_events_with_one_time_when_it_puts_some_back(
    tmp_path: Path, bad: Sectors, which: slice
) -> None:
    path = tmp_path / "record" / "events" / "site.jsonl"
    rolled = tmp_path / "record" / ARCHIVE / "events" / "site.jsonl@1"
    for file, numbers in ((rolled, range(10)), (path, range(10, 200))):
        with closing(EventLog(file)) as log:
            for number in numbers:
                log.write(7, "site", "admitted", {"job": f"job-{number}"})
    written = rolled.read_bytes() + path.read_bytes()
    bad.update(sectors_of(path)[which] + sectors_of(path)[-1:])
    EventLog(path).close()
    bad.clear()
    _join_events([tmp_path / "record"], tmp_path)
    assert (tmp_path / path.name).read_bytes() == written
