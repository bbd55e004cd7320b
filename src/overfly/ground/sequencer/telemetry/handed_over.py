"""The telemetry that link shards have handed over, while it waits for the news' share of the sequencer's loop."""

import math
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

from overfly.ground.stream.messages import Verified
from overfly.model.ports import SiteHost
from overfly.model.shares import Share

MOST_WAITING = 100_000
"""More is lost, as on a network."""
_MOST_AT_ONCE = 32
"""So much is taken in without a turn, if no other work waits."""


class _Waiting(NamedTuple):
    verified: Verified
    since_s: float
    opened_s: float
    """It had not come to its link shard by then."""


class HandedOver:
    def __init__(self, host: SiteHost) -> None:
        self._host = host
        self._waiting = deque[_Waiting]()

    @property
    def wait_s(self) -> float:
        return self._host.now() - self._waiting[0].since_s if self._waiting else 0

    @property
    def opened_s(self) -> float:
        """Nothing waits here that had come to a link shard by this time."""
        return self._waiting[0].opened_s if self._waiting else math.inf

    def add(self, batch: Sequence[Verified], opened_s: float, take: Callable[[Verified], None]) -> None:
        """Have `take` called with each message, in its turn. None had come to its link shard by `opened_s`."""
        shares, waiting, now_s = self._host.shares, self._waiting, self._host.now()
        is_at_once = shares.is_idle and not waiting and len(batch) <= _MOST_AT_ONCE
        for verified in batch[: MOST_WAITING - len(waiting)]:
            if is_at_once:
                take(verified)
            else:
                waiting.append(_Waiting(verified, now_s, opened_s))
                shares.add(Share.NEWS, lambda: take(waiting.popleft().verified))
