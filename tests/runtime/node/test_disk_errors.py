"""A disk's error ends its node where it arises. A core would take it for a bug, and refuse or fail a job."""

import errno
import math
import os
import shutil
import sqlite3
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import MagicMock, Mock

import pytest

from overfly.model.events.jobs import Refused
from overfly.runtime.node import ports
from overfly.runtime.node.database import BLOBS
from overfly.runtime.node.disk import LARGE_BYTES

FULL = OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture
def host(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[ports.ProcessHost]:
    for part in ("MissionClock", "LinkFaults", "Identity", "Radio", "maker_keys"):
        monkeypatch.setattr(ports, part, Mock())
    ports.MissionClock.open().now.return_value = 0.0
    monkeypatch.setattr(os, "_exit", sys.exit)
    deployment = MagicMock(secret=b"secret", fleet_id="")
    deployment.folders.record, deployment.folders.node.return_value = None, tmp_path
    deployment.folders.open_events().write.side_effect = FULL
    with closing((host := ports.ProcessHost(deployment, "north", Mock())).disk):
        yield host


def test_an_event_that_cannot_be_written_ends_the_node(
    host: ports.ProcessHost, capsys: pytest.CaptureFixture[str]
) -> None:
    with pytest.raises(SystemExit, match=str(os.EX_IOERR)):
        host.log(Refused("a", "routine", "no room", "storage"))
    assert capsys.readouterr().err == f"north restarts, since its disk fails: {FULL}.\n"


@pytest.mark.parametrize("size", [LARGE_BYTES, LARGE_BYTES + 1], ids=["in the database", "in a file"])
def test_a_blob_that_cannot_be_written_ends_the_node(
    host: ports.ProcessHost, monkeypatch: pytest.MonkeyPatch, size: int
) -> None:
    host.disk._db.execute("PRAGMA max_page_count = 10")
    monkeypatch.setattr(os, "fsync", Mock(side_effect=FULL))
    with pytest.raises(SystemExit, match=str(os.EX_IOERR)):
        host.disk.put("products", "a", b"", bytes(size))


@pytest.mark.parametrize(
    "bug", [KeyError("a"), FileNotFoundError(errno.ENOENT, "a"), sqlite3.ProgrammingError()]
)
def test_any_other_error_is_still_a_crash(
    host: ports.ProcessHost,
    capsys: pytest.CaptureFixture[str],
    monkeypatch: pytest.MonkeyPatch,
    bug: Exception,
) -> None:
    monkeypatch.setattr(host, "log", log := Mock())
    with pytest.raises(SystemExit, match=r"^1$"):
        host.crash(bug)
    assert "north crashed" in capsys.readouterr().err and log.call_args.args[0].tag() == "crash"


def test_a_disk_that_has_gone_has_no_room(host: ports.ProcessHost, tmp_path: Path) -> None:
    assert host.room().disk_bytes > 0
    shutil.rmtree(tmp_path)
    assert host.room().disk_bytes == 0


def test_a_disk_that_has_gone_is_not_reported_as_full(host: ports.ProcessHost, tmp_path: Path) -> None:
    shutil.rmtree(tmp_path)
    assert host.room().spare_bytes == math.inf


@pytest.mark.parametrize("gone", ["", BLOBS], ids=["the whole disk", "the folder of large blobs"])
def test_a_write_that_finds_its_folder_gone_has_found_damage(
    host: ports.ProcessHost, tmp_path: Path, capsys: pytest.CaptureFixture[str], gone: str
) -> None:
    shutil.rmtree(tmp_path / gone)
    with pytest.raises(SystemExit):
        host.disk.put("products", "a", b"", bytes(LARGE_BYTES + 1))
    assert "its disk is damaged: one of its files is missing" in capsys.readouterr().err
