"""The event queue that gives a simulation its virtual time."""

import heapq
from collections import defaultdict
from collections.abc import Callable
from itertools import count

NOMINAL_SPEED = 120
"""The speed that a simulation usually reports to its nodes, in mission seconds per wall second.

Nodes use it to convert their wall-time timeouts to mission time, just as in a real run at this speed.
"""

_PAGE_S = 8.0
_Event = tuple[float, int, Callable[[], None]]


class Timeline:
    """Runs scheduled callbacks in order of virtual time. Callbacks due at the same time run in the order of scheduling.

    This is a calendar queue: only the next few seconds are kept in a heap, and later callbacks wait in unsorted lists.
    A large fleet has so many timers that a single heap would be slow.
    """

    def __init__(self, speed: float = NOMINAL_SPEED) -> None:
        self.speed = speed
        self.scale = speed / NOMINAL_SPEED
        """The factor on a modelled time that is really wall time, and is given as at the nominal speed."""
        self.now_s = 0.0
        self._events: list[_Event] = []
        self._page_end_s = 0.0
        self._pages: defaultdict[float, list[_Event]] = defaultdict(list)
        self._serial = count()

    def now(self) -> float:
        return self.now_s

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        if time_s < self._page_end_s:
            heapq.heappush(self._events, (time_s, next(self._serial), callback))
        else:
            self._pages[time_s // _PAGE_S].append((time_s, next(self._serial), callback))

    def first_at(self, time_s: float, callback: Callable[[], None]) -> None:
        """Schedule `callback` at `time_s`, ahead of all other callbacks for that time, even those scheduled earlier.

        At most one callback may be scheduled in this way for any given time.
        """
        if time_s < self._page_end_s:
            heapq.heappush(self._events, (time_s, -1, callback))
        else:
            self._pages[time_s // _PAGE_S].append((time_s, -1, callback))

    def after(self, delay_s: float, callback: Callable[[], None]) -> None:
        self.at(self.now_s + delay_s, callback)

    def run_until(self, end_s: float) -> None:
        events = self._events
        while True:
            while events and events[0][0] <= end_s:
                time_s, _, callback = heapq.heappop(events)
                if time_s > self.now_s:
                    self.now_s = time_s
                callback()
            if end_s < self._page_end_s:
                break
            events += self._pages.pop(self._page_end_s // _PAGE_S, ())
            heapq.heapify(events)
            self._page_end_s += _PAGE_S
        self.now_s = end_s
