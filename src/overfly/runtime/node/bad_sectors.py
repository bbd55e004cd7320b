"""Copies a database that has unreadable sectors, and keeps it for as long as those may still give something back.

A read error may pass, so a node first fails at a few starts. It is then salvaged from a copy that has zeros in the
place of those sectors. Nothing is destroyed for that: the original files, that copy and the blobs' files all get a
second name in a folder under `UNREADABLE`. The sectors are read again and again, and any that yields is filled into
the copy. The disk is then marked as damaged, so that the next salvage brings back what the copy has gained.

A satellite may have filled the room of the pieces that it missed. Those that do not fit its store wait in the copy,
where they have been all along, and the disk is marked again once they do.
"""

import os
import shutil
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.runtime.durable import sync_folder, write_durably
from overfly.runtime.node.database import BLOBS, DAMAGE_FOUND, DATABASE, UNREADABLE, WAL

FAILED_STARTS = 8
"""At how many starts a node fails for read errors before it goes on without those sectors. That takes about 25 s."""
SECTOR_BYTES = 4096
READ_AGAIN = "sectors that were unreadable can be read again"
HAS_ROOM = "pieces that a bad sector had hidden now fit the store"
_FAILED = "failed-starts"
"""A file that is as many bytes long as starts have failed since the last salvage."""
_NOTES = "notes"
_ORIGINAL = ".original"

Holes = dict[str, list[int]]
"""The offsets of the sectors that could not be read, by the name of their file."""


class Notes(Extensible):
    holes: Holes
    taken: set[int]
    """A digest of each blob that a salvage has had from the copy. None is taken twice, as it may have been deleted."""
    waiting_mb: float = 0.0
    """The size of the pieces in the copy for which the store had no room at the last salvage."""


@dataclass(slots=True)
class Remains:
    """What is kept of one database that could not be read in full."""

    folder: Path
    notes: Notes

    def save(self) -> None:
        write_durably(self.folder / _NOTES, codec.encode(self.notes))

    def fill_holes(self) -> Holes:
        """Fill each sector that can be read by now into the copy, and return the others."""
        holes: Holes = {}
        for name, offsets in self.notes.holes.items():
            if left := _copy_sectors(self.folder / (name + _ORIGINAL), self.folder / name, offsets):
                holes[name] = left
        return holes


def copy_database(folder: Path, copy: Path) -> Holes:
    """Copy the database in `folder`. Raise `OSError` for sectors that cannot be read, unless that has gone on."""
    holes: Holes = {}
    for name in (name for name in (DATABASE, WAL) if (folder / name).exists()):
        try:
            shutil.copy(folder / name, copy / name)
        except OSError:
            size = (folder / name).stat().st_size
            (copy / name).touch(0o600)
            os.truncate(copy / name, size)
            if offsets := _copy_sectors(folder / name, copy / name, range(0, size, SECTOR_BYTES)):
                holes[name] = offsets
                if _failed_starts(folder) < FAILED_STARTS:
                    _count_failed_start(folder)
                    raise
    return holes


def keep_remains(folder: Path, copy: Path, notes: Notes) -> None:
    """Keep the database in `folder`, its `copy` and the blobs' files. Their folder is named by an inode."""
    kept = folder / UNREADABLE / str((folder / min(notes.holes)).stat().st_ino)
    kept.mkdir(mode=0o700)
    (kept / BLOBS).mkdir(mode=0o700)
    for path in (folder / BLOBS).iterdir():
        os.link(path, kept / BLOBS / path.name)
    for name in notes.holes:
        os.link(folder / name, kept / (name + _ORIGINAL))
    for name in (name for name in (DATABASE, WAL) if (copy / name).exists()):
        os.link(copy / name, kept / name)
        with (kept / name).open("rb") as file:
            os.fsync(file.fileno())
    for changed in (kept / BLOBS, kept.parent, folder):
        sync_folder(changed)
    Remains(kept, notes).save()


def drop_unfinished_remains(folder: Path) -> None:
    """Remove what an interrupted salvage kept of the database that is still in `folder`."""
    for path in (folder / name for name in (DATABASE, WAL) if (folder / name).exists()):
        shutil.rmtree(folder / UNREADABLE / str(path.stat().st_ino), ignore_errors=True)


def all_remains(folder: Path) -> Iterator[Remains]:
    """Yield what is kept for the disk in `folder`. Remains whose notes are damaged are left to the operator."""
    for path in sorted(folder.glob(f"{UNREADABLE}/*/{_NOTES}")):
        try:
            notes = codec.decode(path.read_bytes(), Notes)
        except (OSError, *UNDECODABLE):
            continue
        yield Remains(path.parent, notes)


def read_again(folder: Path) -> bool:
    """Try the unreadable sectors again. If any yields, mark the disk in `folder` to be salvaged, and return True."""
    has_gained = False
    for remains in all_remains(folder):
        with suppress(OSError, OverflowError, ValueError):  # The last two are for damaged notes.
            if (holes := remains.fill_holes()) != remains.notes.holes:
                write_durably(folder / DAMAGE_FOUND, READ_AGAIN.encode())
                remains.notes.holes = holes
                remains.save()
                has_gained = True
    return has_gained


def stop_waiting(folder: Path, has_room: Callable[[float], bool]) -> bool:
    """If the pieces that wait in a copy fit by now, mark the disk in `folder` to be salvaged, and return True."""
    for remains in all_remains(folder):
        if remains.notes.waiting_mb and has_room(remains.notes.waiting_mb):
            write_durably(folder / DAMAGE_FOUND, HAS_ROOM.encode())
            remains.notes.waiting_mb = (
                0.0  # A copy that has gone bad too must not stop the node again and again.
            )
            remains.save()
            return True
    return False


def forget_failed_starts(folder: Path) -> None:
    (folder / UNREADABLE / _FAILED).unlink(missing_ok=True)


def _failed_starts(folder: Path) -> int:
    path = folder / UNREADABLE / _FAILED
    return path.stat().st_size if path.exists() else 0


def _count_failed_start(folder: Path) -> None:
    (folder / UNREADABLE).mkdir(mode=0o700, exist_ok=True)
    write_durably(folder / UNREADABLE / _FAILED, bytes(_failed_starts(folder) + 1))


def _copy_sectors(source: Path, target: Path, offsets: Iterable[int]) -> list[int]:
    """Copy the sectors at `offsets` durably, and return those that cannot be read."""
    unreadable = []
    with source.open("rb") as old, target.open("r+b") as new:
        for offset in offsets:
            try:
                sector = os.pread(old.fileno(), SECTOR_BYTES, offset)
            except OSError:
                unreadable.append(offset)
            else:
                new.seek(offset)
                new.write(sector)
        new.flush()
        os.fsync(new.fileno())
    return unreadable
