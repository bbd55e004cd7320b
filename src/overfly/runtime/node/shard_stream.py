"""Carries a stream between a site and a shard over a connection, in few writes.

An idle stream is written to in the same turn of the loop. A busy one is written to at a pace, since each write wakes
the other end, and a wake-up costs as much as several messages.

Nothing is ever skipped. A message that cannot be read raises, and so ends the process, which is then replaced.
"""

import asyncio
import math
import time
from collections.abc import Callable
from typing import Any

from msgspec import Raw

from overfly.aio.rpc import Channel, Message, Streams
from overfly.model import codec
from overfly.model.ports import NodeClock
from overfly.model.timeouts import REST_WALL_S, SAMPLE_WALL_S
from overfly.security.leaky_bucket import LeakyBucket

_Batch = tuple[float, float, Raw]
_READING_WALL_S = SAMPLE_WALL_S / 2
"""How long one stream's messages may keep the loop in one turn. Many seconds' worth of them fit in its buffer."""
GAP_WALL_S, BURST = 2 * REST_WALL_S, 4
"""The pace of writes, and how many may follow each other at once after a lull."""
_DRIFT = 0.002
"""The least time that a batch seems to take may grow by this share of the time that passes."""


class ShardStream:
    """One end. Each batch bears its sender's monotonic time, and for how long that has been paused on this stream.

    A batch's wait is not measured in mission time, since a step of either host's clock would then seem to be one.
    """

    def __init__(
        self,
        clock: NodeClock,
        receives: Any,
        is_cut: Callable[[], bool] = bool,
        wall_s: Callable[[], float] = time.monotonic,
        before_write: Callable[[], None] = lambda: None,
    ) -> None:
        self._wall_s, self._before_write = wall_s, before_write
        self._clock, self._decode, self._is_cut = clock, codec.bare_decoder(list[receives]), is_cut
        self._channel: Channel[_Batch] | None = None
        self._unsent: list[Raw] = []
        self._is_flush_due = False
        self._pace = LeakyBucket((BURST - 1) * GAP_WALL_S)
        self.is_open = True
        self.batches = 0
        """How many batches have come."""
        self._sent_wall_s = self._read_wall_s = wall_s()
        self.peer_frozen_s = 0.0
        self._frozen_before_s = clock.frozen_s
        self.lag_s = 0.0
        """For how long the latest batch had waited to be read."""
        self._least_wall_s = math.inf
        """How long a batch seems to take that does not wait: the network's delay, and the difference of two clocks."""

    @property
    def age_s(self) -> float:
        """How long ago the latest batch was sent."""
        return (self._wall_s() - self._sent_wall_s) * self._clock.speed

    def send(self, message: Message) -> None:
        if self.is_open:
            self._unsent.append(Raw(codec.encode_bare(message)))
            if not self._is_flush_due:
                self._is_flush_due = True
                asyncio.get_running_loop().call_later(self._pace.wait_wall_s(), self.flush)

    async def run(self, connection: Streams, hear: Callable[[Message], None]) -> None:
        """Pass each message that comes to `hear`, until either end has closed the stream or a fault has cut it."""
        self._channel = channel = Channel[_Batch](connection, _Batch)
        self.flush()
        busy_wall_s = 0.0
        while self.is_open and (batch := await channel.receive()) and not self._is_cut():
            sent_wall_s, self.peer_frozen_s, messages = batch
            before_wall_s, self._read_wall_s = self._read_wall_s, (wall_s := self._wall_s())
            drift_wall_s = _DRIFT * (wall_s - before_wall_s)
            self._least_wall_s = min(wall_s - sent_wall_s, self._least_wall_s + drift_wall_s)
            self.batches, self._sent_wall_s = self.batches + 1, sent_wall_s + self._least_wall_s
            self.lag_s = (wall_s - self._sent_wall_s) * self._clock.speed
            for message in self._decode(memoryview(messages)):
                busy_wall_s -= time.monotonic()
                hear(message)
                busy_wall_s += time.monotonic()
                if busy_wall_s > _READING_WALL_S:
                    busy_wall_s = 0.0
                    await asyncio.sleep(0)
        self.close()

    def close(self) -> None:
        self.is_open = False
        if self._channel:
            self._channel.close()

    def flush(self) -> None:
        self._is_flush_due = False
        if self._channel and self._unsent:
            self._before_write()
            self._pace.charge(GAP_WALL_S)
            self._channel.send((self._wall_s(), self._clock.frozen_s - self._frozen_before_s, self._unsent))
            self._unsent = []
