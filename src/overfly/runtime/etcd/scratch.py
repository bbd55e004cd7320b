"""Lets a site's etcd start on a disk that is full.

Each start makes a new member, beside the folder of the last. etcd sets aside room for two whole log files before it
writes a byte, and has no setting for that. So the last member's scratch space goes first. If room is still short, the
new one runs *frugally*: it is told that the file system cannot set room aside, and its logs then grow as it writes.
"""

import errno
import platform
import shutil
import struct
from contextlib import suppress
from pathlib import Path

LOGS_BYTES = 2 * 64_000_000
LEAST_FREE_BYTES = 8_000_000
"""A disk with less free than this has run out."""
_FRUGAL = "frugal"
"""The name of an empty marker file beside the copies."""
_FALLOCATE = {"x86_64": 285, "aarch64": 47}


def free_scratch(records: Path) -> None:
    """Delete what no copy in the folder `records` needs. Call this only while the site's etcd is not running."""
    with suppress(OSError):
        for member in records.glob("member-*/member"):
            shutil.rmtree(member / "snap", ignore_errors=True)
            for next_log in member.glob("wal/*.tmp"):
                next_log.unlink()


def filter_for_new_member(records: Path) -> bytes:
    """Decide whether a new member runs frugally. Return the seccomp filter that makes it, or else nothing."""
    number = _FALLOCATE.get(platform.machine())
    if number is None or shutil.disk_usage(records).free >= LOGS_BYTES + LEAST_FREE_BYTES:
        (records / _FRUGAL).unlink(missing_ok=True)
        return b""
    (records / _FRUGAL).touch(mode=0o600)
    load_call, skip_unless, give, an_error, allowed = 0x20, 0x15, 0x06, 0x00050000, 0x7FFF0000
    program = (
        (load_call, 0, 0, 0),
        (skip_unless, 0, 1, number),
        (give, 0, 0, an_error | errno.EOPNOTSUPP),
        (give, 0, 0, allowed),
    )
    return b"".join(struct.pack("HBBI", *instruction) for instruction in program)


def owed_bytes(records: Path) -> int:
    """Return how much of the free room is for logs that etcd has not set it aside for."""
    return LOGS_BYTES if (records / _FRUGAL).exists() else 0
