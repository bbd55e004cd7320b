"""The messages of TCPCLv4 (RFC 9174, sections 4 to 6), to and from bytes.

A length is checked against its limit as soon as it can be read, so a peer cannot make us wait for, or buffer,
more than one segment.
"""

import struct
from enum import IntEnum

from msgspec import Struct

from overfly.dtn.wire.errors import WireError

MAGIC, VERSION = b"dtn!", 4
CONTACT_HEADER = struct.Struct("!4sBB")
CAN_TLS = 0x01
END, START = 0x01, 0x02
REPLY = 0x01
SEGMENT_MRU = 1 << 20

_MAX_EXTENSION_BYTES = 4096
_CRITICAL = 0x01
_TRANSFER_LENGTH = 0x0001
_PROOF = 0x8001
"""A session extension from the range for private use."""


class Type(IntEnum):
    XFER_SEGMENT = 1
    XFER_ACK = 2
    XFER_REFUSE = 3
    KEEPALIVE = 4
    SESS_TERM = 5
    MSG_REJECT = 6
    SESS_INIT = 7


class Reason(IntEnum):
    """The reason codes of a SESS_TERM message, which ends a session."""

    UNKNOWN = 0
    VERSION_MISMATCH = 2
    BUSY = 3
    CONTACT_FAILURE = 4


class Init(Struct, gc=False):
    segment_mru: int
    transfer_mru: int
    node_id: str
    proof: bytes = b""
    """The proof that the sender has a right to its node id, in a session without TLS."""

    def pack(self) -> bytes:
        """Encode the message with keepalives off, since missing acknowledgements already show a dead peer."""
        name = self.node_id.encode()
        head = _INIT.pack(Type.SESS_INIT, 0, self.segment_mru, self.transfer_mru, len(name))
        items = _ITEM.pack(0, _PROOF, len(self.proof)) + self.proof if self.proof else b""
        return head + name + _U32.pack(len(items)) + items


class Segment(Struct, gc=False):
    flags: int
    transfer: int
    data: bytes | memoryview

    def pack(self) -> bytes:
        head = _SEGMENT.pack(Type.XFER_SEGMENT, self.flags, self.transfer)
        extensions = _U32.pack(0) if self.flags & START else b""
        return b"".join((head, extensions, _U64.pack(len(self.data)), self.data))


class SegmentHead(Struct, gc=False):
    """A segment as it is read. Its data follows, and is taken as it comes."""

    flags: int
    transfer: int
    length: int


class Ack(Struct, gc=False):
    flags: int
    transfer: int
    length: int

    def pack(self) -> bytes:
        return _ACK.pack(Type.XFER_ACK, self.flags, self.transfer, self.length)


class Refuse(Struct, gc=False):
    reason: int
    transfer: int


class Keepalive(Struct, gc=False):
    pass


class Term(Struct, gc=False):
    flags: int
    reason: int

    def pack(self) -> bytes:
        return _PAIR.pack(Type.SESS_TERM, self.flags, self.reason)


class Reject(Struct, gc=False):
    reason: int
    rejected_type: int

    def pack(self) -> bytes:
        return _PAIR.pack(Type.MSG_REJECT, self.reason, self.rejected_type)


Message = Init | SegmentHead | Ack | Refuse | Keepalive | Term | Reject

_INIT = struct.Struct("!BHQQH")
_WHOLE = struct.Struct("!HQIQ")
_WHOLE_START = Type.XFER_SEGMENT << 8 | START | END
"""The head of a segment that is a whole transfer and has no extension items, and the first two bytes of it."""
_SEGMENT = struct.Struct("!BBQ")
_ACK = struct.Struct("!BBQQ")
_PAIR = struct.Struct("!BBB")
_ITEM = struct.Struct("!BHH")
_U32 = struct.Struct("!I")
_U64 = struct.Struct("!Q")
_FIXED: dict[int, tuple[struct.Struct, type[Message]]] = {
    Type.XFER_ACK: (_ACK, Ack),
    Type.XFER_REFUSE: (_SEGMENT, Refuse),
    Type.KEEPALIVE: (struct.Struct("!B"), Keepalive),
    Type.SESS_TERM: (_PAIR, Term),
    Type.MSG_REJECT: (_PAIR, Reject),
}


def pack_whole(transfer: int, bundle: bytes) -> bytes:
    """Return the one segment of a short transfer."""
    return _WHOLE.pack(_WHOLE_START, transfer, 0, len(bundle)) + bundle


def first_whole(buffer: memoryview) -> tuple[int, bytes, int] | None:
    """If `buffer` starts with all that `pack_whole` wrote, return the transfer, its bundle and the segment's size."""
    if len(buffer) < _WHOLE.size:
        return None
    start, transfer, items, length = _WHOLE.unpack_from(buffer)
    if start != _WHOLE_START or items or length > SEGMENT_MRU or (end := _WHOLE.size + length) > len(buffer):
        return None
    return transfer, bytes(buffer[_WHOLE.size : end]), end


def first_message(buffer: memoryview) -> tuple[Message, int] | None:
    """Return the first message in `buffer` and its size, or None if it has not fully arrived.

    The caller must have checked that the first byte is a known message type.
    """
    message: Message
    try:
        if buffer[0] == Type.XFER_SEGMENT:
            message, size = _segment(buffer)
        elif buffer[0] == Type.SESS_INIT:
            message, size = _init(buffer)
        else:
            layout, kind = _FIXED[buffer[0]]
            message, size = kind(*layout.unpack_from(buffer)[1:]), layout.size
    except (struct.error, EOFError):
        return None
    return message, size


def _segment(buffer: memoryview) -> tuple[SegmentHead, int]:
    _, flags, transfer = _SEGMENT.unpack_from(buffer)
    offset = _SEGMENT.size
    if flags & START:
        _, offset = _extension(buffer, offset, "XFER_SEGMENT", known=_TRANSFER_LENGTH)
    (length,) = _U64.unpack_from(buffer, offset)
    if length > SEGMENT_MRU:
        raise WireError(f"XFER_SEGMENT: {length} bytes, but a segment may have {SEGMENT_MRU}")
    return SegmentHead(flags, transfer, length), offset + _U64.size


def _init(buffer: memoryview) -> tuple[Init, int]:
    _, _, segment_mru, transfer_mru, length = _INIT.unpack_from(buffer)
    node_id = _slice(buffer, _INIT.size, length).decode(errors="replace")
    proof, size = _extension(buffer, _INIT.size + length, "SESS_INIT", known=_PROOF)
    return Init(segment_mru, transfer_mru, node_id, proof), size


def _extension(buffer: memoryview, offset: int, place: str, known: int) -> tuple[bytes, int]:
    """Parse the extension items at `offset`, and return the value of item type `known` and the offset after them.

    The value is empty if there is no such item. An unknown item that is marked critical raises `WireError`.
    """
    (length,) = _U32.unpack_from(buffer, offset)
    if length > _MAX_EXTENSION_BYTES:
        raise WireError(f"{place}: {length} bytes of extension items")
    offset += _U32.size
    items, position, value = _slice(buffer, offset, length), 0, b""
    while position + _ITEM.size <= length:
        flags, kind, size = _ITEM.unpack_from(items, position)
        if kind == known:
            value = items[position + _ITEM.size : position + _ITEM.size + size]
        elif flags & _CRITICAL:
            raise WireError(f"{place}: critical extension {kind} is unknown")
        position += _ITEM.size + size
    if position != length:
        raise WireError(f"{place}: an extension item is cut short")
    return value, offset + len(items)


def _slice(buffer: memoryview, offset: int, length: int) -> bytes:
    if len(buffer) < offset + length:
        raise EOFError
    return bytes(buffer[offset : offset + length])
