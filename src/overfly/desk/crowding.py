"""Tells from the books which parts of a new order may share tiles, so that its dry run can count their hold. No I/O.

Only the clerk has a pool, and any desk answers a dry run. So this counts by the boxes of other orders' parts what
`orders/crowds.py` counts by their tiles, and leans towards finding a crowd.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime, timedelta
from functools import cache

from overfly.desk.progress import LONGEST_WAIT, terms_of
from overfly.imaging.grid import lon_stretch, wrap_lon
from overfly.model.calls.principal import Principal
from overfly.model.jobs.job import Job
from overfly.model.policy import PoolPolicy
from overfly.orbits.light import start_of
from overfly.orders.areas import Tile
from overfly.orders.cells import PITCH_DEG, Cell, shape_of
from overfly.orders.order import Order, Part
from overfly.orders.recipes import Terms, job_over


def has_own_captures(terms: Terms, standing: str | None) -> bool:
    """The periods of a standing order are compared pixel by pixel, so each has captures of its own."""
    return bool(terms.own_captures or standing)


class Crowding:
    def __init__(
        self, policy: PoolPolicy, epoch: datetime, orders: Iterable[Order], who: Principal, now: datetime
    ) -> None:
        self._policy, self._epoch, self._now, self._start_s = policy, epoch, now, cache(self._start_of)
        self._orders: dict[str, Order] = {}
        self._parts = defaultdict[Cell, list[tuple[str, Tile, int]]](list)
        for order in orders:
            is_recent = now < order.created + timedelta(seconds=order.terms.not_before_s) + LONGEST_WAIT
            is_own = who.quota and order.owner == who.owner
            if is_recent and not (is_own or has_own_captures(order.terms, order.standing)):
                self._orders[order.key] = order
                for middle, tiles in map(_middle_and_tiles, order.parts):
                    self._parts[Cell.at(middle.lat, middle.lon)].append((order.key, middle, tiles))

    def hold_s(self, job: Job, start_s: float) -> float:
        """Return how much later than with its own captures a part may arrive, which is to start at `start_s`."""
        if (shape := shape_of(job)) is None:
            return 0
        policy, first, tiles = self._policy, shape.captures[0], Counter[str]()
        for cell in Cell.at(first.lat, first.lon).around(policy.reach_cells + 2):
            for key, middle, count in self._parts.get(cell, ()):
                if abs(self._start_s(key, middle) - start_s) <= policy.span_s + policy.hold_s:
                    tiles[key] += count
        repeats = tiles.total() - max(tiles.values(), default=0)
        return policy.hold_s if repeats >= max(1, policy.repeats) else 0

    def _start_of(self, key: str, tile: Tile) -> float:
        """A part that waits is tried again and again, and so belongs to the crowd of the present."""
        order = self._orders[key]
        tried = self._now if any(map(order.wants, order.parts)) else order.created
        job = job_over([tile], "mosaic", terms_of(order, order.parts[0], tried))
        return start_of(job, self._epoch, (tried - self._epoch).total_seconds())


def _middle_and_tiles(part: Part) -> tuple[Tile, int]:
    west, south, east, north = part.bbox
    lat, width_deg = (south + north) / 2, (east - west) % 360
    sides = north - south, width_deg / lon_stretch(lat)
    return Tile(lat, wrap_lon(west + width_deg / 2)), math.prod(
        math.ceil(it / PITCH_DEG) or 1 for it in sides
    )
