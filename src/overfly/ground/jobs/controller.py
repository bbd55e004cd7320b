"""The job controller: a state machine that follows one admitted job from its first commands to its end.

`handle` takes one event and returns the actions to carry out. The controller does no I/O itself, so a test can drive
it line by line. It is the only writer of its job's records and has one write or plan under way at a time. Nothing is
said to a satellite, a station or a client before the records have it. An order that follows from no write, such as
one to delete data, waits until the records have confirmed that this site still leads.

Telemetry is taken in at any time. If the controller is busy then, it evaluates the job again once it is free.
A planner may take hours, so a request for a plan is withdrawn once two sites have the product.

A shard that has fallen behind its stream is out of touch, and may review no job until it has caught up. So its jobs
then take in their reports, and are seldom evaluated. Otherwise that work alone would keep it behind for good.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from enum import Enum, auto
from functools import partial

from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.orbit_losses import OrbitLosses
from overfly.ground.estimation.stores import RoomTaken
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs import actions as act
from overfly.ground.jobs import events, failures
from overfly.ground.jobs.announcements import Announcements, drained_s
from overfly.ground.jobs.attempts import Attempts
from overfly.ground.jobs.collection import Collection, Phase
from overfly.ground.jobs.commands import Commands
from overfly.ground.jobs.copies import Copies
from overfly.ground.jobs.credence import Credence
from overfly.ground.jobs.entries import Entries
from overfly.ground.jobs.landings import Landings
from overfly.ground.jobs.losses import Losses
from overfly.ground.jobs.plan_requests import PlanRequests
from overfly.ground.jobs.replanning import Decision, GiveUp, Replanner
from overfly.ground.jobs.retakes import Retakes
from overfly.ground.jobs.reviews import Reviews
from overfly.ground.jobs.setbacks import Setbacks
from overfly.ground.jobs.strays import StrayFragments
from overfly.ground.jobs.supplies import Supplies
from overfly.ground.network.messages import StationReport
from overfly.ground.records.schema import LiveJob
from overfly.ground.uplink import CommandRouter
from overfly.model.events.failures import LostBooking, OrbitChanged, PassDenied, PlugInFailed
from overfly.model.events.jobs import Parked, Replanned
from overfly.model.jobs.history import Cause
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.sources import SourcesChanged
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.timeouts import BEAT_WALL_S, STUCK_WALL_S


class State(Enum):
    """What a controller is waiting for."""

    NEW = auto()
    """The controller has not been started."""
    FOLLOWING = auto()
    """The job runs by its plan. The controller waits for telemetry or for its timer."""
    COLLECTING = auto()
    """The product is on the ground, and the controller waits for two sites to confirm it."""
    PLANNING = auto()
    SAVING_PLAN = auto()
    SAVING_STORAGE = auto()
    SAVING_STATUS = auto()
    SAVING_END = auto()
    DRAINING = auto()
    """The job has ended, but keeps its reservations because satellites follow the plan until they hear of the end."""
    CLOSED = auto()
    RESIGNED = auto()
    """This site no longer leads. The next leader takes the job over from the records."""


_BUSY = {State.PLANNING, State.SAVING_STATUS, State.SAVING_END}
_EVALUATED = {State.FOLLOWING, State.COLLECTING, State.RESIGNED, *_BUSY}
"""The states in which evaluating the job can leave its controller."""
_ENDED = {State.DRAINING, State.CLOSED}

TRANSITIONS: dict[State, dict[object, set[State]]] = {
    State.NEW: {events.Started: _EVALUATED | _ENDED},
    State.FOLLOWING: {
        events.News: _EVALUATED,
        events.TimerFired: _EVALUATED,
        events.Moved: {State.SAVING_PLAN},
    },
    State.COLLECTING: {events.News: _EVALUATED, events.TimerFired: _EVALUATED},
    State.PLANNING: {events.Planned: _EVALUATED | {State.SAVING_PLAN, State.SAVING_STORAGE}},
    State.SAVING_STORAGE: {events.Saved: _EVALUATED},
    State.SAVING_PLAN: {events.Saved: _EVALUATED},
    State.SAVING_STATUS: {events.Saved: _EVALUATED},
    State.SAVING_END: {events.Saved: _ENDED, events.Unconfirmed: _EVALUATED},
    State.DRAINING: {events.Saved: {State.DRAINING}, events.TimerFired: _ENDED},
    State.CLOSED: {},
    State.RESIGNED: {},
}
"""For each state, the events that the controller acts on, and the states in which each can leave it.

News is noted in every state, even where the table does not act on it, and a timer that has been replaced is ignored.
While a job is planned, its only timer is that of a report which has been put off.
Any other event that the table lacks is a bug in the caller, and raises `UnexpectedEvent`.
"""


class UnexpectedEvent(Exception):
    """A controller was given an event that cannot happen in its state."""


class JobController:
    """Follows one admitted job, by the table in `TRANSITIONS`."""

    def __init__(
        self,
        fleet_state: FleetState,
        router: CommandRouter,
        record: JobRecord,
        live: LiveJob,
        *,
        is_logged: bool = False,
        telemetry: JobTelemetry | None = None,
    ) -> None:
        """Create the controller of one job.

        `is_logged` says that an earlier leader has already logged the job's end. `telemetry` is what an earlier
        controller has heard.
        """
        self.state, self.record, self.live = State.NEW, record, live
        self.telemetry = telemetry or JobTelemetry(
            Holders(fleet_state), inherited_paths=live.unanswered, due_s=record.due_s
        )
        self._fleet_state, self._is_logged = fleet_state, is_logged
        self._actions: list[act.Action] = []
        self._commands = Commands(fleet_state, router, self._actions)
        self._collection = Collection(live.job, fleet_state, self.telemetry, self._actions)
        self._setbacks = Setbacks(fleet_state, self.telemetry, record, live, self._actions)
        self._attempts = Attempts(fleet_state, self.telemetry)
        self._attempts.revival.inherit(live.revivable, live.rescued)
        self._copies = Copies(fleet_state, live.job, self.telemetry, self._attempts)
        self._strays = StrayFragments(fleet_state, live.job.product, self.telemetry)
        self._losses = Losses(fleet_state, self.telemetry)
        self._landings = Landings(fleet_state, self.telemetry)
        self._retakes = Retakes(fleet_state, self.telemetry, self._attempts, live)
        self._reviews = Reviews(fleet_state, live.plan)
        self._requests = PlanRequests(fleet_state, self.telemetry, self._retakes, self._setbacks)
        self._supplies = Supplies(fleet_state, self.telemetry, self._setbacks, self._reviews)
        self._replanner = Replanner(
            fleet_state,
            self.telemetry,
            self._attempts,
            self._copies,
            self._retakes,
            self._setbacks,
            self._reviews,
            self._requests,
            self._supplies,
        )
        self._entries = Entries(fleet_state, self.telemetry, self._attempts, self._retakes, self._setbacks)
        self._announce = Announcements(fleet_state, self.telemetry, self._commands, self._actions)
        for node, error in live.failed_tries:
            self.telemetry.add_error(node, error)
        self.telemetry.note_verdicts_saved()
        self._credence = Credence(fleet_state.fleet, live)
        self._is_cancelled = False
        self._may_deliver = True
        """False once a delivery has gone unconfirmed after the time for collecting the product."""
        self._has_tried_to_fail = False
        """Whether its last ending was a failure. The sites are not asked twice in a row, so that every job ends."""
        self._has_unreviewed_change = False
        """Whether an event has come since the last evaluation began."""
        self._timer = 0
        """The serial number of the current timer. Timers with earlier numbers are ignored when they fire."""
        self._evaluated_s = -math.inf
        self._put_off_until: int | None = None
        """The serial number of the last timer that was set for an evaluation which has been put off."""
        self._asked: act.RequestPlan | None = None
        self._queued_s = math.inf
        """Since when the job has waited for a planner, unless one has been told where its data is."""
        self._is_acting = False
        """Whether the event that the controller was waiting for has come, and it has not yet chosen what to do next."""
        self._errors = 0
        """How many exceptions have cut that short since the job was last planned."""

    @property
    def credence(self) -> Credence:
        """What is believed of reports under the present plan."""
        if self._credence.live is not self.live:
            self._credence = Credence(self._fleet_state.fleet, self.live)
        return self._credence

    @property
    def is_set_back(self) -> bool:
        return self._setbacks.latest is not None

    @property
    def lacks_plan(self) -> bool:
        """Whether the saved plan is known not to deliver, or rests on a source's that is."""
        return self._replanner.is_broken or any(it.lacks_plan for it in self.telemetry.sources.values())

    @property
    def may_move(self) -> bool:
        """Whether the job may take part in an exchange now: it is idle, needs no review, and has repairs to spare."""
        is_quiet = self.state is State.FOLLOWING and not self._reviews.is_pending
        return is_quiet and self._reviews.has_repairs_to_spare(self.live)

    def move_request(self, from_s: float) -> PlanRequest | None:
        """Build the request for planning the job in an exchange, or return None if its plan is in doubt."""
        return self._requests.move_request(self.record, self.live, from_s)

    def accepts_move(self, plan: Plan) -> bool:
        """Return whether the job is free to move, and `plan` would deliver by all that has been reported so far."""
        return self.may_move and not JobEstimate(self._fleet_state, plan, self.telemetry).is_delayed

    def handle(self, event: events.Event) -> list[act.Action]:
        """Take one event, and return the actions to carry out, in order."""
        expected = TRANSITIONS[self.state]
        if isinstance(event, events.News):
            if self._take_in(event):
                self._has_unreviewed_change = True
                if isinstance(event, events.Reported) and self._is_catching_up:
                    if self._put_off_until != self._timer:
                        self._put_off()
                elif events.News in expected:
                    self._act_on(event, expected[events.News])
                elif self.state is State.PLANNING:
                    self._keep_copies_while_queued(
                        may_have_lost=isinstance(event, events.NodeChanged | events.Reported)
                    )
                    if self._asked and self._may_deliver and self._collection.delivery():
                        self._actions.append(act.WithdrawRequest())
        elif isinstance(event, events.TimerFired) and event.serial != self._timer:
            pass
        elif isinstance(event, events.TimerFired) and self._is_catching_up:
            self._put_off()
        elif isinstance(event, events.TimerFired) and self.state is State.PLANNING:
            self._keep_copies_while_queued(may_have_lost=True)
        elif type(event) in expected:
            self._act_on(event, expected[type(event)])
        else:
            raise UnexpectedEvent(f"{self.record.key} got {type(event).__name__} while {self.state.name}")
        return self._take_actions()

    @property
    def _is_catching_up(self) -> bool:
        state = self._fleet_state
        if self.state not in (State.FOLLOWING, State.PLANNING) or state.is_in_touch:
            return False
        return state.term.is_open and state.now_s < self._evaluated_s + state.wall(STUCK_WALL_S)

    def _put_off(self) -> None:
        state = self._fleet_state
        self._timer = self._put_off_until = self._timer + 1
        self._actions.append(act.SetTimer(state.now_s + state.wall(BEAT_WALL_S), self._timer))

    def survive(self, error: Exception, *, was_planning: bool = False) -> list[act.Action]:
        """Carry on after an exception in `handle`, or else in the work that was to end in a `Planned` event.

        The satellites follow the saved plan meanwhile, and may deliver by it. So the job is only looked at again later.
        It fails if that has raised `max_errors` times, and its product is overdue.
        """
        state, policy = self._fleet_state, self._fleet_state.fleet.policy.repair
        self._actions[:] = (
            action for action in self._actions if isinstance(action, act.Log | act.LogFailure)
        )
        if not (self._is_acting or was_planning):
            return self._take_actions()
        self._is_acting, self._errors, self._timer = False, self._errors + 1, self._timer + 1
        overdue_s = max(self.live.plan.delivery_s + policy.overdue_s, self._sure_s())
        if self.record.ended:
            self._announce.untold.clear()
            self._drained_s = max(state.now_s, self.live.plan.delivery_s)
            self._enter(State.DRAINING, act.AnswerCancellations(), act.MarkLogged())
        elif self._errors >= policy.max_errors and state.now_s >= overdue_s:
            self._fail(Bug.of(error).reason)
        else:
            self._reviews.put_off(state.now_s + policy.min_gap_s)
            self._enter(State.FOLLOWING, act.SetTimer(state.now_s + policy.min_gap_s, self._timer))
        return self._take_actions()

    def _take_actions(self) -> list[act.Action]:
        actions = self._actions.copy()
        self._actions.clear()
        return actions

    def plan_request(self, asked: act.RequestPlan, from_s: float) -> PlanRequest:
        """Build the `PlanRequest` for `asked`, starting at `from_s`. It is called when a planner is free to take it."""
        self._queued_s = math.inf
        return self._requests.plan_request(asked, self.record, self.live, from_s)

    def _act_on(self, event: events.Event, next_states: set[State]) -> None:
        self._is_acting = True
        match event:
            case events.Started():
                self._start(is_inherited=event.is_inherited)
            case events.Planned():
                self._timer += 1
                self._planned(event)
            case events.Moved():
                self._timer += 1
                self._replanner.blamed = []  # An exchange is no setback.
                self._save_plan(event.plan, "moved")
            case events.Saved():
                self.record, self.live = event.record, event.live
                self._saved()
            case events.Unconfirmed():
                self._unconfirmed()
            case events.TimerFired() if self.state is State.DRAINING:
                self._drain()
            case _:
                self._evaluate()
        assert self.state in next_states, f"{type(event).__name__} left {self.record.key} {self.state.name}"
        self._is_acting = False

    def _enter(self, state: State, *actions: act.Action) -> None:
        self.state = state
        self._actions += actions

    @contextmanager
    def _if_still_leading(self) -> Iterator[None]:
        """Put the actions that are added within this context behind the fence."""
        first = len(self._actions)
        yield
        if fenced := tuple(self._actions[first:]):
            self._actions[first:] = [act.IfStillLeading(fenced)]

    def _start(self, *, is_inherited: bool) -> None:
        if self.record.ended:
            return self._ended()
        self._announce.plan(self.record, self.live, is_inherited=is_inherited)
        if self.record.setback is None:
            self._setbacks.notice_late_admission(self.record, self.live)
        self._reviews.is_wanted |= is_inherited
        self._notice_orbit_losses()
        self._evaluate()

    def _take_in(self, event: events.News) -> bool:
        """Update the job's state from news. Return whether the job should be evaluated again."""
        match event:
            case events.Reported():
                return self._reported(event)
            case StationReport():
                return self._collection.add(event)
            case events.NodeChanged():
                self._commands.node_changed(event.node)
                if self._replanner.depends_on(event.node, self.live):
                    self._reviews.node_changed(event.node)
            case events.OutageAnnounced():
                self._reviews.check_outages(self.live.plan)
            case RoomTaken():
                self._reviews.rooms_taken[event.store] = event
            case events.OrbitsChanged():
                return not self.record.ended and self.state is not State.NEW and self._notice_orbit_losses()
            case SourcesChanged():
                self._supplies.changed(event.sources, self.live)
            case events.CancelRequested():
                self._is_cancelled = True
        return True

    def _notice_orbit_losses(self) -> bool:
        """Log what a new version or a denial has taken from the plan, and see to it. Return whether there is any."""
        state, plan = self._fleet_state, self.live.plan
        found: dict[type[LostBooking], OrbitLosses] = {
            OrbitChanged: state.orbits.losses(plan),
            PassDenied: state.denied.losses(plan),
        }
        found = {kind: losses for kind, losses in found.items() if losses.about}
        for kind, losses in found.items():
            self._setbacks.log(partial(kind, lost=losses.for_log()), losses.about, self.live)
            self._commands.reroute(losses.commands)
            self._reviews.is_wanted = self._reviews.has_lost_for_good = True
        if loses_a_node := not self._fleet_state.fleet.leaving.keys().isdisjoint(self.live.relied_on):
            self._reviews.check_outages(self.live.plan)
        return bool(found) or loses_a_node

    def _reported(self, event: events.Reported) -> bool:
        node, report, plan = event.telemetry.node, event.report, self.live.plan
        if not self.telemetry.add(event.telemetry, report):
            return False
        self._commands.confirmed(node, report.revision)
        self._attempts.reported(report, plan)
        order = self._copies.spare_order(node, plan, is_stalled=self._replanner.is_stalled)
        if order and self._commands.send(node, order):
            self._copies.note_spares_asked(node)
        for holder, word in self._copies.sightings(node, plan, self.record.start_s).items():
            self._commands.notify(holder, word)
        self._retakes.reported(report.cloudy, plan)
        self._reviews.reported(event, plan, has_turned_up=self._attempts.revival.notice_turned_up(node, plan))
        self._reviews.is_wanted |= self._replanner.has_new_measure
        return True

    # While the job is under way

    def _evaluate(self) -> None:
        """Choose the job's next action: end it, collect its product, review its plan, or keep following the plan."""
        state, plan, errors = self._fleet_state, self.live.plan, self.telemetry.errors
        self._has_unreviewed_change, self._timer, self._evaluated_s = False, self._timer + 1, state.now_s
        if not state.term.is_open:
            return self._enter(State.RESIGNED)
        if is_on_ground := self.telemetry.holders.is_product_on_ground:
            self._landings.note_on_ground()
        self._setbacks.notice_wait_on_ground(self.live, is_on_ground=is_on_ground)
        self._setbacks.review_suspects(self.live)
        self._supplies.review(self.live)
        product = self._collection.delivery() if self._may_deliver else None
        by_s = min(self.record.due_s, self.telemetry.need.first_s)
        if product and (self._is_cancelled or not self._collection.awaits_a_site(product, plan, by_s)):
            sites = self._collection.sites_to_name(product.sites)
            delivery = replace(product, sites=sites, owner=self.record.owner)
            self._end(replace(self.record, status="delivered", delivery=delivery), product.sites)
        elif self._is_cancelled:
            self._end(replace(self.record, status="cancelled"))
        elif reason := self._supplies.no_product:
            self._fail(reason)
        elif is_on_ground and self._may_collect():
            self._collect()
        elif errors:
            node, error = next(iter(errors.items()))
            self._setbacks.log(PlugInFailed, [node], self.live)
            self._fail(failures.reason(failures.StepFailed(error)))
        else:
            self._collection.leave_off()
            if state.now_s > self._landings.over_s(self.record):
                return self._decide(self._replanner.review_overdue(self.record, self.live))
            is_due = state.now_s >= self._reviews.next_s(plan)
            self._decide(self._replanner.review(self.record, self.live) if is_due else None)

    def _collect(self) -> None:
        """Have the stations bring the product to two sites. Limited lines, or a stranded copy, may take a repair."""
        plan, request = self.live.plan, None
        self._collection.pursue(plan)
        self._free_surplus_if_held_up(plan.delivery_s)
        if plan.sites or self.telemetry.holders.stranded:
            with self._if_still_leading():
                self._commands.send_due()
            if self._fleet_state.now_s >= self._reviews.next_s(plan):
                request = self._replanner.review_lines(self.record, self.live)
        return self._decide(request) if request else self._wait()

    def _unconfirmed(self) -> None:
        """Go on collecting before the sites are asked again, since one may report the product and never answer."""
        self._may_deliver = self._has_tried_to_fail or self._may_collect()
        self._has_unreviewed_change = True
        if self.telemetry.holders.is_product_on_ground and self._may_collect():
            return self._collect()
        return self._evaluate()

    def _decide(self, decision: Decision) -> None:
        if isinstance(decision, GiveUp):
            self._give_up(decision)
        elif decision is None:
            self._follow()
        else:
            self._asked = decision if isinstance(decision, act.RequestPlan) else None
            self._queued_s = self._fleet_state.now_s if self._asked else math.inf
            self._enter(State.PLANNING, decision)

    def _give_up(self, decision: GiveUp) -> None:
        """Fail the job, unless its product may be on the ground, and so could still be delivered."""
        if self.telemetry.holders.is_product_on_ground and self._may_collect():
            return self._evaluate()
        if self._fleet_state.now_s < (sure_s := self._sure_s()):
            self._reviews.put_off(sure_s)
            return self._decide(self._replanner.keep_verdicts(self.record, self.live))
        self._setbacks.review_suspects(self.live, is_failing=True)
        blamed = self._replanner.blamed or self.live.revisions[-1].about
        cause = None if decision.names_its_cause else self._setbacks.cause(blamed, self.record, self.live)
        in_store = self._supplies.held_up_by_store(self.live)
        because = failures.StoreDown(in_store) if cause and in_store else cause
        tried = (error for tries in self.telemetry.passing_errors.values() for error in tries.values())
        self._fail(failures.reason(decision.failure, because, next(tried, None), self._landings.keepers()))

    def _may_collect(self) -> bool:
        return self._fleet_state.now_s <= self._landings.last_s(self.record)

    def _sure_s(self) -> float:
        return self._landings.sure_s(self.record, self.live)

    def _planned(self, event: events.Planned) -> None:
        asked, plan, live = self._asked, event.outcome, self.live
        if asked and asked.is_trial and plan is not None:
            return self._decide(self._replanner.tried(fits=isinstance(plan, Plan)))
        if not isinstance(plan, Plan):
            decision = self._replanner.refused(asked, plan, self.record, live) if asked else None
            if self._collection.phase is not Phase.AWAY:
                return self._wait()  # The product is on the ground, and gets to its sites in idle time.
            is_waiting = self._replanner.is_stalled and not isinstance(decision, GiveUp)
            if is_waiting and plan and plan.retry_after_s is not None:
                self._actions.append(act.Log(Parked(self.record.key, plan.reason, plan.retry_after_s)))
            return self._decide(decision)
        if asked:
            self._replanner.planned(asked, live)
            self._save_plan(plan, asked.cause, asked.terms.settle)
        else:
            self._enter(State.SAVING_STORAGE, self._entries.with_extension(self.record, live, plan))

    def _save_plan(self, plan: Plan, cause: Cause, settle: frozenset[str] = frozenset()) -> None:
        record, live = self.record, self.live
        self._reviews.replanned(cause, live, plan)
        self.telemetry.holders.send_again(set(plan.transfers).difference(live.plan.transfers))
        self._losses.replan(live.plan, plan)
        save = self._entries.with_plan(record, live, plan, cause, self._replanner.blamed, settle)
        self._enter(State.SAVING_PLAN, save)

    def _saved(self) -> None:
        state, plan = self.state, self.live.plan
        if state is State.SAVING_END:
            return self._ended()
        if state is State.DRAINING:
            return self._wait_to_drain()
        if state is State.SAVING_STATUS:
            return self._wait()
        if state is State.SAVING_STORAGE:
            return self._follow()
        cause, self._errors = self.live.revisions[-1].cause, 0
        self._replanner.is_broken = False
        self._actions.append(
            act.Log(Replanned(self.record.key, self._replanner.blamed, plan.revision, cause))
        )
        self._announce.plan(self.record, self.live)
        self._reviews.check_outages(plan)
        self._notice_orbit_losses()
        self._follow()

    def _follow(self) -> None:
        """Carry on with the plan: repeat unanswered commands, free surplus copies, and update the job's status."""
        plan = self.live.plan
        with self._if_still_leading():
            self._commands.send_due()
            self._actions += self._attempts.supersede(plan, self._copies.unsafe)
            self._actions += self._attempts.discard(self._retakes.surplus(plan))
            strays = self._strays.orders(plan, self._copies.dispensable)
            self._free_surplus()
            for node, order in strays:
                self._commands.send(node, order)
        self._tell_of_losses()
        if save := self._entries.with_status(self.record, self.live):
            self._enter(State.SAVING_STATUS, save)
        else:
            self._wait()

    def _keep_copies_while_queued(self, *, may_have_lost: bool) -> None:
        self._free_surplus_if_held_up(self._queued_s)
        if may_have_lost:
            self._evaluated_s, self._timer = self._fleet_state.now_s, self._timer + 1
            if self._evaluated_s > self._queued_s + ON_TIME_S:
                self._tell_of_losses()

    def _tell_of_losses(self) -> None:
        for node, word in self._losses.notices(self.live.plan, self._copies.unneeded).items():
            self._commands.notify(node, word)

    def _free_surplus(self) -> None:
        for node, order in self._copies.release_orders(self.live.plan).items():
            self._commands.send(node, order)

    def _free_surplus_if_held_up(self, since_s: float) -> None:
        """Under overload, the wait for a planner or for a product's confirmations can take hours."""
        state = self._fleet_state
        if state.now_s > since_s + state.fleet.policy.repair.spare_retry_s:
            with self._if_still_leading():
                self._free_surplus()

    def _wait(self) -> None:
        """Wait for the next event, or evaluate again at once if one has come meanwhile."""
        state = self._fleet_state
        if self._has_unreviewed_change:
            self._evaluate()
        elif self._collection.phase is not Phase.AWAY:
            self._enter(State.COLLECTING, act.SetTimer(self._collection.resend_s, self._timer))
        else:
            give_up_s = self._landings.over_s(self.record) + 1
            give_up_s = give_up_s if state.now_s < give_up_s else self._sure_s()
            due_s = min(self._reviews.next_s(self.live.plan), give_up_s, self._commands.next_due_s())
            due_s = min(due_s, self._setbacks.suspects.due_s)
            self._enter(State.FOLLOWING, act.SetTimer(max(state.now_s, due_s), self._timer))

    # The end

    def _fail(self, reason: str) -> None:
        state = self._fleet_state
        may_have_landed = state.is_behind or self.telemetry.holders.product_keepers()
        sites = tuple(state.fleet.sites) if may_have_landed and not self._has_tried_to_fail else ()
        self._end(replace(self.record, status="failed", reason=reason), sites)

    def _end(self, record: JobRecord, sites: tuple[str, ...] = ()) -> None:
        self._has_tried_to_fail = record.status == "failed"
        # After so many exceptions, it may be the details that raise them.
        has_details = self._errors < self._fleet_state.fleet.policy.repair.max_errors
        save = self._entries.ending(record, self.live, has_details=has_details)
        self._enter(State.SAVING_END, replace(save, sites=sites))

    def _ended(self) -> None:
        """Announce the end that the records have. Close the job, unless satellites may still follow its plan.

        They may after a repair, since the product may have come by another way than the one that is reserved. So they
        may if spares have brought it down ahead of a booked pass, for which its station must then still point.
        """
        record, plan = self.record, self.live.plan
        if record.delivery and not self._is_logged:
            self._setbacks.notice_wait_for_log(record, self.live)
        told_s = self._announce.end(record, self.live)
        has_pass_ahead = any(booked.start_s > self._fleet_state.now_s for booked in plan.booked_passes())
        if record.delivery and not (plan.is_repaired or has_pass_ahead):
            return self._enter(State.CLOSED, act.Close())
        self._drained_s = drained_s(plan, told_s)
        self._enter(State.DRAINING, act.MarkLogged())

    def _drain(self) -> None:
        """Close the job, unless word of its end has had no route to a satellite. Then look for one again."""
        if self._announce.untold:
            self._drained_s = drained_s(self.live.plan, self._announce.tell_satellites(self.record))
            if self._fleet_state.now_s < self._drained_s:
                return self._wait_to_drain()
        self._enter(State.CLOSED, act.Close())

    def _wait_to_drain(self) -> None:
        state = self._fleet_state
        again_s = state.now_s + state.fleet.policy.repair.spare_retry_s if self._announce.untold else math.inf
        self._actions.append(act.SetTimer(min(self._drained_s, again_s), self._timer))
