"""Moves the pieces of a product from the stations that received them to its sites, in no reserved slot.

A station *offers* what it has, and a site fetches what it lacks, a batch at a time from each station. So nothing can
queue gigabytes for a slow site, and a slow disk is synced once for each batch. Bytes that are too few for that are sent
in place of the offer, to save a round trip.

None of this is confirmed. `lone.py` sees to the pieces that it leaves at one station.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import groupby, islice
from operator import itemgetter

from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.ground.network import messages as msg
from overfly.ground.network.calls import Calls
from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job import Answer
from overfly.model.jobs.plan import Output
from overfly.model.messaging.real_sizes import WAITING_BYTES
from overfly.model.ports import Host
from overfly.model.timeouts import PATIENCE_WALL_S

PUSH_AGAIN_BYTES = 64 * 1024
"""More of an output than this is sent unasked only once, and then offered. Repeats would choke a slow network."""
BATCH_PIECES, BATCH_BYTES = 64, 256_000
"""A batch has at most so many pieces of one output, and no more bytes unless it is a single piece."""
AHEAD_PIECES, AHEAD_BYTES = 2, 10_000_000
"""Of pieces that are each a batch, so many more are asked for meanwhile, so that both stations work at once."""
MAX_OFFERED = 400_000
"""How many of one station's offered pieces are remembered: twice what a job may have. It offers the rest again."""

MAX_LONE_OFFERS = 1000
"""How many of one station's offers of lone pieces may wait. It repeats the rest."""

_decode_batch = codec.decoder(list[bytes])


@dataclass(slots=True)
class _Queue:
    """What one station has offered. Its lone pieces are fetched first."""

    lone: dict[Output, tuple[int, ...]] = field(default_factory=dict)
    pieces: dict[tuple[Output, int], None] = field(default_factory=dict)
    is_running: bool = False

    def next_run(self) -> tuple[Output, tuple[int, ...]]:
        """Take out the first of `pieces`, as far as they are of one output and make one batch."""
        output, run = next(groupby(self.pieces, itemgetter(0)))
        indices = tuple(index for _, index in islice(run, BATCH_PIECES))
        for index in indices:
            del self.pieces[output, index]
        return output, indices


class PieceTransfer:
    def __init__(
        self,
        host: Host,
        fleet: Fleet,
        store: Store,
        calls: Calls,
        is_stored: Callable[[Output], bool],
        take: Callable[..., None],
        read: Callable[[str, bytes], msg.Message | None],
    ) -> None:
        """`take` is given a station that has been fetched from, and then each encoded `Forward` of its batch."""
        self._host, self._settings, self._store, self._calls = host, fleet.settings, store, calls
        self.is_site = host.name in fleet.sites
        self._is_stored, self._take, self._read = is_stored, take, read
        self._waiting_bytes = Counter[str]()
        self._queues: dict[str, _Queue] = {}
        """What is still to be fetched, for each station that is being fetched from."""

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

    def answer(self, request: msg.FetchPieces | msg.FetchLone) -> Answer:
        here, batch, size_bytes = self._store.pieces(request.output), list[bytes](), 0
        for index in request.pieces[:BATCH_PIECES]:
            forward = self._forward(held) if (held := here.get(index)) else None
            encoded = msg.encode(forward) if forward else b""
            batch.append(encoded)
            size_bytes += len(encoded)
            if size_bytes + len(encoded) > BATCH_BYTES:  # An output's pieces are all of one size.
                break
        return Answer(200, body=codec.encode(batch)) if size_bytes else Answer(404)

    def offered(self, offer: msg.Offer) -> None:
        if not self.is_site or self._store.account.is_refusing:
            return  # The pieces would cross only to be refused. They are offered again.
        queue = self._queues.setdefault(offer.station, _Queue())
        wanted = offer.pieces[: MAX_OFFERED - len(queue.pieces)]
        queue.pieces.update(((offer.output, index), None) for index in wanted)
        if not queue.is_running:
            spawn(self._collect(offer.station, queue))

    def offered_lone(self, offer: msg.OfferLone) -> None:
        self._confirm(offer.station, offer.output, offer.pieces)
        if self._store.account.is_refusing:
            return
        queue = self._queues.setdefault(offer.station, _Queue())
        if len(queue.lone) < MAX_LONE_OFFERS and sum(map(len, queue.lone.values())) < MAX_OFFERED:
            queue.lone[offer.output] = offer.pieces
        if not queue.is_running:
            spawn(self._collect(offer.station, queue))

    def fetch_again(self, forwards: Sequence[msg.Forward]) -> None:
        """Queue some pieces of one output, which one station has sent, to be fetched from it."""
        station, output = forwards[0].station, forwards[0].piece.output
        self.offered(msg.Offer(station, output, tuple(forward.piece.index for forward in forwards)))

    async def last_held_s(self, forwards: Sequence[msg.Forward]) -> float | None:
        """Ask the sender of some pieces of one output whether it still has that, and return when it had, if it does.

        The pieces wait in memory meanwhile. So if too much of one station's does, they are fetched again later.
        A plain station may not ask. It waits for the next offer.
        """
        if not self.is_site:
            return None
        station, output = forwards[0].station, forwards[0].piece.output
        size_bytes = sum(len(forward.data) + PUSH_AGAIN_BYTES for forward in forwards)
        if self._waiting_bytes[station] >= WAITING_BYTES:
            self.fetch_again(forwards)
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

    def _lacking(self, output: Output, pieces: Iterable[int]) -> tuple[int, ...]:
        here = self._store.pieces(output)
        return () if self._is_stored(output) else tuple(index for index in pieces if index not in here)

    def _confirm(self, station: str, output: Output, pieces: Sequence[int]) -> None:
        if kept := tuple(sorted(set(pieces).difference(self._lacking(output, pieces)))):
            self._calls.tell(station, msg.Keeping(self._host.name, output, kept, self._host.now()))

    async def _collect(self, station: str, queue: _Queue) -> None:
        """Fetch the pieces that `station` has offered, and stop if it does not answer.

        The station offers any remaining pieces again when the leader asks it to resend, or if they are lone.
        """
        queue.is_running, code = True, 200
        while (queue.lone or queue.pieces) and code != 503:
            if queue.lone:
                output = next(iter(queue.lone))
                wanted = self._lacking(output, queue.lone.pop(output))
                code = await self._fetch(station, msg.FetchLone, output, wanted)
                self._store.staging.finish()
                self._confirm(station, output, wanted)
            else:
                code = await self._fetch(station, msg.FetchPieces, *queue.next_run())
        del self._queues[station]

    async def _fetch(
        self,
        station: str,
        kind: type[msg.FetchPieces | msg.FetchLone],
        output: Output,
        pieces: tuple[int, ...],
    ) -> int:
        """Fetch those of some pieces that are not here, in batches, and return the code of the last answer."""
        coming: deque[Future[Answer]] = deque()
        ahead = 0

        def ask(wanted: tuple[int, ...]) -> None:
            coming.append(self._calls.ask_for_data(station, PATIENCE_WALL_S, math.inf, kind, output, wanted))

        while pieces := (pieces if coming else self._lacking(output, pieces)):
            if not coming:
                ask(pieces[: 1 if ahead else BATCH_PIECES])
            for index in pieces[len(coming) : 1 + ahead]:
                ask((index,))
            answer = await coming.popleft()
            try:
                batch = _decode_batch(answer.body) if answer.body else []
            except UNDECODABLE:
                self._host.reject("terrestrial", station, "its pieces cannot be read")
                batch = []
            if not batch and not (ahead and answer.code == 404):
                return answer.code
            self._take(station, *filter(None, batch[:BATCH_PIECES]))
            pieces = pieces[1 if ahead else len(batch) :]
            if batch and len(batch[0]) > BATCH_BYTES:
                ahead = min(AHEAD_PIECES, AHEAD_BYTES // len(batch[0]))
        return 200
