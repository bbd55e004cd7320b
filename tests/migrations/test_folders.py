"""A data folder in another format is refused, and is left as it was."""

import sqlite3
from contextlib import closing
from pathlib import Path

import google_crc32c
import pytest

from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.ports import PIECES
from overfly.runtime.durable import write_with_spare
from overfly.runtime.launch.up import up
from overfly.runtime.layout import Folders
from overfly.runtime.migrations.folders import check_format, mark_format
from overfly.runtime.node.disk import SqliteDisk
from tests.fleets import SMALL
from tests.migrations.stored import open_folder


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
    mark_format(tmp_path)
    (tmp_path / "format").write_text("99\n")
    check_format(tmp_path, folders)

    (tmp_path / "format.spare").unlink()
    (tmp_path / "format").write_text("99\n")
    with pytest.raises(InputError, match="is in format 99"):
        check_format(tmp_path, folders)


@pytest.mark.parametrize("left", [b"", b"\0\0", b"\xff\xff"])
def test_a_format_file_that_is_damaged_with_its_spare_counts_as_missing(tmp_path: Path, left: bytes) -> None:
    folders = Folders(tmp_path / "disks", tmp_path / "events", tmp_path / "logs")
    SqliteDisk(folders.node("svalbard")).close()
    for name in ("format", "format.spare"):
        (tmp_path / name).write_bytes(left)
    for _ in range(2):
        open_folder(tmp_path)
        assert (tmp_path / "format").read_bytes() == b"11\n"


def test_a_file_of_the_user_s_that_is_called_format_is_left_as_it_is(tmp_path: Path) -> None:
    (tmp_path / "format").write_text("#!/bin/sh\n")
    with pytest.raises(InputError):
        check_format(tmp_path, Folders(tmp_path / "disks", tmp_path / "events", tmp_path / "logs"))
    assert (tmp_path / "format").read_text() == "#!/bin/sh\n"


def test_the_next_format_is_opened_so_that_an_upgrade_can_be_undone(tmp_path: Path) -> None:
    write_with_spare(tmp_path / "format", b"%d\n" % (codec.FORMAT + 1))
    open_folder(tmp_path)
    assert int((tmp_path / "format").read_bytes()) == codec.FORMAT


def in_format_1(data: Path, *, is_product: bool) -> Folders:
    """Make a folder in which one node holds a piece, with the header that the first releases gave an output."""
    folders = Folders(data / "disks", data / "events", data / "logs")
    header = codec.encode_bare([b"", [0] * 8, [0] * 4, "reflectance", []])
    content = len(header).to_bytes(4, "little") + header
    piece = [["a", "cap", 1], 0, 1, 1.0, {}, google_crc32c.value(content), 9000.0, False, is_product]
    with closing(SqliteDisk(folders.node("a-000"))) as disk:
        disk.put(PIECES, "1", codec.encode_bare(["1", piece, True, []]), content)
        disk.sync()
    write_with_spare(data / "format", b"1\n")
    return folders


def test_a_folder_with_outputs_of_an_earlier_form_is_refused_untouched(tmp_path: Path) -> None:
    folders = in_format_1(tmp_path, is_product=False)
    before = contents(tmp_path)
    with pytest.raises(InputError, match=r"early form of format 1,.* on a-000.* let its jobs end"):
        check_format(tmp_path, folders)
    assert before.items() <= contents(tmp_path).items()


def test_a_folder_in_format_1_with_only_products_is_taken_over(tmp_path: Path) -> None:
    in_format_1(tmp_path, is_product=True)
    open_folder(tmp_path)
    assert (tmp_path / "format").read_bytes() == b"11\n"


def test_a_folder_in_format_1_that_is_refused_for_another_reason_is_not_taken_over(tmp_path: Path) -> None:
    """The version that wrote it would refuse it too, otherwise."""
    in_format_1(tmp_path, is_product=True)
    write_with_spare(tmp_path / "state.json", b"{}")
    with pytest.raises(InputError, match="is damaged"):
        up(SMALL, tmp_path, 60, print)
    assert (tmp_path / "format").read_bytes() == b"1\n"
