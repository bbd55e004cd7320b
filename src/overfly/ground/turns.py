"""Spreads work that grows with the number of jobs over many turns of a node's loop.

A site that misses its heartbeats for a second is taken for lost, and that makes every other node do such work. If they
did it in one go, they would miss their heartbeats too, and the sites would depose each other for ever.
"""

from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Iterable
from itertools import islice
from typing import Generic, TypeVar

from overfly.model.ports import Clock, call_next_turn

JOBS_PER_TURN = 4
LOOKUPS_AT_ONCE = 100
"""How many reads of the records may be under way because one satellite or plain station has asked."""

Item = TypeVar("Item", bound=Hashable)
_Found = TypeVar("_Found")


class InTurns(Generic[Item]):
    """A queue whose items are worked on a few at a time. An item that is added while it waits is worked on once."""

    def __init__(self, clock: Clock, work: Callable[[Item], None]) -> None:
        self._clock, self._work = clock, work
        self._waiting: dict[Item, None] = {}
        self._is_busy = False

    def add(self, items: Iterable[Item]) -> None:
        """Queue `items`. If nothing was waiting, the first few are worked on at once."""
        self._waiting.update(dict.fromkeys(items))
        if not self._is_busy:
            self._take_turn()

    def _take_turn(self) -> None:
        self._is_busy = True
        for item in list(islice(self._waiting, JOBS_PER_TURN)):
            del self._waiting[item]
            self._work(item)
        self._is_busy = bool(self._waiting)
        if self._is_busy:
            call_next_turn(self._clock, self._take_turn)


class Lookups:
    """Keeps a node that names ever more jobs from swamping the records, through which a leader must renew its term."""

    def __init__(self) -> None:
        self._under_way = Counter[str]()

    def has_room(self, node: str) -> bool:
        return self._under_way[node] < LOOKUPS_AT_ONCE

    async def counted(self, node: str, look_up: Callable[[], Awaitable[_Found]]) -> _Found:
        self._under_way[node] += 1
        try:
            return await look_up()
        finally:
            self._under_way[node] -= 1
