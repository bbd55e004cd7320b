import asyncio
import errno
import os
from pathlib import Path
from unittest.mock import Mock, patch

from overfly.dtn.proofs import Sums
from overfly.model.ports import Staged
from overfly.runtime.node.disk import LARGE_BYTES, SqliteDisk
from tests.runtime.node.test_disk import blob_files

DATA = os.urandom(LARGE_BYTES + 1)


def staged_on(disk: SqliteDisk) -> Staged:
    async def stage() -> Staged:
        staged = disk.stage(DATA, (done := asyncio.Event()).set)
        await done.wait()
        assert staged and staged.is_done and staged.sums() == Sums.of(DATA)
        return staged

    return asyncio.run(stage())


def test_only_what_was_put_and_synced_is_left_after_a_restart(tmp_path: Path) -> None:
    disk = SqliteDisk(tmp_path)
    kept, discarded, unsynced, _forgotten = (staged_on(disk) for _ in range(4))
    kept.put("pieces", "a", b"label")
    kept.discard(), discarded.discard()
    disk.sync()
    unsynced.put("pieces", "b", b"")
    assert blob_files(tmp_path) == 3
    disk.close()
    disk = SqliteDisk(tmp_path)
    assert list(disk.labels("pieces")) == [("a", b"label")]
    assert disk.get("pieces", "a") == DATA and blob_files(tmp_path) == 1


def test_a_write_that_fails_stops_nothing_and_is_made_again_if_the_piece_is_taken(tmp_path: Path) -> None:
    disk = SqliteDisk(tmp_path)
    with patch("os.fsync", side_effect=OSError(errno.ENOSPC, "No space left on device")):
        staged = staged_on(disk)
    assert blob_files(tmp_path) == 0
    staged.put("pieces", "a", b"")
    assert disk.get("pieces", "a") == DATA


def test_small_data_is_not_staged(tmp_path: Path) -> None:
    assert SqliteDisk(tmp_path).stage(DATA[1:], lambda: None) is None


def test_nothing_is_staged_on_a_disk_that_is_nearly_full(tmp_path: Path) -> None:
    disk = SqliteDisk(tmp_path)
    with patch("shutil.disk_usage", return_value=Mock(free=100_000_000)):
        assert disk.stage(DATA, lambda: None) is None
