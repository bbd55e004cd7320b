"""Writes the pieces that come from other stations, unless they have lain unread for too long.

A piece must be durable soon after it was sent. Otherwise its sender may have let it go meanwhile, and it would come
back to life. One that has waited out a pause or a lag is therefore dropped, or fetched again.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import compress

from msgspec.structs import replace

from overfly.dtn.staging import StagedPiece
from overfly.dtn.store import Store
from overfly.ground.network import messages as msg
from overfly.ground.products.transfer import PUSH_AGAIN_BYTES, PieceTransfer
from overfly.model.future import spawn
from overfly.model.jobs.plan import Output
from overfly.model.ports import StationHost, call_next_turn
from overfly.model.timeouts import BEAT_WALL_S, POLL_WALL_S, ROUND_WALL_S, SILENT_WALL_S

FRESH_S = 5.0
"""A piece that was sent no longer ago than this can still be durable in time, wherever it has waited."""
_CRAWL_WALL_S = SILENT_WALL_S + ROUND_WALL_S
"""A large piece may take this long on a sound network. To ask about each such piece would hold deliveries up."""


class Freshness:
    """Remembers when this station was last frozen or slow, and so which messages may have lain unread."""

    def __init__(self, host: StationHost) -> None:
        self._host = host
        self._frozen_s, self.thawed_s = host.frozen_s, -math.inf
        self._ticked_s, self._lagged_s = host.now(), -math.inf
        self.slowed_s = -math.inf
        """When a timer was last late at all."""

    def tick(self) -> None:
        self.notice_thaw()
        self._notice_lag()
        self._ticked_s = self._host.now()

    def has_kept_waiting(self, sent_s: float) -> bool:
        """Return whether a piece that was sent at `sent_s` may have lain unread while this station was frozen or slow.

        A piece must be durable soon after it has come, so such a one is dropped. Its sender sends it again.
        """
        self.notice_thaw()
        self._notice_lag()
        has_waited_out_a_lag = sent_s < min(self._lagged_s, self._host.now() - self._host.stale_s)
        return has_waited_out_a_lag or sent_s < min(self.thawed_s, self._host.now() - FRESH_S)

    def is_stale(self, sent_s: float) -> bool:
        """Return whether a piece has been long on its way, and not because this station was frozen."""
        self.notice_thaw()
        return self.thawed_s <= sent_s < self._host.now() - self._host.stale_s

    def _notice_lag(self) -> None:
        if (now_s := self._host.now()) > self._ticked_s + ROUND_WALL_S * self._host.speed:
            self._lagged_s = now_s
        if now_s > self._ticked_s + (BEAT_WALL_S + POLL_WALL_S) * self._host.speed:
            self.slowed_s = now_s

    def notice_thaw(self) -> None:
        if (frozen_s := self._host.frozen_s) > self._frozen_s:
            self._frozen_s, self.thawed_s = frozen_s, self._host.now()


@dataclass(eq=False)
class PieceIntake:
    _host: StationHost
    _store: Store
    _transfer: PieceTransfer
    _freshness: Freshness
    _on_stored: Callable[[Output], None]
    _unwritten: list[msg.Forward] = field(default_factory=list)
    """The pieces that have come unasked in this turn of the loop."""

    def gather(self, forward: msg.Forward) -> None:
        """Write a piece at once, unless it has had to wait. The others that have waited then share its sync."""
        self._unwritten.append(forward)
        if forward.sent_s >= self._host.now() - POLL_WALL_S * self._host.speed:
            self._take_unwritten()
        elif len(self._unwritten) == 1:
            call_next_turn(self._host, self._take_unwritten)

    def _take_unwritten(self) -> None:
        forwards, self._unwritten = self._unwritten, []
        # A fetch shows whether its sender still has a piece. A larger one may just have met a slow network.
        stale = [
            len(one.data) <= PUSH_AGAIN_BYTES and self._freshness.is_stale(one.sent_s) for one in forwards
        ]
        for run in _by_source(compress(forwards, stale)):
            self._transfer.fetch_again(run)
        fresh = (one for one, is_stale in zip(forwards, stale, strict=True) if not is_stale)
        self._take_forwarded([one for one in fresh if not self._freshness.has_kept_waiting(one.sent_s)])

    def take_fetched(self, read: Iterable[msg.Message | None]) -> None:
        for run in _by_source(message for message in read if isinstance(message, msg.Forward)):
            if self._freshness.has_kept_waiting(run[0].sent_s):
                self._transfer.fetch_again(run)
            else:
                self._take_forwarded(run)

    def _take_forwarded(self, forwards: list[msg.Forward]) -> None:
        sure, doubted = list[msg.Forward](), list[msg.Forward]()
        for one in forwards:
            (doubted if self._is_doubted(one) else sure).append(one)
        for run in _by_source(doubted):
            spawn(self._store_if_still_held(run))
        self._store_forwarded(sure)

    def _is_doubted(self, forward: msg.Forward) -> bool:
        """Return whether a piece is stale, and either this station or a very slow network has kept it waiting.

        A plain station cannot ask the sender, so a doubt of the network would leave it with no piece at all.
        """
        host, freshness, sent_s = self._host, self._freshness, forward.sent_s
        has_crawled = self._transfer.is_site and sent_s < host.now() - _CRAWL_WALL_S * host.speed
        return (has_crawled or sent_s < freshness.slowed_s) and freshness.is_stale(sent_s)

    async def _store_if_still_held(self, run: list[msg.Forward]) -> None:
        """Store pieces that have been long on their way only on word that their sender has not let them go.

        Lags that are each too short to count can add up, and then cannot be told from a slow network.
        """
        if (held_s := await self._transfer.last_held_s(run)) is None:
            return
        if self._freshness.has_kept_waiting(held_s):
            self._transfer.fetch_again(run)
        else:
            self._store_forwarded(run)

    def _store_forwarded(self, forwards: list[msg.Forward]) -> None:
        self._store_all([(one, one.data) for one in forwards if not self._stage(one)])

    def _stage(self, forward: msg.Forward) -> bool:
        store, piece = self._store, forward.piece
        is_wanted = piece.index not in store.pieces(piece.output) and not store.awaits(piece)
        return is_wanted and store.staging.add(forward.data, replace(forward, data=b""), self._store_all)

    def _store_all(self, pieces: Sequence[tuple[msg.Forward, bytes | StagedPiece]]) -> None:
        taken = self._store.take_all((one.piece, data, one.station) for one, data in pieces)
        for output in dict.fromkeys(held.piece.output for held in taken):
            self._on_stored(output)
        for run in _by_source(one for one, _ in pieces if self._store.awaits(one.piece)):
            self._transfer.fetch_again(run)


def _by_source(forwards: Iterable[msg.Forward]) -> list[list[msg.Forward]]:
    """Group pieces by their sender and their output."""
    runs: dict[tuple[str, Output], list[msg.Forward]] = {}
    for forward in forwards:
        runs.setdefault((forward.station, forward.piece.output), []).append(forward)
    return list(runs.values())
