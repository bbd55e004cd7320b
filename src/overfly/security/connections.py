"""A limit on the open connections of one port that a flood cannot turn against other callers.

Refusing new connections at the limit would let anyone lock everybody out by holding that many open. So a new one
is always let in, and the caller who has the most loses its oldest.
"""

import asyncio
import socket
from collections.abc import Callable, Coroutine
from contextlib import suppress

_OUT_OF_FILES_PAUSE_WALL_S = 0.1


class ConnectionLimit:
    def __init__(self, most: int) -> None:
        self._most = most
        self._caller_of: dict[socket.socket, str] = {}
        self._lines_of: dict[str, dict[socket.socket, None]] = {}
        """Oldest first."""

    def add(self, line: socket.socket, caller: str) -> None:
        """Count the connection as that caller's newest. `caller` is an address, or the name on a token."""
        self.discard(line)
        if len(self._caller_of) >= self._most:
            lines = max(self._lines_of.values(), key=len)
            oldest = next(iter(lines))
            self.discard(oldest)
            # Whoever reads the socket then finds it ended, even in the middle of a handshake, and closes it.
            with suppress(OSError):
                oldest.shutdown(socket.SHUT_RDWR)
        self._caller_of[line] = caller
        self._lines_of.setdefault(caller, {})[line] = None

    def discard(self, line: socket.socket) -> None:
        if (caller := self._caller_of.pop(line, None)) is not None:
            del self._lines_of[caller][line]
            if not self._lines_of[caller]:
                del self._lines_of[caller]


async def accept_for_ever(
    listener: socket.socket,
    strangers: ConnectionLimit,
    serve: Callable[[socket.socket, str], Coroutine[None, None, None]],
) -> None:
    """Run `serve` on each connection and its address. It is among `strangers` until `serve` ends or discards it.

    asyncio's own server neither counts nor reports a connection whose TLS handshake does not succeed.
    """
    loop = asyncio.get_running_loop()
    listener.setblocking(False)
    listener.listen(socket.SOMAXCONN)

    async def attend(line: socket.socket, address: str) -> None:
        strangers.add(line, address)
        try:
            await serve(line, address)
        finally:
            strangers.discard(line)

    with listener:
        async with asyncio.TaskGroup() as callers:
            while True:
                try:
                    line, address = await loop.sock_accept(listener)
                except OSError:
                    await asyncio.sleep(_OUT_OF_FILES_PAUSE_WALL_S)
                else:
                    callers.create_task(attend(line, address[0]))
