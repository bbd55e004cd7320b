"""The version of the format of a data folder, so that no version of Overfly misreads what another has written.

A node takes bytes that it cannot verify for damage, and sets them aside. So a folder in another format must be refused
before any node sees it.
"""

from pathlib import Path

from overfly.model.errors import InputError
from overfly.runtime.durable import mend_from_spare, read_if_there, write_with_spare
from overfly.runtime.layout import Folders

FORMAT = b"1\n"
"""Raise it whenever a record or a row that an earlier release wrote can no longer be read."""
FORMAT_FILE = "format"


def check_format(data: Path, folders: Folders) -> None:
    """Mark a new folder with the current format, or raise `InputError` if its nodes were written in another."""
    path = data / FORMAT_FILE
    mend_from_spare(path)
    if (found := read_if_there(path)) == FORMAT:
        return
    if found is None and not folders.nodes.exists():
        return mark_format(data)
    theirs = found.decode(errors="replace").strip()[:20] if found else f"0 (it has no file `{FORMAT_FILE}`)"
    raise InputError(
        f"{data}: is in format {theirs}, but this version of Overfly reads only format {FORMAT.decode().strip()}. "
        "Its data has not been touched. Start it with the version that wrote it, let its jobs end and fetch their "
        "products; then give this version a new folder as --data"
    )


def mark_format(data: Path) -> None:
    write_with_spare(data / FORMAT_FILE, FORMAT)
