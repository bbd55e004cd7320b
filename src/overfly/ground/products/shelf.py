"""Keeps delivered products on one station's disk. No byte of one is deleted, only replaced by a good one.

A small product is one blob, which counts as its only part. A large one stays in the parts that it arrived in, and is
never read all at once. A product's entry is written after its parts. Each part's label names its product too, so the
parts of a copy that was cut short, or that has lost its entry, are still of use.

A copy that fails a read is *doubted* until it has been read whole and matched its checksum. It stays where it is and
is read like any other, since the error may pass, and its other parts may be the last good ones. A part whose
bytes are wrong is therefore logged as `set_aside`, and not as `released`, until it is `read_again` or `stored` anew.

A part that a repair brings may have been made up by any station. It is *unchecked* until the whole copy has matched
the product's checksum, and so is every part of a copy that has no entry. Its own label says so, since a salvage may
lose any other row.

A station never holds both a product and pieces of it. The event log records byte ranges and not copies, so logging the
release of either would say that the station had neither.
"""

import hashlib
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import google_crc32c

from overfly.dtn.store import Held, Store, log_span
from overfly.model import codec
from overfly.model.bundles import Piece
from overfly.model.errors import Unreadable
from overfly.model.job import Delivery
from overfly.model.plan import Output
from overfly.model.ports import PARTS, PRODUCTS, UNCLAIMED, Host

_DOUBTED = "doubted products"
_CRC_BYTES = 4


class _Owner(Delivery, frozen=True, omit_defaults=True):
    """What the label of a part has after its CRC. Earlier releases read it as a `Delivery`."""

    is_unchecked: bool = False


_decode_owner = codec.decoder(_Owner)


def _decode(label: bytes) -> Delivery:
    owner = codec.known_fields(_decode_owner(label))
    del owner["is_unchecked"]
    return Delivery(**owner)


def output_of(key: str, delivery: Delivery) -> Output:
    return Output(key, delivery.step, delivery.attempts[delivery.step], delivery.era)


def parts_of(delivery: Delivery) -> range:
    return range(delivery.parts.count if delivery.parts else 1)


def matches(data: bytes, delivery: Delivery) -> bool:
    return hashlib.sha256(data).hexdigest() == delivery.sha256


def part_label(data: bytes, delivery: Delivery) -> bytes:
    return _crc(data) + codec.encode(delivery)


@dataclass(eq=False)
class Shelf:
    _host: Host
    _store: Store
    _on_doubt: Callable[[str], None]
    """Called with the reason whenever a part is newly found to be corrupt or unreadable."""
    _has_summed: Callable[[Output, Delivery], bool]
    """Tells whether the loose pieces of a large output are known to make a product."""
    _doubted: set[str] = field(default_factory=set)
    _corrupt: set[tuple[str, int]] = field(default_factory=set)
    """The parts that have been logged as set aside, by key and index. Their bytes are still there."""
    _unreadable: set[tuple[str, int]] = field(default_factory=set)
    _not_read_back: set[str] = field(default_factory=set)
    """The small products that were made of their pieces in vain. That is not tried again while they are doubted."""

    def load(self) -> None:
        """Log what is on the disk as `kept`, and doubt each product whose parts did not all survive a salvage."""
        disk = self._host.disk
        self._doubted = {key for key, _ in disk.labels(_DOUBTED)}
        products = dict(disk.labels(PRODUCTS))
        for name, label in disk.labels(PARTS):
            if (key := name.partition("/")[2]) not in products and label[_CRC_BYTES:]:
                products[key] = label[_CRC_BYTES:]
        for key, label in products.items():
            delivery = _decode(label)
            parts = self.parts_here(key, delivery) if delivery.parts else [0]
            if len(parts) == len(parts_of(delivery)):
                self._log("kept", key, delivery, parts)
                if delivery.parts and any(self._is_unchecked(key, index) for index in parts):
                    self._mark(key)
            else:
                self._mark(key)
                for index in parts:
                    self._log("kept", key, delivery, [index])
        for key in list(self._store.jobs):
            self.release_pieces(key)

    def entry(self, key: str) -> Delivery | None:
        """Return the product that has been whole here under `key`, whether or not it is doubted now."""
        label = self._host.disk.label(PRODUCTS, key)
        return None if label is None else _decode(label)

    def has(self, key: str, delivery: Delivery | None = None) -> bool:
        """Return whether a product is here under `key` and is not doubted. With `delivery`, it must be that one."""
        entry = self.entry(key)
        return entry is not None and _is_same(entry, delivery or entry) and key not in self._doubted

    def has_output(self, output: Output) -> bool:
        """Return whether `output` is here as a product that is not doubted. An old disk may have another of its key."""
        entry = self.entry(output.job)
        return entry is not None and output_of(output.job, entry) == output and self.has(output.job)

    def has_another(self, key: str, delivery: Delivery) -> bool:
        return not _is_same(self.entry(key) or delivery, delivery)

    def parts_here(self, key: str, delivery: Delivery) -> list[int]:
        """Return the parts that are on the disk and are not known to be corrupt. None of them is read."""
        parts = (index for index in parts_of(delivery) if (key, index) not in self._corrupt)
        return [index for index in parts if self._label(key, delivery, index) is not None]

    def is_checked(self, key: str, delivery: Delivery, index: int) -> bool:
        """Return whether a part of a large product has been here since the whole copy last matched its checksum."""
        entry = self.entry(key)
        return entry is not None and _is_same(entry, delivery) and not self._is_unchecked(key, index)

    def is_unreadable(self, key: str, index: int) -> bool:
        return (key, index) in self._unreadable

    def read(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """Return one part, or None if it is missing, corrupt or unreadable.

        The part is held against the checksum that was stored with it, and never against the caller's.
        """
        if (label := self._label(key, delivery, index)) is None:
            return None
        try:
            data = self._host.disk.get(*_place(key, delivery, index)) or b""
        except Unreadable as error:
            self._doubt(self._unreadable, key, index, f"A product could not be read ({error}).")
            return None
        self._unreadable.discard((key, index))
        if _crc(data) == label[:_CRC_BYTES] if delivery.parts else matches(data, delivery):
            if (key, index) in self._corrupt:  # It was only the read that went wrong.
                self._corrupt.remove((key, index))
                self._log("read_again", key, delivery, [index])
            return data
        if (key, index) not in self._corrupt:
            self._log("set_aside", key, self.entry(key) or delivery, [index])
        self._doubt(self._corrupt, key, index, "A product did not match its checksum.")
        return None

    def read_back(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """Read a part that has just been written, from the device as far as that can be done.

        Only then is a small product trusted, so its loose pieces stay if the read fails.
        """
        self._host.disk.uncache(*_place(key, delivery, index))
        if (data := self.read(key, delivery, index)) is not None and delivery.parts is None:
            self.trust(key, delivery)
        return data

    def put(self, key: str, delivery: Delivery, index: int, data: bytes, source: str) -> None:
        """Store a part that has come from `source`, in place of any that was here. It is yet to be read back."""
        self._make_way(key, delivery)
        if delivery.parts is None:
            self._write_small(key, delivery, data)
        else:
            self._host.disk.put(
                PARTS, f"{index}/{key}", part_label(data, self._unchecked(key, delivery)), data
            )
            self._host.disk.sync()
        self._note_stored(key, delivery, index, source)

    def accept(self, key: str, delivery: Delivery) -> None:
        """Make the product out of its pieces, if this station has them all and no good copy."""
        output = output_of(key, delivery)
        if self.has(key) or self.has_another(key, delivery) or self._store.label(output) is None:
            return
        if delivery.parts is None:
            data = None if key in self._not_read_back else self._store.read_whole(output)
            if data is not None and matches(data, delivery):
                self._write_small(key, delivery, data)
                self._corrupt.discard((key, 0))
                if self.read_back(key, delivery, 0) is None:
                    self._not_read_back.add(key)
        elif key not in self._doubted and self._has_summed(output, delivery):
            # The pieces are not read again, so they must not replace parts that may be good.
            for held in list(self._store.pieces(output).values()):
                self._move_in(held, delivery)
            self.keep(key, delivery)

    def adopt(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """Make a part of a large product out of its piece, and return its bytes, if this station has that intact."""
        held = self._store.pieces(output_of(key, delivery)).get(index)
        if held is None or held.piece.count != len(parts_of(delivery)):
            return None
        if (data := self._store.read(held)) is None:
            return None
        self._make_way(key, delivery)
        self._move_in(held, self._unchecked(key, delivery))
        self._corrupt.discard((key, index))
        return data

    def keep(self, key: str, delivery: Delivery) -> None:
        """Write the entry of a large product that is whole here."""
        disk, entry = self._host.disk, codec.encode(delivery)
        disk.put(PRODUCTS, key, entry, b"")
        for index in parts_of(delivery):
            if self._is_unchecked(key, index) and (label := self._label(key, delivery, index)):
                disk.relabel(PARTS, f"{index}/{key}", label[:_CRC_BYTES] + entry)
        self.trust(key, delivery)

    def trust(self, key: str, delivery: Delivery) -> None:
        """Stop doubting a product that has been found whole."""
        if key in self._doubted:
            self._doubted.remove(key)
            self._host.disk.delete(_DOUBTED, key)
        self._not_read_back.discard(key)
        for faults in (self._corrupt, self._unreadable):
            faults.difference_update((key, index) for index in parts_of(delivery))
        self.release_pieces(key)
        self._host.disk.sync()

    def release_pieces(self, key: str) -> None:
        """Delete this station's loose pieces of job `key`'s product, if a good copy of it is already stored here."""
        if (entry := self.entry(key)) is not None and key not in self._doubted:
            self._store.remove(list(self._store.pieces(output_of(key, entry)).values()))

    def _write_small(self, key: str, delivery: Delivery, data: bytes) -> None:
        self._host.disk.put(PRODUCTS, key, codec.encode(delivery), data)
        self._host.disk.sync()

    def _move_in(self, held: Held, delivery: Delivery) -> None:
        label = held.piece.crc32c.to_bytes(_CRC_BYTES) + codec.encode(delivery)
        self._store.move_out(held, PARTS, f"{held.piece.index}/{held.job}", label)

    def _unchecked(self, key: str, delivery: Delivery) -> _Owner:
        """Doubt a copy that is about to get an unchecked part, and return what that part's label is to say."""
        if self.has(key):
            self._mark(key)
        return _Owner(**codec.known_fields(delivery), is_unchecked=True)

    def _is_unchecked(self, key: str, index: int) -> bool:
        named = (self._host.disk.label(PARTS, f"{index}/{key}") or b"")[_CRC_BYTES:]
        return bool(named) and _decode_owner(named).is_unchecked

    def _mark(self, key: str) -> None:
        self._doubted.add(key)
        self._host.disk.put(_DOUBTED, key, b"", b"")
        self._host.disk.sync()

    def _label(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """Return the label of a part, unless it is missing or belongs to another product."""
        if (label := self._host.disk.label(*_place(key, delivery, index))) is None:
            return None
        # Earlier releases did not name the product in the labels of its parts.
        named = label[_CRC_BYTES:] if delivery.parts else label
        owner = _decode(named) if named else self.entry(key)
        return label if owner is not None and _is_same(owner, delivery) and index in parts_of(owner) else None

    def _doubt(self, faults: set[tuple[str, int]], key: str, index: int, reason: str) -> None:
        if (key, index) not in faults:
            faults.add((key, index))
            self._mark(key)
            self._host.log("failure", kind="corrupt", about=[self._host.name], jobs=[key])
            self._on_doubt(f"{reason} It is kept until a good copy has come from another site.")

    def _make_way(self, key: str, delivery: Delivery) -> None:
        """Put by another product under `key`. An old disk can have one, from before the job records were lost."""
        if (entry := self.entry(key)) is not None and not _is_same(entry, delivery):
            self._log("released", key, entry, parts_of(entry))
            for index in parts_of(entry):
                self._put_by(key, entry, index)
            self._host.disk.delete(PRODUCTS, key)
            for index in parts_of(entry):
                self._host.disk.delete(PARTS, f"{index}/{key}")

    def _put_by(self, key: str, delivery: Delivery, index: int) -> None:
        """Move a part, which may be the last copy, to where `overfly reclaim` finds it.

        Its deadline is not known, so its name ends in the product's checksum. A small product has no other.
        """
        if (label := self._label(key, delivery, index)) is None:
            return
        disk, place, output = self._host.disk, _place(key, delivery, index), output_of(key, delivery)
        crc32c, count = int.from_bytes(label[:_CRC_BYTES]) if delivery.parts else 0, len(parts_of(delivery))
        piece = Piece(
            output, index, count, delivery.size_mb, delivery.attempts, crc32c, math.inf, is_product=True
        )
        name = f"{key}/{output.attempt}/{index}/{delivery.sha256}"
        disk.move(*place, UNCLAIMED, name, codec.encode(piece))

    def _note_stored(self, key: str, delivery: Delivery, index: int, source: str) -> None:
        self._corrupt.discard((key, index))
        self._unreadable.discard((key, index))
        self._log("stored", key, delivery, [index], **{"from": source})

    def _log(self, event: str, key: str, delivery: Delivery, parts: Iterable[int], **more: object) -> None:
        """Log an event about a run of consecutive `parts`."""
        run, part_mb = list(parts), delivery.part_mb
        log_span(self._host, event, output_of(key, delivery), run[0] * part_mb, len(run) * part_mb, **more)


def _is_same(one: Delivery, other: Delivery) -> bool:
    return (one.sha256, one.parts) == (other.sha256, other.parts)


def _place(key: str, delivery: Delivery, index: int) -> tuple[str, str]:
    """Return the bucket and the name of a part's blob."""
    return (PARTS, f"{index}/{key}") if delivery.parts else (PRODUCTS, key)


def _crc(data: bytes) -> bytes:
    return int(google_crc32c.value(data)).to_bytes(_CRC_BYTES)
