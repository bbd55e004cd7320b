"""Makes an analyst's API calls: chooses a control site, retries, and logs each call in the run's history."""

import hashlib
import random
from collections.abc import Callable, Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.ports import Clock, sleep
from overfly.model.timeouts import STUCK_WALL_S
from overfly.runs.history import HistoryEntry

FIRST_BACKOFF_WALL_S = 0.03
MAX_BACKOFF_WALL_S = 0.8


class Call(Struct, frozen=True):
    kind: Literal["submit", "status", "product", "cancel", "quote"]
    key: str
    """The job's key, or the empty string for a submission whose job has no valid key."""
    job: object = None
    line: int | None = None
    """For a submission, its index in the workload, counted from 0. For other calls, None."""
    waited_wall_s: float | None = None
    """For a submission, how long ago the job was first tried, unless the client does not say."""
    lag_s: float = 0.0
    """For a submission, how late the timer fired that its client had set for it."""


Transport = Callable[[str, Call], Future[Answer | None]]
"""A function that sends a call to the named site. Its future gives None after a timeout or a refused connection."""


class Caller:
    def __init__(
        self,
        clock: Clock,
        transport: Transport,
        sites: Sequence[str],
        log: Callable[[HistoryEntry], None],
        seed: int,
    ) -> None:
        self._clock = clock
        self._transport = transport
        self._log = log
        self._random = random.Random(seed)
        self._avoided_until_s = dict.fromkeys(sites, -1.0)
        self.in_flight = 0
        self._submitting: dict[str, list[tuple[object, float]]] = {}
        """By key: each job that is being submitted, and when it was first tried, by any of the clients."""

    async def ask(self, client: str, call: Call, *, not_at: str | None = None) -> tuple[str, Answer | None]:
        """Send `call` once to a random site, and log it in the history.

        Return the site and its answer, or None in place of the answer if none came. The site `not_at` is used only if
        it is the only site.
        """
        site = self._pick_site(not_at)
        sent_s = self._clock.now()
        self.in_flight += 1
        answer = await self._transport(site, call)
        self.in_flight -= 1
        returned_s = self._clock.now()
        if answer is None:
            # A site that did not answer is avoided for a while, since every call to a hung site waits for a timeout.
            self._avoided_until_s[site] = returned_s + STUCK_WALL_S * self._clock.speed
        self._log(_entry(client, call, site, sent_s, returned_s, answer))
        return site, answer

    async def ask_until_final(self, client: str, call: Call, give_up: Callable[[], bool]) -> Answer | None:
        """Retry `call` with backoff, at a different site each time, and return the first answer that needs no retry.

        Return None instead if `give_up()` is true before a retry.
        """
        if call.kind != "submit":
            return await self._repeat(client, lambda: call, give_up)
        clock, others = self._clock, self._submitting.setdefault(call.key, [])
        first_s = min((tried_s for job, tried_s in others if job == call.job), default=clock.now())
        others.append((call.job, first_s))
        answer = await self._repeat(
            client, lambda: replace(call, waited_wall_s=(clock.now() - first_s) / clock.speed), give_up
        )
        others.remove((call.job, first_s))
        if not others:
            del self._submitting[call.key]
        return answer

    async def _repeat(
        self, client: str, next_try: Callable[[], Call], give_up: Callable[[], bool]
    ) -> Answer | None:
        site = None
        backoff_wall_s = FIRST_BACKOFF_WALL_S
        while True:
            site, answer = await self.ask(client, call := next_try(), not_at=site)
            if answer is not None and _is_final(call, answer):
                return answer
            await sleep(self._clock, backoff_wall_s * self._random.uniform(0.5, 1) * self._clock.speed)
            backoff_wall_s = min(2 * backoff_wall_s, MAX_BACKOFF_WALL_S)
            if give_up():
                return None

    def _pick_site(self, not_at: str | None) -> str:
        now_s = self._clock.now()
        others = [site for site in self._avoided_until_s if site != not_at] or list(self._avoided_until_s)
        return self._random.choice([s for s in others if self._avoided_until_s[s] <= now_s] or others)


def _is_final(call: Call, answer: Answer) -> bool:
    """Return whether `answer` is final, so that `call` need not be retried.

    Any status below 500 is final, except for a product download. Clients ask only for the products of delivered jobs,
    so a download is retried until it succeeds, or the product has been removed.
    """
    return answer.code in (200, 410) if call.kind == "product" else answer.code < 500


def _entry(
    client: str, call: Call, site: str, sent_s: float, returned_s: float, answer: Answer | None
) -> HistoryEntry:
    code = None if answer is None else answer.code
    entry = HistoryEntry(client, call.kind, call.key or None, site, sent_s, returned_s, code, line=call.line)
    entry.lag_s = call.lag_s
    if answer is not None:
        entry.reason = answer.reason
        if answer.record is not None:
            entry.status = answer.record.status
            entry.reason = answer.reason or answer.record.reason
        if answer.body is not None:
            entry.sha256 = hashlib.sha256(answer.body).hexdigest()
    return entry
