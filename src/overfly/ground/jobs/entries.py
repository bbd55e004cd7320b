"""Makes the writes by which a job's controller keeps its entry in the records up to date.

An entry has all that the next leader cannot learn again from telemetry.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs import actions as act
from overfly.ground.jobs.attempts import Attempts
from overfly.ground.jobs.retakes import Retakes
from overfly.ground.jobs.setbacks import Setbacks
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.history import Cause, JobHistory, PlacedStep, Revision
from overfly.model.jobs.job import CAPTURE, UNDER_WAY, JobRecord, Status
from overfly.model.jobs.plan import Plan
from overfly.model.jobs.time_spent import time_spent_s


class Entries:
    def __init__(
        self,
        state: FleetState,
        telemetry: JobTelemetry,
        attempts: Attempts,
        retakes: Retakes,
        setbacks: Setbacks,
    ) -> None:
        self._state, self._telemetry = state, telemetry
        self._attempts, self._retakes, self._setbacks = attempts, retakes, setbacks

    def with_status(self, record: JobRecord, live: LiveJob) -> act.Save | None:
        """Return a write of the job's status, if that has moved on or the record lacks a setback that it must have."""
        status = max(record.status, self._reported_status(live), key=UNDER_WAY.index)
        # A new leader logs a late admission unless the record has a setback, and the status may stand for hours.
        if status != record.status or (self._setbacks.was_admitted_late and record.setback is None):
            return act.Save(replace(record, status=status, setback=self._setbacks.latest))
        return None

    def with_extension(self, record: JobRecord, live: LiveJob, plan: Plan) -> act.Save:
        """Return a write of a plan that differs only in its storage. It is no repair, so nothing is said of it."""
        record = replace(record, setback=self._setbacks.latest)
        return act.Save(record, replace(self._with_verdicts(live), plan=plan))

    def with_plan(
        self,
        record: JobRecord,
        live: LiveJob,
        plan: Plan,
        cause: Cause,
        about: Sequence[str],
        settle: frozenset[str],
    ) -> act.Save:
        """Return a write of a new plan, and note which attempts and slots it replaces.

        The nodes in `about` are blamed for it, and it was asked to settle for the tiles in `settle`.
        """
        chosen = {task.output for task in plan.tasks}
        runs = {run.output: run for run in live.runs + self._telemetry.runs() if run.output in chosen}
        before = set(live.plan.tasks)
        rebooked = [task.output for task in plan.tasks if task not in before]
        self._telemetry.rebooked_in.update(dict.fromkeys(rebooked, plan.revision))
        revision = Revision(plan.revision, self._state.now_s, plan.delivery_s, cause, tuple(about))
        # Only a failure counts towards giving the job up, and mere lateness blames nobody.
        is_rerun = self._attempts.replan(live.plan, plan) and (cause == "moved" or bool(revision.about))
        is_rerun &= not about or not self._state.losses(live.plan).about.issuperset(about)
        is_rerun &= not self._telemetry.is_slowed_by_hosts(revision.at_s, live.plan)
        is_rerun &= not self._telemetry.has_overrun(revision.at_s, plan)
        if (least_s := plan.delivery_s - self._state.fleet.policy.repair.grace_s) > live.term_s(record):
            # The job has started over, and its earlier attempts would expire before this plan could use them.
            self._attempts.revival.forget_all()
            live = replace(live, renewed_s=max(least_s, min(plan.delivery_s, self._telemetry.need.last_s)))
        live = replace(
            self._with_verdicts(live),
            plan=plan,
            relied_on=live.relied_on | plan.nodes(),
            reruns=live.reruns + (is_rerun and cause != "cloudy"),
            revivable=self._attempts.revival.to_save(plan),
            rescued=self._attempts.revival.rescued,
            settled=live.settled | self._retakes.settled_by(plan, settle, record),
            revisions=live.revised(revision),
            replaced=live.replaced_by(plan, self._telemetry.runs(), self._state.fleet),
            runs=tuple(runs.values()),
            planned_by=self._state.site,
            unanswered=self._telemetry.unanswered(task.node for task in plan.tasks),
            rebooked_s=live.rebooked_s | {output.step: revision.at_s for output in rebooked},
        )
        likely_by_s = self._state.slips.likely_by_s(revision, record.start_s)
        record = replace(
            record, expected_s=plan.delivery_s, likely_by_s=likely_by_s, setback=self._setbacks.latest
        )
        return act.Save(record, live)

    def ending(self, record: JobRecord, live: LiveJob, *, has_details: bool) -> act.SaveEnd:
        """Return a write of the job's end. Without `has_details`, its history leaves out its steps and transfers."""
        ended_s = self._state.now_s
        record = replace(record, ended_s=ended_s, setback=self._setbacks.latest or self._latest_detour())
        if has_details:
            history = live.history(record, self._telemetry.runs(), self._state.fleet)
            history = replace(history, tasks=tuple(map(self._as_flown, history.tasks)))
            if record.delivery and (spent_s := time_spent_s(history, ended_s)):
                history = replace(history, record=replace(record, spent_s=spent_s))
        else:
            history = JobHistory(record, live.job, live.revisions, (), ())
        return act.SaveEnd(history, earliest_due_s=record.due_s - live.unseen_s)

    def _latest_detour(self) -> str | None:
        """Describe the last time that a satellite has gone round a failed contact by itself, if one has."""
        detours = [detour for detour in self._telemetry.detours.values() if not detour.is_late]
        if (last := max(detours, key=lambda detour: detour.at_s, default=None)) is None:
            return None
        return f"detour about {', '.join(sorted(set(last.about)))}, taken at {last.at_s:.0f} s"

    def _as_flown(self, step: PlacedStep) -> PlacedStep:
        """Give a capture the length that it had with the camera of its time. Around a refit, its slot is longer."""
        if step.op != CAPTURE:
            return step
        camera = (
            self._state.contacts.almanac.roster(self._state.fleet, step.start_s)
            .capabilities[step.node]
            .camera
        )
        return replace(step, end_s=step.start_s + camera.capture_s) if camera else step

    def _with_verdicts(self, live: LiveJob) -> LiveJob:
        """Return the job's entry with the cloudy looks and failed tries that are known by now. It must be saved."""
        looks, tries = self._retakes.to_save(), self._telemetry.failed_tries()
        self._telemetry.note_verdicts_saved()
        return replace(live, looks=looks, failed_tries=tries)

    def _reported_status(self, live: LiveJob) -> Status:
        telemetry, tasks = self._telemetry, live.plan.tasks
        has_arrived = telemetry.holders.product_keepers()
        if has_arrived or any(output.step == live.job.product for output in telemetry.made):
            return "downlinking"
        if all(task.output in telemetry.made for task in tasks if not task.inputs):
            return "processing"
        return "capturing" if any(task.output in telemetry.ends_s for task in tasks) else "accepted"
