"""Moves the pieces of a large product from the stations to its product sites, and computes its checksum there.

A small product's pieces are pushed to the sites. For a large one, that could queue gigabytes for a slow site. So a
station only offers what it has, and a product site fetches what it lacks, one piece at a time from each station.
A small product that is asked for again comes that way too, unless it is tiny, since its pieces may still be queued.
"""

import hashlib
import math
from collections.abc import Callable

from overfly.dtn.store import Held, Store
from overfly.ground.network.calls import Calls
from overfly.ground.network.messages import FetchPiece, Offer
from overfly.model.future import spawn
from overfly.model.job import Delivery, Parts
from overfly.model.plan import Output
from overfly.model.ports import Host, next_turn

PIECE_WALL_S = 20.0
"""How long the fetch of one piece from another station may stand still."""
MAX_OFFERED = 400_000
"""How many of one station's offered pieces are remembered: twice what a job may have. It offers the rest again."""


class LargeProductTransfer:
    def __init__(
        self,
        host: Host,
        store: Store,
        calls: Calls,
        is_stored: Callable[[Output], bool],
        take: Callable[[str, bytes], None],
    ) -> None:
        """`take` is given each encoded `Forward` that is fetched, and the station that sent it."""
        self._take = take
        self._host, self._store, self._calls, self._is_stored = host, store, calls, is_stored
        self._offered: dict[str, dict[tuple[Output, int], None]] = {}
        """The pieces that are still to be fetched, for each station that is being fetched from."""
        self._sums: dict[Held, Delivery | None] = {}
        """The sums of whole outputs, each under its first piece, so that none is taken for pieces that come later."""
        self._summed: dict[Held, set[Held]] = {}
        """The pieces that went into each sum. Another may since have come in place of one that went bad."""

    def offered(self, offer: Offer) -> None:
        idle = offer.station not in self._offered
        pieces = self._offered.setdefault(offer.station, {})
        pieces.update(((offer.output, index), None) for index in offer.pieces[: MAX_OFFERED - len(pieces)])
        if idle:
            spawn(self._collect(offer.station))

    def whole(self, output: Output, on_summed: Callable[[], None]) -> Delivery | None:
        """Return the `Delivery` that describes a complete `output`, or None while its checksum is being computed.

        The first call starts that computation, which calls `on_summed` when it is done.
        """
        if (first := self._store.pieces(output)[0]) not in self._sums:
            self._sums = {other: sum_ for other, sum_ in self._sums.items() if self._store.holds(other)}
            self._summed = {other: read for other, read in self._summed.items() if other in self._sums}
            self._sums[first] = None
            spawn(self._sum(first, on_summed))
        return self._sums.get(first)

    def has_summed(self, output: Output, delivery: Delivery) -> bool:
        """Return whether the pieces of `output` that are here have been found to make the product `delivery`."""
        pieces = self._store.pieces(output)
        if 0 not in pieces or (found := self._sums.get(pieces[0])) is None:
            return False
        is_same = (found.sha256, found.parts) == (delivery.sha256, delivery.parts)
        return is_same and self._summed[pieces[0]].issuperset(pieces.values())

    async def _collect(self, station: str) -> None:
        """Fetch the pieces that `station` has offered, one at a time, and stop if it does not answer.

        The station offers any remaining pieces again when the leader asks it to resend.
        """
        pieces = self._offered[station]
        while pieces:
            output, index = next(iter(pieces))
            is_wanted = index not in self._store.pieces(output) and not self._is_stored(output)
            if is_wanted and not await self._fetch(station, output, index):
                break
            del pieces[output, index]
        del self._offered[station]

    async def _fetch(self, station: str, output: Output, index: int) -> bool:
        """Fetch one piece, and return whether `station` has answered."""
        answer = await self._calls.ask_for_data(station, PIECE_WALL_S, math.inf, FetchPiece, output, index)
        if answer.body is not None:
            self._take(station, answer.body)
        return answer.code != 503

    async def _sum(self, first: Held, on_summed: Callable[[], None]) -> None:
        label, output, digest, size_bytes = first.piece, first.piece.output, hashlib.sha256(), 0
        read = set()
        for index in range(label.count):
            await next_turn(self._host)
            held = self._store.pieces(output).get(index)
            if held is None or (data := self._store.read(held)) is None:
                self._sums.pop(first, None)
                return
            read.add(held)
            digest.update(data)
            size_bytes += len(data)
        parts, self._summed[first] = Parts(label.count, size_bytes), read
        self._sums[first] = Delivery(
            output.step, label.lineage, digest.hexdigest(), label.output_mb, parts, era=output.era
        )
        on_summed()
