"""The event queue that gives a simulation its virtual time."""

import heapq
from collections import defaultdict
from collections.abc import Callable
from itertools import count

NOMINAL_SPEED = 120
"""Timeouts that the cores give in wall time are scaled as in a real run at this speed."""

_PAGE_S = 8.0
_Event = tuple[float, int, Callable[[], None]]


class Timeline:
    """Runs callbacks in order of time, and those of one time in the order in which they were set.

    This is a calendar queue: only the next few seconds are kept as a heap, because a large fleet has so many timers
    that one heap would be slow.
    """

    speed = NOMINAL_SPEED

    def __init__(self) -> None:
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
        """Call back before all other callbacks of that time, whenever those are set. Only one may do so."""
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
