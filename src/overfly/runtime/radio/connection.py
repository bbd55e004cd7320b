"""A TCPCL session (RFC 9174) on a socket. It knows nothing of contacts: its owner says when bytes may be sent.

The owner sees the peer's SESS_INIT only if the peer has proved the name in it: by its certificate in TLS, or on
loopback by a MAC in the SESS_INIT itself.

Nothing waits for an acknowledgement but a timeout, so on loopback a few of them do not wake the process. They stay in
the socket until a bundle follows, or until the owner needs to know and calls `catch_up`.
"""

import asyncio
import errno
import os
import socket
import struct
from contextlib import closing, suppress
from typing import Protocol, cast

from overfly.dtn.wire.bundles import node_id
from overfly.dtn.wire.errors import Untrusted, WireError
from overfly.dtn.wire.messages import Reason
from overfly.dtn.wire.tcpcl import Acknowledged, Ended, Event, Greeted, Received, Session, State
from overfly.runtime.radio.proofs import Proofs
from overfly.runtime.radio.tls import Tls
from overfly.security.identity import Identity

_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_WAKING_BYTES = 55
"""So many unread bytes wake the process. That is more than three acknowledgements have, and less than any bundle."""
UNKNOWN_CALLER = "?"
"""It stands for the address of a peer that reset the connection before that could be read."""


def refuses_at_once(address: tuple[str, int]) -> bool:
    """Return whether nothing listens at an address on loopback. That costs a fraction of a call that is refused."""
    with (
        suppress(OSError),
        closing(socket.SocketType(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)) as probe,
    ):
        error = probe.connect_ex(address)
        return errno.ECONNREFUSED in (error, probe.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
    return False


class Owner(Protocol):
    def may_write(self) -> bool: ...

    def on_event(self, connection: "Connection", event: Greeted | Received | Acknowledged) -> None: ...

    def on_room(self) -> None:
        """Resume sending, since the socket's buffer is no longer full."""

    def on_lost(self, connection: "Connection", error: WireError | None) -> None:
        """Handle a session that the peer or the network ended. This is never called after `cut` or `hang_up`."""


class Connection(asyncio.Protocol):
    """Runs one session on a TCP transport. Both asyncio and uvloop turn Nagle's algorithm off for it."""

    def __init__(self, name: str, transfer_mru: int, owner: Owner, trust: Identity | Proofs, to: str | None):
        """Prepare a session. `to` is the node that this end connects to, or None for an incoming connection."""
        self.caller = UNKNOWN_CALLER
        self._trust = trust
        self._tls: Tls | None = None
        self.session = Session(node_id(name), transfer_mru, active=bool(to), tls=isinstance(trust, Identity))
        self._call = trust.call(node_id(to)) if to and isinstance(trust, Proofs) else b""
        if self._call:
            self.session.prove(self._call)
        self.owner = owner
        self.full = False
        self.sent_bytes = 0
        self._transport: asyncio.Transport | None = None
        self._over = self._is_reading = False
        self._waking_bytes = 1

    def send_bundle(self, bundle: bytes) -> int:
        """Queue a bundle for the next `flush`, and return its transfer id."""
        if self._tls is None and self.session.is_between_bundles:
            self._wake_for(_WAKING_BYTES)
        return self.session.send_bundle(bundle)

    def catch_up(self) -> None:
        """Read the acknowledgements that have come without waking the process."""
        if (
            self._transport is None
            or self._transport.is_closing()
            or self._waking_bytes == 1
            or self._is_reading
        ):
            return
        try:
            data = os.read(self._descriptor, _WAKING_BYTES - 1)
        except BlockingIOError:
            return
        except OSError:
            self._end(None)
        else:
            self.data_received(data)

    def flush(self) -> None:
        while self._transport is not None and not self.full:
            if not ((self.session.has_data_to_send or self._tls) and self.owner.may_write()):
                return
            data = self.session.data_to_send()
            if self._tls is not None and not (data := self._tls.wrap(data)):
                return
            self.sent_bytes += len(data)
            self._transport.write(data)

    def hang_up(self, reason: Reason) -> None:
        """End the session, with a SESS_TERM if one can get through."""
        self.session.terminate(reason)
        self.flush()
        if self._transport is not None and not self.full:
            self._transport.close()
            self._transport = None
        self.cut()

    def cut(self) -> None:
        """Reset the connection, which sends nothing that is still queued and leaves no port in TIME_WAIT."""
        transport, self._transport, self._over = self._transport, None, True
        if transport is not None and not transport.is_closing():
            with suppress(OSError):
                self._set_option(socket.SO_LINGER, _RESET_ON_CLOSE)
            transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._descriptor: int = transport.get_extra_info("socket").fileno()
        self.caller = (transport.get_extra_info("peername") or (UNKNOWN_CALLER,))[0]
        if self._over:
            self.cut()
        self.flush()

    def data_received(self, data: bytes) -> None:
        self._is_reading = True
        self._read(data)
        self._is_reading = False
        if not self.session.is_between_bundles:  # What is still to come may be a single byte.
            self._wake_for(1)

    def _wake_for(self, unread_bytes: int) -> None:
        if unread_bytes != self._waking_bytes and self._transport and not self._transport.is_closing():
            self._waking_bytes = unread_bytes
            self._set_option(socket.SO_RCVLOWAT, unread_bytes)

    def _set_option(self, option: int, value: int | bytes) -> None:
        """The transport's own socket would do the same through a `socket.socket`, which is written in Python."""
        borrowed = socket.SocketType(socket.AF_INET, socket.SOCK_STREAM, 0, self._descriptor)
        try:
            borrowed.setsockopt(socket.SOL_SOCKET, option, value)
        finally:
            borrowed.detach()

    def _read(self, data: bytes) -> None:
        while not self._over:
            try:
                event, data = self._next_event(data), b""
            except WireError as error:
                self._end(error)
                return
            if event is None:
                self.flush()
                return
            if isinstance(event, Ended):
                self._end(None)
            else:
                self.owner.on_event(self, event)

    def _next_event(self, data: bytes) -> Event | None:
        if isinstance(self._trust, Identity):
            return self._next_in_tls(self._trust, data)
        self.session.receive_data(data)
        if isinstance(event := self.session.next_event(), Greeted):
            if self.session.active:
                self._trust.check_answer(event.node_id, self._call, event.proof)
            else:
                self.session.prove(self._trust.answer(event.node_id, event.proof))
        return event

    def _next_in_tls(self, identity: Identity, data: bytes) -> Event | None:
        session = self.session
        if self._tls is None:
            session.receive_data(data)
            event = session.next_event()
            if session.state is not State.SECURING:
                return event
            self.flush()  # The contact header goes in the clear.
            self._tls, data = Tls(identity, active=session.active), session.take_unread()
        plain = self._tls.unwrap(data)
        if self._tls.peer is None:
            return None
        if session.state is State.SECURING:
            session.secured()
        session.receive_data(plain)
        event = session.next_event()
        if isinstance(event, Greeted) and event.node_id != node_id(self._tls.peer):
            raise Untrusted(f"SESS_INIT: {self._tls.peer} calls itself {event.node_id[:80]!r}")
        return event

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        if not self._over:
            self._end(None)

    def pause_writing(self) -> None:
        self.full = True

    def resume_writing(self) -> None:
        self.full = False
        self.flush()
        self.owner.on_room()

    def _end(self, error: WireError | None) -> None:
        self.hang_up(Reason.UNKNOWN)
        self.owner.on_lost(self, error)
