import errno
import random
import subprocess
import sys
from pathlib import Path

import pytest

from overfly.model.errors import Unavailable
from overfly.runtime.node.disk import LARGE_BYTES, DiskReader, SqliteDisk, copy_synced, corrupt, holds
from overfly.runtime.node.room import spare_bytes

SIZES = pytest.mark.parametrize("size", [100, LARGE_BYTES + 1])


def blob_files(folder: Path) -> int:
    return len(list((folder / "blobs").iterdir()))


@SIZES
def test_reads_see_writes_before_they_are_synced(tmp_path: Path, size: int) -> None:
    disk = SqliteDisk(tmp_path)
    disk.put("a", "k", b"first", b"1" * size)
    disk.put("a", "k", b"second", b"2" * size)
    disk.relabel("a", "k", b"third")
    assert (disk.label("a", "k"), disk.get("a", "k"), disk.get("b", "k")) == (b"third", b"2" * size, None)
    disk.delete("a", "k")
    assert (disk.label("a", "k"), disk.get("a", "k")) == (None, None)
    disk.sync()
    assert blob_files(tmp_path) == 0


@SIZES
def test_a_blob_that_was_not_synced_outlasts_the_dropping_of_its_cache(tmp_path: Path, size: int) -> None:
    disk = SqliteDisk(tmp_path)
    disk.put("a", "k", b"", b"1" * size)
    disk.uncache("a", "k")
    disk.uncache("a", "none")
    assert disk.get("a", "k") == b"1" * size


def test_labels_come_in_order_of_key_whatever_the_keys_hold(tmp_path: Path) -> None:
    disk = SqliteDisk(tmp_path)
    keys = sorted([*map(str, range(300)), "a\0b", "a\0c", "é/%", "\U0001f6f0", "\uffff"])
    for key in reversed(keys):
        disk.put("a", key, key.encode(), b"")
    disk.put("b", "5", b"", b"")
    assert list(disk.labels("a")) == [(key, key.encode()) for key in keys]
    assert [key for key, _ in disk.labels("a", after=keys[9])] == keys[10:]


@SIZES
def test_a_kill_keeps_exactly_what_was_synced(tmp_path: Path, size: int) -> None:
    script = f"""
import os, pathlib
from overfly.runtime.node.disk import DiskReader, SqliteDisk
disk = SqliteDisk(pathlib.Path({str(tmp_path)!r}))
disk.put("a", "kept", b"old", b"1" * {size})
disk.sync()
disk.delete("a", "kept")
disk.put("a", "lost", b"new", b"2" * {size})
os.kill(os.getpid(), 9)
"""
    assert subprocess.run([sys.executable, "-c", script]).returncode == -9
    assert holds(tmp_path, "a")
    disk = SqliteDisk(tmp_path)
    assert (list(disk.labels("a")), disk.get("a", "kept")) == ([("kept", b"old")], b"1" * size)
    assert blob_files(tmp_path) == (size > LARGE_BYTES)


@SIZES
def test_corruption_waits_for_job_data_and_the_running_node_reads_it(tmp_path: Path, size: int) -> None:
    def strikes() -> bool:
        return corrupt(tmp_path, ["pieces"], random.Random(1))

    assert not strikes() and not holds(tmp_path, "pieces")
    disk = SqliteDisk(tmp_path)
    disk.put("notes", "k", b"", bytes(size))
    disk.sync()
    assert not strikes() and not holds(tmp_path, "pieces")
    disk.put("pieces", "k", b"label", bytes(size))
    assert not strikes()
    disk.sync()
    assert disk.get("pieces", "k") == bytes(size)
    assert strikes()
    data = disk.get("pieces", "k")
    assert data is not None and len(data) == size and any(data)
    assert (disk.label("pieces", "k"), disk.get("notes", "k")) == (b"label", bytes(size))


@SIZES
def test_a_copy_of_a_disk_in_use_has_just_what_was_synced(tmp_path: Path, size: int) -> None:
    disk = SqliteDisk(tmp_path / "disk")
    disk.put("a", "synced", b"label", b"1" * size)
    disk.sync()
    disk.delete("a", "synced")
    disk.put("a", "unsynced", b"", b"2" * size)
    assert copy_synced(tmp_path / "disk", tmp_path / "copy")
    disk.sync()
    copy = SqliteDisk(tmp_path / "copy")
    assert (list(copy.labels("a")), copy.get("a", "synced")) == ([("synced", b"label")], b"1" * size)
    assert not copy_synced(tmp_path / "no disk", tmp_path / "no copy")
    assert not (tmp_path / "no copy").exists()


def test_an_onlooker_sees_a_label_once_it_is_synced(tmp_path: Path) -> None:
    onlooker = DiskReader(tmp_path / "node")
    assert onlooker.label("bucket", "key") is None
    disk = SqliteDisk(tmp_path / "node")
    disk.put("bucket", "key", b"label", b"")
    assert onlooker.label("bucket", "key") is None
    disk.sync()
    assert onlooker.label("bucket", "key") == b"label"


def test_an_error_in_reading_a_blob_is_not_passed_off_as_its_bytes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(path: Path) -> bytes:
        raise OSError(errno.EIO, "Input/output error")

    disk = SqliteDisk(tmp_path)
    disk.put("a", "k", b"", bytes(LARGE_BYTES + 1))
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="Input/output"):
        patch.setattr(Path, "read_bytes", fail)
        disk.get("a", "k")
    assert disk.get("a", "k") == bytes(LARGE_BYTES + 1)


def test_the_room_of_deleted_rows_counts_as_spare_until_the_disk_itself_is_nearly_full(
    tmp_path: Path,
) -> None:
    disk = SqliteDisk(tmp_path)
    for key in "abc":
        disk.put("a", key, b"", bytes(100_000))
    assert spare_bytes(20_000_000, 900_000, disk.reusable_bytes()) == -100_000
    for key in "abc":
        disk.delete("a", key)
    assert spare_bytes(20_000_000, 900_000, disk.reusable_bytes()) > 190_000
    assert spare_bytes(20_000_000, 400_000, 10**9) < 0


def test_a_file_that_cannot_be_deleted_stops_neither_a_sync_nor_a_start(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    disk = SqliteDisk(tmp_path)
    disk.put("a", "k", b"", bytes(LARGE_BYTES + 1))
    disk.sync()
    [file] = (tmp_path / "blobs").iterdir()
    file.unlink()
    file.mkdir()  # It can now be neither read nor unlinked, as with a bad inode.
    disk.put("a", "k", b"", b"good")
    disk.sync()
    disk.close()
    assert SqliteDisk(tmp_path).get("a", "k") == b"good"
    assert capsys.readouterr().err.count(f"{file} is no longer needed") == 2
