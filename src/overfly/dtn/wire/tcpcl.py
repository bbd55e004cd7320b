"""One TCPCLv4 session (RFC 9174), without I/O: bytes in, events and bytes out.

    receive_data(bytes), then next_event() until it gives None; write data_to_send() until it gives b"".

    HEADERS --contact header--> GREETING --SESS_INIT--> OPEN        at the active end, which speaks first
                                GREETING --SESS_INIT--> ASKED --admit()--> OPEN      at the passive end
    any state --SESS_TERM either way, or a WireError--> CLOSED

- Bundles are sent one after another, without waiting for acknowledgements. This end's acknowledgements go out between
  the segments of its own bundles.
- Anything malformed or out of turn raises WireError, once. `data_to_send` then has the SESS_TERM.
- With `tls`, SECURING comes between HEADERS and GREETING. The caller then runs TLS, beginning with what
  `take_unread` gives, and calls `secured`. A peer that does not offer TLS is turned away.
- Without `tls`, each SESS_INIT may carry a proof of its sender's identity. The session passes proofs to the caller,
  and does not verify them. Only Overfly's nodes take proofs, so there is nothing to negotiate, and the active end sends
  such a SESS_INIT along with its contact header. That saves each end a wake-up.
"""

import io
from collections import deque
from enum import IntEnum, auto

from msgspec import Struct

from overfly.dtn.wire import messages
from overfly.dtn.wire.errors import Untrusted, WireError
from overfly.dtn.wire.messages import (
    END,
    START,
    Ack,
    Init,
    Reason,
    Refuse,
    Reject,
    Segment,
    SegmentHead,
    Term,
    Type,
)

_SEGMENT_BYTES = 1 << 20
_NOTHING = memoryview(b"")
_MIN_SEGMENT_MRU = 64
_MAX_UNSENT = 200_000
"""How many acknowledgements may wait for a peer that sends and does not read."""
_TYPE_UNKNOWN, _UNEXPECTED = 1, 3
"""Reasons in MSG_REJECT."""


class State(IntEnum):
    HEADERS = auto()
    SECURING = auto()
    GREETING = auto()
    ASKED = auto()
    OPEN = auto()
    CLOSED = auto()


_KNOWN = frozenset(Type)
_EXPECTED = {
    State.GREETING: frozenset({Type.SESS_INIT, Type.SESS_TERM}),
    State.OPEN: _KNOWN - {Type.SESS_INIT},
}


class Greeted(Struct, frozen=True, gc=False):
    """The event that the peer's SESS_INIT has arrived. The passive end must then call `admit` or `terminate`."""

    node_id: str
    proof: bytes = b""


class Received(Struct, frozen=True, gc=False):
    bundle: bytes


class Acknowledged(Struct, frozen=True, gc=False):
    transfer: int
    whole: bool


class Ended(Struct, frozen=True, gc=False):
    reason: int


Event = Greeted | Received | Acknowledged | Ended


class Session:
    def __init__(self, node_id: str, transfer_mru: int, *, active: bool, tls: bool = False) -> None:
        self.state = State.HEADERS
        self.active, self._tls = active, tls
        self._header = messages.CONTACT_HEADER.pack(messages.MAGIC, messages.VERSION, messages.CAN_TLS * tls)
        self._ours = Init(messages.SEGMENT_MRU, transfer_mru, node_id)
        self._theirs = Init(0, 0, "")
        self._inbox = _NOTHING
        """What has come and is not read yet. Between calls that is at most the head of one message."""
        self._outbox: list[bytes] = [self._header] if active else []
        self._next_transfer = 0
        self._leaving: deque[tuple[int, bytes]] = deque()
        self._left_bytes = 0
        self._unacknowledged: dict[int, int] = {}
        self._arriving: int | None = None
        self._arrived = io.BytesIO()
        self._segment: SegmentHead | None = None
        """The segment whose data is coming, with the length that is still to come."""

    @property
    def is_between_bundles(self) -> bool:
        """Whether no message or bundle has arrived in part."""
        return not self._inbox and self._arriving is None

    @property
    def has_data_to_send(self) -> bool:
        return bool(self._outbox or self._leaving)

    def receive_data(self, data: bytes) -> None:
        if data and self.state is not State.CLOSED:
            self._inbox = memoryview(b"".join((self._inbox, data)) if self._inbox else data)

    def next_event(self) -> Event | None:
        if not self._inbox:
            return None
        if self._arriving is None and self.state is State.OPEN and (received := self._on_whole()):
            return received
        try:
            if self.state is State.HEADERS:
                self._on_header()
            while self._inbox and self.state in _EXPECTED:
                event: Event | None
                if self._segment is not None:
                    event = self._on_data(self._segment)
                elif (kind := self._inbox[0]) not in _EXPECTED[self.state]:
                    self._outbox.append(Reject(_UNEXPECTED if kind in _KNOWN else _TYPE_UNKNOWN, kind).pack())
                    raise WireError(f"TCPCL: message type {kind} while {self.state.name}")
                elif (first := messages.first_message(self._inbox)) is None:
                    break
                else:
                    self._inbox = self._inbox[first[1] :] or _NOTHING
                    event = self._on_message(first[0])
                if event is not None:
                    return event
        except WireError:
            self.terminate(Reason.CONTACT_FAILURE)
            raise
        return None

    def take_unread(self) -> bytes:
        assert self.state is State.SECURING
        unread, self._inbox = bytes(self._inbox), _NOTHING
        return unread

    def secured(self) -> None:
        assert self.state is State.SECURING
        self._greet()

    def prove(self, proof: bytes) -> None:
        """Attach a proof of identity to this end's SESS_INIT. Call this before anything is sent at the active end."""
        self._ours.proof = proof
        if self.active:
            self._outbox.append(self._ours.pack())

    def admit(self) -> None:
        assert self.state is State.ASKED
        self._outbox.append(self._ours.pack())
        self.state = State.OPEN

    def send_bundle(self, bundle: bytes) -> int:
        """Queue a bundle, and return its transfer id."""
        assert self.state is State.OPEN
        if len(bundle) > self._theirs.transfer_mru:
            raise WireError(
                f"SESS_INIT: a transfer MRU of {self._theirs.transfer_mru} is below {len(bundle)}"
            )
        transfer, self._next_transfer = self._next_transfer, self._next_transfer + 1
        self._leaving.append((transfer, bundle))
        self._unacknowledged[transfer] = len(bundle)
        return transfer

    def terminate(self, reason: int, flags: int = 0) -> None:
        """Close the session and drop all unsent bundles.

        SESS_TERM is sent only if the header and TLS phases are over.
        """
        if self.state not in (State.HEADERS, State.SECURING, State.CLOSED):
            self._outbox.append(Term(flags, reason).pack())
        self.state = State.CLOSED
        self._leaving.clear()

    def data_to_send(self) -> bytes:
        """Return the bytes to write next: at most one segment, so that the caller can stop at a full socket."""
        if self._leaving and len(self._leaving[0][1]) <= min(_SEGMENT_BYTES, self._theirs.segment_mru):
            self._outbox.append(messages.pack_whole(*self._leaving.popleft()))
        elif self._leaving:
            transfer, bundle = self._leaving[0]
            start = self._left_bytes
            end = start + min(_SEGMENT_BYTES, self._theirs.segment_mru)
            flags = (START if start == 0 else 0) | (END if end >= len(bundle) else 0)
            self._outbox.append(Segment(flags, transfer, memoryview(bundle)[start:end]).pack())
            self._left_bytes = 0 if flags & END else end
            if flags & END:
                self._leaving.popleft()
        data = b"".join(self._outbox)
        self._outbox.clear()
        return data

    def _on_header(self) -> None:
        if not messages.MAGIC.startswith(self._inbox[: len(messages.MAGIC)]):
            raise WireError("contact header: not TCPCL")
        if len(self._inbox) < len(self._header):
            return
        _, version, flags = messages.CONTACT_HEADER.unpack_from(self._inbox)
        self._inbox = self._inbox[len(self._header) :]
        self.state = State.GREETING
        if not self.active:
            self._outbox.append(self._header)
        if version != messages.VERSION:
            self.terminate(Reason.VERSION_MISMATCH)
            raise WireError(f"contact header: version {version}, not {messages.VERSION}")
        if not self._tls:
            self._greet()
        elif flags & messages.CAN_TLS:
            self.state = State.SECURING
        else:
            raise Untrusted("contact header: no TLS is offered")

    def _greet(self) -> None:
        self.state = State.GREETING
        if self.active and not self._ours.proof:
            self._outbox.append(self._ours.pack())

    def _on_message(self, message: messages.Message) -> Event | None:
        match message:
            case Ack():
                return self._on_ack(message)
            case SegmentHead():
                return self._on_segment(message)
            case Init():
                if message.segment_mru < _MIN_SEGMENT_MRU:
                    raise WireError(f"SESS_INIT: a segment MRU of {message.segment_mru} is too small")
                self._theirs = message
                self.state = State.OPEN if self.active else State.ASKED
                return Greeted(message.node_id, message.proof)
            case Term():
                self.terminate(message.reason, messages.REPLY)
                return Ended(message.reason)
            case Refuse() | Reject():
                # Only custody may refuse a bundle. Ending the session returns every bundle in flight to the core.
                raise WireError(f"TCPCL: the peer answered {message}")
        return None

    def _on_whole(self) -> Received | None:
        """Take a bundle that has come all at once, in one segment, as nearly all do. Anything unusual is left."""
        if (whole := messages.first_whole(self._inbox)) is None:
            return None
        transfer, bundle, size = whole
        if len(bundle) > self._ours.transfer_mru or len(self._outbox) > _MAX_UNSENT:
            return None
        self._inbox = self._inbox[size:] or _NOTHING
        self._outbox.append(Ack(START | END, transfer, len(bundle)).pack())
        return Received(bundle)

    def _on_segment(self, segment: SegmentHead) -> Received | None:
        if self._arriving != (None if segment.flags & START else segment.transfer):
            raise WireError(f"XFER_SEGMENT: transfer {segment.transfer} is out of turn")
        if self._arrived.tell() + segment.length > self._ours.transfer_mru:
            raise WireError(f"XFER_SEGMENT: a transfer may have {self._ours.transfer_mru} bytes")
        if len(self._outbox) > _MAX_UNSENT:
            raise WireError("XFER_SEGMENT: the peer reads no acknowledgements")
        self._arriving, self._segment = segment.transfer, segment
        return self._on_data(segment)

    def _on_data(self, segment: SegmentHead) -> Received | None:
        """Take what has come of a segment's data. This is the only copy that the session makes of it."""
        data, self._inbox = self._inbox[: segment.length], self._inbox[segment.length :] or _NOTHING
        segment.length -= self._arrived.write(data)
        if segment.length:
            return None
        self._segment = None
        self._outbox.append(Ack(segment.flags, segment.transfer, self._arrived.tell()).pack())
        if not segment.flags & END:
            return None
        bundle, self._arriving, self._arrived = self._arrived.getvalue(), None, io.BytesIO()
        return Received(bundle)

    def _on_ack(self, ack: Ack) -> Acknowledged:
        length = self._unacknowledged.get(ack.transfer, -1)
        whole = bool(ack.flags & END)
        if ack.length > length or (whole and ack.length < length):
            raise WireError(f"XFER_ACK: {ack.length} bytes of transfer {ack.transfer} is not what was sent")
        if whole:
            del self._unacknowledged[ack.transfer]
        return Acknowledged(ack.transfer, whole)
