"""Answers dry runs. A dry run takes the same path as a submission, and stops short of the commit.

It waits with its job's rank, and in its analyst's turn. Its job's key plays no part, so a try is the same question as
an earlier one even if its client has made up another key: see `network/slow_answers.py`.
"""

import hashlib
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.network.calls import BUSY, TOO_SLOW
from overfly.ground.network.messages import DryRun
from overfly.ground.network.slow_answers import RequireWanted, SlowAnswers
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.ground.sequencer.admission.first_plans import FirstPlans
from overfly.ground.sequencer.admission.limits import AnalystLimits, Busy, OverLimit
from overfly.ground.sequencer.admission.queue import AdmissionQueue
from overfly.ground.sequencer.admission.rehearsals import Outset, Rehearsals
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import CAPTURE, Answer, Job, Quote
from overfly.model.jobs.plan import PlanRequest
from overfly.model.jobs.refusals import Refusal
from overfly.model.jobs.rehearsal import FORGOTTEN
from overfly.model.ports import SiteHost
from overfly.model.timeouts import CALL_WALL_S, SILENT_WALL_S
from overfly.orbits.light import start_in_turns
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
        self._answers = SlowAnswers(host, state.membership.first_tries, SILENT_WALL_S + CALL_WALL_S)
        self._open = Counter[str]()
        """How many of each sender's dry runs are waiting or being planned."""
        self._rehearsals, self._sources = Rehearsals(host, state, jobs), jobs.sources

    async def dry_run(self, asked: DryRun) -> Answer:
        """Answer with what the job would get if it were submitted now, or at its place in a rehearsal."""
        job = hashlib.sha256(codec.encode(replace(asked.job, key=""))).digest()
        question = asked.who.owner, asked.rehearsed, job
        until_s = asked.received_s + self._state.wall(asked.wall_s - SILENT_WALL_S)
        answer = await (
            self._answers.resume(question, until_s)
            or self._answers.begin(question, until_s, partial(self._dry_run, asked))
        )
        await self._writer.check()  # A deposed leader's ledger is out of date.
        return answer

    async def _dry_run(self, asked: DryRun, require_wanted: RequireWanted) -> Answer:
        who, rehearsed, received_s = asked.who, asked.rehearsed, asked.received_s
        outset = self._rehearsals.outset(who.owner, rehearsed, received_s) if rehearsed else None
        if rehearsed and not outset:
            return Answer(FORGOTTEN, reason="the plans of the order's earlier parts are gone")
        submitted_s, usage = (received_s + outset.ahead_s, outset.usage) if outset else (received_s, None)
        try:
            self._plans.check_open()
            if isinstance(job := await self._sources.resolve(asked.job, who), Refusal):
                return self._plans.refusal(job)
            self._plans.room.check(job)
            is_urgent, in_orbit = job.priority == "urgent", self._sources.needs_satellites(job)
            place = self._queue.place(who, received_s, is_urgent=is_urgent, needs_satellites=in_orbit)
            with self._counted(who.owner), place:
                start_s = await start_in_turns(job, self._state.fleet.epoch, submitted_s, self._host)
                async with self._queue.turn(who, is_urgent=is_urgent):
                    await self._limits.check(who, job, start_s, usage)
                    return await self._quote(asked, job, submitted_s, start_s, outset, require_wanted)
        except OverLimit as over:
            return self._plans.refusal(over)
        except Busy:
            return TOO_SLOW if self._state.is_too_slow else BUSY
        except (Deposed, Unavailable):
            raise
        except Exception as error:
            return self._plans.refusal(self._plans.refusal_for(Bug.of(error), asked.job.key))

    @contextmanager
    def _counted(self, sender: str) -> Iterator[None]:
        """Count a dry run as its sender's, or raise `Busy`. No quota counts it, so nothing else bounds a flood."""
        if self._open[sender] >= self._state.fleet.policy.queue.max_dry_runs:
            raise Busy
        self._open[sender] += 1
        try:
            yield
        finally:
            self._open[sender] -= 1

    async def _quote(
        self,
        asked: DryRun,
        job: Job,
        submitted_s: float,
        start_s: float,
        outset: Outset | None,
        require_wanted: RequireWanted,
    ) -> Answer:
        policy, due_s = self._state.fleet.policy, start_s + job.deadline_s

        async def request(from_s: float) -> PlanRequest:
            require_wanted()
            plain = await self._plans.request(job, start_s, due_s, from_s)
            return outset.applied_to(plain) if outset else plain

        change = await self._plans.plan(
            job, start_s, request, asked.received_s, asked.who.owner, is_dry_run=True
        )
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
