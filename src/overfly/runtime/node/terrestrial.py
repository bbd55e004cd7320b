"""The network between stations: notes over TCP, one connection each way, made when there is something to say.

- `tell` never blocks. A note is lost if its peer is down, is cut off, or has too much waiting for it.
- A connection is mutual TLS, and its sender is whom the certificate names.
- Both ends drop it as soon as they find the two cut apart.
- A connection may instead become a *hotline*: a stream of its own, both ways, for a borrowed planner.
"""

import asyncio
import socket
from collections.abc import Callable, Mapping

from overfly.aio.frames import frame, read_frame
from overfly.aio.rpc import Streams
from overfly.runtime.layout import Address
from overfly.security.identity import Handler, Identity

BACKLOG_BYTES = 64 * 1024 * 1024
"""Notes are dropped while a peer has more than this waiting."""

_CONNECT_WALL_S = 2.0
_UNHEARD_WALL_MS = 3000
"""TCP tries ever more rarely during a partition, so a connection that outlived one would stay silent long after."""
_RETRY_WALL_S = 0.02
_SERVICE = "terrestrial"
_STREAM = b"hotline"


class _Line:
    """The way to one peer: a connection, or the notes that wait for one."""

    def __init__(self) -> None:
        self.writer: asyncio.StreamWriter | None = None
        self.waiting = bytearray()
        self.task: asyncio.Task[None] | None = None


class Terrestrial:
    def __init__(
        self,
        name: str,
        addresses: Mapping[str, Address],
        cut: Callable[[str, str], bool],
        identity: Identity,
    ) -> None:
        self._identity = identity
        self._name = name
        self._addresses = addresses
        self._cut = cut
        self._lines = {station: _Line() for station in addresses}
        self.on_stream: Handler | None = None

    def start(self, hear: Callable[[bytes], None]) -> None:
        """Listens at once, and is first heard from on the loop's next turn."""
        self._hear = hear
        listener = socket.create_server(self._addresses[self._name])
        self._server = asyncio.create_task(
            self._identity.answer(_SERVICE, listener, self._addresses, self._listen)
        )

    def tell(self, station: str, note: bytes) -> None:
        line = self._lines[station]
        if station == self._name:
            asyncio.get_running_loop().call_soon(self._hear, note)
        elif self._cut(self._name, station):
            line.waiting.clear()
            if line.writer is not None:
                line.writer.transport.abort()
        elif line.writer is not None and not line.writer.is_closing():
            if line.writer.transport.get_write_buffer_size() <= BACKLOG_BYTES:
                line.writer.write(frame(note))
        elif len(line.waiting) <= BACKLOG_BYTES:
            line.waiting += frame(note)
            if line.task is None:
                line.task = asyncio.create_task(self._keep(line, station))

    async def open_stream(self, station: str) -> Streams:
        """Raises OSError if the station cannot be reached."""
        reader, writer = await self._call(station)
        if not writer.is_closing():
            writer.write(frame(_STREAM))
        return reader, writer

    async def _keep(self, line: _Line, station: str) -> None:
        while line.waiting:
            try:
                reader, line.writer = await self._call(station)
            except OSError:
                line.waiting.clear()
                await asyncio.sleep(_RETRY_WALL_S)
                continue
            if not line.writer.is_closing():
                connection = line.writer.get_extra_info("socket")
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNHEARD_WALL_MS)
                line.writer.write(bytes(line.waiting))
            line.waiting.clear()
            await read_frame(reader, 0)  # The peer never speaks, so this returns when the connection ends.
            line.writer.transport.abort()
            line.writer = None
        line.task = None

    async def _call(self, station: str) -> Streams:
        async with asyncio.timeout(_CONNECT_WALL_S):
            return await self._identity.call(_SERVICE, station, self._addresses[station])

    async def _listen(self, sender: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while (note := await read_frame(reader)) is not None and not self._cut(sender, self._name):
            if note == _STREAM:
                if self.on_stream is not None:
                    await self.on_stream(sender, reader, writer)
                return
            # Through the loop, so that a failure in the core ends the node and not just this task.
            asyncio.get_running_loop().call_soon(self._hear, note)
