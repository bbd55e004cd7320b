"""The front's limits, each in front of a site that only notes what reaches it."""

import asyncio
import socket
from collections.abc import AsyncIterator, Awaitable, Callable

import aiohttp
import pytest
import uvloop
from starlette.responses import Response, StreamingResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api import make_front, serve, server
from overfly.api.guards import haste, limits
from overfly.api.guards.limits import ALLOWANCES
from overfly.model.calls.principal import Principal
from overfly.runtime.layout import LOOPBACK
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.tokens import Tokens
from tests.credentials import identity_of
from tests.runtime.memory_records import MemoryRecords


class Site:
    def __init__(self) -> None:
        self.asked: list[Scope] = []
        self.answered = 0
        self.may_answer = asyncio.Event()
        self.may_answer.set()
        self.respond: ASGIApp = Response(b"{}", media_type="application/json")
        self.tokens = Tokens(MemoryRecords(), "secret")
        self.listener = socket.create_server((LOOPBACK, 0))
        self.address = self.listener.getsockname()
        self.url = f"http://{LOOPBACK}:{self.address[1]}"

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        self.asked.append(scope)
        await self.may_answer.wait()
        await self.respond(scope, receive, send)
        self.answered += 1

    async def analyst(self, name: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {await self.tokens.add(Principal(name, 'analyst'))}"}


def with_site(
    scenario: Callable[[Site, aiohttp.ClientSession], Awaitable[None]], tls: Identity | None = None
) -> None:
    async def main() -> None:
        site, bugs = Site(), []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: bugs.append(context))
        front = make_front(site, MemoryRecords(), {}.get, site.tokens, Rejections(lambda *_, **__: None))
        front = asyncio.create_task(serve(front, site.listener, bugs.append, tls and tls.for_clients()))
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=False)) as session:
            await asyncio.wait_for(scenario(site, session), 120)
        assert bugs == [] and not front.done()
        front.cancel()

    uvloop.run(main())


async def until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


async def code_of(session: aiohttp.ClientSession, url: str, headers: dict[str, str] | None = None) -> int:
    async with session.get(url, headers=headers) as response:
        await response.read()
        return response.status


def test_an_analysts_requests_take_turns_at_the_site_and_keep_no_other_waiting() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        greedy, modest = await site.analyst("greedy"), await site.analyst("modest")
        in_progress, at_site, *_ = ALLOWANCES["analyst"]
        site.may_answer.clear()
        url = f"{site.url}/v1/jobs"
        flood = [asyncio.create_task(code_of(session, url, greedy)) for _ in range(in_progress + 1)]
        await asyncio.wait(flood, return_when=asyncio.FIRST_COMPLETED)
        other = asyncio.create_task(code_of(session, url, modest))
        await until(lambda: site.asked[-1]["holder"].name == "modest")
        assert len(site.asked) == at_site + 1
        site.may_answer.set()
        codes = await asyncio.gather(*flood)
        assert await other == 200 and set(codes) == {200, 503} and codes.count(200) == len(site.asked) - 1

    with_site(scenario)


@pytest.mark.parametrize(
    ("rate", "method"),
    [("body_bytes_per_s", "POST"), ("json_bytes_per_s", "POST"), ("reading_s_per_s", "GET")],
)
def test_costly_requests_use_up_an_analysts_share_but_not_an_operators(
    monkeypatch: pytest.MonkeyPatch, rate: str, method: str
) -> None:
    monkeypatch.setitem(ALLOWANCES, "analyst", ALLOWANCES["analyst"]._replace(**{rate: 1e-9}))
    monkeypatch.setattr(limits, "STUCK_WALL_S", 0.1)

    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        for who, codes in (
            (await site.analyst("ada"), [200, 503]),
            ({"Authorization": "Bearer secret"}, [200, 200]),
        ):
            for code in codes:
                async with session.request(
                    method, f"{site.url}/v1/jobs", data=b"{}", headers=who
                ) as response:
                    assert response.status == code

    with_site(scenario)


def test_the_site_hears_of_a_request_only_once_it_is_whole() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        reader, writer = await asyncio.open_connection(*site.address)
        writer.write(b"POST /v1/jobs HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer secret\r\n")
        writer.write(b"Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n")
        assert await code_of(session, f"{site.url}/healthz") == 200
        writer.write(b"100000\r\n" + bytes(0x100000) + b"\r\n")
        assert (await reader.readline()).startswith(b"HTTP/1.1 413")
        writer.close()
        assert [scope["path"] for scope in site.asked] == ["/healthz"]

    with_site(scenario)


def test_anonymous_clients_share_the_sites_answers() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        for _ in range(3):
            pages = [code_of(session, f"{site.url}/console/main.js?{n}") for n in range(50)]
            assert await asyncio.gather(*pages) == [200] * 50
        assert len(site.asked) == 1
        assert (
            await asyncio.gather(*(code_of(session, f"{site.url}/readyz") for _ in range(300))) == [200] * 300
        )
        shared = len(site.asked)
        assert shared < 300
        await code_of(session, f"{site.url}/readyz")
        assert len(site.asked) == shared + 1, "a health check must never be answered from memory"

    with_site(scenario)


@pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])
def test_a_client_that_does_not_read_is_dropped(monkeypatch: pytest.MonkeyPatch, tls: bool) -> None:
    monkeypatch.setattr(server, "UNREAD_WALL_S", 0.6)

    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        site.respond, url = Response(bytes(64_000_000)), site.url.replace("http", "https" if tls else "http")
        async with session.get(f"{url}/v1/jobs/k/product", headers=await site.analyst("idle")) as response:
            await until(lambda: site.answered)
            with pytest.raises(aiohttp.ClientError):
                await response.read()

    with_site(scenario, identity_of("oregon") if tls else None)


def test_a_download_ends_when_its_token_is_revoked() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        async def parts() -> AsyncIterator[bytes]:
            yield b"first"
            await site.tokens.revoke("ada")
            yield b"later"

        site.respond = StreamingResponse(parts(), headers={"Content-Length": "10"})
        reader, writer = await asyncio.open_connection(*site.address)
        token = (await site.analyst("ada"))["Authorization"]
        writer.write(f"GET /v1/jobs/k/product HTTP/1.1\r\nHost: h\r\nAuthorization: {token}\r\n\r\n".encode())
        assert (await reader.read()).endswith(b"\r\n\r\nfirst")
        writer.close()

    with_site(scenario)


def test_a_request_that_waits_for_its_turn_ends_if_its_token_is_revoked() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        ada, at_site = await site.analyst("ada"), ALLOWANCES["analyst"].at_site
        site.may_answer.clear()
        flood = [
            asyncio.create_task(code_of(session, f"{site.url}/v1/jobs", ada))
            for _ in range(ALLOWANCES["analyst"].in_progress + 1)
        ]
        await asyncio.wait(flood, return_when=asyncio.FIRST_COMPLETED)
        await site.tokens.revoke("ada")
        site.may_answer.set()
        assert 200 not in await asyncio.gather(*flood) and len(site.asked) == at_site

    with_site(scenario)


@pytest.mark.parametrize(
    "call", ["GET /v1/jobs/k/product", "POST /v1/quotes", "POST /v1/stapi/products/mosaic/opportunities"]
)
def test_an_answer_that_was_long_in_the_making_is_not_given_to_a_revoked_token(call: str) -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        method, path = call.split()
        site.may_answer.clear()
        asking = asyncio.ensure_future(
            session.request(method, site.url + path, headers=await site.analyst("ada"))
        )
        await until(lambda: site.asked)
        await site.tokens.revoke("ada")
        site.may_answer.set()
        async with await asking as response:
            assert response.status == 401

    with_site(scenario)


def test_idle_anonymous_clients_in_tls_give_way_to_new_callers(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(server, "MAX_ANONYMOUS", 10)
    monkeypatch.setattr(server, "STUCK_WALL_S", 600)

    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        from_afar = await asyncio.open_connection(*site.address, local_addr=("127.0.0.2", 0))
        silent = [await asyncio.open_connection(*site.address) for _ in range(30)]
        assert await code_of(session, f"{site.url.replace('http', 'https')}/healthz") == 200
        assert [await reader.read() for reader, _ in silent[:22]] == [b""] * 22
        assert not any(reader.at_eof() for reader, _ in (from_afar, *silent[22:]))
        for _, writer in (from_afar, *silent):
            writer.close()

    with_site(scenario, identity_of("oregon"))


def test_an_answer_that_is_sent_whole_stops_once_its_token_is_revoked() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        site.respond = Response(bytes(50_000_000))
        async with session.get(f"{site.url}/v1/x", headers=await site.analyst("ada")) as response:
            await response.content.readexactly(1)
            await site.tokens.revoke("ada")
            with pytest.raises(aiohttp.ClientPayloadError):
                await response.read()

    with_site(scenario)


def test_connections_leave_a_process_files_for_its_own_use(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("resource.getrlimit", lambda _: (80, 80))

    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        idle = [await asyncio.open_connection(*site.address) for _ in range(40)]
        for reader, _ in idle[:30]:
            assert await reader.read() == b""  # One that is only timed out gets a 408.
        for _, writer in idle:
            writer.close()

    with_site(scenario)


@pytest.mark.parametrize(
    ("headers", "scheme"),
    [({}, "http"), ({"X-Forwarded-Proto": "https, http"}, "https"), ({"X-Forwarded-Proto": "data"}, "http")],
)
def test_links_are_for_the_scheme_by_which_a_proxy_was_called(headers: dict[str, str], scheme: str) -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        async with session.get(f"{site.url}/stac", headers=await site.analyst("ada") | headers):
            assert site.asked[-1]["scheme"] == scheme

    with_site(scenario)


@pytest.mark.parametrize("code", [401, 503])
def test_a_client_that_keeps_being_turned_away_is_kept_waiting_and_no_other_is(
    monkeypatch: pytest.MonkeyPatch, code: int
) -> None:
    for name, value in (("PROMPT_PER_S", 1e-6), ("PROMPT_BURST", 4.5), ("HELD_WALL_S", 1e6)):
        monkeypatch.setattr(haste, name, value)

    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        url, site.respond = f"{site.url}/v1/jobs", Response(None, 503, {"Retry-After": "1"})
        hasty, modest = await site.analyst("hasty") if code == 503 else {}, await site.analyst("modest")
        flood = [asyncio.create_task(code_of(session, url, hasty)) for _ in range(20)]
        await until(lambda: sum(call.done() for call in flood) >= 5)
        assert [await code_of(session, url, modest) for _ in range(5)] == 5 * [503]
        assert [call.result() for call in flood if not call.cancel()] == 5 * [code]

    with_site(scenario)
