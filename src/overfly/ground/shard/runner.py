"""Runs the controllers of a shard's jobs: passes them their events, and carries out their actions.

An exception about one job costs that job alone: see `ground/bugs.py`, `JobController.survive`, and
`sequencer/unfollowed.py` if the job has no controller.

A job is *settled* if no write of it is under way, and each of its deeds has been done or can be done again. When a
stream ends, only those jobs keep their controllers. The others are inherited from the records, like a lost shard's.
"""

from collections.abc import Callable, Iterable
from functools import partial

from overfly.ground.bugs import Bug, RemoteBug
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.stores import RoomTaken
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs import actions as act
from overfly.ground.jobs import events
from overfly.ground.jobs.controller import JobController, State
from overfly.ground.records.schema import LiveJob, pack
from overfly.ground.shard.clock import OnSequencersTime
from overfly.ground.shard.deeds import Deed, Deeds
from overfly.ground.shard.dependents import Dependents
from overfly.ground.shard.movable import MovableJobs
from overfly.ground.stream import messages as said
from overfly.ground.stream.admission import NewJob
from overfly.ground.stream.link import Handlers, Link
from overfly.ground.stream.requests import Outcome
from overfly.ground.turns import InTurns
from overfly.ground.uplink import CommandRouter
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.packed import packed
from overfly.model.jobs.sources import NO_NEED, NeedChanged, SourcesChanged
from overfly.model.messaging.messages import Report, Telemetry

_NOT_WRITING = (State.FOLLOWING, State.COLLECTING, State.PLANNING)


class JobRunner:
    def __init__(
        self,
        host: OnSequencersTime,
        state: FleetState,
        handlers: Handlers,
        router: CommandRouter,
        deeds: Deeds,
    ) -> None:
        self._host, self._state, self._router, self._deeds = host, state, router, deeds
        self.controllers: dict[str, JobController] = {}
        self._movable = MovableJobs(handlers, self.controllers, self._log_error)
        self._dependents = Dependents()
        self._to_tell = InTurns(host, self._tell)
        self._endings: dict[str, Future[JobRecord]] = {}
        self._cancelled_by: dict[str, str] = {}
        self._repairs: dict[str, act.RequestPlan] = {}
        """What each job that waits for the planners has asked for."""
        self._lack_plans: set[str] = set()
        """The jobs of which the sequencer has been told that."""
        self._put_off: list[Callable[[], None]] | None = []
        """The events that have come while there was no sequencer. It is None while there is one."""
        self._to_catch_up = InTurns[Callable[[], None]](host, lambda handle: handle())
        handlers.hear(said.Inherited, lambda job: self._add(job.record, job.live, is_logged=job.is_logged))
        handlers.hear(NewJob, self._start)
        handlers.hear(said.Begin, self._begin)
        handlers.hear(said.NodeChanged, lambda word: self.node_changed(word.node))
        handlers.hear(
            said.OutageAnnounced, lambda word: self._tell_dependents(word.node, events.OutageAnnounced())
        )
        handlers.hear(said.Move, self._move)
        handlers.hear(RoomTaken, lambda word: self._tell((word.key, word)))
        handlers.hear(SourcesChanged, lambda word: self._tell((word.key, word)))
        handlers.hear(NeedChanged, self._need_changed)
        handlers.hear(said.LetGo, lambda word: self._let_go(word.keys))
        handlers.serve(said.AskRepair, self._plan_request)

    @property
    def link(self) -> Link:
        """The stream to the present sequencer."""
        return self._deeds.link

    @property
    def has_begun(self) -> bool:
        return self._put_off is None

    def stand_still(self) -> None:
        """Drop the jobs that are not settled, and put off the others' events until a sequencer says `Begin`."""
        self._put_off = self._put_off or []
        writing = (key for key, job in self.controllers.items() if job.state not in _NOT_WRITING)
        self._let_go(list(self._movable.held))
        self.drop({*writing, *self._deeds.unsettled(), *self._cancelled_by} & self.controllers.keys())

    def drop(self, keys: Iterable[str]) -> None:
        for key in keys:
            self._dependents.forget(key)
            self._cancelled_by.pop(key, None)
            self._repairs.pop(key, None)
            self._lack_plans.discard(key)
            del self.controllers[key], self._endings[key]

    def _begin(self, word: said.Begin) -> None:
        self.drop(word.gone)
        self._deeds.mark = word.mark
        self._lack_plans.clear()
        for key, controller in self.controllers.items():
            self._need_changed(NeedChanged(key, word.needs.get(key, NO_NEED)))
            self._state_standing(controller)
        inherited = dict.fromkeys(key for key, job in self.controllers.items() if job.state is State.NEW)
        for outage in self._state.outages:  # Its announcement may have been lost with a sequencer.
            resumed = (key for key in self._dependents.jobs(outage.node) if key not in inherited)
            self.tell_in_turns(resumed, events.OutageAnnounced())
        for key in (key for key in self.controllers if key not in inherited):
            self._watch_sources(self.controllers[key])
        put_off, self._put_off = self._put_off or [], None
        for key, deed in self._deeds.take_repeats(self.controllers.keys() - inherited):
            self._perform(self.controllers[key], deed)
        self.tell_in_turns(inherited, events.Started(is_inherited=True))
        self._to_catch_up.add(put_off)

    def _start(self, job: NewJob) -> None:
        if controller := self._add(job.record, job.live):
            self.handle(controller, events.Started())

    def _add(
        self,
        record: JobRecord,
        live: LiveJob,
        *,
        is_logged: bool = False,
        telemetry: JobTelemetry | None = None,
    ) -> JobController | None:
        """Create and return the controller for a job that is in the records, or None if that raises.

        It does nothing until it gets `Started`.
        """
        try:
            controller = JobController(
                self._state, self._router, record, live, is_logged=is_logged, telemetry=telemetry
            )
        except Exception as error:
            self.link.send(said.Unfollow(record.key, Bug.of(error)))
            return None
        self._dependents.add(record.key, live.relied_on)
        self.controllers[record.key] = controller
        self._endings.setdefault(record.key, Future())
        self._watch_sources(controller)
        return controller

    def _watch_sources(self, controller: JobController) -> None:
        if controller.live.job.product_steps and not controller.record.ended:
            self.link.send(said.WatchSources(controller.record.key))

    def _need_changed(self, word: NeedChanged) -> None:
        """This is never put off, so that an inherited job knows its need before it may give itself up."""
        if controller := self.controllers.get(word.key):
            old, controller.telemetry.need = controller.telemetry.need, word.need
            if word.need.last_s < old.last_s:
                self.tell_in_turns([word.key], events.NeedLapsed())

    def _state_standing(self, controller: JobController) -> None:
        if controller.lacks_plan != ((key := controller.record.key) in self._lack_plans):
            self._lack_plans ^= {key}
            self.link.send(said.PlanStanding(key, controller.lacks_plan))

    def under_way(self, key: str) -> JobController | None:
        controller = self.controllers.get(key)
        return controller if controller and not controller.record.ended else None

    def reported(self, controller: JobController, telemetry: Telemetry, report: Report) -> None:
        report = controller.credence.of_report(telemetry.node, report)
        if failures := controller.telemetry.new_failures(telemetry, report, self._host.now()):
            self.link.send(said.Evidence(report.job, failures, controller.record.submitted_s))
        self._dependents.add(report.job, (telemetry.node,))
        self.handle(controller, events.Reported(telemetry, report))

    def node_changed(self, node: str) -> None:
        self._tell_dependents(node, events.NodeChanged(node))

    def _tell_dependents(self, node: str, event: events.Event) -> None:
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
        if self.controllers.get(key := controller.record.key) is not controller:
            return  # It has been closed or replaced, and this is one of its timers.
        if isinstance(event, events.Started) and controller.state is not State.NEW:
            return  # An earlier sequencer had handed the job over too, and was lost before its turn came.
        if self._put_off is not None:
            self._put_off.append(partial(self.handle, controller, event))
        elif (waiting := self._movable.held.get(key)) is not None:
            waiting.append(event)
        else:
            actions = self._actions_for(controller, event)
            self._state_standing(controller)
            self._perform_all(controller, actions)

    def _actions_for(self, controller: JobController, event: events.Event) -> list[act.Action]:
        try:
            return self._host.at_one_instant(partial(controller.handle, event))
        except Exception as error:
            self._log_error(controller, error)
            if isinstance(event, events.Planned | events.Moved):
                self.link.send(said.Revert(controller.record.key))
            return controller.survive(error)

    def _log_error(self, controller: JobController, error: Exception) -> None:
        self.link.send(said.Erred(controller.record.key, Bug.of(error)))

    def _perform_all(self, controller: JobController, actions: Iterable[act.Action]) -> None:
        for action in actions:
            self._perform(controller, action)

    def _perform(self, controller: JobController, action: act.Action) -> None:
        key, spawn = controller.record.key, self._state.term.spawn
        if isinstance(action, Deed):
            self._deeds.do(key, action)
        match action:
            case act.SetTimer():
                fire = partial(self.handle, controller, events.TimerFired(action.serial))
                self._state.term.at(self._host, action.at_s, fire)
            case act.LogFailure(failure=failure):
                first_try_s = controller.record.submitted_s - controller.live.unseen_s
                self.link.send(
                    said.SetBack(key, failure.tag(), tuple(failure.about), first_try_s, self._host.now())
                )
            case act.DoubtCopies():
                self.link.send(said.Doubted(action.nodes, self._host.now()))
            case act.AnswerCancellations():
                self._endings[key].resolve(controller.record)
            case act.RequestPlan() | act.ExtendStorage():
                spawn(partial(self._plan, controller, action))
            case act.WithdrawRequest():
                self.link.send(said.WithdrawRepair(key))
            case act.Save():
                spawn(partial(self._save, controller, action))
            case act.SaveEnd() | act.MarkLogged():
                spawn(partial(self._write_end, controller, action))
            case act.Close():
                spawn(partial(self._close, key))

    # New plans

    async def _plan(self, controller: JobController, asked: act.RequestPlan | act.ExtendStorage) -> None:
        try:
            outcome = await self._ask_for_plan(controller, asked)
        except Unavailable:
            outcome = Outcome()
        except RemoteBug as error:
            self._log_error(controller, error)
            return self._perform_all(controller, controller.survive(error, was_planning=True))
        self.handle(controller, events.Planned(outcome.plan or outcome.refusal))

    def _ask_for_plan(
        self, controller: JobController, asked: act.RequestPlan | act.ExtendStorage
    ) -> Future[Outcome]:
        if isinstance(asked, act.ExtendStorage):
            return self.link.ask(said.ExtendStorage(asked.progress, asked.until_s))
        # The looks that a job may settle for stay where they are, and would only stay longer without a plan.
        keeps_looks = controller.live.job.if_cloudy == "deliver_best" and bool(controller.telemetry.cloudy)
        self._repairs[key := controller.record.key] = asked
        may_overbook, need = controller.is_set_back or keeps_looks, controller.telemetry.need
        is_optional = asked.cause == "improved"
        return self.link.ask(
            said.PlanRepair(key, asked.terms.by_s, asked.is_trial, may_overbook, need, is_optional)
        )

    async def _plan_request(self, asked: said.AskRepair) -> said.Requests:
        request = self.controllers[asked.key].plan_request(self._repairs[asked.key], asked.from_s)
        return said.Requests((packed(request),))

    def _move(self, word: said.Move) -> None:
        for plan in word.plans:
            controller = self.controllers[plan.job]
            for event in (events.Moved(plan), *self._movable.held.pop(plan.job)):
                self.handle(controller, event)

    def _let_go(self, keys: Iterable[str]) -> None:
        for key in keys:
            for event in self._movable.held.pop(key, ()):
                self.handle(self.controllers[key], event)

    # Writes

    async def _save(self, controller: JobController, save: act.Save) -> None:
        try:
            await self.link.ask(said.Save(save.record, save.live))
        except Unavailable:
            return self._start_again(controller)
        if save.live:
            self._dependents.add(save.record.key, save.live.relied_on)
        self.handle(controller, events.Saved(save.record, save.live or controller.live))

    def _start_again(self, old: JobController) -> None:
        """Go back to a job's saved plan, since a write has been turned down. What has been reported is kept."""
        if self.controllers.get(old.record.key) is not old:
            return  # Its stream has ended.
        if controller := self._add(old.record, old.live, telemetry=old.telemetry):
            self.handle(controller, events.Started(is_inherited=True))
            if old.record.key in self._cancelled_by:
                self.handle(controller, events.CancelRequested())

    async def _write_end(self, controller: JobController, action: act.SaveEnd | act.MarkLogged) -> None:
        record = controller.record
        if isinstance(action, act.SaveEnd):
            record, by = action.history.record, self._cancelled_by.get(record.key, "")
            save = said.SaveEnd(record, pack(action.history), action.earliest_due_s, by, action.sites)
            if not (await self.link.ask(save)).is_yes:
                return self.handle(controller, events.Unconfirmed())
        else:
            await self._deeds.until_told(record.key)
            await self.link.ask(said.MarkLogged(record.key))
        self.handle(controller, events.Saved(record, controller.live))

    async def _close(self, key: str) -> None:
        """The job stays in the records until word of its end has left, so that an heir would send that."""
        await self._deeds.until_told(key)
        if (await self.link.ask(said.Close(key))).is_yes:
            self.drop([key])
