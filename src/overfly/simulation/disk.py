"""A disk in memory, which loses its unsynced writes in a crash."""

from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Callable, Iterator
from random import Random

from overfly.dtn.packs import extents_in
from overfly.model.inventory import Damaged, Inventory, Row, damage_row
from overfly.model.ports import PARTS, PIECES, PRODUCTS, Staged

_Blob = tuple[bytes, bytes]


class MemoryDisk:
    def __init__(self) -> None:
        self._buckets: defaultdict[str, dict[str, _Blob]] = defaultdict(dict)
        self._undo: list[tuple[str, str, _Blob | None]] = []
        self._in_order: dict[str, list[str]] = {}
        """The sorted keys of each bucket that has been listed. A site lists its products a few at a time."""

    def put(self, bucket: str, key: str, label: bytes, data: bytes) -> None:
        blobs = self._buckets[bucket]
        self._undo.append((bucket, key, blobs.get(key)))
        if key not in blobs and bucket in self._in_order:
            insort(self._in_order[bucket], key)
        blobs[key] = label, data

    def stage(self, data: bytes, on_done: Callable[[], None]) -> Staged | None:
        return None

    def relabel(
        self, bucket: str, key: str, label: bytes, is_whole: Callable[[bytes], bool] | None = None
    ) -> bool:
        data = self._buckets[bucket][key][1]
        if may_write := is_whole is None or is_whole(data):
            self.put(bucket, key, label, data)
        return may_write

    def move(self, bucket: str, key: str, to_bucket: str, to_key: str, label: bytes) -> None:
        self.put(to_bucket, to_key, label, self._buckets[bucket][key][1])
        self.delete(bucket, key)

    def get(self, bucket: str, key: str) -> bytes | None:
        blob = self._buckets[bucket].get(key)
        return blob[1] if blob else None

    def uncache(self, bucket: str, key: str, *, at_any_cost: bool = False) -> None:
        pass

    def drop_orphans(self) -> None:
        pass

    def label(self, bucket: str, key: str) -> bytes | None:
        blob = self._buckets[bucket].get(key)
        return blob[0] if blob else None

    def delete(self, bucket: str, key: str) -> None:
        self._undo.append((bucket, key, blob := self._buckets[bucket].pop(key, None)))
        if blob and (keys := self._in_order.get(bucket)):
            del keys[bisect_left(keys, key)]

    def labels(self, bucket: str, after: str = "") -> Iterator[tuple[str, bytes]]:
        if bucket not in self._in_order:
            self._in_order[bucket] = sorted(self._buckets[bucket])
        keys = self._in_order[bucket]
        while (place := bisect_right(keys, after)) < len(keys):
            after = keys[place]
            yield after, self._buckets[bucket][after][0]

    def sync(self) -> None:
        self._undo.clear()

    def holds_pieces(self) -> bool:
        return bool(self._buckets[PIECES])

    def after_crash(self) -> "MemoryDisk":
        """Return a copy of this disk as it would be after a crash, without the writes made since the last `sync`."""
        disk = MemoryDisk()
        disk._buckets.update((bucket, dict(blobs)) for bucket, blobs in self._buckets.items())
        for bucket, key, blob in reversed(self._undo):
            if blob is None:
                disk._buckets[bucket].pop(key, None)
            else:
                disk._buckets[bucket][key] = blob
        return disk

    def after_damage(self, rng: Random) -> "MemoryDisk":
        """Return a copy of this disk in which a few random entries have been corrupted, truncated or deleted.

        The copy is what a node would find at start-up. As on a real disk, the entries' checksums are verified, and if
        they reveal the damage, the bad entries are dropped and a marker that records the damage is added.
        """
        stored = [
            (Row.of(bucket, key, label), data)
            for bucket, blobs in sorted(self._buckets.items())
            for key, (label, data) in sorted(blobs.items())
        ]
        total = sum(row.checksum for row, _ in stored)
        for _ in range(rng.choice((1, 1, 3, 10))):
            if stored:
                _damage_row(stored, rng)
        try:
            Inventory((row for row, _ in stored), total)
        except Damaged as finding:
            stored = [(row, data) for row, data in stored if row.is_intact()]
            stored.append((damage_row(str(finding), len(stored)), b""))
        disk = MemoryDisk()
        for row, data in stored:
            disk._buckets[row.bucket][row.key] = row.label, data
        return disk

    def corrupt(self, rng: Random) -> bool:
        """Flip a byte in a random stored piece, product or product part.

        Return False if the disk holds no such data.
        """
        places = [
            (bucket, key, extent)
            for bucket in (PIECES, PRODUCTS, PARTS)
            for key, (label, data) in self._buckets[bucket].items()
            for extent in extents_in(bucket, label, len(data))
        ]
        if not places:
            return False
        bucket, key, extent = rng.choice(places)
        label, data = self._buckets[bucket][key]
        struck = _flipped(data[extent.start : extent.stop], rng)
        self._buckets[bucket][key] = label, data[: extent.start] + struck + data[extent.stop :]
        return True


def _damage_row(stored: list[tuple[Row, bytes]], rng: Random) -> None:
    """Corrupt, truncate or delete a random row of `stored` in place, or delete several consecutive rows.

    A bucket is chosen first and then a row in it, so that small buckets are damaged as often as large ones.
    """
    bucket = rng.choice(sorted({row.bucket for row, _ in stored}))
    place = rng.choice([place for place, (row, _) in enumerate(stored) if row.bucket == bucket])
    row, data = stored[place]
    match rng.choice(("key", "label", "data", "cut", "row", "page")):
        case "key":
            stored[place] = row._replace(key=row.key[:-1] + chr(ord(row.key[-1]) ^ 1)), data
        case "label":
            stored[place] = row._replace(label=_flipped(row.label, rng)), data
        case "data":
            stored[place] = row, _flipped(data, rng)
        case "cut":
            stored[place] = row, data[: rng.choice((0, len(data) // 2))]
        case "row":
            del stored[place]
        case "page":
            del stored[place : place + rng.randint(2, 20)]


def _flipped(data: bytes, rng: Random) -> bytes:
    flipped = bytearray(data)
    if data:
        flipped[rng.randrange(len(data))] ^= 0xFF
    return bytes(flipped)
