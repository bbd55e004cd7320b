"""Moves the pieces of a product from the stations that received them to its sites, in no reserved slot.

A station *offers* what it has, and a site fetches what it lacks, one piece at a time from each station. So nothing can
queue gigabytes for a slow site. Bytes that are too few for that are sent in place of the offer, to save a round trip.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.ground.network import messages as msg
from overfly.ground.network.calls import Calls
from overfly.model.fleet import Settings
from overfly.model.future import spawn
from overfly.model.job import Answer
from overfly.model.plan import Output
from overfly.model.ports import Host
from overfly.model.real_sizes import WAITING_BYTES
from overfly.model.timeouts import PATIENCE_WALL_S

PUSH_AGAIN_BYTES = 64 * 1024
"""More of an output than this is sent unasked only once, and then offered. Repeats would choke a slow network."""
MAX_OFFERED = 400_000
"""How many of one station's offered pieces are remembered: twice what a job may have. It offers the rest again."""


class PieceTransfer:
    def __init__(
        self,
        host: Host,
        settings: Settings,
        store: Store,
        calls: Calls,
        is_stored: Callable[[Output], bool],
        take: Callable[[str, bytes], None],
        read: Callable[[str, bytes], msg.Message | None],
    ) -> None:
        """`take` is given each encoded `Forward` that is fetched, and the station that sent it."""
        self._host, self._settings, self._store, self._calls = host, settings, store, calls
        self._is_stored, self._take, self._read = is_stored, take, read
        self._waiting_bytes = Counter[str]()
        self._offered: dict[str, dict[tuple[Output, int], None]] = {}
        """The pieces that are still to be fetched, for each station that is being fetched from."""

    def send(self, pieces: Sequence[Held], sites: Sequence[str], push_bytes: float) -> None:
        """Send some pieces of one output to `sites`, or offer them if they have more than `push_bytes`."""
        label = pieces[0].piece
        messages: Sequence[msg.Message] = [
            msg.Offer(self._host.name, label.output, tuple(held.piece.index for held in pieces))
        ]
        if push_bytes and not label.is_large(self._settings):
            forwards = [forward for held in pieces if (forward := self._forward(held))]
            if sum(len(forward.data) for forward in forwards) <= push_bytes:
                messages = forwards
        for message in messages:
            for site in sites:
                self._calls.tell(site, message)

    def answer(self, request: msg.FetchPiece) -> Answer:
        held = self._store.pieces(request.output).get(request.index)
        return (
            Answer(200, body=msg.encode(forward))
            if held and (forward := self._forward(held))
            else Answer(404)
        )

    def offered(self, offer: msg.Offer) -> None:
        if self._store.account.is_refusing:
            return  # The pieces would cross only to be refused. They are offered again.
        idle = offer.station not in self._offered
        pieces = self._offered.setdefault(offer.station, {})
        pieces.update(((offer.output, index), None) for index in offer.pieces[: MAX_OFFERED - len(pieces)])
        if idle:
            spawn(self._collect(offer.station))

    def fetch_again(self, forward: msg.Forward) -> None:
        self.offered(msg.Offer(forward.station, forward.piece.output, (forward.piece.index,)))

    async def last_held_s(self, forward: msg.Forward) -> float | None:
        """Ask the sender of a piece whether it still has that output, and return when it had, if it does.

        The piece waits in memory meanwhile. So if too much of one station's does, it is fetched again later.
        """
        station, output, size_bytes = (
            forward.station,
            forward.piece.output,
            len(forward.data) + PUSH_AGAIN_BYTES,
        )
        if self._waiting_bytes[station] >= WAITING_BYTES:
            self.fetch_again(forward)
            return None
        self._waiting_bytes[station] += size_bytes
        answer = await self._calls.ask_while_heard(station, msg.AskReport, output.job)
        self._waiting_bytes[station] -= size_bytes
        if answer.body is None or not isinstance(
            report := self._read(station, answer.body), msg.StationReport
        ):
            return None
        outputs = [arrival.output for arrival in report.arrivals] + [spare.output for spare in report.spares]
        return report.at_s if output in outputs else None

    def _forward(self, held: Held) -> msg.Forward | None:
        data = self._store.read(held)
        return None if data is None else msg.Forward(self._host.name, held.piece, data, self._host.now())

    async def _collect(self, station: str) -> None:
        """Fetch the pieces that `station` has offered, one at a time, and stop if it does not answer.

        The station offers any remaining pieces again when the leader asks it to resend.
        """
        pieces = self._offered[station]
        while pieces:
            output, index = next(iter(pieces))
            del pieces[output, index]
            is_wanted = index not in self._store.pieces(output) and not self._is_stored(output)
            if is_wanted and not await self._fetch(station, output, index):
                break
        del self._offered[station]

    async def _fetch(self, station: str, output: Output, index: int) -> bool:
        """Fetch one piece, and return whether `station` has answered."""
        answer = await self._calls.ask_for_data(
            station, PATIENCE_WALL_S, math.inf, msg.FetchPiece, output, index
        )
        if answer.body is not None:
            self._take(station, answer.body)
        return answer.code != 503
