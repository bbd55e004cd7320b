"""Three order desks on records and a ground control that lose, delay and refuse calls, all drawn from one seed."""

import asyncio
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from types import SimpleNamespace
from typing import Any

from msgspec.structs import replace

from overfly.desk.books import Books
from overfly.desk.clerk import Clerk
from overfly.desk.courier import Trouble
from overfly.desk.desk import Desk
from overfly.desk.ground_control import FleetFacts, GroundControl, StationFacts
from overfly.desk.schedules import first_period
from overfly.desk.worker import cuts_for
from overfly.ground.network.tickets import IsWaiting
from overfly.model.calls.listing import Change, Changes
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.jobs.history import JobHistory, PlacedStep
from overfly.model.jobs.job import UNDER_WAY, ErrorBody, Job, JobRecord
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.orders.order import OrderRequest, Period
from overfly.orders.parts import Cut
from overfly.orders.webhook import Webhook
from overfly.runtime.etcd.state import Snapshot, State, encode_commit

EPOCH = datetime(2027, 1, 4, tzinfo=UTC)
TICK_S = 10
"""The mission time of one pass of the event loop."""


class World:
    """It is also each desk's ground control."""

    fleet = FleetFacts(
        "test", EPOCH, {"mosaic": 10, "change": 45}, tuple(StationFacts(it, True) for it in "abc")
    )

    def __init__(self, seed: int = 0, faults: float = 0) -> None:
        self.draw, self.faults, self.now_s = random.Random(seed), faults, 0
        self.holders = [Principal("ada", "analyst"), Principal("bob", "analyst")]
        self.latest: dict[str, Change] = {}
        self.admitted: dict[str, Job] = {}
        self.products: dict[str, bytes] = {}
        self.refusal_of: Callable[[Job], ErrorBody | None] = lambda _: None
        self.ends = ["delivered"]
        self.posts = Counter[tuple[str, str, bytes]]()
        self.urls = set[str]()
        self.on_its_way: asyncio.Event | None = None
        self.deciding: asyncio.Event | None = None
        """A try waits for these, if they are given: before it reaches the leader, and while it has its key's turn."""
        self._turns = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._refusals = Counter[str]()
        self.bugs: list[Exception] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._records: dict[str, _Records] = {}
        self._cursor = self._tries = 0
        self.restore(Snapshot())

    def restore(self, backup: Snapshot) -> None:
        self.state = State(backup)
        self.books = self.new_books()
        for site in "abc":
            self.restart(site)

    def new_books(self) -> Books:
        return Books(_Records(self, is_sound=True))  # type: ignore[arg-type]

    def desk(self, site: str, books: Books) -> Desk:
        async def holders() -> list[Principal]:
            return self.holders

        async def period(
            schedule: str,
            starts: datetime,
            time: datetime,
            _: str,
            *,
            may_have_begun: bool = False,
            zone: str,
        ) -> Period | None:
            return first_period(schedule, starts, time, may_have_begun=may_have_begun, zone=zone)

        async def cut(asked: OrderRequest, _: str) -> list[Cut]:
            return cuts_for(asked)

        tokens, worker = SimpleNamespace(holders=holders), SimpleNamespace(first_period=period, cut=cut)
        return Desk(site, books, self, tokens, worker, None)  # type: ignore[arg-type]

    def stop(self, *sites: str) -> None:
        """These desks can reach the records no more, but what they have sent may still arrive."""
        for site in self._records.keys() & sites:
            self._records[site].is_closed = True

    def restart(self, site: str) -> None:
        async def run() -> None:
            while not records.is_closed:
                with suppress(Unavailable):
                    await clerk.round()
                await self._ticks(10)

        self.stop(site)
        records = self._records[site] = _Records(self)
        clerk = Clerk(self.desk(site, Books(records)), self.post, self.bugs.append)  # type: ignore[arg-type]
        self.start(run())

    def start(self, work: Coroutine[Any, Any, None]) -> None:
        self._tasks.append(asyncio.create_task(work))

    async def play(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now_s += TICK_S
            if self.now_s % 300 == 0:
                for job in [
                    it.job for it in self.latest.values() if not it.job.ended and self.draw.random() < 0.5
                ]:
                    stages = (*UNDER_WAY, self.draw.choice(self.ends))
                    self.write(replace(job, status=stages[stages.index(job.status) + 1]))
            await asyncio.sleep(0)
        await self.books.refresh()
        self._tasks = [task for task in self._tasks if not task.done() or task.result()]
        assert not self.bugs

    async def call(self, act: Callable[[], Any]) -> Any:
        """Do something far away. Either the request or its answer may be lost, or be held up for long."""
        await self._on_the_way()
        result = act()
        await self._on_the_way()
        return result

    async def _on_the_way(self) -> None:
        await self._ticks(self.draw.randrange(600) if self.draw.random() < self.faults / 10 else 1)
        if self.draw.random() < self.faults:
            raise Unavailable

    async def _ticks(self, count: int) -> None:
        for _ in range(count):
            await asyncio.sleep(0)

    async def follow_fleet(self) -> None:
        """A test sets `fleet` itself."""

    async def now(self) -> datetime:
        return await self.call(lambda: self.fleet.date_of(self.now_s))

    async def changes(self, after: int | None) -> Changes:
        def batch() -> Changes:
            newer = [change for change in self.latest.values() if after is not None and change.cursor > after]
            return Changes(
                tuple(newer[:20]), newer[19].cursor if newer[20:] else self._cursor, bool(newer[20:])
            )

        return await self.call(batch)

    async def submit(self, job: Job, who: Principal, is_wanted: IsWaiting) -> JobRecord | ErrorBody:
        """Keep the rules of `ground/network/tickets.py`: a try that a refusal has overtaken asks its client again."""

        def admit() -> JobRecord | ErrorBody:
            if job.key not in self.latest:
                is_over = job.steps[0].window_s(EPOCH)[1] <= 0
                if (
                    refusal := ErrorBody("its window is over", refused=True)
                    if is_over
                    else self.refusal_of(job)
                ):
                    self._refusals[job.key] += 1
                    return refusal
                self.admitted[job.key] = job
                self.write(
                    JobRecord(
                        job.key,
                        "accepted",
                        "",
                        job.priority,
                        self.now_s,
                        0,
                        self.now_s + 3000,
                        owner=who.owner,
                        submitted_s=self.now_s,
                    )
                )
            return self.latest[job.key].job

        while True:
            ticket = self._refusals[job.key]
            if not await is_wanted():
                raise Unavailable
            await self._ticks(self.draw.randrange(2000) if self.draw.random() < self.faults else 0)
            if self.on_its_way:
                await self.on_its_way.wait()
            await self._on_the_way()
            async with self._turns[job.key]:
                if ticket != self._refusals[job.key]:
                    continue
                if self.deciding:
                    await self.deciding.wait()
                answer = admit()
            await self._on_the_way()
            return answer

    withdraw = GroundControl.withdraw

    async def quote(self, job: Job, who: Principal) -> ErrorBody:
        return ErrorBody("no room", refused=True)

    async def rehearse(self, job: Job, who: Principal, _: Rehearsed) -> ErrorBody:
        return await self.quote(job, who)

    async def cancel(self, key: str, owner: str, by: str | None) -> None:
        await self.call(
            lambda: (
                self.latest[key].job.ended or self.write(replace(self.latest[key].job, status="cancelled"))
            )
        )

    async def status(self, key: str) -> JobRecord | None:
        return await self.call(lambda: self.latest[key].job if key in self.latest else None)

    async def history(self, key: str) -> JobHistory:
        record, job = self.latest[key].job, self.admitted[key]
        tasks = tuple(
            PlacedStep(step.id, 0, step.op, "a-000", record.start_s, record.start_s, 0, None)
            for step in job.steps
        )
        return JobHistory(record, job, (), tasks, ())

    async def product(self, key: str) -> bytes | None:
        return await self.call(lambda: self.products.get(key))

    async def post(self, hook: Webhook, its_id: str, body: bytes) -> Trouble | None:
        self._tries += 1
        self.urls.add(hook.url)
        if hook.name == "fitful" and self._tries % 3 == 0:
            return Trouble("it answered 500")
        if hook.name == "dead":
            await asyncio.Future()
        try:
            return await self.call(lambda: self.posts.update([(hook.key, its_id, body)]))
        except Unavailable:
            return Trouble("it did not answer")

    def write(self, job: JobRecord) -> None:
        self._cursor += 1
        self.latest.pop(job.key, None)
        self.latest[job.key] = Change(self._cursor, replace(job, ended_s=self.now_s) if job.ended else job)


class _Records:
    def __init__(self, world: World, *, is_sound: bool = False) -> None:
        self._world, self._is_sound, self.is_closed = world, is_sound, False

    def __getattr__(self, read: str) -> Callable[..., Future[Any]]:
        more = ("", 500) if read == "scan" else ()
        return lambda *given: self._call(lambda: getattr(self._world.state, read)(*given, *more))

    def get_many(self, keys: Sequence[str]) -> Future[Any]:
        return self._call(lambda: [self._world.state.get(key) for key in keys])

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]
    ) -> Future[Any]:
        return self._call(lambda: self._world.state.apply(encode_commit(expect, put, delete)))

    def _call(self, act: Callable[[], Any]) -> Future[Any]:
        async def settle() -> None:
            try:
                if self.is_closed:
                    raise Unavailable
                outcome.resolve(act() if self._is_sound else await self._world.call(act))
            except Unavailable as error:
                outcome.fail(error)

        outcome: Future[Any] = Future()
        self._world.start(settle())
        return outcome
