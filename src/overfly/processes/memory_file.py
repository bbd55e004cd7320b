"""Files that lie in memory and have no name, through which a process and its children share bytes."""

import ctypes
import os

_CLOSE_ON_EXEC = 1
_LIBC = ctypes.CDLL(None, use_errno=True)


def memory_file(name: str) -> int:
    """Return the descriptor of a new file, as `os.memfd_create` does. The builds of conda-forge lack that function."""
    if (descriptor := _LIBC.memfd_create(name.encode(), _CLOSE_ON_EXEC)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return int(descriptor)
