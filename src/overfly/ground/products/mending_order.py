"""The order in which a site mends the products that it lacks.

Where lines are limited, a repair can take hours, and only a product that is at one site may take jobs' slots. So the
other sites are first asked about each product, and one that two of them have *can wait* for all the rest.
"""

from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from overfly.model.future import spawn
from overfly.model.jobs.job import Delivery

ASKED_AT_ONCE = 16


@dataclass(eq=False)
class MendingOrder:
    _delivery: Callable[[str], Delivery]
    _can_wait: Callable[[str, Delivery], Awaitable[bool]] | None
    """Finds out whether a product can wait. Without it, none does."""
    _on_sorted: Callable[[], None]
    first: deque[str] = field(default_factory=deque)
    first_mb: float = 0
    last: deque[str] = field(default_factory=deque)
    """The products that can wait."""
    _unsorted: deque[str] = field(default_factory=deque)
    _sorters: int = 0

    @property
    def is_sorted(self) -> bool:
        return not self._sorters

    def add(self, key: str) -> None:
        if self._can_wait is None:
            return self._put_first(key)
        self._unsorted.append(key)
        if self._sorters < ASKED_AT_ONCE:
            self._sorters += 1
            spawn(self._sort(self._can_wait))

    def take_first(self) -> str:
        key = self.first.popleft()
        self.first_mb = self.first_mb - self._delivery(key).size_mb if self.first else 0
        return key

    def sort_again(self) -> None:
        """Ask again about the products that can wait, since one of their two sites may have gone."""
        waiting, self.last = self.last, deque()
        for key in waiting:
            self.add(key)

    def _put_first(self, key: str) -> None:
        self.first.append(key)
        self.first_mb += self._delivery(key).size_mb

    async def _sort(self, can_wait: Callable[[str, Delivery], Awaitable[bool]]) -> None:
        while self._unsorted:
            key, last = self._unsorted.popleft(), self.last
            if not await can_wait(key, self._delivery(key)):
                self._put_first(key)
                self._on_sorted()
            else:
                (last if last is self.last else self._unsorted).append(key)
        self._sorters -= 1
        self._on_sorted()
