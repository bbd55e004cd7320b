"""Reads the jobs and the products on a lost fleet's surviving disks, and changes nothing there.

A job is synced to most control sites' records before it is acknowledged, so their disks know of every job that a client
does. A damaged disk is salvaged on a copy, and what that cannot save may be on another disk. An error in reading may
pass, so it stops the restore.
"""

import errno
import hashlib
import os
import shutil
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property, partial
from itertools import chain
from pathlib import Path

from overfly.backup.folder import product_file
from overfly.backup.kinship import Kinship, signs_of_records
from overfly.backup.later_records import RecordsCopy
from overfly.backup.mention import Mention
from overfly.backup.unclaimed import PieceCopy, copies_in, parts_among
from overfly.ground.products.known_stores import filled_stores_in
from overfly.ground.products.parts import output_of, parts_of, products_in, read_part
from overfly.ground.products.uploads import owners_in
from overfly.ground.records.archive import Segment, segment_in, summaries_in
from overfly.ground.records.carrying_over import jobs_in
from overfly.ground.records.reaper import horizon_in
from overfly.ground.records.schema import HEAD, SEGMENT, TOMBSTONE, decode_record, head_of, pack
from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.identity import Era, JobId
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.plan import Output
from overfly.model.jobs.receipt import RECEIPTS, Receipt, receipted
from overfly.model.ports import DAMAGE, Entry
from overfly.runtime.etcd.checksums import ReadError
from overfly.runtime.etcd.owner import OWNER, read_owner
from overfly.runtime.migrations.disks import UpgradedReader, read_labels
from overfly.runtime.migrations.records import read_copies
from overfly.runtime.node.database import BLOBS, COMMITS, DATABASE, WAL
from overfly.runtime.node.disk import SqliteDisk, is_sound


class Survivors:
    def __init__(self, nodes: Sequence[Path], scratch: Path) -> None:
        self._sound = {folder: _sound_disk(folder, scratch / str(n)) for n, folder in enumerate(nodes)}
        self._disks = {folder: UpgradedReader(sound) for folder, sound in self._sound.items()}
        self.damaged = {folder for folder, disk in self._disks.items() if disk.label(DAMAGE, DAMAGE)}
        """The folders of which something could not be read."""
        self.eras: set[Era] = set()
        """The eras of the copies of the records that have been read."""
        self.shelved = {folder: products_in(partial(self._labels, folder)) for folder in nodes}
        """The products of which each folder has anything, by key."""
        self.uploaded = {folder: receipted(self._labels(folder, RECEIPTS)) for folder in nodes}
        """The products that each folder has left to an object store."""
        self.store_urls = defaultdict[str, set[str]](set)
        """The stores in which the folders have last found each of those products, by its checksum."""
        for _, label in chain.from_iterable(self._labels(folder, RECEIPTS) for folder in nodes):
            receipt = codec.decode(label, Receipt)
            self.store_urls[receipt.delivery.sha256].add(receipt.url)
        urls = set[str]().union(*self.store_urls.values())
        filled = (store for folder in nodes for store in filled_stores_in(partial(self._labels, folder)))
        self.stores = [store for store in filled if store.url in urls]
        """Those of these stores that the folders describe."""
        self.owners = sorted({owner for at in nodes for owner in owners_in(partial(self._labels, at))})
        """The folders in the stores which these disks name as their fleet's."""
        self.records: list[RecordsCopy] = []
        """The copies of the records that have been read, the newest first."""
        self.horizons = [(folder, *horizon_in(partial(self._labels, folder))) for folder in nodes]
        """What has been read of how much had expired, each with its folder and its era."""
        self.kinship = Kinship()
        """What has been read that tells whose each folder is, apart from its jobs."""
        for folder in nodes:
            if named := read_owner(folder / OWNER):
                self.kinship.note(folder, [("name", named)])

    def mentions(self, fleet: Fleet) -> Iterator[Mention]:
        """Yield what the archives say of each job, and then the copies of the records, the newest first."""
        seen: set[bytes] = set()
        for folder, disk in self._disks.items():
            for number, summary in summaries_in(partial(self._labels, folder)).items():
                if (digest := summary.digest) not in seen:
                    if (segment := segment_in(disk.get, number)) is None:
                        self.damaged.add(folder)
                    else:
                        seen.add(digest := segment.digest())
                        yield from _mentions_in(folder, segment)
                if summary.keys:
                    self.kinship.note(folder, [("segment", digest)])
        for folder, entries, is_whole in self._copies_of_records():
            self.eras.add((head := head_of(entries.get(HEAD))).era)
            self.horizons.append((folder, head.era, head.horizon))
            for name, entry in entries.items():
                if name.startswith(SEGMENT) and (segment := Segment.verified(entry.value)):
                    yield from _mentions_in(folder, segment)
                elif name.startswith(TOMBSTONE):
                    yield Mention.of_record(folder, decode_record(entry.value), b"")
            records = {name: entry.value for name, entry in entries.items()}
            self.kinship.note(folder, signs_of_records(records))
            self.records.append(RecordsCopy(folder, head.era, records, is_whole))
            for history in jobs_in(records, fleet):
                yield Mention.of_record(folder, history.record, pack(history))

    def save_product(self, key: str, delivery: Delivery, path: Path) -> bool:
        """Write a product to the file `path`, and return True, if the disks have all of it intact."""
        if any(_write(parts, path) == delivery.sha256 for parts in self._assemblies(key, delivery)):
            return True
        path.unlink(missing_ok=True)
        return False

    def save_unclaimed(self, known: Container[JobId], data: Path) -> Iterator[tuple[str, str]]:
        """Write into the folder `data` what `overfly reclaim` would give for each job but those `known`.

        Yield the name of each such file, and its job's key.
        """
        draft, found = data / product_file("draft"), set[JobId]()
        for output, pieces in sorted(self._pieces.items(), key=lambda pair: pair[0], reverse=True):
            if (
                output.job_id not in known
                and output.job_id not in found
                and (sha256 := _write(parts_among(pieces), draft))
            ):
                draft.rename(data / product_file(sha256))
                found.add(output.job_id)
                yield product_file(sha256), output.job
        draft.unlink(missing_ok=True)

    def _assemblies(self, key: str, delivery: Delivery) -> Iterator[Iterable[bytes | None]]:
        """Yield each way to put a product together, as its parts.

        A part comes from the first disk that has it intact. One that was never checked may still be wrong, so each
        disk gets its turn at being the first. A product that had just been delivered may still be in pieces.
        """
        disks = [self._disks[folder] for folder, products in self.shelved.items() if key in products]
        for first in range(len(disks)):
            in_turn = disks[first:] + disks[:first]
            yield (_part_among(in_turn, key, delivery, index) for index in parts_of(delivery))
        if pieces := self._pieces.get(output_of(key, delivery)):
            yield parts_among(pieces)

    @cached_property
    def _pieces(self) -> dict[Output, list[PieceCopy]]:
        pieces = defaultdict[Output, list[PieceCopy]](list)
        for copy in chain.from_iterable(map(copies_in, self._sound.values())):
            pieces[copy.piece.output].append(copy)
        return pieces

    def _copies_of_records(self) -> Iterator[tuple[Path, dict[str, Entry], bool]]:
        copies = []
        for folder in self._disks:
            for position, snapshot, damage in read_copies(folder):
                if isinstance(damage, ReadError):
                    raise _unreadable(folder, damage)
                copies.append((position, folder, snapshot, damage is None))
                if damage is not None:
                    self.damaged.add(folder)
        for _, folder, snapshot, is_whole in sorted(copies, key=lambda copy: copy[0], reverse=True):
            yield folder, {entry.key: entry for entry in snapshot.entries}, is_whole

    def _labels(self, folder: Path, bucket: str) -> list[tuple[str, bytes]]:
        return read_labels(self._sound[folder], bucket)


def _sound_disk(folder: Path, scratch: Path) -> Path:
    """Return `folder` if its disk can be read as it is, and otherwise a copy in `scratch`, salvaged if need be."""
    if is_sound(folder):
        return folder
    (scratch / BLOBS).mkdir(parents=True)
    try:
        for name in (DATABASE, WAL, COMMITS):
            with suppress(FileNotFoundError):
                shutil.copyfile(folder / name, scratch / name)
    except OSError as error:
        if error.errno == errno.ENOSPC:
            raise
        raise _unreadable(folder, error) from None
    for blob in folder.glob(f"{BLOBS}/*"):
        (scratch / BLOBS / blob.name).symlink_to(blob.absolute())
    SqliteDisk(scratch).close()
    return scratch


def _unreadable(folder: Path, error: Exception) -> InputError:
    return InputError(
        f"{folder}: cannot be read ({error}), and may have jobs that no other folder has, so nothing was restored; "
        "try again, or give in its place a copy whose files `dd conv=noerror,sync` has made"
    )


def _write(parts: Iterable[bytes | None], path: Path) -> str | None:
    """Write parts to a file that only this user can read. Return its checksum, or None if a part is missing."""
    digest = hashlib.sha256()
    with open(path, "wb", opener=partial(os.open, mode=0o600)) as file:
        for part in parts:
            if part is None:
                return None
            digest.update(part)
            file.write(part)
        file.flush()
        os.fsync(file.fileno())
    return digest.hexdigest()


def _mentions_in(folder: Path, segment: Segment) -> Iterator[Mention]:
    return (Mention.of_record(folder, job.record, job.history) for job in segment.jobs)


def _part_among(disks: Iterable[UpgradedReader], key: str, delivery: Delivery, index: int) -> bytes | None:
    parts = (read_part(disk, key, delivery, index) for disk in disks)
    return next((part for part in parts if isinstance(part, bytes)), None)
