"""Reads a product from the *loose* pieces in a site's store, as they are until it has been delivered.

Any station can send pieces in a product's name, so they are vouched for only once they have been summed.
Bytes can go bad while a product waits for its second site, so a sum vouches for them only while it is recent.
"""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field

from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.ground.products.descriptions import captures_in
from overfly.ground.products.parts import is_same, output_of
from overfly.imaging.product import HEAD_BYTES
from overfly.model.fleets.fleet import Settings
from overfly.model.future import spawn
from overfly.model.jobs.job import Delivery, Parts
from overfly.model.jobs.plan import Output
from overfly.model.ports import Clock, next_turn
from overfly.model.timeouts import CALL_WALL_S, PATIENCE_WALL_S

_RESTS_PER_READING = 10
"""A large product is read again after so many times as long as its reading took, or after `CALL_WALL_S` if longer."""


@dataclass(eq=False)
class _Sum:
    pieces: set[Held]
    """The pieces that go into it. Another may since have come in place of one that went bad."""
    delivery: Delivery | None = None
    is_running: bool = False
    """Whether it is waiting for a turn of the loop."""
    was_slow: bool = False
    ended_s: float = 0
    rest_s: float = 0
    """For how long after its end the pieces are not read again, if it was slow."""


@dataclass(eq=False)
class LoosePieces:
    _clock: Clock
    _settings: Settings
    _store: Store
    _on_summed: Callable[[str], None]
    """Called with the job's key when a sum that was not there at once has been made."""
    _sums: dict[Held, _Sum] = field(default_factory=dict)
    """The latest sum of each output, under its first piece."""
    _sums_in_use: int = 0

    def whole(self, output: Output) -> Delivery | None:
        """Return the product that all the pieces of `output` make, or None if any is missing or still being read.

        They are read afresh, unless that takes more than one turn of the loop. Their last sum then counts for a while.
        """
        known = self._sum_of(output)
        if known is not None and (known.is_running or (known.was_slow and known.delivery)):
            return self._recent(output, known) if self._store.label(output) else None
        if self._store.label(output) is None:
            return None
        pieces = self._store.pieces(output)
        self._forget_old_sums()
        self._sums[pieces[0]] = begun = _Sum(set(pieces.values()))
        spawn(self._add_up(pieces[0], begun))
        return begun.delivery

    def _recent(self, output: Output, known: _Sum) -> Delivery | None:
        """Return the product of a slow sum, unless that is too old. Begin to make it again if that is due.

        A sum outlasts its rest, so that it does not lapse between two reports, or while the next is being made.
        """
        age_s = self._clock.now() - known.ended_s
        if not known.is_running and age_s > known.rest_s:
            spawn(self._add_up(self._store.pieces(output)[0], known))
        return known.delivery if age_s <= max(2 * known.rest_s, PATIENCE_WALL_S * self._clock.speed) else None

    def make(self, key: str, delivery: Delivery) -> bool:
        """Return whether the pieces that are here are known to be those of the product."""
        known = self._sum_of(output := output_of(key, delivery))
        found = (known and known.delivery) or self.whole(output)
        return found is not None and is_same(found, delivery)

    def of_part(self, key: str, delivery: Delivery, index: int) -> list[Held]:
        """Return the pieces that make one part, or none if any is missing."""
        pieces = self._store.pieces(output := output_of(key, delivery))
        if delivery.parts is None:
            return list(pieces.values()) if self._store.label(output) else []
        return [held] if (held := pieces.get(index)) and held.piece.count == delivery.part_count else []

    def read(self, key: str, delivery: Delivery, index: int) -> bytes | None:
        """Return the bytes of one part, as its pieces have them."""
        if not self.of_part(key, delivery, index):
            return None
        return self._read(output_of(key, delivery), index if delivery.parts else None)

    def _read(self, output: Output, piece: int | None) -> bytes | None:
        """Return the bytes of one piece, or of all."""
        if piece is None:
            return self._store.read_whole(output)
        return self._store.read(held) if (held := self._store.pieces(output).get(piece)) else None

    def _forget_old_sums(self) -> None:
        """Drop the sums of pieces that have gone, but only each time that the number of sums has doubled."""
        if len(self._sums) > 2 * self._sums_in_use:
            self._sums = {first: other for first, other in self._sums.items() if self._store.holds(first)}
            self._sums_in_use = len(self._sums)

    def _sum_of(self, output: Output) -> _Sum | None:
        pieces = self._store.pieces(output)
        known = self._sums.get(pieces[0]) if 0 in pieces else None
        return known if known and known.pieces.issuperset(pieces.values()) else None

    async def _add_up(self, first: Held, sum_: _Sum) -> None:
        """Read the pieces, a part in each turn of the loop. This is where a product gets its parts and its captures."""
        label, digest, size_bytes, head = first.piece, hashlib.sha256(), 0, b""
        output, is_large, began_s = label.output, label.is_large(self._settings), self._clock.now()
        for piece in range(label.count) if is_large else [None]:
            if piece:
                sum_.is_running = sum_.was_slow = True
                await next_turn(self._clock)
                sum_.is_running = False
            if (data := self._read(output, piece)) is None:
                sum_.delivery = None
                return
            digest.update(data)
            size_bytes += len(data)
            head += data[: HEAD_BYTES - len(head)]
        parts = Parts(label.count, size_bytes) if is_large else None
        sum_.delivery = Delivery(
            *(output.step, label.lineage, digest.hexdigest(), label.output_mb, parts),
            era=output.era,
            captures=captures_in(head),
        )
        sum_.ended_s = self._clock.now()
        sum_.rest_s = max(CALL_WALL_S * self._clock.speed, _RESTS_PER_READING * (sum_.ended_s - began_s))
        if sum_.was_slow:
            self._on_summed(output.job)
