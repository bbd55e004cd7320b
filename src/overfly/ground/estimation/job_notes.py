"""What the jobs of one shard note for each other: whom they have blamed, and whose turn it is to ask the stations."""

from collections.abc import Iterable

from overfly.model.ports import Clock
from overfly.model.timeouts import REST_WALL_S

RESEND_GAP_WALL_S = 2 * REST_WALL_S
"""Jobs take turns this far apart to ask for confirmations of their products."""


class JobNotes:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.blamed: dict[str, float] = {}
        """When each node was last blamed. The sequencer passes that on to the other shards."""
        self._resent_s = 0.0

    def blame(self, nodes: Iterable[str]) -> None:
        """Note that these nodes have been blamed for a job's setback."""
        self.blamed.update(dict.fromkeys(nodes, self._clock.now()))

    def blamed_s(self, node: str) -> float:
        """Return when a node was last blamed for the setback of any job."""
        return self.blamed.get(node, 0)

    def book_resend(self, from_s: float, pace: float) -> float:
        """Return the first time from `from_s` at which a job may ask the stations to confirm its product again.

        A confirmation counts only while it is fresh. If a backlog of products all asked at once, each would be stale.
        `pace` is that of `network/repeat_clock.py`.
        """
        self._resent_s = max(from_s, self._resent_s + RESEND_GAP_WALL_S * self._clock.speed / pace)
        return self._resent_s
