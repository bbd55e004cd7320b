"""The pool of shared tiles: which orders share, which cells serve each, and when a cell is needed no more. No I/O.

An order shares if it needs fewer new cells than it has tiles. It also does if its place is crowded with orders that
repeat each other's ground, and they come so fast that its new cells will be used again. So a lone order never shares,
and no rule knows of later orders.

A cell serves only orders that start no later than it does, so that it is captured after each one's start whatever
becomes of its plan. That is why a new cell is held for a while: the orders that come meanwhile share it.

The pool asks before it books. A dry run of the order's own captures says whether its owner's limits have room for the
cells, and when the order would arrive without them. It shares only if it then arrives at most `hold_s` later. An order
that gets no answer has its own captures.

Nothing here needs to be stored. Ground control keeps every promise for the cells and for the jobs that merge them, and
keeps a cell's product for as long as one of those needs it. A pool that starts empty only shares less. It knows and
discards only the cells that it has asked for itself, and no other pool uses those.
"""

import heapq
import math
from collections import deque
from collections.abc import Awaitable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from itertools import chain
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from overfly.model.calls.principal import FIRST_OPERATOR, POOL, Principal
from overfly.model.future import Future, attempt
from overfly.model.jobs.job import Job, Limit, Outline, Step
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S
from overfly.model.policy import PoolPolicy
from overfly.orbits.light import start_of
from overfly.orders.cells import (
    Cell,
    Shape,
    cell_steps,
    cells_under,
    is_coarser_from_cells,
    merging_steps,
    shape_of,
)
from overfly.orders.crowds import Crowds, Wish, is_about

_KEPT_S = 2 * 86_400
"""An order that is not released so long after its deadline is forgotten, and its cells are left alone."""


class Forecast(NamedTuple):
    """The answer to a dry run."""

    expected_s: float = math.inf
    """When the job would be delivered. It is infinite if the job would be refused."""
    limit: Limit | None = None


class CellJobs(Protocol):
    """What the pool needs of ground control."""

    def new_key(self) -> str:
        """Return a key that no job has."""

    def dry_run(self, job: Job, who: Principal) -> Awaitable[Forecast | None]:
        """Return what the job would get, or None if ground control does not say."""

    def submit(self, cell: Job) -> Awaitable[float | None]:
        """Return the job's start once it is admitted, or None if it is not."""

    def discard(self, key: str) -> None:
        """Cancel a job that no order needs any more. If it has been delivered, its product may go."""


@dataclass(eq=False)
class _Booking:
    """One capture of a cell."""

    cell: Cell
    job: Job
    wish: Wish
    """What it serves. Its start is the latest that an order may have."""
    admitted: Future[float | None] = field(default_factory=Future)
    users: set[str] = field(default_factory=set)

    @property
    def due_s(self) -> float:
        return self.wish.start_s + self.job.deadline_s


class _Choice(NamedTuple):
    """How an order could be served. Nothing has been booked for it yet."""

    outlines: dict[Cell, Outline]
    found: dict[Cell, _Booking | None]
    offer: Wish
    like: Job
    """What the new cells would serve, and the terms of their jobs."""

    @property
    def new(self) -> list[Cell]:
        return [cell for cell, booking in self.found.items() if booking is None]

    @property
    def captured_mb(self) -> float:
        return sum((it.wish if it else self.offer).tile_mb for it in self.found.values())

    def job_of(self, cell: Cell, key: str) -> Job:
        return replace(self.like, key=key, steps=cell_steps(cell, self.offer.terms, self.offer.tile_mb))


class _Share(NamedTuple):
    """How an order is served."""

    bookings: list[_Booking]
    steps: tuple[Step, ...]
    start_s: float
    kept_until_s: float


class Pool:
    def __init__(
        self,
        policy: PoolPolicy,
        epoch: datetime,
        jobs: CellJobs,
        sites: Sequence[str],
        usual_m: Mapping[str, float],
    ) -> None:
        """`sites` are those that can merge, and `usual_m` has the fleet's resolution for each recipe."""
        self._sites, self._usual_m = deque(sites), usual_m
        self._policy, self._epoch, self._jobs = policy, epoch, jobs
        self._merging_s = min(policy.merge_s, policy.hold_s / 3)
        """So much of the hold is left for merging the cells."""
        self._crowds = Crowds(policy)
        self._open: dict[Cell, list[_Booking]] = {}
        """The bookings that further orders may use."""
        self._by_start: list[tuple[float, int, _Booking]] = []
        self._shares: dict[str, _Share] = {}
        self._by_due: list[tuple[float, str]] = []
        self._count = 0

    def may_share(self, order: Job, now_s: float, who: Principal) -> bool:
        """Return whether `job_for` would have anything to ask of ground control just now."""
        asked = self._wish_of(order, now_s, now_s, who)
        return bool(asked and self._choose(order, *asked))

    async def job_for(
        self, order: Job, placed_s: float, now_s: float, who: Principal = FIRST_OPERATOR
    ) -> Job:
        """Return what to submit for an order of `placed_s`: a job that merges cells, or else the order itself.

        All of those cells have been admitted. Once that job has been refused or has ended, `release` the order.
        Until then, it gets the same cells again, since an earlier try may have been admitted.
        """
        if (asked := self._wish_of(order, placed_s, now_s, who)) is None:
            return order
        (shape, wish), by_s = asked, math.inf
        self._crowds.add(wish, shape, now_s)
        if order.key not in self._shares:
            by_s = await self._share_if_worthwhile(order, shape, wish, who)
        if (share := self._shares.get(order.key)) is None:
            return order
        starts_s = [await booking.admitted for booking in share.bookings]
        if all(it is not None and it >= share.start_s for it in starts_s):
            not_before_s = order.not_before_s if order.start == "now" else wish.start_s - placed_s
            merging = replace(order, steps=share.steps, start="now", not_before_s=not_before_s)
            if by_s == math.inf or await self._arrives(merging, replace(who, merges_cells=True), by_s):
                return merging
        self.release(order.key)
        return order

    def _wish_of(
        self, order: Job, placed_s: float, now_s: float, who: Principal
    ) -> tuple[Shape, Wish] | None:
        """An analyst's own orders are no crowd for that analyst, since cells are free of fair shares."""
        if (shape := shape_of(order)) is None or is_coarser_from_cells(shape, self._usual_m):
            return None
        self._forget(now_s)
        start_s, customer = start_of(order, self._epoch, placed_s), who.owner if who.quota else None
        is_urgent = order.priority == "urgent"
        return shape, Wish(start_s, order.key, customer, is_urgent, shape.tile_mb, shape.terms, now_s)

    async def _share_if_worthwhile(self, order: Job, shape: Shape, wish: Wish, who: Principal) -> float:
        """Book cells for an order, unless it is to have captures of its own. Return by when it must then arrive.

        An owner who is over a fair share may still use the cells that others have booked.
        """
        if (choice := self._choose(order, shape, wish)) is None:
            return math.inf
        more_mb = choice.captured_mb - sum(capture.size_mb for capture in shape.captures)
        own = await self._jobs.dry_run(order, _with_less_quota(who, more_mb))
        if own is None or (own.limit and (choice.new or own.limit != "fair_share")):
            return math.inf
        by_s = own.expected_s + self._policy.hold_s
        # One new cell stands for all. The others may come a little later, and must then be merged.
        first_by_s = by_s - self._merging_s / 2
        if choice.new and not await self._arrives(choice.job_of(choice.new[0], order.key), POOL, first_by_s):
            return math.inf
        # Other orders may have booked or released cells meanwhile.
        if (choice := self._choose(order, shape, wish)) and not (own.limit and choice.new):
            self._share(order, shape, wish, choice)
        return by_s

    async def _arrives(self, job: Job, who: Principal, by_s: float) -> bool:
        forecast = await self._jobs.dry_run(job, who)
        return forecast is not None and forecast.expected_s < by_s

    def release(self, key: str) -> None:
        """Note that an order needs its cells no more, and discard those that no other does."""
        for booking in self._shares.pop(key).bookings if key in self._shares else ():
            booking.users.remove(key)
            if not booking.users:
                self._close(booking)
                booking.admitted.when_done(partial(self._discard, booking))

    def _discard(self, booking: _Booking) -> None:
        if booking.admitted.result() is not None:
            self._jobs.discard(booking.job.key)

    def _forget(self, now_s: float) -> None:
        while self._by_start and self._by_start[0][0] < now_s:
            self._close(heapq.heappop(self._by_start)[-1])
        while self._by_due and self._by_due[0][0] < now_s:
            _, key = heapq.heappop(self._by_due)
            if key in self._shares and self._shares[key].kept_until_s < now_s:
                del self._shares[key]

    def _choose(self, order: Job, shape: Shape, wish: Wish) -> _Choice | None:
        """Return the cells that would serve an order, or None if it is to have captures of its own."""
        policy, now_s = self._policy, wish.placed_s
        hold_s = min(policy.hold_s - self._merging_s, policy.hold_share * order.deadline_s)
        cells_start_s = max(wish.start_s + min(policy.lead_s, hold_s), now_s + hold_s)
        # Routine orders must not hold up an urgent one that could be captured at once.
        only_urgent = wish.is_urgent and wish.start_s < now_s + hold_s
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
                and wish.tile_mb <= offer.tile_mb
                and is_about(offer.tile_mb, _rounded_up(wish.tile_mb))
                and (offer.is_urgent or not only_urgent)
            )

        found = {cell: next(filter(serves, self._open.get(cell, ())), None) for cell in outlines}
        new, tiles = [cell for cell, booking in found.items() if booking is None], len(shape.captures)
        if len(new) >= tiles and (
            crowd.repeats < policy.repeats
            or tiles + self._crowds.to_come(wish, new, cells_start_s - now_s, only_urgent=only_urgent)
            < policy.reuse * len(new)
        ):
            return None
        offer = wish._replace(start_s=cells_start_s, tile_mb=_rounded_up(crowd.tile_mb))
        deadline_s = wish.start_s + order.deadline_s - min(policy.merge_s, hold_s) - cells_start_s
        if deadline_s <= 0:
            return None
        like = Job("", (), order.priority, deadline_s, math.ceil(cells_start_s - now_s) + 1)
        return _Choice(
            outlines,
            found,
            offer,
            replace(like, sites=self._sites_near(next(iter(outlines)), found.values())),
        )

    def _share(self, order: Job, shape: Shape, wish: Wish, choice: _Choice) -> None:
        if choice.like.sites == self._next_sites:
            self._sites.rotate(self._policy.sites)
        used = [it or self._book(cell, choice) for cell, it in choice.found.items()]
        for booking in used:
            booking.users.add(order.key)
        steps = merging_steps(shape, {booking.job.key: choice.outlines[booking.cell] for booking in used})
        share = self._shares[order.key] = _Share(
            used, steps, wish.start_s, wish.start_s + order.deadline_s + _KEPT_S
        )
        heapq.heappush(self._by_due, (share.kept_until_s, order.key))

    def _sites_near(self, cell: Cell, found: Iterable[_Booking | None]) -> tuple[str, ...]:
        """Return where an order's new cells go: to where its other cells, or any nearby, do. New places take turns."""
        nearby = (it for other in cell.around(self._policy.reach_cells) for it in self._open.get(other, ()))
        if like := next(filter(None, chain(found, nearby)), None):
            return like.job.sites
        return self._next_sites

    @property
    def _next_sites(self) -> tuple[str, ...]:
        return tuple(self._sites)[: self._policy.sites]

    def _book(self, cell: Cell, choice: _Choice) -> _Booking:
        self._count += 1
        booking = _Booking(cell, choice.job_of(cell, self._jobs.new_key()), choice.offer)
        self._open.setdefault(cell, []).append(booking)
        heapq.heappush(self._by_start, (choice.offer.start_s, self._count, booking))

        async def admit() -> float | None:
            if (start_s := await self._jobs.submit(booking.job)) is None:
                self._close(booking)
            return start_s

        attempt(admit(), booking.admitted)
        return booking

    def _close(self, booking: _Booking) -> None:
        if booking in (others := self._open.get(booking.cell, [])):
            others.remove(booking)
            if not others:
                del self._open[booking.cell]


def _with_less_quota(who: Principal, less_mb: float) -> Principal:
    """Return `who` with so much less room for data, so that a dry run counts a job as that much larger."""
    if who.quota is None or who.quota.has_share_of_storage:
        return who
    capture_gb = max(0, who.quota.capture_gb - math.ceil(less_mb / 1000))
    return replace(who, quota=replace(who.quota, capture_gb=capture_gb))


def _rounded_up(size_mb: float) -> float:
    """Return the next of 1, 1.5, 2, 2.5 and so on to 10, times a power of ten, so that cells come in few sizes."""
    step_mb: float = 10 ** math.floor(math.log10(size_mb)) / 2
    return max(size_mb, math.ceil(size_mb / step_mb - 1e-9) * step_mb)
