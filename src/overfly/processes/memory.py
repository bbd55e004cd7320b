"""Limits the memory that this process may take while it does one piece of work."""

import resource
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


class TooMuchMemory(Exception):
    """The work has asked for more memory than it was allowed."""


@contextmanager
def growing_by_at_most(limit_bytes: int) -> Iterator[None]:
    """Raise `TooMuchMemory` if the work within would make this process's address space grow by more than the limit.

    This does nothing on a system other than Linux, or if the process has a stricter limit already.
    """
    before, hard = resource.getrlimit(resource.RLIMIT_AS)
    limit = _size_bytes() + limit_bytes if sys.platform == "linux" else sys.maxsize
    if limit >= (sys.maxsize if before == resource.RLIM_INFINITY else before):
        yield
        return
    resource.setrlimit(resource.RLIMIT_AS, (limit, hard))
    try:
        yield
    except MemoryError:
        raise TooMuchMemory(f"they would take over {limit_bytes // 10**6:,} MB of memory") from None
    finally:
        resource.setrlimit(resource.RLIMIT_AS, (before, hard))


def _size_bytes() -> int:
    return int(Path("/proc/self/statm").read_bytes().split()[0]) * resource.getpagesize()
