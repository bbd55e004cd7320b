"""Notices that products cannot be sent to this site, though heartbeats can.

A fetch *stalls* if the site that has the part is heard, and the bytes do not come. That may be the fault of either end.
It is taken for this site's own only if fetches from two sites stall, so one bad sender cannot discredit all the others.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, field

from overfly.model.ports import Clock
from overfly.model.timeouts import PATIENCE_WALL_S


@dataclass(eq=False)
class Stalls:
    _clock: Clock
    keys: dict[str, None] = field(default_factory=dict)
    """The products whose fetches have stalled after no copy had come for a long time."""
    _senders: set[str] = field(default_factory=set)
    _since_s: float = math.inf
    _latest_s: float = -math.inf

    @property
    def is_own_fault(self) -> bool:
        return bool(self.keys) and len(self._senders) >= 2

    def note(self, key: str, began_s: float, senders: Collection[str]) -> None:
        """Note a fetch that has brought nothing, and at which `senders` it has stalled."""
        now_s, patience_s = self._clock.now(), PATIENCE_WALL_S * self._clock.speed
        if not senders:
            return self.keys.pop(key, None)
        if began_s > self._latest_s + patience_s and not self.keys:
            self._since_s, self._senders = now_s, set()
        self._latest_s = now_s
        self._senders.update(senders)
        if now_s > self._since_s + patience_s:
            self.keys[key] = None

    def end(self, key: str) -> None:
        """Note that a part of a product has come."""
        self.keys.pop(key, None)
        self._since_s, self._senders = self._clock.now(), set()
