"""Ends a node whose disk is full or gives errors. That is a fault and no bug, so it has no traceback and is no `crash`.

The node cannot go on, since it does not know what was written. It must end where the error arises: a core takes an
exception about a job for a bug, and would refuse or fail that job.
"""

import errno
import os
import sqlite3
import sys
from collections.abc import Iterator
from contextlib import contextmanager

DISK_ERROR = os.EX_IOERR
"""The exit code by which such a node tells its supervisor, which raises the alarm."""
_OF_THE_SYSTEM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.EIO)
_OF_SQLITE = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR)


def end_if_disk_error(name: str, error: BaseException) -> None:
    """End this process of the node `name`, if `error` is its disk's."""
    if isinstance(error, BaseExceptionGroup):
        end_if_disk_error(name, error.exceptions[0])
    elif (
        error.errno in _OF_THE_SYSTEM
        if isinstance(error, OSError)
        else getattr(error, "sqlite_errorcode", 0) & 0xFF in _OF_SQLITE
    ):
        try:
            print(f"{name} restarts, since its disk fails: {error}.", file=sys.stderr, flush=True)
        finally:
            os._exit(DISK_ERROR)


@contextmanager
def ending_for_disk_errors(name: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        end_if_disk_error(name, error)
        raise
