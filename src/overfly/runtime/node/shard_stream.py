"""Carries the stream between a site and one of its shards over a socket, with one write for each turn of the loop.

Nothing is ever skipped. A message that cannot be read raises, and so ends the process, which is then replaced.
"""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

from msgspec import Raw

from overfly.aio.rpc import Channel, Message
from overfly.model import codec
from overfly.model.ports import NodeClock

_Batch = tuple[float, float, Raw]


class ShardStream:
    """One end. Each batch bears its sender's time, and for how long that has been paused since the stream began."""

    def __init__(self, clock: NodeClock, receives: Any) -> None:
        self._clock, self._kinds = clock, list[receives]
        self._channel: Channel[_Batch] | None = None
        self._unsent: list[Raw] = []
        self.is_open = True
        self.batches = 0
        """How many batches have come."""
        self.sent_s, self.peer_frozen_s = clock.now(), 0.0
        self._frozen_before_s = clock.frozen_s
        self.lag_s = 0.0
        """For how long the latest batch had waited to be read."""

    def send(self, message: Message) -> None:
        if self.is_open:
            self._unsent.append(Raw(codec.encode_bare(message)))
            if len(self._unsent) == 1:
                asyncio.get_running_loop().call_soon(self.flush)

    async def run(self, connection: socket.socket, hear: Callable[[Message], None]) -> None:
        """Pass each message that comes to `hear`, until either end has closed the stream."""
        self._channel = channel = await Channel[_Batch].open(connection, _Batch)
        self.flush()
        while self.is_open and (batch := await channel.receive()):
            self.sent_s, self.peer_frozen_s, messages = batch
            self.batches, self.lag_s = self.batches + 1, max(0.0, self._clock.now() - self.sent_s)
            for message in codec.decode_bare(memoryview(messages), self._kinds):
                hear(message)
        self.close()

    def close(self) -> None:
        self.is_open = False
        if self._channel:
            self._channel.close()

    def flush(self) -> None:
        if self._channel and self._unsent:
            self._channel.send(
                (self._clock.now(), self._clock.frozen_s - self._frozen_before_s, self._unsent)
            )
            self._unsent = []
