"""Seeks better plans for admitted jobs, each by a small exchange with a few others. This is planning's second stage.

An urgent job is admitted, or repaired, with the plan that it can get unaided. If that is slow, it then moves routine
work for a better one: see `planning/moves.py`. Only an urgent job that has no unaided plan moves others at once.
Jobs whose commands are held back are reviewed from time to time: see `planning/waiting.py`.

Nobody waits for an exchange. It has the lowest priority, few are sought at a time, and none is begun while the planners
are behind. Its jobs follow their old plans until all of them are held, and their new plans are saved in one write. So
an exchange that fails, or is lost with its leader, changes nothing.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue, Propose
from overfly.ground.sequencer.booking.triage import Priority
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import NO_GAIN, InTheWay, LostPlan, PlanRequest, Proposal
from overfly.model.ports import SiteHost, sleep
from overfly.model.shares import Share
from overfly.model.timeouts import BEAT_WALL_S, TURN_WALL_S
from overfly.planning.standings import Standing, movable
from overfly.planning.waiting import WaitingJobs, waiting_looks

_WORKERS_SHARE = 0.25
"""Exchanges keep at most this share of the planner workers busy."""
_SURVEYS = 2
"""An urgent job's exchange that keeps losing conflicts is sought this often, with the jobs then in its way."""
_ASKS = 4
"""A job that is busy, as with a write of its status, is asked this often whether it is free for a new plan."""


@dataclass
class _Exchange:
    """What is known of one urgent job's exchange so far."""

    most_jobs: int | None = None
    in_the_way: tuple[str, ...] = ()
    lost: dict[str, LostPlan | None] = field(default_factory=dict)
    """The latest plan that was made for each job, which the next try mends."""


class Exchanges:
    def __init__(self, host: SiteHost, state: FleetState, planners: PlannerQueue, jobs: LiveJobs) -> None:
        self._host, self._state, self._planners, self._jobs = host, state, planners, jobs
        self._policy = state.fleet.policy
        self._urgent: dict[str, None] = {}
        """The urgent jobs that have had a new plan since an exchange was last sought for them, oldest first."""
        self._sought: set[str] = set()
        self._seekers = 0
        jobs.on_new_plan = self.consider

    def proposer_for(self, job: Job) -> Propose | None:
        """Return how to plan an urgent job that must have a plan: unaided if it can be, or else by moving others."""
        if job.priority != "urgent" or job.product_steps or not self._policy.moves.max_jobs:
            return None
        moving_others, refused = partial(self._moving_others, _Exchange()), None

        async def propose(request: PlanRequest) -> Proposal:
            nonlocal refused
            unaided = refused or await self._host.planners.plan(request)
            if unaided.plan or request.aim != "deliver":
                return unaided
            refused, aided = unaided, await moving_others(request)
            return aided if aided.plan else refused

        return propose

    def consider(self, key: str) -> None:
        """Seek an exchange for a job whose plan has just been saved, if it is urgent and slow."""
        cause = self._jobs.saved[key].live.revisions[-1].cause
        if cause in ("improved", "moved", "copy_lost") or not self._may_gain(key):
            return
        self._urgent[key] = None
        if self._seekers < _WORKERS_SHARE * self._planners.at_once:
            self._seekers += 1
            self._state.term.spawn(self._seek_for_urgent_jobs)

    async def watch(self) -> None:
        """Improve the jobs that wait, for as long as this site leads."""
        state, policy = self._state, self._policy.moves
        waiting, next_s = WaitingJobs(self._policy), state.now_s + policy.review_gap_s
        while state.term.is_open and policy.max_jobs:
            await sleep(self._host, max(0, next_s - state.now_s))
            await self._host.shares.turn(Share.REVIEWS)
            next_s, down = state.now_s + policy.review_gap_s, state.detector.down.items()
            long_down = {node for node, since_s in down if state.now_s > since_s + policy.long_down_s}
            await self._plan_afresh(waiting.last_looks(self._standings(), long_down, state.now_s))
            while state.term.is_open and (keys := waiting.calls(self._standings(), state.now_s)):
                await self._plan_afresh(keys)
                if state.now_s >= next_s:
                    break

    async def choose_looks_again(self) -> None:
        await self._plan_afresh(waiting_looks(self._standings(), self._policy.moves, self._state.now_s))

    async def _plan_afresh(self, keys: list[str]) -> None:
        """Seek a better plan, made from nothing, for each of these waiting jobs."""
        left = iter(keys)

        async def propose(request: PlanRequest) -> Proposal:
            return await self._host.planners.plan(replace(request, regroup=()))

        async def seek(done: Future[None]) -> None:
            for key in left:
                if await self._has_a_quiet_moment() and self._may_move(key):
                    await self._seek(key, propose)
            done.resolve(None)

        seekers = [Future[None]() for _ in keys[: math.ceil(_WORKERS_SHARE * self._planners.at_once)]]
        for done in seekers:
            self._state.term.spawn(partial(seek, done))
        for done in seekers:
            await done

    def _may_move(self, key: str) -> bool:
        return self._jobs.is_under_way(key) and not self._jobs.sources.is_tied(self._jobs.saved[key].live.job)

    def _may_gain(self, key: str) -> bool:
        return self._may_move(key) and self._standing(key).is_urgent_and_slow(self._policy, self._state.now_s)

    async def _seek_for_urgent_jobs(self) -> None:
        await sleep(
            self._host, self._state.wall(TURN_WALL_S)
        )  # The job's shard has yet to hear of the write.
        while await self._has_a_quiet_moment() and (
            free := [k for k in self._urgent if k not in self._sought]
        ):
            del self._urgent[key := free[0]]
            self._sought.add(key)
            for _ in range(_SURVEYS):
                if not self._may_gain(key) or await self._seek_bargain(key):
                    break
            self._sought.remove(key)
        self._seekers -= 1

    async def _has_a_quiet_moment(self) -> bool:
        """Wait until the planners are not behind. Return whether this site still leads."""
        while self._state.term.is_open and self._planners.is_behind:
            await sleep(self._host, self._state.wall(BEAT_WALL_S))
        return self._state.term.is_open

    async def _seek(self, key: str, propose: Propose) -> bool:
        """Have an exchange for a job committed, if there is one. Return False if that could not be settled."""
        holds, job = self._planners.holds, self._jobs.saved[key].live.job

        async def request(from_s: float) -> PlanRequest:
            for own in await holds.requests([key], from_s):
                return replace(own, aim="improve")
            raise Unavailable("the job is not free for a new plan")

        try:
            for _ in range(_ASKS):
                if await holds.requests([key], self._host.now()):
                    break
                await sleep(self._host, self._state.wall(BEAT_WALL_S))
            await self._planners.plan(Priority.EXCHANGE, job, request, propose=propose)
        except Unavailable:
            return False
        except Exception as error:
            self._jobs.log_bug(key, Bug.of(error))
        return True

    async def _seek_bargain(self, key: str) -> bool:
        """Choose who is to make way for an urgent job, and then move them. Return False if that could not be settled.

        The choice takes so long that its plans would be out of date. To make them again is quick.
        """
        if not self._standing(key).has_time_to_choose(self._policy):
            exchange = _Exchange(most_jobs=self._policy.moves.max_for_gain)
            return await self._seek(key, partial(self._moving_others, exchange))
        exchange = _Exchange()

        async def choose(request: PlanRequest) -> Proposal:
            proposal = await self._moving_others(exchange, request, is_choice=True)
            exchange.in_the_way = tuple(plan.job for plan in proposal.moved)
            return NO_GAIN if proposal.moved else proposal

        is_settled = await self._seek(key, choose)
        if is_settled and exchange.in_the_way and self._may_gain(key):
            return await self._seek(key, partial(self._moving_others, exchange))
        return is_settled

    async def _moving_others(
        self, exchange: _Exchange, request: PlanRequest, *, is_choice: bool = False
    ) -> Proposal:
        """Ask a worker who is in a job's way, unless that is known, and then for the plans of them all."""
        ask = self._host.planners.plan
        if not exchange.in_the_way:
            survey = await ask(replace(request, moves=movable(self._standings(), self._policy)))
            if not survey.in_the_way:
                return survey
            exchange.in_the_way = survey.in_the_way[: exchange.most_jobs]
            exchange.lost[request.job.key] = survey.sketch
        requests = {
            one.job.key: one for one in (request, *await self._requests(exchange.in_the_way, request))
        }
        own, *others = (replace(one, lost=exchange.lost.get(key)) for key, one in requests.items())
        if not others:
            return NO_GAIN
        proposal = await ask(replace(own, moves=InTheWay(tuple(others), request.to_beat_s, is_choice)))
        for plan in filter(None, (proposal.plan, *proposal.moved)):
            exchange.lost[plan.job] = LostPlan.of(requests[plan.job].job, plan)
        return proposal

    async def _requests(self, keys: tuple[str, ...], own: PlanRequest) -> tuple[PlanRequest, ...]:
        """Return a request for each of these jobs that is free to move, with what `own` knows of the fleet."""
        return tuple(
            replace(
                other,
                avoid=other.avoid | own.avoid,
                broken=other.broken | own.broken,
                performance=own.performance,
                flight=own.flight,
            )
            for other in await self._planners.holds.requests(keys, own.now_s)
        )

    def _standing(self, key: str) -> Standing:
        job = self._jobs.saved[key]
        return Standing(job.live.job, job.live.plan, job.record.start_s, job.record.due_s - job.live.unseen_s)

    def _standings(self) -> Iterator[Standing]:
        yield from map(self._standing, filter(self._may_move, self._jobs.saved))
