"""Builds what a planner is given to plan the rest of one job: how far the job has got, and what to keep clear of.

A request is built only once a planner is free to take it, so that it has the latest telemetry.
"""

import math

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.estimation.timetable import Outlook
from overfly.ground.jobs.actions import RequestPlan, Terms
from overfly.ground.jobs.precautions import Precautions
from overfly.ground.jobs.retakes import Retakes
from overfly.ground.jobs.setbacks import Setbacks
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.history import REPAIRS
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Plan, PlanRequest, Progress
from overfly.planning.standings import Standing
from overfly.planning.waiting import is_waiting

_MAX_SLACK_DOUBLINGS = 3


class PlanRequests:
    def __init__(
        self, state: FleetState, telemetry: JobTelemetry, retakes: Retakes, setbacks: Setbacks
    ) -> None:
        self._state, self._telemetry, self._retakes, self._setbacks = state, telemetry, retakes, setbacks
        self._policy = state.fleet.policy.repair
        self.precautions = Precautions(state, telemetry)
        self.planned_around: set[str] = set()
        """The nodes that had broken the plan by the time that a planner took the latest request."""

    def plan_request(
        self, asked: RequestPlan, record: JobRecord, live: LiveJob, from_s: float
    ) -> PlanRequest:
        """Build the planner's input for planning the rest of the job from `from_s`.

        It holds the job's estimated progress under the plan `asked.terms.basis`, and the nodes to avoid.
        """
        lost = live.settled & self.missing(asked.terms.basis) if live.settled else ()
        basis = self._retakes.basis(asked.terms.basis, live, asked.terms.settle, lost)
        announced = self._state.outages.crossing(basis, self._state.now_s)
        if not asked.terms.heeds_outages:
            announced = {node: at_s for node, at_s in announced.items() if node in self._state.fleet.leaving}
        leaving = announced | asked.terms.full_s
        estimate = JobEstimate(self._state, basis, self._telemetry, Outlook(leaving))
        is_broken = asked.cause == "plan_broken" and estimate.is_delayed
        self.planned_around = (
            self._setbacks.causes(estimate, live).difference(leaving) if is_broken else set()
        )
        if asked.terms.caution == "slack" and estimate.is_behind and (slack_s := self.slack_s(record, live)):
            estimate = JobEstimate(self._state, basis, self._telemetry, Outlook(leaving, slack_s=slack_s))
        progress = self.progress(live, estimate)
        progress = replace(
            progress,
            cut_short_s=progress.cut_short_s | asked.terms.took_s,
            leaving=frozenset(leaving).difference(self._state.detector.down),
        )
        # Avoid nodes that are only suspected or busy, unless they hold the job's data or have its steps waiting.
        in_use = {copy.node for copy in progress.copies}
        in_use |= {task.node for task in basis.tasks if task.output.step in progress.waiting}
        self.precautions.learn(live, self.planned_around, progress)
        if not self.precautions.trusts_trail:
            progress = replace(progress, trail=())
        avoid = (
            (
                self._state.to_avoid_for(live.job)
                | self._state.slow_to_avoid()
                | self.precautions.crowded_out()
                | self._full_disks()
            )
            - in_use
        ).union(leaving, self.precautions.to_avoid(progress, is_lenient=asked.terms.caution == "lenient"))
        contacts = self._state.detector.broken_contacts(from_s)
        broken = frozenset(c for c in contacts if avoid.isdisjoint((c.witness, c.peer)))
        is_retake = asked.cause == "cloudy" or asked.terms.settle
        term_s = (
            self._telemetry.need.wanted_until_s(record) if asked.terms.starts_over else live.term_s(record)
        )
        due_s = min(term_s + self._policy.grace_s, asked.terms.by_s if is_retake else math.inf)
        request = PlanRequest(
            live.job,
            from_s,
            record.start_s,
            due_s,
            avoid,
            progress,
            aim="improve" if asked.cause == "improved" or asked.terms.took_s else "deliver",
            broken=broken,
            cloudy_s=self._retakes.cloudy_s(),
            heeds_outages=asked.terms.heeds_outages,
        )
        return self._clear_of_copies(request)

    def _clear_of_copies(self, request: PlanRequest) -> PlanRequest:
        """Keep a plan out of the time on the lines that lost products will take, or it would lose its slots again."""
        if (need := self._state.membership.need()) is None:
            return request
        from_s, share = max(need.from_s, self._state.now_s), self._state.fleet.policy.stations.repair_share
        return replace(request, repair_share=share, repair_span_s=(from_s, from_s + need.for_s))

    def _full_disks(self) -> frozenset[str]:
        """Return the stations whose disks are full, unless the job can be delivered only by using their reserves."""
        stations = self._state.membership
        others = sum(stations.hears(site) and site not in stations.full for site in self._state.fleet.sites)
        return frozenset(stations.full if others >= 2 else ())

    def slack_s(self, record: JobRecord, live: LiveJob) -> float:
        """Return how much more a step that is behind may slip without breaking the next plan.

        It grows with each repair, but takes at most half of the time that is left to spare.
        """
        repairs = sum(revision.cause in REPAIRS for revision in live.revisions)
        slack_s = self._policy.slack_s * 2.0 ** min(repairs - 1, _MAX_SLACK_DOUBLINGS) if repairs else 0
        by_s = self._telemetry.need.needed_by_s(record, live.unseen_s)
        spare_s = by_s - max(live.plan.delivery_s, self._state.now_s)
        return slack_s if spare_s < 0 else min(slack_s, spare_s / 2)

    def move_request(self, record: JobRecord, live: LiveJob, from_s: float) -> PlanRequest | None:
        """Build the planner's input for an exchange. Return None if the job's plan or one of its holders is in doubt.

        Nothing is in doubt while the plan's commands are held back.
        """
        policy = self._state.fleet.policy
        due_s = Standing(live.job, live.plan, record.start_s, record.due_s - live.unseen_s).moved_by_s(policy)
        if self._setbacks.latest is not None or self._telemetry.cloudy or live.looks:
            asked = RequestPlan("improved", [], Terms(live.plan))
            is_delayed = JobEstimate(self._state, live.plan, self._telemetry).is_delayed
            return (
                None if is_delayed else replace(self.plan_request(asked, record, live, from_s), due_s=due_s)
            )
        progress, avoid = self.progress(live), self._state.to_avoid()
        is_sound = len(progress.sound) == len(live.plan.tasks) and avoid.isdisjoint(
            c.node for c in progress.copies
        )
        if not (is_sound or is_waiting(live.plan, policy.moves, from_s)):
            return None
        # A job that has had no setback must not come to depend on a relay's copy, which has no reservation.
        plan, address = live.plan, self._state.fleet.address
        places = {(task.output, task.node) for task in plan.tasks} | {(c.output, c.node) for c in plan.copies}
        places.update((transfer.output, address(transfer.destination)) for transfer in plan.transfers)
        copies = tuple(copy for copy in progress.copies if (copy.output, copy.node) in places)
        progress = replace(progress, copies=copies, trail=())
        return self._clear_of_copies(PlanRequest(live.job, from_s, record.start_s, due_s, avoid, progress))

    def progress(self, live: LiveJob, estimate: JobEstimate | None = None) -> Progress:
        progress = (estimate or JobEstimate(self._state, live.plan, self._telemetry)).progress()
        stored_mb, oversize_mb = self._state.stores.taken_mb(live), self._telemetry.oversize_mb.copy()
        cut_short_s = self._telemetry.cut_short_s.copy()
        return replace(
            progress,
            stored_mb=stored_mb,
            oversize_mb=oversize_mb,
            cut_short_s=cut_short_s,
            fleet_version=self._state.orbits.version,
        )

    def missing(self, plan: Plan) -> set[str]:
        """Return the steps of `plan` that must run again."""
        return JobEstimate(self._state, plan, self._telemetry).missing_steps()
