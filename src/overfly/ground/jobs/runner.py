"""Runs the controllers of all live jobs: passes them their events, and carries out their actions.

An exception about one job is a bug, but must not stop the leader: the next one would meet it too, and no job would be
served. It is logged as a `failure` of kind `internal_error`, which `overfly check` and the tests never let pass, and
that job alone pays for it: see `JobController.survive`, and `unfollowed.py` if it has no controller.
"""

import traceback
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial

from overfly.ground.committer import Committer
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.incidents import IncidentLog
from overfly.ground.estimation.usage import Usage
from overfly.ground.jobs import actions as act
from overfly.ground.jobs import events
from overfly.ground.jobs.controller import JobController, State
from overfly.ground.jobs.dependents import Dependents
from overfly.ground.jobs.fence import OrderFence
from overfly.ground.jobs.movable import MovableJobs
from overfly.ground.jobs.unfollowed import Unfollowed
from overfly.ground.jobs.vacating import Vacating
from overfly.ground.pass_schedule import PassSchedule
from overfly.ground.planner_queue import PlannerQueue, Priority
from overfly.ground.records.schema import LiveJob, encode, refusal_for_size
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.ground.turns import InTurns
from overfly.ground.uplink import Uplinks
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.job import JobRecord
from overfly.model.messages import EXPIRY_S, Report, Telemetry
from overfly.model.plan import Plan, PlanChange, Reservations
from overfly.model.ports import SiteHost
from overfly.model.trail import Act
from overfly.planning.problem.storage import HeldStorage

FRAMES_LOGGED = 8
"""How many of an exception's innermost frames are logged."""


class JobRunner:
    def __init__(
        self,
        host: SiteHost,
        state: FleetState,
        writer: FencedWriter,
        committer: Committer,
        planners: PlannerQueue,
        uplinks: Uplinks,
        incidents: IncidentLog,
        passes: PassSchedule,
        usage: Usage,
    ) -> None:
        self._host, self._state, self._writer, self._committer = host, state, writer, committer
        self._planners, self._uplinks, self._incidents = planners, uplinks, incidents
        self.passes, self._usage = passes, usage
        self.controllers: dict[str, JobController] = {}
        self.vacating = Vacating(host, state, writer, committer, uplinks)
        self.movable = MovableJobs(self.controllers, self._log_error)
        self._unfollowed = Unfollowed(host, state, writer, committer, self.vacating, passes)
        self._dependents = Dependents()
        self.fence = OrderFence(state, writer)
        self._to_tell = InTurns(host, self._tell)
        self._endings: dict[str, Future[JobRecord]] = {}
        self._cancelled_by: dict[str, str] = {}
        self._errors: Counter[str] = Counter()

    def add(self, record: JobRecord, live: LiveJob, *, is_logged: bool = False) -> JobController | None:
        """Create and return the controller for a job that is in the records, or None if that raises.

        It does nothing until it gets `Started`.
        """
        try:
            self.passes.follow(live.plan)
            self._usage.follow(record, live.job, live.plan)
            controller = JobController(
                self._state,
                self._uplinks.router,
                lambda: self._planners.is_behind,
                record,
                live,
                is_logged=is_logged,
            )
        except Exception as error:
            self.leave_unfollowed(record, live, error)
            return None
        self._dependents.add(record.key, live.relied_on)
        self.controllers[record.key], self._endings[record.key] = controller, Future()
        return controller

    def leave_unfollowed(self, record: JobRecord, live: LiveJob | None, error: Exception) -> None:
        """See to the end of a job that is in the records, and that `error` keeps from having a controller."""
        self.log_error(record.key, error)
        self._usage.forget(record.key)
        self._usage.discount(record.key)
        self._state.term.spawn(partial(self._unfollowed.end, record, live, error))

    async def admit(self, change: PlanChange, describe: Callable[[], tuple[JobRecord, LiveJob]]) -> JobRecord:
        """Save a new job, in one write with the new plans of the jobs that make way for it, and start them all.

        `describe` returns the job's entries. If they cannot be made, its plan is released before this raises.
        """
        try:
            record, live = describe()
            encode((record, live))
        except Exception:
            self._committer.release([Reservations(change.plan.job)])
            self._planners.note_withdrawn(change.plan.job)
            await self._save(self._move(change.moved))
            raise
        await self._save(self._move(change.moved), (record, live))
        self._host.log(
            "admitted",
            job=record.key,
            priority=record.priority,
            owner=record.owner,
            submitted_s=record.submitted_s,
            era=record.era,
        )
        self._planners.note_saved(record.key)
        if controller := self.add(record, live):
            self.handle(controller, events.Started())
        return record

    def under_way(self, key: str) -> JobController | None:
        controller = self.controllers.get(key)
        return controller if controller and not controller.record.ended else None

    def may_tell_end(self, record: JobRecord) -> bool:
        """Return whether nodes may hear that a job has ended, and so free its data.

        The end of an inherited job may not be in the event log until its controller has had its first turn.
        """
        controller = self.controllers.get(record.key)
        return record.ended and not (controller and controller.state is State.NEW)

    def reported(self, controller: JobController, telemetry: Telemetry, report: Report) -> None:
        report = controller.credence.of_report(telemetry.node, report)
        self._incidents.report(telemetry, report, controller.telemetry, controller.record.submitted_s)
        self._dependents.add(report.job, (telemetry.node,))
        self.handle(controller, events.Reported(telemetry, report))

    def tell_dependents(self, node: str, event: events.Event) -> None:
        """Pass an event to every job that depends on this node."""
        self.tell_in_turns(self._dependents.jobs(node), event)

    def tell_in_turns(self, keys: Iterable[str], event: events.Event) -> None:
        """Pass an event to many jobs, a few at a time."""
        self._to_tell.add((key, event) for key in keys)

    def _tell(self, news: tuple[str, events.Event]) -> None:
        key, event = news
        if self._state.term.is_open and (controller := self.controllers.get(key)):
            self.handle(controller, event)

    def cancel(self, key: str, by: str) -> Future[JobRecord]:
        """Cancel a job unless it has already ended, and return a future for its final record."""
        self._cancelled_by.setdefault(key, by)
        self.handle(self.controllers[key], events.CancelRequested())
        return self._endings[key]

    def handle(self, controller: JobController, event: events.Event) -> None:
        self._perform_all(controller, self._actions_for(controller, event))

    def _actions_for(self, controller: JobController, event: events.Event) -> list[act.Action]:
        try:
            return controller.handle(event)
        except Exception as error:
            self._log_error(controller, error)
            if isinstance(event, events.Planned | events.Moved):
                self._committer.adopt([controller.live.plan])  # A new plan will not be saved.
            return controller.survive(error)

    def _planning_failed(self, controller: JobController, error: Exception) -> None:
        self._log_error(controller, error)
        self._perform_all(controller, controller.survive(error, was_planning=True))

    def _log_error(self, controller: JobController, error: Exception) -> None:
        self.log_error(controller.record.key, error)

    def log_error(self, key: str, error: Exception) -> None:
        """Log an exception about one job, unless enough of that job's have been logged to show the bug."""
        site = self._host.name
        self._errors[key] += 1
        if self._errors[key] <= self._state.fleet.policy.repair.max_errors:
            detail = "".join(traceback.format_exception(error, limit=-FRAMES_LOGGED))
            self._host.log("failure", kind="internal_error", about=[site], jobs=[key], detail=detail)
            self._incidents.alarm("internal_error", [site], [key], site, self._host.now())

    def _perform_all(self, controller: JobController, actions: Iterable[act.Action]) -> None:
        for action in actions:
            self._perform(controller, action)

    def _perform(self, controller: JobController, action: act.Action) -> None:
        key, spawn = controller.record.key, self._state.term.spawn
        match action:
            case act.SetTimer():
                fire = partial(self.handle, controller, events.TimerFired(action.serial))
                self._state.term.at(self._host, action.at_s, fire)
            case act.SendToSatellite():
                try:
                    self._uplinks.send(action.satellite, action.telecommand, action.way)
                except Exception as error:
                    self._log_error(controller, error)  # To the job, that is a lost telecommand.
            case act.SendToStation():
                self._uplinks.tell(action.station, action.message)
            case act.IfStillLeading():
                self.fence.add(partial(self._perform_all, controller, action.actions))
            case act.Log():
                self._host.log(action.event, job=key, **action.fields)
            case act.LogFailure():
                first_try_s = controller.record.submitted_s - controller.live.unseen_s
                self._incidents.setback(action.kind, action.about, key, first_try_s)
            case act.AnswerCancellations():
                self._endings[key].resolve(controller.record)
            case act.RequestPlan():
                spawn(partial(self._plan, controller, action))
            case act.ExtendStorage():
                self._extend_storage(controller, action)
            case act.Save():
                spawn(partial(self._save, {controller: action}))
            case act.SaveEnd() | act.MarkLogged():
                spawn(partial(self._write_end, controller, action))
            case act.Close():
                spawn(partial(self._close, key))

    def _extend_storage(self, controller: JobController, action: act.ExtendStorage) -> None:
        state, committer = self._state, self._committer
        try:
            held = HeldStorage(state.fleet, committer.ledger, action.progress, state.now_s, action.until_s)
            plan = held.extended()
        except Exception as error:
            return self._planning_failed(controller, error)
        if (too_large := refusal_for_size(plan)) is None:
            committer.adopt([plan])
        self.handle(controller, events.Planned(too_large or plan))

    async def _plan(self, controller: JobController, asked: act.RequestPlan) -> None:
        # The looks that a job may settle for stay where they are, and would only stay longer without a plan.
        keeps_looks = controller.live.job.if_cloudy == "deliver_best" and bool(controller.telemetry.cloudy)
        try:
            outcome = await self._planners.plan(
                Priority.DRY_RUN if asked.is_trial else Priority.REPAIR,
                controller.live.job,
                partial(controller.plan_request, asked),
                asked.by_s,
                may_overbook=controller.is_set_back or keeps_looks,
                others=self.movable
                if controller.record.priority == "urgent" and not asked.is_trial
                else None,
            )
        except Unavailable:
            outcome = None
        except Deposed:
            raise
        except Exception as error:
            return self._planning_failed(controller, error)
        if isinstance(outcome, PlanChange) and asked.is_trial:
            self.handle(controller, events.Planned(outcome.plan))
        elif isinstance(outcome, PlanChange):
            saves = self._move(outcome.moved)
            if saves := saves | self._give_plan(controller, events.Planned(outcome.plan)):
                await self._save(saves)
        else:
            self.handle(controller, events.Planned(outcome))

    def _move(self, plans: Iterable[Plan]) -> dict[JobController, act.Save]:
        """Give the jobs that have made way their new plans, and return the writes that they ask for."""
        saves: dict[JobController, act.Save] = {}
        for plan in plans:
            saves |= self._give_plan(self.controllers[plan.job], events.Moved(plan))
        return saves

    def _give_plan(
        self, controller: JobController, event: events.Planned | events.Moved
    ) -> dict[JobController, act.Save]:
        """Pass a controller its new plan, and carry out its actions up to the write of that plan, which is returned."""
        actions = self._actions_for(controller, event)
        saves = [action for action in actions if isinstance(action, act.Save)]
        self._perform_all(controller, (action for action in actions if not isinstance(action, act.Save)))
        return {controller: saves[0]} if saves else {}

    async def _save(self, saves: dict[JobController, act.Save], *new: tuple[JobRecord, LiveJob]) -> None:
        """Write what these controllers have asked for, and any `new` job, in one transaction."""
        await self._writer.save(*((save.record, save.live) for save in saves.values()), *new)
        for controller, save in saves.items():
            if save.live:
                self._dependents.add(save.record.key, save.live.relied_on)
                self.passes.follow(save.live.plan)
                self._usage.follow(save.record, save.live.job, save.live.plan)
                self._planners.note_saved(save.record.key)
            self.handle(controller, events.Saved(save.record, save.live or controller.live))

    async def _write_end(self, controller: JobController, action: act.SaveEnd | act.MarkLogged) -> None:
        record = controller.record
        if isinstance(action, act.SaveEnd):
            record = action.history.record
            await self._writer.end(action.history, action.earliest_due_s, self._cancellation(record))
            self._usage.discount(record.key)
            self._state.slips.add(record, action.history.revisions)
        else:
            await self._writer.mark_logged(record.key)
        self.handle(controller, events.Saved(record, controller.live))

    def _cancellation(self, record: JobRecord) -> Act | None:
        """Return what the audit trail is to say of a job's end, if it was cancelled."""
        if record.status != "cancelled":
            return None
        whose = f"the job of {record.owner}" if record.owner else ""
        return Act(self._state.now_s, self._cancelled_by[record.key], "job_cancelled", record.key, whose)

    async def _close(self, key: str) -> None:
        controller = self.controllers[key]
        try:
            await self.vacating.close(controller.live, controller.record.due_s + EXPIRY_S)
        except (Deposed, Unavailable):
            raise
        except Exception as error:
            return self._log_error(controller, error)  # The job has ended, and only keeps its reservations.
        self._dependents.forget(key)
        self.passes.forget(key)
        self._usage.forget(key)
        self._cancelled_by.pop(key, None)
        self._errors.pop(key, None)
        del self.controllers[key], self._endings[key]
