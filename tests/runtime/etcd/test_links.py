"""The folders in which sites keep their sockets."""

import tempfile
from pathlib import Path

import psutil
import pytest

from overfly.runtime.etcd.links import FOLDER_PREFIX, make_socket_folder


def test_a_live_site_keeps_its_sockets_though_its_process_cannot_be_seen(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """So it is from another container that has the same folder for temporary files."""
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    live, dead = make_socket_folder(), tmp_path / f"{FOLDER_PREFIX}7-killed"
    dead.mkdir()
    monkeypatch.setattr(psutil, "pid_exists", lambda _: False)
    make_socket_folder()
    assert live.exists() and not dead.exists()
