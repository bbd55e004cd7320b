"""Decides whether a data folder can be opened, and upgrades all its nodes.

A node treats data that it cannot read as damaged, and sets it aside. It would do that to all data in a format that it
does not know, so such a folder must be refused before any node opens it.
"""

from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from overfly.dtn.packs import is_intact, pieces_in
from overfly.model import codec
from overfly.model.errors import InputError, Unavailable
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.inventory import Damaged
from overfly.model.ports import PIECES
from overfly.runtime.durable import mend_from_spare, read_if_there, write_durably, write_with_spare
from overfly.runtime.layout import Deployment, Folders
from overfly.runtime.migrations.disks import read_labels, upgrade_disk
from overfly.runtime.migrations.pieces import unsigned
from overfly.runtime.migrations.records import upgrade_records
from overfly.runtime.migrations.values import upgraded
from overfly.runtime.node.database import DATABASE, ERRORS, UNREADABLE
from overfly.runtime.node.disk import SqliteDisk, read_data
from overfly.runtime.node.room import make_room_to_start

FORMAT_FILE = "format"
_CURRENT = b"%d\n" % codec.FORMAT
_READABLE = range(1, codec.FORMAT + 2)
"""The next format is among these, so that an upgrade to it can be undone."""
_COLUMN_OF_FORMAT_0 = b"label BLOB NOT NULL"
"""A column definition that only format 0's SQLite schema has.

Format 0 had no format file. A missing file alone does not prove format 0, since the file can be lost, or left behind
when a node moves.
"""


def check_format(data: Path, folders: Folders) -> None:
    """Raise `InputError` if the folder `data` is in a format that cannot be read. None of its data is changed.

    The caller must then `take_over` the folder, once it has no other reason to refuse it.
    """
    mend_from_spare(data / FORMAT_FILE)
    found = (read_if_there(data / FORMAT_FILE) or b"").strip()
    # Where no node has run, a file of this name may be the user's.
    if not (found.isdigit() if folders.nodes.is_dir() else found.strip(b"\0")):
        if not any(map(_has_format_0, folders.nodes.glob(f"*/{DATABASE}*"))):
            return
        found = b"0"
    if found not in (b"%d" % number for number in _READABLE):
        raise InputError(
            f"{data}: is in format {found.decode(errors='replace')[:20]}, but this version of Overfly reads only "
            f"formats {_READABLE[0]} to {_READABLE[-1]}. Its data has not been touched. Start it with the version "
            "that wrote it, let its jobs end and fetch their products; then give this version a new folder as --data"
        )
    if found == b"1" and (
        holders := sorted(n.name for n in folders.nodes.glob("*") if _has_early_outputs(n))
    ):
        raise InputError(
            f"{data}: is in an early form of format 1, and this version cannot read the outputs of steps on "
            f"{', '.join(holders[:5])}. Its data has not been touched. Start it with the version that wrote it, and "
            "let its jobs end and its stores empty; this version then takes it over"
        )


def take_over(data: Path, deployment: Deployment, nodes: Sequence[str]) -> None:
    """Mark a folder that `check_format` has accepted as current, and upgrade the `nodes` that are to start in it.

    The mark comes first, so that no earlier version opens a folder that is half upgraded. Each node upgrades itself
    too when it starts, which finishes what a crash or a failing disk has left here.
    """
    if read_if_there(data / FORMAT_FILE) == _CURRENT:
        return
    if not deployment.secret and any(_has_unsigned_pieces(deployment.folders.node(name)) for name in nodes):
        raise InputError(
            f"{data}: holds job data that must be signed for this version, which takes the fleet's token. Its data has "
            "not been touched. Copy the file `token` from the operator's bundle into this host's, start the host, "
            "and delete the file again"
        )
    try:
        for name in nodes:
            make_room_to_start(deployment.folders.node(name))
        mark_format(data)
    except OSError as error:
        raise InputError(
            f"{data}: cannot be written, so it has not been upgraded ({error.strerror}); make room on its disk, "
            "or mend that, and start again"
        ) from None
    for name in nodes:
        folder = deployment.folders.node(name)
        with suppress(Damaged, OSError, *ERRORS):
            upgrade_files(deployment.folders, name)
            if (folder / DATABASE).exists():
                storage_mb = deployment.fleet.capabilities[name].storage_mb
                with closing(SqliteDisk(folder, storage_mb=storage_mb, cluster=deployment.fleet_id)) as disk:
                    upgrade_disk(disk, deployment)


def mark_format(data: Path) -> None:
    write_with_spare(data / FORMAT_FILE, _CURRENT)


def upgrade_files(folders: Folders, node: str) -> None:
    """Upgrade all that a node keeps besides its disk: its gauge, its notes of bad sectors and its job records."""
    for path in (folders.gauges / node, *folders.node(node).glob(f"{UNREADABLE}/*/notes")):
        with suppress(OSError):
            if (new := upgraded(old := path.read_bytes())) != old:
                write_durably(path, new)
    upgrade_records(folders.node(node))


def _has_unsigned_pieces(node: Path) -> bool:
    with suppress(Unavailable):
        return bool(unsigned(read_labels(node, PIECES, may_skip=True)))
    return False


def _has_early_outputs(node: Path) -> bool:
    """Return whether a disk has an output in the form that the first releases of format 1 gave it."""
    from overfly.imaging.encoding import is_capture  # loads NumPy and the kernels

    with suppress(Unavailable):
        for key, label in read_labels(node, PIECES, may_skip=True):
            held = pieces_in(label)[0]
            piece, data = held.piece, (read_data(node, PIECES, key) or b"")[held.extent]
            is_header_whole = int.from_bytes(data[:4], "little") + 4 <= len(data)
            if piece.index == 0 and not piece.is_product and is_header_whole and is_intact(piece, data):
                try:
                    is_capture(data)
                except UNDECODABLE:
                    return True
    return False


def _has_format_0(path: Path) -> bool:
    """Return whether the SQLite database or write-ahead log at `path` has the schema of format 0.

    This searches the first bytes of the file, because opening it with SQLite would modify it.
    """
    with suppress(OSError), path.open("rb") as file:
        return _COLUMN_OF_FORMAT_0 in file.read(16384)
    return False
