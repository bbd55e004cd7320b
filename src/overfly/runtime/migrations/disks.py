"""Brings a node's disk up to date, and reads the labels of one that is to stay as it is."""

from collections.abc import Iterator
from itertools import islice
from pathlib import Path

from overfly.ground.records.archive import Segment, Summary, note_era, write_segment
from overfly.model import codec
from overfly.model.errors import Unreadable
from overfly.model.ports import DAMAGE, SEGMENTS
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations.pieces import sign_pieces
from overfly.runtime.migrations.values import ERA_AFTER_LOSS, upgraded_label, upgraded_segment
from overfly.runtime.node import disk as disks
from overfly.runtime.node.disk import DiskReader, SqliteDisk

_FORMAT = "format"
"""The bucket and the key of a row that shows that all other rows of its disk are stamped."""
_SET_ASIDE = "set aside by an upgrade"
_ROWS_PER_COMMIT = 1000


def upgrade_disk(disk: SqliteDisk, deployment: Deployment) -> None:
    """Rewrite whatever is old on a disk that no core uses yet. No piece's or product's bytes are copied.

    A salvage may have brought old rows back from sectors that could not be read before, so it voids the mark.
    """
    if disk.label(_FORMAT, _FORMAT) and disk.label(DAMAGE, DAMAGE) is None:
        return
    disk.delete(_FORMAT, _FORMAT)
    is_whole = True
    for bucket, key, old in _rows(disk):
        if (label := upgraded_label(bucket, key, old, disk.label)) is None:
            disk.move(bucket, key, _SET_ASIDE, f"{bucket}/{key}", old)
            continue
        if label != old:
            disk.relabel(bucket, key, label)
        if bucket == SEGMENTS:
            try:
                data = disk.get(bucket, key) or b""
            except Unreadable:
                is_whole = False
                continue
            if (segment := upgraded_segment(data)) != data:
                disk.put(bucket, key, label, segment)
            if not codec.decode(label, Summary).digest and (intact := Segment.verified(segment)):
                write_segment(disk, intact)
        elif bucket == "latest loss that the segments match":
            note_era(disk, ERA_AFTER_LOSS)
            disk.delete(bucket, key)
    if sign_pieces(disk, deployment.secret) and is_whole:
        disk.put(_FORMAT, _FORMAT, b"%d" % codec.FORMAT, b"")
    disk.sync()


def _rows(disk: SqliteDisk) -> Iterator[tuple[str, str, bytes]]:
    """Yield each blob's bucket, key and label. The caller may write meanwhile, and that is committed now and then."""
    for bucket in disk.buckets():
        after = ""
        while page := list(islice(disk.labels(bucket, after), _ROWS_PER_COMMIT)):
            yield from ((bucket, key, label) for key, label in page)
            disk.sync()
            after = page[-1][0]


class UpgradedReader:
    """Reads the rows of a disk as they would be after an upgrade, without changing it. One that fails is absent."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._label_of = folder, DiskReader(folder).label

    def label(self, bucket: str, key: str) -> bytes | None:
        old = self._label_of(bucket, key)
        return None if old is None else upgraded_label(bucket, key, old, self._label_of)

    def get(self, bucket: str, key: str) -> bytes | None:
        data = disks.read_data(self._folder, bucket, key)
        return upgraded_segment(data) if data and bucket == SEGMENTS else data


def read_labels(folder: Path, bucket: str, *, may_skip: bool = False) -> list[tuple[str, bytes]]:
    """Return the labels in a bucket as they would be after an upgrade, without changing the disk in `folder`."""
    label_of, found = DiskReader(folder).label, disks.read_labels(folder, bucket, may_skip=may_skip)
    return [
        (key, new) for key, old in found if (new := upgraded_label(bucket, key, old, label_of)) is not None
    ]
