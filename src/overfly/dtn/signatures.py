"""Seals on control bundles, so that the relays and stations between a satellite and ground control need not be trusted.

A seal is an HMAC-SHA256 of the body, the satellite's name, the direction and the time. Each satellite has a
key of its own, which the control sites derive from theirs. A reader remembers each seal until it is too old, and so
opens a control bundle once. It forgets when it restarts: `docs/security.md` says why that does no harm.

A sender that is not sure that a bundle has crossed sends it again, so genuine bundles do come twice. A replay cannot
be told from that, and achieves as little. Neither is a rejection: they are counted, in an event of their own.

In a simulation there is no key, and bodies travel as they are.
"""

import heapq
import hmac
import math
from itertools import count

from msgspec import DecodeError, Struct, msgpack

from overfly.model.messages import Telecommand, Telemetry, decode_telecommand, decode_telemetry, encode
from overfly.model.ports import Host

LIFETIME_S = 6 * 3600
"""From the sending of a control bundle. On any route, its ends have long since asked again."""

DUPLICATES_EVERY_S = 600
"""A node logs them at most this often, so that a relay cannot fill its disk."""

_TAG_BYTES = 16


def satellite_key(ground_key: bytes, satellite: str) -> bytes:
    return hmac.digest(ground_key, satellite.encode(), "sha256")


class Signed(Struct, frozen=True, array_like=True):
    satellite: str
    from_ground: bool
    sent_s: float
    serial: int
    body: bytes


_decode = msgpack.Decoder(Signed).decode


class _Rejected(Exception):
    pass


class Signer:
    def __init__(self, host: Host, *, on_ground: bool) -> None:
        self._host, self._on_ground = host, on_ground
        self._serial = count()
        self._opened: set[bytes] = set()
        self._limits: list[tuple[float, bytes]] = []
        self._duplicates = 0
        self._counted_s = -math.inf

    def sign(self, satellite: str, message: Telecommand | Telemetry) -> bytes:
        """The body of a control bundle to or from that satellite."""
        if (key := self._host.signing_key) is None:
            return encode(message)
        content = encode(
            Signed(satellite, self._on_ground, self._host.now(), next(self._serial), encode(message))
        )
        return self._tag(key, satellite, content) + content

    def open_telecommand(self, data: bytes) -> Telecommand | None:
        """None if it is turned away, or is a duplicate."""
        if (key := self._host.signing_key) is None:
            return decode_telecommand(data)
        try:
            sealed = self._open(key, data)
            return decode_telecommand(sealed.body) if sealed else None
        except (_Rejected, DecodeError, UnicodeDecodeError) as error:
            self._host.reject("control_bundle", "a relay", str(error))
            return None

    def open_telemetry(self, data: bytes) -> Telemetry | None:
        if (key := self._host.signing_key) is None:
            return decode_telemetry(data)
        try:
            if (sealed := self._open(key, data)) is None:
                return None
            if (telemetry := decode_telemetry(sealed.body)).node != sealed.satellite:
                raise _Rejected(f"{sealed.satellite} writes in another's name")
        except (_Rejected, DecodeError, UnicodeDecodeError) as error:
            self._host.reject("control_bundle", "a relay", str(error))
            return None
        return telemetry

    def _open(self, key: bytes, data: bytes) -> Signed | None:
        tag, content, now_s = data[:_TAG_BYTES], data[_TAG_BYTES:], self._host.now()
        while self._limits and self._limits[0][0] < now_s:
            self._opened.remove(heapq.heappop(self._limits)[1])
        sealed = _decode(content)
        genuine = hmac.compare_digest(tag, self._tag(key, sealed.satellite, content))
        if not genuine or sealed.from_ground == self._on_ground:
            raise _Rejected("the signature is invalid")
        if not abs(now_s - sealed.sent_s) <= LIFETIME_S:
            raise _Rejected("it is too old")
        if tag in self._opened:
            self._count_duplicate()
            return None
        self._opened.add(tag)
        heapq.heappush(self._limits, (sealed.sent_s + LIFETIME_S, tag))
        return sealed

    def _count_duplicate(self) -> None:
        self._duplicates += 1
        if self._host.now() >= self._counted_s + DUPLICATES_EVERY_S:
            self._host.log("duplicate_control_bundles", count=self._duplicates)
            self._duplicates, self._counted_s = 0, self._host.now()

    def _tag(self, key: bytes, satellite: str, content: bytes) -> bytes:
        return hmac.digest(satellite_key(key, satellite) if self._on_ground else key, content, "sha256")[
            :_TAG_BYTES
        ]
