"""The fleet's resources, which follow from each node's capabilities.

A resource has a stable id, such as `a-017/camera/0`, and a number. Reservations are stored and sent by id, so they
keep their meaning whatever else the fleet contains. Numbers index arrays, and mean nothing outside one process.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numba import njit

from overfly.model.fleet import Capabilities, Fleet
from overfly.resources.timelines import FULL


class Kind(NamedTuple):
    name: str
    is_exclusive: bool
    """An exclusive resource serves one reservation at a time. Any other is a level, which reservations share."""
    count: Callable[[Capabilities], int]
    """How many of them a node has."""


KINDS = (
    Kind("transmitter", True, lambda node: node.terminals + node.antennas),
    Kind("camera", True, lambda node: node.camera is not None),
    Kind("processor", True, lambda node: bool(node.operations)),
    Kind("store", False, lambda node: node.storage_mb < math.inf),
    Kind("command-queue", False, lambda node: 1),
)
"""The exclusive kinds come first, so that their resources have the lowest numbers."""
TRANSMITTER, CAMERA, PROCESSOR, STORE, COMMAND_QUEUE = range(len(KINDS))


class Resources:
    def __init__(self, fleet: Fleet) -> None:
        self.ids: list[str] = []
        self.first = np.full((len(KINDS), len(fleet.names)), -1, np.int64)
        """By kind and node: the number of its first resource of that kind, or -1. Any others follow it."""
        self.exclusive_count = 0
        nodes = []
        for row, kind in zip(self.first, KINDS, strict=True):
            for node, name in enumerate(fleet.names):
                if count := kind.count(fleet.capabilities[name]):
                    row[node] = len(self.ids)
                    self.ids += (f"{name}/{kind.name}/{unit}" for unit in range(count))
                    nodes += [node] * count
                    self.exclusive_count += count * kind.is_exclusive
        self.number = {resource_id: number for number, resource_id in enumerate(self.ids)}
        self.node = np.array(nodes, np.int64)
        """By resource: the node that has it."""
        self.parts_per_mb = FULL / np.array([fleet.plannable_storage_mb(name) for name in fleet.names])
        """By node: how much of its store's level one MB takes."""


@njit(cache=True, inline="always")
def parts_of(size_mb: float, parts_per_mb: float) -> int:
    """Return the level that this much data takes in a store, rounded up."""
    return max(1, math.ceil(min(size_mb * parts_per_mb, 2 * FULL)))
