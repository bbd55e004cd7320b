"""Writes the one layout of a BPv7 bundle that Overfly sends, and reads that layout back with few steps.

It has arrays of definite length, a CRC32C on every block, no block flags, and extension blocks numbered from 2 on.
Nearly every bundle that a node receives is such, and is read by a process that has just woken with cold caches.
`blocks.py` reads all the others, and says what is wrong with a damaged one.
"""

import re
from collections.abc import Mapping
from functools import lru_cache

import cbor2
from google_crc32c import extend, value

from overfly.dtn.wire.blocks import NO_ENDPOINT, PAYLOAD, Endpoint

_OPEN, _CLOSE = b"\x9f", b"\xff"
_UNSIGNED, _BYTES, _TEXT = 0x00, 0x40, 0x60
"""Three major types of CBOR."""
_CRC_HEAD = b"\x44"
_BLANK_CRC = _CRC_HEAD + bytes(4)
_LONGEST_NAME = 80


def _head(major: int, number: int) -> bytes:
    """Return the head of a CBOR item, in its shortest form."""
    if number < 24:
        return (major | number).to_bytes()
    if number < 1 << 8:
        return ((major | 24) << 8 | number).to_bytes(2)
    if number < 1 << 16:
        return ((major | 25) << 16 | number).to_bytes(3)
    if number < 1 << 32:
        return ((major | 26) << 32 | number).to_bytes(5)
    return ((major | 27) << 64 | number).to_bytes(9)


_NUMBER = rb"(?:[\x00-\x17]|\x18.|\x19..|\x1a....|\x1b.{8})"
_NAME = b"|".join(re.escape(_head(_TEXT, length)) + b"[ -~]{%d}" % length for length in range(_LONGEST_NAME))
_ENDPOINT = rb"\x82(?:\x01(?:%b)|\x02\x82%b%b)" % (_NAME, _NUMBER, _NUMBER)
_match_primary = re.compile(
    rb"\x9f\x89\x07([\x04\x06])\x02(%b)%b\x82\x01\x00\x82%b{3}(?=\x44)" % (_ENDPOINT, _ENDPOINT, _NUMBER),
    re.DOTALL,
).match
"""Matches a bundle up to its primary block's CRC. The groups are its flags and its destination."""
_match_block = re.compile(
    rb"\x86([\x00-\x17]|\x18.)([\x01-\x17])\x00\x02(?:[\x40-\x57]|\x58(.)|\x59(..)|\x5a(....))", re.DOTALL
).match
"""Matches a block up to its data. The groups are its type, its number, and its length if that has bytes of its own."""


@lru_cache(maxsize=32)
def heading(flags: int, destination: Endpoint, source: Endpoint) -> bytes:
    """Return the start of a primary block, up to its time of creation. It is the same for many bundles."""
    return b"\x89" + cbor2.dumps((7, flags, 2, destination, source, NO_ENDPOINT))[1:] + b"\x82"


def frame(
    heading: bytes, times: tuple[int, int, int], extensions: Mapping[int, bytes], payload: bytes
) -> bytes:
    """Return a bundle. `times` has its time of creation, its sequence number and its lifetime.

    `extensions` has the data of each extension block, by its type.
    """
    created_ms, serial, lifetime_ms = times
    head = heading + _head(_UNSIGNED, created_ms) + _head(_UNSIGNED, serial) + _head(_UNSIGNED, lifetime_ms)
    parts, number = [_OPEN, head, _CRC_HEAD, value(head + _BLANK_CRC).to_bytes(4)], PAYLOAD
    for kind, data in extensions.items():
        number += 1
        head = b"\x86%b%c\x00\x02%b%b" % (_head(_UNSIGNED, kind), number, _head(_BYTES, len(data)), data)
        parts += head, _CRC_HEAD, value(head + _BLANK_CRC).to_bytes(4)
    head = b"\x86\x01\x01\x00\x02" + _head(_BYTES, len(payload))
    crc = extend(extend(value(head), payload), _BLANK_CRC)
    parts += head, payload, _CRC_HEAD, crc.to_bytes(4), _CLOSE
    return b"".join(parts)


def unframe(data: bytes) -> tuple[int, bytes, dict[int, bytes], bytes] | None:
    """Return a bundle's flags, its destination in CBOR, the data of its extension blocks by type, and its payload.

    Return None if it is damaged, or is not laid out as `frame` does it.
    """
    if (primary := _match_primary(data)) is None:
        return None
    end = primary.end()
    if not data.startswith(value(data[1:end] + _BLANK_CRC).to_bytes(4), end + 1):
        return None
    extensions: dict[int, bytes] = {}
    while block := _match_block(data, end + len(_BLANK_CRC)):
        start, kind, number = block.end(), block[1][-1], block[2][0]
        length = block[3] or block[4] or block[5]
        end = start + (int.from_bytes(length) if length else data[start - 1] - _BYTES)
        content = data[start:end]
        crc = extend(extend(value(block[0]), content), _BLANK_CRC)
        if not data.startswith(_CRC_HEAD + crc.to_bytes(4), end):
            return None
        if kind == PAYLOAD:
            is_last = number == PAYLOAD and data[end + len(_BLANK_CRC) :] == _CLOSE
            return (primary[1][0], primary[2], extensions, content) if is_last else None
        if kind in extensions or number != PAYLOAD + 1 + len(extensions):
            return None
        extensions[kind] = content
    return None
