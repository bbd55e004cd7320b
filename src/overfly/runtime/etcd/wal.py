"""Reads etcd's write-ahead log, and never writes it.

After a crash, the last acknowledged commits may be nowhere else. etcd has no supported way to hand them over:
`--force-new-cluster` drops every entry past the commit index on disk, and that index lags behind. So this
module depends on etcd's format, and `binary.py` accepts only the versions that it is tested with.

A file is a series of frames: a length, a protobuf record, and padding to 8 bytes. One CRC-32C runs through the
data of all the records of all the files. It leaves out the lengths, so each is compared with the length that its
record states inside.
"""

import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

import google_crc32c

from overfly.runtime.etcd.checksums import Damaged
from overfly.runtime.etcd.labels import LOG_KEY

ENTRY = 2
FIRST_FILE = f"{0:016x}-{0:016x}.wal"
FILE_BYTES = 64_000_000
"""The size to which etcd preallocates each log file. A shorter file has been truncated."""
_LONGEST_RECORD_BYTES = 1 << 25
_RECORD_HEAD = re.compile(rb"\x08[\1-\5]\x10[\x80-\xff]{0,4}[\0-\x7f](?:\x1a([\x80-\xff]{0,3}[\0-\x7f]))?")
"""A record's type, its CRC and, if it has data, the length of the data."""
_LONGEST_HEAD_BYTES = 13
_PUT_OF_LOG_KEY = b"\x0a" + bytes([len(LOG_KEY)]) + LOG_KEY + b"\x12"


class Bookmark(NamedTuple):
    """A position in etcd's write-ahead log: just after the Raft entry with this term and index."""

    term: int = 0
    entry: int = 0
    file: str = FIRST_FILE
    offset: int = 0
    crc: int = 0


def read_entries(folder: Path, start: Bookmark) -> Iterator[tuple[Bookmark, bytes | None]]:
    """Yield the position of each Raft entry after `start`, in the order written, with its commit or None.

    Raises `Damaged` on reaching corrupt bytes. A kill may leave the last record half written. That record was never
    acknowledged, so it does not count as damage.
    """
    if not start.offset and not folder.exists():
        return  # etcd had not started yet.
    names = sorted(path.name for path in folder.glob("*.wal") if path.name >= start.file)
    if start.file not in names:
        raise Damaged(f"etcd's log file {start.file} is missing")
    crc = start.crc
    for name in names:
        with (folder / name).open("rb") as file:
            file.seek(start.offset if name == start.file else 0)
            while length := int.from_bytes(file.read(8)[:7], "little"):
                record = file.read(min(length + -length % 8, _LONGEST_RECORD_BYTES))[:length]
                try:
                    crc, entry = _read_record(record, crc)
                except (IndexError, KeyError, ValueError):
                    if not _is_torn(record) or _has_more(file):
                        raise Damaged(f"etcd's log file {name} does not match its checksums") from None
                    break
                if entry is not None:
                    term, index, request = entry
                    yield Bookmark(term, index, name, file.tell(), crc), _commit_in(request)
            if _has_more(file):
                raise Damaged(f"part of etcd's log file {name} is blank")
            if file.seek(0, os.SEEK_END) < FILE_BYTES:
                raise Damaged(f"etcd's log file {name} is cut off")


def _read_record(record: bytes, crc: int) -> tuple[int, tuple[int, int, bytes] | None]:
    """Verify one log record against the running `crc`, and raise ValueError if it is corrupt.

    Return the updated CRC, and the term, index and request of the Raft entry in the record, or None if it holds no
    entry.
    """
    if _stated_length(record) != len(record):
        raise ValueError("wrong length")
    outer, payloads = _decode(record)
    data = payloads.get(3, b"")
    if (crc := google_crc32c.extend(crc, data)) != outer[2]:
        raise ValueError("wrong CRC")
    # The CRC leaves out the record's type, and one wrong bit there turns a vote into an entry or the reverse.
    numbers, payloads = _decode(data)
    is_entry = 0 < numbers.get(2, 0) < 1 << 32 and 3 in numbers and (numbers.get(1) == 0 or 4 in payloads)
    if is_entry != (outer[1] == ENTRY):
        raise ValueError("wrong type")
    return crc, (numbers[2], numbers[3], payloads.get(4, b"")) if is_entry else None


def _stated_length(record: bytes) -> int | None:
    """Return the length that a record states for itself, or None if it does not begin as a record does."""
    if (head := _RECORD_HEAD.match(record)) is None:
        return None
    return head.end() + (_read_varint(head[1], 0)[0] if head[1] else 0)


def _is_torn(record: bytes) -> bool:
    """Return whether `record` is the start of a record of this length, followed by zeros that were never written.

    A single zero does not count, since one wrong bit can make that.
    """
    written = len(record.rstrip(b"\0"))
    return written < _LONGEST_HEAD_BYTES or (
        written < len(record) - 1 and _stated_length(record) == len(record)
    )


def _commit_in(request: bytes) -> bytes | None:
    put = _decode(request)[1].get(4, b"")
    return _decode(put)[1][2] if put.startswith(_PUT_OF_LOG_KEY) else None


def _has_more(file: BinaryIO) -> bool:
    """Return whether the rest of `file` has any nonzero byte. etcd preallocates its log files with zeros."""
    return any(block != bytes(len(block)) for block in iter(lambda: file.read(1 << 20), b""))


def _decode(message: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    """Decode a protobuf message into its integer fields and its byte-string fields, each by field number."""
    numbers, payloads, at = {}, {}, 0
    while at < len(message):
        tag, at = _read_varint(message, at)
        value, at = _read_varint(message, at)
        if tag & 7 == 0:
            numbers[tag >> 3] = value
        else:
            payloads[tag >> 3], at = message[at : at + value], at + value
    return numbers, payloads


def _read_varint(message: bytes, at: int) -> tuple[int, int]:
    value = 0
    for count in range(10):
        value |= (message[at + count] & 0x7F) << 7 * count
        if message[at + count] < 0x80:
            return value, at + count + 1
    raise ValueError("a number without an end")
