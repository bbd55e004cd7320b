"""A heavy matching, found in time that grows only with the number of pairs.

The best pairs are taken first. Then each other pair is tried: its two ends leave their mates, who each turn to
the best that they can get. That stands if the whole is worth more.
"""

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.kernel import kernel

_NOBODY = -1
_ROUNDS = 2

Longs = NDArray[np.int64]


@kernel
def match(nodes: int, pairs: Longs, worth: Longs) -> NDArray[np.bool_]:
    """Which of the pairs are taken. One of no worth never is."""
    # The last entry is nobody's, so that a node without a mate needs no case of its own.
    mate, held = np.full(nodes + 1, _NOBODY), np.zeros(nodes + 1, np.int64)
    order = np.argsort(-worth, kind="mergesort")[: np.count_nonzero(worth)]
    first, own = _by_node(nodes, pairs, order)

    def join(i: int) -> None:
        for end in range(2):
            node = pairs[i, end]
            mate[mate[node]], held[mate[node]] = _NOBODY, 0
            mate[node], held[node] = pairs[i, 1 - end], worth[i]

    def next_best(node: int, free: int, barred: tuple[int, int, int, int]) -> tuple[int, int, int]:
        """The gain, pair and peer that are best for a node that has lost its mate."""
        best = 0, _NOBODY, _NOBODY
        if node != _NOBODY:
            for i in own[first[node] : first[node + 1]]:
                if worth[i] <= best[0]:
                    break
                peer = pairs[i, 0] + pairs[i, 1] - node
                gain = worth[i] - (0 if peer == free else held[peer])
                if gain > best[0] and peer not in barred:
                    best = gain, i, peer
        return best

    for i in order:
        if mate[pairs[i, 0]] == mate[pairs[i, 1]] == _NOBODY:
            join(i)
    for _ in range(_ROUNDS):
        for i in order:
            a, b = pairs[i, 0], pairs[i, 1]
            c, d = mate[a], mate[b]
            if c == b or 2 * worth[i] < min(held[a], held[b]):
                continue
            gain_c, pair_c, peer = next_best(c, d, (a, b, a, b))
            gain_d, pair_d, _ = next_best(_NOBODY if peer == d else d, _NOBODY, (a, b, c, peer))
            if worth[i] + gain_c + gain_d > held[a] + held[b]:
                for j in (i, pair_c, pair_d):
                    if j != _NOBODY:
                        join(j)
    taken: NDArray[np.bool_] = mate[pairs[:, 0]] == pairs[:, 1]
    return taken


@kernel
def _by_node(nodes: int, pairs: Longs, order: Longs) -> tuple[Longs, Longs]:
    """A node's pairs are `own[first[node] : first[node + 1]]`, in the order given."""
    first = np.cumsum(np.bincount(pairs[order].ravel(), minlength=nodes + 1))
    own = np.empty(first[-1], np.int64)
    for i in order[::-1]:
        for end in range(2):
            first[pairs[i, end]] -= 1
            own[first[pairs[i, end]]] = i
    return first, own
