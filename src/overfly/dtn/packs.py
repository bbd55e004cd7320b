"""Where a node's pieces lie on its disk: each in a row of its own, or several of one output in one row, a *pack*.

A row costs about as much to write, read or delete whether it has one small piece or thirty. A satellite makes all of an
output's pieces at once, and mostly reads and releases them together, so it packs them. Pieces that it receives come
one at a time, and have a row each. So do all of a station's, whose rows become the parts of products.

A piece leaves a pack by being struck from its label, and the row goes with the last one. Each piece keeps its own
checksum, so bad bytes cost only the piece that they are in.

To relabel a small row is to write its bytes again as they were read, which would make a wrong read last. So a row is
left alone while any of its pieces reads wrongly, and its new label goes in a row of its own. So does the note that a
piece is corrupt.
"""

from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress

import google_crc32c
from msgspec.structs import replace

from overfly.dtn.index import Held
from overfly.dtn.staging import StagedPiece
from overfly.model import codec
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import CORRUPT, PIECES, RELABELLED, SPOOLS, Disk

PACK_PIECES, PACK_BYTES = 32, 128_000
"""The most that a pack has. That bounds the cost of reading or relabelling one piece, and what one bad row takes.

It is too small for a file of its own on a real disk.
"""
_LABEL = Held | dict[int, Held]
"""A row's label: its one piece, or the pieces of a pack by their index."""


def is_intact(piece: Piece, data: bytes) -> bool:
    return bool(google_crc32c.value(data) == piece.crc32c)


def pieces_in(label: bytes) -> list[Held]:
    """Return the pieces that a row of the bucket `PIECES` has."""
    found: Held | dict[int, Held] = codec.decode(label, _LABEL)
    return list(found.values()) if isinstance(found, dict) else [found]


def size_mb_of(label: bytes) -> float:
    """Return how much of its store a row of the bucket `PIECES` takes."""
    return sum(held.piece.size_mb for held in pieces_in(label))


def unpack(label: bytes, data: bytes) -> list[tuple[bytes, bytes]]:
    """Return the label and the bytes that each piece of a pack would have alone, or nothing if the row is no pack."""
    with suppress(*UNDECODABLE):
        packed = (held for held in pieces_in(label) if held.in_pack)
        return [(codec.encode(replace(held, in_pack=None)), data[held.extent]) for held in packed]
    return []


def extents_in(bucket: str, label: bytes, size_bytes: int) -> list[range]:
    """Return where each piece or product that has any bytes lies in a row of job data, for a fault to strike one."""
    extents = [range(size_bytes)]
    if bucket == PIECES:
        with suppress(*UNDECODABLE):
            extents = [extents[0][held.extent] for held in pieces_in(label)]
    return [extent for extent in extents if extent]


def _place(held: Held) -> str:
    return f"{held.key}/{held.piece.index}"


class Rows:
    """Writes, reads and deletes the rows of a store's pieces. It syncs nothing."""

    def __init__(self, disk: Disk, *, may_pack: bool) -> None:
        self._disk, self._most_pieces = disk, PACK_PIECES if may_pack else 1
        self._serial = 0
        self._packed: dict[str, set[int]] = {}
        """The index of each piece that is still in a pack, by the pack's key."""
        self._corrupt: set[str] = set()
        self._relabelled: set[str] = set()
        """The keys of the rows whose present labels are in the bucket `RELABELLED`."""

    def load(self) -> list[Held]:
        """Return all the pieces on the disk."""
        found, later = [], {key: pieces_in(label) for key, label in self._disk.labels(RELABELLED)}
        self._relabelled.clear()
        for key, label in self._disk.labels(PIECES):
            self._serial = max(self._serial, int(key))
            pieces = pieces_in(label)
            if key in later and all(any(it.piece == old.piece for old in pieces) for it in later[key]):
                pieces = later.pop(key)
                self._relabelled.add(key)
            for held in pieces:
                held.key = key  # A row that a salvage has brought back has a new one.
                found.append(held)
                if held.in_pack:
                    self._packed.setdefault(key, set()).add(held.piece.index)
        for key in later:  # A salvage has dropped its row.
            self._disk.delete(RELABELLED, key)
        marks = {place: codec.decode(label, Piece) for place, label in self._disk.labels(CORRUPT)}
        self._corrupt = {_place(held) for held in found if marks.get(_place(held)) == held.piece}
        for place in marks.keys() - self._corrupt:  # A salvage has dropped its row, or given that a new key.
            self._disk.delete(CORRUPT, place)
        return found

    def is_corrupt(self, held: Held) -> bool:
        return _place(held) in self._corrupt

    def mark_corrupt(self, held: Held) -> None:
        self._corrupt.add(_place(held))
        self._disk.put(CORRUPT, _place(held), codec.encode(held.piece), b"")

    def unmark(self, held: Held) -> None:
        if self._corrupt and self.is_corrupt(held):
            self._corrupt.remove(_place(held))
            self._disk.delete(CORRUPT, _place(held))

    def put(self, held: Held, data: bytes | StagedPiece) -> None:
        """Write a piece in a row of its own. One that was in a pack leaves that."""
        if held.in_pack:
            self.delete([held])
            held.key, held.in_pack = "", None
        held.key = held.key or self._new_key()
        self._drop_later_label(held.key)
        if isinstance(data, StagedPiece):
            data.staged.put(PIECES, held.key, codec.encode(held))
        else:
            self._disk.put(PIECES, held.key, codec.encode(held), data)

    def put_all(self, parts: Sequence[tuple[Held, bytes]]) -> None:
        """Write pieces of one output that have no rows yet, in as few rows as may be."""
        each = max(1, min(self._most_pieces, PACK_BYTES // max(1, *(len(data) for _, data in parts))))
        for first in range(0, len(parts), each):
            if len(run := parts[first : first + each]) == 1:
                self.put(*run[0])
                continue
            key, pack, end = self._new_key(), {}, 0
            for held, data in run:
                held.key, held.in_pack = key, (end, end := end + len(data))
                pack[held.piece.index] = held
            self._packed[key] = set(pack)
            self._disk.put(PIECES, key, codec.encode(pack), b"".join(data for _, data in run))

    def put_spooled(self, held: Held, spool: str) -> None:
        """Make a row of the bucket `SPOOLS` the row of a new piece."""
        held.key = self._new_key()
        self._disk.move(SPOOLS, spool, PIECES, held.key, codec.encode(held))

    def relabel(self, held: Held) -> None:
        """Write what is known of one piece. The labels of the others in its pack stay as they were written."""
        if held.in_pack:
            pack = self._written(held.key) | {held.piece.index: held}
            self._relabel(held.key, codec.encode(pack), pack.values())
        else:
            self._relabel(held.key, codec.encode(held), [held])

    def _relabel(self, key: str, label: bytes, pieces: Collection[Held]) -> None:
        def is_whole(data: bytes) -> bool:
            return all(is_intact(held.piece, data[held.extent]) for held in pieces)

        if self._disk.relabel(PIECES, key, label, is_whole):
            self._drop_later_label(key)
        else:
            self._relabelled.add(key)
            self._disk.put(RELABELLED, key, label, b"")

    def _drop_later_label(self, key: str) -> None:
        if key in self._relabelled:
            self._relabelled.remove(key)
            self._disk.delete(RELABELLED, key)

    def delete(self, pieces: Iterable[Held]) -> None:
        touched: dict[str, set[int]] = {}
        for held in pieces:
            self.unmark(held)
            if held.in_pack:
                touched.setdefault(held.key, self._packed[held.key]).discard(held.piece.index)
            else:
                self._drop_later_label(held.key)
                self._disk.delete(PIECES, held.key)
        for key, staying in touched.items():
            if staying:
                pack = {index: held for index, held in self._written(key).items() if index in staying}
                self._relabel(key, codec.encode(pack), pack.values())
            else:
                del self._packed[key]
                self._drop_later_label(key)
                self._disk.delete(PIECES, key)

    def _new_key(self) -> str:
        self._serial += 1
        return str(self._serial)

    def _written(self, key: str) -> dict[int, Held]:
        label = self._disk.label(RELABELLED if key in self._relabelled else PIECES, key)
        assert label is not None
        return codec.decode(label, dict[int, Held])


class Reader:
    """Reads pieces one after another, and each pack among them once. Keep it for no longer than one pass over them."""

    def __init__(self, disk: Disk) -> None:
        self._disk, self._key, self._row = disk, "", b""

    def get(self, held: Held) -> bytes:
        """Return a piece's bytes, unchecked. Raise `Unreadable` if the device gives an error."""
        if held.key != self._key or not held.in_pack:
            self._row, self._key = self._disk.get(PIECES, held.key) or b"", held.key
        return self._row[held.extent]

    def get_again(self, held: Held) -> bytes:
        """Do as `get`, but from the device."""
        self._key = ""
        self._disk.uncache(PIECES, held.key, at_any_cost=True)
        return self.get(held)
