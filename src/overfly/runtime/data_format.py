"""The version of the format of a data folder, so that no version of Overfly misreads what another has written.

A node treats data that it cannot verify as damaged, and sets it aside. It would do that to all data in another format,
so such a folder must be refused before any node opens it.

Format 1 differs only in the form of the outputs between steps, which last no longer than their jobs. A folder that
holds none of those is taken over, with its job records, products and tokens.
"""

from contextlib import suppress
from pathlib import Path

from overfly.dtn.store import is_of_product
from overfly.model.errors import InputError, Unavailable
from overfly.model.ports import PIECES
from overfly.runtime.durable import mend_from_spare, read_if_there, write_with_spare
from overfly.runtime.layout import Folders
from overfly.runtime.node.database import DATABASE
from overfly.runtime.node.disk import holds, read_labels

FORMAT = b"2\n"
"""The current format's number. Increase it whenever data that an earlier release wrote can no longer be read.

That includes the outputs that nodes hold between steps, whose form is in `imaging/encoding.py`.
"""
_FORMAT_1 = b"1\n"
FORMAT_FILE = "format"
_COLUMN_OF_FORMAT_0 = b"label BLOB NOT NULL"
"""A column definition that only format 0's SQLite schema has.

Format 0 had no format file. A missing file alone does not prove format 0, since the file can be lost, or left behind
when a node moves.
"""


def check_format(data: Path, folders: Folders) -> None:
    """Raise `InputError` if the folder `data` is in a format that cannot be read. Write its format file, if lost.

    The caller must then `take_over` the folder, once it has no other reason to refuse it.
    """
    path = data / FORMAT_FILE
    mend_from_spare(path)
    if (found := read_if_there(path) or b"") == FORMAT:
        return
    # Where no node has run, a file of this name may be the user's.
    is_lost = not (found.strip().isdigit() if folders.nodes.is_dir() else found.strip(b"\0"))
    if is_lost and not any(map(_has_format_0, folders.nodes.glob(f"*/{DATABASE}*"))):
        return mark_format(data)
    if found == _FORMAT_1:
        if obstacle := _why_not_taken_over(folders):
            raise InputError(
                f"{data}: is in format 1, and {obstacle}. Its data has not been touched. Start it with the version "
                "that wrote it, and let its jobs end and its stores empty; this version then takes it over, with its "
                "job records and products"
            )
        return None
    theirs = "0" if is_lost else found.decode(errors="replace").strip()[:20]
    raise InputError(
        f"{data}: is in format {theirs}, but this version of Overfly reads only format {FORMAT.decode().strip()}. "
        "Its data has not been touched. Start it with the version that wrote it, let its jobs end and fetch their "
        "products; then give this version a new folder as --data"
    )


def take_over(data: Path) -> None:
    """Mark a folder that `check_format` has accepted as current. Earlier versions refuse it from then on."""
    if read_if_there(data / FORMAT_FILE) != FORMAT:
        mark_format(data)


def mark_format(data: Path) -> None:
    write_with_spare(data / FORMAT_FILE, FORMAT)


def _why_not_taken_over(folders: Folders) -> str | None:
    """Return what keeps a folder in format 1 from being used as it is, or None if nothing does."""
    holders = sorted(node.name for node in folders.nodes.glob("*") if _holds_outputs(node))
    return f"this version cannot read the outputs of steps on {', '.join(holders[:5])}" if holders else None


def _holds_outputs(node: Path) -> bool:
    """Return whether a node's disk may hold a piece that a step would read."""
    try:
        return holds(node, PIECES) and not all(is_of_product(label) for _, label in read_labels(node, PIECES))
    except Unavailable:
        return True


def _has_format_0(path: Path) -> bool:
    """Return whether the SQLite database or write-ahead log at `path` has the schema of format 0.

    This searches the first bytes of the file, because opening it with SQLite would modify it.
    """
    with suppress(OSError), path.open("rb") as file:
        return _COLUMN_OF_FORMAT_0 in file.read(16384)
    return False
