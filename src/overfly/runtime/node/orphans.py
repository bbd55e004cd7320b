"""The files whose rows a salvage has lost. They are kept for an operator, but only in room that nothing else needs.

After a second damaged disk, such a file may be the last copy of a product. But the node cannot tell what it is, and
fetches its products again. So the files count as free room, give way as the disk fills, and all go once the node
lacks nothing.
"""

import os
import shutil
import threading
from contextlib import suppress
from pathlib import Path

from overfly.runtime.node.database import BLOBS, SET_ASIDE


class Orphans:
    def __init__(self, folder: Path) -> None:
        """`folder` is that of a node's disk, which has been salvaged if it had to be."""
        self._folder = folder / SET_ASIDE / BLOBS
        self._files: list[tuple[str, int]] = []
        with suppress(OSError), os.scandir(self._folder) as entries:
            for entry in entries:
                with suppress(OSError):
                    # To delete a file that has a second name frees nothing: see `bad_sectors.py`.
                    found = entry.stat()
                    self._files.append((entry.name, found.st_size if found.st_nlink == 1 else 0))
        self._size_bytes = sum(size_bytes for _, size_bytes in self._files)

    @property
    def size_bytes(self) -> int:
        """The room that the files take. An operator may have deleted their folder."""
        return self._size_bytes if self._files and self._folder.exists() else 0

    def give_way(self, wanted_bytes: float) -> None:
        """Delete files until they have freed `wanted_bytes`, or none is left."""
        while self._files and wanted_bytes > 0:
            name, size_bytes = self._files.pop()
            self._size_bytes -= size_bytes
            with suppress(OSError):
                (self._folder / name).unlink()
                wanted_bytes -= size_bytes

    def drop(self) -> None:
        """Delete all the files. A thread does it, since freeing a gigabyte can take over a second."""
        if self._files:
            self._files, self._size_bytes = [], 0
            threading.Thread(target=shutil.rmtree, args=[self._folder, True], daemon=True).start()
