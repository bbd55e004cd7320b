"""The one committer: planner workers propose side by side, and each proposal is checked and booked here."""

import heapq
import math
from collections.abc import Callable
from functools import partial
from itertools import count

from msgspec.structs import replace

from overfly.ground.control.outages import Outages
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.job import CAPTURE, Quote
from overfly.model.overview import Load
from overfly.model.plan import Plan, PlanRequest, Refusal
from overfly.model.ports import SiteHost
from overfly.orbits.contacts import ContactPlan
from overfly.planning.admission import Admission
from overfly.planning.ledger import Ledger
from overfly.planning.load import load_of

REPAIR, URGENT, ROUTINE, QUOTE = range(4)
_HANDICAP_WALL_S = (0.0, 5.0, 5.75, 8.0)
"""By rank. Repairs and urgent jobs pass others in the queue, but only so far, so that none can starve."""
BACKLOG_S = 120
"""A shorter wait for a planner follows the loss of any busy node. A longer one slows a clock that can be slowed."""
SWAMPED_S, SWAMPED_WALL_S = 900, 10
"""Once the wait is longer than both, new jobs are refused at once; urgent ones at twice that. A burst ends sooner."""
LEAST_AT_ONCE = 4
"""With fewer workers than this, a request waits at them for less than it takes to go stale."""
SATELLITES_PER_WORKER = 150
BEHIND_PER_WORKER = 4
"""One node's loss or return queues about this many requests at once."""
MOST_QUEUED = 2000
MOST_QUOTING = 2
"""Under way or queued, so that dry runs can never take all the planners from real jobs."""
MOST_TRIES = 12
LEAST_LEAD_WALL_S = 0.04
LEAD_HALF_LIFE_WALL_S = 3.0
MOST_LEAD_WALL_S = 5.0


def workers_wanted(fleet: Fleet) -> int:
    """Jobs and repairs come in step with the fleet. A worker that is not needed only sleeps."""
    return max(LEAST_AT_ONCE, math.ceil(len(fleet.satellites) / SATELLITES_PER_WORKER))


class Booker:
    def __init__(
        self, host: SiteHost, fleet: Fleet, outages: Outages, top_speed: Callable[[], float]
    ) -> None:
        self._host = host
        self._top_speed = top_speed
        self._fleet = fleet
        self._outages = outages
        self._stale_s = fleet.settings.order_guard_s / 2
        self._ledger = Ledger(fleet)
        self._queue: list[tuple[float, int, Future[None], float]] = []
        """Each with its place, its serial number, and when it came."""
        self._serial = count()
        self._planning = 0
        self._quoting = 0
        self._open = True
        self._asked_s: dict[str, float] = {}
        self._slowest = (0.0, 0.0)
        """The longest that a plan has lately taken from asking to sending its orders, and when."""
        host.planners.reset()

    def close(self) -> None:
        """The workers belong to the next term now."""
        self._open = False

    @property
    def is_behind(self) -> bool:
        return len(self._queue) > BEHIND_PER_WORKER * max(LEAST_AT_ONCE, self._host.planners.workers)

    @property
    def backlog_s(self) -> float:
        """The longest that a request has been waiting for its turn."""
        return max((self._host.now() - came_s for *_, came_s in self._queue), default=0.0)

    def load(self, contacts: ContactPlan) -> Load:
        return load_of(self._fleet, contacts, self._ledger, self._host.now())

    def book(self, plan: Plan) -> None:
        self._ledger.book(plan.bookings)
        if self._open:
            self._host.planners.book(plan.bookings)

    def unbook(self, plan: Plan) -> None:
        self._ledger.unbook(plan.bookings)
        if self._open:
            self._host.planners.unbook(plan.bookings)

    async def obtain(
        self, rank: int, request: Callable[[float], PlanRequest], by_s: float = math.inf
    ) -> Plan | Refusal:
        """A plan that is now booked, in place of the one it repairs. `request` is given the time to plan from."""
        if rank in (URGENT, ROUTINE) and self._is_swamped(rank):
            return Refusal("ground control has more jobs than it can plan; submit it again in a few minutes")
        await self._take_turn(rank)
        try:
            shunned: set[str] = set()
            for _ in range(MOST_TRIES):
                if not self._open:
                    break
                asked_s = self._host.now()
                asked = request(asked_s + self._lead_s())
                if shunned:
                    asked = replace(asked, avoid=asked.avoid | shunned)
                plan = await self._host.planners.plan(asked)
                if isinstance(plan, Refusal):
                    return plan
                if plan.delivery_s > by_s:
                    return Refusal("no sooner plan could be found")
                old = asked.progress.plan if asked.progress else None
                if crossed := self._outages.crossing(plan, asked.now_s).keys() - asked.avoid:
                    if shunned:  # there may be many more, and each would cost a try
                        shunned |= self._outages.during(asked_s, plan.delivery_s)
                    shunned |= crossed
                elif rank == QUOTE:
                    return plan  # the one kind that is not booked
                elif self._host.now() > asked.now_s + self._stale_s:
                    self._took(1.5 * (self._host.now() - asked_s))  # its orders would miss their contacts
                elif self._ledger.fits(plan.bookings, old.bookings if old else b""):
                    if old is not None:
                        self.unbook(old)
                    self.book(plan)
                    self._asked_s[plan.job] = asked_s
                    return plan
            raise Unavailable("the planners could not keep up")
        finally:
            self._end_turn()

    async def quote(self, request: Callable[[float], PlanRequest]) -> Quote | Refusal:
        """As a first plan would be made, but nothing is booked."""
        if self._quoting >= MOST_QUOTING:
            raise Unavailable("other dry runs are being planned")
        self._quoting += 1
        try:
            plan = await self.obtain(QUOTE, request)
        finally:
            self._quoting -= 1
        if isinstance(plan, Refusal):
            return plan
        asked = request(self._host.now())
        captures = [task for task in plan.tasks if task.op == CAPTURE]
        return Quote(
            asked.start_s,
            asked.due_s,
            first_capture_s=min(task.start_s for task in captures),
            expected_s=plan.delivery_s,
            earliest_deadline_s=Admission(asked, self._ledger, 0).earliest_deadline_s(plan.delivery_s),
            satellites=tuple(sorted({task.node for task in captures})),
        )

    def issued(self, plan: Plan) -> None:
        """The plan's orders are leaving now."""
        if plan.job in self._asked_s:
            self._took(self._host.now() - self._asked_s.pop(plan.job))

    def _lead_s(self) -> float:
        """How far ahead to plan from.

        An order that leaves late misses its look, and the repair is more work for a leader that is already
        behind. So the lead follows the recent worst, and a slow leader costs each job seconds instead.
        """
        speed, (took_s, at_s) = self._host.speed, self._slowest
        faded_s = took_s * math.pow(0.5, (self._host.now() - at_s) / (LEAD_HALF_LIFE_WALL_S * speed))
        return min(max(faded_s, LEAST_LEAD_WALL_S * speed), MOST_LEAD_WALL_S * speed)

    def _took(self, seconds: float) -> None:
        if seconds > self._lead_s():
            self._slowest = seconds, self._host.now()

    def _is_swamped(self, rank: int) -> bool:
        """A queue slows the clock, but ran up most of its wait before that. So wall time counts at the top speed."""
        limit_s = max(SWAMPED_S, SWAMPED_WALL_S * self._top_speed())
        return self.backlog_s > (2 * limit_s if rank == URGENT else limit_s)

    def _take_turn(self, rank: int) -> Future[None]:
        turn: Future[None] = Future()
        if not self._queue and self._has_room():
            self._planning += 1
            turn.resolve(None)
        elif rank != REPAIR and len(self._queue) >= MOST_QUEUED:
            turn.fail(Unavailable("too many jobs are waiting to be planned"))
        else:
            place_s = self._host.now() + _HANDICAP_WALL_S[rank] * self._host.speed
            heapq.heappush(self._queue, (place_s, next(self._serial), turn, self._host.now()))
        return turn

    def _end_turn(self) -> None:
        self._planning -= 1
        while self._queue and self._has_room():
            self._planning += 1
            self._host.at(self._host.now(), partial(heapq.heappop(self._queue)[2].resolve, None))

    def _has_room(self) -> bool:
        return self._planning < max(LEAST_AT_ONCE, self._host.planners.workers)
