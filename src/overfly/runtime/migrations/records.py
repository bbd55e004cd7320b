"""Brings a site's copies of the job records up to date.

etcd's log cannot be rewritten. So an old copy is replaced by one that has only a checkpoint, at the position where its
log ended. The sites then elect the newest copy as they do after any full stop, and the marks that witnesses hold stay
true. A copy that was damaged is replaced by one that says so, and is kept for the operator.
"""

import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from overfly.model.ports import Entry
from overfly.runtime.durable import read_if_readable, sync_folder, write_durably
from overfly.runtime.etcd.checksums import CHECKSUM_BYTES, Damaged, ReadError, with_checksum
from overfly.runtime.etcd.copies import RECORDS_FOLDER, Copies, Copy
from overfly.runtime.etcd.owner import OWNER
from overfly.runtime.etcd.rules import Position
from overfly.runtime.etcd.state import Snapshot, State
from overfly.runtime.etcd.wal import Bookmark
from overfly.runtime.migrations.values import is_current, upgraded, upgraded_records

_UPGRADED = "-upgraded"


class _OldCopy(Copy):
    """Reads a copy whose checkpoint and commits may have no stamps."""

    is_old = False

    def begins_as_current(self) -> bool:
        """Tell from the first bytes of the checkpoint, so that an ordinary start does not read it twice."""
        with suppress(OSError), self._checkpoint.open("rb") as file:
            file.seek(CHECKSUM_BYTES)
            return is_current(file.read(int.from_bytes(file.read(2))))
        return False

    def _bookmark(self, encoded: bytes) -> Bookmark:
        self.is_old |= not is_current(encoded)
        return super()._bookmark(upgraded(encoded))

    def _apply(self, state: State, commit: bytes) -> None:
        state.apply(with_checksum(upgraded(commit[CHECKSUM_BYTES:])))


def upgrade_records(site: Path) -> None:
    """Replace each old copy in the folder of a site that is not running.

    A copy that gives a read error stays as it is, since the error may pass. Its site counts it as unreadable.
    """
    if not (site / RECORDS_FOLDER).is_dir():
        return
    copies = Copies(site / RECORDS_FOLDER, alarm=lambda _: None)
    for label in copies.labels():
        old, new = _OldCopy(copies[label].folder), copies[label + _UPGRADED]
        if old.begins_as_current():
            continue
        position, snapshot, damage = old.read()
        if not old.is_old or isinstance(damage, ReadError):
            continue
        if not new.folder.exists():
            draft = Copy(new.folder.with_name("upgrading"))
            shutil.rmtree(draft.folder, ignore_errors=True)
            draft.folder.mkdir(mode=0o700)
            draft.write_checkpoint(_upgraded_snapshot(snapshot), Bookmark(position.term, position.entry))
            if damage or old.is_outdated:
                draft.mark_outdated()
            for name in old.folder.glob(f"{OWNER}*"):
                write_durably(draft.folder / name.name, read_if_readable(name) or b"")
            draft.folder.rename(new.folder)
            sync_folder(new.folder.parent)
        if damage:
            copies.report(old, damage)
        copies.drop(label)


def read_copies(site: Path) -> Iterator[tuple[Position, Snapshot, Damaged | None]]:
    """Read each copy in a site's folder as it would be after an upgrade, without changing it."""
    for folder in sorted((site / RECORDS_FOLDER).glob("member-*")):
        position, snapshot, damage = (copy := _OldCopy(folder)).read()
        yield position, _upgraded_snapshot(snapshot) if copy.is_old else snapshot, damage


def _upgraded_snapshot(old: Snapshot) -> Snapshot:
    """Each entry keeps its revision, since clients hold cursors that follow from those. A new one gets the first."""
    revisions = {entry.key: entry.revision for entry in old.entries}
    records = upgraded_records({entry.key: entry.value for entry in old.entries})
    entries = (Entry(key, value, revisions.get(key, 1)) for key, value in records.items())
    return replace(old, entries=tuple(sorted(entries, key=lambda entry: entry.revision)))
