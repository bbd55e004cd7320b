"""Decides when a job is planned again, and when it is given up.

A job is *reviewed* when telemetry shows it off plan, when a node that it depends on changes, when an outage is
announced, and when its product is overdue. A review estimates the job's state and acts on the first of these causes:

| cause | applies when | the new plan is taken if |
|---|---|---|
| `cloudy` | the mask has found a capture too cloudy: see `retakes.py` | it keeps the job on time |
| `plan_broken` | the product would come late, or never | there is one; on old news of a node, only if it is on time |
| `copy_lost` | a protected output is down to one holder: see `copies.py` | there is one |
| `outage` | the plan needs a node during its announced outage | it keeps the job on time |
| `improved` | after a repair, a node or a lost output is back, or a step began early | it is clearly sooner |

A plan whose commands are still held back is reviewed when they leave, since what is over by then does it no harm. Only
an announced outage, or a satellite that seems to be lost for good, has it planned again before.

A repair never waits for a lost node. But most nodes come back within minutes with all that they held, and by then the
repair may have cost half an hour. That is why the return of a node that was blamed causes a search for a faster plan.
Most such searches gain nothing, so they are spaced out, and are put off while the planners are behind.

Repairs that break one after another show that ground control does not yet know who is down. So each doubles the wait
for the next, up to `max_gap_s`. A job is *stalled* while it has no repair, and *parked* if that is because the fleet is
overcommitted: see `planning/headroom.py`. Only a job that a fault or cloud has set back is ever parked or given up.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.estimation.timetable import Outlook
from overfly.ground.jobs.actions import ExtendStorage, RequestPlan
from overfly.ground.jobs.attempts import Attempts
from overfly.ground.jobs.copies import Copies
from overfly.ground.jobs.events import Reported
from overfly.ground.jobs.precautions import Precautions
from overfly.ground.jobs.retakes import Retakes
from overfly.ground.jobs.setbacks import SAFE_MARGIN_S, Setbacks
from overfly.ground.jobs.settling import Settling
from overfly.ground.network.membership import BEAT_WALL_S
from overfly.ground.records.schema import LiveJob
from overfly.model.job import JobRecord
from overfly.model.messages import EXPIRY_S
from overfly.model.plan import Output, Plan, PlanRequest, Progress, Refusal
from overfly.planning.planner import HORIZON_S

_MAX_DOUBLINGS = 30
_MAX_SLACK_DOUBLINGS = 3


class GiveUp(NamedTuple):
    reason: str
    names_its_cause: bool = False


Decision = RequestPlan | ExtendStorage | GiveUp | None


@dataclass
class _Stall:
    """The state of a period in which the job needs a repair and every search for one has failed."""

    since_s: float | None = None
    extended: frozenset[tuple[Output, str]] = frozenset()
    """The copies for which the job's storage reservations were last extended."""


class Replanner:
    def __init__(
        self,
        state: FleetState,
        telemetry: JobTelemetry,
        attempts: Attempts,
        copies: Copies,
        setbacks: Setbacks,
        live: LiveJob,
        planners_are_behind: Callable[[], bool],
    ) -> None:
        self._state, self._telemetry, self._attempts, self._setbacks = state, telemetry, attempts, setbacks
        self._copies, self.retakes = copies, Retakes(state, telemetry, attempts, live)
        self._settling: Settling | None = None
        self._policy, self._planners_are_behind = state.fleet.policy.repair, planners_are_behind
        self._first_delivery_s, self._uplink_s = live.plan.delivery_s, live.plan.uplink_s
        self._not_before_s = 0.0
        self.needs_review = False
        self._may_improve = False
        self._improve_s = 0.0
        """The earliest time for the next search for a faster plan."""
        self._returned: set[str] = set()
        """The nodes that have come back since the last review."""
        self._stall = _Stall()
        self._planned_around: set[str] = set()
        """The nodes that had broken the plan by the time that a planner took the latest request."""
        self._precautions = Precautions(state, telemetry)
        self.blamed: list[str] = []
        """The nodes that are blamed for the latest setback."""
        self.check_outages(live.plan)

    @property
    def is_stalled(self) -> bool:
        return self._stall.since_s is not None

    @property
    def is_review_pending(self) -> bool:
        return (self.needs_review and not self._is_held_back) or self._outage_review_s < math.inf

    @property
    def _is_held_back(self) -> bool:
        return self._state.now_s < self._uplink_s

    # What calls for a review

    def reported(self, event: Reported, plan: Plan) -> None:
        self.retakes.reported(event.report.cloudy, plan)
        if self._attempts.revival.has_turned_up(event.telemetry.node, plan):
            self.needs_review, self._may_improve, self._improve_s = True, True, 0.0
        self.needs_review |= bool(event.report.behind)
        if not event.report.on_plan:
            self.needs_review = True
            for run in (run for run in event.report.runs if run.end_s >= event.telemetry.at_s):
                planned_s = next((task.end_s for task in plan.tasks if task.output == run.output), 0)
                self._may_improve |= run.end_s < planned_s - self._policy.min_gain_s

    def node_changed(self, node: str) -> None:
        self.needs_review = True
        if node not in self._state.detector.down:
            self._returned.add(node)

    def check_outages(self, plan: Plan) -> None:
        """Schedule a review if the plan needs a node during a planned outage. Call this for each new plan or outage."""
        self._outage_review_s = 0.0 if self._state.outages.crossing(plan, self._state.now_s) else math.inf

    def next_review_s(self, plan: Plan) -> float:
        state = self._state
        from_s = max(
            self._not_before_s,
            state.term.since_s + state.wall(self._policy.settle_wall_s),
            0 if state.is_in_touch else state.now_s + state.wall(BEAT_WALL_S),
        )
        if self._is_held_back:
            return max(from_s, min(self._uplink_s, self._outage_review_s, self._lost_s(plan)))
        due_s = (
            0 if self.needs_review else min(self._outage_review_s, plan.delivery_s + self._policy.overdue_s)
        )
        return max(from_s, min(due_s, self._improve_s if self._may_improve else math.inf))

    def _lost_s(self, plan: Plan) -> float:
        """Return when the first of the plan's satellites that are down will count as lost for good."""
        down = self._state.detector.down
        return min(down.get(task.node, math.inf) for task in plan.tasks) + self._policy.lost_s

    # The review

    def review(self, record: JobRecord, live: LiveJob) -> Decision:
        if self._is_held_back:
            is_lost = self._state.now_s >= self._lost_s(live.plan)
            return self._if_broken(record, live) if is_lost else self._if_outage_ahead(record, live)
        self.needs_review = False
        return self._first_decision(
            record, live, self._if_cloudy, self._if_broken, self._if_outage_ahead, self._if_good_news
        )

    def review_overdue(self, record: JobRecord, live: LiveJob) -> GiveUp:
        """Give up a job that is too late for any repair.

        If ground control has been away since the deadline, it notices only now what broke the plan, and logs that.
        """
        if self._state.term.listening_s > record.due_s and self._state.now_s >= self._settled_s:
            self._if_broken(record, live)
        if tiles := self.retakes.too_cloudy(live):
            # The mask has broken the plan at nodes that are well.
            self.blamed = [node for node in self.blamed if node in self._state.detector.down]
            return GiveUp(self.retakes.reason(live, tiles), names_its_cause=not self.blamed)
        return GiveUp(f"still not delivered {self._policy.grace_s / 3600:.0f} hours after its deadline")

    def put_off(self, until_s: float) -> None:
        """Note that the job may not be given up before `until_s`. It is reviewed again by then."""
        now_s = self._state.now_s
        next_s = self._settled_s if now_s < self._settled_s else now_s + self._policy.retry_s
        self._not_before_s, self.needs_review = min(until_s, next_s), True

    def keep_verdicts(self, record: JobRecord, live: LiveJob) -> ExtendStorage | None:
        """Return an action that saves the new verdicts of a job that waits to be given up, if there are any.

        A job's entry is written only with a new revision of its plan.
        """
        is_worthwhile = self._telemetry.has_unsaved_verdicts and self._state.now_s < record.due_s + EXPIRY_S
        return self._extend_storage(record, live) if is_worthwhile else None

    @property
    def _settled_s(self) -> float:
        """When the leader will have collected telemetry for long enough to tell what has broken."""
        return self._state.hearing_s + self._state.wall(self._policy.settle_wall_s)

    def review_lines(self, record: JobRecord, live: LiveJob) -> RequestPlan | None:
        """Request a repair for a product that is on the ground, but has lost its way over the lines to two sites.

        Such a job is not given up here, and none of its steps runs again, since idle time on the lines will do.
        Only a product that is stranded may have to come down again, or be made again.
        """
        self.needs_review = False
        estimate = JobEstimate(self._state, live.plan, self._telemetry)
        has_lost_its_way = self._telemetry.holders.stranded or (estimate.has_landed and estimate.is_delayed)
        rules = (self._if_broken,) if has_lost_its_way else ()
        decision = self._first_decision(record, live, *rules)
        return decision if isinstance(decision, RequestPlan) else None

    def _first_decision(
        self, record: JobRecord, live: LiveJob, *rules: Callable[[JobRecord, LiveJob], Decision]
    ) -> Decision:
        for rule in rules:
            if decision := rule(record, live):
                return decision
        if self._state.now_s >= live.plan.delivery_s + self._policy.overdue_s:
            self._wait(self._policy.min_gap_s)
        return None

    def _if_cloudy(self, record: JobRecord, live: LiveJob) -> Decision:
        """Request a plan that captures again the tiles that were too cloudy. It mends any other damage as well."""
        if not self.retakes.too_cloudy(live):
            return None
        self._outage_review_s, self._may_improve = math.inf, False
        blamed = JobEstimate(self._state, live.plan, self._telemetry).blamed()
        self.blamed = sorted(blamed & self._state.detector.down.keys())
        if self.blamed:
            self._setbacks.log("plan_broken", self.blamed, live)
        return RequestPlan("cloudy", live.plan, self.blamed, self.retakes.by_s(record, live))

    def _if_broken(self, record: JobRecord, live: LiveJob) -> Decision:
        """Request a repair if the plan would deliver late or never, or if an output has lost its second copy.

        Give up instead if the job is late and has used up its reruns.
        """
        patience_s = self._state.patience_s(live.plan, record.due_s - live.unseen_s)
        outlook = Outlook(is_hopeful=True, patience_s=patience_s)
        estimate = JobEstimate(self._state, live.plan, self._telemetry, outlook)
        is_delayed = estimate.is_delayed
        short = () if is_delayed else self._copies.short_of_backup(live.plan, estimate)
        if not is_delayed and not short:
            self._stall.since_s = None
            self._setbacks.notice_slip(estimate, live)
            return None
        self._outage_review_s = math.inf  # A repair keeps clear of announced outages too.
        causes = self._setbacks.causes(estimate, live, short)
        if not causes and estimate.is_behind:
            self.blamed = []
            request = RequestPlan("plan_broken" if is_delayed else "copy_lost", live.plan, self.blamed)
            return self._on_time_first(request, record, live, estimate)
        # If no new cause is found, keep blaming the nodes that caused the last repair.
        self.blamed = sorted(causes or live.revisions[-1].about)
        request = RequestPlan("plan_broken" if is_delayed else "copy_lost", live.plan, self.blamed)
        self._setbacks.log(request.cause, self.blamed, live)
        captures = sum(task.target is not None for task in live.plan.tasks)
        if is_delayed and self._may_hold(live, causes) and live.plan.delivery_s <= record.due_s:
            request = replace(request, by_s=record.due_s - live.unseen_s)
        elif is_delayed and live.reruns >= self._policy.max_reruns + captures - 1:
            return self._with_rescue(request, live) or GiveUp(
                f"given up after {live.reruns} repairs that ran a step again"
            )
        return self._on_time_first(request, record, live, estimate)

    def _on_time_first(
        self, request: RequestPlan, record: JobRecord, live: LiveJob, estimate: JobEstimate
    ) -> RequestPlan:
        """Return requests that end in `request`, and take only those precautions that cost no deadline and no plan.

        No slack, or another try where a scene could not be read, is better than a plan that is sure to be late.
        """
        on_time, may_be_late = replace(request, by_s=record.due_s - live.unseen_s), request.by_s == math.inf
        wants_slack = estimate.is_behind and self._slack_s(record, live) > 0
        ways: list[RequestPlan] = []
        if wants_slack and self._state.now_s < on_time.by_s:
            ways = [replace(on_time, has_slack=True), on_time]
        if may_be_late and estimate.is_delayed and self._precautions.may_relent_for_time:
            ways = [*(ways or [on_time]), replace(on_time, is_lenient=True)]
        if may_be_late and wants_slack:
            ways.append(replace(request, has_slack=True))
        for way in reversed(ways):
            request = replace(way, otherwise=request)
        return request

    def _may_hold(self, live: LiveJob, causes: set[str]) -> bool:
        """Return whether all that is known against the nodes in `causes` dates from before the plan was made.

        They may have been back by then. So the plan is not given up for one that is late, until one misses a contact.
        """
        detector, made_s = self._state.detector, live.revisions[-1].at_s
        is_old_news = all(node in detector.down and detector.troubled_s(node) < made_s for node in causes)
        return bool(causes) and is_old_news and self._state.now_s < live.plan.delivery_s

    def _if_outage_ahead(self, record: JobRecord, live: LiveJob) -> Decision:
        """Request a repair if a planned outage would break the plan.

        Nothing has failed yet, so the new plan is accepted only if it is safely on time or no later than the current
        one.
        """
        now_s, plan, policy = self._state.now_s, live.plan, self._policy
        if now_s < self._outage_review_s:
            return None
        self._outage_review_s, leaving = math.inf, self._state.outages.crossing(plan, now_s)
        foreseen = JobEstimate(self._state, plan, self._telemetry, Outlook(leaving))
        if not foreseen.is_delayed and not self._copies.short_of_backup(plan, foreseen):
            return None
        if live.reruns + 1 >= policy.max_reruns or plan.ordinal > policy.many_revisions:
            return None
        self._outage_review_s = now_s + policy.retry_s
        by_s = max(record.due_s - live.unseen_s - SAFE_MARGIN_S, plan.delivery_s)
        return RequestPlan("outage", plan, sorted(leaving), by_s)

    def _if_good_news(self, record: JobRecord, live: LiveJob) -> Decision:
        """Request a faster plan if a node has come back or a step has run early, and the gain may be worthwhile.

        If outputs that were thought lost have been reported again, a plan that reuses them is tried first.
        """
        now_s, plan, policy = self._state.now_s, live.plan, self._policy
        is_back = any(not self._returned.isdisjoint(revision.about) for revision in live.revisions)
        self._returned.clear()
        self._may_improve = (self._may_improve or is_back) and self._is_worth_improving(live)
        if not self._may_improve or now_s < self._improve_s:
            return None
        self._improve_s = now_s + policy.improve_gap_s
        if self._planners_are_behind():
            return None
        self._may_improve = False
        request = RequestPlan("improved", plan, self.blamed, plan.delivery_s - policy.min_gain_s)
        revived = self._attempts.revival.revive(plan)
        return replace(request, basis=revived, otherwise=request) if revived else request

    def _is_worth_improving(self, live: LiveJob) -> bool:
        """Return whether the job has lost time, has time left in which to win it back, and has repairs to spare."""
        plan, policy = live.plan, self._policy
        worthwhile_s = max(
            self._first_delivery_s + policy.min_gain_s, self._state.now_s + policy.too_late_to_improve_s
        )
        has_repairs = plan.ordinal <= policy.many_revisions and 2 * live.reruns <= policy.max_reruns
        return plan.delivery_s >= worthwhile_s and has_repairs

    # The planner's turn

    def plan_request(
        self, asked: RequestPlan, record: JobRecord, live: LiveJob, from_s: float
    ) -> PlanRequest:
        """Build the planner's input for planning the rest of the job from `from_s`.

        It holds the job's estimated progress under the plan `asked.basis`, and the nodes to avoid.
        """
        lost = live.settled & self._missing(asked.basis) if live.settled else ()
        basis = self.retakes.basis(asked.basis, live, asked.settle, lost)
        leaving = self._state.outages.crossing(basis, self._state.now_s)
        estimate = JobEstimate(self._state, basis, self._telemetry, Outlook(leaving))
        is_broken = asked.cause == "plan_broken" and estimate.is_delayed
        self._planned_around = (
            self._setbacks.causes(estimate, live).difference(leaving) if is_broken else set()
        )
        if asked.has_slack and estimate.is_behind and (slack_s := self._slack_s(record, live)):
            estimate = JobEstimate(self._state, basis, self._telemetry, Outlook(leaving, slack_s=slack_s))
        progress = self._progress(live, estimate)
        # Avoid nodes that are merely suspected, except those that hold the job's data or have its steps waiting.
        in_use = {copy.node for copy in progress.copies}
        in_use |= {task.node for task in basis.tasks if task.output.step in progress.waiting}
        if not self._precautions.trusts_trail(live.plan, progress):
            progress = replace(progress, trail=())
        avoid = (self._state.to_avoid() - in_use).union(
            leaving,
            self._precautions.to_avoid(live, self._planned_around, progress, is_lenient=asked.is_lenient),
        )
        contacts = self._state.detector.broken_contacts(from_s)
        broken = frozenset(c for c in contacts if avoid.isdisjoint((c.witness, c.peer)))
        is_retake = asked.cause == "cloudy" or asked.settle
        due_s = min(record.due_s + self._policy.grace_s, asked.by_s if is_retake else math.inf)
        return PlanRequest(
            live.job,
            from_s,
            record.start_s,
            due_s,
            avoid,
            progress,
            afresh=asked.cause == "improved",
            broken=broken,
            cloudy_s=self.retakes.cloudy_s(),
        )

    def _slack_s(self, record: JobRecord, live: LiveJob) -> float:
        """Return how much more a step that is behind may slip without breaking the next plan.

        It grows with each repair, but takes at most half of the time that is left to spare.
        """
        repairs = sum(revision.cause in ("plan_broken", "copy_lost") for revision in live.revisions)
        slack_s = self._policy.slack_s * 2.0 ** min(repairs - 1, _MAX_SLACK_DOUBLINGS) if repairs else 0
        spare_s = record.due_s - live.unseen_s - max(live.plan.delivery_s, self._state.now_s)
        return slack_s if spare_s < 0 else min(slack_s, spare_s / 2)

    def moved_by_s(self, record: JobRecord, live: LiveJob) -> float:
        """Return the latest delivery that the job may be moved to, to make way for an urgent one."""
        return record.due_s - live.unseen_s - self._state.fleet.policy.moves.margin_s

    def move_request(self, record: JobRecord, live: LiveJob, from_s: float) -> PlanRequest | None:
        """Build the planner's input for moving the job. Return None if any of its steps or holders is in doubt."""
        progress, avoid = self._progress(live), self._state.to_avoid()
        if len(progress.sound) < len(live.plan.tasks) or any(copy.node in avoid for copy in progress.copies):
            return None
        # A job that has had no setback must not come to depend on a relay's copy, which has no reservation.
        plan, address = live.plan, self._state.fleet.address
        places = {(task.output, task.node) for task in plan.tasks} | {(c.output, c.node) for c in plan.copies}
        places.update((transfer.output, address(transfer.destination)) for transfer in plan.transfers)
        copies = tuple(copy for copy in progress.copies if (copy.output, copy.node) in places)
        progress = replace(progress, copies=copies, trail=())
        return PlanRequest(live.job, from_s, record.start_s, self.moved_by_s(record, live), avoid, progress)

    def moved(self, plan: Plan) -> None:
        """Note that the job has made way for an urgent one. Nobody is to blame, and no time is to be won back."""
        self.blamed, self._first_delivery_s = [], plan.delivery_s

    def planned(self, asked: RequestPlan, live: LiveJob, plan: Plan) -> None:
        """Note that the request `asked` has produced a new plan, and set the earliest time for the next review."""
        if asked.cause == "cloudy":
            self._first_delivery_s = plan.delivery_s  # The wait for a clear look is no time to be won back.
        self.blamed = sorted(self._planned_around.union(asked.about))
        if len(self.blamed) > len(asked.about):  # Once the plan is repaired, no review could find these.
            self._setbacks.log(asked.cause, self.blamed, live)
        if asked.cause == "outage":
            self._wait(self._policy.min_gap_s)
        elif asked.cause != "improved":
            self._stall = _Stall()
            since_s = self._state.now_s - self._policy.backoff_s
            recent = sum(r.at_s > since_s and r.cause in ("plan_broken", "copy_lost") for r in live.revisions)
            gap_s = self._policy.min_gap_s * 2 ** min(max(0, recent - 1), _MAX_DOUBLINGS)
            self._wait(min(gap_s, max(self._policy.min_gap_s, self._policy.max_gap_s)))

    def refused(
        self, asked: RequestPlan, refusal: Refusal | None, record: JobRecord, live: LiveJob
    ) -> Decision:
        """Decide what to do now that a request has led to no plan. `refusal` is None if the planners were too slow."""
        if refusal is None:
            self._wait(self._policy.min_gap_s, then_review=True)
            return None
        if asked.cause == "outage":
            return self._first_decision(record, live, self._if_good_news)
        if asked.cause == "improved" or asked.otherwise:
            return asked.otherwise
        if asked.cause == "plan_broken" and asked.by_s < math.inf:
            self._wait(self._policy.retry_s, then_review=True)
            return None
        now_s, stall, is_broken = self._state.now_s, self._stall, asked.cause in ("plan_broken", "cloudy")
        if is_broken and self._precautions.relent():
            return asked
        if is_broken and not asked.settle:
            rescue = self._with_rescue(asked, live) if asked.basis is live.plan else None
            if decision := rescue or self._out_of_looks(asked, record, live):
                return decision
        stall.since_s = now_s if stall.since_s is None else stall.since_s
        if is_broken and now_s > max(record.due_s, stall.since_s) + self._policy.keep_trying_s:
            if tiles := self.retakes.too_cloudy(live):
                return GiveUp(self.retakes.reason(live, tiles), names_its_cause=not self.blamed)
            return GiveUp(f"no new plan could be found ({refusal.reason})")
        if is_broken and refusal.retry_after_s is not None and refusal.earliest_deadline_s is not None:
            late_s = record.start_s + refusal.earliest_deadline_s - record.due_s
            if late_s > self._policy.grace_s:
                return GiveUp(f"{refusal.reason}, and it would be {late_s / 3600:.0f} hours late")
        self._wait(max(self._policy.retry_s, refusal.retry_after_s or 0), then_review=True)
        return self._extend_storage(record, live) if is_broken else None

    def tried(self, *, fits: bool) -> RequestPlan:
        """Return what to ask for next, now that a trial has found a plan or has been refused."""
        assert self._settling is not None
        return self._settling.tried(fits=fits)

    def reason(self, decision: GiveUp, record: JobRecord, live: LiveJob) -> str:
        """Return what the client is told of a job that is given up."""
        if decision.names_its_cause:
            return decision.reason
        blamed = self.blamed or live.revisions[-1].about
        return f"{decision.reason}; {self._setbacks.cause(blamed, record, live)}"

    def _with_rescue(self, asked: RequestPlan, live: LiveJob) -> RequestPlan | None:
        """Return `asked` with replaced attempts that still exist in place of the plan's own, if there are any."""
        revival = self._attempts.revival
        missing = self._missing(live.plan) | self.retakes.too_cloudy(live)
        basis = revival.rescue(live.plan, missing) or revival.revive(live.plan)
        return replace(asked, basis=basis) if basis else None

    def _missing(self, plan: Plan) -> set[str]:
        return JobEstimate(self._state, plan, self._telemetry).missing_steps()

    def _out_of_looks(self, asked: RequestPlan, record: JobRecord, live: LiveJob) -> Decision:
        """Settle for the best, or give up, if tiles have been too cloudy and no plan can capture them again in time.

        A deadline beyond the planner's horizon leaves the job stalled instead, so it tries again, until a tile's window
        has closed. So does a clearer look whose holder may be about to report.
        """
        state, retakes = self._state, self.retakes
        may_settle, is_due = live.job.if_cloudy == "deliver_best", record.due_s <= state.now_s + HORIZON_S
        stuck = retakes.stuck(live, self._missing(live.plan)) if may_settle else retakes.too_cloudy(live)
        windows_s = {tile: live.job.step[tile].window_s(state.fleet.epoch) for tile in stuck}
        tiles = frozenset(tile for tile in stuck if is_due or windows_s[tile][1] <= state.now_s)
        if not may_settle:
            return GiveUp(retakes.reason(live, tiles), names_its_cause=True) if tiles else None
        if any(map(retakes.awaits_word, tiles)):
            return None
        # If nothing else helps, the tiles that are still waiting for a capture are settled for as well.
        every = tiles | retakes.unmet(live) if is_due else tiles
        for_every = replace(asked, basis=live.plan, by_s=math.inf, settle=every)
        if not tiles:
            return for_every if every else None
        for_stuck = replace(asked, by_s=math.inf, settle=tiles)
        for_stuck = replace(for_stuck, otherwise=None if for_stuck == for_every else for_every)
        self._settling = Settling(state, retakes, for_stuck, retakes.by_s(record, live))
        return self._settling.next_request()

    def _extend_storage(self, record: JobRecord, live: LiveJob) -> ExtendStorage | None:
        """Return an action that extends the storage reservations for the job's data while it waits for a repair.

        Return None if the last extension covers all of that data, and no verdict waits to be saved with one.
        """
        progress = self._progress(live)
        copies = frozenset((copy.output, copy.node) for copy in (*progress.copies, *progress.leftovers))
        if copies <= self._stall.extended and not self._telemetry.has_unsaved_verdicts:
            return None
        self._stall.extended = copies
        return ExtendStorage(progress, record.due_s + EXPIRY_S)

    def _progress(self, live: LiveJob, estimate: JobEstimate | None = None) -> Progress:
        progress = (estimate or JobEstimate(self._state, live.plan, self._telemetry)).progress()
        stored_mb, oversize_mb = self._state.stores.taken_mb(live), self._telemetry.oversize_mb.copy()
        cut_short_s = self._telemetry.cut_short_s.copy()
        return replace(progress, stored_mb=stored_mb, oversize_mb=oversize_mb, cut_short_s=cut_short_s)

    def _wait(self, seconds: float, *, then_review: bool = False) -> None:
        self._not_before_s = self._state.now_s + seconds
        self.needs_review |= then_review
