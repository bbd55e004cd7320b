"""One end's record of the streams between shards and stations. Each shard opens one to each station.

A stream that cannot deliver a message ends within `NOTICE_WALL_S`, and nobody knows what had arrived. So all that was
lately sent on it goes again by way of the leader, as does everything else until the next stream is open. A cut between
one station and one site therefore loses nothing. A message may arrive twice, as any may.
"""

from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from overfly.model.ports import NodeClock
from overfly.model.timeouts import CALL_WALL_S, STUCK_WALL_S

NOTICE_WALL_S = CALL_WALL_S
PROBE_WALL_S = STUCK_WALL_S
"""An idle stream is tried this often, so that it has mostly ended before a message needs it."""
REPORT_BYTES = 64 * 1024
"""The largest message that a station may send to a shard. A longer one goes by the leader."""

_Peer = TypeVar("_Peer")
_Sent = TypeVar("_Sent")


class OpenStreams(Generic[_Peer, _Sent]):
    def __init__(self, clock: NodeClock, send_again: Callable[[_Peer, list[_Sent]], None]) -> None:
        self._clock, self._send_again = clock, send_again
        self._lately: dict[_Peer, deque[tuple[float, _Sent]]] = {}
        self.opened_s: dict[_Peer, float] = {}

    def __contains__(self, peer: object) -> bool:
        return peer in self._lately

    def opened(self, peer: _Peer) -> None:
        self._lately[peer], self.opened_s[peer] = deque(), self._clock.now()

    def note(self, peer: _Peer, sent: _Sent) -> None:
        """Remember what is about to be sent on an open stream."""
        self._forget_delivered(lately := self._lately[peer])
        lately.append((self._awake_s, sent))

    def ended(self, peer: _Peer) -> None:
        self.opened_s.pop(peer, None)
        self._forget_delivered(lately := self._lately.pop(peer, deque()))
        self._send_again(peer, [sent for _, sent in lately])

    @property
    def _awake_s(self) -> float:
        """A process hears of no stream's end while it is paused."""
        return self._clock.now() - self._clock.frozen_s

    def _forget_delivered(self, lately: deque[tuple[float, _Sent]]) -> None:
        delivered_s = self._awake_s - 2 * NOTICE_WALL_S * self._clock.speed
        while lately and lately[0][0] < delivered_s:
            lately.popleft()
