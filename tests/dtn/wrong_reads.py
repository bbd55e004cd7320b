"""A device under a real disk that reads one bit wrongly for a while."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from overfly.runtime.node.database import DATABASE
from overfly.runtime.node.disk import SqliteDisk
from tests.dtn.test_custody import Node


@contextmanager
def started(folder: Path) -> Iterator[Node]:
    with closing(SqliteDisk(folder)) as disk:
        node = Node(disk)
        yield node
        disk.sync()


@contextmanager
def reading_wrongly(folder: Path, some_bytes: bytes) -> Iterator[Node]:
    """Start a node whose database gives a wrong bit in `some_bytes`, until the block ends.

    What the node writes meanwhile goes to SQLite's log, and later takes the place of the page that was read.
    """
    with (folder / DATABASE).open("r+b", buffering=0) as file:

        def write(byte: int) -> None:
            file.seek(offset)
            file.write(bytes([byte]))

        offset = file.read().index(some_bytes)
        write(some_bytes[0] ^ 1)
        with started(folder) as node:
            yield node
            write(some_bytes[0])
