"""Relays HTTP requests from a site's API process to the site, as ASGI messages on a Unix socket.

Each request has its own connection, so a slow client holds up only its own response. The site believes what a
message says about whose token the request had. So it reads nothing until the kernel has confirmed that the caller is
in the site's own process group.

A request keeps its connection until the site has finished with it, even if its client has gone, and a batch has many.
So these connections have a share of the open files of their own. That bounds the files at both ends.
"""

import asyncio
import os
import socket
import struct
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path
from typing import TypedDict

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.aio.rpc import Channel
from overfly.aio.waiting import in_time
from overfly.api.containment import failing_alone
from overfly.api.guards.fair_starts import FairStarts
from overfly.api.guards.tries import LEFT
from overfly.api.guards.waiting import HAS_LEFT, HEARS, IS_WAITING
from overfly.api.replies import respond
from overfly.ground.network.calls import UNSURE
from overfly.model.calls.principal import Principal
from overfly.model.future import Future
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.model.timeouts import LEADER_WALL_S, POLL_WALL_S, SILENT_WALL_S
from overfly.security.connections import within_files

SITE_FILES, DESK_FILES = 1 / 4, 1 / 8
"""The shares of a process's files for its requests to the site, and for those to the desk or from it.

The first is more than all clients' connections have, so their streams of changes cannot take it all.
"""
_DISCONNECT = "http.disconnect"
_STARTED = "overfly.started"
"""The type of the site's first message, which says that it has read the head of the request."""
_END = "overfly.end"
"""The type of the message with which the site ends a response."""
_IS_WAITING = "overfly.is_waiting"
"""The type of the site's question whether the client is still waiting, and of the answer. Both precede the response."""
_HAS_LEFT = "overfly.has_left"
"""The type of the word that a client has hung up since it was last asked that."""
_PEER = struct.Struct("iII")
"""The kernel's `struct ucred`: a process id, a user id and a group id."""


class _Relayed(TypedDict, total=False):
    """The fields of an ASGI scope or message that are relayed, and the holder of the request's token."""

    type: str
    asgi: dict[str, str]
    http_version: str
    method: str
    scheme: str
    root_path: str
    path: str
    raw_path: bytes
    query_string: bytes
    client: tuple[str, int] | None
    server: tuple[str, int | None] | None
    holder: Principal
    status: int
    headers: list[tuple[bytes, bytes]]
    body: bytes
    more_body: bool
    is_waiting: bool
    relayed_wall_s: float
    turned_away_wall_s: dict[int, float]
    queued_s: float
    has_credit: bool
    tokens_revision: int
    by_link: bool
    by_desk: bool
    sends_itself: bool
    one_part: int
    rehearsed: Rehearsed | None


def relay_to(path: Path, share_of_files: float = SITE_FILES) -> ASGIApp:
    """Return the ASGI app with which the API process forwards each request to the site's Unix socket at `path`."""
    starts, files = FairStarts(), asyncio.Semaphore(within_files(sys.maxsize, share_of_files))

    async def relay_in_turn(scope: Scope, receive: Receive, send: Send) -> None:
        scope["relayed_wall_s"] = time.monotonic()
        note_start = await starts.wait(scope["holder"].name if "holder" in scope else "")
        with ExitStack() as held:
            held.callback(note_start)
            try:
                await in_time(files.acquire(), SILENT_WALL_S)
            except TimeoutError:
                return await respond(UNSURE)(scope, receive, send)
            held.callback(files.release)
            await relay(scope, receive, send, note_start)

    async def relay(scope: Scope, receive: Receive, send: Send, note_start: Callable[[], None]) -> None:
        try:
            site = Channel[Message](await asyncio.open_unix_connection(path), _Relayed)
        except OSError:  # Too many connections are waiting for the site.
            return await respond(UNSURE)(scope, receive, send)

        async def pass_request() -> None:
            message: Message = {key: scope[key] for key in scope.keys() - {IS_WAITING, HAS_LEFT, HEARS}}
            while await site.send_and_drain(message) and message["type"] != _DISCONNECT:
                message = await receive()

        async def watch_client() -> None:
            while not scope[HAS_LEFT]():
                await asyncio.sleep(POLL_WALL_S)
            site.send({"type": _HAS_LEFT})

        passing, watching = asyncio.create_task(pass_request()), ExitStack()
        try:
            await site.receive()  # This is `_STARTED`, unless the site has died.
            note_start()
            while (message := await site.receive()) and message["type"] == _IS_WAITING:
                watching.close()
                site.send({"type": _IS_WAITING, "is_waiting": await scope[IS_WAITING]()})
                watching.callback(asyncio.create_task(watch_client()).cancel)
            watching.close()
            if message is None:  # The site has died.
                await respond(UNSURE)(scope, receive, send)
            while message and message["type"] != _END:
                await send(message)
                message = await site.receive()
        finally:
            passing.cancel()
            watching.close()
            site.close()

    return relay_in_turn


async def answer_relayed(
    api: ASGIApp, listener: socket.socket, on_bug: Callable[[Exception], None]
) -> asyncio.Server:
    """Start the site's server on `listener`, which answers the requests that the API process relays with `api`."""
    api = failing_alone(api, on_bug)

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        unread: asyncio.Queue[Message] = asyncio.Queue()
        questions: list[Future[bool]] = []
        left: Future[None] = Future()
        soon = asyncio.get_running_loop().call_soon

        async def listen() -> None:
            while message := await channel.receive():
                if message["type"] == _IS_WAITING:
                    soon(questions.pop(0).resolve, message["is_waiting"])
                elif message["type"] == _HAS_LEFT:
                    soon(left.resolve, None)
                else:
                    unread.put_nowait(message)
            unread.put_nowait({"type": _DISCONNECT})
            soon(left.resolve, None)
            for question in questions:
                soon(question.resolve, False)

        async def receive() -> Message:
            return {"type": _DISCONNECT} if listening.done() and unread.empty() else await unread.get()

        async def is_waiting() -> bool:
            """Ask the API process, for the core, which awaits only futures of its own kind."""
            if not was_fresh or listening.done():
                return False
            questions.append(question := Future[bool]())
            channel.send({"type": _IS_WAITING})
            return await question

        async def send(message: Message) -> None:
            await channel.send_and_drain(message)

        with closing(Channel[Message]((reader, writer), _Relayed)) as channel:
            if not _is_own_process(writer):
                return
            listening = asyncio.create_task(listen())
            if (scope := await receive())["type"] != _DISCONNECT:
                channel.send({"type": _STARTED})
                # A request that the site has left unread for longer counts as given up, since its client's goodbye may
                # be lost.
                was_fresh = time.monotonic() - scope.get("relayed_wall_s", 0) <= LEADER_WALL_S
                await api({**scope, IS_WAITING: is_waiting, LEFT: left}, receive, send)
            # The API process disconnects first. Closing on a body that is still arriving could lose the response.
            await send({"type": _END})
            await listening

    return await asyncio.start_unix_server(answer, sock=listener, backlog=socket.SOMAXCONN)


def _is_own_process(writer: asyncio.StreamWriter) -> bool:
    try:
        peer = writer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size)
        pid: int = _PEER.unpack(peer)[0]
        return pid > 0 and os.getpgid(pid) == os.getpgrp()
    except (OSError, AttributeError):  # The caller has gone already.
        return False
