"""A change is made only after a new sign of life from its client. No limit on time is within reach of these tests."""

import asyncio
import ctypes
import socket
import struct
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from functools import partial
from unittest.mock import AsyncMock, Mock

import aiohttp
import httpx
import pytest

from overfly.aio.bridge import awaited
from overfly.api.guards.limits import ALLOWANCES, whole_body
from overfly.api.guards.waiting import IS_WAITING, Line
from overfly.api.operations.loss import ACCEPT_LOSS, with_acceptance
from overfly.client import Client
from overfly.ground.network.tickets import IsWaiting
from overfly.model.calls.confirming import HEADER, QUESTION, confirming
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.errors import NoAnswer
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer
from overfly.runs.calls import Call
from overfly.runtime.launch.clients import HttpTransport
from overfly.runtime.layout import LOOPBACK
from tests.api.test_api import RECORD, EchoService, on_any_machine, with_api

__all__ = ["on_any_machine"]

CANCEL = b"DELETE /v1/jobs/k HTTP/1.1\r\nHost: site\r\nAuthorization: Bearer secret\r\n\r\n"
FIN, RESET = 1, 4
SO_ATTACH_FILTER = 26


def drop(flags: int, listener: socket.socket) -> None:
    """Have the kernel drop every segment with one of these TCP flags, on all connections to `listener`."""
    load_flags, if_any_is_set, take_bytes = 0x30, 0x45, 0x06
    rules = (
        (load_flags, 0, 0, 13),
        (if_any_is_set, 0, 1, flags),
        (take_bytes, 0, 0, 0),
        (take_bytes, 0, 0, 1 << 30),
    )
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    listener.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(rules), ctypes.addressof(program))
    )


class HeldUp:
    """A service that holds each cancellation until the test has asked about its client."""

    def __init__(self, service: EchoService) -> None:
        self.tries = asyncio.Queue[tuple[IsWaiting, Future[Answer]]]()
        service.cancel = self._cancel

    def _cancel(self, key: str, who: object, is_waiting: IsWaiting) -> Future[Answer]:
        self.tries.put_nowait((is_waiting, answer := Future[Answer]()))
        return answer

    async def ask(self, times: int = 1, meanwhile: Callable[[], object] = lambda: None) -> list[bool]:
        is_waiting, answer = await self.tries.get()
        meanwhile()
        said = [await awaited(spawn(is_waiting())) for _ in range(times)]
        answer.resolve(Answer(200, RECORD) if all(said) else Answer(503))
        return said


def port_of(url: str) -> int:
    return int(url.rpartition(":")[2])


@pytest.mark.parametrize("lost", [FIN, FIN | RESET])
def test_a_change_is_given_up_with_an_impatient_client_whose_goodbye_is_lost(
    monkeypatch: pytest.MonkeyPatch, lost: int
) -> None:
    if lost & RESET:
        monkeypatch.setattr("overfly.api.guards.waiting.WORD_WALL_S", 0.2)

    async def scenario(service: EchoService, _: aiohttp.ClientSession, url: str) -> None:
        site = HeldUp(service)
        with socket.create_connection((LOOPBACK, port_of(url))) as client:
            client.sendall(CANCEL)
            assert await site.ask(meanwhile=client.close) == [False]

    with_api(scenario, partial(drop, lost))


@pytest.mark.parametrize("times", [1, 4, 5, 15])
def test_a_client_that_waits_gets_its_answer_whole_however_often_it_is_asked(times: int) -> None:
    def with_httpx(url: str) -> list[str]:
        with httpx.Client(headers={"Authorization": "Bearer secret"}, timeout=None) as plain:
            return [plain.delete(f"{url}/v1/jobs/k").json()["key"] for _ in range(2)]

    def with_own(url: str) -> list[str]:
        with Client([url], "secret", timeout_s=3600) as own:
            return [own.cancel("k").key for _ in range(2)]

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        site = HeldUp(service)
        for client in (with_httpx, with_own):
            keys = asyncio.create_task(asyncio.to_thread(client, url))
            assert all([*await site.ask(times), *await site.ask(times)]) and await keys == ["k", "k"]
        async with asyncio.TaskGroup() as tasks:
            answer = HttpTransport(session, {"site": url}, tasks)("site", Call("cancel", "k"))
            assert all(await site.ask(times)) and await awaited(answer) == Answer(200, RECORD)

    with_api(scenario)


def test_an_acknowledgement_that_comes_while_the_site_counts_is_counted_once(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The kernel here acknowledges all bytes in flight just after it has said how many there are."""
    monkeypatch.setattr("overfly.api.guards.waiting.WORD_WALL_S", 0)
    sent, acknowledged = [b"ab"], [0]

    def acknowledge(data: bytes = b"") -> None:
        sent.append(data)
        acknowledged[0] = len(b"".join(sent))

    def in_flight(*_: object) -> bytes:
        said = struct.pack("i", len(b"".join(sent)) - acknowledged[0])
        acknowledge()
        return said

    monkeypatch.setattr("overfly.api.guards.waiting.fcntl", Mock(ioctl=in_flight))
    monkeypatch.setattr(Line, "has_left", lambda _: False)
    connection = Mock(getsockopt=lambda *_: struct.pack("52xI64xQQ", 0, acknowledged[0], 1))
    line = Line(connection, Mock(write=acknowledge, is_closing=bool), version="1.1", may_take_long=False)
    assert asyncio.run(line.is_waiting())


def test_an_operator_s_change_that_our_client_has_given_up_behind_a_proxy_is_not_made(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It names the latest version, since nothing else has changed. The proxy passes it on after its client has left."""
    monkeypatch.setattr("overfly.api.guards.confirmations.WORD_WALL_S", 0)
    held = list[httpx.Request]()

    def proxy(transport: httpx.HTTPTransport, request: httpx.Request) -> httpx.Response:
        if request.method == "GET":
            return pass_on(transport, request)
        held.append(request)
        raise httpx.ReadTimeout("")

    def give_up(url: str) -> list[Principal]:
        with Client([url], "secret", timeout_s=3600, retry_for_s=0) as own, httpx.HTTPTransport() as onward:
            with pytest.raises(NoAnswer):
                own.add_token(Principal("ada", "analyst"))
            pass_on(onward, *held).read()
            return own.token_holders()

    async def scenario(_: EchoService, __: aiohttp.ClientSession, url: str) -> None:
        assert await asyncio.to_thread(give_up, url) == []

    pass_on = httpx.HTTPTransport.handle_request
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", proxy)
    with_api(scenario)


@pytest.mark.parametrize("who", ["client", "analyst"])
def test_a_proxy_that_hides_the_goodbye_does_not_keep_a_try_of_our_own_clients_alive(
    monkeypatch: pytest.MonkeyPatch, who: str
) -> None:
    """The proxy passes the request on only after its client has left, and acknowledges all that the site sends."""
    monkeypatch.setattr("overfly.api.guards.confirmations.WORD_WALL_S", 0.2)

    def give_up(url: str) -> None:
        with Client([url], "secret", timeout_s=3600, retry_for_s=0) as own, suppress(NoAnswer):
            own.cancel("k")

    async def scenario(service: EchoService, _: aiohttp.ClientSession, url: str) -> None:
        site, requests = HeldUp(service), asyncio.Queue[bytes]()

        async def take(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            requests.put_nowait(await reader.readuntil(b"\r\n\r\n"))
            writer.close()

        async with await asyncio.start_server(take, LOOPBACK, 0) as proxy:
            proxy_url = f"http://{LOOPBACK}:{proxy.sockets[0].getsockname()[1]}"
            if who == "client":
                await asyncio.to_thread(give_up, proxy_url)
            else:
                token = {"Authorization": "Bearer secret"}
                async with aiohttp.ClientSession(headers=token) as session, asyncio.TaskGroup() as tasks:
                    HttpTransport(session, {"site": proxy_url}, tasks)("site", Call("cancel", "k"))
            with socket.create_connection((LOOPBACK, port_of(url))) as onward:
                onward.sendall(await requests.get())
                assert await site.ask() == [False]

    with_api(scenario)


def test_a_question_is_confirmed_only_with_its_token_and_not_after_that_was_revoked() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with session.post(f"{url}/v1/tokens", json={"name": "eve", "role": "operator"}) as response:
            eve = {"Authorization": f"Bearer {(await response.json())['token']}"}
        site = HeldUp(service)
        said = asyncio.create_task(site.ask())
        async with session.delete(f"{url}/v1/jobs/k", headers=eve | confirming()) as response:
            assert response.status == QUESTION
            confirmed = confirming([response.headers[HEADER]])
        async with session.delete(f"{url}/v1/tokens/nobody", headers=confirmed) as response:
            assert response.status == 404 and not said.done()
        async with session.delete(f"{url}/v1/tokens/eve") as response:
            assert response.status == 200
        async with session.delete(f"{url}/v1/jobs/k", headers=eve | confirmed) as response:
            assert response.status in (401, 503)
        assert response.status == 401 or await said == [False]
        said.cancel()

    with_api(scenario)


def test_a_confirmation_is_in_time_though_its_body_is_slow(monkeypatch: pytest.MonkeyPatch) -> None:
    """The time for a sign of life runs out between the confirmation's head and its body."""
    ada, wait, is_over = b'{"name": "ada", "role": "analyst"}', asyncio.wait, asyncio.Event()

    async def scenario(_: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        has_head = asyncio.Event()

        async def read_body(*arguments: object) -> bytes | None:
            has_head.set()
            return await whole_body(*arguments)

        async def run_out(futures: list[asyncio.Future], timeout: float | None = None) -> object:
            await (has_head.wait() if timeout else wait(futures))
            return is_over.set()

        async def slowly() -> AsyncIterator[bytes]:
            yield ada[:1]
            await is_over.wait()
            yield ada[1:]

        monkeypatch.setattr("overfly.api.guards.confirmations.whole_body", read_body)
        monkeypatch.setattr("overfly.api.guards.confirmations.asyncio", Mock(wraps=asyncio, wait=run_out))
        async with session.post(f"{url}/v1/tokens", data=ada, headers=confirming()) as response:
            confirmed = confirming([response.headers[HEADER]])
        async with session.post(f"{url}/v1/tokens", data=slowly(), headers=confirmed) as response:
            assert response.status == 201

    with_api(scenario)


def test_a_change_does_not_wait_for_the_body_of_its_confirmation(monkeypatch: pytest.MonkeyPatch) -> None:
    """A proxy may hold that back until the client has given up, and has seen that nothing was changed."""

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        has_head, wait = asyncio.Event(), asyncio.wait

        async def read_body(*arguments: object) -> bytes | None:
            has_head.set()
            return await whole_body(*arguments)

        async def run_out(futures: list[asyncio.Future], timeout: float | None = None) -> None:
            await (has_head.wait() if timeout else wait(futures))

        async def held_back() -> AsyncIterator[bytes]:
            yield b"{"
            await asyncio.Event().wait()

        monkeypatch.setattr("overfly.api.guards.confirmations.whole_body", read_body)
        monkeypatch.setattr("overfly.api.guards.confirmations.asyncio", Mock(wraps=asyncio, wait=run_out))
        decided = asyncio.create_task(HeldUp(service).ask())
        async with session.delete(f"{url}/v1/jobs/k", data=b"{}", headers=confirming()) as response:
            confirmed = confirming([response.headers[HEADER]])
        stalled = asyncio.ensure_future(
            session.delete(f"{url}/v1/jobs/k", data=held_back(), headers=confirmed)
        )
        assert await asyncio.wait_for(decided, 120) == [True]
        stalled.cancel()

    with_api(scenario)


def test_a_try_that_was_given_up_accepts_no_later_loss_of_the_records() -> None:
    losses, accepted = ["first"], []

    async def is_waiting() -> bool:
        """The site is held up after the sign of life, while that loss is accepted and another follows."""
        losses.append("second")
        return True

    app = with_acceptance(
        AsyncMock(), lambda: losses[-1], lambda: not accepted.append(losses[-1]), AsyncMock()
    )
    scope = {"type": "http", "method": "POST", "path": ACCEPT_LOSS, "headers": [], "holder": FIRST_OPERATOR}
    asyncio.run(app(scope | {IS_WAITING: is_waiting}, AsyncMock(), send := AsyncMock()))
    assert (send.call_args_list[0].args[0]["status"], accepted) == (503, [])


@pytest.mark.parametrize(("offer", "code"), [([], 428), ([(HEADER.lower().encode(), b"ask")], 200)])
def test_through_a_proxy_only_a_client_that_confirms_its_tries_accepts_a_loss(offer: list, code: int) -> None:
    accepted: list[bool] = []
    app = with_acceptance(
        AsyncMock(), lambda: "loss", lambda: not accepted.append(True), AsyncMock(return_value=None)
    )
    scope = {"type": "http", "method": "POST", "path": ACCEPT_LOSS, "holder": FIRST_OPERATOR}
    scope |= {"headers": [(b"via", b"1.1 proxy"), *offer], IS_WAITING: AsyncMock(return_value=True)}
    asyncio.run(app(scope, AsyncMock(), send := AsyncMock()))
    assert (send.call_args_list[0].args[0]["status"], bool(accepted)) == (code, code == 200)


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("DELETE", "/v1/tokens/bo", b""),
        ("POST", "/v1/jobs", b"[]"),
        ("POST", "/v1/tokens", b'{"name": "bo"}'),
    ],
)
def test_a_question_is_confirmed_only_by_the_same_request(method: str, path: str, body: bytes) -> None:
    async def scenario(_: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        ada = b'{"name": "ada", "role": "analyst"}'
        async with session.post(f"{url}/v1/tokens", data=ada, headers=confirming()) as response:
            confirmed = confirming([response.headers[HEADER]])
        async with session.request(method, url + path, data=body, headers=confirmed) as response:
            assert "ada" not in await response.text()
        async with session.get(f"{url}/v1/tokens") as response:
            assert await response.json() == []

    with_api(scenario)


def test_tries_that_nobody_confirms_do_not_keep_an_analysts_turns() -> None:
    """A load balancer leaves such tries, by sending each confirmation to the next site."""

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with session.post(f"{url}/v1/tokens", json={"name": "ada", "role": "analyst"}) as response:
            ada = {"Authorization": f"Bearer {(await response.json())['token']}"}
        site, tries = HeldUp(service), 2 * ALLOWANCES["analyst"].at_site
        said = [asyncio.create_task(site.ask()) for _ in range(tries)]
        for _ in range(tries):
            async with session.delete(f"{url}/v1/jobs/k", headers=ada | confirming()) as response:
                assert response.status == QUESTION
        confirmed = confirming([response.headers[HEADER]])
        async with session.delete(f"{url}/v1/jobs/k", headers=ada | confirmed) as response:
            assert response.status == 200
        assert await said[-1] == [True]

    with_api(scenario)
