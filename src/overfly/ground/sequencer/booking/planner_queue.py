"""Queues requests for the planner workers, and has each one planned until its plan can be committed."""

import math
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.records.schema import refusal_for_size
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.holds import Holds
from overfly.ground.sequencer.booking.lead_time import LeadTime
from overfly.ground.sequencer.booking.triage import Priority, Triage, Turn
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.model.errors import Unavailable
from overfly.model.events.failures import CommandsHeldUp
from overfly.model.future import attempt
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import LostPlan, Plan, PlanChange, PlanRequest, Proposal
from overfly.model.jobs.refusals import Obstacle, PlannedOutages, Refusal, SlowPlanning
from overfly.model.overruns import log_overrun
from overfly.model.ports import SiteHost, sleep
from overfly.model.shares import Share
from overfly.model.timeouts import BEAT_WALL_S, RECORDS_WALL_S, REST_WALL_S

MakeRequest = Callable[[float], Awaitable[PlanRequest]]
"""A function that builds a `PlanRequest`, given the plan's start time. It is called anew for each try at planning."""
Propose = Callable[[PlanRequest], Awaitable[Proposal]]
"""A function that makes one try at a request, by asking a worker once or more."""

_EXCHANGE_TRIES = 4
"""An exchange is given up after this many tries, since its jobs have plans anyway."""
_STEPS_PER_KIND = 10
"""Jobs take about as long to plan if their numbers of steps are within this of each other."""
_SLACK = 1.5
"""A request whose plan came too late is allowed this many times as long for the next.

So is every first try while repairs are waiting, since recent times are then too short a guess.
"""
_MOVES_TAKE = 2
"""Planning the moves is allowed this many times as long as the try that found the jobs in the way."""


class _Unsent(NamedTuple):
    """The times of a plan that is committed, but whose commands have not been sent."""

    committed_s: float
    leaves_s: float
    """When the plan has its commands leave."""
    frozen_s: float
    """For how long this site had been paused by then, in all."""


class PlannerQueue:
    def __init__(self, host: SiteHost, state: FleetKeeper, shards: Shards, committer: Committer) -> None:
        self._host, self.holds = host, Holds(host, state.term, shards)
        self._state = state
        self._committer = committer
        self._policy = state.fleet.policy.queue
        self.triage = Triage(host, state)
        self._unsent: dict[str, _Unsent] = {}
        self._lead = LeadTime(state)

    @property
    def at_once(self) -> int:
        return self.triage.at_once

    @property
    def is_behind(self) -> bool:
        return self.triage.is_behind

    @property
    def turn_wall_s(self) -> float:
        return self.triage.turn_wall_s

    @property
    def backlog_s(self) -> float:
        return self.triage.backlog_s

    async def plan(
        self,
        priority: Priority,
        job: Job,
        make_request: MakeRequest,
        by_s: float = math.inf,
        *,
        rank: Priority | None = None,
        slack_s: float = 0,
        since_s: float = math.inf,
        sender: str = "",
        may_overbook: bool = True,
        propose: Propose | None = None,
        is_wanted: Callable[[], bool] = lambda: True,
        next_try: Callable[[], Awaitable[None]] | None = None,
    ) -> PlanChange | Refusal:
        """Queue for a planner, and return a plan that delivers by `by_s`, or a `Refusal`.

        The plan is already committed to the ledger, unless this is a dry run. A repair reserves storage for its job's
        data even where there is no room. Unless `may_overbook`, such a plan is refused.

        A plan is committed only at a moment when it `is_wanted`. That of a new job is otherwise kept for its client's
        `next_try`, and is not begun before one. Any other is made again.

        Jobs that make way are sent their new plans, as is the job of an `EXCHANGE`. All are saved in one write.
        """
        await (turn := self.triage.queue(priority, job, slack_s, since_s, sender, rank)).begun

        async def await_client() -> None:
            if next_try and not is_wanted():
                self.triage.drop_right_of_way(turn)
                self.triage.step_aside(turn)
                await next_try()

        try:
            kind = priority, len(job.steps) // _STEPS_PER_KIND
            return await self._plan_until_committed(
                turn,
                kind,
                make_request,
                by_s,
                is_wanted,
                await_client,
                commit=priority != Priority.DRY_RUN,
                may_overbook=may_overbook,
                propose=propose or self._host.planners.plan,
            )
        finally:
            self.triage.end(turn)

    def note_saved(self, job: str) -> None:
        """Note that a job's new plan has been saved, so its commands are being sent.

        This measures the lead time needed. If the commands are later than the plan allows for, it logs why.
        """
        if (unsent := self._unsent.pop(job, None)) is None:
            return
        host, lag_s = self._host, self._host.now() - unsent.leaves_s
        self._lead.saved(host.now() - unsent.committed_s)
        if lag_s - (host.frozen_s - unsent.frozen_s) <= self._state.fleet.settings.command_guard_s:
            return
        # The records no longer wait for a site that has long been silent.
        state, recent_s = self._state, unsent.committed_s - self._state.wall(RECORDS_WALL_S)
        troubled = state.troubled_since(frozenset(), unsent.committed_s) - {host.name}
        if sites := [site for site in troubled if state.membership.heard_s(site) > recent_s]:
            host.log(CommandsHeldUp(sorted((host.name, *sites)), [job]))
        else:
            log_overrun(host.log, host.name, lag_s, [job], "records")

    def note_withdrawn(self, job: str) -> None:
        """Note that a job's new plan will not be saved."""
        self._unsent.pop(job, None)

    async def _plan_until_committed(
        self,
        turn: Turn,
        kind: tuple[Priority, int],
        make_request: MakeRequest,
        by_s: float,
        is_wanted: Callable[[], bool],
        await_client: Callable[[], Awaitable[None]],
        *,
        commit: bool,
        may_overbook: bool,
        propose: Propose,
    ) -> PlanChange | Refusal:
        host, outages, ledger = self._host, self._state.outages, self._committer.ledger
        # The rest of the guard is for a write that is slower than expected.
        stale_s = self._state.fleet.settings.command_guard_s / 2
        will_be_out: set[str] = set()
        clashed: set[str] = set()
        lost: LostPlan | None = None
        planning_s, is_exchange = 0.0, kind[0] == Priority.EXCHANGE
        is_repair, conflicts, was_held_up = kind[0] == Priority.REPAIR, 0, False
        is_new, losses = kind[0] in (Priority.URGENT, Priority.ROUTINE), 0
        for _ in range(_EXCHANGE_TRIES if is_exchange else self._policy.max_tries):
            self.triage.give_way(turn)
            await await_client()
            await self.triage.resume(turn)
            if not self._state.term.is_open:
                break
            asked_s = host.now()
            slack = _SLACK if self.triage.repairs and not planning_s else 1
            request = await self._request(
                turn, make_request, asked_s + slack * self._lead.lead_s(kind, planning_s)
            )
            flight = self._committer.flight
            keeps_slack = host.is_in_cluster and flight.limits.batteries and not request.is_repair
            request = replace(
                request,
                lost=lost,
                avoid=request.avoid | will_be_out,
                broken=request.broken | self._state.cancelled.ahead(asked_s),
                performance=self._state.performance,
                flight=flight.state_if_hosts_were_down(self._state.unsure_of_charge(asked_s))
                if keeps_slack
                else flight.state(),
            )
            proposal = await host.shares.counted(Share.BOOKINGS, propose(request))
            needs_s = _SLACK * (host.now() - asked_s)
            if self._lead.is_slow(planning_s) and not self._lead.is_slow(needs_s) and not was_held_up:
                # It was its worker that was slow. Once is enough, since a later start may itself make a search quick.
                planning_s, was_held_up = needs_s, True
                continue
            if isinstance(plan := proposal.answer, Refusal):
                if self._lead.is_slow(planning_s):
                    plan = plan.given(SlowPlanning(request.now_s - asked_s))
                return plan.given(PlannedOutages(frozenset(clashed), plan.is_for_load)) if clashed else plan
            if too_large := refusal_for_size(plan):
                return too_large
            if plan.delivery_s > by_s:
                return Refusal(Obstacle.NOTHING_SOONER)
            if lost is None:  # Mending is quicker than a first try, so it is no measure of one.
                self._lead.planned(kind, host.now() - asked_s)
                lost = None if is_exchange else LostPlan.of(request.job, plan)
            change = PlanChange(plan, proposal.moved)
            last_s = request.now_s + stale_s - self._lead.saving_s
            if commit:
                await self._wait_for_unsaved(change, last_s)
            if host.now() <= last_s:
                await await_client()
            crossed = {
                node
                for new in change.plans
                for node in outages.crossing(new, request.now_s)
                if request.heeds_outages or new is not plan or node in self._state.fleet.leaving
            }
            if crossed := crossed - request.avoid:
                if will_be_out:  # On a second clash, avoid all nodes with outages, to save tries.
                    will_be_out |= outages.during(asked_s, plan.delivery_s)
                will_be_out |= crossed
                clashed |= crossed
            elif unaware := self._state.orbits.unaware(change.plans, self._state.behind) - request.avoid:
                will_be_out |= unaware
            elif any(self._state.cancelled.are_used_by(new, host.now()) for new in change.plans):
                continue
            elif not commit:
                return change
            elif host.now() > last_s:
                planning_s = needs_s
            elif not is_wanted():
                continue
            elif not may_overbook and ledger.would_overbook([plan.reservations], request.now_s):
                return Refusal(Obstacle.WOULD_OVERBOOK)
            elif await self._commit(
                change, change.plans if is_exchange else change.moved, request.now_s, is_wanted
            ):
                unsent = _Unsent(host.now(), request.now_s, host.frozen_s)
                self._unsent.update((new.job, unsent) for new in change.plans)
                return change
            elif (
                self._lead.is_slow(planning_s) and (conflicts := conflicts + 1) == self._policy.slow_conflicts
            ):
                if not is_repair:
                    return Refusal(Obstacle.OVERTAKEN, retry_after_s=planning_s)
                self.triage.claim_right_of_way(turn)
            elif is_new and (losses := losses + 1) == self._policy.max_tries // 2:
                # It would otherwise lose its place to the jobs that came after it.
                self.triage.claim_right_of_way(turn)
        raise Unavailable("the planners could not keep up")

    async def _request(self, turn: Turn, make_request: MakeRequest, from_s: float) -> PlanRequest:
        """A request that is slow to come keeps no worker meanwhile, since the shard that makes it may be frozen."""
        host, coming = self._host, attempt(make_request(from_s))

        def step_aside() -> None:
            if not coming.done:
                self.triage.step_aside(turn)

        if not coming.done:
            self._state.term.at(host, host.now() + self._state.wall(BEAT_WALL_S), step_aside)
        request = await host.shares.counted(Share.BOOKINGS, coming)
        await self.triage.resume(turn)
        return request

    async def _wait_for_unsaved(self, change: PlanChange, last_s: float) -> None:
        """Wait, until `last_s` at most, for the writes that free room which `change` uses. It is lost otherwise."""
        rest_s, wanted = self._state.wall(REST_WALL_S), [plan.reservations for plan in change.plans]
        until_s = min(last_s, self._host.now() + self._state.wall(BEAT_WALL_S)) - 2 * rest_s
        while self._host.now() < until_s and self._committer.may_need_unsaved(wanted):
            await sleep(self._host, rest_s)

    async def _commit(
        self, change: PlanChange, unasked: tuple[Plan, ...], from_s: float, is_wanted: Callable[[], bool]
    ) -> bool:
        """Commit a change, unless it conflicts.

        The `unasked` plans replace ones that work. Their jobs must be free to take them, have room, and hear in time.
        """
        if not unasked:
            return self._committer.commit(change)

        def commit() -> bool:
            is_in_time = self._host.now() <= from_s + self._state.fleet.settings.command_guard_s / 2
            has_room = not self._committer.ledger.would_overbook(
                [plan.reservations for plan in unasked], from_s
            )
            is_free = self._committer.awaited.isdisjoint(plan.job for plan in unasked)
            return is_in_time and has_room and is_free and is_wanted() and self._committer.commit(change)

        return await self.holds.commit(unasked, commit)
