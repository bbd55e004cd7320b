"""Writes bundles in the ways that other DTN nodes may. It shares no code with Overfly's writer."""

from collections.abc import Sequence
from typing import Any

import cbor2

Fields = list[Any]
CRCS = {1: (2, 0x8408), 2: (4, 0x82F63B78)}
"""The size and the polynomial of each type of CRC."""


def crc(data: bytes, crc_type: int) -> bytes:
    """Bit by bit, as a second opinion."""
    size, polynomial = CRCS[crc_type]
    value = ones = 256**size - 1
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (polynomial if value & 1 else 0)
    return int(value ^ ones).to_bytes(size)


def framed(blocks: list[Fields], crc_types: Sequence[int], *, indefinite: bool = False) -> bytes:
    """Any blocks at all, each with a good CRC added unless its type is 0."""

    def array(fields: Fields) -> bytes:
        return b"\x9f" + b"".join(map(cbor2.dumps, fields)) + b"\xff" if indefinite else cbor2.dumps(fields)

    def block(fields: Fields, crc_type: int) -> bytes:
        if not crc_type:
            return array(fields)
        return array([*fields, crc(array([*fields, bytes(CRCS[crc_type][0])]), crc_type)])

    return b"\x9f" + b"".join(map(block, blocks, crc_types)) + b"\xff"


def fields_of(data: bytes) -> list[Fields]:
    """The blocks of one of Overfly's bundles, without their CRCs."""
    return [block[:-1] for block in cbor2.loads(data)]


def with_crcs(data: bytes, crc_types: Sequence[int], *, indefinite: bool = False) -> bytes:
    blocks = fields_of(data)
    for position, block in enumerate(blocks):
        block[3 if position else 2] = crc_types[position]
    return framed(blocks, crc_types, indefinite=indefinite)


def fragment(data: bytes, start: int, end: int, total_bytes: int | None = None) -> bytes:
    primary, *extensions, payload = fields_of(data)
    primary[1] = primary[1] & ~4 | 1
    primary += [start, total_bytes or len(payload[4])]
    payload[4] = payload[4][start:end]
    blocks = [primary, *(extensions if start == 0 else []), payload]
    return framed(blocks, [2] * len(blocks))
