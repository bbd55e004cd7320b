"""Keeps the memory of large pieces in a process while many pass through it, and gives it back afterwards.

A copy into pages that are new to a process costs six times as much as one into pages that it has used. But a process
that always kept them would stay at its largest, since small objects split up the room that the pieces leave.
"""

import asyncio
import ctypes

from overfly.model.timeouts import SILENT_WALL_S

_TRIM_THRESHOLD, _MMAP_THRESHOLD = -1, -3
"""The numbers of two settings, in glibc's malloc.h. With another C library, nothing is done."""
_LARGE_BYTES = 1 << 20
_MANY_BYTES = 16 << 20
"""Blocks are kept while so much passes in each `SILENT_WALL_S`."""
_KEPT_BYTES = 32 << 20
"""The largest block that is kept, and half the free room that may lie at the end of the heap."""

_libc = ctypes.CDLL(None)


def give_back_large_blocks() -> None:
    """Have the C library return each large block to the system when it is freed."""
    _set(_LARGE_BYTES, 128 << 10)


def _set(mmap_bytes: int, trim_bytes: int) -> None:
    if hasattr(_libc, "malloc_trim"):
        _libc.mallopt(_MMAP_THRESHOLD, mmap_bytes)
        _libc.mallopt(_TRIM_THRESHOLD, trim_bytes)


class _Traffic:
    def __init__(self) -> None:
        self._bytes = 0
        self._is_keeping = False
        self._loop: asyncio.AbstractEventLoop | None = None
        """The loop that is to end this count."""

    def note(self, size_bytes: int) -> None:
        """Note that a block of this size is passing through the running loop."""
        if size_bytes < _LARGE_BYTES:
            return
        self._bytes += size_bytes
        if self._bytes >= _MANY_BYTES and not self._is_keeping:
            self._is_keeping = True
            _set(_KEPT_BYTES, 2 * _KEPT_BYTES)
        if self._loop is not (loop := asyncio.get_running_loop()):
            self._loop = loop
            loop.call_later(SILENT_WALL_S, self._end_count, loop)

    def _end_count(self, loop: asyncio.AbstractEventLoop) -> None:
        passed_bytes, self._bytes = self._bytes, 0
        if passed_bytes >= _MANY_BYTES:
            loop.call_later(SILENT_WALL_S, self._end_count, loop)
            return
        self._loop = None
        if self._is_keeping and hasattr(_libc, "malloc_trim"):
            give_back_large_blocks()
            _libc.malloc_trim(0)
        self._is_keeping = False


note_block = _Traffic().note
