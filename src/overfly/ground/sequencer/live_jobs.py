"""Saves new jobs, makes the writes that the jobs' controllers ask for, and keeps what the records say of live jobs.

Whatever follows from a saved plan for the whole fleet is brought up to date here: the booked passes, the analysts'
usage, and the lead time.

The plans of one change are written together, once each of their shards has asked for its own. If one never will,
the whole change is taken back.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from overfly.ground.bugs import Bug
from overfly.ground.estimation.incidents import IncidentLog
from overfly.ground.products.store import ProductStore
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import LiveJob
from overfly.ground.records.writer import Deposed, FencedWriter, LeftOut, Premises
from overfly.ground.sequencer.admission.usage import Usage
from overfly.ground.sequencer.announced import AnnouncedEnds
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.pass_schedule import PassSchedule
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.sequencer.confirmations import Confirmations
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.sharding.shards import ShardLink, Shards
from overfly.ground.sequencer.sources import Sources
from overfly.ground.sequencer.stores.vacating import Vacating
from overfly.ground.sequencer.unfollowed import Unfollowed
from overfly.ground.stream import messages as said
from overfly.ground.stream.admission import NewJob
from overfly.ground.stream.changes import Blamed, Slipped
from overfly.ground.stream.requests import Verdict
from overfly.model.calls.audit_log import Act
from overfly.model.errors import Unavailable
from overfly.model.events.failures import InternalError
from overfly.model.events.jobs import Admitted, Defined
from overfly.model.future import Future
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.job_format import job_to_json
from overfly.model.jobs.plan import Reservations
from overfly.model.ports import SiteHost
from overfly.model.shares import Share

JOBS_PER_TURN = 50
"""So many jobs are loaded or handed to a shard before other work may run, such as the heartbeats."""


@dataclass(slots=True)
class SavedJob:
    record: JobRecord
    live: LiveJob
    is_set_back: bool
    is_logged: bool = False
    """Whether it has ended, and clients need not wait for that to be logged."""
    is_announced: bool = False
    """Whether its end has been logged in this term."""


class LiveJobs:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        shards: Shards,
        registry: Registry,
        writer: FencedWriter,
        committer: Committer,
        planners: PlannerQueue,
        incidents: IncidentLog,
        passes: PassSchedule,
        vacating: Vacating,
        confirmations: Confirmations,
        usage: Usage,
        products: ProductStore,
    ) -> None:
        self._host, self._state, self._shards, self._writer = host, state, shards, writer
        self._committer, self._confirmations = committer, confirmations
        self.announced = AnnouncedEnds(host, registry)
        self._planners, self._incidents, self._passes, self._vacating = planners, incidents, passes, vacating
        self.saved: dict[str, SavedJob] = {}
        """The jobs that have a controller, as they were last written."""
        self.on_new_plan: Callable[[str], None] = lambda _: None
        """This is told of each job whose new plan has been saved."""
        self.sources = Sources(host, state, shards, registry, writer, committer, self.saved, products)
        self.usage = usage
        self._unfollowed = Unfollowed(host, state, writer, committer, vacating, passes, self.sources)
        self._errors: Counter[str] = Counter()
        self._waiting: dict[str, tuple[said.Save, Future[None], Premises | None]] = {}
        """The saves that wait for the rest of their change, each with its outcome, and a new job's premises."""
        shards.serve(said.Save, self._save)
        shards.hear(said.Revert, lambda word: self.take_back(word.key))
        shards.serve(said.SaveEnd, self._save_end)
        shards.serve(said.MarkLogged, self._mark_logged)
        shards.serve(said.Close, self._close)
        shards.hear(said.SetBack, self._set_back)
        shards.hear(said.Doubted, self._doubted)
        shards.hear(said.Evidence, lambda word: incidents.reported(word.failures, word.key, word.from_s))
        shards.hear(said.Erred, lambda word: self.log_bug(word.key, word.bug))
        shards.hear(said.Unfollow, self._unfollow)

    async def admit(self, record: JobRecord, live: LiveJob, premises: Premises) -> None:
        """Save a new job whose plan has just been committed, and hand it to its shard.

        It counts against its analyst's shares at once, since that analyst's next job does not wait for the write.
        """
        self._count(record, live)
        try:
            await self._save_new(said.Save(record, live), premises)
        except Unavailable:
            self.usage.forget(record.key)
            self.usage.discount(record.key)
            await self.sources.let_go(live.job)
            raise

    async def _save_new(self, asked: said.Save, premises: Premises) -> None:
        """Moves cannot be taken back once they are queued, so a job that has moved others reads the tokens first."""
        key = asked.record.key
        if premises.tokens_revision and len(self._committer.unsaved.get(key, ())) > 1:
            try:
                await self._writer.check_with_tokens(premises.tokens_revision)
            except Unavailable:
                self.take_back(key)
                raise
            premises = premises._replace(tokens_revision=0)
        try:
            await self._save(asked, premises)
        except LeftOut:
            self._committer.release([Reservations(key)])
            self._planners.note_withdrawn(key)
            raise

    def inherit(self, record: JobRecord, live: LiveJob, *, is_logged: bool) -> None:
        """Take on a job of an earlier term. `succession.py` hands it to its shard."""
        self._follow(record, live)
        self._count(record, live, is_inherited=True)
        self.saved[record.key].is_logged = is_logged

    async def tally_inherited(self) -> None:
        for key in self.usage.untallied():
            await self._host.shares.turn(Share.REVIEWS)
            try:
                self.usage.tally(key)
            except Exception as error:
                self.log_bug(key, Bug.of(error))

    async def settle(self, heir: ShardLink) -> None:
        """Take back the plans that the shard before `heir` has not saved, and finish the writes that it has begun."""
        for key in [key for key in self._committer.unsaved if self._shards.of(key) is heir]:
            self.take_back(key)
        await self._writer.write_in_order({}, ())

    def is_under_way(self, key: str) -> bool:
        return key in self.saved and not self.saved[key].record.ended

    def may_tell_end(self, record: JobRecord) -> bool:
        """Return whether nodes may hear that a job has ended, and so free its data. The end must be logged first."""
        return record.ended and (record.key not in self.saved or self.saved[record.key].is_announced)

    def leave_unfollowed(self, record: JobRecord, live: LiveJob | None, bug: Bug) -> None:
        """See to the end of a job that is in the records, and that `bug` keeps from having a controller."""
        self.log_bug(record.key, bug)
        self._state.term.spawn(partial(self._unfollowed.end, record, live, bug))

    def log_bug(self, key: str, bug: Bug) -> None:
        """Log a bug that one job has met, unless enough of that job's have been logged to show it."""
        site = self._host.name
        self._errors[key] += 1
        if self._errors[key] <= self._state.fleet.policy.repair.max_errors:
            self._host.log(InternalError([site], [key], bug.detail))
            self._incidents.alarm("internal_error", [site], [key], site, self._host.now())

    def _follow(self, record: JobRecord, live: LiveJob) -> None:
        job = self.saved.setdefault(record.key, SavedJob(record, live, record.setback is not None))
        job.live = live
        try:
            self._passes.follow(live.plan)
        except Exception as error:
            self.log_bug(record.key, Bug.of(error))

    def _count(self, record: JobRecord, live: LiveJob, *, is_inherited: bool = False) -> None:
        try:
            self.usage.follow(record, live.job, live.plan, is_inherited=is_inherited)
        except Exception as error:
            self.log_bug(record.key, Bug.of(error))

    def _unfollow(self, word: said.Unfollow) -> None:
        job = self.saved.pop(word.key)
        self.usage.forget(word.key)
        self.usage.discount(word.key)
        self.leave_unfollowed(job.record, job.live, word.bug)

    def _doubted(self, word: said.Doubted) -> None:
        self._state.publish(Blamed(dict.fromkeys(word.nodes, word.at_s)))

    def _set_back(self, word: said.SetBack) -> None:
        self.saved[word.key].is_set_back = True
        self._state.publish(Blamed(dict.fromkeys(word.about, word.at_s)))
        self._incidents.setback(word.kind, list(word.about), word.key, word.from_s)
        self.sources.set_back(word.key, word.about, word.at_s)

    def take_back(self, key: str) -> None:
        for other in self._committer.revert(key):
            self._planners.note_withdrawn(other)
            if other in self._waiting:
                self._waiting.pop(other)[1].fail(Unavailable())

    async def _save(self, asked: said.Save, premises: Premises | None = None) -> None:
        key, committer = asked.record.key, self._committer
        if asked.live and not committer.is_current(asked.live.plan):
            raise Unavailable("the plan has been taken back")
        keys = list(committer.unsaved.get(key, [key])) if asked.live else [key]
        self._waiting[key] = asked, (written := Future[None]()), premises
        if all(other in self._waiting for other in keys):
            saves, outcomes, presumed = zip(*map(self._waiting.pop, keys), strict=True)
            committer.note_saved(save.record.key for save in saves if save.live)
            left_out = await self._write(saves, next(filter(None, presumed), None))
            for outcome, is_new in zip(outcomes, presumed, strict=True):
                if left_out and is_new:
                    outcome.fail(left_out)
                else:
                    outcome.resolve(None)
        await written

    async def _write(self, saves: Sequence[said.Save], new: Premises | None) -> LeftOut | None:
        """Write the jobs of one change, and follow them. If its `new` job was left out, return why."""
        for job in saves:
            if job.live and job.record.key not in self.saved:
                self._host.log(Defined(job.record.key, job.record.submitted_s, job_to_json(job.live.job)))
        left_out = None
        try:
            await self._writer.save(*((job.record, job.live) for job in saves), new=new)
        except LeftOut as error:
            left_out, saves = error, [job for job in saves if new and job.record.key != new.key]
        for job in saves:
            record = job.record
            if is_new := record.key not in self.saved:
                self._host.log(
                    Admitted(record.key, record.priority, record.owner, record.submitted_s, record.era)
                )
            if job.live:
                self._follow(record, job.live)
                if not is_new:
                    self._count(record, job.live)
                self._planners.note_saved(record.key)
                self.on_new_plan(record.key)
            self.saved[record.key].record = record
            if is_new and job.live and (owner := self._shards.of(record.key)).has_inherited:
                self._state.tell_of_stations()
                owner.send(NewJob(record, job.live))
            if job.live:
                self.sources.changed(record)
        return left_out

    async def _save_end(self, asked: said.SaveEnd) -> Verdict:
        record, act = asked.record, None
        if record.status == "cancelled":
            whose = f"the job of {record.owner}" if record.owner else ""
            act = Act(self._state.now_s, asked.cancelled_by, "job_cancelled", record.key, whose)
        owner = self._shards.of(record.key)
        if asked.sites and not (
            await self._confirmations.bear_out(record, asked.sites, owner) and owner.is_open
        ):
            return Verdict(False)
        job = self.saved[record.key]
        unneeded = self.sources.unneeded_after(job.live.job)
        await self._writer.end(record, asked.history, asked.earliest_due_s, act, unneeded)
        job.record = record
        self.sources.changed(record)
        self.usage.discount(record.key)
        self._state.publish(Slipped(record, job.live.revisions))
        return Verdict(True)

    def _announced(self, key: str) -> SavedJob:
        job = self.saved[key]
        job.is_logged = job.is_announced = True
        self.announced.add(job.record)
        return job

    async def _mark_logged(self, asked: said.MarkLogged) -> None:
        self._announced(asked.key)
        await self._writer.mark_logged(asked.key)

    async def _close(self, asked: said.Close) -> Verdict:
        key, job = asked.key, self._announced(asked.key)
        try:
            await self._vacating.close(job.live, job.live.expires_s(job.record))
        except (Deposed, Unavailable):
            raise
        except Exception as error:
            self.log_bug(key, Bug.of(error))  # The job has ended, and only keeps its reservations.
            return Verdict(False)
        self._passes.forget(key)
        self.usage.forget(key)
        self._errors.pop(key, None)
        del self.saved[key]
        return Verdict(True)
