"""Ground control for one term: admits jobs, passes news to their cases, and answers for those that have ended."""

import math
from collections.abc import Awaitable, Callable, Iterator

from overfly.ground.admission.limits import AnalystLimits, BookedJob, OverLimit
from overfly.ground.control.booking import ROUTINE, URGENT
from overfly.ground.control.case import Case
from overfly.ground.control.office import Office
from overfly.ground.control.outages import read_outages
from overfly.ground.control.secretary import Secretary
from overfly.ground.control.submissions import Submissions
from overfly.ground.network.notes import (
    Admit,
    Announce,
    AskOverview,
    AskRuns,
    Cancel,
    Downlinked,
    DryRun,
    Ended,
    Finding,
    Heartbeat,
    Landed,
    MissedPass,
    Note,
    OperatorsNote,
    Reply,
    Withdraw,
)
from overfly.ground.network.roll import BEAT_WALL_S, SILENT_WALL_S
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import LIVE, Deposed, Live, decode_live, encode, read_all
from overfly.model.errors import Unavailable
from overfly.model.future import spawn
from overfly.model.job import Answer, Job, JobRecord
from overfly.model.job_format import fingerprint
from overfly.model.messages import Bulletin, Dispatch, Silence
from overfly.model.plan import PlanRequest, Refusal
from overfly.model.ports import breathe, sleep
from overfly.model.principal import Principal
from overfly.model.story import Chapter

LEAST_PROBE_GAP_S = 300
LIVE_PER_READ = 250
"""Each read is two round trips between sites. These are about 2 MB, which must come within the records' time limit."""
CASES_PER_BREATH = 4


def answer_repeat(record: JobRecord, job: Job, who: Principal) -> Answer:
    """The answer to a submission whose key is in use."""
    if who.may_see(record) and record.fingerprint == fingerprint(job):
        return Answer(200, record)
    return Answer(409, reason=f"key: {job.key!r} is taken by a different job; choose another key")


def answer_cancel(record: JobRecord) -> Answer:
    """The answer to a cancellation of a job that has ended."""
    return (
        Answer(200, record)
        if record.status == "cancelled"
        else Answer(409, record, f"job {record.key!r} cannot be cancelled: it has ended as {record.status}")
    )


def _refused(refusal: Refusal) -> Answer:
    return Answer(409, reason=f"refused: {refusal.reason}", earliest_deadline_s=refusal.earliest_deadline_s)


def _over_limit(over: OverLimit) -> Answer:
    return Answer(409, reason=f"refused: {over}", limit=over.limit)


class Leader:
    def __init__(self, office: Office, registry: Registry) -> None:
        self._registry = registry
        self.office = office
        self._host = office.host
        self.cases: dict[str, Case] = {}
        self._submissions = Submissions(office, self._admit)
        self._limits = AnalystLimits(self._host, office.fleet, self._booked_jobs)
        self._probe_due_s: dict[str, float] = {}
        self._cut_off: set[str] = set()
        self._secretary = Secretary(office, self._outage_planned)

    async def take_office(self) -> None:
        """Rebuild every booking before planning anything, so nothing can be booked twice.

        It waits for nothing but the records, so it either gets on or raises `Unavailable`. Rivals count on that.
        """
        lives = []
        async for entry in read_all(self._host.records, LIVE, LIVE_PER_READ):
            lives.append(decode_live(entry.value))
            self.office.booker.book(lives[-1].plan)
        records = await self._registry.records([live.job.key for live in lives])
        unlogged = await self._registry.unlogged([record for record in records if record])
        for outage in await read_outages(self._host.records):
            self.office.outages.add(outage)
        self.office.since_s = self._host.now()
        for live, record in zip(lives, records, strict=True):
            assert record is not None, "a job's two records are written together"
            self.cases[record.key] = Case(self.office, record, live, is_unlogged=record.key in unlogged)
        self._start(self._inherit)
        self._start(self._watch)

    async def _inherit(self) -> None:
        """Sending every order again takes long, and neither heartbeats nor new jobs should wait for it."""
        for number, case in enumerate(list(self.cases.values()), 1):
            if self.office.in_term:
                self._follow(case, inherited=True)
            if number % CASES_PER_BREATH == 0:
                await breathe(self._host)

    def resign(self) -> None:
        self.office.in_term = False
        self.office.booker.close()

    def heed(self, note: Note) -> None:
        match note:
            case Downlinked():
                if (bulletin := self.office.seals.open_bulletin(note.body)) is not None:
                    self._read(bulletin)
            case MissedPass():
                if self._accuse(note.station, note.silence):
                    self._changed(note.silence.peer)
            case Finding():
                self.office.logbook.finding(note)
            case Heartbeat():
                if self._hear(note.station, note.boot_s, note.linked_s):
                    self._changed(note.station)
            case Landed():
                self._landed(note)
            case Admit():
                self._reply(note, lambda: self._submissions.answer(note.job, note.received_s, note.who))
            case DryRun():
                self._reply(note, lambda: self._dry_run(note.job, note.received_s, note.who))
            case Cancel():
                self._reply(note, lambda: self._cancel(note.key))
            case AskOverview() | Announce() | Withdraw():
                self._reply(note, lambda: self._secretary.answer(note))
            case AskRuns():
                runs = self.cases[note.key].news.runs() if note.key in self.cases else ()
                self.office.tell(note.asker, Reply(note.ticket, Answer(200, body=encode(runs))))

    def _start(self, work: Callable[[], Awaitable[None]]) -> None:
        async def guarded() -> None:
            try:
                await work()
            except Deposed:
                self.resign()
            except Unavailable:
                pass  # only a read failed, and whoever wanted it will ask again

        spawn(guarded())

    def _reply(
        self, request: Admit | DryRun | Cancel | OperatorsNote, work: Callable[[], Awaitable[Answer]]
    ) -> None:
        async def reply() -> None:
            answer = Answer(503, reason="ground control could not be sure; ask again")
            try:
                answer = await work()
            except Unavailable:
                pass
            except Deposed:
                self.resign()
            self.office.tell(request.asker, Reply(request.ticket, answer))

        spawn(reply())

    # Clients

    async def _admit(self, job: Job, first_s: float, received_s: float, who: Principal) -> Answer:
        record = await self._registry.shown(job.key)
        if record:
            return answer_repeat(record, job, who)
        try:
            return await self._limits.submission(
                who,
                job,
                received_s + job.not_before_s,
                lambda: self._admit_new(job, first_s, received_s, who),
            )
        except OverLimit as over:
            return await self._refuse(job, _over_limit(over))

    def _booked_jobs(self) -> Iterator[BookedJob]:
        return (BookedJob(case.record, case.live.job, case.live.plan) for case in self.cases.values())

    async def _refuse(self, job: Job, refusal: Answer) -> Answer:
        # A deposed leader's ledger is out of date, and the key may be in use by now.
        await self.office.pen.check()
        reason = (refusal.reason or "").removeprefix("refused: ")
        self._host.log("refused", job=job.key, priority=job.priority, reason=reason)
        return refusal

    async def _admit_new(self, job: Job, first_s: float, received_s: float, who: Principal) -> Answer:
        office = self.office
        due_s = first_s + job.not_before_s + job.deadline_s
        # The first try's refusal may have been heard after all, and then `not_before_s` counts from this one.
        start_s = received_s + job.not_before_s if job.not_before_s else first_s
        rank = URGENT if job.priority == "urgent" else ROUTINE
        plan = await office.booker.obtain(
            rank, lambda from_s: PlanRequest(job, from_s, start_s, due_s, office.avoid())
        )
        if isinstance(plan, Refusal):
            return await self._refuse(job, _refused(plan))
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
        )
        chapter = Chapter(plan.revision, self._host.now(), plan.delivery_s, "admitted")
        unseen_s, held_up_by = office.roll.first_tries.unseen()
        live = Live(
            job,
            plan,
            frozenset(plan.nodes()),
            unseen_s=unseen_s,
            held_up_by=held_up_by,
            chapters=(chapter,),
            planned_by=self._host.name,
        )
        await office.pen.open(record, live)
        self._host.log("admitted", job=job.key, priority=job.priority, owner=who.name)
        case = self.cases[job.key] = Case(office, record, live)
        self._follow(case, inherited=False)
        return Answer(201, record)

    async def _dry_run(self, job: Job, received_s: float, who: Principal) -> Answer:
        start_s = received_s + job.not_before_s
        try:
            return await self._limits.dry_run(who, job, start_s, lambda: self._quote(job, start_s))
        except OverLimit as over:
            return _over_limit(over)

    async def _quote(self, job: Job, start_s: float) -> Answer:
        quote = await self.office.booker.quote(
            lambda from_s: PlanRequest(job, from_s, start_s, start_s + job.deadline_s, self.office.avoid())
        )
        return _refused(quote) if isinstance(quote, Refusal) else Answer(200, quote=quote)

    async def _cancel(self, key: str) -> Answer:
        if key not in self.cases:
            record = await self._registry.record(key)
            if record is None or not record.ended:
                raise Unavailable
            return answer_cancel(record)
        case = self.cases[key]
        case.cancel()
        return answer_cancel(await case.ended)

    def _follow(self, case: Case, *, inherited: bool) -> None:
        async def follow() -> None:
            await case.run(inherited=inherited)
            del self.cases[case.record.key]
            self.office.reliance.forget(case.record.key)

        self._start(follow)

    # News

    def _read(self, bulletin: Bulletin) -> None:
        """Silences first: a report may start a repair at once, which must know whom to blame and to avoid."""
        changed = [bulletin.node] if self._hear(bulletin.node, bulletin.boot_s, bulletin.at_s) else []
        changed += [silence.peer for silence in bulletin.silences if self._accuse(bulletin.node, silence)]
        if bulletin.damaged_s is not None:
            self.office.logbook.damage(bulletin.node, bulletin.damaged_s)
        unknown = []
        for report in bulletin.reports:
            case = self.cases.get(report.job)
            if case is None or case.record.ended:
                unknown.append(report.job)
            else:
                case.reported(bulletin, report)
        for node in changed:
            self._changed(node)
        if unknown:
            self._start(lambda: self._tell_ended(bulletin.node, unknown))

    async def _tell_ended(self, satellite: str, jobs: list[str]) -> None:
        """Only the records can say that a job is over: this leader may be deposed, and not know of it at all."""
        ended = [record.key for record in await self._registry.records(jobs) if record and record.ended]
        if ended:
            self.office.courier.send(satellite, Dispatch(ended=tuple(ended)))

    def _landed(self, landed: Landed) -> None:
        async def tell_ended() -> None:
            record = await self._registry.record(landed.job)
            if record is not None and record.ended:
                self.office.tell(landed.station, Ended(landed.job, record.delivery))

        case = self.cases.get(landed.job)
        if case is None or case.record.ended:
            self._start(tell_ended)
        else:
            case.landed(landed)

    def _hear(self, node: str, boot_s: float, at_s: float) -> bool:
        if boot_s > max(self.office.health.boot_s(node), self.office.since_s):
            self.office.logbook.restart(node, boot_s)
        return self.office.health.hear(node, boot_s, at_s)

    def _outage_planned(self, node: str) -> None:
        for key in self.office.reliance.jobs(node):
            if case := self.cases.get(key):
                case.outage_planned()

    def _accuse(self, witness: str, silence: Silence) -> bool:
        if silence.peer not in self.office.health.down:
            self.office.logbook.silence(witness, silence)
        if is_down := self.office.health.accuse(witness, silence):
            self.office.logbook.conclude("node_down", [silence.peer], [])
        return is_down

    def _changed(self, node: str) -> None:
        for key in self.office.reliance.jobs(node):
            if case := self.cases.get(key):
                case.node_changed(node)

    async def _watch(self) -> None:
        """Notice stations that fall silent, and give accused satellites the chance to speak for themselves."""
        office = self.office
        # The clock stands at 0 while stations are still starting, and they cannot be silent for longer than it has run.
        await sleep(self._host, max(0, office.wall(SILENT_WALL_S) - self._host.now()))
        while office.in_term:
            cut_off = office.cut_off()
            for station in sorted(cut_off - self._cut_off):
                office.logbook.conclude("station_silent", [station], [])
                self._changed(station)
            for station in cut_off:
                office.roll.missed(station)
            self._cut_off = cut_off
            now_s = self._host.now()
            satellites = [node for node in office.health.accused if not office.fleet.is_station(node)]
            self._probe_due_s = {node: self._probe_due_s.get(node, -math.inf) for node in satellites}
            for node, due_s in self._probe_due_s.items():
                if due_s <= now_s:
                    sent = office.courier.ask(node, Dispatch())
                    self._probe_due_s[node] = max(sent.answer_due_s, now_s + LEAST_PROBE_GAP_S)
            await sleep(self._host, office.wall(BEAT_WALL_S))
