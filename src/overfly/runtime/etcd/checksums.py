"""Puts a SHA-256 checksum in front of whatever is stored or sent, and verifies it on reading."""

import errno
import hashlib

CHECKSUM_BYTES = 32


class Damaged(Exception):
    """Raised when stored or received data is corrupt, missing or truncated. The message is meant for an operator."""


class ReadError(Damaged):
    """Raised when a file is there but cannot be read. It counts as damage while it lasts, but it may pass."""


def damage_from(error: Exception, what: str) -> Damaged:
    """Return what an error in reading `what` says about it. A shortage says nothing, and is raised again."""
    raise_if_shortage(error)
    if not isinstance(error, OSError):
        return Damaged(str(error))
    kind = Damaged if isinstance(error, FileNotFoundError) else ReadError
    return kind(f"{what} cannot be read ({error.strerror})")


def raise_if_shortage(error: Exception) -> None:
    """Raise `error` again if it says only that this process is short of files or memory, and nothing about the disk."""
    if isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
        raise error


def with_checksum(body: bytes) -> bytes:
    return b"".join((hashlib.sha256(body).digest(), body))


def checksum_of(checked: bytes) -> bytes:
    return checked[:CHECKSUM_BYTES]


def verified(checked: bytes, what: str) -> memoryview:
    """Return the bytes that follow the checksum in `checked`.

    Raises `Damaged`, naming `what`, if they do not match it.
    """
    body = memoryview(checked)[CHECKSUM_BYTES:]
    if hashlib.sha256(body).digest() != checksum_of(checked):
        raise Damaged(f"{what} does not match its checksum")
    return body
