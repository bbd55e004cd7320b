"""A real disk's room, and how a full one starts."""

import shutil
import threading
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.dtn.disk_account import DiskAccount
from overfly.model.ports import PRODUCTS, Room
from overfly.runtime.etcd import scratch
from overfly.runtime.etcd.process import EtcdProcess
from overfly.runtime.node.database import BLOBS, DATABASE, SET_ASIDE
from overfly.runtime.node.disk import SqliteDisk
from overfly.runtime.node.room import RoomGauge, make_room_to_start
from overfly.runtime.node.salvage import salvage

MB, GB = 10**6, 10**9


def leave_free(monkeypatch: pytest.MonkeyPatch, free_bytes: int) -> None:
    usage = shutil.disk_usage("/")._replace(total=100 * GB, free=free_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)


def test_room_is_kept_for_a_salvage_of_the_database(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    gauge = RoomGauge(tmp_path, disk := SqliteDisk(tmp_path))
    leave_free(monkeypatch, GB + 500_000)
    for key in "abc":
        assert gauge.read().spare_bytes > 0
        disk.put("products", key, b"", bytes(100_000))
    assert gauge.read().spare_bytes < 0 and gauge.read().usable_bytes == GB / 2 + 500_000


def test_a_full_disk_gives_up_only_drafts_and_scratch_space_to_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    kept = {"blobs/ab", "etcd/member-a/checkpoint", "etcd/member-a/member/wal/0-0.wal"}
    for name in (*kept, "blobs/cd.new", "etcd/member-a/member/wal/0.tmp", "etcd/member-a/member/snap/db"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    leave_free(monkeypatch, 0)
    make_room_to_start(tmp_path)
    assert {str(path.relative_to(tmp_path)) for path in tmp_path.rglob("*") if path.is_file()} == kept


def test_etcd_sets_no_room_aside_on_a_disk_that_is_short_of_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (program := tmp_path / "program").write_text("#!/bin/sh\nexec /usr/bin/fallocate --length 4096 log\n")
    program.chmod(0o700)
    leave_free(monkeypatch, scratch.LOGS_BYTES)
    etcd = EtcdProcess(program, "a", tmp_path / "member-a", tmp_path, [])
    while etcd.running:
        time.sleep(0.01)
    assert "supported" in etcd.last_error() and scratch.owed_bytes(tmp_path) == scratch.LOGS_BYTES


def test_copies_that_are_under_way_together_never_share_their_room() -> None:
    host = Mock(speed=1, now=lambda: 0, room=lambda: Room(0, 0, 100))
    account = DiskAccount(host)
    assert account.book("a", 60) and not account.book("b", 60) and account.book("c", 30)
    assert not account.spend("c", 41) and account.spend("a", 60)
    account.release("a")
    assert account.book("b", 60)


@pytest.mark.parametrize("has_free_pages", [True, False])
def test_a_disk_with_room_to_spare_has_room_for_a_salvage(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_free_pages: bool
) -> None:
    with closing(SqliteDisk(tmp_path)) as disk:
        for number in range(50):
            disk.put(PRODUCTS, str(number), b"", bytes(100_000))
        disk.sync()
        for number in range(50 if has_free_pages else 0):
            disk.delete(PRODUCTS, str(number))
        disk.sync()
    usage = shutil.disk_usage(tmp_path)._replace(total=20_000_000, free=2_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with closing(SqliteDisk(tmp_path)) as disk:
        spare_bytes = RoomGauge(tmp_path, disk).read().spare_bytes
    salvage(tmp_path, "A sector is bad.")
    copied_bytes = (tmp_path / SET_ASIDE / DATABASE).stat().st_size
    assert spare_bytes <= 0 or copied_bytes <= usage.free


def with_orphans(folder: Path, count: int) -> SqliteDisk:
    """Return a disk that has lost its database, and with it the rows of `count` files of a megabyte."""
    with closing(SqliteDisk(folder)) as disk:
        for number in range(count):
            disk.put(PRODUCTS, str(number), b"", bytes(MB))
        disk.sync()
    (folder / DATABASE).unlink()
    return SqliteDisk(folder)


def test_the_files_that_a_salvage_has_set_aside_give_way_only_as_their_room_is_needed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    usage, others_bytes = shutil.disk_usage("/")._replace(total=100 * GB), 0

    def orphans() -> int:
        return len(list((tmp_path / SET_ASIDE / BLOBS).iterdir()))

    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: usage._replace(free=2 * GB - others_bytes - orphans() * MB)
    )
    with closing(with_orphans(tmp_path, 10)) as disk:
        gauge = RoomGauge(tmp_path, disk)
        for others_bytes, left in ((0, 10), (495 * MB, 4), (900 * MB, 0)):
            assert gauge.read().spare_bytes == pytest.approx(GB - others_bytes, abs=MB / 2)
            assert orphans() == left


@pytest.mark.parametrize("deleter", ["node", "operator"])
def test_the_files_that_a_salvage_has_set_aside_count_as_room_only_while_they_exist(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, deleter: str
) -> None:
    leave_free(monkeypatch, 2 * GB)
    with closing(with_orphans(tmp_path, 3)) as disk:
        if deleter == "node":
            before = set(threading.enumerate())
            disk.drop_orphans()
            for thread in set(threading.enumerate()) - before:
                thread.join()
        else:
            shutil.rmtree(tmp_path / SET_ASIDE)
        assert RoomGauge(tmp_path, disk).read().spare_bytes < GB
        assert not (tmp_path / SET_ASIDE / BLOBS).exists()
