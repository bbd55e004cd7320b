"""The files by which the leader tells hosts of the fleet's versions. They lie beside the contact tables.

A notice is for what a host does on its own account: it has tables made, and its radios and cameras stand in for the
world. No core reads the leader's, so a satellite still hears of a change only through contacts.
"""

import math
import os
import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.fleets.almanac import FleetVersion, basis_of
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.kept_orbits import kept_orbits, orbit_digests

COMMITTED = "committed.notice"
"""Has the versions that are in the records."""
COMING = "coming.notice"
"""Has the versions that the leader is about to commit or to try."""
NOTICES = COMING, COMMITTED
RESTORED = "restored.notice"
"""Has the versions that satellites start with after a restore, or on another fleet file. No leader writes it."""
_SHARED_START_S = 600
"""Hosts that start about together install the very same version, and so share its contact tables."""


class Notice(Extensible, frozen=True):
    order: tuple[float, float] = (-1.0, -1.0)
    """When its writer began to lead, and when it wrote this. Of two notices, the later one holds."""
    versions: tuple[FleetVersion, ...] = ()
    basis: str = ""
    blocks: tuple[int, ...] = ()
    """The blocks in which orders for later have booked something."""
    first_orbits: dict[str, int] = {}
    """The `orbit_digests` of the fleet file that the versions are for."""

    @classmethod
    def of(
        cls,
        fleet: Fleet,
        order: tuple[float, float],
        versions: Sequence[FleetVersion],
        blocks: Sequence[int] = (),
    ) -> "Notice":
        first = orbit_digests(fleet.first) if versions else {}
        return cls(order, tuple(versions), basis_of(fleet), tuple(blocks), first)


class NoticeFile:
    def __init__(self, path: Path, fleet: Fleet) -> None:
        self.path, self._fleet, self._seen = path, fleet, 0

    def read(self) -> Notice:
        with suppress(OSError):
            return self.parse(self.path.read_bytes())
        return Notice()

    def parse(self, data: bytes) -> Notice:
        """Return the notice in a file's bytes. It is empty if they are damaged, or left from another fleet file."""
        notice = _decoded(data)
        return notice if not notice.versions or notice.basis == basis_of(self._fleet) else Notice()

    @property
    def stamp(self) -> int:
        """A number that changes whenever the file is written, or 0 if there is none."""
        with suppress(OSError):
            status = self.path.stat()
            return hash((status.st_ino, status.st_mtime_ns))
        return 0

    def poll(self) -> bool:
        """Return whether the file has been written since the last call."""
        seen, self._seen = self._seen, self.stamp or self._seen
        return seen != self._seen

    def write(self, notice: Notice) -> bool:
        """Replace the notice, and return whether the disk took it. Until then each node has what it hears itself."""
        draft = self.path.with_suffix(f".{os.getpid()}")
        with suppress(OSError):
            draft.parent.mkdir(parents=True, exist_ok=True)
            draft.write_bytes(zlib.compress(codec.encode(notice), 0))  # This only adds a checksum.
            draft.replace(self.path)
            return True
        return False


def _decoded(data: bytes) -> Notice:
    with suppress(zlib.error):
        return codec.decode(zlib.decompress(data), Notice)
    return Notice()


def last_committed(folder: Path) -> Notice:
    """Return what a leader last told a host, whichever fleet file that was for."""
    with suppress(OSError):
        return _decoded((folder / COMMITTED).read_bytes())
    return Notice()


def install_for_other_file(folder: Path, fleet: Fleet, now_s: float) -> None:
    """Give a host's satellites the versions that hold under the file of `fleet`, which its last start did not have.

    The leader's notice stays as it is. So if the sites refuse this file, a return to the earlier one loses nothing.
    """
    last = last_committed(folder)
    versions = last.versions
    if last.basis != basis_of(fleet):
        # In doubt they keep all. If the file's orbits hold after all, so do the contacts on which they are told that.
        in_files = (last.first_orbits or orbit_digests(fleet)).items()
        kept = kept_orbits(fleet, versions, in_files, math.ceil(now_s / _SHARED_START_S) * _SHARED_START_S)
        versions = (kept,) if kept else ()
    NoticeFile(folder / RESTORED, fleet).write(Notice.of(fleet, last.order, versions))


def take_restored(notice: Notice, folder: Path, fleet: Fleet) -> None:
    """Have a host go by the versions of a restore, unless a leader has told it of any."""
    if notice.versions and not (folder / COMMITTED).exists():
        for name in (RESTORED, COMMITTED):
            NoticeFile(folder / name, fleet).write(notice)
