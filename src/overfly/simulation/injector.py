"""Injects the faults of a fault file into a simulation, each at its scheduled virtual time.

When a simulation is split over several processes, each process handles every fault, because its radios must know which
nodes are unreachable. Only the process that runs the affected node changes that node's machine and logs the fault.
"""

from collections.abc import Callable, Iterable
from functools import partial

from overfly.simulation.disk import MemoryDisk
from overfly.simulation.world import World
from overfly.workloads.faults import Fault

CORRUPT_RETRY_S = 30


class Injector:
    def __init__(self, world: World, faults: Iterable[Fault]) -> None:
        self._world = world
        self._timeline = world.timeline
        self._snapshots: dict[Fault, MemoryDisk] = {}
        self._gone_for_good: set[str] = set()
        for fault in faults:
            self.add(fault)

    def add(self, fault: Fault) -> None:
        if fault.age_s is not None:
            self._timeline.at(fault.at - fault.age_s, partial(self._snapshot, fault))
        # Begin through a second, zero-delay timer, so that an earlier fault that ends at the same instant ends first.
        self._timeline.at(fault.at, partial(self._timeline.after, 0, partial(self._begin, fault)))

    def stores_are_empty(self) -> bool:
        """Return whether this process's satellites hold no job data, ignoring any satellite with a permanent fault."""
        return not any(
            machine.disk.holds_pieces()
            for name, machine in self._world.machines.items()
            if name not in self._gone_for_good and not self._world.fleet.is_station(name)
        )

    def _snapshot(self, fault: Fault) -> None:
        if machine := self._world.machines.get(str(fault.node)):
            self._snapshots[fault] = machine.disk.after_crash()

    def _begin(self, fault: Fault) -> None:
        self._log(fault, "begin")
        node = str(fault.node)
        if fault.kind == "miss":
            self._world.radios.misses.setdefault(node, []).append(partial(self._log, fault, "end"))
        elif fault.kind == "corrupt":
            self._corrupt(fault, node)
        else:
            lift = self._impose(fault, node)
            self._world.cluster.settle()
            if fault.for_s is None:
                self._gone_for_good.add(node)
            else:
                # Round the sum, or the fault could end a hair after the node's next fault begins, and lift that too.
                self._timeline.at(round(fault.at + fault.for_s, 9), partial(self._end, fault, lift))

    def _impose(self, fault: Fault, node: str) -> Callable[[], None]:
        """Put `fault` into effect, and return a function to call when it ends, which for example restarts the node."""
        world = self._world
        if fault.kind == "isolate":
            world.terrestrial.isolated.append(frozenset(fault.nodes))
            return partial(world.terrestrial.isolated.remove, frozenset(fault.nodes))
        world.radios.cut(node, frozen=fault.kind == "pause")
        if (machine := world.machines.get(node)) is None or fault.kind == "blackout":
            return lambda: None
        if fault.kind == "pause":
            machine.pause()
            return machine.resume
        machine.kill()
        if fault.kind == "damage":
            machine.disk = machine.disk.after_damage(world.randomness.stream(repr(fault)))
        elif fault.kind != "reboot":
            machine.disk = self._snapshots.pop(fault, MemoryDisk())
        return partial(world.restart, node, machine.disk)

    def _end(self, fault: Fault, lift: Callable[[], None]) -> None:
        self._log(fault, "end")
        self._world.radios.off_air.discard(str(fault.node))
        lift()
        self._world.cluster.settle()

    def _corrupt(self, fault: Fault, node: str) -> None:
        if (machine := self._world.machines.get(node)) is None:
            return
        if machine.disk.corrupt(self._world.randomness.stream(repr(fault))):
            self._log(fault, "end")
        else:
            self._timeline.after(CORRUPT_RETRY_S, partial(self._corrupt, fault, node))

    def _log(self, fault: Fault, phase: str) -> None:
        node = fault.node or fault.nodes[0]
        if node in self._world.machines:
            self._world.events.write(self._timeline.now_s, node, "fault", fault.line() | {"phase": phase})
