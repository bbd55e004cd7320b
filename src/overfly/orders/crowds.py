"""Remembers where and for when tiles have been ordered, to tell whether a new order meets a crowd."""

import heapq
from collections.abc import Iterable
from typing import NamedTuple

from overfly.model.jobs.job import Step
from overfly.model.policy import PoolPolicy
from overfly.orders.cells import Cell, Shape

_FORESIGHT = 4
"""A pace is taken to last for no more than this many times as long as it has been seen."""


class Wish(NamedTuple):
    """What one order asks of each of its tiles."""

    start_s: float
    key: str
    customer: str | None
    is_urgent: bool
    tile_mb: float
    terms: Step
    placed_s: float


class Crowd(NamedTuple):
    repeats: int
    """How many of its tiles lie in a cell in which another order has one."""
    tile_mb: float
    """The size of a tile that would serve all of it."""


class Crowds:
    def __init__(self, policy: PoolPolicy) -> None:
        self._policy = policy
        self._wishes: dict[Cell, dict[str, Wish]] = {}
        self._by_start: list[tuple[float, str, Cell]] = []

    def add(self, wish: Wish, shape: Shape, now_s: float) -> None:
        """Note an order. One that is asked for again counts once."""
        while self._by_start and self._by_start[0][0] < now_s - self._policy.span_s:
            start_s, key, cell = heapq.heappop(self._by_start)
            if (old := self._wishes.get(cell, {}).get(key)) and old.start_s == start_s:
                del self._wishes[cell][key]
                if not self._wishes[cell]:
                    del self._wishes[cell]
        for cell in dict.fromkeys(Cell.at(it.lat, it.lon) for it in shape.captures):
            self._wishes.setdefault(cell, {})[wish.key] = wish
            heapq.heappush(self._by_start, (wish.start_s, wish.key, cell))

    def around(self, wish: Wish, shape: Shape, *, only_urgent: bool) -> Crowd:
        """Return the other orders nearby with which this one could share."""
        first, repeats, tile_mb = shape.captures[0], 0, wish.tile_mb
        for cell in Cell.at(first.lat, first.lon).around(self._policy.reach_cells):
            sizes_mb = [it.tile_mb for it in self._like(wish, cell, only_urgent=only_urgent)]
            repeats, tile_mb = repeats + max(len(sizes_mb) - 1, 0), max([tile_mb, *sizes_mb])
        return Crowd(repeats, tile_mb)

    def to_come(self, wish: Wish, cells: Iterable[Cell], within_s: float, *, only_urgent: bool) -> float:
        """Return how many more tiles like this one would be ordered in `cells` within that time, at the pace so far."""
        placed_s = [it.placed_s for cell in cells for it in self._like(wish, cell, only_urgent=only_urgent)]
        seen_s = wish.placed_s - min(placed_s, default=wish.placed_s)
        return len(placed_s) * within_s / max(seen_s, within_s / _FORESIGHT, 1)

    def _like(self, wish: Wish, cell: Cell, *, only_urgent: bool) -> list[Wish]:
        """Return the other orders in a cell with which this one could share."""
        return [
            it
            for it in self._wishes.get(cell, {}).values()
            if abs(it.start_s - wish.start_s) <= self._policy.span_s
            if it.terms == wish.terms and it.key != wish.key and (it.is_urgent or not only_urgent)
            if is_about(it.tile_mb, wish.tile_mb) and (it.customer is None or it.customer != wish.customer)
        ]


def is_about(one_mb: float, other_mb: float) -> bool:
    """Return whether two tiles are near enough in size that the finer may stand for the other."""
    return max(one_mb, other_mb) <= 2 * min(one_mb, other_mb)
