"""Remembers where and for when tiles have been ordered, to tell whether a new order meets a crowd."""

import heapq
from typing import NamedTuple

from overfly.model.jobs.job import Step
from overfly.model.policy import PoolPolicy
from overfly.orders.cells import Cell, Shape


class Wish(NamedTuple):
    """What one order asks of each of its tiles."""

    start_s: float
    key: str
    customer: str | None
    is_urgent: bool
    tile_mb: float
    terms: Step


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
            sizes_mb = [
                it.tile_mb
                for it in self._wishes.get(cell, {}).values()
                if abs(it.start_s - wish.start_s) <= self._policy.span_s
                if it.terms == wish.terms and it.key != wish.key and (it.is_urgent or not only_urgent)
                if is_about(it.tile_mb, wish.tile_mb)
                and (it.customer is None or it.customer != wish.customer)
            ]
            repeats, tile_mb = repeats + max(len(sizes_mb) - 1, 0), max([tile_mb, *sizes_mb])
        return Crowd(repeats, tile_mb)


def is_about(one_mb: float, other_mb: float) -> bool:
    """Return whether two tiles are near enough in size that the finer may stand for the other."""
    return max(one_mb, other_mb) <= 2 * min(one_mb, other_mb)
