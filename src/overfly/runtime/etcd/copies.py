"""A site's copies of the job records on disk, in one folder for each etcd member that it has run. These calls block.

A copy is a *checkpoint* of all the records, and the commits that follow it in etcd's write-ahead log. Both have
checksums. No checksum shows that the end of a log is missing, so the site also notes how far it has applied the log.
The rest of the folder is etcd's scratch space: it is never read back, and no etcd opens an earlier member's folder.
A copy appears and disappears by a rename, so a kill never leaves half of one.

A read error may pass. So nothing that cannot be read is cut off or deleted until the site has caught up anew.
"""

import shutil
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

from overfly.model import codec
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.ports import Entry
from overfly.runtime.durable import sync_folder, write_durably
from overfly.runtime.etcd.checksums import (
    Damaged,
    ReadError,
    checksum_of,
    damage_from,
    raise_if_shortage,
    verified,
    with_checksum,
)
from overfly.runtime.etcd.owner import Owner, name_copy
from overfly.runtime.etcd.rules import Position
from overfly.runtime.etcd.scratch import free_scratch
from overfly.runtime.etcd.state import Progress, Snapshot, State
from overfly.runtime.etcd.wal import Bookmark, read_entries

RECORDS_FOLDER = "etcd"
"""The name of the folder, inside a site's own folder, that holds its copies of the job records."""
_CHECKPOINT = "checkpoint"
_RESCUED = "rescued"
"""The name of a checkpoint without a log, which has the records that were in memory when the log was found damaged."""
_JOINING = "joining"
"""The name of an empty marker file, which shows that a copy's checkpoint is not written yet, and has not been lost."""
_OUTDATED = "outdated"
"""The name of an empty marker file in a copy that was kept in place of a damaged one, which may have been newer."""
_NEW = "new"
"""The name of a marker file beside the copies, from a new host's first start until its site first serves.

It is empty until the site itself has started.
"""


class Copy:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._checkpoint, self._log = folder / _CHECKPOINT, folder / "member/wal"
        self._applied = folder / "applied"

    @property
    def has_records(self) -> bool:
        return self._checkpoint.exists() or (self.folder / _RESCUED).exists()

    def read(self) -> tuple[Position, Snapshot, Damaged | None]:
        """Read this copy of the job records, up to the first damage.

        Return the log position that was reached, the records at that position, and the damage, if any.

        The intact start of a damaged log is simply an older log, and is as usable as the log on a rolled-back disk.
        """
        if (self.folder / _JOINING).exists() and not self._checkpoint.exists():
            return Position(), Snapshot(), None
        position, snapshot, damage = self._read_from(self._checkpoint)
        if (self.folder / _RESCUED).exists():
            rescued_at, rescued, flaw = self._read_from(self.folder / _RESCUED)
            if rescued.progress.applied > snapshot.progress.applied:
                return rescued_at, rescued, damage or flaw
        return position, snapshot, damage

    def _read_from(self, checkpoint: Path) -> tuple[Position, Snapshot, Damaged | None]:
        try:
            body = _verified_checkpoint(checkpoint)
        except Damaged as error:
            return Position(), Snapshot(), error
        size = int.from_bytes(body[:2])
        try:
            start = self._bookmark(bytes(body[2 : 2 + size]))
        except UNDECODABLE:
            return Position(), Snapshot(), ReadError("the checkpoint of the job records is in another format")
        state = State(Snapshot.decode(body[2 + size :]))
        entries: list[tuple[Bookmark, bytes | None]] = []
        damage = None if start.file else Damaged("etcd's log was given up as damaged")
        try:
            for place, commit in read_entries(self._log, start) if start.file else ():
                kept = max(0, place.entry - start.entry - 1)
                if kept > len(entries):
                    raise Damaged("entries are missing from etcd's log")
                if commit is not None:
                    verified(commit, "a commit in etcd's log")
                # A later leader may have overwritten the end of the log.
                entries[kept:] = [(place, commit)] if place.entry > start.entry else []
        except (Damaged, OSError) as error:
            damage = damage_from(error, "etcd's log")
        for _, commit in entries:
            if commit is not None:
                self._apply(state, commit)
        if damage is None and state.progress.applied < self._noted_applied():
            damage = Damaged("the latest commits are missing from etcd's log")
        end = entries[-1][0] if entries else start
        return Position(state.progress.generation, end.term, end.entry), state.snapshot(), damage

    def _bookmark(self, encoded: bytes) -> Bookmark:
        return codec.decode(encoded, Bookmark)

    def _apply(self, state: State, commit: bytes) -> None:
        state.apply(commit)

    @property
    def is_outdated(self) -> bool:
        return (self.folder / _OUTDATED).exists()

    def mark_outdated(self) -> None:
        write_durably(self.folder / _OUTDATED, b"")

    def note_applied(self, applied: int) -> None:
        """Note that the log has reached etcd's revision `applied`.

        etcd syncs a commit before the site can apply it. So the note is never ahead of an intact log, and needs no
        sync: one that is old, missing or damaged merely proves less.
        """
        with suppress(OSError):
            self._applied.touch(mode=0o600)
            with self._applied.open("r+b") as file:  # In place, so that a kill never leaves it empty.
                file.write(with_checksum(applied.to_bytes(8)))

    def _noted_applied(self) -> int:
        try:
            return int.from_bytes(verified(self._applied.read_bytes(), "the note of the last applied commit"))
        except (Damaged, OSError) as error:
            raise_if_shortage(error)
        return 0

    def verify_checkpoint(self) -> memoryview:
        return _verified_checkpoint(self._checkpoint)

    def find(self, checksum: bytes, start: Bookmark) -> Bookmark:
        """Return the log position of the applied commit that has `checksum`, verifying the log from `start` on the way.

        Raises `Damaged` if the log is corrupt or lacks that commit.
        """
        try:
            for place, commit in read_entries(self._log, start):
                if commit is not None and checksum_of(commit) == checksum:
                    return place
                time.sleep(0)  # Yields to the event loop, which would otherwise wait 5 ms for the GIL.
        except OSError as error:
            raise damage_from(error, "etcd's log") from None
        raise Damaged("the latest commits are missing from etcd's log")

    def write_checkpoint(self, snapshot: Snapshot, place: Bookmark) -> None:
        """Write `snapshot` as the checkpoint at log position `place`, and delete the log files that end before it."""
        _write_checkpoint(self._checkpoint, snapshot, place)
        (self.folder / _JOINING).unlink(missing_ok=True)
        for path in self._log.glob("*.wal"):
            if path.name < place.file:
                path.unlink(missing_ok=True)

    def rescue(self, snapshot: Snapshot, place: Bookmark) -> None:
        """Write `snapshot` beside a damaged log. It counts for as long as that log does not get as far."""
        _write_checkpoint(self.folder / _RESCUED, snapshot, place._replace(file=""))


def _write_checkpoint(path: Path, snapshot: Snapshot, place: Bookmark) -> None:
    bookmark = codec.encode(place)
    write_durably(path, with_checksum(b"".join((len(bookmark).to_bytes(2), bookmark, snapshot.encode()))))


def _verified_checkpoint(path: Path) -> memoryview:
    what = "the checkpoint of the job records"
    try:
        return verified(path.read_bytes(), what)
    except OSError as error:
        raise damage_from(error, what) from None


class Copies:
    def __init__(self, folder: Path, alarm: Callable[[Damaged], None], owner: Owner | None = None) -> None:
        """Each new copy is named as that of `owner`. A fleet of `overfly up` has none."""
        self._folder, self._alarm, self._owner = folder, alarm, owner
        self._scrap, self._aside, self._note = folder / "scrap", folder / "damaged", folder / "generation"
        self._damaged: set[Path] = set()
        self._read_to: dict[str, Position] = {}
        """How far `keep_newest` could read each copy that it has found damaged."""
        self.is_whole = True
        """False if `keep_newest` has found that damage may have taken commits which this site had acknowledged."""
        self._make_folder()

    def __getitem__(self, label: str) -> Copy:
        return Copy(self._folder / f"member-{label}")

    def labels(self) -> list[str]:
        return sorted(path.name.removeprefix("member-") for path in self._folder.glob("member-*"))

    @property
    def is_new(self) -> bool:
        return (self._folder / _NEW).exists()

    def note_serving(self) -> None:
        """Note that this site has served, so that it never again takes the fleet for a new one."""
        if self.is_new:
            unmark_new(self._folder)

    def report(self, copy: Copy, damage: Damaged) -> None:
        """Raise the alarm for `damage`, once for each copy, and mark `copy` to be set aside instead of deleted."""
        if copy.folder not in self._damaged:
            self._damaged.add(copy.folder)
            self._alarm(damage)

    def keep_newest(self) -> tuple[Position, Snapshot]:
        """Verify every copy, delete all but the newest, and return its log position and records.

        A copy that gives a read error stays too. Call this only while the site's etcd is not running.
        """
        found, damaged, unreadable, self._read_to = {}, set(), set(), {}
        for label in self.labels():
            position, snapshot, damage = self[label].read()
            found[label] = position, snapshot
            if damage is not None:
                self.report(self[label], damage)
                self._read_to[label] = position
            if isinstance(damage, ReadError):
                unreadable.add(label)
            if damage is not None or self[label].is_outdated:
                damaged.add(label)
        self.is_whole = not damaged
        if not found:
            return Position(), Snapshot()
        newest = max(found, key=lambda label: (found[label][0], self[label].folder in self._damaged))
        with suppress(OSError):  # On a full disk all copies stay, and show their damage again.
            if damaged - unreadable - {newest}:
                self[newest].mark_outdated()
            self.keep_only(newest, *unreadable)
        return found[newest]

    def have_mended(self) -> bool:
        """Return whether a copy that `keep_newest` found damaged is whole now, or can be read further."""
        for label in self._read_to.keys() & self.labels():
            position, _, damage = self[label].read()
            if damage is None or position > self._read_to[label]:
                return True
        return False

    def keep_only(self, *labels: str) -> None:
        for other in self.labels():
            if other not in labels:
                sync_folder(self._folder)  # Make the kept copy durable before deleting another.
                self.drop(other)

    def drop(self, label: str) -> None:
        """Delete the copy of the member `label`.

        A damaged copy is moved to `damaged/` instead, in place of any earlier one, for an operator to inspect.
        """
        folder = self[label].folder
        target = self._aside if folder in self._damaged else self._scrap
        self._damaged.discard(folder)
        shutil.rmtree(target, ignore_errors=True)
        with suppress(FileNotFoundError):
            folder.rename(target)
        shutil.rmtree(self._scrap, ignore_errors=True)

    def create(self, label: str, snapshot: Snapshot | None) -> None:
        """Create the folder of the etcd member `label`.

        `snapshot` holds the records that a new cluster starts from. It is None for a member that joins a running
        cluster.
        """
        self._make_folder()
        free_scratch(self._folder)
        shutil.rmtree(self._scrap, ignore_errors=True)
        self._scrap.mkdir(mode=0o700)
        if self._owner is not None:
            name_copy(self._scrap, self._owner)
        if snapshot is None:
            (self._scrap / _JOINING).touch(mode=0o600)
            sync_folder(self._scrap)
        else:
            Copy(self._scrap).write_checkpoint(snapshot, Bookmark())
        self._scrap.rename(self[label].folder)
        sync_folder(self._folder)

    def noted_generation(self) -> int:
        """Return the generation number that `note_generation` last wrote, or 0 if its file is missing or damaged.

        Losing the number is safe, because the other sites have written it down too.
        """
        try:
            return int(bytes(verified(self._note.read_bytes(), "the note of the records' generation")))
        except FileNotFoundError:
            return 0
        except (Damaged, OSError) as error:
            raise_if_shortage(error)
            self._alarm(Damaged(str(error)))
            with suppress(OSError):
                self._note.replace(self._note.with_suffix(".damaged"))
            return 0

    def note_generation(self, generation: int) -> None:
        self._make_folder()
        write_durably(self._note, with_checksum(str(generation).encode()))

    def _make_folder(self) -> None:
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)


def mark_new(folder: Path) -> None:
    """Let the site whose copies go into `folder` start a new fleet with no records, if all other sites are new too."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_durably(folder / _NEW, b"")


def note_first_start(folder: Path) -> bool:
    """Return whether the site whose copies go into `folder` is of a new fleet and has never started. Now it has."""
    try:
        if (folder / _NEW).read_bytes():
            return False
        write_durably(folder / _NEW, b"started")
    except OSError:
        return False
    return True


def unmark_new(folder: Path) -> None:
    (folder / _NEW).unlink()
    sync_folder(folder)


def write_first_copy(folder: Path, records: Mapping[str, bytes]) -> None:
    """Write `records` into `folder` as the first copy of a site that has never run. `overfly restore` uses this.

    The copy looks like one left by a fleet that has stopped, so the restored fleet starts by an ordinary recovery.
    """
    progress = Progress()
    entries = tuple(Entry(key, value, progress.revision) for key, value in records.items())
    Copies(folder, alarm=lambda _: None).create("restored", Snapshot(progress, entries))
