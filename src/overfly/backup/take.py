"""Takes a backup of a running fleet, through the operator's API.

A backup is consistent as of one snapshot, which is a linearizable read of the job records. The snapshot refers to
archive segments, histories of ended jobs, and products. None of those ever changes, so they can be copied afterwards
while the fleet keeps running.

Copying takes time, and more jobs are delivered meanwhile. So a new snapshot is taken and what is new is copied, until a
round finds no new product. The backup then reflects the time at which it finished, and not the time at which it began.
"""

import hashlib
import os
import shutil
from collections import Counter
from collections.abc import Collection
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec.structs import replace

from overfly.backup import folder as files
from overfly.backup.folder import Backup, Manifest, encode_jobs, product_name, segment_name, sha256_of
from overfly.client import Client
from overfly.ground.records.carrying_over import bare_history
from overfly.model.backup import SavedJob, Snapshot
from overfly.model.errors import InputError, NoAnswer
from overfly.model.history import JobHistory
from overfly.model.job import Delivery, JobRecord
from overfly.runtime.durable import write_durably

MAX_ROUNDS = 5
"""The most rounds of taking a snapshot and copying what is new. Without a limit, a busy fleet's backup would not end.

Each round has far less to copy than the one before.
"""


def take_backup(
    client: Client, folder: Path, *, reuse: Path | None = None, without_product: Collection[str] = ()
) -> Backup:
    """Write a backup of the fleet into the new `folder`, verify it, and return it.

    Products that are intact in the earlier backup `reuse` are copied from there instead of downloaded. The products of
    the jobs named in `without_product` are left out.
    """
    if reuse is not None and not (reuse / files.PRODUCTS).is_dir():
        raise InputError(f"--reuse: {reuse} is not a backup; name a folder that `overfly backup` wrote")
    with files.new_private_folder(folder) as draft:
        copier = _Copier(client, draft, reuse, without_product)
        for _ in range(MAX_ROUNDS):
            snapshot, taken, products = client.snapshot(), datetime.now(UTC), copier.products
            jobs = copier.copy(snapshot)
            if copier.products == products:
                break
        copier.finish(snapshot, jobs, taken)
        manifest = Backup.verified(draft).manifest
    return Backup(folder, manifest)


class _Copier:
    def __init__(
        self, client: Client, folder: Path, reuse: Path | None, without_product: Collection[str]
    ) -> None:
        self._client, self._folder, self._reuse = client, folder, reuse
        self._without_product = dict.fromkeys(without_product, False)
        """For each job key whose product is to be left out, whether that job has been found to be delivered."""
        self._checksums: dict[str, str] = {}
        self._archived: Counter[str] = Counter()
        self._histories: dict[str, JobHistory] = {}
        self.products = 0
        for name in (files.ARCHIVE, files.PRODUCTS):
            (folder / name).mkdir(0o700)

    def copy(self, snapshot: Snapshot) -> list[SavedJob]:
        """Copy the snapshot's archive segments and products that the backup lacks. Return its unarchived jobs."""
        for number in range(1, snapshot.segments + 1):
            if segment_name(number) not in self._checksums:
                segment = self._client.segment(number)
                self._write(segment_name(number), encode_jobs(segment))
                for job in segment:
                    self._archived[job.history.record.status] += 1
                    self._copy_product(job.history.record)
        for change in snapshot.jobs:
            self._copy_product(change.job)
        return [SavedJob(change.cursor, self._history(change.job)) for change in snapshot.jobs]

    def finish(self, snapshot: Snapshot, jobs: list[SavedJob], taken: datetime) -> None:
        self._write(files.JOBS, encode_jobs(jobs))
        self._write(files.OUTAGES, msgspec.json.encode(snapshot.outages))
        self._write(files.TOKENS, msgspec.json.encode(snapshot.tokens))
        for name, entries in ((files.DESK, snapshot.desk), (files.VERSIONS, snapshot.versions)):
            if entries:
                self._write(name, msgspec.json.encode(entries))
        # The trail is read after the snapshot, so it tells of every change that the backup holds.
        self._write(files.TRAIL, msgspec.json.encode(list(self._client.trail())))
        manifest = Manifest(
            files.FORMAT,
            snapshot.fleet,
            snapshot.epoch,
            taken,
            snapshot.now_s,
            snapshot.segments,
            dict(self._archived + Counter(job.history.record.status for job in jobs)),
            tuple(key for key, is_delivered in self._without_product.items() if is_delivered),
            self._checksums,
            snapshot.pause,
            snapshot.era,
            snapshot.fleet_id,
        )
        files.write_manifest(self._folder, manifest)

    def _history(self, record: JobRecord) -> JobHistory:
        """Return the history of the job that `record` describes, with `record` as the job's state.

        The history is fetched after the snapshot, so the record that comes with it may be too new for the backup.
        """
        if not record.fingerprint:  # The job was found again after a loss, and has nothing but this record.
            return bare_history(record)
        known = self._histories.get(record.key)
        if known is None or (record.ended and not known.record.ended):
            known = self._histories[record.key] = self._client.history(record.key)
        return replace(known, record=record)

    def _copy_product(self, record: JobRecord) -> None:
        delivery = record.delivery
        if delivery is None or (name := product_name(delivery)) in self._checksums:
            return
        if record.key in self._without_product:
            self._without_product[record.key] = True
            return
        path = self._folder / name
        if not self._take_from_earlier(delivery, path):
            try:
                self._client.fetch_product(record.key, path)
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

    def _take_from_earlier(self, delivery: Delivery, path: Path) -> bool:
        """Copy a delivery's product from the earlier backup to `path`. Return whether it was there and is intact.

        The file is copied and not hard-linked, so that damage to one backup cannot affect the other.
        """
        try:
            if self._reuse is None or not (earlier := self._reuse / product_name(delivery)).is_file():
                return False
            shutil.copyfile(earlier, path)
        except OSError:  # If the fault is on the side of `path`, the download meets it too.
            return False
        return sha256_of(path) == delivery.sha256

    def _write(self, name: str, data: bytes) -> None:
        write_durably(self._folder / name, data)
        self._checksums[name] = hashlib.sha256(data).hexdigest()
