"""A data folder in another format is refused, and is left as it was."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from overfly.model.errors import InputError
from overfly.runtime.data_format import check_format
from overfly.runtime.launch.up import up
from overfly.runtime.layout import Folders
from overfly.runtime.node.disk import SqliteDisk
from tests.fleets import SMALL


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_folder_from_before_formats_had_versions_is_refused_untouched(tmp_path: Path) -> None:
    (tmp_path / "disks/nodes/svalbard").mkdir(parents=True)
    with closing(sqlite3.connect(tmp_path / "disks/nodes/svalbard/disk.sqlite")) as db:
        db.execute(
            "CREATE TABLE blobs (shelf TEXT NOT NULL, key TEXT NOT NULL, file TEXT, label BLOB NOT NULL)"
        )
    (tmp_path / "state.json").write_text("{}")
    before = contents(tmp_path)
    with pytest.raises(InputError, match=r"is in format 0,.* the version that wrote it"):
        up(SMALL, tmp_path, 60, print)
    assert contents(tmp_path) == before


def test_a_missing_or_damaged_format_file_is_mended_and_a_later_format_is_refused(tmp_path: Path) -> None:
    folders = Folders(tmp_path / "disks", tmp_path / "events", tmp_path / "logs")
    SqliteDisk(folders.node("svalbard")).close()
    check_format(tmp_path, folders)
    (tmp_path / "format").write_text("99\n")
    check_format(tmp_path, folders)

    (tmp_path / "format.spare").unlink()
    (tmp_path / "format").write_text("99\n")
    with pytest.raises(InputError, match="is in format 99"):
        check_format(tmp_path, folders)
