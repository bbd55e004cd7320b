"""Lets the parts that a site is to keep begin their fetches a few at a time.

A part that *can wait*, since two other sites have its product, begins only while no other kind is wanted. Nothing waits
for it in turn, however long it takes.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from overfly.model.future import Future


@dataclass(eq=False)
class Row:
    """The parts of one kind, by their modelled sizes."""

    waiting: deque[tuple[float, Future["Row"]]] = field(default_factory=deque)
    coming_mb: list[float] = field(default_factory=list)

    def __len__(self) -> int:
        return len(self.waiting) + len(self.coming_mb)

    @property
    def size_mb(self) -> float:
        return sum(self.coming_mb) + sum(size_mb for size_mb, _ in self.waiting)


class CopyQueue:
    def __init__(self, fits: Callable[[float], bool]) -> None:
        """`fits` says whether so many megabytes may be on their way together."""
        self._fits, self.first, self.last = fits, Row(), Row()

    def turn(self, size_mb: float, *, can_wait: bool) -> Future[Row]:
        """Return a future for the row in which a part may begin. The caller takes it out of `coming_mb` at the end."""
        (self.last if can_wait else self.first).waiting.append((size_mb, turn := Future[Row]()))
        self.let_in()
        return turn

    def let_in(self, *, is_stuck: bool = False) -> None:
        """Begin what may. If a fetch `is_stuck`, those that can wait get a turn too, or they might never have one."""
        self._let_in(self.first)
        if is_stuck or not self.first:
            self._let_in(self.last)

    def put_all_first(self) -> None:
        self.first.waiting += self.last.waiting
        self.last.waiting.clear()
        self.let_in()

    def _let_in(self, row: Row) -> None:
        while row.waiting and (not row.coming_mb or self._fits(sum(row.coming_mb) + row.waiting[0][0])):
            size_mb, turn = row.waiting.popleft()
            row.coming_mb.append(size_mb)
            turn.resolve(row)
