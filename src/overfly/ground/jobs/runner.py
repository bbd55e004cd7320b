"""Runs the controllers of all live jobs: passes them their events, and carries out their actions."""

from functools import partial

from overfly.ground.committer import Committer
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.incidents import IncidentLog
from overfly.ground.jobs import actions as act
from overfly.ground.jobs import events
from overfly.ground.jobs.controller import JobController
from overfly.ground.jobs.dependents import Dependents
from overfly.ground.jobs.vacating import Vacating
from overfly.ground.pass_schedule import PassSchedule
from overfly.ground.planner_queue import PlannerQueue, Priority
from overfly.ground.records.schema import LiveJob, refusal_for_size
from overfly.ground.records.writer import FencedWriter
from overfly.ground.uplink import Uplinks
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.job import JobRecord
from overfly.model.messages import EXPIRY_S, Report, Telemetry
from overfly.model.ports import SiteHost
from overfly.planning.problem.storage import HeldStorage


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
    ) -> None:
        self._host, self._state, self._writer, self._committer = host, state, writer, committer
        self._planners, self._uplinks, self._incidents = planners, uplinks, incidents
        self.passes = passes
        self.controllers: dict[str, JobController] = {}
        self.vacating = Vacating(host, state, writer, committer, uplinks)
        self._dependents = Dependents()
        self._endings: dict[str, Future[JobRecord]] = {}

    def add(self, record: JobRecord, live: LiveJob, *, is_logged: bool = False) -> JobController:
        """Create and return the controller for a job that is in the records.

        It does nothing until it gets `Started`.
        """
        self._dependents.add(record.key, live.relied_on)
        self.passes.follow(live.plan)
        self._endings[record.key] = Future()
        controller = self.controllers[record.key] = JobController(
            self._state,
            self._uplinks.router,
            lambda: self._planners.is_behind,
            record,
            live,
            is_logged=is_logged,
        )
        return controller

    def under_way(self, key: str) -> JobController | None:
        controller = self.controllers.get(key)
        return controller if controller and not controller.record.ended else None

    def reported(self, controller: JobController, telemetry: Telemetry, report: Report) -> None:
        self._incidents.report(telemetry, report, controller.telemetry, controller.record.submitted_s)
        self._dependents.add(report.job, (telemetry.node,))
        self.handle(controller, events.Reported(telemetry, report))

    def tell_dependents(self, node: str, event: events.Event) -> None:
        """Pass an event to every job that depends on this node."""
        for key in self._dependents.jobs(node):
            if controller := self.controllers.get(key):
                self.handle(controller, event)

    def cancel(self, key: str) -> Future[JobRecord]:
        """Cancel a job unless it has already ended, and return a future for its final record."""
        self.handle(self.controllers[key], events.CancelRequested())
        return self._endings[key]

    def handle(self, controller: JobController, event: events.Event) -> None:
        for action in controller.handle(event):
            self._perform(controller, action)

    def _perform(self, controller: JobController, action: act.Action) -> None:
        key, spawn = controller.record.key, self._state.term.spawn
        match action:
            case act.SetTimer():
                self._host.at(action.at_s, partial(self.handle, controller, events.TimerFired(action.serial)))
            case act.SendToSatellite():
                self._uplinks.send(action.satellite, action.telecommand, action.way)
            case act.SendToStation():
                self._uplinks.tell(action.station, action.message)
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
                state, committer = self._state, self._committer
                plan = HeldStorage(
                    state.fleet, committer.ledger, action.progress, state.now_s, action.until_s
                ).extended()
                if (too_large := refusal_for_size(plan)) is None:
                    committer.adopt([plan])
                self.handle(controller, events.Planned(too_large or plan))
            case act.Save() | act.SaveEnd() | act.MarkLogged():
                spawn(partial(self._write, controller, action))
            case act.Close():
                spawn(partial(self._close, key))

    async def _plan(self, controller: JobController, asked: act.RequestPlan) -> None:
        try:
            outcome = await self._planners.plan(
                Priority.REPAIR,
                partial(controller.plan_request, asked),
                asked.by_s,
                may_overbook=controller.is_set_back,
            )
        except Unavailable:
            outcome = None
        self.handle(controller, events.Planned(outcome))

    async def _write(
        self, controller: JobController, action: act.Save | act.SaveEnd | act.MarkLogged
    ) -> None:
        record, live = controller.record, controller.live
        match action:
            case act.Save():
                record, live = action.record, action.live or live
                await self._writer.save((record, action.live))
            case act.SaveEnd():
                record = action.history.record
                await self._writer.end(action.history, action.earliest_due_s)
            case act.MarkLogged():
                await self._writer.mark_logged(record.key)
        if live is not controller.live:
            self._dependents.add(record.key, live.relied_on)
            self.passes.follow(live.plan)
            self._planners.note_saved(record.key)
        self.handle(controller, events.Saved(record, live))

    async def _close(self, key: str) -> None:
        controller = self.controllers[key]
        await self.vacating.close(controller.live, controller.record.due_s + EXPIRY_S)
        self._dependents.forget(key)
        self.passes.forget(key)
        del self.controllers[key], self._endings[key]
