"""How many reads of the records a request waits for, in a row, and that a revocation still stops it."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import pytest
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from overfly.api import make_front
from overfly.api.guards.access import ON_TOKEN
from overfly.api.guards.tries import TOKENS_REVISION_KEY
from overfly.api.guards.waiting import HAS_LEFT, IS_WAITING
from overfly.api.replies import MARK, respond
from overfly.ground.network.calls import TOKENS_CHANGED
from overfly.ground.records.schema import JOB, encode
from overfly.model.calls.principal import TOKENS, Principal, QuotaChange
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.ports import Entry
from overfly.security.rejections import Rejections
from overfly.security.tokens import FRESH_WALL_S, Tokens
from tests.api.test_statuses import RECORD
from tests.runtime.memory_records import MemoryRecords


class FarRecords(MemoryRecords):
    """While `held` is a list, each read waits there."""

    held: list[Callable[[], None]] | None = None

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        if self.held is None:
            return super().get_many(keys)
        answer, found = Future[list[Entry | None]](), [self.entries.get(key) for key in keys]
        self.held.append(lambda: answer.resolve(found))
        return answer


class Site:
    """Its own copy of the records is `copy`.

    Like the job service, it takes a job up only after a sign of life. Like the leader, it admits one only by a commit
    that expects the presumed tokens: see `tests/simulation/test_presumed_tokens.py`.
    """

    def __init__(self) -> None:
        self.records, self.wall_s, self.copy = FarRecords(), 0.0, dict[str, Entry]()
        self.operator = Tokens(self.records, "root")
        self.tokens = Tokens(self.records, "root", self._wall, peek=self.copy.get)
        self.reached, self.admitted, self.witnessed = list[Principal](), list[Principal](), list[bytes]()
        self.asks_for_life = True
        reject = Rejections(lambda _: None)
        self._front = make_front(self._answer, self.records, {}.get, self.tokens, reject, self._tell_witness)

    def _wall(self) -> float:
        self.wall_s += 1e-6
        return self.wall_s

    async def start(self) -> None:
        self.token = await self.operator.add(Principal("ada", "analyst"))
        self.records.entries[JOB + "k"] = Entry(JOB + "k", encode(RECORD), 1)
        await self.tokens.holders()
        self.copy |= self.records.entries
        self.records.reads, self.wall_s = 0, 10 * FRESH_WALL_S

    async def _tell_witness(self, sealed: bytes) -> None:
        self.witnessed.append(sealed)

    async def _answer(self, scope: Scope, receive: Receive, send: Send) -> None:
        self.reached.append(scope["holder"])
        assert (await receive())["body"] == b"{}"
        answer: Response = respond(Answer(503 if self.asks_for_life else 422))
        if self.asks_for_life and await scope[IS_WAITING]() and not self.records.down:
            answer = respond(TOKENS_CHANGED)
            if scope.get(TOKENS_REVISION_KEY) in (None, self.records.entries[TOKENS].revision):
                self.admitted.append(scope["holder"])
                answer = respond(Answer(201, RECORD, mark=b"sealed"))
        await answer(scope, receive, send)

    async def ask(
        self, method: str, path: bytes, meanwhile: Callable[[], Awaitable[Any]] | None = None
    ) -> int:
        """`meanwhile` happens while the client draws out its first sign of life."""
        happenings = [meanwhile] if meanwhile else []

        async def is_waiting() -> bool:
            while happenings:
                await happenings.pop()()
            return True

        request, sent = asyncio.Queue[Any](), asyncio.Queue[Any]()
        request.put_nowait({"type": "http.request", "body": b"{}", "more_body": False})
        scope = {
            "type": "http",
            "method": method,
            "path": path.decode(),
            "raw_path": path,
            "query_string": b"",
        }
        scope |= {"headers": [(b"authorization", f"Bearer {self.token}".encode())], "client": ("here", 1)}
        scope |= {ON_TOKEN: lambda _: None, HAS_LEFT: bool, IS_WAITING: is_waiting}
        await self._front(scope, request.get, sent.put)
        start = sent.get_nowait()
        assert sent.qsize() == 1 and MARK.encode() not in dict(start["headers"])
        return int(start["status"])

    async def submit(self, meanwhile: Callable[[], Awaitable[Any]] | None = None) -> int:
        return await self.ask("POST", b"/v1/jobs", meanwhile)

    async def until_held(self, count: int) -> list[Callable[[], None]]:
        while len(self.records.held) < count:
            await asyncio.sleep(0.005)
        return self.records.held


def play(scenario: Callable[[Site], Awaitable[None]]) -> None:
    async def main() -> None:
        await (site := Site()).start()
        await asyncio.wait_for(scenario(site), 60)

    asyncio.run(main())


def test_a_job_waits_for_no_read_and_its_witness_gets_the_mark_of_its_commit() -> None:
    async def scenario(site: Site) -> None:
        assert (await site.submit(), site.records.reads, site.witnessed) == (201, 0, [b"sealed"])

    play(scenario)


@pytest.mark.parametrize("when", ["known here", "unknown here", "during the sign of life"])
def test_a_revoked_token_has_no_job_admitted(when: str) -> None:
    async def scenario(site: Site) -> None:
        revoke = [lambda: site.operator.revoke("ada")]
        if when != "during the sign of life":
            await revoke.pop()()
        if when == "known here":
            site.copy |= site.records.entries
        assert await site.submit(*revoke) == 401
        assert not site.admitted and bool(site.reached) == (when != "known here")

    play(scenario)


def test_a_revoked_token_gets_no_answer_that_needs_no_sign_of_life() -> None:
    async def scenario(site: Site) -> None:
        site.asks_for_life = False
        assert await site.submit() == 422
        await site.operator.revoke("ada")
        assert await site.submit() == 401

    play(scenario)


def test_a_job_starts_again_under_a_quota_that_its_site_had_not_heard_of() -> None:
    async def scenario(site: Site) -> None:
        await site.operator.change_quota("ada", QuotaChange(jobs=5))
        assert await site.submit() == 201 and [holder.quota.jobs for holder in site.admitted] == [5]

    play(scenario)


def test_no_job_is_admitted_while_the_tokens_cannot_be_read() -> None:
    async def scenario(site: Site) -> None:
        site.records.down = True
        assert await site.submit() == 503 and not site.admitted
        site.copy.clear()
        assert await site.submit() == 503 and len(site.reached) == 1

    play(scenario)


@pytest.mark.parametrize(("is_revoked", "code"), [(False, 200), (True, 401)])
def test_a_status_and_its_token_are_read_side_by_side(is_revoked: bool, code: int) -> None:
    async def scenario(site: Site) -> None:
        if is_revoked:
            await site.operator.revoke("ada")
        site.records.held = []
        asking = asyncio.create_task(site.ask("GET", b"/v1/jobs/k"))
        held, site.records.held = await site.until_held(2), None
        for answer in held:
            answer()
        assert await asking == code

    play(scenario)


def test_reads_of_the_tokens_overlap_and_an_earlier_one_does_not_undo_a_later() -> None:
    async def scenario(site: Site) -> None:
        first_held = site.records.held = []
        first = asyncio.create_task(site.tokens.holder(site.token.encode(), 0))
        await site.until_held(1)
        site.records.held = None
        await site.operator.revoke("ada")
        assert await site.tokens.holder(site.token.encode(), 0) is None
        first_held[0]()
        assert await first is None

    play(scenario)
