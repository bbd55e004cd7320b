"""Plans one job, or what is left of one, on the capacity that others have left.

The planner starts with a quick search of the next hours, and climbs to wider and more thorough ones only if
that finds nothing in time. The searches do not depend on the deadline, so the delivery that a refusal quotes
is one that the job really gets when it comes back with a longer deadline.
"""

from datetime import UTC, datetime

from msgspec.structs import replace

from overfly.model.fleet import Crosslink, Elements, Fleet, GroundLink, Hardware, OpCost, Station
from overfly.model.job import CAPTURE, DOWNLINK, Job, Step
from overfly.model.plan import Plan, PlanRequest, Refusal
from overfly.orbits.contacts import ContactPlan
from overfly.orbits.routes import Router
from overfly.orbits.sky import Sky
from overfly.planning import refusals
from overfly.planning.admission import Admission
from overfly.planning.draft import Draft
from overfly.planning.ledger import Ledger, encode
from overfly.planning.overflights import Scene, scenes_of
from overfly.planning.placement import Placement
from overfly.planning.prices import Market
from overfly.planning.protection import protect
from overfly.planning.publish import UplinkFull, publish
from overfly.planning.reopen import reopen
from overfly.planning.repair import Remains
from overfly.planning.situation import TUNED_FOR_SATELLITES, Effort, Situation
from overfly.planning.timeline import try_book_all, undo
from overfly.planning.work import Shape, Work

_HOUR_S = 3600
LADDER = (
    Effort(looks_s=3000, gather_s=5400, deliver_s=9000, breadth=1, thorough=False),
    Effort(looks_s=3 * _HOUR_S, gather_s=4 * _HOUR_S, deliver_s=5 * _HOUR_S, breadth=2, thorough=True),
    Effort(looks_s=8 * _HOUR_S, gather_s=10 * _HOUR_S, deliver_s=12 * _HOUR_S, breadth=3, thorough=True),
    Effort(looks_s=20 * _HOUR_S, gather_s=24 * _HOUR_S, deliver_s=24 * _HOUR_S, breadth=4, thorough=True),
)
_HORIZON_S = 30 * _HOUR_S
"""Nothing is planned later than this after a job's start."""
_ORDER_DELAYS_S = (0, 64, 256, 1024)


class Planner:
    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self.ledger = Ledger(fleet)
        self._fleet, self._contacts = fleet, contacts
        self._sky, self._router = Sky(fleet), Router(fleet, contacts)
        self._market = Market(self._sky, self.ledger)
        self._sparseness = TUNED_FOR_SATELLITES / len(fleet.satellites)

    def plan(self, request: PlanRequest) -> Plan | Refusal:
        """Leaves the ledger as it was. For a repair, the old plan must still be booked in it."""
        shape = Shape(request.job, self._fleet)
        if reason := refusals.too_large(shape, self._fleet):
            return Refusal(reason)
        answer = self._search(request, shape)
        if (
            isinstance(answer, Refusal)
            and answer.reason != refusals.NO_MARGIN
            and self._needs_reserve(request, shape)
        ):
            return replace(answer, reason=refusals.RESERVED)
        return answer

    def _needs_reserve(self, request: PlanRequest, shape: Shape) -> bool:
        """Whether a refused routine job would meet its deadline on the capacity that is kept for others."""
        if request.progress or request.job.priority == "urgent":
            return False
        answer = self._search(replace(request, job=replace(request.job, priority="urgent")), shape)
        return isinstance(answer, Plan) or answer.reason == refusals.NO_MARGIN

    def _search(self, request: PlanRequest, shape: Shape) -> Plan | Refusal:
        old = request.progress.plan.bookings if request.progress else b""
        self.ledger.unbook(old)
        try:
            prices = self._market.prices(request.now_s)
            from_s = request.now_s
            for delay_s in _ORDER_DELAYS_S:
                reach = self._router.from_ground(from_s + delay_s, request.avoid, self._last_s(request))
                situation = Situation(self._fleet, self._contacts, self.ledger, request, reach, prices)
                try:
                    return self._plan(situation, shape)
                except UplinkFull as full:
                    undo(self.ledger.books, 0)
                    # In a sparse fleet, orders pile up for a pass that is further off than any delay.
                    if full.leaves_s > from_s + _ORDER_DELAYS_S[-1]:
                        from_s = full.leaves_s
            return Refusal(refusals.NO_UPLINK)
        finally:
            undo(self.ledger.books, 0)
            self.ledger.book(old)

    def _last_s(self, request: PlanRequest) -> int:
        """The search ends at the deadline, or later if it is cheap to learn what deadline would do."""
        from_s = max(request.now_s, request.start_s)
        curious_s = 0 if request.progress else _HOUR_S * min(max(4 * self._sparseness, 4), 24)
        return int(min(max(request.due_s, from_s + curious_s), from_s + _HORIZON_S))

    def _plan(self, situation: Situation, shape: Shape) -> Plan | Refusal:
        request = situation.request
        progress = (
            reopen(situation, request.progress) if request.progress and request.afresh else request.progress
        )
        remains = Remains(situation, shape, progress) if progress else None
        work = remains.work() if remains else Work.whole(shape)
        last_s = self._last_s(request)
        if remains and not self.ledger.fits(encode(remains.bookings(last_s + 1))):
            return Refusal(refusals.NOT_BOOKED)
        scenes = scenes_of(self._sky, situation, work.strands)
        looks_s = self._looks_s(LADDER[0])
        for scene in scenes:
            if unseen := scene.find(min(looks_s + 900, 2 * looks_s), last_s):
                beyond = " (Overfly plans up to a horizon of 30 hours)" if request.due_s > last_s else ""
                return Refusal(refusals.no_look(unseen) + beyond)
        stocked_s = (min(holders.values()) for pieces in work.stock.values() for holders in pieces)
        anchor_s = max(situation.now_s, 0, *stocked_s, *(scene.covered_s for scene in scenes))
        from_s = situation.now_s if remains else min(scene.first_s for scene in scenes)
        admission = Admission(request, self.ledger, situation.parts(max(shape.needs_mb().values())))
        late: list[tuple[Plan, Draft]] = []
        for effort in LADDER:
            if situation.urgent:
                effort = effort._replace(breadth=effort.breadth + 1)
            limit_s = min(anchor_s + effort.deliver_s, last_s)
            draft = Draft(
                situation, shape, situation.network(from_s, limit_s, effort), limit_s, admission.headroom
            )
            plan = self._draw(draft, work, scenes, min(anchor_s + effort.gather_s, limit_s), effort, remains)
            if plan and plan.delivery_s <= admission.deliver_by_s:
                return plan
            late += [(plan, draft)] if plan else []
            hopeless = plan is not None and anchor_s > admission.deliver_by_s
            if hopeless or (effort.thorough and (plan or limit_s == last_s)):
                break
        if not late:
            return Refusal(refusals.no_plan(draft.shortages))
        plan, draft = min(late, key=lambda tried: tried[0].delivery_s)
        deadline_s = admission.earliest_deadline_s(plan.delivery_s)
        if plan.delivery_s <= request.due_s:
            return Refusal(refusals.NO_MARGIN, deadline_s)
        parts = refusals.breakdown(request.job, plan, request.start_s)
        reason = refusals.too_slow(parts, anchor_s - request.start_s, draft.shortages)
        return Refusal(reason, deadline_s)

    def _looks_s(self, effort: Effort) -> int:
        """The span of looks to begin with."""
        return int(effort.looks_s * min(max(self._sparseness, 0.15), 1))

    def _draw(
        self,
        draft: Draft,
        work: Work,
        scenes: list[Scene],
        gather_by_s: int,
        effort: Effort,
        remains: Remains | None,
    ) -> Plan | None:
        if remains:
            try_book_all(draft.books, remains.bookings(draft.hold_until_s))
        delivery_s = Placement(draft, work, effort).place(scenes, self._looks_s(effort), gather_by_s)
        plan = None
        if delivery_s is not None:
            protected = protect(draft, work, delivery_s)
            plan = publish(draft, delivery_s, protected, remains)
        undo(draft.books, 0)
        return plan


def warm_up() -> None:
    """Compiles or loads every kernel, by planning a small job. Do it before forking."""
    epoch = datetime(2027, 1, 1, tzinfo=UTC)
    fleet = Fleet(
        name="warm-up",
        epoch=epoch,
        satellites=tuple(Elements(f"s{i}", epoch, 0.1, 0, 10 * i, 15) for i in range(2)),
        stations=(Station("station", 0, 0, 2, True),),
        satellite=Hardware(10_000, 40, 5),
        crosslink=Crosslink(2, 3000, 80, 1000, 200, 10, 120, 600, 10),
        ground_link=GroundLink(10, 400, 2, 30),
        ops={"mosaic": OpCost(50, 1)},
    )
    captures = tuple(Step(name, CAPTURE, lon=60, size_mb=10) for name in "ab")
    job = Job("warm-up", (*captures, Step("c", "mosaic", ("a", "b")), Step("d", DOWNLINK, ("c",))))
    planner = Planner(fleet, ContactPlan(fleet))
    plan = planner.plan(PlanRequest(job, 0, 0, 12 * _HOUR_S))
    assert isinstance(plan, Plan), plan
    planner.ledger.fits(plan.bookings)
