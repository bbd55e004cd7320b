"""Has the new plans made and committed that the jobs' controllers ask for."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import refusal_for_size
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.exchanges import Exchanges
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.sequencer.booking.throttle import Throttle
from overfly.ground.sequencer.booking.triage import Priority
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.stream import messages as said
from overfly.ground.stream.requests import Outcome
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.jobs.plan import PlanChange, PlanRequest
from overfly.model.ports import Clock, sleep
from overfly.model.timeouts import REST_WALL_S
from overfly.planning.problem.storage import HeldStorage


class Repairs:
    def __init__(
        self,
        clock: Clock,
        state: FleetState,
        shards: Shards,
        committer: Committer,
        planners: PlannerQueue,
        jobs: LiveJobs,
        exchanges: Exchanges,
        throttle: Throttle,
    ) -> None:
        self._clock, self._state, self._shards, self._committer = clock, state, shards, committer
        self._planners, self._jobs, self._exchanges, self._throttle = planners, jobs, exchanges, throttle
        self._outcomes: dict[str, Future[Outcome]] = {}
        """The answer that each job waits for."""
        shards.serve(said.PlanRepair, self._answer)
        shards.hear(said.WithdrawRepair, self._withdraw)
        shards.serve(said.ExtendStorage, self._extend_storage)

    def _answer(self, asked: said.PlanRepair) -> Future[Outcome]:
        """The search runs apart from its answer, since a planner cannot be stopped when the request is withdrawn."""
        outcome = self._outcomes[asked.key] = Future()

        async def search() -> None:
            try:
                outcome.resolve(await self._plan_in_turn(asked, is_awaited=lambda: not outcome.done))
            except Exception as error:
                if outcome.done and not isinstance(error, Unavailable):
                    self._jobs.log_bug(asked.key, Bug.of(error))
                outcome.fail(error)
            if self._outcomes.get(asked.key) is outcome:
                del self._outcomes[asked.key]

        spawn(search())
        return outcome

    def _withdraw(self, word: said.WithdrawRepair) -> None:
        if outcome := self._outcomes.pop(word.key, None):
            outcome.resolve(Outcome())

    async def _plan_in_turn(self, asked: said.PlanRepair, is_awaited: Callable[[], bool]) -> Outcome:
        """A job that gets no turn is answered as if the planners were too slow, and asks again."""
        if asked.is_trial:
            return await self._plan(asked, is_awaited)
        job, owner, outcome = self._jobs.saved[asked.key], self._shards.of(asked.key), Outcome()
        if asked.is_optional and self._throttle.limits_repairs:
            return outcome

        def is_wanted() -> bool:
            return owner.is_open and is_awaited()

        is_urgent = job.live.job.priority == "urgent"
        if await self._throttle.take_for_repair(asked.key, job.record.due_s, is_wanted, is_urgent=is_urgent):
            try:
                outcome = await self._plan(asked, is_awaited) if is_wanted() else outcome
            finally:
                if outcome.plan is None:
                    self._throttle.give_back(is_repair=True)
        return outcome

    async def _plan(self, asked: said.PlanRepair, is_awaited: Callable[[], bool]) -> Outcome:
        owner, needs = self._shards.of(asked.key), self._jobs.sources.needs

        def is_wanted() -> bool:
            return (
                owner.is_open and is_awaited() and not needs.has_overtaken(asked.key, asked.need, asked.by_s)
            )

        async def request(from_s: float) -> PlanRequest:
            if not is_wanted():
                raise Unavailable("the request has been withdrawn, or is out of date")
            reply = await owner.ask(said.AskRepair(asked.key, from_s))
            return replace(reply.requests[0], sources=await self._jobs.sources.of(job))

        job = self._jobs.saved[asked.key].live.job
        found = await self._planners.plan(
            Priority.DRY_RUN if asked.is_trial else Priority.REPAIR,
            job,
            request,
            asked.by_s,
            slack_s=0 if asked.is_trial else self._slack_s(asked),
            may_overbook=asked.may_overbook,
            propose=None if asked.is_trial else self._exchanges.proposer_for(job),
            is_wanted=is_wanted,
        )
        return Outcome(found.plan) if isinstance(found, PlanChange) else Outcome(refusal=found)

    def _slack_s(self, asked: said.PlanRepair) -> float:
        """Return how much time a job can lose and still be on time.

        There is no hurry for one that is late already, or that only seeks a sooner plan.
        """
        job = self._jobs.saved[asked.key]
        by_s = asked.need.needed_by_s(job.record, job.live.unseen_s)
        slack_s = by_s - max(job.live.plan.delivery_s, self._state.now_s)
        return math.inf if slack_s < 0 or asked.is_optional else slack_s

    async def _extend_storage(self, asked: said.ExtendStorage) -> Outcome:
        state, committer = self._state, self._committer
        plan = HeldStorage(
            state.fleet, committer.ledger, asked.progress, state.now_s, asked.until_s
        ).extended(state.orbits.losses(asked.progress.plan).captures)
        if too_large := refusal_for_size(plan):
            return Outcome(refusal=too_large)
        owner = self._shards.of(plan.job)
        while owner.is_open and committer.may_need_unsaved([plan.reservations]):
            await sleep(self._clock, state.wall(REST_WALL_S))
        if not owner.is_open:
            raise Unavailable("the job has another owner")
        committer.force(PlanChange(plan))
        return Outcome(plan)
