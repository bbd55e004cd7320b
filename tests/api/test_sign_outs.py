"""A session that has been signed out is stopped where a revoked token is, also at a site that lags."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import pytest
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from overfly.api import make_front
from overfly.api.guards.access import ON_TOKEN
from overfly.api.guards.waiting import HAS_LEFT, IS_WAITING
from overfly.model.calls.principal import Principal
from overfly.model.calls.sessions import Session
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Entry
from overfly.security.rejections import Rejections
from overfly.security.sign_outs import SignOuts
from overfly.security.tokens import FRESH_WALL_S, Tokens
from tests.runtime.memory_records import MemoryRecords

pytestmark = pytest.mark.parametrize("whose", ["first", "added"])
CHANGES = pytest.mark.parametrize("path", ["/v1/tokens", "/v1/jobs"])


class LaggingRecords(MemoryRecords):
    """The site's own copy catches up only when a read has gone through a majority."""

    def __init__(self) -> None:
        super().__init__()
        self.copy, self.has_majority = dict[str, Entry](), True

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        if self.has_majority:
            self.copy |= self.entries
            return super().get_many(keys)
        self.reads += 1
        (failed := Future[list[Entry | None]]()).fail(Unavailable())
        return failed

    def get_applied(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._soon([self.copy.get(key) for key in keys])


class Site:
    """It takes a change up after a sign of life, and answers a read in two parts. `meanwhile` happens in between."""

    def __init__(self) -> None:
        self.records, self.wall_s, self.changes = LaggingRecords(), 0.0, 0
        self.meanwhile: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self.tokens = Tokens(self.records, "root", lambda: self.wall_s, peek=self.records.copy.get)
        reject = Rejections(lambda _: None)
        self._front = make_front(self._answer, self.records, {}.get, self.tokens, reject, run="run")

    async def sign_in(self, whose: str) -> None:
        token = "root" if whose == "first" else await self.tokens.add(Principal("bo", "operator"))
        self.session, self.other = (Session.numbered(token.encode(), "run", number) for number in (1, 2))
        await self.tokens.holders()

    async def sign_out_elsewhere(self) -> None:
        await SignOuts(self.records).end(self.session.mark, 1)

    async def sign_out_a_second_ago(self) -> None:
        await self.sign_out_elsewhere()
        self.wall_s += FRESH_WALL_S

    async def _answer(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] == "POST":
            self.changes += (is_waiting := await scope[IS_WAITING]())
            return await Response(status_code=201 if is_waiting else 503)(scope, receive, send)
        await send({"type": "http.response.start", "status": 200, "headers": []})
        await send({"type": "http.response.body", "body": b"early", "more_body": True})
        await self.meanwhile()
        await send({"type": "http.response.body", "body": b", late"})

    async def ask(self, session: Session, method: str, path: str) -> tuple[int, bytes]:
        async def is_waiting() -> bool:
            await self.meanwhile()
            return True

        request, sent = asyncio.Queue[Any](), asyncio.Queue[Any]()
        request.put_nowait({"type": "http.request", "body": b"{}", "more_body": False})
        scope = {
            "type": "http",
            "method": method,
            "path": path,
            "raw_path": path.encode(),
            "query_string": b"",
        }
        scope |= {"headers": [(b"authorization", f"Bearer {session}".encode())], "client": ("here", 1)}
        scope |= {ON_TOKEN: lambda _: None, HAS_LEFT: bool, IS_WAITING: is_waiting}
        await self._front(scope, request.get, sent.put)
        start, *parts = (sent.get_nowait() for _ in range(sent.qsize()))
        return start["status"], b"".join(part["body"] for part in parts)


def play(whose: str, scenario: Callable[[Site], Awaitable[None]]) -> None:
    async def main() -> None:
        await (site := Site()).sign_in(whose)
        await asyncio.wait_for(scenario(site), 60)

    asyncio.run(main())


@CHANGES
def test_a_site_that_lags_takes_no_change_from_an_ended_session(whose: str, path: str) -> None:
    async def scenario(site: Site) -> None:
        await site.sign_out_elsewhere()
        assert [(await site.ask(it, "POST", path))[0] for it in (site.session, site.other)] == [401, 201]
        assert site.changes == 1

    play(whose, scenario)


@CHANGES
def test_a_sign_out_during_the_sign_of_life_stops_the_change(whose: str, path: str) -> None:
    async def scenario(site: Site) -> None:
        site.meanwhile = site.sign_out_elsewhere
        await site.ask(site.session, "POST", path)
        assert site.changes == 0

    play(whose, scenario)


def test_a_site_that_lags_answers_no_read_a_second_after_the_sign_out(whose: str) -> None:
    async def scenario(site: Site) -> None:
        await site.sign_out_a_second_ago()
        assert (await site.ask(site.session, "GET", "/v1/changes"))[0] == 401

    play(whose, scenario)


def test_a_stream_ends_with_its_session_and_with_no_other(whose: str) -> None:
    async def scenario(site: Site) -> None:
        site.meanwhile = site.sign_out_a_second_ago
        assert await site.ask(site.session, "GET", "/v1/changes") == (200, b"early")
        assert await site.ask(site.other, "GET", "/v1/changes") == (200, b"early, late")

    play(whose, scenario)


def test_without_a_majority_only_the_first_tokens_session_reads_and_none_changes(whose: str) -> None:
    async def scenario(site: Site) -> None:
        site.records.has_majority, site.records.reads, site.wall_s = False, 0, 10 * FRESH_WALL_S
        code, _ = await site.ask(site.session, "GET", "/v1/changes")
        assert (code, site.records.reads) == (200 if whose == "first" else 503, 1)
        assert ((await site.ask(site.session, "POST", "/v1/tokens"))[0], site.changes) == (503, 0)

    play(whose, scenario)
