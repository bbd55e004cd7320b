"""Keeps delivered products on one station's disk. Until one is removed, its bytes are only replaced by good ones.

A copy that fails a read is *doubted* until it has been read whole and matched its checksum. It stays where it is and
is read like any other, since the error may pass, and its other parts may be the last good ones. A part whose
bytes are wrong is therefore logged as `set_aside`, and not as `released`, until it is `read_again` or `stored` anew.

A station never holds both a good product and pieces of it. The event log records byte ranges and not copies, so logging
the release of either would say that the station had neither. So would `set_aside`, while it has a bad part's pieces.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from overfly.dtn.store import SpanEvent, Store, log_span
from overfly.ground.products import parts
from overfly.ground.products.loose import LoosePieces
from overfly.ground.products.parts import Fault, Label, is_same, output_of, parts_of, place_of
from overfly.model import codec
from overfly.model.events.data import Kept, ReadAgain, Released, SetAside, Stored
from overfly.model.events.failures import Corrupt
from overfly.model.future import spawn
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import DAMAGE, PRODUCTS, UNCLAIMED, Host, sleep
from overfly.model.timeouts import REST_WALL_S

MAX_LOADED = 20_000
"""A site with so many products starts without waiting to log the rest, unless its disk has just been salvaged."""
_LOGGED_PER_TURN = 32
_DOUBTED = "doubted products"
_REASONS = {
    Fault.CORRUPT: "A product did not match its checksum.",
    Fault.UNREADABLE: "A product could not be read.",
}


@dataclass(eq=False)
class Shelf:
    _host: Host
    _store: Store
    _loose: LoosePieces
    _on_doubt: Callable[[str], None]
    """Called with the reason whenever a part is newly found to be corrupt or unreadable."""
    not_read_back: dict[str, None] = field(default_factory=dict)
    """The doubted products of which a part has been written, and could not be read back."""
    on_write: Callable[[str, Delivery], None] = lambda _key, _delivery: None
    """Called before any part of a product is stored."""
    _doubted: set[str] = field(default_factory=set)
    _faults: dict[tuple[str, int], Fault] = field(default_factory=dict)
    """The parts that have failed a read, by key and index. One that is corrupt stays so until a read succeeds."""

    def load(self) -> None:
        """Log what is on the disk as `kept`, and doubt each product that is not whole and checked."""
        disk = self._host.disk
        self._doubted = {key for key, _ in disk.labels(_DOUBTED)}
        if len(found := parts.entries_after(disk, "", MAX_LOADED)) < MAX_LOADED or disk.label(DAMAGE, DAMAGE):
            found = parts.products_in(disk.labels)
        else:
            spawn(self._log_kept_after(max(found)))
        for key, delivery in found.items():
            labels = self._log_parts(Kept, key, delivery)
            if len(labels) < delivery.part_count or any(label.is_unchecked for label in labels.values()):
                self._mark(key)
        for key in (*self._store.jobs, *self._store.unlisted_jobs()):
            self.release_pieces(key)

    async def _log_kept_after(self, key: str) -> None:
        while True:
            await sleep(self._host, REST_WALL_S * self._host.speed)
            if not (found := parts.entries_after(self._host.disk, key, _LOGGED_PER_TURN)):
                return
            for key, delivery in found.items():
                self._log_parts(Kept, key, delivery)

    def doubted(self) -> list[str]:
        return sorted(self._doubted)

    def entry(self, key: str) -> Delivery | None:
        """Return the product that has been whole here under `key`, whether or not it is doubted now."""
        return parts.entry_of(self._host.disk, key)

    def has(self, key: str, delivery: Delivery | None = None) -> bool:
        """Return whether a product is here under `key` and is not doubted. With `delivery`, it must be that one."""
        entry = self.entry(key)
        return entry is not None and is_same(entry, delivery or entry) and key not in self._doubted

    def has_output(self, output: Output) -> bool:
        """Return whether `output` is here as a product that is not doubted. An old disk may have another of its key."""
        entry = self.entry(output.job)
        return entry is not None and output_of(output.job, entry) == output and self.has(output.job)

    def has_any(self, key: str, delivery: Delivery) -> bool:
        """Return whether any part of a product is here, be it good or bad."""
        return any(self._label(key, delivery, index) for index in parts_of(delivery))

    def has_another(self, key: str, delivery: Delivery) -> bool:
        return not is_same(self.entry(key) or delivery, delivery)

    def fault(self, key: str, delivery: Delivery, index: int) -> Fault | None:
        """Return what is known to be wrong with a part. It is not read."""
        return self._faults.get((key, index)) if self._label(key, delivery, index) else Fault.ABSENT

    def is_checked(self, key: str, delivery: Delivery, index: int) -> bool:
        return parts.is_checked(self._host.disk, key, delivery, index)

    def read(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """Return one part, or None if it is absent, corrupt or unreadable."""
        found, known = parts.read_part(self._host.disk, key, delivery, index), self._faults.get((key, index))
        if isinstance(found, bytes):
            if self._faults.pop((key, index), None) is Fault.CORRUPT:  # It was only the read that went wrong.
                self._log(ReadAgain, key, delivery, [index])
            return found
        if found is not Fault.ABSENT and known not in (found, Fault.CORRUPT):
            if found is Fault.CORRUPT and not self._loose.of_part(key, delivery, index):
                self._log(SetAside, key, self.entry(key) or delivery, [index])
            self._faults[key, index] = found
            self._mark(key)
            self._host.log(Corrupt([self._host.name], [key]))
            self._on_doubt(f"{_REASONS[found]} It is kept until a good copy has come from another site.")
        return None

    def put(self, key: str, delivery: Delivery, index: int, data: bytes, source: str = "") -> bool:
        """Store a part in place of any that was here, and return whether it can be read back.

        Even a new disk may take what it cannot read. `source` is the site that has sent the part, if one has.
        """
        disk = self._host.disk
        self._make_way(key, delivery, index)
        parts.write_part(disk, key, delivery, index, data)
        disk.sync()
        if source:
            self._log(partial(Stored, source=source), key, delivery, [index])
        disk.uncache(*place_of(key, delivery, index))
        if self.read(key, delivery, index) is None:
            self.not_read_back[key] = None
        return (key, index) not in self._faults

    def accept(self, key: str, delivery: Delivery) -> None:
        """Make the product out of its loose pieces, if this station has them all, and has never had a copy.

        The pieces may not be read again, so they must not replace parts that may be good.
        """
        is_new = self.entry(key) is None and key not in self._doubted
        is_whole = is_new and self._store.label(output_of(key, delivery)) and self._loose.make(key, delivery)
        if is_whole and all(self.adopt(key, delivery, index, is_summed=True) for index in parts_of(delivery)):
            self.keep(key, delivery)

    def adopt(self, key: str, delivery: Delivery, index: int, *, is_summed: bool = False) -> bool:
        """Make a part out of its loose pieces, and return whether that could be done.

        A piece that is a part by itself is renamed. Pieces that are joined stay until the product is kept.
        """
        if not (is_summed and delivery.parts):
            data = self._loose.read(key, delivery, index)
            if data is None or not (is_summed or parts.may_be_part(data, delivery)):
                return False
            if delivery.parts is None:
                return self._store.account.take(len(data)) and self.put(key, delivery, index, data)
        (held,) = self._loose.of_part(key, delivery, index)
        self._make_way(key, delivery, index)
        label = parts.encoded(Label(held.piece.crc32c, is_unchecked=not is_summed), delivery)
        self._store.move_out(held, *place_of(key, delivery, index), label)
        return True

    def keep(self, key: str, delivery: Delivery) -> None:
        """Trust a product whose parts are all here, and have matched its checksum."""
        disk = self._host.disk
        parts.write_entry(disk, key, delivery)
        self._unmark(key)
        for index in parts_of(delivery):
            self._faults.pop((key, index), None)
        self.release_pieces(key)
        disk.sync()

    def discard(self, key: str, delivery: Delivery) -> None:
        """Delete all that is here of a product that the records have removed."""
        if self.has_another(key, delivery):
            return
        disk = self._host.disk
        self._store.release(list(self._store.pieces(output_of(key, delivery)).values()))
        for index in self._log_parts(Released, key, delivery):
            disk.delete(*place_of(key, delivery, index))
            self._faults.pop((key, index), None)
        disk.delete(PRODUCTS, key)
        self._unmark(key)

    def release_pieces(self, key: str) -> None:
        """Delete this station's loose pieces of job `key`'s product, if a good copy of it is already stored here."""
        if (entry := self.entry(key)) is not None and key not in self._doubted:
            self._store.remove_output(output_of(key, entry))

    def _label(self, key: str, delivery: Delivery, index: int) -> Label | None:
        return parts.label_of(self._host.disk, key, delivery, index)

    def _mark(self, key: str) -> None:
        if key not in self._doubted:
            self._doubted.add(key)
            self._host.disk.put(_DOUBTED, key, b"", b"")
            self._host.disk.sync()

    def _unmark(self, key: str) -> None:
        if key in self._doubted:
            self._doubted.remove(key)
            self._host.disk.delete(_DOUBTED, key)
        self.not_read_back.pop(key, None)

    def _make_way(self, key: str, delivery: Delivery, index: int) -> None:
        """Prepare for a new part: doubt the copy that it goes into, or put by another product of the same key.

        An old disk can have another product, from before the job records were lost.
        """
        self.on_write(key, delivery)
        self._faults.pop((key, index), None)
        if (entry := self.entry(key)) is None:
            return
        if is_same(entry, delivery):
            self._mark(key)
        else:
            self._log(Released, key, entry, parts_of(entry))
            for old in parts_of(entry):
                self._put_by(key, entry, old)
                self._faults.pop((key, old), None)
            self._host.disk.delete(PRODUCTS, key)

    def _put_by(self, key: str, delivery: Delivery, index: int) -> None:
        """Move a part, which may be the last copy, to where `overfly reclaim` finds it.

        Its deadline is not known, so its name ends in the product's checksum.
        """
        if (label := self._label(key, delivery, index)) is not None:
            output = output_of(key, delivery)
            described = delivery.part_count, delivery.size_mb, delivery.attempts, label.crc32c, math.inf
            name = f"{key}/{output.attempt}/{index}/{delivery.sha256}"
            piece = codec.encode(Piece(output, index, *described, is_product=True))
            self._host.disk.move(*place_of(key, delivery, index), UNCLAIMED, name, piece)

    def _log_parts(self, event: SpanEvent, key: str, delivery: Delivery) -> dict[int, Label]:
        """Log an event about all the parts of a product that are here, and return their labels."""
        labels = {i: label for i in parts_of(delivery) if (label := self._label(key, delivery, i))}
        for run in [list(labels)] if len(labels) == delivery.part_count else [[index] for index in labels]:
            self._log(event, key, delivery, run)
        return labels

    def _log(self, event: SpanEvent, key: str, delivery: Delivery, indexes: Iterable[int]) -> None:
        """Log an event about a run of consecutive parts."""
        run, part_mb = list(indexes), delivery.part_mb
        log_span(self._host, event, output_of(key, delivery), run[0] * part_mb, len(run) * part_mb)
