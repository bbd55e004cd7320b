"""Logs the connections and requests that a node rejects, at a bounded rate, so that no one can fill its disk."""

import time
from collections import Counter
from collections.abc import Callable

from overfly.model.events.event import Log
from overfly.model.events.fleet import Rejected

LINES_A_MINUTE = 60
"""The most rejections that are logged in a minute for each service.

Further rejections are counted, and the next line says how many there were.
"""


class Rejections:
    def __init__(self, log: Log, wall: Callable[[], float] = time.monotonic) -> None:
        self._log, self._wall = log, wall
        self._minute = -1
        self._logged: Counter[str] = Counter()
        self._unlogged: Counter[str] = Counter()

    def __call__(self, service: str, caller: str, why: str) -> None:
        if (minute := int(self._wall() // 60)) != self._minute:
            self._minute = minute
            self._logged.clear()
        if self._logged[service] >= LINES_A_MINUTE:
            self._unlogged[service] += 1
            return
        self._logged[service] += 1
        self._log(Rejected(service, caller, why=why[:200], unlogged=self._unlogged.pop(service, 0)))
