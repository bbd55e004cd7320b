"""Checksums that tell whether a disk still has exactly the rows that were written to it.

- Each row has a checksum of its bucket, key and label, so a wrong row is detected.
- That cannot detect a missing row. So the keys of each bucket are divided into short ranges, and the `Inventory` keeps
  the sum of the checksums in each, in memory. A key is absent only if the rows around it add up.
- The sum of all checksums is stored with every commit, so the inventory itself can be checked at a start.

A row's data is not covered. Pieces, products and archive segments carry checksums of their own from end to end.
"""

import hashlib
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from operator import attrgetter
from typing import NamedTuple, Self

from overfly.model import codec
from overfly.model.ports import DAMAGE

RANGE_ROWS = 16
"""The usual number of rows in a key range.

A range is split when it reaches twice this. Proving a key absent reads one whole range.
"""

_start_of = attrgetter("start")


class Damaged(Exception):
    """A disk does not hold what was written to it. The message describes the damage, such as "rows are missing"."""


class Row(NamedTuple):
    """A stored blob's metadata. Its fields may be corrupt, so check `is_intact` before trusting them."""

    bucket: str
    key: str
    label: bytes
    file: str | None
    """The file that holds the blob's data, or None if the data is stored with the row."""
    checksum: int

    @classmethod
    def of(cls, bucket: str, key: str, label: bytes, file: str | None = None) -> Self:
        return cls(bucket, key, label, file, _checksum((bucket, key, label, file)))

    def is_intact(self) -> bool:
        return self.checksum == _checksum(self[:4])


def damage_row(finding: str, kept: int) -> Row:
    """Return the marker row that tells a node that its disk was damaged, and that `kept` rows were recovered."""
    reason = f"The disk was damaged: {finding}. It has been set aside, and {kept} intact rows were kept."
    return Row.of(DAMAGE, DAMAGE, reason.encode())


def _checksum(fields: tuple[object, ...]) -> int:
    return int.from_bytes(hashlib.blake2b(codec.encode_bare(fields), digest_size=7).digest())


@dataclass(slots=True)
class KeyRange:
    """The keys of one bucket from `start` up to, but not including, `end`."""

    start: str = ""
    end: str | None = None
    rows: int = 0
    total: int = 0


class Inventory:
    def __init__(self, rows: Iterable[Row], total: int) -> None:
        """Sum a whole disk's rows, given in order of bucket and key. Raise `Damaged` unless they add up to `total`."""
        self._buckets: dict[str, list[KeyRange]] = {}
        self.total = 0
        previous = None
        for row in rows:
            if not row.is_intact() or (previous is not None and row[:2] <= previous):
                raise Damaged("a row does not match its checksum")
            previous = row[:2]
            last = self.range_of(row.bucket, row.key)
            if last.rows == RANGE_ROWS:
                last.end = row.key
                self._buckets[row.bucket].append(KeyRange(row.key))
            self.add(row)
        if self.total != total:
            raise Damaged("rows are missing")

    def buckets(self) -> list[str]:
        return list(self._buckets)

    def count_ranges(self) -> int:
        return sum(map(len, self._buckets.values()))

    def starts(self) -> Iterator[tuple[str, str]]:
        """Yield the bucket and the first key of each range. Rows may be added and removed meanwhile."""
        for bucket in self.buckets():
            start: str | None = ""
            while start is not None:
                yield bucket, start
                start = self.range_of(bucket, start).end

    def range_of(self, bucket: str, key: str) -> KeyRange:
        ranges = self._buckets.get(bucket) or self._buckets.setdefault(bucket, [KeyRange()])
        return ranges[bisect_right(ranges, key, key=_start_of) - 1]

    def add(self, row: Row) -> bool:
        """Add a row to the sums, and return whether its key range is now long enough for `confirm` to split it."""
        keys = self.range_of(row.bucket, row.key)
        keys.rows += 1
        keys.total += row.checksum
        self.total += row.checksum
        self._changed(row.bucket, keys)
        return keys.rows >= 2 * RANGE_ROWS

    def remove(self, row: Row) -> None:
        keys = self.range_of(row.bucket, row.key)
        keys.rows -= 1
        keys.total -= row.checksum
        self.total -= row.checksum
        if keys.start and not (keys.rows or keys.total):
            self._drop(row.bucket, keys)
        else:
            self._changed(row.bucket, keys)

    def confirm(self, bucket: str, keys: KeyRange, rows: Sequence[Row]) -> None:
        """Raise `Damaged` unless `rows` are exactly the rows of the range `keys`, in order.

        Split the range if it is long.
        """
        if not all(row.is_intact() for row in rows):
            raise Damaged("a row does not match its checksum")
        if sum(row.checksum for row in rows) != keys.total or sorted(rows) != rows:
            raise Damaged("rows are missing")
        if len(rows) >= 2 * RANGE_ROWS:
            upper = rows[RANGE_ROWS:]
            split = KeyRange(upper[0].key, keys.end, len(upper), sum(row.checksum for row in upper))
            keys.end, keys.rows, keys.total = split.start, RANGE_ROWS, keys.total - split.total
            self._changed(bucket, keys)
            self._insert(bucket, split)

    def _changed(self, bucket: str, keys: KeyRange) -> None:
        """Keep a range that has been changed. In memory, that takes nothing more."""

    def _insert(self, bucket: str, keys: KeyRange) -> None:
        ranges = self._buckets[bucket]
        ranges.insert(bisect_right(ranges, keys.start, key=_start_of), keys)

    def _drop(self, bucket: str, keys: KeyRange) -> None:
        """Give the keys of an empty range to the range before it."""
        ranges = self._buckets[bucket]
        place = bisect_right(ranges, keys.start, key=_start_of) - 1
        ranges[place - 1].end = ranges.pop(place).end
