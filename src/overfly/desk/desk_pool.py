"""Submits, cancels and deletes the jobs of the cells that a desk's pool asks for.

Cells belong to the fleet. A customer pays for the job that merges them, which counts against a quota as all of its
cells' captures. No customer can fetch a cell, and its key says nothing of other orders.
"""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, suppress

from overfly.aio.bridge import awaited
from overfly.api.on_behalf import WINDOW
from overfly.desk.failures import OnBug, contained
from overfly.desk.ground_control import GroundControl
from overfly.ground.network.tickets import always_waiting
from overfly.model.calls.principal import POOL, Principal
from overfly.model.errors import Unavailable
from overfly.model.future import Future, attempt
from overfly.model.jobs.job import Job, JobRecord, Quote
from overfly.model.timeouts import BEAT_WALL_S, FROZEN_WALL_S, SILENT_WALL_S
from overfly.orders.pool import Forecast, Pool

_TRIES = 20
"""A cell that cannot be discarded in so many is left to end, and to expire, as any job does."""


class DeskPool:
    """A pool, and its `CellJobs`. On a fleet that cannot merge, every job stays as it is."""

    def __init__(self, ground: GroundControl, on_bug: OnBug) -> None:
        self._ground, self._on_bug, policy = ground, on_bug, ground.fleet.pool
        sites = [it.name for it in ground.fleet.stations if it.control and it.processors]
        self._pool = policy and Pool(policy, ground.fleet.epoch, self, sites, ground.fleet.resolution_m)
        self._window, self._tasks = asyncio.Semaphore(WINDOW), set[asyncio.Task[None]]()
        self._turns = defaultdict[str, asyncio.Lock](asyncio.Lock)

    @asynccontextmanager
    async def turn(self, part: Job, who: Principal, now_s: float) -> AsyncIterator[bool]:
        """Have an analyst's parts that may share be submitted one by one, or many would book for the same room.

        Yield whether this one has had to wait.
        """
        if not (who.quota and self._pool and self._pool.may_share(part, now_s, who)):
            yield False
            return
        has_waited = self._turns[who.owner].locked()
        async with self._turns[who.owner]:
            yield has_waited

    async def job_for(self, part: Job, who: Principal, now_s: float) -> Job:
        if not self._pool:
            return part
        return await awaited(attempt(self._pool.job_for(part, now_s, now_s, who)))

    def release(self, key: str) -> None:
        if self._pool:
            self._pool.release(key)

    def new_key(self) -> str:
        return f"cell-{secrets.token_hex(12)}"

    def dry_run(self, job: Job, who: Principal) -> Future[Forecast | None]:
        forecast, last_wall_s = Future[Forecast | None](), time.monotonic() + FROZEN_WALL_S

        async def ask() -> None:
            try:
                while time.monotonic() < last_wall_s:
                    with suppress(Unavailable):
                        said = await self._ground.quote(job, who)
                        return forecast.resolve(
                            Forecast(said.expected_s)
                            if isinstance(said, Quote)
                            else Forecast(limit=said.limit)
                        )
                    await asyncio.sleep(BEAT_WALL_S)
            finally:
                forecast.resolve(None)

        self._start(ask())
        return forecast

    def submit(self, cell: Job) -> Future[float | None]:
        admitted = Future[float | None]()

        async def submit() -> None:
            try:
                async with self._window:
                    answer = await self._ground.submit(cell, POOL, always_waiting)
                admitted.resolve(answer.start_s if isinstance(answer, JobRecord) else None)
            except Unavailable:
                self.discard(cell.key)  # It may have been admitted.
            finally:
                admitted.resolve(None)

        self._start(submit())
        return admitted

    def discard(self, key: str) -> None:
        async def discard() -> None:
            for _ in range(_TRIES):
                with suppress(Unavailable):
                    async with self._window:
                        return await self._ground.discard(key, POOL)
                await asyncio.sleep(SILENT_WALL_S)

        self._start(discard())

    def _start(self, work: Coroutine[None, None, None]) -> None:
        async def run() -> None:
            with contained(self._on_bug, "a shared tile"):
                await work

        self._tasks.add(task := asyncio.create_task(run()))
        task.add_done_callback(self._tasks.discard)
