"""Simulated analysts: the clients that submit a workload's jobs, to real processes or to a simulation.

Each line of the workload is submitted at its scheduled time, and retried until it is answered. An admitted job is
polled, at a different site each time, until it ends, and then its product is fetched. In a last round at the end of the
run, the status of every job is requested once more, even if the job was refused. The clients are deterministic: given
the same seed, and the same answers at the same times, they make the same calls.
"""

import bisect
from collections import Counter
from collections.abc import Coroutine, Iterator, Sequence
from pathlib import Path

from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.job_format import key_of, product_file, product_type
from overfly.model.messaging.messages import SKEW_S
from overfly.model.ports import Clock, sleep
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.runs.calls import Call, Caller, Transport
from overfly.runs.pooling import Errands, Pooling
from overfly.runs.record import Record
from overfly.runs.summary import nearest_rank
from overfly.workloads.scenario import Tally
from overfly.workloads.workload import MAX_TAIL_S, Submission

MIN_POLL_S = 90
MAX_OVERDUE_POLL_S = 600
LAST_ROUND_CLIENTS = 16
LAST_ROUND_TIMEOUT_WALL_S = 3 * FROZEN_WALL_S
"""The last round of status requests stops retrying if no client has had a final answer for this long."""


class Analysts:
    def __init__(
        self,
        clock: Clock,
        call: Transport,
        sites: Sequence[str],
        workload: Sequence[Submission],
        record: Record,
        seed: int,
        products: Path | None = None,
        *,
        has_object_store: bool = False,
        pooled_on: Fleet | None = None,
    ) -> None:
        """If the fleet `has_object_store`, the last round fetches every product again, to show that it is there.

        With `pooled_on`, each line is an order that may share tiles on that fleet.
        """
        errands = Errands(self._run, self._poll, self._is_closing)
        self._pooling = pooled_on and Pooling(clock, call, pooled_on, workload, record, seed, errands)
        self._has_object_store = has_object_store
        self._clock = clock
        self._caller = Caller(clock, self._pooling or call, sites, record.history, seed)
        self._workload = workload
        self._products = products
        self._asked: dict[str, None] = {}
        self._admitted: set[str] = set()
        self._fetched: set[str] = set()
        self._counts: Counter[str] = Counter()
        self._waits_s: list[float] = []
        self._tasks = 0
        self._closing = False
        self._last_answer_s = 0.0
        self.needed_until_s = 0.0
        """The run may not be cut off before this. An outage can put a job's start off until the next morning."""

    def start(self) -> None:
        self._run(self._play())

    @property
    def settled(self) -> bool:
        """Whether all submissions are answered, all admitted jobs have ended, and all products are fetched."""
        return self._tasks == 0 and self._counts["answered"] == len(self._workload)

    @property
    def tally(self) -> Tally:
        return Tally(
            lines=len(self._workload),
            admitted=len(self._admitted),
            wait_p50_s=nearest_rank(self._waits_s, 50),
            wait_p95_s=nearest_rank(self._waits_s, 95),
            **self._counts,
        )

    def last_round(self) -> Future[None]:
        """Stop submitting and polling, and request every job's status once more, fetching any product still missing.

        The returned future resolves when those requests are over.
        """
        self._closing = True
        return spawn(self._ask_for_all())

    def _run(self, task: Coroutine[object, None, None]) -> None:
        def done() -> None:
            self._tasks -= 1

        self._tasks += 1
        spawn(task).when_done(done)

    def _is_closing(self) -> bool:
        return self._closing

    async def _until(self, time_s: float) -> bool:
        """Sleep until the given time, and return whether the run is still going on."""
        if time_s > self._clock.now():
            reached: Future[None] = Future()
            self._clock.at(time_s, lambda: reached.resolve(None))
            await reached
        return not self._closing

    async def _play(self) -> None:
        for line, submission in enumerate(self._workload):
            if not await self._until(submission.at_s):
                return
            lag_s = self._clock.now() - submission.at_s
            self._run(self._submit(line, submission, round(lag_s, 3) if lag_s > SKEW_S else 0.0))

    async def _submit(self, line: int, submission: Submission, lag_s: float) -> None:
        client = f"analyst-{line}"
        key = key_of(submission.job) or ""
        if key:
            self._asked[key] = None
        answer = await self._caller.ask_until_final(
            client, Call("submit", key, submission.job, line, lag_s=lag_s), self._is_closing
        )
        if answer is None:
            return
        self._counts["answered"] += 1
        if answer.record is None or answer.code >= 300:
            self._counts["refused" if answer.code == 409 else "invalid"] += 1
            return
        if key not in self._admitted:
            self._admitted.add(key)
            if isinstance(submission.job, dict) and submission.job.get("start") == "when_possible":
                self.needed_until_s = max(self.needed_until_s, answer.record.start_s + MAX_TAIL_S)
            self._run(self._follow(client, answer.record))
        if submission.cancel_at_s is not None and await self._until(submission.cancel_at_s):
            await self._caller.ask_until_final(f"{client}-cancel", Call("cancel", key), self._is_closing)

    async def _poll(self, caller: Caller, client: str, job: JobRecord) -> JobRecord | None:
        """Return a job's record once it has ended, or None if the run ends first."""
        site = None
        while not job.ended:
            now_s = self._clock.now()
            if not await self._until(now_s + _poll_gap_s(job.expected_s - now_s)):
                return None
            site, answer = await caller.ask(client, Call("status", job.key), not_at=site)
            if answer is not None and answer.record is not None:
                job = answer.record
        return job

    async def _follow(self, client: str, admitted: JobRecord) -> None:
        if (job := await self._poll(self._caller, client, admitted)) is None:
            return
        self._counts[job.status] += 1
        if job.status == "delivered":
            bisect.insort(self._waits_s, (job.ended_s or self._clock.now()) - job.start_s)
            answer = await self._caller.ask_until_final(client, Call("product", job.key), self._is_closing)
            self._keep(job.key, answer.body if answer else None)

    def _keep(self, key: str, product: bytes | None) -> None:
        if product is None:
            return
        self._fetched.add(key)
        if self._products is not None:
            self._products.mkdir(parents=True, exist_ok=True)
            (self._products / product_file(key, product_type(product))).write_bytes(product)

    async def _ask_for_all(self) -> None:
        # Wait for the calls in flight. A call is logged in the history only when it returns, and one that is left out
        # might still have taken effect.
        while self._caller.in_flight or (self._pooling and self._pooling.caller.in_flight):
            await sleep(self._clock, 0.05 * self._clock.speed)
        self._last_answer_s = self._clock.now()
        keys = iter(self._asked)
        for client in [spawn(self._ask_for(f"last-{i}", keys)) for i in range(LAST_ROUND_CLIENTS)]:
            await client
        if pooling := self._pooling:
            for key in pooling.cells_not_seen_to_end():
                await pooling.caller.ask_until_final("last", Call("status", key), self._ground_timed_out)
            pooling.finish()

    async def _ask_for(self, client: str, keys: Iterator[str]) -> None:
        for key in keys:
            answer = await self._caller.ask_until_final(client, Call("status", key), self._ground_timed_out)
            if answer is None:
                continue
            self._last_answer_s = self._clock.now()
            is_wanted = self._has_object_store or key not in self._fetched
            if answer.record and answer.record.status == "delivered" and is_wanted:
                answer = await self._caller.ask_until_final(
                    client, Call("product", key), self._ground_timed_out
                )
                self._keep(key, answer.body if answer else None)

    def _ground_timed_out(self) -> bool:
        return self._clock.now() - self._last_answer_s > LAST_ROUND_TIMEOUT_WALL_S * self._clock.speed


def _poll_gap_s(remaining_s: float) -> float:
    """Return the seconds until the next poll of a job whose delivery is expected in `remaining_s` seconds.

    Polls are most frequent around the expected delivery, and back off once it is overdue (`remaining_s` is negative). A
    job that takes an hour is polled about ten times.
    """
    if remaining_s > 0:
        return max(remaining_s / 3, MIN_POLL_S)
    return min(max(-remaining_s / 2, MIN_POLL_S), MAX_OVERDUE_POLL_S)
