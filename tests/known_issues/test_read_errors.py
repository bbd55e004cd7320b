"""A device that fails a read now and then, and has lost nothing."""

import errno
import os
import shutil
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest

from overfly.runtime.node.database import DAMAGE_FOUND
from overfly.runtime.node.disk import SqliteDisk
from tests.known_issues.marks import known_issue_with_control, promised
from tests.runtime.node.test_damage import Written, killed, labels_of

__all__ = ["killed"]

STARTS = 5


@known_issue_with_control("a salvage reads every page, and gives up at the first read that fails")
def test_a_disk_opens_though_one_read_in_200_fails(
    killed: tuple[Path, Written], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    """SQLite reports a read error as damage, so the node has marked its disk before it restarts."""
    folder, pread, reads = shutil.copytree(killed[0], tmp_path / "node"), os.pread, count(1)
    (folder / DAMAGE_FOUND).write_text("it gave a read error")

    def read(*place: int) -> bytes:
        if is_triggered and next(reads) % 200 == 0:
            raise OSError(errno.EIO, "Input/output error")
        return pread(*place)

    monkeypatch.setattr(os, "pread", read)
    opened, errors = None, []
    while opened is None and len(errors) < STARTS:
        try:
            with closing(SqliteDisk(folder)) as disk:
                opened = labels_of(disk)
        except OSError as error:
            errors.append(error.errno)
    assert set(errors) <= {errno.EIO} and opened in (None, killed[1])
    with promised():
        assert len(errors) < STARTS
