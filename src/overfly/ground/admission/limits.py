"""Holds each analyst to their token's quota, to a fair share of the fleet, and to a fair share of the planners.

Nothing is stored for this. Only the leader admits jobs, and it counts an analyst's use from the jobs that it is
running, which a new leader reads from the records before it admits any. A job counts against the quota from the
moment that it passes the check, so requests that are planned side by side cannot exceed it together.

An analyst's requests wait in a queue of their own, and only a few at a time go on to the planners' queue. So a flood
delays its sender, and takes turns with everybody else.
"""

from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from overfly.ground.admission.fair_share import FairShare
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.job import Answer, Job, JobRecord, Limit
from overfly.model.job_format import peak_data_mb
from overfly.model.plan import Plan
from overfly.model.ports import Clock
from overfly.model.principal import Principal, Quota
from overfly.orbits.light import start_in_turns

PLANNED_AT_ONCE = 2
"""How many of one analyst's jobs are planned at once. A leader plans at least twice as many in all."""
MAX_WAITING = 200
"""How many of one analyst's submissions may wait for an answer."""
MAX_DRY_RUNS = 2
"""How many of one analyst's dry runs may be waiting or being planned."""


class AdmittedJob(NamedTuple):
    record: JobRecord
    job: Job
    plan: Plan


class OverLimit(Exception):
    def __init__(self, limit: Limit, reason: str) -> None:
        super().__init__(reason)
        self.limit = limit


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
    submissions: int = 0
    dry_runs: int = 0
    planning_gb: dict[str, float] = field(default_factory=dict)
    """By key: how much each job that is being planned counts against the quota of data."""


class AnalystLimits:
    def __init__(
        self, clock: Clock, fleet: Fleet, fair_share: FairShare, admitted: Callable[[], Iterable[AdmittedJob]]
    ) -> None:
        self._clock = clock
        self._fleet = fleet
        self._admitted = admitted
        self._fair_share = fair_share
        self._requests: dict[str, _Requests] = {}
        self._admitted_gb: dict[str, dict[str, float]] = {}
        """By analyst and key: how much each job under way counted at the last check. It is only a cache."""
        self._dry_runs = _Queue(clock, at_once=1)

    async def submission(
        self, who: Principal, job: Job, received_s: float, admit: Callable[[float], Awaitable[Answer]]
    ) -> Answer:
        """Wait in the analyst's own queue, check their limits, and return what `admit` makes of the job's start.

        Raise `OverLimit` if the job would exceed a limit. Operators skip both the queue and the check.
        """
        if who.quota is None:
            return await admit(await self._start_of(job, received_s))
        requests = self._requests_of(who)
        if requests.submissions >= MAX_WAITING:
            raise OverLimit(
                "queue",
                f"over quota: {MAX_WAITING} of your jobs are waiting to be planned. "
                "Wait for their answers, and submit this one again",
            )
        requests.submissions += 1
        try:
            async with requests.queue:
                start_s = await self._start_of(job, received_s)
                self._check(who.name, who.quota, job, start_s)
                requests.planning_gb[job.key] = self._data_gb(job)
                return await admit(start_s)
        finally:
            requests.submissions -= 1
            requests.planning_gb.pop(job.key, None)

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
            raise Unavailable("this analyst's other dry runs are being planned")
        requests.dry_runs += 1
        try:
            start_s = await self._start_of(job, received_s)
            async with self._dry_runs:
                self._check(who.name, who.quota, job, start_s)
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

    def _check(self, name: str, quota: Quota, job: Job, start_s: float) -> None:
        admitted = list(self._admitted())
        own = [b for b in admitted if b.record.owner == name]
        known_gb = self._admitted_gb.get(name, {})
        self._admitted_gb[name] = {
            b.job.key: known_gb.get(b.job.key) or self._data_gb(b.job) for b in own if not b.record.ended
        }
        under_way_gb = self._admitted_gb[name] | self._requests[name].planning_gb
        _check_quota(name, quota, self._data_gb(job), list(under_way_gb.values()))
        # A cancelled job keeps its reservations until its satellites have heard, so it still counts here.
        others = [b.plan.reservations for b in admitted if b.record.owner != name]
        start_s = max(start_s, self._clock.now())
        if share := self._fair_share.exhausted_share(
            job, start_s, [b.plan.reservations for b in own], others
        ):
            raise OverLimit(
                "fair_share",
                f"over your fair share: {share}. Submit it again once some of your jobs are delivered, "
                "cancel some, or give it a later not_before_s",
            )

    def _data_gb(self, job: Job) -> float:
        return peak_data_mb(job, self._fleet) / 1000


def _check_quota(name: str, quota: Quota, more_gb: float, under_way_gb: list[float]) -> None:
    if len(under_way_gb) >= quota.jobs:
        raise OverLimit(
            "jobs",
            f"over quota: your token may have {quota.jobs} jobs under way, and has {len(under_way_gb)}. "
            f"Wait for one to end, cancel one, or ask an operator for `overfly token quota {name} --jobs N`",
        )
    held_gb = sum(under_way_gb)
    if held_gb + more_gb > quota.capture_gb:
        remedy = "Split the job" if more_gb > quota.capture_gb else "Wait for a job to end, cancel one"
        raise OverLimit(
            "capture_gb",
            f"over quota: your token's jobs under way may have {quota.capture_gb:,} GB of data. They have "
            f"{held_gb:,.1f} GB, and this one would add {more_gb:,.1f}: a job counts as the size of its captures, "
            "or of what its steps make of them where that is more. "
            f"{remedy}, or ask an operator for `overfly token quota {name} --capture-gb N`",
        )
