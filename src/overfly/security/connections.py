"""Limits the open connections on one port, in such a way that a flood from one caller cannot lock out the others.

Refusing new connections at the limit would let anyone lock everybody out by holding that many open. So a new one is
always let in, and the caller with the most connections loses its oldest one.
"""

import asyncio
import resource
import socket
from collections.abc import Callable, Coroutine
from contextlib import suppress

from overfly.model.timeouts import SAMPLE_WALL_S

_ACCEPTS_PER_TURN = 16
"""All stations call a new leader at once, just when the turns of its loop are longest."""


def within_files(most: int, share: float) -> int:
    """Return a limit on connections: `most`, or fewer if they would take over `share` of this process's open files."""
    files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return most if files == resource.RLIM_INFINITY else max(1, min(most, int(files * share)))


class ConnectionLimit:
    """Counts open connections by caller, and closes one when there would be too many."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._caller_of: dict[socket.socket, str] = {}
        self._connections_of: dict[str, dict[socket.socket, None]] = {}
        """Each caller's connections, oldest first."""

    def add(self, connection: socket.socket, caller: str) -> None:
        """Count the connection as that caller's newest. `caller` is an address, or the name on a token."""
        self.discard(connection)
        if len(self._caller_of) >= self._limit:
            connections = max(self._connections_of.values(), key=len)
            oldest = next(iter(connections))
            self.discard(oldest)
            # Whoever reads the socket then finds it ended, even in the middle of a handshake, and closes it.
            with suppress(OSError):
                oldest.shutdown(socket.SHUT_RDWR)
        self._caller_of[connection] = caller
        self._connections_of.setdefault(caller, {})[connection] = None

    def discard(self, connection: socket.socket) -> None:
        if (caller := self._caller_of.pop(connection, None)) is not None:
            del self._connections_of[caller][connection]
            if not self._connections_of[caller]:
                del self._connections_of[caller]


async def accept_for_ever(
    listener: socket.socket,
    unauthenticated: ConnectionLimit,
    serve: Callable[[socket.socket, str], Coroutine[None, None, None]],
) -> None:
    """Accept connections on `listener` until cancelled, and run `serve` on each, with the caller's IP address.

    A connection counts against the limit `unauthenticated` until `serve` ends or discards it from that limit. asyncio's
    own server is not used, because it neither counts nor reports a connection whose TLS handshake fails.
    """
    loop = asyncio.get_running_loop()
    listener.setblocking(False)
    listener.listen(socket.SOMAXCONN)

    async def attend(connection: socket.socket, address: str) -> None:
        unauthenticated.add(connection, address)
        try:
            await serve(connection, address)
        finally:
            unauthenticated.discard(connection)

    with listener:
        async with asyncio.TaskGroup() as callers:
            while True:
                try:
                    for taken in range(_ACCEPTS_PER_TURN):
                        connection, address = listener.accept() if taken else await loop.sock_accept(listener)
                        connection.setblocking(False)
                        callers.create_task(attend(connection, address[0]))
                except BlockingIOError:
                    pass
                except OSError:
                    await asyncio.sleep(SAMPLE_WALL_S)
