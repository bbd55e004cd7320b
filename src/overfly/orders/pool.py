"""The pool of shared tiles: which orders share, which cells serve each, and when a cell is needed no more. No I/O.

An order shares if its place is crowded with orders that repeat each other's ground, or if it needs fewer new cells than
it has tiles. So a lone order never does, and no rule looks ahead.

A cell serves only orders that start no later than it does, so that it is captured after each one's start whatever
becomes of its plan. That is why a new cell is held for a while: the orders that come meanwhile share it.

Nothing here needs to be stored. Ground control keeps every promise for the cells and for the jobs that merge them, and
keeps a cell's product for as long as one of those needs it. A pool that starts empty only shares less. It knows and
cancels only the cells that it has asked for itself, and no other pool uses those.
"""

import heapq
import math
from collections.abc import Awaitable
from dataclasses import dataclass, field
from datetime import datetime
from typing import Protocol

from msgspec.structs import replace

from overfly.model.future import Future, attempt
from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S
from overfly.model.policy import PoolPolicy
from overfly.orbits.light import start_of
from overfly.orders.cells import Cell, Shape, cell_steps, cells_under, merging_steps, shape_of
from overfly.orders.crowds import Crowds, Wish, is_about


class CellJobs(Protocol):
    """What the pool needs of ground control."""

    def submit(self, cell: Job) -> Awaitable[float | None]:
        """Return the job's start once it is admitted, or None if it is not."""

    def cancel(self, key: str) -> None:
        """Cancel the job, unless it has ended."""


@dataclass(eq=False)
class _Booking:
    """One capture of a cell."""

    cell: Cell
    job: Job
    wish: Wish
    """What it serves. Its start is the latest that an order may have."""
    admitted: Future[float | None] = field(default_factory=Future)
    users: set[str] = field(default_factory=set)
    is_cancellable: bool = True

    @property
    def due_s(self) -> float:
        return self.wish.start_s + self.job.deadline_s


class Pool:
    def __init__(self, policy: PoolPolicy, epoch: datetime, prefix: str, jobs: CellJobs) -> None:
        """The cells' keys begin with `prefix`, which no other job's may."""
        self._policy, self._epoch, self._prefix, self._jobs = policy, epoch, prefix, jobs
        self._crowds = Crowds(policy)
        self._open: dict[Cell, list[_Booking]] = {}
        """The bookings that further orders may use."""
        self._by_start: list[tuple[float, int, _Booking]] = []
        self._used: dict[str, list[_Booking]] = {}
        self._count = 0

    async def job_for(self, order: Job, placed_s: float, now_s: float) -> Job:
        """Return what to submit for an order of `placed_s`: a job that merges cells, or else the order.

        All of those cells have been admitted. Once that job has been refused or has ended, `release` the order.
        """
        if (shape := shape_of(order)) is None:
            return order
        while self._by_start and self._by_start[0][0] < now_s:
            self._close(heapq.heappop(self._by_start)[-1])
        start_s = start_of(order, self._epoch, placed_s)
        wish = Wish(start_s, order.key, order.priority == "urgent", shape.tile_mb, shape.terms)
        steps = self._share(order, shape, wish, now_s)
        self._crowds.add(wish, shape, now_s)
        if steps is None:
            return order
        starts_s = [await booking.admitted for booking in self._used[order.key]]
        if all(it is not None and it >= start_s for it in starts_s):
            not_before_s = order.not_before_s if order.start == "now" else start_s - placed_s
            return replace(order, steps=steps, start="now", not_before_s=not_before_s)
        self.release(order.key)
        return order

    def release(self, key: str, *, is_delivered: bool = False) -> None:
        """Note that an order needs its cells no more, and cancel those that no other does."""
        for booking in self._used.pop(key, ()):
            booking.users.remove(key)
            booking.is_cancellable &= not is_delivered
            if not booking.users and booking.is_cancellable:
                self._close(booking)
                self._jobs.cancel(booking.job.key)

    def _share(self, order: Job, shape: Shape, wish: Wish, now_s: float) -> tuple[Step, ...] | None:
        """Book cells for an order and return the steps that merge them, unless it is to have captures of its own."""
        policy = self._policy
        hold_s = min(policy.hold_s, policy.hold_share * order.deadline_s)
        cells_start_s = max(wish.start_s + min(policy.lead_s, hold_s), now_s + hold_s)
        is_held = wish.start_s < now_s + hold_s
        # Routine orders must not hold up an urgent one that could be captured at once.
        only_urgent = wish.is_urgent and is_held
        crowd = self._crowds.around(wish, shape, only_urgent=only_urgent)
        if (
            not crowd.repeats
            or cells_start_s - now_s > MAX_NOT_BEFORE_S
            or not (outlines := cells_under(shape))
        ):
            return None

        def serves(booking: _Booking) -> bool:
            offer, due_s = booking.wish, wish.start_s + order.deadline_s
            return (
                wish.start_s <= offer.start_s <= wish.start_s + hold_s
                and booking.due_s <= due_s + policy.lead_s
                and offer.terms == wish.terms
                and booking.job.if_cloudy == order.if_cloudy
                and wish.tile_mb <= offer.tile_mb
                and is_about(offer.tile_mb, _rounded_up(wish.tile_mb))
                and (offer.is_urgent or not only_urgent)
            )

        found = {cell: next(filter(serves, self._open.get(cell, ())), None) for cell in outlines}
        is_crowded = crowd.repeats >= (policy.repeats_at_once if is_held else policy.repeats_ahead)
        if not is_crowded and list(found.values()).count(None) >= len(shape.captures):
            return None
        offer = wish._replace(start_s=cells_start_s, tile_mb=_rounded_up(crowd.tile_mb))
        deadline_s = wish.start_s + order.deadline_s - min(policy.merge_s, hold_s) - cells_start_s
        if deadline_s <= 0:
            return None
        like = Job(
            "", (), order.priority, deadline_s, math.ceil(cells_start_s - now_s) + 1, "now", order.if_cloudy
        )
        used = self._used[order.key] = [it or self._book(cell, offer, like) for cell, it in found.items()]
        for booking in used:
            booking.users.add(order.key)
        return merging_steps(shape, {booking.job.key: outlines[booking.cell] for booking in used})

    def _book(self, cell: Cell, offer: Wish, like: Job) -> _Booking:
        self._count += 1
        steps = cell_steps(cell, offer.terms, offer.tile_mb)
        booking = _Booking(cell, replace(like, key=f"{self._prefix}{self._count}", steps=steps), offer)
        self._open.setdefault(cell, []).append(booking)
        heapq.heappush(self._by_start, (offer.start_s, self._count, booking))

        async def admit() -> float | None:
            if (start_s := await self._jobs.submit(booking.job)) is None:
                booking.is_cancellable = False
                self._close(booking)
            return start_s

        attempt(admit(), booking.admitted)
        return booking

    def _close(self, booking: _Booking) -> None:
        if booking in (others := self._open.get(booking.cell, [])):
            others.remove(booking)
            if not others:
                del self._open[booking.cell]


def _rounded_up(size_mb: float) -> float:
    """Return the next of 1, 1.5, 2, 2.5 and so on to 10, times a power of ten, so that cells come in few sizes."""
    step_mb: float = 10 ** math.floor(math.log10(size_mb)) / 2
    return max(size_mb, math.ceil(size_mb / step_mb - 1e-9) * step_mb)
