"""Puts a SHA-256 checksum in front of whatever is stored or sent, and verifies it on reading."""

import hashlib

CHECKSUM_BYTES = 32


class Damaged(Exception):
    """Bytes are wrong, missing or cut off. The message is a sentence for an operator."""


def with_checksum(body: bytes) -> bytes:
    return b"".join((hashlib.sha256(body).digest(), body))


def checksum_of(checked: bytes) -> bytes:
    return checked[:CHECKSUM_BYTES]


def verified(checked: bytes, what: str) -> memoryview:
    """Return the body, or raise `Damaged` with a message about `what`."""
    body = memoryview(checked)[CHECKSUM_BYTES:]
    if hashlib.sha256(body).digest() != checksum_of(checked):
        raise Damaged(f"{what} does not match its checksum")
    return body
