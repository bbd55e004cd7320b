"""The version of the format of a data folder, so that no version of Overfly misreads what another has written.

A node takes bytes that it cannot verify for damage, and sets them aside. So a folder in another format must be refused
before any node sees it.
"""

from contextlib import suppress
from pathlib import Path

from overfly.model.errors import InputError
from overfly.runtime.durable import mend_from_spare, read_if_there, write_with_spare
from overfly.runtime.layout import Folders
from overfly.runtime.node.database import DATABASE

FORMAT = b"1\n"
"""Raise it whenever a record or a row that an earlier release wrote can no longer be read."""
FORMAT_FILE = "format"
_COLUMN_OF_FORMAT_0 = b"label BLOB NOT NULL"
"""Format 0 had no mark. But a mark can also be lost, or stay behind when a node moves, so the schema must show it."""


def check_format(data: Path, folders: Folders) -> None:
    """Raise `InputError` if the folder is in another format, and mark it with the current one if it has no mark."""
    path = data / FORMAT_FILE
    mend_from_spare(path)
    if (found := read_if_there(path)) == FORMAT:
        return
    if found is None and not any(map(_has_format_0, folders.nodes.glob(f"*/{DATABASE}*"))):
        return mark_format(data)
    theirs = found.decode(errors="replace").strip()[:20] if found else "0"
    raise InputError(
        f"{data}: is in format {theirs}, but this version of Overfly reads only format {FORMAT.decode().strip()}. "
        "Its data has not been touched. Start it with the version that wrote it, let its jobs end and fetch their "
        "products; then give this version a new folder as --data"
    )


def mark_format(data: Path) -> None:
    write_with_spare(data / FORMAT_FILE, FORMAT)


def _has_format_0(path: Path) -> bool:
    """Look for the schema at the start of a database or of its log. To open it with SQLite would change its files."""
    with suppress(OSError), path.open("rb") as file:
        return _COLUMN_OF_FORMAT_0 in file.read(16384)
    return False
