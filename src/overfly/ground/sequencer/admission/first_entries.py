"""Works out when a new job starts and is due, and what the records are to hold of it once it has a plan."""

from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from overfly.dtn.proofs import seal_of
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import LiveJob
from overfly.ground.sequencer.admission.submissions import Submission
from overfly.model.codec import encode
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import Job, JobRecord
from overfly.model.jobs.job_format import fingerprint
from overfly.model.jobs.plan import Plan
from overfly.model.ports import SiteHost
from overfly.orbits.light import start_in_turns


class _Unseen(NamedTuple):
    """How long a client had waited before the leader heard of its job, and how much of that faults explain."""

    in_all_s: float
    by_faults_s: float
    held_up_by: tuple[str, ...]


class Times(NamedTuple):
    """When a job starts and is due, and the rest as in `LiveJob`."""

    start_s: float
    due_s: float
    waits_for_captures: bool
    put_off_s: float
    deliver_by_s: float
    """The deadline for its first plan, which makes up for any wait that no fault explains."""
    unseen: _Unseen


@dataclass(eq=False)
class FirstEntries:
    _host: SiteHost
    _state: FleetState

    def waiting_since_s(self, submission: Submission) -> float:
        """Return since when a job has waited for ground control, apart from what faults explain."""
        unseen = self._unseen(submission, submission.submitted_s)
        return submission.first_s - max(
            0.0, unseen.in_all_s - unseen.by_faults_s - submission.job.not_before_s
        )

    async def times(self, submission: Submission, came_s: float) -> Times:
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
            return Times(
                start_s if start_s > came_s else first_s, due_s, False, 0.0, due_s - unexplained_s, unseen
            )
        sooner_s = await start_after(max(0.0, first_s - unseen.by_faults_s)) if unseen.held_up_by else start_s
        return Times(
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

    def of(self, submission: Submission, job: Job, plan: Plan, times: Times) -> tuple[JobRecord, LiveJob]:
        """Return what the records are to hold of a job that has its first plan."""
        unseen = times.unseen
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
        encode((record, live))  # The writer must not meet a bug.
        return record, live
