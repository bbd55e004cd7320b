"""Sums a large blob and makes its file durable on a thread, so that its node's loop has only the row to write."""

import asyncio
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from overfly.dtn.proofs import Sums
from overfly.runtime.durable import draft_of, write_durably

WRITERS = 4
"""How many threads write to one disk. They fill a fast one, and sum about 25 Gbit/s."""
_AMPLE_BYTES = 256_000_000


def has_ample_room(folder: Path, size_bytes: int) -> bool:
    """A file is staged before its node has asked whether it fits. So that must never be what fills a disk."""
    with suppress(OSError):
        return shutil.disk_usage(folder).free > _AMPLE_BYTES + 4 * size_bytes
    return False


class StagedFile:
    def __init__(
        self,
        threads: ThreadPoolExecutor,
        path: Path,
        data: bytes,
        put: Callable[[str, str, bytes, bytes | Path], None],
        on_done: Callable[[], None],
    ) -> None:
        """`put` writes a blob, given either its bytes or its durable file."""
        self._path, self._put, self._is_put = path, put, False
        self._content: bytes | Path = data
        self._work, loop = threads.submit(self._write, data), asyncio.get_running_loop()
        self._work.add_done_callback(lambda _: loop.call_soon_threadsafe(on_done))

    @property
    def is_done(self) -> bool:
        return self._work.done()

    def sums(self) -> Sums:
        return self._work.result()

    def put(self, bucket: str, key: str, label: bytes) -> None:
        self._work.result()
        self._is_put = True
        self._put(bucket, key, label, self._content)

    def discard(self) -> None:
        if not self._is_put:
            _remove(self._path)

    def _write(self, data: bytes) -> Sums:
        sums = Sums.of(data)
        try:
            write_durably(self._path, data)
        except (
            OSError
        ):  # Nobody has asked yet whether there is room. If the piece is taken, it is written anew.
            _remove(draft_of(self._path), self._path)
        else:
            self._content = self._path
        return sums


def _remove(*paths: Path) -> None:
    for path in paths:
        with suppress(OSError):  # No row names it, so it goes when the disk is next opened.
            path.unlink()
