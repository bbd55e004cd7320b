"""Decides whether to admit a job, and answers dry runs.

A job is acknowledged only once it has a committed plan that meets its deadline, and both are in the records. A dry
run takes the same path, and stops short of the commit.

While admission is paused, every new job is refused. Sending an admitted job again is still answered with its record.
"""

import math
import traceback
from collections.abc import Callable
from functools import partial
from itertools import islice
from statistics import median_high
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.admission.dry_runs import DryRuns
from overfly.ground.admission.intake import Busy, Intake
from overfly.ground.admission.limits import AnalystLimits, OverLimit
from overfly.ground.admission.submissions import Submission, Submissions
from overfly.ground.admission.unservable import refusal_unplanned
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.usage import Usage
from overfly.ground.jobs.loans import for_lone_pieces
from overfly.ground.jobs.runner import FRAMES_LOGGED, JobRunner
from overfly.ground.planner_queue import MakeRequest, PlannerQueue, Priority
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import LiveJob
from overfly.ground.records.strays import seal_of
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.ground.repeats import answer_repeat
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.history import Revision
from overfly.model.job import CAPTURE, Answer, Job, JobRecord, Quote
from overfly.model.job_format import fingerprint
from overfly.model.pause import Pause
from overfly.model.plan import Plan, PlanChange, PlanRequest, Refusal
from overfly.model.ports import SiteHost
from overfly.model.principal import Principal
from overfly.model.timeouts import FROZEN_WALL_S, SILENT_WALL_S
from overfly.orbits.light import start_in_turns
from overfly.planning import refusals
from overfly.planning.headroom import Admission
from overfly.resources.ledger import Ledger

_JOBS_SAMPLED = 500
"""When storage will be free is judged by so many of the oldest jobs, to bound the leader's work."""


class _Times(NamedTuple):
    """When a job was first tried, starts and is due, and the rest as in `LiveJob`."""

    first_s: float
    start_s: float
    due_s: float
    waits_for_captures: bool
    put_off_s: float


class _Unseen(NamedTuple):
    """How long a client had waited before the leader heard of its job, and how much of that faults explain."""

    in_all_s: float
    by_faults_s: float
    held_up_by: tuple[str, ...]


class Admissions:
    def __init__(
        self,
        host: SiteHost,
        state: FleetState,
        registry: Registry,
        writer: FencedWriter,
        ledger: Ledger,
        planners: PlannerQueue,
        jobs: JobRunner,
        usage: Usage,
    ) -> None:
        self._host, self._state, self._registry, self._writer = host, state, registry, writer
        self._ledger, self._planners, self._jobs = ledger, planners, jobs
        self._usage, self._limits = usage, AnalystLimits(host, state.fleet, usage)
        self._intake = Intake(planners, state.fleet.policy.queue)
        self.submissions = Submissions(host, state, writer, self._decide)
        self.pause: Pause | None = None
        """The pause that is in the records, if any."""
        self._dry_runs, self._tries = 0, DryRuns(host, state)

    async def dry_run(self, job: Job, received_s: float, who: Principal) -> Answer:
        """Answer with what the job would get if it were submitted now."""
        return await self._tries.answer(
            job, received_s, who.name, partial(self._dry_run, job, received_s, who)
        )

    async def _dry_run(self, job: Job, received_s: float, who: Principal) -> Answer:
        try:
            self._check_open()
            with self._intake.place(who):
                return await self._limits.dry_run(who, job, received_s, partial(self._quote, job))
        except OverLimit as over:
            return self._refusal(over)
        except (Deposed, Unavailable):
            raise
        except Exception as error:
            return self._refusal(self._refusal_for(error, job))

    async def _decide(self, submission: Submission, received_s: float) -> Answer:
        job, policy = submission.job, self._state.fleet.policy.queue
        is_urgent = job.priority == "urgent"
        try:
            with self._intake.place(submission.who, is_urgent=is_urgent):
                return await self._answer_known(submission) or await self._decide_new(submission, received_s)
        except Busy:
            asked_s = received_s - submission.first_s
            is_hopeless = asked_s > policy.refuse_after_share * job.deadline_s * (2 if is_urgent else 1)
            if not (is_hopeless or self._usage.has_plan(job.key)):
                raise
        overloaded = Refusal("ground control has more jobs than it can plan", retry_after_s=asked_s)
        return await self._answer_known(submission) or await self._refuse(job, overloaded)

    async def _answer_known(self, submission: Submission) -> Answer | None:
        record = await self._registry.shown(submission.job.key)
        return answer_repeat(record, submission.job, submission.who) if record else None

    async def _decide_new(self, submission: Submission, received_s: float) -> Answer:
        job, who = submission.job, submission.who
        # Count the wait from this try: the client may have received the first try's refusal and submitted anew.
        admit = partial(self._admit, submission, received_s)
        try:
            self._check_open()
            return await self._limits.submission(who, job, received_s, admit)
        except OverLimit as over:
            return await self._refuse(job, over)
        except (Deposed, Unavailable):
            raise
        except Exception as error:
            if job.key in self._ledger.held:
                raise  # The job may be in the records. If so, the next leader takes it on, and answers the next try.
            return await self._refuse(job, self._refusal_for(error, job))

    def _refusal_for(self, error: Exception, job: Job) -> Refusal:
        """Log a bug that one job has met, and refuse that job. Its client's next try would end the next leader too."""
        detail = "".join(traceback.format_exception(error, limit=-FRAMES_LOGGED))
        self._host.log(
            "failure", kind="internal_error", about=[self._host.name], jobs=[job.key], detail=detail
        )
        return Refusal(
            f"an error in Overfly itself ({type(error).__name__}); the control site's log says more"
        )

    async def _admit(self, submission: Submission, received_s: float, start_s: float) -> Answer:
        job, first_s, unseen = submission.job, submission.first_s, self._unseen(submission)
        self._check_open()  # The pause may have come while the job was in its analyst's queue.
        waits_for_captures = start_s > received_s + job.not_before_s
        due_s = (start_s if waits_for_captures else first_s + job.not_before_s) + job.deadline_s
        start_s = start_s if start_s > received_s else first_s
        put_off_s = (
            await self._put_off_s(job, first_s - unseen.by_faults_s, start_s)
            if waits_for_captures and unseen.held_up_by
            else 0.0
        )
        priority = Priority.URGENT if job.priority == "urgent" else Priority.ROUTINE
        change = await self._plan_by_deadline(
            priority,
            submission,
            start_s,
            due_s - (0 if waits_for_captures else unseen.in_all_s - unseen.by_faults_s),
        )
        if isinstance(change, Refusal):
            return await self._refuse(job, change)
        times = _Times(first_s, start_s, due_s, waits_for_captures, put_off_s)
        return Answer(
            201, await self._jobs.admit(change, partial(self._entries, submission, change.plan, times))
        )

    def _entries(self, submission: Submission, plan: Plan, times: _Times) -> tuple[JobRecord, LiveJob]:
        """Return what the records are to hold of a job that has its first plan."""
        first_s, start_s, due_s, waits_for_captures, put_off_s = times
        job, who, revision = submission.job, submission.who, self._first_revision(plan)
        record = JobRecord(
            job.key,
            "accepted",
            fingerprint(job),
            job.priority,
            start_s,
            due_s,
            plan.delivery_s,
            owner=who.name,
            submitted_s=first_s,
            era=plan.era,
            likely_by_s=self._state.slips.likely_by_s(revision, start_s),
        )
        unseen_s, _, held_up_by = self._unseen(submission)
        live = LiveJob(
            job,
            plan,
            frozenset(plan.nodes()),
            unseen_s=unseen_s,
            held_up_by=held_up_by,
            revisions=(revision,),
            planned_by=self._host.name,
            waits_for_captures=waits_for_captures,
            put_off_s=put_off_s,
            seal=seal_of(self._host, job.key),
        )
        return record, live

    def _plan_by_deadline(
        self, priority: Priority, submission: Submission, start_s: float, due_s: float
    ) -> Future[PlanChange | Refusal]:
        """Plan a new job, or refuse it as soon as it has waited past its deadline, when no plan can be committed.

        If this leader stopped meanwhile, the next would not know of the wait, and would admit a job that is late.
        A job that is refused so no longer counts against its analyst's share of the planners, so it is planned no more.

        Nor is one whose client has left. One that is slow to plan may be without a try for as long as it has taken.
        """
        host, fleet, job = self._host, self._state.fleet, submission.job
        outcome: Future[PlanChange | Refusal] = Future()
        began_s = math.inf

        def request(from_s: float) -> PlanRequest:
            nonlocal began_s
            began_s = min(began_s, now_s := host.now())
            grace_s = max(self._state.wall(SILENT_WALL_S), now_s - began_s)
            if outcome.done or now_s > submission.wanted_until_s + grace_s:
                raise Unavailable("nobody waits for the job")
            return self._request(job, start_s, due_s, from_s)

        async def plan() -> None:
            try:
                change = await self._plan(
                    priority, job, start_s, request, lambda: host.now() < submission.wanted_until_s
                )
            except Exception as error:
                return outcome.fail(error)
            outcome.resolve(change)

        def set_timer() -> None:
            if not outcome.done:
                refusal = Refusal(refusals.PLANNED_TOO_LATE)
                host.at(due_s + fleet.settings.command_guard_s, partial(outcome.resolve, refusal))

        spawn(plan())
        # The planner has a better reason for a deadline that was hopeless from the start, and is usually quick.
        host.at(submission.first_s + self._state.wall(FROZEN_WALL_S), set_timer)
        return outcome

    def _unseen(self, submission: Submission) -> _Unseen:
        """Apply the rule in `network/first_try.py`."""
        first_s, tried_s = submission.first_s, submission.tried_s
        possible_s, sites = self._state.membership.first_tries.unseen(first_s)
        unseen_s = max(possible_s, submission.crowded_s) if tried_s is None else max(0.0, first_s - tried_s)
        return _Unseen(unseen_s, min(unseen_s, possible_s), sites if unseen_s else ())

    async def _put_off_s(self, job: Job, tried_s: float, start_s: float) -> float:
        """Return how much sooner than `start_s` the job might have started, had its try at `tried_s` been seen."""
        tried_s = max(0.0, tried_s)
        return max(0.0, start_s - await start_in_turns(job, self._state.fleet.epoch, tried_s, self._host))

    def _check_open(self) -> None:
        if self.pause is not None:
            raise OverLimit(
                "paused",
                f"an operator has paused admission ({self.pause.reason}). Submit the job again once it is resumed",
            )

    async def _refuse(self, job: Job, why: Refusal | OverLimit) -> Answer:
        # A deposed leader's ledger is out of date, and the key may be in use by now.
        await self._writer.check()
        reason = why.reason if isinstance(why, Refusal) else str(why)
        self._host.log("refused", job=job.key, priority=job.priority, reason=reason)
        return self._refusal(why)

    async def _quote(self, job: Job, start_s: float) -> Answer:
        policy, due_s = self._state.fleet.policy, start_s + job.deadline_s
        if self._dry_runs >= policy.queue.max_dry_runs:
            raise Unavailable("other dry runs are being planned")
        self._dry_runs += 1
        try:
            change = await self._plan(
                Priority.DRY_RUN, job, start_s, partial(self._request, job, start_s, due_s)
            )
        finally:
            self._dry_runs -= 1
        if isinstance(change, Refusal):
            return self._refusal(change)
        plan = change.plan
        admission = Admission(
            self._request(job, start_s, due_s, self._host.now()), self._ledger, policy.admission
        )
        captures = [task for task in plan.tasks if task.op == CAPTURE]
        quote = Quote(
            start_s,
            due_s,
            first_capture_s=min(task.start_s for task in captures),
            expected_s=plan.delivery_s,
            earliest_deadline_s=admission.earliest_deadline_s(plan.delivery_s),
            satellites=tuple(sorted({task.node for task in captures})),
            likely_by_s=self._state.slips.likely_by_s(self._first_revision(plan), start_s),
            nodes={task.output.step: task.node for task in plan.tasks},
            stations=tuple(sorted(filter(self._state.fleet.is_station, {task.node for task in plan.tasks}))),
        )
        return Answer(200, quote=quote)

    async def _plan(
        self,
        priority: Priority,
        job: Job,
        start_s: float,
        request: MakeRequest,
        is_wanted: Callable[[], bool] = lambda: True,
    ) -> PlanChange | Refusal:
        if refusal := await refusal_unplanned(job, self._state.fleet, start_s, self._host):
            return refusal
        others = self._jobs.movable if job.priority == "urgent" else None
        outcome = await self._planners.plan(priority, job, request, others=others, is_wanted=is_wanted)
        return for_lone_pieces(outcome, self._state) if isinstance(outcome, Refusal) else outcome

    def _request(self, job: Job, start_s: float, due_s: float, from_s: float) -> PlanRequest:
        state = self._state
        avoid = state.to_avoid() | state.stores.crowded_out()
        request = PlanRequest(job, from_s, start_s, due_s, avoid, performance=state.performance)
        share = state.fleet.policy.stations.repair_share if state.membership.behind_with_repairs() else 0
        return replace(request, era=self._registry.era, repair_share=share)

    def _first_revision(self, plan: Plan) -> Revision:
        return Revision(plan.revision, self._host.now(), plan.delivery_s, "admitted")

    def _storage_wait_s(self) -> float:
        """Return how long it will be until half of the jobs under way have ended and their storage is free.

        The ledger cannot tell, since it holds storage until the data expires.
        """
        now_s, jobs = self._host.now(), islice(self._jobs.controllers.values(), _JOBS_SAMPLED)
        ends_s = [job.live.plan.delivery_s for job in jobs if job.record.start_s <= now_s]
        return (
            max(0, median_high(ends_s or [0]) - now_s) + 2 * self._state.fleet.policy.transfers.vacate_check_s
        )

    def _refusal(self, why: Refusal | OverLimit) -> Answer:
        if isinstance(why, OverLimit):
            return Answer(409, reason=f"refused: {why}", limit=why.limit)
        answer = Answer(409, reason=f"refused: {why.reason}", earliest_deadline_s=why.earliest_deadline_s)
        wait_s = why.retry_after_s
        # An idle fleet will have no more room later.
        if wait_s is None and why.lack == "room" and self._ledger.held:
            wait_s = self._storage_wait_s()
        if wait_s is None:
            return answer
        minutes = max(1, math.ceil(wait_s / 60))
        return replace(
            answer,
            reason=f"{answer.reason}; submit it again in {minutes} min",
            retry_after_s=60.0 * minutes,
            retry_after_wall_s=math.ceil(60 * minutes / self._state.wall(1)),
        )
