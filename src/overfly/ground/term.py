"""A term: one site's time as the leader, as in Raft (Ongaro and Ousterhout, 2014)."""

import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

from overfly.ground.records.writer import Deposed
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.ports import Clock


@dataclass
class Term:
    """Whether this site still leads, and since when. Only the `FencedWriter` of the term can change the records."""

    since_s: float
    """When the leader began to serve. It has none of the telemetry that arrived before then."""
    is_open: bool = True
    """False once the leader has resigned."""
    is_renewed: bool = False
    confirmed_s: float = -math.inf
    """When the records last confirmed that this site leads."""
    resumed_s: float = -math.inf
    """When they last did so after a long gap, in which the leader was paused or cut off and may have missed news."""
    hearings_s: tuple[float, ...] = ()
    """When this leader and earlier ones began to listen while a job was overdue: see `sequencer/hearings.py`."""
    round_trip_wall_s: float = 0
    """How long the records take to confirm the term, at best. It is long where the sites are far apart."""
    on_change: Callable[[], None] = lambda: None
    ended: Future[None] = field(default_factory=Future)
    _timers: dict[object, Callable[[], None]] = field(default_factory=dict)

    @property
    def listening_s(self) -> float:
        """Since when the leader has taken in news without a break."""
        return max(self.since_s, self.resumed_s)

    def begin(self, now_s: float) -> None:
        self.since_s = self.confirmed_s = now_s
        self.on_change()

    def confirm(self, now_s: float, long_gap_s: float) -> None:
        """Note that the records have just confirmed that this site leads."""
        if now_s > self.confirmed_s + long_gap_s:
            self.resumed_s = now_s
        self.confirmed_s = now_s
        self.on_change()

    def note_hearings(self, hearings_s: tuple[float, ...]) -> None:
        self.hearings_s = hearings_s
        self.on_change()

    def renew(self) -> None:
        """End this term for no fault, so that the same site can begin the next at once: see `election.py`."""
        self.is_renewed = self.is_open
        self.resign()

    def resign(self) -> None:
        self.is_open = False
        self._timers.clear()
        self.on_change()
        self.ended.resolve(None)

    def at(self, clock: Clock, time_s: float, callback: Callable[[], None]) -> None:
        """Set a timer that ends with the term. One on the clock itself would keep the whole leader in memory."""
        if self.is_open and time_s < math.inf:
            self._timers[timer := object()] = callback
            clock.at(time_s, partial(self._fire, timer))

    def _fire(self, timer: object) -> None:
        if callback := self._timers.pop(timer, None):
            callback()

    def keep(self, duty: Callable[[], Awaitable[None]]) -> None:
        """As `spawn`, for a duty that nobody asks for again. If it fails the term ends, and the next starts it anew."""
        self.spawn(duty, fatal=(Deposed, Unavailable))

    def spawn(
        self, work: Callable[[], Awaitable[None]], fatal: tuple[type[Exception], ...] = (Deposed,)
    ) -> None:
        """Run the coroutine function `work` in the background. If it raises a `fatal` error, resign the leadership."""

        async def guarded() -> None:
            try:
                await work()
            except fatal:
                self.resign()
            except Unavailable:
                pass  # Only a read has failed. The node that needed its result will ask again.

        spawn(guarded())
