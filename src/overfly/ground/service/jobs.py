"""What clients can ask of a control site.

Every answer about a job comes from a linearizable read of the records, or from the leader after its commit, and
never from a cache. That is why status cannot move backward between sites, and why 404 can be trusted.

Keys are shared by all analysts, so one can find out that a key is taken, and nothing more: somebody else's job
answers 403 without its record, and submitting it again gets the answer that any other job with that key would.
"""

from collections.abc import Awaitable, Callable

from msgspec import msgpack
from msgspec.structs import replace

from overfly.ground.answers import answer_cancel, answer_repeat
from overfly.ground.network.calls import UNSURE, Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Admit, AskRuns, Cancel, DryRun, Message
from overfly.ground.products.store import ProductStore
from overfly.ground.records.catalogue import Catalogue
from overfly.ground.records.registry import Registry
from overfly.model.errors import InputError, Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.history import JobHistory
from overfly.model.job import Answer, JobRecord, Quote
from overfly.model.job_format import parse_job
from overfly.model.listing import Changes, Page, Query
from overfly.model.messages import Run
from overfly.model.ports import SiteHost
from overfly.model.principal import Principal

LEADER_WALL_S = 4.0
RUNS_WALL_S = 0.5


class JobService:
    def __init__(
        self,
        host: SiteHost,
        fleet: Fleet,
        membership: Membership,
        calls: Calls,
        products: ProductStore,
        registry: Registry,
        catalogue: Catalogue,
    ) -> None:
        self._host = host
        self.fleet = fleet
        self._membership = membership
        self._calls = calls
        self._products = products
        self._registry = registry
        self._catalogue = catalogue

    def now(self) -> float:
        return self._host.now()

    def submit(self, raw: object, who: Principal) -> Future[Answer]:
        return spawn(self._submit(raw, who))

    def status(self, key: str, who: Principal) -> Future[Answer]:
        async def tell(record: JobRecord) -> Answer:
            return Answer(200, record)

        return spawn(self._about(key, who, tell))

    def product(self, key: str, who: Principal) -> Future[Answer]:
        return spawn(self._about(key, who, self._product))

    def cancel(self, key: str, who: Principal) -> Future[Answer]:
        return spawn(self._about(key, who, self._cancel))

    def history(self, key: str, who: Principal) -> Future[JobHistory | Answer]:
        """Here and in the next two, an `Answer` says why not."""
        return spawn(self._history(key, who))

    def list_jobs(self, query: Query, who: Principal) -> Future[Page | Answer]:
        return spawn(self._list_jobs(query, who))

    def changes(self, after: int | None, who: Principal) -> Future[Changes | Answer]:
        """What has changed since that cursor. Without one, just the cursor of this moment."""
        return spawn(self._changes(after, who))

    def quote(self, raw: object, who: Principal) -> Future[Quote | Answer]:
        """What this job would get, whatever its key. Nothing is booked or written."""
        return spawn(self._quote(raw, who))

    async def _quote(self, raw: object, who: Principal) -> Quote | Answer:
        received_s = self._host.now()
        try:
            job = parse_job(raw, self.fleet)
        except InputError as error:
            return Answer(422, reason=str(error))
        answer = await self._ask_leader(
            lambda call_id: DryRun(self._host.name, call_id, job, received_s, who)
        )
        return answer.quote or answer

    async def _submit(self, raw: object, who: Principal) -> Answer:
        received_s = self._host.now()
        try:
            job = parse_job(raw, self.fleet)
        except InputError as error:
            return Answer(422, reason=str(error))
        # After a pause the request may be hours old, and its client long since refused elsewhere.
        if self._membership.leader is not None and not self._membership.has_just_woken:
            return await self._ask_leader(
                lambda call_id: Admit(self._host.name, call_id, job, received_s, who)
            )
        try:
            record = await self._registry.shown(job.key)
        except Unavailable:
            return UNSURE
        return answer_repeat(record, job, who) if record else UNSURE

    async def _about(
        self, key: str, who: Principal, answer: Callable[[JobRecord], Awaitable[Answer]]
    ) -> Answer:
        try:
            record = await self._registry.shown(key)
        except Unavailable:
            return UNSURE
        return await answer(record) if record and who.may_see(record) else _withheld(key, record)

    async def _history(self, key: str, who: Principal) -> JobHistory | Answer:
        try:
            found = await self._registry.history(key)
        except Unavailable:
            return UNSURE
        record = found.record if isinstance(found, JobHistory) else found[0] if found else None
        if found is None or record is None or not who.may_see(record):
            return _withheld(key, record)
        if isinstance(found, JobHistory):
            # A restore knows of some jobs only from the event logs.
            return found if found.job.steps else Answer(409, record, f"it has no history: {record.reason}")
        # Reports are not written down as they come. Without the leader, the history is as of the latest plan.
        told = await self._ask_leader(lambda call_id: AskRuns(self._host.name, call_id, key), RUNS_WALL_S)
        runs = msgpack.decode(told.body, type=tuple[Run, ...]) if told.body else ()
        return found[1].history(record, runs, self.fleet)

    async def _list_jobs(self, query: Query, who: Principal) -> Page | Answer:
        if not who.is_operator and query.owner not in (None, who.name):
            return Answer(403, reason="only an operator may list somebody else's jobs")
        try:
            page = await self._catalogue.page(query if who.is_operator else replace(query, owner=who.name))
            await self._registry.check_logged(page.jobs)
        except Unavailable:
            return UNSURE
        return page

    async def _changes(self, after: int | None, who: Principal) -> Changes | Answer:
        try:
            found = await self._catalogue.changes(after)
            await self._registry.check_logged([change.job for change in found.changes])
        except Unavailable:
            return UNSURE
        return replace(found, changes=tuple(change for change in found.changes if who.may_see(change.job)))

    async def part(self, record: JobRecord, index: int) -> bytes | None:
        """`product` answers without the bytes if they are bulky. They are then had from here, part by part."""
        assert record.delivery is not None
        data = self._products.read(record.key, record.delivery, index)
        if data is None and (fetched := await self._products.fetch(record.key, record.delivery, index)):
            data = fetched[1]
        return data

    async def _product(self, record: JobRecord) -> Answer:
        if record.delivery is None:
            return Answer(409, record, f"there is no product: the job is {record.status}")
        if record.delivery.parts is not None:
            return Answer(200, record)
        if (data := await self.part(record, 0)) is None:
            return await self.why_no_product(record)
        return Answer(200, record, body=data)

    async def why_no_product(self, record: JobRecord) -> Answer:
        """Always 503, since even a lost product can come back from a backup."""
        assert record.delivery is not None
        absence = await self._products.absence(record.key, record.delivery)
        if absence is None:
            reason = "no site that holds this product can be reached; ask again"
        elif absence.silent:
            reason = f"no site within reach has this product, and {', '.join(absence.silent)} cannot be asked"
        else:
            reason = "this product is lost: no site has a copy. Restore a backup, or submit the job under a new key"
        return Answer(503, reason=reason)

    async def _cancel(self, record: JobRecord) -> Answer:
        if record.ended:
            return answer_cancel(record)
        return await self._ask_leader(lambda call_id: Cancel(self._host.name, call_id, record.key))

    async def _ask_leader(
        self, question: Callable[[str], Message], limit_wall_s: float = LEADER_WALL_S
    ) -> Answer:
        leader = self._membership.leader
        return await self._calls.ask(leader, question, limit_wall_s) if leader else UNSURE


def _withheld(key: str, record: JobRecord | None) -> Answer:
    if record is None:
        return Answer(404, reason=f"no job with the key {key!r} was ever admitted")
    return Answer(403, reason=f"the key {key!r} belongs to somebody else's job")
