"""How much longer a node waits for its peers while its own host runs late.

Its peers are then likely to be late too, and a handshake takes several turns of both. To give such a contact up would
cost reports, detours and spare copies, which make every node later still. A stall or two show nothing of the kind, so
the patience follows the third longest of the latest ones.
"""

import heapq
from collections import deque

MEMORY_S = 600
TURNS = 16
"""A peer may be as late as this node in so many turns of a handshake, its own and this node's."""
MOST_S = 240


def patience_for(lag_s: float) -> float:
    return min(MOST_S, TURNS * lag_s)


class Patience:
    def __init__(self) -> None:
        self._stalls = deque[tuple[float, float]]()
        """When each recent stall ended, and how long it was."""
        self._extra_s = 0.0

    def note_stall(self, now_s: float, lag_s: float) -> None:
        self._stalls.append((now_s, lag_s))
        self._weigh(now_s)

    def extra_s(self, now_s: float) -> float:
        """Return what is added to each timeout. It is 0 on a host that keeps up with the clock."""
        if self._stalls and self._stalls[0][0] < now_s - MEMORY_S:
            self._weigh(now_s)
        return self._extra_s

    def _weigh(self, now_s: float) -> None:
        while self._stalls and self._stalls[0][0] < now_s - MEMORY_S:
            self._stalls.popleft()
        longest_s = heapq.nlargest(3, (lag_s for _, lag_s in self._stalls))
        self._extra_s = patience_for(sum(longest_s[2:]))
