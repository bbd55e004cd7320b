"""A few numbers that each node publishes for its host's supervisor, in a memory-mapped file. No core reads them."""

import mmap
from enum import IntEnum
from pathlib import Path

from overfly.model.fleets.fleet import Fleet
from overfly.runtime.durable import make_room


class Stat(IntEnum):
    READY = 0
    """1 once the node is listening and, at a control site, its etcd member answers."""
    SERVING = 1
    """1 while a control site knows of a leader."""
    LAGS = 2
    """How many times the node has fallen behind the clock."""
    WORKER_CRASHES = 3
    BEFORE_S = 4
    """An upper bound on the mission time until the node next publishes its stats.

    A restarted fleet resumes after it.
    """
    JOBS = 5
    """How many jobs the node has work or data for. A control site counts all that it last knew to be open."""
    RECORDS_LOST = 6
    """1 once a control site has reported that the job records are lost. It then starts without them."""


class NodeStats:
    def __init__(self, path: Path, fleet: Fleet) -> None:
        """Open the file, or create it with every number 0."""
        self.numbers = fleet.numbers
        size = len(fleet.names) * len(Stat) * 8
        with path.open("a+b") as file:
            make_room(file, size)
            self._page = mmap.mmap(file.fileno(), size)
        self._numbers = memoryview(self._page).cast("d")

    def sync(self) -> None:
        """Make the numbers survive a power cut. They are written in place, so this needs no free space."""
        self._page.flush()

    def __getitem__(self, at: tuple[str, Stat]) -> float:
        return self._numbers[self.numbers[at[0]] * len(Stat) + at[1]]

    def __setitem__(self, at: tuple[str, Stat], value: float) -> None:
        self._numbers[self.numbers[at[0]] * len(Stat) + at[1]] = value

    def of_all(self, stat: Stat) -> list[float]:
        """Return one stat of every node, in the order of `Fleet.numbers`."""
        return list(self._numbers[stat :: len(Stat)])
