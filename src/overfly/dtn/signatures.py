"""Signs control bundles, so that the relays and stations between a satellite and ground control need not be trusted.

A signature is an HMAC-SHA256 (RFC 2104) of the body, the satellite's name, the direction and the time. It covers
the protocol too, so no release obeys one that it cannot follow. Each satellite has its own key, which the control
sites derive from theirs. A receiver remembers each signature until it expires, and so accepts a control bundle only
once. A satellite has it on its disk before it obeys, and a leader hands down what it has read
(`sequencer/telemetry/read_telemetry.py`). Either may be incomplete, so neither accepts a bundle from before it began.
Two kinds are still taken. One is the telemetry that stations send again to a new leader. The other is word of the
fleet's versions, which orders nothing, and may be the last that can reach a satellite before a large move.

A sender that is not sure that a bundle has crossed sends it again, so genuine bundles do arrive twice. A replay
looks the same, and has no more effect. Neither is logged as a rejection: both are counted in an event of their own.

A simulation has keys only if it is given a `ground_key`, as the swarm's are. Otherwise its bodies travel unsigned.
"""

import hmac
import math
import zlib
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from typing import Annotated, TypeVar

from msgspec import Meta

from overfly.dtn.accepted import AcceptedBundles
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.events.fleet import DuplicateControlBundles
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.messaging.messages import (
    Command,
    NewVersions,
    Telecommand,
    Telemetry,
    decode_telecommand,
    decode_telemetry,
    encode,
    glimpse_command,
)
from overfly.model.ports import Host, KeyHolder

LIFETIME_S = 6 * 3600
"""How long a control bundle stays valid after it was sent. Its sender repeats the message long before that."""

DUPLICATES_EVERY_S = 600
"""The least time between two log events that count duplicates, so that a relay cannot fill the disk with them."""

_TAG_BYTES = 16
_Message = TypeVar("_Message", Telecommand, Telemetry)


def satellite_key(ground_key: bytes, satellite: str) -> bytes:
    """Derive one satellite's signing key from the control sites' key."""
    return hmac.digest(ground_key, satellite.encode(), "sha256")


class Signed(Extensible, frozen=True, array_like=True):
    satellite: str
    from_ground: bool
    sent_s: float
    serial: int
    marks: bytes
    """As in `Witnessing.sealed`."""
    body: bytes
    protocol: Annotated[int, Meta(ge=1, le=1000)] = 1


class Signature(Extensible, frozen=True, array_like=True):
    """What a genuine signature says of its bundle."""

    satellite: str
    tag: str
    sent_s: float
    marks: bytes


def satellite_in(data: bytes) -> str | None:
    """Return the satellite whose telemetry a control bundle's body claims to be, signed or not."""
    with suppress(*UNDECODABLE):
        return codec.decode_bare(data[_TAG_BYTES:], Signed).satellite
    with suppress(*UNDECODABLE):
        return decode_telemetry(data).node
    return None


def command_in(data: bytes) -> Command | None:
    """Return the command that a control bundle's body claims to hold, signed or not. It is fit only for the log."""
    with suppress(*UNDECODABLE, zlib.error):
        return glimpse_command(codec.decode_bare(data[_TAG_BYTES:], Signed).body)
    with suppress(*UNDECODABLE, zlib.error):
        return glimpse_command(data)
    return None


class _Rejected(Exception):
    pass


UNREADABLE = (_Rejected, *UNDECODABLE)


class Signatory:
    """Signs and verifies. It has no memory of bundles, no disk and no log, so a shard can be one."""

    def __init__(self, holder: KeyHolder, marks: Callable[[], bytes], *, on_ground: bool) -> None:
        self._holder, self._marks, self._on_ground, self._serial = holder, marks, on_ground, count()

    def sign(self, satellite: str, message: Telecommand | Telemetry) -> bytes:
        """Return the signed body of a control bundle to or from that satellite."""
        if (key := self._holder.signing_key) is None:
            return encode(message)
        now_s, marks = self._holder.now(), self._marks()
        signed = Signed(
            satellite, self._on_ground, now_s, next(self._serial), marks, encode(message), codec.PROTOCOL
        )
        content = codec.encode_bare(signed)
        return self._tag(key, signed, content) + content

    def verify_telemetry(self, data: bytes) -> tuple[Telemetry, Signature | None]:
        """Verify and decode telemetry, or raise one of `UNREADABLE`. It counts only if a `Signer` then `accepts` it."""
        return self._verify(data, decode_telemetry)

    def _verify(self, data: bytes, decode: Callable[[bytes], _Message]) -> tuple[_Message, Signature | None]:
        if (key := self._holder.signing_key) is None:
            return decode(data), None
        tag, content = data[:_TAG_BYTES], data[_TAG_BYTES:]
        signed = codec.decode_bare(content, Signed)
        genuine = hmac.compare_digest(tag, self._tag(key, signed, content))
        if not genuine or signed.from_ground == self._on_ground:
            raise _Rejected("the signature is invalid")
        if signed.protocol != codec.PROTOCOL:
            sender = "ground control" if signed.from_ground else signed.satellite
            raise _Rejected(f"{sender}: {codec.OTHER_PROTOCOL}")
        if isinstance(message := decode(signed.body), Telemetry) and message.node != signed.satellite:
            raise _Rejected(f"{signed.satellite} writes in another's name")
        return message, Signature(signed.satellite, tag.hex(), signed.sent_s, signed.marks)

    def _tag(self, key: bytes, signed: Signed, content: bytes) -> bytes:
        """Nodes of protocol 1 do not read `protocol`. Each later one adds a byte, so that its tags fail there."""
        own_key = satellite_key(key, signed.satellite) if self._on_ground else key
        return hmac.digest(own_key, bytes(signed.protocol - 1) + content, "sha256")[:_TAG_BYTES]


class Signer(Signatory):
    """Signs control bundles, and opens those that come."""

    def __init__(
        self, host: Host, *, on_ground: bool, is_unread: Callable[[Telemetry], bool] = lambda _: False
    ) -> None:
        """`is_unread` vouches for telemetry from before this reader began."""
        super().__init__(host, lambda: host.witness.sealed, on_ground=on_ground)
        self._host, self._is_unread = host, is_unread
        disk = None if on_ground or host.signing_key is None else host.disk
        self._accepted = AcceptedBundles(disk, host.now())
        self._duplicates = 0
        self._counted_s = -math.inf
        self.sent_s = -math.inf
        """When the last bundle that was accepted was sent, by its sender's clock. If it is unsigned, when it came."""

    def open_telecommand(self, data: bytes) -> Telecommand | None:
        """Verify and decode a telecommand. Return None if it is rejected, a duplicate or of an unknown kind."""
        return self._read(data, decode_telecommand)

    def open_telemetry(self, data: bytes) -> Telemetry | None:
        """Verify and decode telemetry. Return None if it is rejected, a duplicate or of an unknown kind."""
        return self._read(data, decode_telemetry)

    def _read(self, data: bytes, decode: Callable[[bytes], _Message]) -> _Message | None:
        try:
            message, signature = self._verify(data, decode)
        except codec.UnknownKind:
            return None
        except UNREADABLE as error:
            self._host.reject("control_bundle", "a relay", str(error))
            return None
        return message if self.accepts(message, signature) else None

    def accepts(self, message: Telecommand | Telemetry, signature: Signature | None) -> bool:
        """Note a bundle that has been verified. Return False if it is too old, or may have been accepted before."""
        now_s = self._host.now()
        if signature is None:
            self.sent_s = now_s
            return self._host.signing_key is None
        if not abs(now_s - (sent_s := signature.sent_s)) <= LIFETIME_S:
            self._host.reject("control_bundle", "a relay", "it is too old")
            return False
        if is_new := signature.tag not in self._accepted:
            # Either clock may be ahead, and be put right later. So a bundle is forgotten only once it is old by both.
            self._accepted.add(signature.tag, sent_s, min(now_s, sent_s) - LIFETIME_S)
        if not is_new or (self._accepted.may_lack(sent_s, now_s) and not self._may_predate(message)):
            self.count_duplicate()
            return False
        self._host.witness.hear(signature.satellite, signature.marks)
        self.sent_s = sent_s
        return True

    def _may_predate(self, message: Telecommand | Telemetry) -> bool:
        return (
            self._is_unread(message) if isinstance(message, Telemetry) else isinstance(message, NewVersions)
        )

    def count_duplicate(self) -> None:
        self._duplicates += 1
        if self._host.now() >= self._counted_s + DUPLICATES_EVERY_S:
            self._host.log(DuplicateControlBundles(count=self._duplicates))
            self._duplicates, self._counted_s = 0, self._host.now()
