"""Remembers which jobs busy sites have turned away, so that a job's time counts from then and no other job's does.

A client may come back at any site. So each site sends what it has turned away along with the next try that it passes to
the leader.
"""

import hashlib
from collections import OrderedDict
from collections.abc import Mapping

MOST_JOBS = 100_000
"""No more jobs are remembered. Those whose clients have been away longest are forgotten first."""


def mark_of(sender: str, key: str) -> int:
    """Return what stands for a sender's job. Its key may not have been validated yet, and so have any length."""
    return int.from_bytes(hashlib.blake2b(ascii((sender, key)).encode(), digest_size=7).digest())


class TurnedAway:
    """All times are on the caller's clock."""

    def __init__(self) -> None:
        self._spans = OrderedDict[int, tuple[float, float]]()
        """When each job was first and last turned away, by its mark, with the latest last."""

    def add(self, waits: Mapping[int, float], now: float, patience: float) -> None:
        """Take in for how long some jobs have been turned away. Forget those that are not back within `patience`."""
        spans = self._spans
        while spans and (len(spans) > MOST_JOBS or next(iter(spans.values()))[1] < now - patience):
            spans.popitem(last=False)
        for mark, wait in waits.items():
            spans[mark] = min(now - wait, *spans.pop(mark, (now,))), now

    def wait(self, mark: int, now: float) -> float:
        return now - self._spans.get(mark, (now,))[0]

    def forget(self, mark: int) -> None:
        self._spans.pop(mark, None)

    def hand_over(self, now: float) -> dict[int, float]:
        """Return for how long each job has been turned away, and forget them all."""
        waits = {mark: now - first for mark, (first, _) in self._spans.items()}
        self._spans.clear()
        return waits
