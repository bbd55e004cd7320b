"""The fleet's resources, which follow from each node's capabilities.

A resource has a stable id, such as `a-017/camera/0`, and a number. Reservations are stored and sent by id, so they
keep their meaning whatever else the fleet contains. Numbers index arrays, and mean nothing outside one process.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from overfly.model.fleets.fleet import Capabilities, Fleet
from overfly.orbits.kernel import inlined_kernel
from overfly.resources.timelines import FULL


class Kind(NamedTuple):
    name: str
    is_exclusive: bool
    """An exclusive resource serves one reservation at a time. Any other has a capacity that reservations share."""
    count: Callable[[Capabilities], int]
    """Returns how many resources of this kind a node with the given capabilities has."""


KINDS = (
    Kind("transmitter", True, lambda node: node.terminals + node.antennas),
    Kind("camera", True, lambda node: node.camera is not None),
    Kind("processor", True, lambda node: node.processors),
    Kind("line-out", True, lambda node: node.line_lanes),
    Kind("line-in", True, lambda node: node.line_lanes),
    Kind("store", False, lambda node: node.storage_mb < math.inf),
    Kind("command-queue", False, lambda node: 1),
)
"""The exclusive kinds come first, so that their resources have the lowest numbers."""
TRANSMITTER, CAMERA, PROCESSOR, LINE_OUT, LINE_IN, STORE, COMMAND_QUEUE = range(len(KINDS))


class Resources:
    def __init__(self, fleet: Fleet) -> None:
        self.ids: list[str] = []
        self.first = np.full((len(KINDS), len(fleet.names)), -1, np.int64)
        """The number of a node's first resource of a kind, or -1 if it has none, indexed by kind and node.

        Its other resources of that kind have the numbers that follow.
        """
        self.count = np.zeros_like(self.first)
        """How many resources of each kind each node has, indexed in the same way."""
        self.exclusive_count = 0
        nodes = []
        for row, counts, kind in zip(self.first, self.count, KINDS, strict=True):
            for node, name in enumerate(fleet.names):
                if count := kind.count(fleet.capabilities[name]):
                    row[node], counts[node] = len(self.ids), count
                    self.ids += (f"{name}/{kind.name}/{unit}" for unit in range(count))
                    nodes += [node] * count
                    self.exclusive_count += count * kind.is_exclusive
        self.number = {resource_id: number for number, resource_id in enumerate(self.ids)}
        self.node = np.array(nodes, np.int64)
        """For each resource number, the node that the resource belongs to."""
        able = fleet.capabilities.values()
        self.speedup = np.array([float(node.speedup) for node in able])
        """For each node, how many times as fast as the fleet's figures it runs a step."""
        self.capture_s = np.array([math.ceil(node.camera.capture_s) if node.camera else 0 for node in able])
        """For each node, the whole seconds for which a capture reserves its camera."""
        self.beside_km = np.array([node.camera.beside_km if node.camera else 0.0 for node in able])
        """For each node, how far a capture's target may lie from its exposure's aim."""
        self.parts_per_mb = FULL / np.array([fleet.plannable_storage_mb(name) for name in fleet.names])
        """For each node, the share of its plannable storage that one MB takes, in parts of `FULL`."""
        self._plannable_share = 1 - fleet.settings.spare_storage_share
        self._fleet, first = replace(fleet), fleet.first.capabilities
        self._resized_mb = {
            f"{name}/store/0": float(node.storage_mb)
            for name, node in fleet.capabilities.items()
            if name not in first or node.storage_mb != first[name].storage_mb
        }
        self.unresized = (
            {name: number for name, number in self.number.items() if name not in self._resized_mb}
            if self._resized_mb
            else self.number
        )
        """The part of `number` whose stored ids need no `read_id`, since their shares count as they are."""

    def stored_id(self, number: int) -> str:
        """Return a resource's id for a reservation. A store's has its size, unless that is as in the first version."""
        if size_mb := self._resized_mb.get(resource_id := self.ids[number]):
            return f"{resource_id}@{size_mb}"
        return resource_id

    def read_id(self, stored_id: str) -> tuple[int, float]:
        """Return a resource's number, and how many times as large a share of it a reservation takes by now.

        Raise `KeyError` if the fleet no longer has it.
        """
        resource_id, _, size_mb = stored_id.partition("@")
        number = self.number[resource_id]
        if not (size_mb or resource_id in self._resized_mb):
            return number, 1
        now = self._fleet.capabilities[name := self._fleet.names[self.node[number]]]
        return number, float(
            size_mb or self._fleet.first.capabilities.get(name, now).storage_mb
        ) / now.storage_mb

    @contextmanager
    def without_spare_storage(self) -> Iterator[None]:
        """Open a block in which storage is booked as a share of the whole store, of which nothing is kept spare.

        Such a booking and the usual ones together still never take more than the whole.
        """
        usual, self.parts_per_mb = self.parts_per_mb, self.parts_per_mb * self._plannable_share
        try:
            yield
        finally:
            self.parts_per_mb = usual


@inlined_kernel
def parts_of(size_mb: float, parts_per_mb: float) -> int:
    """Return the share of a node's storage that `size_mb` takes, in parts of `FULL` and rounded up."""
    return max(1, math.ceil(min(size_mb * parts_per_mb, 2 * FULL)))
