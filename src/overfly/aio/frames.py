"""Length-prefixed frames, which mark where each message on a stream socket ends."""

import asyncio

LENGTH_BYTES = 4


def frame(message: bytes) -> bytes:
    """Put a message's length in front of it, in network byte order."""
    return len(message).to_bytes(LENGTH_BYTES) + message


async def read_frame(reader: asyncio.StreamReader, limit_bytes: int = 2**32) -> bytes | None:
    """Return the next message, or None if the stream has ended or broken, or the message exceeds `limit_bytes`."""
    try:
        size = int.from_bytes(await reader.readexactly(LENGTH_BYTES))
        return await reader.readexactly(size) if size <= limit_bytes else None
    except (asyncio.IncompleteReadError, OSError):
        return None
