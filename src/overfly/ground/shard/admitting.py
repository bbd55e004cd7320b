"""Decides a submission: finds its job in the records, or has the sequencer plan it, and saves it with that plan."""

from functools import partial
from typing import NamedTuple

from overfly.dtn.proofs import seal_of
from overfly.ground.bugs import Bug
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.calls import BUSY, TOO_SLOW
from overfly.ground.network.messages import Admit
from overfly.ground.records.schema import LiveJob
from overfly.ground.repeats import answer_repeat
from overfly.ground.shard.runner import JobRunner
from overfly.ground.shard.submissions import Submission
from overfly.ground.stream import messages as said
from overfly.ground.stream.admission import EndTurn, Find, PlanJob, Refuse, TakeTurn
from overfly.ground.stream.link import Link
from overfly.ground.stream.requests import Answered
from overfly.model.codec import encode
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import Answer, Job, JobRecord
from overfly.model.jobs.job_format import fingerprint
from overfly.model.jobs.plan import Plan
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.ports import ShardHost
from overfly.orbits.light import start_in_turns


class _Unseen(NamedTuple):
    """How long a client had waited before the leader heard of its job, and how much of that faults explain."""

    in_all_s: float
    by_faults_s: float
    held_up_by: tuple[str, ...]


class _Times(NamedTuple):
    """When a job starts and is due, and the rest as in `LiveJob`."""

    start_s: float
    due_s: float
    waits_for_captures: bool
    put_off_s: float
    deliver_by_s: float
    """The deadline for its first plan, which makes up for any wait that no fault explains."""
    unseen: _Unseen


class Admitting:
    def __init__(self, host: ShardHost, state: FleetState, link: Link, jobs: JobRunner) -> None:
        self._host, self._state, self._link, self._jobs = host, state, link, jobs

    async def decide(self, submission: Submission, request: Admit) -> Answer:
        """Answer a submission, given its latest try."""
        received_s, came_s = request.received_s, request.received_s - request.queued_s
        job, is_urgent = submission.job, submission.job.priority == "urgent"
        if job.key in self._jobs.controllers and (answer := await self._answer_known(submission)):
            return answer
        unseen, share = (
            self._unseen(submission, submission.submitted_s),
            self._state.fleet.policy.queue.refuse_after_share,
        )
        first_s = submission.first_s - max(0.0, unseen.in_all_s - unseen.by_faults_s - job.not_before_s)
        is_overdue = received_s - first_s > share * job.deadline_s * (2 if is_urgent else 1)
        turn = TakeTurn(
            job.key,
            submission.who,
            is_urgent,
            first_s,
            submission.wanted_until_s,
            submission.ticket,
            is_overdue,
        )
        if isinstance(verdict := await self._link.ask(turn), Answered):
            return verdict.answer
        if verdict.is_yes:
            try:
                answer = await self._answer_known(submission) or await self._admit(submission, came_s)
            except Exception:  # Not `finally`, which also runs when an ended term is collected as garbage.
                self._link.send(EndTurn(job.key))
                raise
            self._link.send(EndTurn(job.key))
            return answer
        is_too_slow = self._state.is_too_slow
        if not is_overdue:
            return (await self._answer_known(submission) or TOO_SLOW) if is_too_slow else BUSY
        obstacle = Obstacle.SLOW_HOSTS if is_too_slow else Obstacle.OVERLOADED
        refusal = Refusal(obstacle, retry_after_s=received_s - first_s)
        return await self._answer_known(submission) or await self._refuse(job, refusal)

    async def _answer_known(self, submission: Submission) -> Answer | None:
        record = (await self._link.ask(Find(submission.job.key))).record
        return answer_repeat(record, submission.job, submission.who) if record else None

    async def _admit(self, submission: Submission, came_s: float) -> Answer:
        job = submission.job
        try:
            times = await self._times(submission, came_s)
        except Exception as error:
            return await self._refuse(job, bug=Bug.of(error))
        if times.deliver_by_s < max(times.start_s, submission.first_s):
            return await self._refuse(job, Refusal(Obstacle.PLANNED_TOO_LATE))
        found = await self._link.ask(PlanJob(job, times.start_s, times.deliver_by_s))
        if isinstance(found, Answered):
            return found.answer
        assert found.plan is not None
        try:
            record, live = self._entries(submission, found.plan, times)
            encode((record, live))
        except Exception as error:
            self._link.send(said.Revert(job.key))
            return await self._refuse(job, bug=Bug.of(error))
        await self._jobs.admit(record, live)
        return Answer(201, record)

    async def _refuse(self, job: Job, refusal: Refusal | None = None, bug: Bug | None = None) -> Answer:
        return (await self._link.ask(Refuse(job.key, job.priority, refusal, bug))).answer

    async def _times(self, submission: Submission, came_s: float) -> _Times:
        job = submission.job
        # What its client has surely waited comes off the wait for the job's start, as far as that lasts.
        came_s -= min(job.not_before_s, submission.surely_waited_s)
        first_s = min(submission.came_s, came_s)
        start_after = partial(start_in_turns, job, self._state.fleet.epoch, clock=self._host)
        # Count the wait from this try: the client may have received the first try's refusal and submitted anew.
        start_s, unseen = await start_after(came_s), self._unseen(submission, first_s)
        if start_s <= came_s + job.not_before_s:
            due_s, unexplained_s = (
                first_s + job.not_before_s + job.deadline_s,
                unseen.in_all_s - unseen.by_faults_s,
            )
            return _Times(
                start_s if start_s > came_s else first_s, due_s, False, 0.0, due_s - unexplained_s, unseen
            )
        sooner_s = await start_after(max(0.0, first_s - unseen.by_faults_s)) if unseen.held_up_by else start_s
        return _Times(
            start_s, due_s := start_s + job.deadline_s, True, max(0.0, start_s - sooner_s), due_s, unseen
        )

    def _unseen(self, submission: Submission, first_s: float) -> _Unseen:
        """Apply the rule in `network/first_try.py` to the wait before `first_s`, from which the job's times count."""
        tried_s = submission.tried_s
        crowded_s = submission.crowded_s if tried_s is None else 0
        seen_s = min(submission.submitted_s, submission.first_s - crowded_s)
        possible_s, sites = self._state.membership.first_tries.unseen(seen_s)
        unseen_s = first_s - seen_s + possible_s if tried_s is None else max(0.0, first_s - tried_s)
        return _Unseen(unseen_s, min(unseen_s, possible_s), sites if unseen_s else ())

    def _entries(self, submission: Submission, plan: Plan, times: _Times) -> tuple[JobRecord, LiveJob]:
        """Return what the records are to hold of a job that has its first plan."""
        job, unseen = submission.job, times.unseen
        revision = Revision(plan.revision, self._host.now(), plan.delivery_s, "admitted")
        record = JobRecord(
            job.key,
            "accepted",
            fingerprint(job),
            job.priority,
            times.start_s,
            times.due_s,
            plan.delivery_s,
            owner=submission.who.owner,
            submitted_s=submission.came_s,
            era=plan.era,
            likely_by_s=self._state.slips.likely_by_s(revision, times.start_s),
        )
        live = LiveJob(
            job,
            plan,
            frozenset(plan.nodes()),
            unseen_s=unseen.in_all_s,
            held_up_by=unseen.held_up_by,
            is_wait_guessed=submission.tried_s is None,
            revisions=(revision,),
            planned_by=self._state.site,
            waits_for_captures=times.waits_for_captures,
            put_off_s=times.put_off_s,
            seal=seal_of(self._host.sealing_key, job.key),
        )
        return record, live
