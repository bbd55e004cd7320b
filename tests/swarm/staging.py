"""Has simulated disks stage every piece, as real ones do the large ones."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Any
from unittest.mock import patch

from overfly.dtn.proofs import Sums
from overfly.runtime.node.ports import store_deadline_s
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine


@dataclass
class StagedInMemory:
    disk: MemoryDisk
    data: bytes
    on_done: Callable[[], None]
    is_done: bool = False
    is_discarded: bool = False

    def end(self) -> None:
        self.is_done = True
        self.on_done()

    def sums(self) -> Sums:
        self.is_done = True
        return Sums.of(self.data)

    def put(self, bucket: str, key: str, label: bytes) -> None:
        assert self.is_done and not self.is_discarded
        self.disk.put(bucket, key, label, self.data)

    def discard(self) -> None:
        self.is_discarded = True


@contextmanager
def staging(seed: int) -> Iterator[list[float]]:
    """Open a block in which each piece takes up to half a second to write. It gives the time that each has taken."""
    rng, build, took_s = Random(f"{seed} staging"), Machine.__init__, []

    def stage(machine: Machine, data: bytes, on_done: Callable[[], None]) -> StagedInMemory:
        took_s.append(rng.choice((0.01, 0.1, 0.1, 0.5)))
        machine.at(machine.now() + took_s[-1], (staged := StagedInMemory(machine.disk, data, on_done)).end)
        return staged

    def with_staging(machine: Any, *arguments: Any, **more: Any) -> None:
        build(machine, *arguments, **more)
        machine.disk.stage = partial(stage, machine)
        machine.store_deadline_s = partial(store_deadline_s, machine)

    with patch.object(Machine, "__init__", with_staging):
        yield took_s
