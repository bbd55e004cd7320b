"""Tells whether a request's client is still waiting for its answer, which `network/tickets.py` needs to know.

A client that gives up closes its connection. The kernel takes note of that even while the site is paused.
"""

import select
import socket
import struct
from functools import partial

from fastapi import Request

from overfly.ground.network.first_try import CLIENT_LISTENS_WALL_S
from overfly.ground.network.tickets import IsWaiting

IS_WAITING = "is waiting"
"""The ASGI scope key of the request's `IsWaiting`."""

_LAST_DATA_RECEIVED = struct.Struct("52xI")
"""The start of the kernel's `struct tcp_info`, up to the milliseconds since data last came."""


def waiting_for(request: Request) -> IsWaiting:
    is_waiting: IsWaiting = request.scope[IS_WAITING]
    return is_waiting


def watch(connection: socket.socket) -> IsWaiting:
    """Return the `IsWaiting` of the request that has just been read from `connection`.

    A client's goodbye may be lost, or kept back by a proxy. So a request that lay long unread counts as given up too.
    """
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED.size)
    except OSError:
        return partial(_is_open, connection, was_fresh=False)
    unread_wall_s = _LAST_DATA_RECEIVED.unpack(info)[0] / 1000
    return partial(_is_open, connection, was_fresh=unread_wall_s <= CLIENT_LISTENS_WALL_S)


async def _is_open(connection: socket.socket, *, was_fresh: bool) -> bool:
    if not was_fresh or connection.fileno() < 0:
        return False
    hang_up = select.poll()
    hang_up.register(connection, select.POLLRDHUP)
    return not hang_up.poll(0)
