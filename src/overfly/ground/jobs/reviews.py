"""Decides when a job is next *reviewed*. `replanning.py` has what a review does.

A job is reviewed when telemetry shows it off plan, when a node that its data depends on changes, when an outage is
announced, when its room in a store is taken, and when its product is overdue.

A plan whose commands are still held back is reviewed when they leave, since what is over by then does it no harm. Only
an announced outage, taken room, new orbits, or a satellite that seems to be lost for good, has it reviewed before.

Two links of a healthy satellite that break together look like its outage. It reports them as soon as its neighbours
do, so after such a verdict the review waits a few seconds for its own word.

A repair never waits for a lost node. But most nodes come back within minutes with all that they held, and by then the
repair may have cost half an hour. That is why the return of a node that was blamed causes a search for a faster plan.
Most such searches gain nothing, so they are spaced out, and are put off while the planners are behind.

Repairs that break one after another show that ground control does not yet know who is down. So each doubles the wait
for the next, up to `max_gap_s`.
"""

import math

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.stores import RoomTaken
from overfly.ground.jobs.events import Reported
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.history import REPAIRS, Cause
from overfly.model.jobs.plan import Plan
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.timeouts import BEAT_WALL_S

_MAX_DOUBLINGS = 30


class Reviews:
    """What calls for a review of one job, and how soon there may be one."""

    def __init__(self, state: FleetState, plan: Plan) -> None:
        self._state, self._policy = state, state.fleet.policy.repair
        self._first_delivery_s, self._uplink_s = plan.delivery_s, plan.uplink_s
        self._not_before_s = 0.0
        self.is_wanted = False
        """Whether there is news that no review has seen."""
        self.has_lost_for_good = False
        """Whether that news is of new orbits or a late source, which no wait will undo."""
        self.outage_s = math.inf
        """When the plan is next to be held against the announced outages."""
        self.rooms_taken: dict[str, RoomTaken] = {}
        """The word of each store that lacks room for the job, if no review has seen it."""
        self._may_improve = False
        self._improve_s = 0.0
        """The earliest time for the next search for a faster plan."""
        self._returned: set[str] = set()
        """The nodes that have come back since the last review."""
        self.check_outages(plan)

    # What calls for a review

    def reported(self, event: Reported, plan: Plan, *, has_turned_up: bool) -> None:
        """Take in a report. `has_turned_up` says that it is the first to show an output that was given up for lost."""
        if has_turned_up:
            self.is_wanted, self._may_improve, self._improve_s = True, True, 0.0
        self.is_wanted |= bool(event.report.behind)
        if not event.report.on_plan:
            self.is_wanted = True
            for run in (run for run in event.report.runs if run.end_s >= event.telemetry.at_s):
                planned_s = next((task.end_s for task in plan.tasks if task.output == run.output), 0)
                self._may_improve |= run.end_s < planned_s - self._policy.min_gain_s

    def hope(self) -> None:
        """Note good news of another job, whose product this one reads."""
        self._may_improve = True

    def node_changed(self, node: str) -> None:
        self.is_wanted = True
        if node not in self._state.detector.down:
            self._returned.add(node)
        elif self._state.detector.may_have_lost_only_links(node):
            self._not_before_s = max(self._not_before_s, self._state.now_s + ON_TIME_S)

    def check_outages(self, plan: Plan) -> None:
        """Schedule a review if the plan needs a node during a planned outage. Call this for each new plan or outage."""
        self.outage_s = 0.0 if self._state.outages.crossing(plan, self._state.now_s) else math.inf

    # When it is due

    @property
    def is_pending(self) -> bool:
        return (
            (self.is_wanted and not self.is_held_back) or self.outage_s < math.inf or bool(self.rooms_taken)
        )

    @property
    def is_held_back(self) -> bool:
        return self._state.now_s < self._uplink_s

    @property
    def settled_s(self) -> float:
        """When the leader will have collected telemetry for long enough to tell what has broken."""
        return self._state.hearing_s + self._state.wall(self._policy.settle_wall_s)

    def next_s(self, plan: Plan) -> float:
        state = self._state
        from_s = max(
            self._not_before_s,
            state.term.since_s + state.wall(self._policy.settle_wall_s),
            0 if state.is_in_touch else state.now_s + state.wall(BEAT_WALL_S),
        )
        if self.rooms_taken:
            return from_s
        if self.is_held_back:
            return max(from_s, min(self._uplink_s, self.outage_s, self.lost_s(plan)))
        due_s = 0 if self.is_wanted else min(self.outage_s, plan.delivery_s + self._policy.overdue_s)
        return max(from_s, min(due_s, self._improve_s if self._may_improve else math.inf))

    def lost_s(self, plan: Plan) -> float:
        """Return when the first of the plan's satellites that are down will count as lost for good."""
        if self.has_lost_for_good:
            return 0
        down = self._state.detector.down
        return min(down.get(task.node, math.inf) for task in plan.tasks) + self._policy.lost_s

    # What puts it off

    def wait(self, seconds: float, *, then_review: bool = False) -> None:
        self._not_before_s = self._state.now_s + seconds
        self.is_wanted |= then_review

    def put_off(self, until_s: float) -> None:
        """Note that the job may not be given up before `until_s`. It is reviewed again by then."""
        now_s = self._state.now_s
        next_s = self.settled_s if now_s < self.settled_s else now_s + self._policy.retry_s
        self._not_before_s, self.is_wanted = min(until_s, next_s), True

    def replanned(self, cause: Cause, live: LiveJob, plan: Plan) -> None:
        """Note that `plan` is to replace that of `live`, and set the earliest time for the next review."""
        policy, self._uplink_s = self._policy, plan.uplink_s
        if cause in ("cloudy", "moved"):
            self._first_delivery_s = plan.delivery_s  # Neither wait is time to be won back.
        if cause == "outage":
            self.wait(policy.min_gap_s)
        elif cause not in ("improved", "moved"):
            since_s = self._state.now_s - policy.backoff_s
            recent = sum(r.at_s > since_s and r.cause in REPAIRS for r in live.revisions)
            gap_s = policy.min_gap_s * 2 ** min(max(0, recent - 1), _MAX_DOUBLINGS)
            self.wait(min(gap_s, max(policy.min_gap_s, policy.max_gap_s)))

    # Searches for a faster plan

    def forget_good_news(self) -> None:
        self._may_improve = False

    def take_turn_to_improve(self, live: LiveJob) -> bool:
        """Use up the good news since the last review. Return whether to search for a faster plan now."""
        now_s = self._state.now_s
        is_back = any(not self._returned.isdisjoint(revision.about) for revision in live.revisions)
        self._returned.clear()
        self._may_improve = (self._may_improve or is_back) and self._is_worth_improving(live)
        if not self._may_improve or now_s < self._improve_s:
            return False
        self._improve_s = now_s + self._policy.improve_gap_s
        self._may_improve = self._state.planners_are_behind
        return not self._may_improve

    def _is_worth_improving(self, live: LiveJob) -> bool:
        """Return whether the job has lost time, has time left in which to win it back, and has repairs to spare."""
        plan, policy = live.plan, self._policy
        worthwhile_s = max(
            self._first_delivery_s + policy.min_gain_s, self._state.now_s + policy.too_late_to_improve_s
        )
        return plan.delivery_s >= worthwhile_s and self.has_repairs_to_spare(live)

    def has_repairs_to_spare(self, live: LiveJob) -> bool:
        return live.plans_made <= self._policy.many_revisions and 2 * live.reruns <= self._policy.max_reruns
