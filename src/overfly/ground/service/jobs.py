"""The job service, which answers clients' calls at a control site.

Every answer about a job comes from a linearizable read of the records, or from the leader after its commit, and
never from a cache. That is why status cannot move backward between sites, and why a 404 can be trusted.

All analysts share one space of keys, so an analyst can find out that a key is taken, and nothing more. Somebody
else's job is answered with 403 and no record, and submitting a job under its key is answered with 409, even if the two
jobs are identical.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from overfly.ground.network.calls import BUSY, UNSURE, Calls
from overfly.ground.network.first_try import ThisTry
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Admit, AskRuns, Cancel, DryRun
from overfly.ground.network.tickets import IsWaiting, always_waiting
from overfly.ground.network.turned_away import TurnedAway, mark_of
from overfly.ground.products.parts import Whereabouts
from overfly.ground.products.store import ProductStore
from overfly.ground.records.captures import with_inputs
from overfly.ground.records.catalogue import Catalogue
from overfly.ground.records.registry import Expired, Registry
from overfly.ground.records.removals import Removals
from overfly.ground.repeats import answer_cancel, answer_repeat
from overfly.ground.service.credits import Credits
from overfly.ground.service.entry_points import answered
from overfly.model import codec
from overfly.model.calls.listing import Changes, Page, Query
from overfly.model.calls.principal import Principal
from overfly.model.errors import InputError, Unavailable
from overfly.model.events.event import Event
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.expiry import DELETED
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Answer, Credit, Grant, Job, JobRecord, Quote
from overfly.model.jobs.job_format import job_for_any_fleet, parse_job
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.model.messaging.messages import Run
from overfly.model.ports import SiteHost
from overfly.model.timeouts import BEAT_WALL_S, HUNG_WALL_S, LEADER_WALL_S, ROUND_WALL_S

DATED_WALL_S = HUNG_WALL_S
"""The wait for a job that is made from dates. Its client's next try makes another, which would be planned anew."""
_PLAIN = ThisTry()
_NO_ROOM = Grant(Credit(0), Credit(0), math.inf, is_presumed=True)


@dataclass(eq=False)
class JobService:
    """Implements the API's calls about jobs. On failure, every call returns an `Answer` with the HTTP error code."""

    _host: SiteHost
    fleet: Fleet
    _membership: Membership
    _calls: Calls
    _products: ProductStore
    _registry: Registry
    _catalogue: Catalogue
    _removals: Removals

    def __post_init__(self) -> None:
        self._credits = Credits(self._host.wall_s)
        self._untold = TurnedAway()
        """The jobs that this site has turned away since it last passed a try to the leader."""

    def now(self) -> float:
        return self._host.now()

    def log(self, event: Event) -> None:
        self._host.log(event)

    @answered
    async def submit(
        self,
        raw: object,
        who: Principal,
        is_waiting: IsWaiting = always_waiting,
        this_try: ThisTry = _PLAIN,
        *,
        dates_s: tuple[float, float] | UnsetType = UNSET,
    ) -> Answer:
        """Validate a job, and pass it to the leader for admission.

        If there is no leader, answer only if the job's key is already in use, and otherwise with 503.
        """
        received_s = self._host.now()
        waits_wall_s = this_try.turned_away_wall_s.items()
        self._note_turned_away({mark: self._passed_s(it, received_s) for mark, it in waits_wall_s})
        try:
            job = replace(parse_job(raw, self.fleet), dates_s=dates_s)
        except InputError:
            # Before a restore, the fleet may have had what this job needs.
            if (old := job_for_any_fleet(raw)) and (record := await self._registry.shown(old.key)):
                answer = answer_repeat(record, replace(old, dates_s=dates_s), who)
                if answer.code == 200:
                    return answer
            raise
        # If this site was just paused, the request may be hours old, and the job's time must not count from now.
        if self._membership.leader is None or self._membership.has_just_woken:
            record = await self._registry.shown(job.key)
            return answer_repeat(record, job, who) if record else UNSURE
        if this_try.has_credit:
            return await self._ask_leader(job, who, is_waiting, this_try, received_s)
        is_urgent, waited_wall_s, answer = job.priority == "urgent", this_try.waited_wall_s or 0, UNSURE
        if not self._credits.take(
            who.owner, job.key, is_urgent=is_urgent, waited_wall_s=waited_wall_s, deadline_s=job.deadline_s
        ):
            self._note_turned_away({mark_of(who.owner, job.key): this_try.queued_s})
            return BUSY
        try:
            return (answer := await self._ask_leader(job, who, is_waiting, this_try, received_s))
        finally:
            self._credits.give_back(who.owner, answer.grant, is_urgent=is_urgent)

    async def _ask_leader(
        self, job: Job, who: Principal, is_waiting: IsWaiting, this_try: ThisTry, received_s: float
    ) -> Answer:
        """Pass a try on. A leader that says that it is behind, and does not answer, has room for no more."""
        wall_s, came_s = DATED_WALL_S if job.dates_s else LEADER_WALL_S, received_s - this_try.queued_s
        # A client begins to count before its first try has left, and no capture may come too early.
        waited_wall_s = max(0.0, (this_try.waited_wall_s or 0) - BEAT_WALL_S)
        answer = await self._calls.ask_for_change(
            wall_s,
            is_waiting,
            Admit,
            job,
            received_s,
            who,
            left=this_try.left,
            until_s=received_s + wall_s * self._host.speed,
            tried_s=self._membership.first_tries.tried_s(this_try, received_s),
            queued_s=min(received_s, this_try.queued_s),
            turned_away_s=self._untold.hand_over(self._host.now()),
            surely_waited_s=self._passed_s(waited_wall_s, came_s),
            tokens_revision=this_try.tokens_revision,
        )
        lead = self._membership.lead
        return replace(answer, grant=_NO_ROOM) if not answer.grant and lead and lead.is_behind else answer

    def _passed_s(self, wall_s: float, until_s: float) -> float:
        running_s = min(self._membership.live_product_sites().values(), default=until_s)
        return self._membership.speeds.passed_s(wall_s, until_s, running_s)

    def _note_turned_away(self, waits_s: Mapping[int, float]) -> None:
        self._untold.add(waits_s, self._host.now(), self._membership.first_tries.retry_s)

    @answered
    async def quote(
        self, raw: object, who: Principal, wall_s: float = LEADER_WALL_S, rehearsed: Rehearsed | None = None
    ) -> Quote | Answer:
        """Return the schedule that the job would get, as a dry run. Its key may be in use, and nothing is reserved."""
        received_s, job = self._host.now(), parse_job(raw, self.fleet)
        answer = await self._calls.ask_leader(wall_s, DryRun, job, received_s, who, rehearsed, wall_s)
        return answer.quote or answer

    @answered
    async def status(self, key: str, who: Principal) -> Answer:
        record = await self._registry.shown(key)
        return Answer(200, record) if record and who.may_see(record) else _withheld(key, record)

    @answered
    async def product(self, key: str, who: Principal) -> Answer:
        """Answer with the job's record, if it has a product that `who` may have. The caller reads that with `part`."""
        if who.is_read_only:
            return Answer(403, reason="an observer's token gets no products")
        if (record := (status := await self.status(key, who)).record) is None:
            return status
        if record.delivery is None:
            return Answer(409, record, f"there is no product: the job is {record.status}")
        return _gone(record) if record.removed else status

    @answered
    async def head(self, key: str, who: Principal) -> Answer:
        """As `product`, with the product's first parts as the body."""
        if (
            (answer := await self.product(key, who)).code != 200
            or not answer.record
            or not answer.record.delivery
        ):
            return answer
        head = await self._products.head(key, answer.record.delivery)
        return await self.why_no_product(answer.record) if head is None else replace(answer, body=head)

    @answered
    async def describe(self, key: str, who: Principal) -> Answer:
        """As `product`, with the product's `Description` as the body."""
        if (
            (answer := await self.product(key, who)).code != 200
            or not answer.record
            or not answer.record.delivery
        ):
            return answer
        found = await self._products.describe(key, answer.record.delivery)
        return replace(found, record=answer.record) if found else await self.why_no_product(answer.record)

    @answered
    async def delete_product(
        self, key: str, who: Principal, is_waiting: IsWaiting = always_waiting
    ) -> Answer:
        """Delete a product for good. Only its owner may, and a product that is gone already is answered with 200.

        Of a failed job, this deletes what the stations have put by.
        """
        if (record := (answer := await self.product(key, who)).record) is None:
            return answer
        if record.owner not in who.owners:
            return Answer(403, reason="only its owner may delete a product; an operator has `overfly expiry`")
        if answer.code == 409 and record.status != "failed":
            return answer
        if not record.removed:
            if not await is_waiting():
                return UNSURE
            await self._removals.delete(record.job_id, who.signature)
        answer = await self.status(key, who)
        if answer.record and answer.record.delivery and not answer.record.removed:
            reason = (
                "a job under way reads this product; delete it once that job has ended, or cancel that job"
            )
            return Answer(409, answer.record, reason)
        return answer

    @answered
    async def cancel(self, key: str, who: Principal, is_waiting: IsWaiting = always_waiting) -> Answer:
        if (record := (status := await self.status(key, who)).record) is None:
            return status
        if record.ended:
            return answer_cancel(record)
        until_s = self._host.now() + LEADER_WALL_S * self._host.speed
        if not await is_waiting():  # The job may be one that was submitted after this try was given up.
            return UNSURE
        return await self._calls.ask_leader(LEADER_WALL_S, Cancel, key, who.signature, until_s)

    @answered
    async def history(self, key: str, who: Principal, *, or_captures: bool = False) -> JobHistory | Answer:
        """Return a job's history. If that has expired, the answer is 410, or with `or_captures` what is left of it."""
        found = await self._registry.history(key)
        record = found.record if isinstance(found, JobHistory) else found[0] if found else None
        if found is None or record is None or not who.may_see(record):
            return _withheld(key, record)
        if isinstance(found, Expired):
            reason = "the job has expired, and only its record is kept"
            return found.history if or_captures else Answer(410, record, reason)
        if isinstance(found, JobHistory):
            # A job that was restored from the event logs alone has a record but no steps.
            return found if found.job.steps else Answer(409, record, f"it has no history: {record.reason}")
        # Only the leader has the latest reports. Without it, the history is as of the latest plan.
        reported = await self._calls.ask_leader(ROUND_WALL_S, AskRuns, key)
        runs = codec.decode(reported.body, tuple[Run, ...]) if reported.body else ()
        return found[1].history(record, runs, self.fleet)

    @answered
    async def captures(self, key: str, who: Principal) -> JobHistory | Answer:
        """Return where and when a job's product was captured, by that job or by those whose products it has read."""
        history = await self.history(key, who, or_captures=True)
        return history if isinstance(history, Answer) else await with_inputs(history, self._ended_history)

    async def _ended_history(self, key: str) -> JobHistory | None:
        found = await self._registry.history(key)
        found = found.history if isinstance(found, Expired) else found
        return found if isinstance(found, JobHistory) else None

    @answered
    async def list_jobs(self, query: Query, who: Principal) -> Page | Answer:
        if not who.sees_all and query.owner not in (None, *who.owners):
            return Answer(403, reason="only an operator or an observer may list somebody else's jobs")
        owners = [query.owner] if who.sees_all or query.owner is not None else who.owners
        page = await self._catalogue.page(query, owners)
        await self._registry.check_logged(page.jobs)
        return page

    @answered
    async def changes(self, after: int | None, who: Principal) -> Changes:
        """Return the changes after the cursor `after` to jobs that `who` may see.

        If `after` is None, return just the current cursor.
        """
        found = await self._catalogue.changes(after)
        await self._registry.check_logged([change.job for change in found.changes])
        return replace(found, changes=tuple(change for change in found.changes if who.may_see(change.job)))

    def whereabouts(self, record: JobRecord) -> Whereabouts | None:
        """Return where the site's API process can read a product by itself, if it can."""
        assert record.delivery is not None
        return self._products.whereabouts(record.key, record.delivery)

    async def part(self, record: JobRecord, index: int) -> bytes | None:
        """Return one part of a product, wherever it is."""
        assert record.delivery is not None
        return await self._products.read_anywhere(record.key, record.delivery, index)

    async def why_no_product(self, record: JobRecord) -> Answer:
        """Return an answer that explains why the job's product cannot be read.

        Unless it has just been removed, the code is 503, since restoring a backup may bring even a lost one back.
        """
        assert record.delivery is not None
        absence = await self._products.absence(record.key, record.delivery)
        try:
            if (latest := await self._registry.record(record.key)) and latest.removed:
                return _gone(latest)
        except Unavailable:
            return UNSURE
        if absence is None:
            reason = (
                "no site that holds this product could send it just now; ask again, here or at another site"
            )
        elif absence.unreadable:
            reason = f"{', '.join(absence.unreadable)} cannot read this product, and no other site within reach has it"
        elif absence.unreachable:
            reason = (
                f"no site within reach has this product, and {', '.join(absence.unreachable)} cannot be asked"
            )
        else:
            reason = "this product is lost: no site has a copy. Restore a backup, or submit the job under a new key"
        return Answer(503, reason=reason)


def _gone(record: JobRecord) -> Answer:
    cause = "its owner has deleted it" if record.removed == DELETED else "it has expired"
    return Answer(410, record, f"the product is gone for good, since {cause}; order it again under a new key")


def _withheld(key: str, record: JobRecord | None) -> Answer:
    if record is None:
        return Answer(
            404,
            reason=f"no job with the key {key!r} was ever admitted; for an order in parts, see `overfly orders`",
        )
    return Answer(403, reason=f"the key {key!r} belongs to somebody else's job")
