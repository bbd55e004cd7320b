"""Tells whether a request's client is still waiting for its answer, which `network/tickets.py` needs to know.

A client that gives up closes its connection. The kernel takes note of that even while the site is paused.
"""

import math
import select
import socket
import struct

from fastapi import Request

from overfly.ground.network.first_try import CLIENT_LISTENS_WALL_S
from overfly.ground.network.tickets import IsWaiting

IS_WAITING = "is waiting"
"""The ASGI scope key of the request's `IsWaiting`."""
QUIET_WALL_S = 8.0
"""No change is begun later than this after its request came. `Client` gives up on a try only after ten seconds."""

_LAST_DATA_RECEIVED = struct.Struct("52xI")
"""The start of the kernel's `struct tcp_info`, up to the milliseconds since data last came."""


def waiting_for(request: Request) -> IsWaiting:
    is_waiting: IsWaiting = request.scope[IS_WAITING]
    return is_waiting


def watch(connection: socket.socket, *, may_take_long: bool) -> IsWaiting:
    """Return the `IsWaiting` of the request that has just been read from `connection`.

    A client's goodbye may be lost, or kept back by a proxy. So a request that lay long unread counts as given up too,
    and so does one whose client has been quiet for `QUIET_WALL_S` since, unless it `may_take_long`.
    """
    was_fresh = _quiet_wall_s(connection) <= CLIENT_LISTENS_WALL_S

    async def is_waiting() -> bool:
        if not was_fresh or connection.fileno() < 0:
            return False
        hang_up = select.poll()
        hang_up.register(connection, select.POLLRDHUP)
        return not hang_up.poll(0) and (may_take_long or _quiet_wall_s(connection) <= QUIET_WALL_S)

    return is_waiting


def _quiet_wall_s(connection: socket.socket) -> float:
    """Return how long ago the client's last bytes came. The kernel counts that through any pause."""
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED.size)
    except OSError:
        return math.inf
    quiet_ms: int = _LAST_DATA_RECEIVED.unpack(info)[0]
    return quiet_ms / 1000
