"""Stands between the analysts and ground control in a run with `--pool`, as the order desk does in a running fleet.

The analysts' calls go through to the same site. Only what is submitted may differ: the pool can put a job that merges
cells in the place of an order, under the same key. The calls about the cells have a history of their own.
"""

from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass
from itertools import count

from msgspec import UNSET
from msgspec.structs import replace

from overfly.model.calls.principal import Principal
from overfly.model.errors import InputError
from overfly.model.events.jobs import Pooled
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer, Job, JobRecord
from overfly.model.jobs.job_format import fingerprint, job_to_json, key_of, parse_job
from overfly.model.ports import Clock
from overfly.model.timeouts import FROZEN_WALL_S, PATIENCE_WALL_S
from overfly.orders.pool import Forecast, Pool
from overfly.orders.resolution import resolutions_m
from overfly.runs.calls import Call, Caller, Transport
from overfly.runs.record import Record
from overfly.workloads.workload import Submission


@dataclass
class _Placed:
    """An order whose key is taken, or may be."""

    order: Job
    at_s: float
    job: Job
    """What stands for it."""
    is_admitted: bool = False


@dataclass(frozen=True)
class Errands:
    """What the analysts do for the pool."""

    run: Callable[[Coroutine[object, None, None]], None]
    """Start work that must end before the run does."""
    follow: Callable[[Caller, str, JobRecord], Coroutine[object, None, object]]
    is_closing: Callable[[], bool]


class Pooling:
    """A `Transport`. It takes the submissions of one key in turn."""

    def __init__(
        self,
        clock: Clock,
        transport: Transport,
        fleet: Fleet,
        workload: Sequence[Submission],
        record: Record,
        seed: int,
        errands: Errands,
    ) -> None:
        self._clock, self._transport, self._fleet, self._record = clock, transport, fleet, record
        self._errands = errands
        self.caller = Caller(clock, transport, fleet.sites, record.cell_history, seed + 1)
        self._asker = Caller(clock, transport, fleet.sites, lambda _: None, seed + 2)
        """It makes the dry runs, which change nothing and so are in no history."""
        taken = {key_of(line.job) for line in workload}
        self._keys = (key for number in count(1) if (key := f"cell-{number}") not in taken)
        self._pool = Pool(fleet.policy.pool, fleet.epoch, self, fleet.merging_sites, resolutions_m(fleet))
        self._placed: dict[str, _Placed] = {}
        self._refused: dict[tuple[str, str], tuple[float, float]] = {}
        """By key and fingerprint, when each refused order was first tried, and when it was refused."""
        self._turns: dict[str, Future[Answer | None]] = {}
        self._cells: dict[str, Submission] = {}
        self._ended: set[str] = set()

    def __call__(self, site: str, call: Call) -> Future[Answer | None]:
        if call.kind != "submit":
            return spawn(self._ask(site, call))
        turn = self._turns[call.key] = spawn(self._place(site, call, self._turns.get(call.key)))
        return turn

    async def _ask(self, site: str, call: Call) -> Answer | None:
        answer = await self._transport(site, call)
        if answer and answer.record and answer.record.ended:
            self._pool.release(call.key)
        return answer

    async def _place(self, site: str, call: Call, before: Future[Answer | None] | None) -> Answer | None:
        clock, came_s = self._clock, self._clock.now()
        tried_s = came_s - (call.waited_wall_s or 0) * clock.speed

        async def submit(job: object) -> Answer | None:
            if clock.now() - came_s > FROZEN_WALL_S * clock.speed:
                return None  # No client waits so long for one try. Its next finds the cells as they are.
            waited_wall_s = (clock.now() - tried_s) / clock.speed
            return await self._ask(site, replace(call, job=job, waited_wall_s=waited_wall_s))

        if before:
            await before
        try:
            order = parse_job(call.job, self._fleet)
        except InputError:
            return await submit(call.job)
        if (placed := self._placed.get(call.key)) is None:
            # Another client of the same order may not have heard the refusal, and has waited since the first try.
            first_s, refused_s = self._refused.pop((call.key, fingerprint(order)), (tried_s, came_s))
            if came_s <= refused_s + PATIENCE_WALL_S * clock.speed:
                tried_s = min(tried_s, first_s)
            job = await self._pool.job_for(order, tried_s, clock.now())
            placed = self._placed[call.key] = _Placed(order, tried_s, job)
        elif fingerprint(placed.order) != fingerprint(order):
            if (answer := await submit(call.job)) and answer.code < 300:
                self._pool.release(call.key)
                self._placed[call.key] = _Placed(order, tried_s, order, is_admitted=True)
            return answer
        if not placed.is_admitted:  # The order has waited since its first try, whatever its client says.
            tried_s = min(tried_s, placed.at_s)
        if placed.job is not placed.order:
            answer = await submit(job_to_json(placed.job))
            if answer and answer.code < 300 and not placed.is_admitted:
                placed.is_admitted = True
                self._log(site, placed)
            if answer is None or answer.code not in (409, 422) or placed.is_admitted:
                return answer
            self._pool.release(call.key)
            placed.job = placed.order
        if answer := await submit(call.job):
            placed.is_admitted |= answer.code < 300
            if answer.code in (409, 422) and not placed.is_admitted:
                self._refused[call.key, fingerprint(order)] = self._placed.pop(call.key).at_s, clock.now()
        return answer

    def _log(self, site: str, placed: _Placed) -> None:
        cells = [step.job for step in placed.job.product_steps]
        start_s = UNSET if placed.order.start == "now" else placed.at_s + placed.job.not_before_s
        event = Pooled(placed.job.key, cells, start_s)
        self._record.events("_pool").write(self._clock.now(), site, *event.line())

    def finish(self) -> None:
        """Write what ground control has run. A job whose submission was never answered counts."""
        for placed in self._placed.values():
            if placed.job is not placed.order and not placed.is_admitted:
                self._log(self._fleet.sites[0], placed)
        orders = (Submission(it.at_s, job_to_json(it.job)) for it in self._placed.values())
        self._record.write_submitted(sorted([*self._cells.values(), *orders], key=lambda line: line.at_s))

    # The pool's `CellJobs`

    def new_key(self) -> str:
        return next(self._keys)

    async def dry_run(self, job: Job, _: Principal) -> Forecast | None:
        clock, call = self._clock, Call("quote", job.key, job_to_json(job))
        last_s = clock.now() + FROZEN_WALL_S * clock.speed
        answer = await self._asker.ask_until_final(job.key, call, lambda: clock.now() > last_s)
        if answer is None:
            return None
        return Forecast(answer.quote.expected_s) if answer.quote else Forecast(limit=answer.limit)

    async def submit(self, cell: Job) -> float | None:
        line = self._cells[cell.key] = Submission(self._clock.now(), job_to_json(cell))
        call = Call("submit", cell.key, line.job)
        if (answer := await self.caller.ask_until_final(cell.key, call, self._errands.is_closing)) is None:
            return None
        if answer.record is None or answer.code >= 300:
            del self._cells[cell.key]
            return None
        self._errands.run(self._follow(answer.record))
        return answer.record.start_s

    async def _follow(self, cell: JobRecord) -> None:
        if await self._errands.follow(self.caller, cell.key, cell):
            self._ended.add(cell.key)

    def discard(self, key: str) -> None:
        """Its product stays, as all do in a run."""

        async def cancel() -> None:
            await self.caller.ask_until_final(f"{key}-cancel", Call("cancel", key), self._errands.is_closing)

        if key not in self._ended:
            self._errands.run(cancel())

    def cells_not_seen_to_end(self) -> list[str]:
        return [key for key in self._cells if key not in self._ended]
