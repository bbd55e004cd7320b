"""Holds each analyst to their token's quota, to a fair share of the fleet, and to a fair share of the planners.

Only the leader admits jobs, and `usage.py` has its totals. A job counts against the quota from the moment
that it passes the check, so requests that are planned side by side cannot exceed it together.

An analyst's requests wait in a queue of their own, and only a few at a time go on to the planners' queue. So a flood
delays its sender, and takes turns with everybody else.
"""

from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass
from functools import partial

from overfly.ground.sequencer.admission.fair_share import FairShare
from overfly.ground.sequencer.admission.usage import Usage
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.job import Answer, Job, Limit
from overfly.model.ports import Clock, next_turn
from overfly.model.principal import Principal, Quota
from overfly.orbits.light import start_in_turns
from overfly.orbits.sky import Sky

PLANNED_AT_ONCE = 2
"""How many of one analyst's jobs are planned at once. A leader plans at least twice as many in all."""
MAX_DRY_RUNS = 2
"""How many of one analyst's dry runs may be waiting or being planned."""


class OverLimit(Exception):
    def __init__(self, limit: Limit, reason: str) -> None:
        super().__init__(reason)
        self.limit = limit


class Busy(Exception):
    """A request would wait too long for a planner."""


class _Queue:
    """A semaphore that lets requests through in the order in which they came."""

    def __init__(self, clock: Clock, at_once: int) -> None:
        self._clock = clock
        self._free = at_once
        self._waiting: deque[Future[None]] = deque()

    async def __aenter__(self) -> None:
        if self._free:
            self._free -= 1
        else:
            self._waiting.append(Future())
            await self._waiting[-1]

    async def __aexit__(self, *_: object) -> None:
        if self._waiting:
            self._clock.at(self._clock.now(), partial(self._waiting.popleft().resolve, None))
        else:
            self._free += 1


@dataclass
class _Requests:
    """One analyst's requests that have no answer yet."""

    queue: _Queue
    dry_runs: int = 0


class AnalystLimits:
    def __init__(self, clock: Clock, fleet: Fleet, usage: Usage, sky: Sky) -> None:
        self._clock, self._fleet, self._usage = clock, fleet, usage
        self._fair_share = FairShare(fleet, usage, sky)
        self._requests: dict[str, _Requests] = {}
        self._dry_runs, self._checks = _Queue(clock, at_once=1), _Queue(clock, at_once=1)

    @asynccontextmanager
    async def turn(self, who: Principal, key: str) -> AsyncIterator[None]:
        """Wait in the analyst's own queue, and keep a turn in it. An operator has no queue."""
        async with nullcontext() if who.quota is None else self._requests_of(who).queue:
            yield
            if not self._usage.has_plan(key):
                self._usage.discount(key)

    async def count(self, who: Principal, job: Job, start_s: float) -> None:
        """Count a job against its analyst's quota, or raise `OverLimit`. If its turn brings no plan, that is undone."""
        if who.quota is not None:
            await self._check(who.name, who.quota, job, start_s)
            self._usage.count(who.name, job)

    async def dry_run(
        self, who: Principal, job: Job, received_s: float, quote: Callable[[float], Awaitable[Answer]]
    ) -> Answer:
        """Wait in the queue of dry runs, and return the result of `quote`.

        Raise `OverLimit` if submitting the job would exceed the analyst's quota or fair share.
        """
        if who.quota is None:
            return await quote(await self._start_of(job, received_s))
        requests = self._requests_of(who)
        if requests.dry_runs >= MAX_DRY_RUNS:
            raise Busy
        requests.dry_runs += 1
        try:
            start_s = await self._start_of(job, received_s)
            async with self._dry_runs:
                await self._check(who.name, who.quota, job, start_s)
                return await quote(start_s)
        finally:
            requests.dry_runs -= 1

    def _start_of(self, job: Job, received_s: float) -> Awaitable[float]:
        """Work out a job's start. That may be costly, so it comes after the limits on an analyst's requests."""
        return start_in_turns(job, self._fleet.epoch, received_s, self._clock)

    def _requests_of(self, who: Principal) -> _Requests:
        if who.name not in self._requests:
            self._requests[who.name] = _Requests(_Queue(self._clock, PLANNED_AT_ONCE))
        return self._requests[who.name]

    async def _check(self, name: str, quota: Quota, job: Job, start_s: float) -> None:
        """Raise `OverLimit` if the job would exceed a limit. Each check has a turn of the loop to itself."""
        async with self._checks:
            await next_turn(self._clock)
        usage = self._usage
        _check_quota(name, quota, usage.data_of(job) / 1000, usage.jobs[name], usage.data_mb[name] / 1000)
        if share := self._fair_share.exhausted_share(name, job, max(start_s, self._clock.now())):
            raise OverLimit(
                "fair_share",
                f"over your fair share: {share}. Submit it again once some of your jobs are delivered, "
                "cancel some, or give it a later not_before_s",
            )


def _check_quota(name: str, quota: Quota, more_gb: float, jobs: int, held_gb: float) -> None:
    if jobs >= quota.jobs:
        raise OverLimit(
            "jobs",
            f"over quota: your token may have {quota.jobs} jobs under way, and has {jobs}. "
            f"Wait for one to end, cancel one, or ask an operator for `overfly token quota {name} --jobs N`",
        )
    if held_gb + more_gb > quota.capture_gb:
        remedy = "Split the job" if more_gb > quota.capture_gb else "Wait for a job to end, cancel one"
        raise OverLimit(
            "capture_gb",
            f"over quota: your token's jobs under way may have {quota.capture_gb:,} GB of data. They have "
            f"{held_gb:,.1f} GB, and this one would add {more_gb:,.1f}: a job counts as the size of its captures, "
            "or of what its steps make of them where that is more. "
            f"{remedy}, or ask an operator for `overfly token quota {name} --capture-gb N`",
        )
