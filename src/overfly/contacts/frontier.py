"""The priority queue of a compiled search: an indexed binary heap of nodes, in arrays that are allocated once.

A node is in it at most once, so it never grows and has no stale entries. In compiled code it is about twice as quick
as `heapq`. Of two nodes with equal keys, the lower comes first.
"""

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.kernel import inlined_kernel

Frontier = NDArray[np.int64]
"""A priority queue of nodes. Row 0 is the heap, and row 1 has each node's position in it. The caller tracks the size.
"""

_NODE_BITS = 22
_NODE_MASK = (1 << _NODE_BITS) - 1


def new_frontier(nodes: int) -> Frontier:
    return np.empty((2, nodes), np.int64)


@inlined_kernel
def offer(frontier: Frontier, size: int, node: int, key: int, is_in: bool) -> int:
    """Add `node` to the heap with `key`, or lower its key if `is_in` says that it is there. Return the new size."""
    entry, at = key << _NODE_BITS | node, frontier[1, node] if is_in else size
    while at:
        above = frontier[0, (at - 1) >> 1]
        if above < entry:
            break
        frontier[0, at], frontier[1, above & _NODE_MASK] = above, at
        at = (at - 1) >> 1
    frontier[0, at], frontier[1, node] = entry, at
    return size if is_in else size + 1


@inlined_kernel
def take(frontier: Frontier, size: int) -> tuple[int, int]:
    """Remove the node with the lowest key. Return it, and the new size."""
    size -= 1
    first, entry = frontier[0, 0], frontier[0, size]
    at, child = 0, 1
    while child < size:
        # `child + 1` may be one past the end of the heap. That cell still holds `entry`, so reading it is safe.
        child += frontier[0, child + 1] < frontier[0, child]
        below = frontier[0, child]
        if entry <= below:
            break
        frontier[0, at], frontier[1, below & _NODE_MASK] = below, at
        at, child = child, 2 * child + 1
    frontier[0, at], frontier[1, entry & _NODE_MASK] = entry, at
    return first & _NODE_MASK, size
