"""Has a shard keep its sequencer's time, since all the times that the two tell each other are held against both.

The difference between their hosts' clocks is known only within bounds: see `network/clocks.py`. It is taken to be what
it was, and at first nothing, until a bound rules that out. The time never goes back, and stands instead.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeVar

from overfly.ground.network.clocks import tolerated_s
from overfly.model.ports import ShardHost

_Result = TypeVar("_Result")


class _Reading(NamedTuple):
    frozen_s: float
    speed: float
    now_s: float


class OnSequencersTime:
    """A `ShardHost` that differs from `host` only in its clock."""

    def __init__(self, host: ShardHost) -> None:
        self._host, self.end = host, host.end
        self.connect, self.disconnect, self.tell = host.connect, host.disconnect, host.tell
        self.name, self.sealing_key, self.signing_key = host.name, host.sealing_key, host.signing_key
        self._added_s, self._latest_s = 0.0, -math.inf
        self._held: _Reading | None = None

    def at_one_instant(self, work: Callable[[], _Result]) -> _Result:
        """Do `work` by one reading of the clock. A controller would read it some dozens of times for each event."""
        self._held = _Reading(self.frozen_s, self.speed, self.now())
        try:
            return work()
        finally:
            self._held = None

    @property
    def speed(self) -> float:
        return self._held.speed if self._held else self._host.speed

    @property
    def frozen_s(self) -> float:
        return self._held.frozen_s if self._held else self._host.frozen_s

    @property
    def behind_s(self) -> float:
        return self._host.behind_s

    @property
    def unread_s(self) -> float:
        return self._host.unread_s

    @property
    def unopened_s(self) -> float:
        return self._host.unopened_s

    def set_by(self, past_s: float, own_lead_s: float) -> None:
        """Take in that the sequencer's clock is past `past_s`, and that the host's is at least `own_lead_s` ahead."""
        added_s, most_s = max(past_s - self._host.now(), min(self._added_s, -own_lead_s)), tolerated_s(self)
        self._added_s = min(max(added_s, -most_s), most_s)

    def now(self) -> float:
        if self._held:
            return self._held.now_s
        if (now_s := self._host.now() + self._added_s) > self._latest_s:
            self._latest_s = now_s
        return self._latest_s

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        if time_s <= self._latest_s:
            self._host.at(min(time_s - self._added_s, self._host.now()), callback)
        else:
            self._host.at(time_s - self._added_s, partial(self._fire, time_s, callback))

    def _fire(self, time_s: float, callback: Callable[[], None]) -> None:
        if self._host.now() < time_s - self._added_s:
            return self.at(time_s, callback)
        self._latest_s = max(self._latest_s, time_s)  # The sum in `now` may be rounded down.
        callback()
