"""Tells whether a request's client is still waiting for its answer, which `network/tickets.py` needs to know.

A client that gives up closes its connection, but that close can be lost. So silence proves nothing, and the site wants
a sign of life that the client gave after the question came up. It sends the first bytes of its answer ahead, which are
the same for every answer, and waits until they are acknowledged. No closed socket acknowledges new bytes.

A proxy would acknowledge them in its client's place. `confirmations.py` asks the client itself, if that offers it,
and `preconditions.py` has an operator's change name the version that it is for.
"""

import asyncio
import fcntl
import math
import select
import socket
import struct
import sys
import termios
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from fastapi import Request

from overfly.ground.network.first_try import CLIENT_LISTENS_WALL_S
from overfly.ground.network.tickets import IsWaiting
from overfly.model.timeouts import LEADER_WALL_S, POLL_WALL_S, TICK_WALL_S

IS_WAITING = "is waiting"
"""The ASGI scope key of the request's `IsWaiting`."""
HAS_LEFT = "has left"
"""The ASGI scope key of `Line.has_left`, which costs nothing and is no proof that the client is still there."""
HEARS = "hears"
"""The ASGI scope key of `Line.hears`, for an answer that has begun."""
WORD_WALL_S = LEADER_WALL_S
"""How long a sign of life is waited for. Without one, the answer is 503."""
QUIET_WALL_S = 2 * LEADER_WALL_S
"""No change is begun later than this after its request came. That is for a plain client behind a proxy."""

_TCP_INFO = struct.Struct("52xI64xQQ")
_EVERY_START = b"HTTP/1.1 "
_INTERIM = _EVERY_START + b"100 Continue\r\n\r\n"
_AHEAD_BYTES = 2
"""The bytes that are sent ahead for one question, one at a time. A single segment would be acknowledged 40 ms late."""


def waiting_for(request: Request) -> IsWaiting:
    is_waiting: IsWaiting = request.scope[IS_WAITING]
    return is_waiting


class _TcpInfo(NamedTuple):
    """Some fields of the kernel's `struct tcp_info`, which counts through any pause."""

    quiet_ms: float
    """How long ago the client's last bytes came."""
    acknowledged_bytes: int = 0
    received_bytes: int = 0


class Line:
    """The connection of a request that has just been read. Its answer is written through this, as to a transport."""

    def __init__(
        self, connection: socket.socket, transport: asyncio.Transport, *, version: str, may_take_long: bool
    ) -> None:
        self._connection, self._transport = connection, transport
        self._takes_interims, self._may_take_long = version != "1.0", may_take_long
        self._was_fresh = self._info().quiet_ms / 1000 <= CLIENT_LISTENS_WALL_S
        self._ahead_bytes = 0
        """How much of the answer has been sent already."""

    def write(self, data: bytes) -> None:
        ahead_bytes, self._ahead_bytes = self._ahead_bytes, 0
        self._transport.write(data[ahead_bytes:])

    def close(self) -> None:
        self._transport.close()

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def has_left(self) -> bool:
        """Return whether the client has closed the connection, or may have given up behind a proxy that hides it.

        So it is with a request that lay long unread, and with one that is older than `QUIET_WALL_S`, unless it
        `may_take_long`.
        """
        if not self._was_fresh or self._connection.fileno() < 0 or self.is_closing():
            return True
        hang_up = select.poll()
        hang_up.register(self._connection, select.POLLRDHUP)
        is_old = not self._may_take_long and self._info().quiet_ms / 1000 > QUIET_WALL_S
        return bool(hang_up.poll(0)) or is_old

    async def is_waiting(self) -> bool:
        return await self.hears(self._send_ahead)

    async def hears(self, send_bytes: Callable[[], Awaitable[bool]]) -> bool:
        """Return whether the client acknowledges new bytes. `send_bytes` sends some, or returns False if it cannot."""
        if self.has_left():
            return False
        written_bytes = self._written_bytes()
        # A kernel that does not count bytes cannot show that they have come.
        if not self._info().received_bytes or not await send_bytes():
            return not self.has_left()
        waited_wall_s, poll_wall_s = 0.0, TICK_WALL_S
        while self._info().acknowledged_bytes <= written_bytes:
            if self.has_left() or waited_wall_s > WORD_WALL_S:
                return False
            await asyncio.sleep(poll_wall_s)
            waited_wall_s, poll_wall_s = waited_wall_s + poll_wall_s, min(2 * poll_wall_s, POLL_WALL_S)
        return not self.has_left()

    def _written_bytes(self) -> int:
        """Return how many bytes the kernel has taken. An acknowledgement between the counts spoils their sum."""
        while True:
            acknowledged_bytes = self._info().acknowledged_bytes
            in_flight = fcntl.ioctl(self._connection, termios.TIOCOUTQ, bytes(4))
            if self._info().acknowledged_bytes == acknowledged_bytes:
                return acknowledged_bytes + int.from_bytes(in_flight, sys.byteorder)

    async def _send_ahead(self) -> bool:
        """Send the answer's next bytes, or return False if none can be. Once they run out, they become an interim."""
        if self._ahead_bytes + _AHEAD_BYTES > len(_EVERY_START):
            if not self._takes_interims:
                return False
            self.write(_INTERIM)
        for _ in range(_AHEAD_BYTES):
            if self.is_closing():
                return False
            self._transport.write(_EVERY_START[self._ahead_bytes : self._ahead_bytes + 1])
            self._ahead_bytes += 1
            await asyncio.sleep(0)
        return True

    def _info(self) -> _TcpInfo:
        try:
            info = self._connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        except OSError:
            return _TcpInfo(math.inf)
        return _TcpInfo(*_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))
