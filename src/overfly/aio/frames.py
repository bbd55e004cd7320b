"""Messages on a stream socket, each behind its length."""

import asyncio
import struct
from typing import BinaryIO

_LENGTH = struct.Struct("!I")


def frame(message: bytes) -> bytes:
    return _LENGTH.pack(len(message)) + message


async def read_frame(reader: asyncio.StreamReader, limit_bytes: int = 2**32) -> bytes | None:
    """None once the stream has ended, has broken, or announces more than the limit."""
    try:
        (size,) = _LENGTH.unpack(await reader.readexactly(_LENGTH.size))
        return await reader.readexactly(size) if size <= limit_bytes else None
    except (asyncio.IncompleteReadError, OSError):
        return None


def wait_for_frame(stream: BinaryIO) -> bytes | None:
    """The same, for a process that has nothing else to do."""
    try:
        head = stream.read(_LENGTH.size)
        if len(head) < _LENGTH.size:
            return None
        (size,) = _LENGTH.unpack(head)
        message = stream.read(size)
    except OSError:
        return None
    return message if len(message) == size else None
