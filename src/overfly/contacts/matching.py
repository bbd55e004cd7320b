"""An approximate maximum-weight matching, found in time that grows only with the number of pairs.

The heaviest pairs are matched greedily. Then each remaining pair is tried in turn: its two nodes leave their current
partners, and each abandoned partner takes the best new partner available. The change is kept if it raises the total
weight.
"""

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.kernel import kernel

_UNMATCHED = -1
_ROUNDS = 2

Longs = NDArray[np.int64]


@kernel
def match(nodes: int, pairs: Longs, worth: Longs) -> NDArray[np.bool_]:
    """Choose `pairs` that share no node and have a high total `worth`, and return a mask of those chosen.

    A pair whose worth is 0 is never chosen.
    """
    # The last entry stands for no node, so that an unmatched node needs no special case.
    mate, held = np.full(nodes + 1, _UNMATCHED), np.zeros(nodes + 1, np.int64)
    order = np.argsort(-worth, kind="mergesort")[: np.count_nonzero(worth)]
    first, own = _by_node(nodes, pairs, order)

    def join(i: int) -> None:
        for end in range(2):
            node = pairs[i, end]
            mate[mate[node]], held[mate[node]] = _UNMATCHED, 0
            mate[node], held[node] = pairs[i, 1 - end], worth[i]

    def next_best(node: int, free: int, barred: tuple[int, int, int, int]) -> tuple[int, int, int]:
        """Find the best new partner for `node`, other than those in `barred`.

        Return the gain in total weight, the pair's index, and the partner. Node `free` counts as unmatched.
        """
        best = 0, _UNMATCHED, _UNMATCHED
        if node != _UNMATCHED:
            for i in own[first[node] : first[node + 1]]:
                if worth[i] <= best[0]:
                    break
                peer = pairs[i, 0] + pairs[i, 1] - node
                gain = worth[i] - (0 if peer == free else held[peer])
                if gain > best[0] and peer not in barred:
                    best = gain, i, peer
        return best

    for i in order:
        if mate[pairs[i, 0]] == mate[pairs[i, 1]] == _UNMATCHED:
            join(i)
    for _ in range(_ROUNDS):
        for i in order:
            a, b = pairs[i, 0], pairs[i, 1]
            c, d = mate[a], mate[b]
            if c == b or 2 * worth[i] < min(held[a], held[b]):
                continue
            gain_c, pair_c, peer = next_best(c, d, (a, b, a, b))
            gain_d, pair_d, _ = next_best(_UNMATCHED if peer == d else d, _UNMATCHED, (a, b, c, peer))
            if worth[i] + gain_c + gain_d > held[a] + held[b]:
                for j in (i, pair_c, pair_d):
                    if j != _UNMATCHED:
                        join(j)
    taken: NDArray[np.bool_] = mate[pairs[:, 0]] == pairs[:, 1]
    return taken


@kernel
def _by_node(nodes: int, pairs: Longs, order: Longs) -> tuple[Longs, Longs]:
    """Index the pairs by node: a node's pairs are `own[first[node] : first[node + 1]]`, in the given order."""
    first = np.cumsum(np.bincount(pairs[order].ravel(), minlength=nodes + 1))
    own = np.empty(first[-1], np.int64)
    for i in order[::-1]:
        for end in range(2):
            first[pairs[i, end]] -= 1
            own[first[pairs[i, end]]] = i
    return first, own
