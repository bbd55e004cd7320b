"""Splits a simulation over processes: the stations run in the main process, and the satellites in forked ones.

The nodes of one process form a partition. A node's events do not depend on which partition it is in (see
`exchange.py`). Nodes are also grouped into shards, which depend only on the fleet, and each shard has its own event
file. A partition consists of whole shards, so the event files are identical byte for byte on any number of cores.
"""

from collections.abc import Mapping
from functools import partial

from overfly.model.fleets.fleet import Fleet
from overfly.processes.worker import Worker
from overfly.runs.record import Record
from overfly.simulation.exchange import SharedExchange
from overfly.simulation.injector import Injector
from overfly.simulation.radios import ContactKey
from overfly.simulation.world import World

SATELLITES_PER_SHARD = 20
MAX_SHARDS = 48


def shard_count(fleet: Fleet) -> int:
    """Return how many groups (shards) the satellites are divided into.

    A shard is never split between processes, so this is also the most processes that can run the satellites.
    """
    return min(MAX_SHARDS, len(fleet.satellites) // SATELLITES_PER_SHARD or 1)


def shards(fleet: Fleet) -> dict[str, int]:
    """Return each node's shard number. Stations are in shard 0, and satellites go round-robin into the others."""
    count = shard_count(fleet)
    return {name: 0 if fleet.is_station(name) else 1 + i % count for i, name in enumerate(fleet.names)}


class ShardLogs:
    """The event logs of a simulation, with a file for each shard."""

    def __init__(self, fleet: Fleet, record: Record) -> None:
        self._logs = {
            node: record.events(f"satellites-{shard:02}" if shard else "ground", buffered=True)
            for node, shard in shards(fleet).items()
        }

    def write(self, t: float, node: str, event: str, fields: Mapping[str, object]) -> None:
        self._logs[node].write(t, node, event, fields)


class Partitions:
    """The worker processes that simulate the satellites. Create this before `world.start()`, since it forks them."""

    def __init__(self, world: World, injector: Injector, record: Record, count: int, spins: int) -> None:
        self._world, self._injector, self._record = world, injector, record
        self._partition_of = {
            node: shard and 1 + (shard - 1) % count for node, shard in shards(world.fleet).items()
        }
        world.radios.exchange = self._exchange = SharedExchange(self._partition_of, spins)
        self._workers = [
            Worker("the simulation", partial(self._serve, partition)) for partition in range(1, count + 1)
        ]
        self._join(0)

    def run_until(self, end_s: float) -> bool:
        """Advance every process to mission time `end_s`, and return whether the satellites then hold no job data."""
        answers = [worker.ask(end_s) for worker in self._workers]
        self._world.timeline.run_until(end_s)
        return all([answer() for answer in answers])  # noqa: C419 (each answer must be collected)

    def finish(self) -> None:
        """Close the workers' event logs, and add their counts of control bytes to those of the main process."""
        for answer in [worker.ask(None) for worker in self._workers]:
            counts = answer()
            assert not isinstance(counts, bool)
            for key, size_bytes in counts.items():
                self._world.radios.control_bytes[key] += size_bytes

    def close(self) -> None:
        for worker in self._workers:
            worker.close()

    def _join(self, partition: int) -> None:
        self._world.nodes = [node for node, owner in self._partition_of.items() if owner == partition]
        self._exchange.join(partition, (lambda: None) if partition else self._check_workers)

    def _serve(self, partition: int, end_s: float | None) -> bool | Mapping[ContactKey, int]:
        world = self._world
        if not world.machines:
            self._join(partition)
            world.start()
        if end_s is None:
            self._record.close()
            return world.radios.control_bytes
        world.timeline.run_until(end_s)
        return self._injector.stores_are_empty()

    def _check_workers(self) -> None:
        for worker in self._workers:
            worker.check()
