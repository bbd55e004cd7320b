"""What a host's supervisor can see of its nodes: a few numbers each, in a mapped file. No core reads them."""

import mmap
from enum import IntEnum
from pathlib import Path

from overfly.model.fleet import Fleet


class Stat(IntEnum):
    READY = 0
    """1 once the node listens and, at a control site, its etcd member answers."""
    SERVING = 1
    """1 while a control site knows of a leader."""
    LAGS = 2
    """How often it has been found behind the clock."""
    WORKER_CRASHES = 3
    BEFORE_S = 4
    """A mission time that it will not have reached when it next shows its stats."""
    JOBS = 5
    """How many it has something of."""


class NodeStats:
    def __init__(self, path: Path, fleet: Fleet) -> None:
        """Opens the file, or makes it with every number 0."""
        self._index = fleet.index
        size = len(fleet.names) * len(Stat) * 8
        with path.open("a+b") as file:
            file.truncate(size)
            self._numbers = memoryview(mmap.mmap(file.fileno(), size)).cast("d")

    def __getitem__(self, at: tuple[str, Stat]) -> float:
        return self._numbers[self._index[at[0]] * len(Stat) + at[1]]

    def __setitem__(self, at: tuple[str, Stat], value: float) -> None:
        self._numbers[self._index[at[0]] * len(Stat) + at[1]] = value

    def of_all(self, stat: Stat) -> list[float]:
        """In the order of the fleet's names."""
        return list(self._numbers[stat :: len(Stat)])
