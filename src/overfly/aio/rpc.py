"""Typed messages between Overfly's processes: the one way in which they call each other.

A message is a value that the codec can encode, usually a `Message`. It travels in a length-prefixed frame.
The receiver names the type that it expects and gets nothing else, so a message can never
run code. `journal/rpc.md` says why this is not gRPC.
"""

import asyncio
import socket
from contextlib import suppress
from typing import Any, Generic, Self, TypeVar

from msgspec import DecodeError

from overfly.aio.frames import LENGTH_BYTES, frame, read_frame
from overfly.model import codec
from overfly.model.codec import Message as Message

T = TypeVar("T")
Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Channel(Generic[T]):
    """One end of a connection, for a process with an event loop. It receives messages of type `T`."""

    def __init__(self, streams: Streams, receives: Any, limit_bytes: int = 2**32) -> None:
        self.streams = self._reader, self._writer = streams
        self._decode, self._limit_bytes = codec.decoder(receives), limit_bytes

    @classmethod
    async def open(cls, connection: socket.socket, receives: Any, limit_bytes: int = 2**32) -> Self:
        """Wrap a connected Unix socket in a channel that receives messages of the type `receives`."""
        return cls(await asyncio.open_unix_connection(sock=connection), receives, limit_bytes)

    def send(self, message: object) -> None:
        """Send a message without waiting. It is dropped if the connection has ended, which `receive` reports."""
        self.send_encoded(codec.encode(message))

    def send_encoded(self, *messages: bytes) -> None:
        """Send messages that the codec has already encoded, in a single write, so that the peer is woken only once."""
        if not self._writer.is_closing():
            self._writer.write(b"".join(map(frame, messages)))

    async def send_and_drain(self, message: object) -> bool:
        """Send a message, and wait while the peer is slow to read. Return whether the connection is still open."""
        self.send(message)
        with suppress(OSError):
            if not self._writer.is_closing():
                await self._writer.drain()
                return True
        return False

    async def receive(self) -> T | None:
        """Return the next message, or None once the connection has ended or a message is over the size limit.

        A message of an unknown kind is skipped, and one that is malformed raises `msgspec.DecodeError`. A call that is
        cancelled, or that meets a message over the limit, may leave half a frame unread, so the caller must then close
        the channel.
        """
        while (data := await read_frame(self._reader, self._limit_bytes)) is not None:
            try:
                message: T = self._decode(data)
            except codec.UnknownKind:
                continue
            except (RecursionError, UnicodeError) as error:
                raise DecodeError(str(error)) from None
            return message
        return None

    def close(self) -> None:
        """End the connection at once, and drop what has not been sent."""
        self._writer.transport.abort()


class BlockingChannel(Generic[T]):
    """One end of a connection, for a process without an event loop. It receives messages of type `T`.

    It buffers no input, so `select` on its socket shows whether a message is waiting.
    """

    def __init__(self, connection: socket.socket, receives: Any) -> None:
        self.connection, self._decode = connection, codec.decoder(receives)

    def send(self, message: object) -> None:
        self.connection.sendall(frame(codec.encode(message)))

    def receive(self) -> T | None:
        """Wait for the next message of a known kind. Return None once the connection has ended."""
        with suppress(EOFError, OSError):
            while True:
                with suppress(codec.UnknownKind):
                    message: T = self._decode(self._read(int.from_bytes(self._read(LENGTH_BYTES))))
                    return message
        return None

    def _read(self, size: int) -> bytes:
        data = b""
        while len(data) < size:  # A signal can cut a read short, even with MSG_WAITALL.
            if not (part := self.connection.recv(size - len(data), socket.MSG_WAITALL)):
                raise EOFError
            data += part
        return data
