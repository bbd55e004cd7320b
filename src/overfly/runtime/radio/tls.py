"""TLS within a TCPCL session (RFC 9174, section 4.4), without I/O. It begins after the contact headers."""

import ssl

from overfly.dtn.wire.errors import Untrusted
from overfly.security.identity import Identity, peer_name

_RECORD_BYTES = 1 << 14


class Tls:
    def __init__(self, identity: Identity, *, active: bool) -> None:
        self.peer: str | None = None
        """The name in the peer's certificate, once the handshake is over."""
        self._in, self._out = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = identity.calling if active else identity.answering
        self._tls = context.wrap_bio(self._in, self._out, server_side=not active)

    def unwrap(self, data: bytes) -> bytes:
        """Take in `data` from the socket, and return the plaintext that can be decrypted so far.

        Raises `Untrusted` for a bad certificate, or for a TLS record that was altered or replayed.
        """
        self._in.write(data)
        plain = []
        try:
            if self.peer is None:
                self._tls.do_handshake()
                self.peer = peer_name(self._tls)
            while self._in.pending and (record := self._tls.read(_RECORD_BYTES)):
                plain.append(record)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise Untrusted(f"TLS: {error.reason}") from None
        return b"".join(plain)

    def wrap(self, plain: bytes) -> bytes:
        """Encrypt `plain`, and return the bytes to write to the socket, including any handshake messages.

        `plain` is discarded if the handshake is unfinished or TLS has failed.
        """
        if plain and self.peer is not None:
            try:
                self._tls.write(plain)
            except ssl.SSLError:
                return b""
        return self._out.read()
