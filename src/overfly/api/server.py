"""Serves HTTP on the running event loop, with limits on request size, request time and open connections.

uvicorn parses and answers, but it has no limit on a request's head, on the time that a request takes to arrive, on
pipelined requests, or on a client that does not read. So its protocol is subclassed here to add them. That class is
not public, so `pyproject.toml` allows no later uvicorn than has been tested.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from email.utils import formatdate
from functools import partial
from http import HTTPStatus
from typing import cast

import httptools
import msgspec
import uvicorn
from starlette.datastructures import Headers
from starlette.types import ASGIApp, Message, Receive, Scope, Send
from uvicorn._types import ASGI3Application
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle
from uvicorn.server import ServerState

from overfly.api.containment import failing_alone
from overfly.api.guards.access import ON_TOKEN, STAPI
from overfly.api.guards.waiting import HAS_LEFT, HEARS, IS_WAITING, Line
from overfly.api.replies import BODY_BYTES, PART_BYTES, in_parts, too_large
from overfly.model.calls.batch import BATCH_BYTES, BATCHES
from overfly.model.fleets.new_orbits import ORBITS, ORBITS_BYTES
from overfly.model.timeouts import FROZEN_WALL_S, HUNG_WALL_S, ROUND_WALL_S, STUCK_WALL_S
from overfly.security.connections import ConnectionLimit, accept_for_ever, within_files

HEAD_BYTES = 32 * 1024
"""The largest size of the request line and the headers together."""
MAX_HEADERS = 100
MAX_PIPELINED = 32
ARRIVAL_WALL_S = 3 * STUCK_WALL_S
"""The time allowed for a whole request to arrive.

It counts from the first byte, or from the opening of a new connection.
"""
UNREAD_WALL_S = 3 * FROZEN_WALL_S
"""How long a client may go without reading any of a pending response before its connection is closed."""
IDLE_WALL_S = 2 * HUNG_WALL_S
MAX_ANONYMOUS = 1024
"""The most connections that have not shown a valid token yet."""
MAX_WITH_TOKENS = 8192

_SLICE_BYTES = 4096
_TCP_NOTSENT_LOWAT = 25
"""This is Linux's number for the option. The builds of conda-forge lack its name in `socket`."""


async def serve(
    api: ASGIApp,
    listener: socket.socket,
    on_bug: Callable[[Exception], None],
    tls: ssl.SSLContext | None = None,
) -> None:
    """Serve `api` until cancelled."""
    loop, state, api = asyncio.get_running_loop(), ServerState(), failing_alone(api, on_bug)
    anonymous = ConnectionLimit(within_files(MAX_ANONYMOUS, 1 / 8))
    holders = ConnectionLimit(within_files(MAX_WITH_TOKENS, 1 / 5))  # `relay.py` has the other shares.
    config = uvicorn.Config(
        api,
        interface="asgi3",
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="error",
        access_log=False,
        proxy_headers=False,
        timeout_keep_alive=round(IDLE_WALL_S),
    )

    async def attend(sock: socket.socket, _: str) -> None:
        def on_token(name: str) -> None:
            if not connection.closed.is_set():
                anonymous.discard(sock)
                holders.add(sock, name)

        async def answer(scope: Scope, receive: Receive, send: Send) -> None:
            line = connection.line_of(sock, scope)
            more = {
                "scheme": _scheme_of(scope),
                ON_TOKEN: on_token,
                IS_WAITING: line.is_waiting,
                HAS_LEFT: line.has_left,
                HEARS: line.hears,
            }
            await api({**scope, **more}, receive, partial(connection.send_in_parts, send))

        connection = _Connection(config, state, answer)
        try:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            # What the kernel has taken goes out even after a token is revoked, so let it take little ahead.
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 2 * PART_BYTES)
            await loop.connect_accepted_socket(
                lambda: connection, sock, ssl=tls, ssl_handshake_timeout=STUCK_WALL_S if tls else None
            )
            await connection.closed.wait()
        except OSError:
            sock.close()
        finally:
            holders.discard(sock)

    async def keep_time() -> None:
        """Enforce the timeouts of every connection, and refresh the `Date` header, for as long as the server runs.

        Time is counted in iterations of this loop and not by the clock, so that a pause of the site does not time
        clients out.
        """
        while True:
            state.default_headers = [(b"date", formatdate(usegmt=True).encode())]
            for connection in list(state.connections):
                assert isinstance(connection, _Connection)
                connection.count_time(ROUND_WALL_S)
            await asyncio.sleep(ROUND_WALL_S)

    accepting = accept_for_ever(listener, anonymous, attend, is_tls=tls is not None, is_for_clients=True)
    await asyncio.gather(keep_time(), accepting)


def _scheme_of(scope: Scope) -> str:
    """Return the scheme by which the client has called. It only goes into that client's links, so any may state it."""
    forwarded = Headers(scope=scope).get("x-forwarded-proto", "").partition(",")[0]
    return "https" if forwarded.strip().lower() == "https" else scope["scheme"]


class _Connection(HttpToolsProtocol):
    def __init__(self, config: uvicorn.Config, state: ServerState, app: ASGIApp) -> None:
        super().__init__(config, state, {})
        self.app = app
        self.closed = asyncio.Event()
        self._answering: RequestResponseCycle | None = None
        """The request that is being answered. uvicorn's `cycle` is the one that came last."""
        self._arriving_s: float | None = 0.0
        """How long the current request has been arriving. It is None between requests."""
        self._room_bytes = HEAD_BYTES
        """The number of bytes of the current request that may still come."""
        self._in_body = False
        self._unread = (0, 0.0)
        """The size of the write buffer, and for how long it has had that size."""

    @property
    def _body_bytes(self) -> int:
        return {BATCHES.encode(): BATCH_BYTES, ORBITS.encode(): ORBITS_BYTES}.get(self.url, BODY_BYTES)

    def line_of(self, sock: socket.socket, scope: Scope) -> Line:
        """Return the `Line` of the request that is being answered, and have uvicorn write that answer through it."""
        assert self._answering is not None
        may_take_long = scope["path"].startswith((STAPI, BATCHES))
        line = Line(sock, self.transport, version=scope["http_version"], may_take_long=may_take_long)
        self._answering.transport = cast(asyncio.Transport, line)
        return line

    async def send_in_parts(self, send: Send, message: Message) -> None:
        """Send a message in parts. `send` waits while the socket is full, so little is buffered for a slow reader."""
        for part in in_parts(message):
            if self.transport.is_closing():  # A write would raise.
                return self._abandon_answer()
            await send(part)

    def data_received(self, data: bytes | memoryview) -> None:
        self._arriving_s = self._arriving_s or 0.0
        # In slices, so that the parser never gets far beyond a limit.
        for start in range(0, len(data), _SLICE_BYTES):
            if self.transport.is_closing():
                return
            part = data[start : start + _SLICE_BYTES]
            self._room_bytes -= len(part)
            if self._room_bytes < 0 and self._in_body:
                self._reject(413, too_large(self._body_bytes))
            elif self._room_bytes < 0:
                self._reject(431, f"the URL and the headers may take {HEAD_BYTES} bytes at most")
            elif len(self.pipeline) > MAX_PIPELINED:
                self.transport.abort()
            else:
                self._parse(bytes(part))

    def _parse(self, data: bytes) -> None:
        """The parser skips the body of a request that offers another protocol, so that is parsed again without it."""
        self._unset_keepalive_if_required()
        while True:
            try:
                return self.parser.feed_data(data)
            except httptools.HttpParserError:
                return self._reject(400, "this is not a valid HTTP/1.1 request")
            except httptools.HttpParserUpgrade as offer:
                version = self.parser.get_http_version().encode()
                lines = [b"%s %s HTTP/%s" % (self.parser.get_method(), self.url, version)]
                lines += [b"%s: %s" % header for header in self.headers if header[0] != b"upgrade"]
                data = b"\r\n".join([*lines, b"", data[offer.args[0] :]])
                self.parser = httptools.HttpRequestParser(self)
                self.parser.set_dangerous_leniencies(lenient_data_after_close=True)  # as uvicorn does

    def on_message_begin(self) -> None:
        self._arriving_s = self._arriving_s or 0.0
        super().on_message_begin()

    def on_header(self, name: bytes, value: bytes) -> None:
        if len(self.headers) >= MAX_HEADERS:
            self._reject(431, f"a request may have {MAX_HEADERS} headers at most")
            raise ValueError("too many headers")  # This stops the parser.
        if not self._in_body:  # A trailer must not pass for a header.
            super().on_header(name, value)

    def on_headers_complete(self) -> None:
        if self.parser.should_upgrade():
            if self.parser.get_method() == b"CONNECT":
                raise ValueError("there is no tunnel")  # This stops the parser.
            return
        # The exact limit on a body is in `limits.py`. This one also covers a body that nobody reads, and framing.
        self._in_body, self._room_bytes = True, self._body_bytes + 7 * BODY_BYTES
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        if self.parser.should_upgrade():
            return
        self._in_body, self._room_bytes, self._arriving_s = False, HEAD_BYTES, None
        super().on_message_complete()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._unset_keepalive_if_required()
        self._abandon_answer()
        self.closed.set()

    def resume_writing(self) -> None:
        self._unread = (0, 0.0)
        super().resume_writing()

    def count_time(self, passed_s: float) -> None:
        """End the connection if its client has been too slow to send or to read."""
        size_bytes, unread_s = self.transport.get_write_buffer_size(), self._unread[1] + passed_s
        self._unread = size_bytes, unread_s if 0 < size_bytes == self._unread[0] else 0.0
        if self._unread[1] > UNREAD_WALL_S:
            self.transport.abort()
        elif self._arriving_s is not None:
            self._arriving_s += passed_s
            if self._arriving_s > ARRIVAL_WALL_S:
                self._reject(408, f"a request must arrive whole within {ARRIVAL_WALL_S:.0f} s")

    def _start_asgi_task(self, cycle: RequestResponseCycle, app: ASGI3Application) -> None:
        self._answering = cycle
        super()._start_asgi_task(cycle, app)

    def _abandon_answer(self) -> None:
        if self._answering is not None and not self._answering.response_complete:
            self._answering.disconnected = True
            self._answering.message_event.set()

    def _reject(self, code: int, reason: str) -> None:
        """Close the connection, after sending the error `code` and `reason` unless another response is in progress."""
        if self.transport.is_closing():
            return
        cycle = self.cycle
        if cycle is None or (not cycle.response_started if self._in_body else cycle.response_complete):
            body = msgspec.json.encode({"reason": reason})
            head = f"HTTP/1.1 {code} {HTTPStatus(code).phrase}\r\ncontent-length: {len(body)}\r\n"
            head += "content-type: application/json\r\nconnection: close\r\n\r\n"
            if not self.pipeline:
                self.transport.write(head.encode() + body)
        self._abandon_answer()
        self.transport.close()
