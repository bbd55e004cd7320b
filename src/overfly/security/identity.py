"""A node's credentials, with which it proves its name in TLS 1.3 and learns the name of its peer.

Every node's certificate comes from the same authority, so a handshake shows only that the peer is in the fleet. Each
service then decides by the name in the certificate, and never by a name that the peer merely states.
"""

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable, Container
from functools import cached_property, partial
from pathlib import Path
from urllib.parse import unquote

from overfly.aio.rpc import Streams
from overfly.model.codec import OTHER_PROTOCOL, PROTOCOL
from overfly.model.errors import InputError
from overfly.model.timeouts import STUCK_WALL_S
from overfly.security.connections import ConnectionLimit, accept_for_ever, within_files
from overfly.security.rejections import Rejections
from overfly.security.trust import AUTHORITY, certified_node_id, read_control_bundle_key

_STREAM_BYTES = 2**20
_ALPN = f"overfly/{PROTOCOL}"
"""Both ends must name this in the handshake (RFC 7301). A radio does not ask for it, since it speaks TCPCL."""
_HANG_UPS = ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError
"""A caller that only goes away or falls silent, as one that restarts does, has not been rejected."""
MAX_HANDSHAKES = 128
"""The most handshakes that may be in progress on one port."""

Address = tuple[str, int]
Handler = Callable[[str, asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]


class Identity:
    def __init__(self, folder: Path, name: str, reject: Rejections) -> None:
        self.reject = reject
        self.folder, self._name = folder, name
        self._files = folder / f"{name}.pem", folder / f"{name}.key"
        try:
            self.signing_key = read_control_bundle_key(folder / f"{name}.key")
        except (OSError, ValueError) as error:
            raise self._unusable(error) from None

    # The two TLS contexts are made on demand: they take memory, and a satellite on loopback never needs them.

    @cached_property
    def calling(self) -> ssl.SSLContext:
        return self._context(ssl.PROTOCOL_TLS_CLIENT)

    @cached_property
    def answering(self) -> ssl.SSLContext:
        return self._context(ssl.PROTOCOL_TLS_SERVER)

    def for_clients(self) -> ssl.SSLContext:
        """Return the TLS context of the API under the fleet's certificate."""
        try:
            context = context_for_clients(*self._files)
            context.load_verify_locations(
                self.folder / AUTHORITY
            )  # OpenSSL then sends it after the certificate.
        except OSError as error:
            raise self._unusable(error) from None
        return context

    async def call(self, service: str, peer: str, address: Address) -> Streams:
        """Open a mutual TLS connection to a node. Raises OSError unless the node that answers is `peer`."""
        try:
            reader, writer = await asyncio.open_connection(
                *address, ssl=self.calling, ssl_handshake_timeout=STUCK_WALL_S, limit=_STREAM_BYTES
            )
        except ssl.SSLCertVerificationError as error:
            self.reject(service, address[0], f"answered for {peer}: {error.verify_message}")
            raise
        if (name := peer_name(tls := writer.get_extra_info("ssl_object"))) is None:
            writer.transport.abort()
            raise ConnectionResetError(f"{peer} has hung up")
        if objection := _protocol_objection(name, tls) if name == peer else f"{name} answered for {peer}":
            writer.transport.abort()
            self.reject(service, address[0], objection)
            raise ConnectionRefusedError(objection)
        return reader, writer

    async def answer(
        self, service: str, listener: socket.socket, welcome: Container[str], handle: Handler
    ) -> None:
        """Pass each connection from a node in `welcome` to `handle`, and reject all others, until cancelled."""
        handshakes = ConnectionLimit(within_files(MAX_HANDSHAKES, 1 / 16))
        await accept_for_ever(
            listener, handshakes, partial(self._admit, service, welcome, handle, handshakes), is_tls=True
        )

    async def _admit(
        self,
        service: str,
        welcome: Container[str],
        handle: Handler,
        handshakes: ConnectionLimit,
        line: socket.socket,
        caller: str,
    ) -> None:
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(_STREAM_BYTES)
        protocol = asyncio.StreamReaderProtocol(reader)
        try:
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            transport, _ = await loop.connect_accepted_socket(
                lambda: protocol,
                line,
                ssl=self.answering,
                ssl_handshake_timeout=STUCK_WALL_S,
            )
        except OSError as error:
            line.close()
            if isinstance(error, ssl.SSLError) and not isinstance(error, _HANG_UPS):
                self.reject(service, caller, f"TLS: {error}")
            return
        handshakes.discard(line)
        try:
            if (name := peer_name(tls := transport.get_extra_info("ssl_object"))) is None:
                return
            objection = _protocol_objection(name, tls) if name in welcome else f"{name} has no business here"
            if objection:
                self.reject(service, caller, objection)
            else:
                await handle(name, reader, asyncio.StreamWriter(transport, protocol, reader, loop))
        finally:
            transport.abort()

    def _context(self, side: ssl._SSLMethod) -> ssl.SSLContext:
        try:
            context = _context_with(side, *self._files)
            context.load_verify_locations(self.folder / AUTHORITY)
        except OSError as error:
            raise self._unusable(error) from None
        context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
        context.set_alpn_protocols([_ALPN])
        return context

    def _unusable(self, error: Exception) -> InputError:
        return InputError(
            f"{self.folder}: needs {AUTHORITY}, {self._name}.pem and {self._name}.key as issued ({error})"
        )


def context_for_clients(chain: Path, key: Path) -> ssl.SSLContext:
    """Return a TLS context for the API, whose clients have tokens in place of certificates."""
    context = _context_with(ssl.PROTOCOL_TLS_SERVER, chain, key)
    context.set_alpn_protocols(["http/1.1"])
    return context


def _context_with(side: ssl._SSLMethod, chain: Path, key: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.options &= ~ssl.OP_ENABLE_MIDDLEBOX_COMPAT
    if side == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0
    context.load_cert_chain(chain, key, password="")  # Without one, OpenSSL would ask at the terminal.
    return context


def _protocol_objection(name: str, tls: ssl.SSLObject | None) -> str | None:
    return f"{name}: {OTHER_PROTOCOL}" if tls and tls.selected_alpn_protocol() != _ALPN else None


def peer_name(tls: ssl.SSLObject | None) -> str | None:
    """Return the node name in the peer's verified certificate, or None if the connection has ended already."""
    if tls is None or (certificate := tls.getpeercert(binary_form=True)) is None:
        return None
    return unquote((certified_node_id(certificate) or "").removeprefix("dtn://").removesuffix("/"))
