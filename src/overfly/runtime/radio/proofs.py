"""Authenticates the two ends of a contact to each other without TLS, when the whole fleet is on loopback.

A TLS handshake for each contact would cost a large fleet two CPU cores at a high clock speed (`journal/security.md`).
On loopback no outsider can read or change a connection, so it is enough that each end's SESS_INIT carries a MAC under
a key that only the fleet's processes have. That is keyed BLAKE2 (RFC 7693), whose code the disk keeps in the caches.

An outsider can still listen on the port of a node that is down, and collect the proofs of those who call it. To stop
a replay, a proof has the time of its call on the machine's monotonic clock, and a radio accepts none from before it
began to listen. The answer is a MAC of the call's proof, so it is of no use for another call.
"""

import hashlib
import hmac
import struct
import time

from overfly.dtn.wire.errors import Untrusted

_STAMP = struct.Struct("!Q")
_TAG_BYTES = 16


class Proofs:
    """Makes and checks the proofs with which a node and its peers authenticate each other in a contact.

    Create it once the radio is listening, since it rejects proofs made before then. Nodes are named by their DTN node
    IDs.
    """

    def __init__(self, key: bytes, node_id: str) -> None:
        self._key, self._node_id = key, node_id
        self._listening_ns = time.monotonic_ns()
        self._last_call_ns: dict[str, int] = {}

    def call(self, peer: str) -> bytes:
        """Return the proof, a timestamp and its MAC, that this node sends when it connects to `peer`."""
        stamp = _STAMP.pack(time.monotonic_ns())
        return stamp + self._tag("call", self._node_id, peer, stamp)

    def answer(self, peer: str, call: bytes) -> bytes:
        """Verify the proof `call` that `peer` sent on connecting, and return the proof to send back.

        Raises `Untrusted` if `call` is forged or replayed.
        """
        stamp, tag = call[: _STAMP.size], call[_STAMP.size :]
        if not hmac.compare_digest(tag, self._tag("call", peer, self._node_id, stamp)):
            raise Untrusted(f"SESS_INIT: {peer[:80]!r} calls without a valid proof")
        (called_ns,) = _STAMP.unpack(stamp)
        if called_ns <= self._last_call_ns.get(peer, self._listening_ns):
            raise Untrusted(f"SESS_INIT: {peer!r} calls with an old proof")
        self._last_call_ns[peer] = called_ns
        return self._tag("answer", self._node_id, peer, call)

    def check_answer(self, peer: str, call: bytes, answer: bytes) -> None:
        """Raise `Untrusted` unless `answer` is the proof that `peer` made in reply to this node's proof `call`."""
        if not hmac.compare_digest(answer, self._tag("answer", peer, self._node_id, call)):
            raise Untrusted(f"SESS_INIT: {peer[:80]!r} answers without a valid proof")

    def _tag(self, role: str, sender: str, receiver: str, content: bytes) -> bytes:
        message = f"{role} {sender} {receiver} ".encode() + content
        return hashlib.blake2b(message, key=self._key, digest_size=_TAG_BYTES).digest()
