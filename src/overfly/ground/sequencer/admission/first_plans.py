"""What a submission and a dry run share: the request for a first plan, the search, and the words of a refusal."""

import math
from collections.abc import Awaitable, Callable
from itertools import islice
from statistics import median_high

from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.sequencer.admission.disk_room import DiskRoom
from overfly.ground.sequencer.admission.limits import OverLimit
from overfly.ground.sequencer.admission.rehearsals import Outset
from overfly.ground.sequencer.admission.unservable import refusal_unplanned
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.exchanges import Exchanges
from overfly.ground.sequencer.booking.planner_queue import MakeRequest, PlannerQueue
from overfly.ground.sequencer.booking.triage import Priority
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.stores.loans import for_lone_pieces
from overfly.model.events import failures
from overfly.model.jobs.job import Answer, Job
from overfly.model.jobs.plan import PlanChange, PlanRequest
from overfly.model.jobs.refusals import FullDisks, InternalError, Refusal
from overfly.model.operations.pause import Pause
from overfly.model.ports import SiteHost

_JOBS_SAMPLED = 500
"""When storage will be free is judged by so many of the oldest jobs, to bound the leader's work."""


class FirstPlans:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        committer: Committer,
        planners: PlannerQueue,
        jobs: LiveJobs,
        exchanges: Exchanges,
    ) -> None:
        self._host, self._state, self._committer = host, state, committer
        self._planners, self._jobs, self._exchanges = planners, jobs, exchanges
        self.room = DiskRoom(state.fleet, state.membership, jobs.usage)
        self.pause: Pause | None = None
        """The pause that is in the records, if any."""

    def check_open(self) -> None:
        if self.pause is not None:
            raise OverLimit(
                "paused",
                f"an operator has paused admission ({self.pause.reason}). Submit the job again once it is resumed",
            )

    async def request(self, job: Job, start_s: float, due_s: float, from_s: float) -> PlanRequest:
        state, sources = self._state, await self._jobs.sources.of(job)
        avoid = (
            state.to_avoid_for(job)
            | state.slow_to_avoid()
            | state.stores.crowded_out()
            | self.room.to_avoid(job)
        )
        share = state.fleet.policy.stations.repair_share if state.membership.behind_with_repairs() else 0
        return PlanRequest(
            job,
            from_s,
            start_s,
            due_s,
            avoid,
            performance=state.performance,
            repair_share=share,
            sources=sources,
        )

    def refusal_for(self, bug: Bug, key: str) -> Refusal:
        """Log a bug that one job has met, and refuse that job. Its client's next try would end the next leader too."""
        self._host.log(failures.InternalError([self._host.name], [key], bug.detail))
        return Refusal(InternalError(bug.name))

    async def plan(
        self,
        job: Job,
        start_s: float,
        request: MakeRequest,
        since_s: float,
        sender: str,
        is_wanted: Callable[[], bool] = lambda: True,
        next_try: Callable[[], Awaitable[None]] | None = None,
        *,
        is_dry_run: bool = False,
    ) -> PlanChange | Refusal:
        rank = Priority.URGENT if job.priority == "urgent" else Priority.ROUTINE
        if refusal := await refusal_unplanned(job, self._state.fleet, start_s, self._host):
            return refusal
        outcome = await self._planners.plan(
            Priority.DRY_RUN if is_dry_run else rank,
            job,
            request,
            rank=rank,
            since_s=since_s,
            sender=sender,
            propose=self._exchanges.proposer_for(job),
            is_wanted=is_wanted,
            next_try=next_try,
        )
        if not isinstance(outcome, Refusal):
            return outcome
        if full := self.room.to_avoid(job):
            outcome = outcome.given(FullDisks(tuple(sorted(full))))
        return for_lone_pieces(outcome, self._state)

    def _storage_wait_s(self, outset: Outset | None) -> float:
        """Return how long it will be until half of the jobs under way have ended and their storage is free.

        The ledger cannot tell, since it holds storage until the data expires.
        """
        now_s, jobs = self._host.now(), islice(self._jobs.saved.values(), _JOBS_SAMPLED)
        ends_s = [job.live.plan.delivery_s for job in jobs if job.record.start_s <= now_s]
        if outset:
            now_s += outset.ahead_s
            ends_s = [end_s for end_s in (*ends_s, *outset.ends_s) if end_s > now_s]
        return (
            max(0, median_high(ends_s or [0]) - now_s) + 2 * self._state.fleet.policy.transfers.vacate_check_s
        )

    def refusal(self, why: Refusal | OverLimit, outset: Outset | None = None) -> Answer:
        if isinstance(why, OverLimit):
            return Answer(409, reason=f"refused: {why}", limit=why.limit, is_refusal=True, may_pass=True)
        is_idle = not (self._committer.ledger.held or (outset and outset.ends_s))
        answer = Answer(
            409,
            reason=f"refused: {why.reason}",
            earliest_deadline_s=why.earliest_deadline_s,
            is_refusal=True,
            may_pass=why.may_pass(is_idle=is_idle),
        )
        wait_s = why.retry_after_s
        # An idle fleet will have no more room later.
        if wait_s is None and why.is_for_room and not is_idle:
            wait_s = self._storage_wait_s(outset)
        if wait_s is None:
            return answer
        minutes = max(1, math.ceil(wait_s / 60))
        return replace(
            answer,
            reason=f"{answer.reason}; submit it again in {minutes} min",
            retry_after_s=60.0 * minutes,
            retry_after_wall_s=math.ceil(60 * minutes / self._state.wall(1)),
        )
