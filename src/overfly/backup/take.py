"""Takes a backup of a running fleet, through the operator's API.

A backup is consistent as of one snapshot, which is a linearizable read of the job records. The snapshot refers to
archive segments, histories of ended jobs, and products. None of those ever changes, so they can be copied afterwards
while the fleet keeps running.

Copying takes time, and more jobs are delivered meanwhile. So a new snapshot is taken and what is new is copied, until a
round finds no new product. The backup then reflects the time at which it finished, and not the time at which it began.

A product may be removed before it has been copied. The backup then has its tombstone, even if the snapshot has not.

An increment leaves out only what it has proved the earlier backups to have: segments by the fleet's digest of them, and
products by their checksums. A copy of a fleet has the same id and era, and may have archived other jobs.
"""

import hashlib
import os
import shutil
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec.structs import replace

from overfly.backup import folder as files
from overfly.backup.folder import (
    Backup,
    Earlier,
    Manifest,
    encode_jobs,
    product_name,
    segment_name,
    sha256_of,
)
from overfly.client import Client
from overfly.ground.records.carrying_over import bare_history
from overfly.model.calls.audit_log import AnyEntry
from overfly.model.calls.backup import SavedJob, Snapshot
from overfly.model.errors import Gone, InputError, NoAnswer, NotFound, OverflyError
from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.runtime.durable import write_durably

MAX_ROUNDS = 5
"""The most rounds of taking a snapshot and copying what is new. Without a limit, a busy fleet's backup would not end.

Each round has far less to copy than the one before.
"""


def take_backup(
    client: Client,
    folder: Path,
    *,
    reuse: Path | None = None,
    after: Path | None = None,
    without_product: Collection[str] = (),
) -> Backup:
    """Write a backup of the fleet into the new `folder`, verify it, and return it.

    Products that are intact in the earlier backup `reuse` are copied from there instead of downloaded. The products of
    the jobs named in `without_product` are left out. With `after`, the backup is an increment on the one in that
    folder. All the files that it rests on must be there, but only the manifests and the latest jobs are read.
    """
    if reuse is not None and not (reuse / files.PRODUCTS).is_dir():
        raise InputError(f"--reuse: {reuse} is not a backup; name a folder that `overfly backup` wrote")
    with files.new_private_folder(folder) as draft:
        copier = _Copier(client, draft, reuse, without_product)
        first = client.snapshot()
        if after is not None:
            copier.go_on_from(Backup.complete(after), first)
        for _ in range(MAX_ROUNDS):
            snapshot, taken, products = client.snapshot(), datetime.now(UTC), copier.products
            if snapshot.era != first.era:
                raise OverflyError(
                    "no backup was made, since a loss was accepted meanwhile; take a whole backup"
                )
            jobs = copier.copy(snapshot)
            if copier.products == products:
                break
        copier.finish(snapshot, jobs, taken)
        if after is None:
            written = Backup.verified(draft)
        else:
            (written := Backup.unverified(draft)).verify_own_files()
    return Backup(folder, written.manifest)


def _statuses_of(jobs: list[SavedJob]) -> Counter[str]:
    return Counter(job.history.record.status for job in jobs if not job.history.record.removed)


def _folders_of(backup: Path) -> list[Path]:
    """Return a backup's folder, and those that it rests on as far as they can be found."""
    folders = [backup]
    with suppress(OverflyError):
        folders.extend(one.folder for one in Backup.series(backup))
    return folders


class _Copier:
    def __init__(
        self, client: Client, folder: Path, reuse: Path | None, without_product: Collection[str]
    ) -> None:
        self._client, self._folder = client, folder
        self._reused = _folders_of(reuse) if reuse else []
        self._without_product = dict.fromkeys(without_product, False)
        """For each job key whose product is to be left out, whether that job has been found to be delivered."""
        self._checksums: dict[str, str] = {}
        self._archived: Counter[str] = Counter()
        self._histories: dict[str, JobHistory] = {}
        self._segments = 0
        self._after: Earlier | None = None
        self._earlier: Backup | None = None
        self._gone: dict[str, JobRecord] = {}
        """The tombstones of the products that could not be copied, until a segment has them."""
        self.products = 0
        for name in (files.ARCHIVE, files.PRODUCTS):
            (folder / name).mkdir(0o700)

    def go_on_from(self, earlier: Backup, snapshot: Snapshot) -> None:
        manifest = earlier.manifest
        if (manifest.fleet_id, manifest.epoch, manifest.era) != (
            snapshot.fleet_id,
            snapshot.epoch,
            snapshot.era,
        ):
            raise InputError(
                f"--after: {earlier.folder} is of another fleet, or from before a restore or an accepted loss; "
                "take a whole backup"
            )
        path = os.path.relpath(earlier.folder.resolve(), self._folder)
        self._earlier, self._after = earlier, Earlier(path, sha256_of(earlier.folder / files.MANIFEST))
        if manifest.archive_sha256:
            if not self._has_gone_on_from(manifest, recent := earlier.recent_jobs(), snapshot):
                raise InputError(
                    f"--after: {earlier.folder} is of another copy of this fleet, which had archived or removed "
                    "other jobs; take a whole backup"
                )
            self._segments = manifest.segments
            self._archived = Counter(manifest.statuses) - _statuses_of(recent)
        for key in manifest.without_product:
            try:
                self._copy_product(self._client.status(key), snapshot.horizon)
            except NotFound:  # Only another copy of the fleet had this job, and had not archived it.
                continue
            except NoAnswer:
                self._without_product[key] = True
        for key in sorted(snapshot.horizon.spared - manifest.horizon.spared):
            with suppress(NotFound):  # A loss has forgotten its job.
                self._copy_product(self._client.status(key), snapshot.horizon)

    def _has_gone_on_from(self, manifest: Manifest, recent: list[SavedJob], snapshot: Snapshot) -> bool:
        """Return whether the fleet's archive begins with a backup's, and the products are gone that it leaves out."""
        deleted = (job.history.record.key for job in recent if job.history.record.removed)
        try:
            return (
                manifest.archive_sha256 == self._client.archive_digest(manifest.segments)
                and manifest.horizon.products_s <= snapshot.horizon.products_s
                and manifest.horizon.jobs_s <= snapshot.horizon.jobs_s
                and all(self._client.status(key).removed for key in deleted)
            )
        except NotFound:
            return False

    def copy(self, snapshot: Snapshot) -> list[SavedJob]:
        """Copy the snapshot's archive segments and products that the backup lacks. Return its unarchived jobs."""
        for number in range(self._segments + 1, snapshot.segments + 1):
            segment, self._segments = self._client.segment(number), number
            self._write(segment_name(number), encode_jobs(segment))
            self._archived += _statuses_of(segment)
            for record in (job.history.record for job in segment):
                self._copy_product(record, snapshot.horizon)
                if record.removed:
                    self._gone.pop(record.key, None)
        for change in snapshot.jobs:
            self._copy_product(change.job, snapshot.horizon)
        return [SavedJob(change.cursor, self._history(change.job)) for change in snapshot.jobs]

    def finish(self, snapshot: Snapshot, jobs: list[SavedJob], taken: datetime) -> None:
        shown = {job.history.record.key for job in jobs if job.history.record.removed}
        gone = (
            it for it in self._gone.values() if not (it.key in shown or snapshot.horizon.covers_product(it))
        )
        tombstones = [SavedJob(jobs[-1].cursor if jobs else 0, bare_history(record)) for record in gone]
        self._write(files.JOBS, encode_jobs(jobs + tombstones))
        self._write(files.OUTAGES, msgspec.json.encode(snapshot.outages))
        self._write(files.TOKENS, msgspec.json.encode(snapshot.tokens))
        for name, entries in ((files.DESK, snapshot.desk), (files.VERSIONS, snapshot.versions)):
            if entries:
                self._write(name, msgspec.json.encode(entries))
        self._write(files.TRAIL, msgspec.json.encode(self._trail(snapshot)))
        manifest = Manifest(
            files.FORMAT,
            snapshot.fleet,
            snapshot.epoch,
            taken,
            snapshot.now_s,
            snapshot.segments,
            dict(self._archived + _statuses_of(jobs)),
            tuple(key for key, is_delivered in self._without_product.items() if is_delivered),
            self._checksums,
            snapshot.pause,
            snapshot.era,
            snapshot.fleet_id,
            snapshot.horizon,
            self._after,
            snapshot.sites,
            snapshot.numbering,
            snapshot.archive_sha256,
        )
        files.write_manifest(self._folder, manifest)

    def _trail(self, snapshot: Snapshot) -> list[AnyEntry]:
        """Return the audit trail as it was at the snapshot, with the later deletions that the backup holds."""
        entries, deletions = list[AnyEntry](), list[AnyEntry]()
        for entry in self._client.trail():
            if entry.number <= snapshot.trail.get(entry.topic, entry.number):
                entries.append(entry)
            elif entry.action == "product_deleted" and entry.subject in self._gone:
                deletions.insert(0, entry)
        # A topic's numbers have no gaps.
        numbered = enumerate(deletions, snapshot.trail.get("deletions", 0) + 1)
        return [replace(entry, number=number) for number, entry in numbered] + entries

    def _history(self, record: JobRecord) -> JobHistory:
        """Return the history of the job that `record` describes, with `record` as the job's state.

        The history is fetched after the snapshot, so the record that comes with it may be too new for the backup.
        """
        # A tombstone has nothing but its record, and neither has a job that was found again after a loss.
        if record.removed or not record.fingerprint:
            return bare_history(record)
        known = self._histories.get(record.key)
        if known is None or (record.ended and not known.record.ended):
            try:
                known = self._histories[record.key] = self._client.history(record.key)
            except Gone:
                known = self._client.history(record.key, or_captures=True)
        return replace(known, record=record)

    def _copy_product(self, record: JobRecord, horizon: Horizon) -> None:
        delivery = None if horizon.shown(record).removed else record.delivery
        if delivery is None or (name := product_name(delivery)) in self._checksums:
            return
        if self._earlier is not None and self._earlier.product(delivery):
            return
        if record.key in self._without_product:
            self._without_product[record.key] = True
            return
        path = self._folder / name
        if not self._take_from_earlier(record.key, delivery, path):
            try:
                self._client.fetch_product(record.key, path)
            except Gone:
                self._gone[record.key] = self._client.status(record.key)
                for unfinished in (path, *path.parent.glob(f".{delivery.sha256[:16]}.part")):
                    unfinished.unlink(missing_ok=True)
                return
            except NoAnswer as error:
                raise NoAnswer(
                    f"no backup was made, because the product of {record.key!r} cannot be had: {error} "
                    "If it is lost, name an earlier backup that has it with --reuse, or give --without-product."
                ) from None
        path.chmod(0o600)
        with path.open("rb") as file:
            os.fsync(file.fileno())
        self._checksums[name] = delivery.sha256
        self.products += 1

    def _take_from_earlier(self, key: str, delivery: Delivery, path: Path) -> bool:
        """Copy a delivery's product from the earlier backup to `path`. Return whether it was there and is intact.

        The file is copied and not hard-linked, so that damage to one backup cannot affect the other.
        A product that has been removed since is left to the download, which then finds it gone.
        """
        if not self._reused or self._client.status(key).removed:
            return False
        candidates = (folder / product_name(delivery) for folder in self._reused)
        try:
            if (earlier := next(filter(Path.is_file, candidates), None)) is None:
                return False
            shutil.copyfile(earlier, path)
        except OSError:  # If the fault is on the side of `path`, the download meets it too.
            return False
        return sha256_of(path) == delivery.sha256

    def _write(self, name: str, data: bytes) -> None:
        write_durably(self._folder / name, data)
        self._checksums[name] = hashlib.sha256(data).hexdigest()
