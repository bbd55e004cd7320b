"""The second and third rings of repair, for one job: a new plan for what is left of it.

A repair never waits for a lost node. But most come back within minutes, with what they held, and by then the
repair may have cost half an hour. So good news is a reason to plan again too, and that plan is taken only if it
is clearly sooner. Most such tries gain nothing, so they are put off while the planners are behind.

A planned outage is met the same way, but ahead of time: the job is repaired as if the node were sure to go down.
"""

import math
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.control.belief import Belief
from overfly.ground.control.booking import REPAIR
from overfly.ground.control.news import News
from overfly.ground.control.office import Office
from overfly.ground.control.setbacks import SAFE_MARGIN_S, Setbacks
from overfly.ground.control.spares import Spares
from overfly.ground.records.schema import Live
from overfly.model.errors import Unavailable
from overfly.model.job import JobRecord
from overfly.model.messages import Bulletin, Dispatch, Report
from overfly.model.plan import Output, Plan, PlanRequest, Refusal, Task
from overfly.model.story import Cause, Chapter
from overfly.planning.standstill import standing_still

MOST_RERUNS = 8
"""Repairs that run a step again. A job has more to lose with each further capture, and gets one more for it."""
MANY_REVISIONS = 30
"""From this many on, a job is repaired only when it must be, and the more seldom the more it has had."""
GRACE_S = 4 * 3600
"""A late product is better than none, up to this long after the deadline."""
KEEP_TRYING_S = 3600
"""When no repair can be found, satellites may yet return and stores empty: try for this long past the deadline."""
RETRY_S = 300
HOLD_S = 3600
"""While none can be found, room for what the job holds is booked at least this far ahead."""
BETWEEN_REPAIRS_S = 45
OVERDUE_S = 75
WORTHWHILE_S = 150
TOO_LATE_TO_IMPROVE_S = 480
FAR_OFF_S = 5400
"""A repair that takes this long may rest on a copy that is gone, and nothing would show it until then."""
SETTLE_WALL_S = 1.0
"""A new leader listens for this long before it repairs anything."""


class Revision(NamedTuple):
    """A new plan, already booked in place of the old."""

    live: Live
    about: list[str]


class GivenUp(NamedTuple):
    reason: str


class Repairer:
    def __init__(self, office: Office, news: News, setbacks: Setbacks, first: Plan) -> None:
        self._office = office
        self._host = office.host
        self._news = news
        self._setbacks = setbacks
        self._spares = Spares(news, office.health)
        self._first_delivery_s = first.delivery_s
        self._rest_until_s = office.since_s + office.wall(SETTLE_WALL_S)
        self.about: list[str] = []
        """The nodes to blame for the latest setback."""
        self._former: Plan | None = None
        """The last plan whose captures a repair gave up for lost."""
        self._replaced: set[Output] = set()
        self._superseded: set[Output] = set()
        self._stuck_s = math.inf
        """Since when no search for a repair has found one."""
        self._held_s = -math.inf
        self._held: set[tuple[Output, str]] = set()
        """When room was last booked for the wait, and for which copies."""
        self._hopeful = False
        self._in_doubt = False
        self.look_ahead(first)

    def inherited(self) -> None:
        self._in_doubt = True

    def reported(self, bulletin: Bulletin, report: Report, plan: Plan) -> None:
        # What an earlier leader replaced is known only from those who still hold it.
        held = {holding.output for holding in report.held} - self._superseded
        self._replaced |= held.difference(task.output for task in plan.tasks)
        is_far_off = plan.revision > 1 and plan.delivery_s > self._host.now() + FAR_OFF_S
        unplanned = held if is_far_off or self._stuck_s < math.inf else self._replaced
        holdings = (holding for holding in report.held if holding.output in unplanned)
        if spare := self._spares.wanted(bulletin.node, holdings, self._host.now()):
            self._office.courier.send(bulletin.node, Dispatch(spare=spare))
        if bulletin.crowded and (plan.revision > 1 or self._news.missed):
            self._free_unneeded(bulletin.node, report, plan)
        if not report.on_plan:
            self._in_doubt = True
            for run in report.runs:
                if run.end_s >= bulletin.at_s:
                    booked_s = next((task.end_s for task in plan.tasks if task.output == run.output), 0)
                    self._hopeful |= run.end_s < booked_s - WORTHWHILE_S

    def _free_unneeded(self, node: str, report: Report, plan: Plan) -> None:
        """A job that was set back holds room that others have booked, so it gives up what it no longer needs."""
        needed = {plan.tasks[-1].output}
        for task in reversed(plan.tasks):
            if task.output in needed and task.output not in self._news.saved:
                needed.update(task.inputs)
        unneeded = self._superseded.union(task.output for task in plan.tasks) - needed
        if outputs := tuple(holding.output for holding in report.held if holding.output in unneeded):
            self._news.freed.update(outputs)
            self._office.courier.send(node, Dispatch(unneeded=outputs))

    def node_changed(self, node: str) -> None:
        self._in_doubt = True
        self._hopeful |= node not in self._office.health.down

    def look_ahead(self, plan: Plan) -> None:
        """The plan is new, or an outage has just been announced."""
        self._look_ahead_s = 0.0 if self._office.outages.crossing(plan, self._host.now()) else math.inf

    def due_s(self, plan: Plan) -> float:
        """When the job should next be reviewed."""
        return max(
            self._rest_until_s, 0 if self._in_doubt else min(self._look_ahead_s, plan.delivery_s + OVERDUE_S)
        )

    async def review(self, record: JobRecord, live: Live) -> Revision | GivenUp | None:
        self._in_doubt = False
        belief = self._believe(live, live.plan)
        try:
            if belief.is_delayed or belief.lacks_second_copy:
                self._look_ahead_s = math.inf  # a repair keeps clear of planned outages too
                return await self._mend(record, live, belief)
            self._stuck_s = math.inf
            self._setbacks.notice_slip(belief, live)
            if self._host.now() >= self._look_ahead_s and (moved := await self._move(record, live)):
                return moved
            if self._host.now() >= live.plan.delivery_s + OVERDUE_S:
                self._rest(BETWEEN_REPAIRS_S)
            may_improve = self._hopeful and not self._office.booker.is_behind
            return await self._improve(record, live) if may_improve else None
        except Unavailable:
            self._rest(BETWEEN_REPAIRS_S, then_review=True)
            return None

    def log_superseded(self, plan: Plan) -> None:
        """The ground cannot be sure that an attempt was never saved, so it waits for the new one to be."""
        if self._replaced:
            chosen = {task.output for task in plan.tasks}
            saved = {output.step for output in chosen if output in self._news.saved}
            for output in sorted(output for output in self._replaced - chosen if output.step in saved):
                self._replaced.remove(output)
                self._superseded.add(output)
                self._host.log("superseded", job=output.job, step=output.step, attempt=output.attempt)
                if self._former and any(task.output == output for task in self._former.tasks):
                    self._former = None

    async def _mend(self, record: JobRecord, live: Live, belief: Belief) -> Revision | GivenUp | None:
        delayed = belief.is_delayed
        # With no new cause, the last repair has not got round the old one.
        self.about = sorted(self._setbacks.causes(belief, live) or live.chapters[-1].about)
        cause: Cause = "plan_broken" if delayed else "copy_lost"
        self._setbacks.log(cause, self.about, live)
        if delayed and live.reruns >= MOST_RERUNS + sum(t.target is not None for t in live.plan.tasks) - 1:
            return GivenUp(f"given up after {live.reruns} repairs that ran a step again")
        request = partial(self._request, record, live, live.plan, afresh=False)
        plan = await self._office.booker.obtain(REPAIR, request)
        if not isinstance(plan, Refusal):
            self._stuck_s, self._held_s = math.inf, -math.inf
            self._rest(BETWEEN_REPAIRS_S * max(1, plan.revision / MANY_REVISIONS) ** 2)
            return self._revise(live, plan, cause)
        self._stuck_s = min(self._stuck_s, self._host.now())
        if delayed and self._host.now() > max(record.due_s, self._stuck_s) + KEEP_TRYING_S:
            return GivenUp(f"no new plan could be found ({plan.reason})")
        self._rest(RETRY_S, then_review=True)
        holding = self._hold_on(live) if delayed else None
        return self._revise(live, holding, cause) if holding else None

    def _hold_on(self, live: Live) -> Plan | None:
        """The same plan with room booked for the wait, unless it has enough."""
        office, now_s, progress = self._office, self._host.now(), self._believe(live, live.plan).progress()
        held = {(copy.output, copy.node) for copy in (*progress.copies, *progress.leftovers)}
        if now_s < self._held_s + HOLD_S and held <= self._held:
            return None
        self._held_s, self._held = now_s, held
        plan = standing_still(office.fleet, progress, now_s, max(now_s, live.plan.delivery_s) + 2 * HOLD_S)
        office.booker.unbook(live.plan)
        office.booker.book(plan)
        return plan

    async def _move(self, record: JobRecord, live: Live) -> Revision | None:
        """Off the nodes that will be out. Nothing has failed yet, so the job may not be made late for it."""
        self._look_ahead_s = math.inf
        leaving = self._office.outages.crossing(live.plan, self._host.now())
        foreseen = self._believe(live, live.plan, leaving)
        if not foreseen.is_delayed and not foreseen.lacks_second_copy:
            return None
        if live.reruns + 1 >= MOST_RERUNS or live.plan.revision > MANY_REVISIONS:
            return None
        self._look_ahead_s = self._host.now() + RETRY_S
        request = partial(self._request, record, live, live.plan, afresh=False)
        by_s = max(record.due_s - live.unseen_s - SAFE_MARGIN_S, live.plan.delivery_s)
        plan = await self._office.booker.obtain(REPAIR, request, by_s)
        if isinstance(plan, Refusal):
            return None
        self.about = sorted(leaving)
        self._rest(BETWEEN_REPAIRS_S)
        return self._revise(live, plan, "outage")

    async def _improve(self, record: JobRecord, live: Live) -> Revision | None:
        self._hopeful = False
        delivery_s = live.plan.delivery_s
        least_s = max(self._first_delivery_s + WORTHWHILE_S, self._host.now() + TOO_LATE_TO_IMPROVE_S)
        if delivery_s < least_s or live.plan.revision > MANY_REVISIONS or 2 * live.reruns > MOST_RERUNS:
            return None
        for basis in (self._with_former_attempts(live.plan), live.plan):
            if basis is not None:
                request = partial(self._request, record, live, basis, afresh=True)
                plan = await self._office.booker.obtain(REPAIR, request, by_s=delivery_s - WORTHWHILE_S)
                if not isinstance(plan, Refusal):
                    return self._revise(live, plan, "improved")
        return None

    def _with_former_attempts(self, plan: Plan) -> Plan | None:
        """The plan as if it had kept the attempts that it gave up, if any of those has turned up again."""
        if self._former is None:
            return None
        chosen = {task.output: task for task in plan.tasks}
        tasks = tuple(chosen.get(task.output, task) for task in self._former.tasks)
        outputs = {task.output for task in tasks}
        down = self._office.health.down
        found = {
            output for node, heard in self._news.heard.items() if node not in down for output in heard.held
        }
        if not found.intersection(outputs - chosen.keys()):
            return None
        self._news.dropped |= outputs - chosen.keys()
        shipments = tuple(shipment for shipment in plan.shipments if shipment.output in outputs)
        return replace(
            plan, tasks=tasks, shipments=shipments, protected=tuple(outputs.intersection(plan.protected))
        )

    def _revise(self, live: Live, plan: Plan, cause: Cause) -> Revision:
        chosen = {task.output for task in plan.tasks}
        replaced = [task for task in live.plan.tasks if task.output not in chosen]
        self._replaced = self._replaced.union(task.output for task in replaced) - chosen
        if any(task.target and task.start_s < self._host.now() for task in replaced):
            self._former = live.plan
        relied_on = live.relied_on | plan.nodes()
        reruns = live.reruns + any(map(self._may_have_run, replaced))
        chapter = Chapter(plan.revision, self._host.now(), plan.delivery_s, cause, tuple(self.about))
        runs = {run.output: run for run in live.runs + self._news.runs() if run.output in chosen}
        live = replace(
            live, chapters=(*live.chapters, chapter), runs=tuple(runs.values()), planned_by=self._host.name
        )
        return Revision(replace(live, plan=plan, relied_on=relied_on, reruns=reruns), self.about)

    def _may_have_run(self, task: Task) -> bool:
        """Only these count against the budget. A missed look or a full store must cost time and nothing else."""
        if task.output in self._news.ends_s:
            return True
        was_out = self._office.health.was_out(task.node, task.start_s, task.end_s)
        return task.start_s < self._host.now() and was_out

    def _rest(self, seconds: float, *, then_review: bool = False) -> None:
        self._rest_until_s = self._host.now() + seconds
        self._in_doubt |= then_review

    def _believe(self, live: Live, plan: Plan, leaving: dict[str, float] | None = None) -> Belief:
        office = self._office
        return Belief(
            office.fleet,
            plan,
            self._news,
            office.health.supposing(leaving) if leaving else office.health,
            product=live.job.product,
            now_s=self._host.now(),
            on_ground=self._news.on_ground(office.landed_since_s()),
            cut_off=office.cut_off(),
        )

    def _request(
        self, record: JobRecord, live: Live, basis: Plan, from_s: float, *, afresh: bool
    ) -> PlanRequest:
        leaving = self._office.outages.crossing(basis, self._host.now())
        progress = self._believe(live, basis, leaving).progress()
        # One witness is reason enough to plan round a node, but not to give up what it has.
        in_use = {copy.node for copy in progress.copies}
        in_use |= {task.node for task in basis.tasks if task.output.step in progress.waiting}
        avoid = (self._office.avoid() - in_use).union(leaving)
        return PlanRequest(live.job, from_s, record.start_s, record.due_s + GRACE_S, avoid, progress, afresh)
