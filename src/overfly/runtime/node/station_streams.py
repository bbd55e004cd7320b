"""The streams between shards and stations. A shard opens one to each station, with its site's keys.

The shard names its seat first. After that each frame is a message of `ground/network/messages.py`. Both ends tell their
cores when a stream opens and ends, and those send again what it may have lost: see `ground/network/open_streams.py`.
"""

import asyncio
import socket
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Protocol, TypeVar

from overfly.aio.duties import start_duty
from overfly.aio.frames import frame, read_frame
from overfly.aio.rpc import Channel, Streams
from overfly.ground.network.open_streams import NOTICE_WALL_S, PROBE_WALL_S, REPORT_BYTES
from overfly.model.ports import Seat
from overfly.model.timeouts import SILENT_WALL_S
from overfly.runtime.node.terrestrial import BACKLOG_BYTES, TURN_WALL_S, drop_if_unacknowledged
from overfly.runtime.radio.context import tell

_CALLS_AT_ONCE = 16
"""A shard's loop makes no more handshakes than this at a time."""

_Peer = TypeVar("_Peer", contravariant=True)


class _Watcher(Protocol[_Peer]):
    def opened(self, peer: _Peer, /) -> None: ...

    def ended(self, peer: _Peer, /) -> None: ...


class _Stream:
    def __init__(self, connection: Streams, is_cut: Callable[[], bool]) -> None:
        (self._reader, self._writer), self._is_cut = connection, is_cut
        drop_if_unacknowledged(self._writer, NOTICE_WALL_S)
        if not self._writer.is_closing():
            own = self._writer.get_extra_info("socket")
            own.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            own.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, round(PROBE_WALL_S))
            own.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, round(SILENT_WALL_S))

    def send(self, message: bytes) -> None:
        if self._writer.is_closing():
            return
        if self._is_cut() or self._writer.transport.get_write_buffer_size() > BACKLOG_BYTES:
            return self.close()
        self._writer.write(frame(message))

    def close(self) -> None:
        self._writer.transport.abort()

    async def run(self, hear: Callable[[bytes], None], limit_bytes: int = BACKLOG_BYTES) -> None:
        busy_wall_s = 0.0
        while (message := await read_frame(self._reader, limit_bytes)) is not None and not self._is_cut():
            busy_wall_s -= time.monotonic()
            tell(hear, message)
            busy_wall_s += time.monotonic()
            if busy_wall_s > TURN_WALL_S:
                busy_wall_s = 0.0
                await asyncio.sleep(0)
        self.close()


class StreamsToStations:
    """A shard's ends."""

    def __init__(
        self,
        seat: Seat,
        call: Callable[[str], Awaitable[Streams]],
        is_cut_from: Callable[[str], bool],
        watcher: _Watcher[str],
        hear: Callable[[str, bytes], None],
    ) -> None:
        self._seat, self._call, self._is_cut_from = seat, call, is_cut_from
        self._watcher, self._hear = watcher, hear
        self._called: set[str] = set()
        self._calling = asyncio.Semaphore(_CALLS_AT_ONCE)
        self._open: dict[str, _Stream] = {}

    def connect(self, stations: Iterable[str]) -> None:
        for station in set(stations) - self._called:
            self._called.add(station)
            start_duty(self._carry(station))

    def disconnect(self, station: str) -> None:
        self._open[station].close()

    def tell(self, station: str, message: bytes) -> None:
        self._open[station].send(message)

    async def _carry(self, station: str) -> None:
        if connection := await self._reach(station):
            Channel(connection, None).send(self._seat)
            stream = self._open[station] = _Stream(connection, partial(self._is_cut_from, station))
            self._watcher.opened(station)
            await stream.run(partial(self._hear, station), REPORT_BYTES)
            del self._open[station]
            self._watcher.ended(station)
        await asyncio.sleep(SILENT_WALL_S)
        self._called.remove(station)

    async def _reach(self, station: str) -> Streams | None:
        with suppress(OSError):
            async with self._calling:
                return None if self._is_cut_from(station) else await self._call(station)
        return None


class StreamsFromShards:
    """A station's ends."""

    def __init__(self, is_cut_from: Callable[[str], bool]) -> None:
        self._is_cut_from = is_cut_from
        self._open: dict[Seat, _Stream] = {}

    def tell(self, seat: Seat, message: bytes) -> None:
        if stream := self._open.get(seat):
            stream.send(message)

    async def answer(
        self,
        watcher: _Watcher[Seat],
        hear: Callable[[str, bytes], None],
        site: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        """Take a shard's call. What it sends is heard as from its site."""
        seat = await Channel[Seat]((reader, writer), Seat).receive()
        if seat is None or seat.site != site:
            return
        if earlier := self._open.pop(seat, None):
            earlier.close()
            tell(watcher.ended, seat)
        stream = self._open[seat] = _Stream((reader, writer), partial(self._is_cut_from, site))
        watcher.opened(seat)
        try:
            await stream.run(partial(hear, site))
        finally:
            if self._open.get(seat) is stream:
                del self._open[seat]
                tell(watcher.ended, seat)
