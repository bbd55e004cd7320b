"""How the pieces of a bulky product get from the stations to its product sites, and are summed there.

Sending them unasked, as is done with a small product, would queue gigabytes for a slow product site. So a station only
says what it has, and a product site asks for what it lacks, one piece at a time from each station.
"""

import hashlib
from collections.abc import Callable
from functools import partial

from overfly.dtn.store import Store
from overfly.ground.network.calls import Calls
from overfly.ground.network.messages import FetchPiece, Offer
from overfly.model.future import spawn
from overfly.model.job import Delivery, Parts
from overfly.model.plan import Output
from overfly.model.ports import Host, next_turn

PIECE_WALL_S = 20.0
"""For one piece to come from another station."""


class LargeProductTransfer:
    def __init__(self, host: Host, store: Store, calls: Calls, is_shelved: Callable[[str], bool]) -> None:
        self._host, self._store, self._calls, self._is_shelved = host, store, calls, is_shelved
        self._offered: dict[str, dict[tuple[Output, int], None]] = {}
        """By station, for as long as pieces are being fetched from it."""
        self._sums: dict[Output, Delivery | None] = {}

    def offered(self, offer: Offer) -> None:
        idle = offer.station not in self._offered
        pieces = self._offered.setdefault(offer.station, {})
        pieces.update(((offer.output, index), None) for index in offer.pieces)
        if idle:
            spawn(self._collect(offer.station))

    def whole(self, output: Output, on_summed: Callable[[], None]) -> Delivery | None:
        """Of an output that is all here. None until it has been read through once."""
        if output not in self._sums:
            self._sums = {other: sum_ for other, sum_ in self._sums.items() if self._store.pieces(other)}
            self._sums[output] = None
            spawn(self._sum(output, on_summed))
        return self._sums.get(output)

    async def _collect(self, station: str) -> None:
        """After a silence it gives up. The station offers again when the leader misses the product."""
        pieces = self._offered[station]
        while pieces:
            output, index = next(iter(pieces))
            if index not in self._store.pieces(output) and not self._is_shelved(output.job):
                want = partial(FetchPiece, self._host.name, output=output, index=index)
                if (await self._calls.ask(station, want, PIECE_WALL_S)).code == 503:
                    break
            del pieces[output, index]
        del self._offered[station]

    async def _sum(self, output: Output, on_summed: Callable[[], None]) -> None:
        label, digest, size_bytes = self._store.label(output), hashlib.sha256(), 0
        assert label is not None
        for index in range(label.count):
            await next_turn(self._host)
            held = self._store.pieces(output).get(index)
            if held is None or (data := self._store.read(held)) is None:
                self._sums.pop(output, None)
                return
            digest.update(data)
            size_bytes += len(data)
        parts = Parts(label.count, size_bytes)
        self._sums[output] = Delivery(output.step, label.lineage, digest.hexdigest(), label.output_mb, parts)
        on_summed()
