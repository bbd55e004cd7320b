"""Asks for long frames on a stream, and reads each straight into its place. A `StreamReader` copies it four times."""

import asyncio

import numpy as np

from overfly.aio.frames import LENGTH_BYTES, frame
from overfly.aio.rpc import Streams


class FrameReader(asyncio.BufferedProtocol):
    def __init__(self, streams: Streams) -> None:
        """Take over a connection on which nothing is on its way. The peer sends one frame for each request."""
        self._writer = streams[1]
        self._writer.transport.set_protocol(self)
        self._answer: asyncio.Future[memoryview] | None = None
        self._buffer, self._filled, self._is_length = _for_length()

    @property
    def is_open(self) -> bool:
        return not self._writer.is_closing()

    async def ask(self, request: bytes, still_wall_s: float) -> memoryview:
        """Return the answer to `request`. Close and raise `OSError` if it is cut off, or stands still so long."""
        if not self.is_open:
            raise ConnectionResetError
        self._answer = answer = asyncio.Future[memoryview]()
        self._writer.write(frame(request))
        try:
            while True:
                before = self._is_length, self._filled
                if (await asyncio.wait([answer], timeout=still_wall_s))[0]:
                    return answer.result()
                if before == (self._is_length, self._filled):
                    raise TimeoutError
        finally:
            self._answer = None
            if not answer.done():
                self._writer.transport.abort()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer[self._filled :]

    def buffer_updated(self, nbytes: int) -> None:
        self._filled += nbytes
        if self._filled < len(self._buffer):
            return
        if self._answer is None or self._answer.done():
            self._writer.transport.abort()
        elif self._is_length and (size_bytes := int.from_bytes(self._buffer)):
            self._buffer, self._filled, self._is_length = np.empty(size_bytes, np.uint8).data, 0, False
            return
        else:
            self._answer.set_result(self._buffer[: 0 if self._is_length else None])
        self._buffer, self._filled, self._is_length = _for_length()

    def connection_lost(self, exc: Exception | None) -> None:
        if self._answer is not None and not self._answer.done():
            self._answer.set_exception(ConnectionResetError())


def _for_length() -> tuple[memoryview, int, bool]:
    return memoryview(bytearray(LENGTH_BYTES)), 0, True
