"""Relays requests from a site's API process to the site, as ASGI messages on a Unix socket.

Each request has a connection to itself, so a slow client holds up only its own answer. The messages are pickles,
so the site reads nothing until the kernel has told it that the caller is in its own process group.
"""

import asyncio
import os
import pickle
import socket
import struct
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.aio.frames import frame, read_frame
from overfly.api.replies import respond
from overfly.ground.network.calls import UNSURE

_DISCONNECT = "http.disconnect"
_PEER = struct.Struct("iII")
"""The layout of SO_PEERCRED: a process id, a user id and a group id."""


def relay_to(path: Path) -> ASGIApp:
    """Return the API process's end of the relay, which passes each request to the socket at `path`."""

    async def relay(scope: Scope, receive: Receive, send: Send) -> None:
        try:
            reader, writer = await asyncio.open_unix_connection(path)
        except OSError:  # The site has too many waiting.
            return await respond(UNSURE)(scope, receive, send)

        async def pass_request() -> None:
            message = scope
            while message["type"] != _DISCONNECT:
                await _write(writer, message)
                message = await receive()
            await _write(writer, message)

        passing = asyncio.create_task(pass_request())
        try:
            if (message := await read_frame(reader)) is None:  # The site has died.
                await respond(UNSURE)(scope, receive, send)
            while message:
                await send(pickle.loads(message))
                message = await read_frame(reader)
        finally:
            passing.cancel()
            writer.transport.abort()

    return relay


async def answer_relayed(
    api: ASGIApp, listener: socket.socket, on_bug: Callable[[Exception], None]
) -> asyncio.Server:
    """Start the site's end of the relay, which passes each request to `api`."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def receive() -> Message:
            message = await read_frame(reader)
            return pickle.loads(message) if message else {"type": _DISCONNECT}

        with closing(writer):
            if not _is_own_process(writer):
                return
            if (scope := await receive())["type"] != _DISCONNECT:
                try:
                    await api(scope, receive, partial(_write, writer))
                except Exception as error:
                    on_bug(error)
            # The API process closes first. Closing while a body is still arriving could lose the answer.
            await _write(writer, None)
            while await read_frame(reader):
                pass

    return await asyncio.start_unix_server(answer, sock=listener, backlog=socket.SOMAXCONN)


def _is_own_process(writer: asyncio.StreamWriter) -> bool:
    try:
        peer = writer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size)
        pid: int = _PEER.unpack(peer)[0]
        return pid > 0 and os.getpgid(pid) == os.getpgrp()
    except (OSError, AttributeError):  # The caller has gone already.
        return False


async def _write(writer: asyncio.StreamWriter, message: Message | None) -> None:
    """Send one message. None marks the end of the answer."""
    if not writer.is_closing():
        writer.write(frame(b"" if message is None else pickle.dumps(message)))
        with suppress(OSError):
            await writer.drain()
