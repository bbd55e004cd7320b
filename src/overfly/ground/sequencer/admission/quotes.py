"""Answers dry runs. A dry run takes the same path as a submission, and stops short of the commit."""

from functools import partial

from overfly.ground.bugs import Bug
from overfly.ground.network.calls import BUSY, TOO_SLOW
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.ground.sequencer.admission.dry_runs import DryRuns
from overfly.ground.sequencer.admission.first_plans import FirstPlans
from overfly.ground.sequencer.admission.limits import AnalystLimits, Busy, OverLimit
from overfly.ground.sequencer.admission.queue import AdmissionQueue
from overfly.ground.sequencer.admission.rehearsals import Outset, Rehearsals
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.triage import Priority
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import CAPTURE, Answer, Job, Quote
from overfly.model.jobs.plan import PlanRequest
from overfly.model.jobs.refusals import Refusal
from overfly.model.jobs.rehearsal import FORGOTTEN, Rehearsed
from overfly.model.ports import SiteHost
from overfly.planning.headroom import Admission


class Quotes:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        writer: FencedWriter,
        committer: Committer,
        jobs: LiveJobs,
        plans: FirstPlans,
        limits: AnalystLimits,
        queue: AdmissionQueue,
    ) -> None:
        self._host, self._state, self._writer, self._committer = host, state, writer, committer
        self._plans, self._limits, self._queue = plans, limits, queue
        self._dry_runs, self._tries = 0, DryRuns(host, state)
        self._rehearsals, self._sources = Rehearsals(host, state, jobs), jobs.sources

    async def dry_run(
        self, job: Job, received_s: float, who: Principal, rehearsed: Rehearsed | None
    ) -> Answer:
        """Answer with what the job would get if it were submitted now, or at its place in a rehearsal."""
        answer = await self._tries.answer(
            job, received_s, who.owner, partial(self._dry_run, job, received_s, who, rehearsed)
        )
        await self._writer.check()  # A deposed leader's ledger is out of date.
        return answer

    async def _dry_run(
        self, job: Job, received_s: float, who: Principal, rehearsed: Rehearsed | None
    ) -> Answer:
        outset = self._rehearsals.outset(who.owner, rehearsed, received_s) if rehearsed else None
        if rehearsed and not outset:
            return Answer(FORGOTTEN, reason="the plans of the order's earlier parts are gone")
        submitted_s, usage = (received_s + outset.ahead_s, outset.usage) if outset else (received_s, None)
        try:
            self._plans.check_open()
            if isinstance(resolved := await self._sources.resolve(job, who), Refusal):
                return self._plans.refusal(resolved)
            self._plans.room.check(job := resolved)
            with self._queue.place(who, received_s):
                return await self._limits.dry_run(
                    who, job, submitted_s, partial(self._quote, job, submitted_s, outset), usage
                )
        except OverLimit as over:
            return self._plans.refusal(over)
        except Busy:
            return TOO_SLOW if self._state.is_too_slow else BUSY
        except (Deposed, Unavailable):
            raise
        except Exception as error:
            return self._plans.refusal(self._plans.refusal_for(Bug.of(error), job.key))

    async def _quote(self, job: Job, submitted_s: float, outset: Outset | None, start_s: float) -> Answer:
        policy, due_s = self._state.fleet.policy, start_s + job.deadline_s
        if self._dry_runs >= policy.queue.max_dry_runs:
            raise Busy

        async def request(from_s: float) -> PlanRequest:
            plain = await self._plans.request(job, start_s, due_s, from_s)
            return outset.applied_to(plain) if outset else plain

        self._dry_runs += 1
        try:
            change = await self._plans.plan(Priority.DRY_RUN, job, start_s, request)
        finally:
            self._dry_runs -= 1
        if isinstance(change, Refusal):
            return self._plans.refusal(change, outset)
        if outset:
            outset.keep(job, change)
        plan, now_s = change.plan, self._host.now()
        admission = Admission(
            await self._plans.request(job, start_s, due_s, now_s), self._committer.ledger, policy.admission
        )
        captures = [task for task in plan.tasks if task.op == CAPTURE]
        revision = Revision(plan.revision, now_s, plan.delivery_s, "admitted")
        quote = Quote(
            start_s,
            due_s,
            first_capture_s=min(task.start_s for task in captures or plan.tasks),
            expected_s=plan.delivery_s,
            earliest_deadline_s=admission.earliest_deadline_s(plan.delivery_s),
            satellites=tuple(sorted({task.node for task in captures})),
            likely_by_s=self._state.slips.likely_by_s(revision, start_s),
            nodes={task.output.step: task.node for task in plan.tasks},
            stations=tuple(sorted(filter(self._state.fleet.is_station, {task.node for task in plan.tasks}))),
            captures_s={task.output.step: task.start_s for task in captures},
            submitted_s=submitted_s,
        )
        return Answer(200, quote=quote)
