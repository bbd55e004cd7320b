"""A backup on disk: how it is written, and how it is verified and read.

    manifest.json              when and of which fleet it was taken, and the SHA-256 of every other file
    manifest.sha256            the manifest's own checksum, as `sha256sum` writes it
    archive/NUMBER.jsonl.gz    one segment of the archive, a job to a line
    jobs.jsonl.gz              the jobs that were not archived yet
    outages.json, tokens.json  the planned outages, and the hash and holder of each token
    trail.json                 the audit trail
    products/SHA256.tif        the product of every delivered job, unless it has been removed

An *increment* leaves out the segments and the products that the backup before it has, and names that backup's folder.

A backup holds JSON as the API returns it, so it does not depend on the storage formats of etcd or SQLite. Only the user
who took the backup can read it.
"""

import gzip
import hashlib
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from datetime import datetime
from itertools import chain
from pathlib import Path
from typing import Self

import msgspec
from msgspec import Struct

from overfly.ground.estimation.outages import key_of
from overfly.ground.records.schema import PAUSE
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry, records_of
from overfly.model.calls.backup import SavedJob, TokenHash
from overfly.model.codec import Extensible
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.numbering import Numbering
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.pause import Pause
from overfly.runtime.durable import sync_folder, write_durably

FORMAT = 2
"""A backup of format 1 is no increment, and has no removed product."""
MANIFEST = "manifest.json"
MANIFEST_CHECKSUM = "manifest.sha256"
JOBS = "jobs.jsonl.gz"
OUTAGES = "outages.json"
TOKENS = "tokens.json"
DESK = "desk.json"
VERSIONS = "versions.json"
TRAIL = "trail.json"
ARCHIVE = "archive"
PRODUCTS = "products"
MAX_NAMED = 20


class DamagedBackup(OverflyError):
    def __init__(self, folder: Path, faults: list[str]) -> None:
        more = [f"and {len(faults) - MAX_NAMED} more"] if len(faults) > MAX_NAMED else []
        super().__init__(
            f"{folder}: this backup is damaged or incomplete: {'; '.join(faults[:MAX_NAMED] + more)}. "
            "Copy those files again, or use another backup."
        )


class Earlier(Extensible, frozen=True):
    """The backup to which an increment adds."""

    folder: str
    """Its path from the increment's own folder."""
    sha256: str
    """The checksum of its manifest."""


class Manifest(Extensible, frozen=True):
    format: int
    fleet: str
    epoch: datetime
    taken: datetime
    mission_s: float
    """The mission time of the snapshot that the backup holds."""
    segments: int
    statuses: dict[str, int]
    """The number of jobs with each status."""
    without_product: tuple[str, ...]
    """The delivered jobs whose product was left out at the operator's request."""
    files: dict[str, str]
    pause: Pause | None = None
    """The pause in admission, if there was one."""
    era: Era = FIRST_ERA
    """The era of the job records that the backup shows."""
    fleet_id: str = ""
    """As in `Snapshot.fleet_id`."""
    horizon: Horizon = Horizon()
    after: Earlier | None = None
    sites: int | None = None
    """How many control sites the fleet had."""
    numbering: Numbering | None = None
    archive_sha256: str = ""
    """The fleet's digest of those `segments`. If there is none, an increment on this backup saves them all again."""


def segment_name(number: int) -> str:
    return f"{ARCHIVE}/{number:08d}.jsonl.gz"


def product_name(delivery: Delivery) -> str:
    return product_file(delivery.sha256)


def product_file(sha256: str) -> str:
    return f"{PRODUCTS}/{sha256}.tif"


def encode_jobs(jobs: Iterable[SavedJob]) -> bytes:
    return gzip.compress(msgspec.json.Encoder().encode_lines(list(jobs)), compresslevel=5, mtime=0)


def sha256_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def write_manifest(folder: Path, manifest: Manifest) -> None:
    text = msgspec.json.format(msgspec.json.encode(manifest)) + b"\n"
    write_durably(folder / MANIFEST, text)
    write_durably(folder / MANIFEST_CHECKSUM, _checksum_line(text))


@contextmanager
def new_private_folder(folder: Path) -> Iterator[Path]:
    """Yield a temporary folder that only this user can enter. It is renamed to `folder` only if the block succeeds."""
    folder = folder.resolve()
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise InputError(f"{folder}: is not empty, and nothing is ever overwritten; name a new folder")
    if os.path.ismount(folder):
        raise InputError(f"{folder}: is a mount point; name a new folder inside it")
    folder.parent.mkdir(parents=True, exist_ok=True)
    draft = Path(tempfile.mkdtemp(prefix=f"{folder.name}.unfinished-", dir=folder.parent))
    try:
        yield draft
        for inner, _, _ in os.walk(draft):
            sync_folder(Path(inner))
        draft.rename(folder)
        sync_folder(folder.parent)
    finally:
        shutil.rmtree(draft, ignore_errors=True)


class Backup(Struct, frozen=True):
    folder: Path
    manifest: Manifest
    earlier: tuple["Backup", ...] = ()
    """Once an increment is `verified` or `complete`: the backups that it rests on, the latest first."""

    @classmethod
    def unverified(cls, folder: Path) -> Self:
        """Open the backup in `folder`, and verify only its manifest."""
        return cls(folder, _read_manifest(folder))

    @classmethod
    def verified(cls, folder: Path) -> Self:
        """Open the backup in `folder` and all that it rests on, and verify every file against its checksum.

        Raises `DamagedBackup`, which names the files, if any is damaged or missing.
        """
        series = list(cls.series(folder))
        for one in series:
            one.verify_own_files()
        backup = cls(folder, series[0].manifest, tuple(series[1:]))
        if faults := list(backup._missing_products()):
            raise DamagedBackup(folder, faults)
        return backup

    @classmethod
    def complete(cls, folder: Path) -> Self:
        """Open the backup in `folder` and all that it rests on, if they have their files. Only manifests are read."""
        series = list(cls.series(folder))
        for one in series:
            if missing := [name for name in one.manifest.files if not (one.folder / name).is_file()]:
                raise DamagedBackup(one.folder, [f"{name} is missing" for name in missing])
        return cls(folder, series[0].manifest, tuple(series[1:]))

    @classmethod
    def series(cls, folder: Path) -> Iterator[Self]:
        """Yield the backup in `folder`, and then each that it rests on. Only the manifests are verified."""
        yield (one := cls.unverified(folder))
        while (after := one.manifest.after) is not None:
            path = (one.folder / after.folder).resolve()
            if not (path / MANIFEST).is_file() or sha256_of(path / MANIFEST) != after.sha256:
                raise DamagedBackup(one.folder, [f"the backup that it adds to is no longer in {path}"])
            yield (one := cls.unverified(path))

    def verify_own_files(self) -> None:
        if faults := [fault for name in self.manifest.files if (fault := self._fault_in(name))]:
            raise DamagedBackup(self.folder, faults)

    def segments(self) -> Iterator[list[SavedJob]]:
        return (self._jobs_in(segment_name(number)) for number in range(1, self.manifest.segments + 1))

    def recent_jobs(self) -> list[SavedJob]:
        """Return the jobs that were not archived yet, ordered by their cursors in the stream of job changes."""
        return self._jobs_in(JOBS)

    def records(self) -> Iterator[JobRecord]:
        """Yield every job's record. That of a deleted product comes again later, as its tombstone."""
        return (job.history.record for jobs in chain(self.segments(), [self.recent_jobs()]) for job in jobs)

    def outages(self) -> list[PlannedOutage]:
        return codec.decode_json(self._read(OUTAGES), list[PlannedOutage])

    def tokens(self) -> list[TokenHash]:
        return codec.decode_json(self._read(TOKENS), list[TokenHash])

    def trail(self) -> list[AnyEntry]:
        return codec.decode_json(self._read(TRAIL), list[AnyEntry])

    def desk(self) -> dict[str, bytes]:
        """Return the order desk's entries in the records. A fleet that has none writes no file."""
        return self._entries(DESK)

    def versions(self) -> dict[str, bytes]:
        """Return the entries of the fleet's versions after the first."""
        return self._entries(VERSIONS)

    def entries(self) -> dict[str, bytes]:
        """Return what the backup has of the records, apart from jobs and tokens, as they had it."""
        outages = {key_of(outage): codec.encode(outage) for outage in self.outages()}
        pause = {} if self.manifest.pause is None else {PAUSE: codec.encode(self.manifest.pause)}
        return outages | pause | records_of(self.trail()) | self.desk() | self.versions()

    def _entries(self, name: str) -> dict[str, bytes]:
        return codec.decode_json(self._read(name), dict[str, bytes]) if name in self.manifest.files else {}

    def product(self, delivery: Delivery) -> Path | None:
        holder = self._holder_of(name := product_name(delivery))
        return holder.folder / name if holder and holder.manifest.files[name] == delivery.sha256 else None

    def _holder_of(self, name: str) -> "Backup | None":
        return next((backup for backup in (self, *self.earlier) if name in backup.manifest.files), None)

    def _read(self, name: str) -> bytes:
        data = (holder.folder / name).read_bytes() if (holder := self._holder_of(name)) else b""
        if holder is None or hashlib.sha256(data).hexdigest() != holder.manifest.files[name]:
            raise DamagedBackup(self.folder, [f"{name} does not match the manifest"])
        return data

    def _jobs_in(self, name: str) -> list[SavedJob]:
        return [codec.decode_json(line, SavedJob) for line in gzip.decompress(self._read(name)).splitlines()]

    def _fault_in(self, name: str) -> str | None:
        try:
            is_intact = sha256_of(self.folder / name) == self.manifest.files[name]
        except OSError as error:
            return _unreadable(name, error)
        return None if is_intact else f"{name} does not match its checksum"

    def _missing_products(self) -> Iterator[str]:
        missing = {}
        for record in map(self.manifest.horizon.shown, self.records()):
            if record.delivery and not (record.removed or self.product(record.delivery)):
                missing[record.key] = product_name(record.delivery)
            else:
                missing.pop(record.key, None)
        for key in sorted(missing.keys() - self.manifest.without_product):
            yield f"{missing[key]}, the product of {key!r}, is not in the manifest"


class _Versioned(Struct):
    format: int


def _read_manifest(folder: Path) -> Manifest:
    if not folder.is_dir():
        raise InputError(f"{folder}: is not a folder; name one that `overfly backup` wrote")
    try:
        text, checksum = (folder / MANIFEST).read_bytes(), (folder / MANIFEST_CHECKSUM).read_bytes()
    except OSError as error:
        raise DamagedBackup(folder, [_unreadable(Path(error.filename).name, error)]) from None
    if checksum != _checksum_line(text):
        raise DamagedBackup(folder, [f"{MANIFEST} and {MANIFEST_CHECKSUM} do not match"])
    if (found := msgspec.json.decode(text, type=_Versioned).format) not in range(1, FORMAT + 1):
        raise InputError(f"{folder}: has format {found}; use the version of Overfly that wrote it")
    return codec.decode_json(text, Manifest)


def _checksum_line(manifest: bytes) -> bytes:
    return f"{hashlib.sha256(manifest).hexdigest()}  {MANIFEST}\n".encode()


def _unreadable(name: str, error: OSError) -> str:
    is_missing = isinstance(error, FileNotFoundError)
    return f"{name} is missing" if is_missing else f"{name} cannot be read ({error.strerror})"
