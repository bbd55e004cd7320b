"""The inventory of a large disk, which lies in that disk's own rows so that no start has to add them all up.

Each key range is one row, with a checksum like any other. It names its own end, so a missing range shows as a gap. One
more row lists the buckets, and a *seal* has the checksum of that list and the sum of all other rows' checksums.

The seal is rewritten with every commit. Whatever changes the rows without keeping the ranges, as a salvage does,
changes that sum. The ranges are then made anew, from rows that have all been verified.
"""

import sqlite3
from collections.abc import Sequence

from overfly.model import codec
from overfly.model.inventory import Damaged, Inventory, KeyRange, Row
from overfly.runtime.node.database import ROW, row_at

_OWN = "inventory"
"""The bucket of the list and the seal. The buckets of the ranges begin likewise."""
_LIST, _SEAL = "buckets", "seal"


class StoredInventory(Inventory):
    db: sqlite3.Connection
    """The connection of the disk's one writer."""

    def __init__(self, buckets: Sequence[str], total: int) -> None:
        self._names, self.total = dict.fromkeys(buckets), total

    @classmethod
    def found_in(cls, db: sqlite3.Connection, total: int) -> "StoredInventory | None":
        """Return the inventory of a database whose checksums add up to `total`, if it has one that is up to date."""
        seal, names = row_at(db, _OWN, _SEAL), row_at(db, _OWN, _LIST)
        if seal is None or names is None or seal.label != _seal_of(names, total - seal.checksum):
            return None
        return cls(codec.decode(names.label, list[str]), total)

    @classmethod
    def written(cls, db: sqlite3.Connection, whole: Inventory) -> "StoredInventory":
        """Write the inventory `whole` into its database, in place of any that is out of date."""
        own = "FROM blobs WHERE bucket GLOB ?", (f"{_OWN}*",)
        stored = cls((), whole.total - sum(its for (its,) in db.execute(f"SELECT checksum {own[0]}", own[1])))
        db.execute(f"DELETE {own[0]}", own[1])
        stored.db, stored._names = db, {name: None for name in whole.buckets() if not name.startswith(_OWN)}
        stored._write(_OWN, _LIST, codec.encode(stored.buckets()))
        for bucket, start in whole.starts():
            if bucket in stored._names:
                stored._changed(bucket, whole.range_of(bucket, start))
        return stored

    def seal(self) -> None:
        """Call this before each commit."""
        self._write(_OWN, _SEAL, None)
        if (names := row_at(self.db, _OWN, _LIST)) is None:
            raise Damaged("rows are missing")
        self._write(_OWN, _SEAL, _seal_of(names, self.total))

    def buckets(self) -> list[str]:
        return list(self._names)

    def range_of(self, bucket: str, key: str) -> KeyRange:
        keys = self._last(bucket, "<=", key) if bucket in self._names else KeyRange()
        if key < keys.start or (keys.end is not None and key >= keys.end):
            raise Damaged("rows are missing")
        return keys

    def _last(self, bucket: str, comparison: str, key: str) -> KeyRange:
        query = f"SELECT {ROW} FROM blobs WHERE bucket = ? AND key {comparison} ? ORDER BY key DESC LIMIT 1"
        fields = self.db.execute(query, (name := _ranges_of(bucket), key)).fetchone()
        if fields is None or not (row := Row._make(fields)).is_intact() or row.bucket != name:
            raise Damaged("rows are missing")
        return KeyRange(row.key, *codec.decode(row.label, tuple[str | None, int, int]))

    def _changed(self, bucket: str, keys: KeyRange) -> None:
        if bucket not in self._names:
            self._names[bucket] = None
            self._write(_OWN, _LIST, codec.encode(self.buckets()))
        self._write(_ranges_of(bucket), keys.start, codec.encode((keys.end, keys.rows, keys.total)))

    def _insert(self, bucket: str, keys: KeyRange) -> None:
        self._changed(bucket, keys)

    def _drop(self, bucket: str, keys: KeyRange) -> None:
        if (before := self._last(bucket, "<", keys.start)).end != keys.start:
            raise Damaged("rows are missing")
        before.end = keys.end
        self._changed(bucket, before)
        self._write(_ranges_of(bucket), keys.start, None)

    def _write(self, bucket: str, key: str, label: bytes | None) -> None:
        """Replace one of the inventory's own rows, or with None delete it."""
        if (old := row_at(self.db, bucket, key)) is not None:
            self.total -= old.checksum
        if label is None:
            self.db.execute("DELETE FROM blobs WHERE bucket = ? AND key = ?", (bucket, key))
        else:
            update = (
                "ON CONFLICT (bucket, key) DO UPDATE SET label = excluded.label, checksum = excluded.checksum"
            )
            self.db.execute(
                f"INSERT INTO blobs VALUES (?, ?, ?, ?, ?, NULL) {update}", row := Row.of(bucket, key, label)
            )
            self.total += row.checksum


def _ranges_of(bucket: str) -> str:
    return f"{_OWN} of {bucket}"


def _seal_of(names: Row, others_total: int) -> bytes:
    return b"%d %d" % (names.checksum, others_total)
