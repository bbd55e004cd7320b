"""The API on a real socket and through the relay, in front of a service that only says what it was asked."""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import AsyncMock, Mock
from urllib.parse import unquote

import aiohttp
import httpx
import msgspec
import pytest
import uvloop

from overfly.aio.bridge import awaited
from overfly.api import answer_relayed, make_api, make_front, relay_to, serve
from overfly.api.replies import BODY_BYTES, segment_of
from overfly.client import Client
from overfly.ground.network.tickets import IsWaiting
from overfly.imaging.feature_collection import write_collection
from overfly.imaging.quicklook import quicklook
from overfly.imaging.raster import Detections, Shot
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.errors import NotFound
from overfly.model.future import Future, spawn
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Answer, JobRecord
from overfly.runs.calls import Call
from overfly.runtime.launch.clients import HttpTransport
from overfly.runtime.layout import LOOPBACK
from overfly.security.rejections import Rejections
from overfly.security.tokens import Tokens
from tests.cli.test_orders import expired_job
from tests.fleets import small
from tests.runtime.memory_records import MemoryRecords

RECORD = JobRecord("k", "delivered", "f", "routine", 0, 10800, 3000)


class EchoService:
    def __init__(self) -> None:
        self.asked: list[tuple[str, object]] = []
        self.answer = Answer(200, RECORD)

    def __getattr__(self, kind: str) -> Callable[..., Future[Answer]]:
        def call(what: object, *_: object, **__: object) -> Future[Answer]:
            self.asked.append((kind, what))
            answer: Future[Answer] = Future()
            asyncio.get_running_loop().call_soon(answer.resolve, self.answer)
            return answer

        return call


@pytest.fixture(autouse=True)
def on_any_machine(monkeypatch: pytest.MonkeyPatch) -> None:
    """A request that lies unread because the test's machine is busy does not count as given up."""
    monkeypatch.setattr("overfly.api.guards.waiting.CLIENT_LISTENS_WALL_S", 3600)
    monkeypatch.setattr("overfly.api.relay.LEADER_WALL_S", 3600)
    monkeypatch.setattr("overfly.api.guards.waiting.QUIET_WALL_S", 3600)
    monkeypatch.setattr("overfly.api.guards.waiting.WORD_WALL_S", 3600)
    monkeypatch.setattr("overfly.api.guards.confirmations.WORD_WALL_S", 3600)


def with_api(
    scenario: Callable[[EchoService, aiohttp.ClientSession, str], Awaitable[None]],
    prepare: Callable[[socket.socket], None] = lambda listener: None,
) -> None:
    async def main(held: ExitStack) -> None:
        service, bugs, records = EchoService(), [], MemoryRecords()
        tokens, path = Tokens(records, "secret"), Path(held.enter_context(TemporaryDirectory())) / "relay"
        relay = socket.create_server(str(path), family=socket.AF_UNIX)
        site = await answer_relayed(make_api(service, tokens), relay, bugs.append)
        tokens = Tokens(records, "secret")  # The API process has a view of its own.
        front = make_front(relay_to(path), records, {}.get, tokens, Rejections(lambda *_, **__: None))
        prepare(listener := socket.create_server((LOOPBACK, 0)))
        front = asyncio.create_task(serve(front, listener, bugs.append))
        async with aiohttp.ClientSession(headers={"Authorization": "Bearer secret"}) as session:
            await scenario(service, session, f"http://{LOOPBACK}:{listener.getsockname()[1]}")
        front.cancel()
        site.close()
        assert bugs == []

    with ExitStack() as held:
        uvloop.run(main(held))


def test_any_key_reaches_the_service_as_it_is() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with asyncio.TaskGroup() as tasks:
            call = HttpTransport(session, {"site": url}, tasks)
            for key in ("a/product", "a%2Fb", "..", ".", "a b?c#d", "größe 🛰", "/", "a\nb"):
                for kind in ("status", "product", "cancel"):
                    await awaited(call("site", Call(kind, key)))
                    assert service.asked.pop() == (kind, key)

    with_api(scenario)


@pytest.mark.parametrize(
    "framing", [b"Content-Length: 12\r\n\r\n%s", b"Transfer-Encoding: chunked\r\n\r\nc\r\n%s\r\n0\r\n\r\n"]
)
def test_an_offer_of_another_protocol_is_ignored_and_the_body_is_read(framing: bytes) -> None:
    """Java's client and `curl --http2` make such an offer."""

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        reader, writer = await asyncio.open_connection(LOOPBACK, int(url.rpartition(":")[2]))
        head = b"POST /v1/jobs HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer secret\r\n"
        for _ in range(2):
            writer.write(head + b"Connection: Upgrade\r\nUpgrade: h2c\r\n" + framing % b'{"key": "k"}')
            assert (await reader.readuntil(b"}")).startswith(b"HTTP/1.1 200")
        assert len(service.asked) == 2 and "key" in str(service.asked[0])
        writer.write(b"CONNECT /v1/jobs HTTP/1.1\r\nHost: h\r\n\r\n")
        assert b"HTTP/1.1 400" in await reader.read()
        writer.close()

    with_api(scenario)


def test_each_kind_of_answer_reaches_the_client_whole() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with asyncio.TaskGroup() as tasks:
            call = HttpTransport(session, {"site": url}, tasks)
            for service.answer in (
                Answer(201, RECORD),
                Answer(200, body=b"II*\0"),
                Answer(409, reason="refused: no camera is free", earliest_deadline_s=12000, is_refusal=True),
                Answer(409, RECORD, "it has already ended"),
                Answer(503, reason="ask again"),
            ):
                assert await awaited(call("site", Call("submit", "k", {"key": "k"}))) == service.answer

    with_api(scenario)


def test_a_refusal_for_a_passing_load_says_when_to_come_back() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.answer = Answer(
            409, reason="refused: busy", retry_after_s=420, retry_after_wall_s=4, is_refusal=True
        )
        async with session.post(f"{url}/v1/jobs", json={"key": "k"}) as response:
            assert (response.status, response.headers["Retry-After"]) == (409, "4")
            assert (await response.json())["retry_after_s"] == 420

    with_api(scenario)


@pytest.mark.parametrize("may_pass", [True, False])
def test_a_refusal_says_whether_its_cause_may_pass(may_pass: bool) -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.answer = Answer(409, reason="refused: no camera", is_refusal=True, may_pass=may_pass)
        async with session.post(f"{url}/v1/jobs", json={"key": "k"}) as response:
            assert (await response.json()).get("may_pass", False) == may_pass

    with_api(scenario)


def test_a_client_can_look_back_to_a_job_that_has_expired() -> None:
    async def history(*_: object, or_captures: bool) -> JobHistory | Answer:
        _, captures = expired_job((51, 4, 3600))
        return msgspec.convert(captures, JobHistory) if or_captures else Answer(410, RECORD, "it has expired")

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.history = lambda *given, **named: spawn(history(*given, **named))
        with Client([url], "secret") as client:
            terms = await asyncio.to_thread(client.since, "k")
        assert terms.baseline_s == 3600

    with_api(scenario)


def test_a_bad_request_is_explained_and_never_reaches_the_service() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        for code, method, path, body, token in (
            (401, "GET", "/v1/jobs/k", None, "Bearer secre"),
            (401, "POST", "/v1/jobs", b"{}", "Basic secret"),
            (401, "DELETE", "/v1/jobs/k", None, "Bearer é"),
            (404, "GET", "/v1/jobs/%ff", None, None),
            (404, "GET", "/v1/jobs/", None, None),
            (422, "POST", "/v1/jobs?dry_run=1", b'{"key": "k"}', None),
            (422, "DELETE", "/v1/jobs/k?dry_run=1", None, None),
            (422, "GET", "/v1/jobs?owner=a&owner=b", None, None),
            (422, "GET", "/v1/jobs?status=done", None, None),
            (422, "GET", "/v1/jobs?limit=0", None, None),
            (422, "GET", "/v1/jobs?staus=failed", None, None),
            (422, "GET", "/v1/jobs?after=port-17", None, None),
            (422, "GET", "/v1/jobs?since_s=nan", None, None),
            (422, "GET", "/v1/changes?after=-1", None, None),
            (422, "GET", "/v1/changes?kye=k", None, None),
            (422, "DELETE", "/v1/jobs/k", b'{"dry_run": true}', None),
            (422, "DELETE", "/v1/outages?node=a-000", b'{"from_s": 60}', None),
            (422, "POST", "/v1/records/accept-loss", b'{"dry_run": true}', None),
            (405, "PUT", "/v1/jobs/k", b"{}", None),
            (413, "POST", "/v1/jobs", b" " * (BODY_BYTES + 1), None),
            (422, "POST", "/v1/jobs", b"", None),
            (422, "POST", "/v1/jobs", b'{"key": "\xff"}', None),
            (422, "POST", "/v1/jobs", b'{"key": "\\ud800"}', None),
            (422, "POST", "/v1/jobs", b'{"deadline_s": NaN}', None),
            (422, "POST", "/v1/jobs", b'{"deadline_s": 1e999}', None),
            (422, "POST", "/v1/jobs", b"[" * 500_000, None),
        ):
            headers = {"Authorization": token} if token else {}
            async with session.request(method, url + path, data=body, headers=headers) as response:
                assert response.status == code
                assert (await response.json())["reason"]
        assert service.asked == []

    with_api(scenario)


def test_a_client_that_hangs_up_in_the_middle_of_a_body_makes_no_token() -> None:
    async def scenario(_: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        reader, writer = await asyncio.open_connection(LOOPBACK, int(url.rpartition(":")[2]))
        writer.write(
            b"POST /v1/tokens HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer secret\r\nContent-Length: 99\r\n\r\n"
        )
        writer.write(b'{"name": "ada", "role": "analyst"}')
        writer.write_eof()
        await reader.read()
        writer.close()
        async with session.get(f"{url}/v1/tokens") as response:
            assert response.status == 200 and "ada" not in await response.text()

    with_api(scenario)


@pytest.mark.parametrize("path", ["/v1/jobs", "/v1/tokens"])
def test_a_body_that_comes_after_its_token_was_revoked_changes_nothing(path: str) -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with session.post(f"{url}/v1/tokens", json={"name": "eve", "role": "operator"}) as response:
            token = (await response.json())["token"]
        body = b'{"name": "mallory", "role": "operator"}'
        reader, writer = await asyncio.open_connection(LOOPBACK, int(url.rpartition(":")[2]))
        writer.write(f"POST {path} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token}\r\n".encode())
        writer.write(b"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n" % len(body))
        assert (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 100")
        async with session.delete(f"{url}/v1/tokens/eve") as response:
            assert response.status == 200
        writer.write(body)
        assert (await reader.readline()).startswith(b"HTTP/1.1 401")
        writer.close()
        async with session.get(f"{url}/v1/tokens") as response:
            assert await response.json() == service.asked == []

    with_api(scenario)


def test_an_operator_who_is_revoked_while_the_site_works_on_the_request_changes_no_token() -> None:
    async def scenario() -> None:
        tokens, eve = Tokens(MemoryRecords(), "secret"), Principal("eve", "operator")
        await tokens.add(eve)

        async def receive() -> dict[str, object]:
            await tokens.revoke("eve")
            return {"type": "http.request", "body": b'{"name": "mallory", "role": "operator"}'}

        scope = {"type": "http", "method": "POST", "path": "/v1/tokens", "query_string": b"", "headers": []}
        await make_api(EchoService(), tokens)(scope | {"holder": eve}, receive, send := AsyncMock())
        assert (send.call_args_list[0].args[0]["status"], await tokens.holders()) == (401, [])

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("method", "path"), [("POST", "/v1/jobs"), ("POST", "/v1/tokens"), ("PATCH", "/v1/tokens/ada/quota")]
)
def test_a_body_that_is_cut_short_on_its_way_to_the_site_does_not_crash_it(method: str, path: str) -> None:
    """Any exception that leaves the site's application ends the site's process."""
    app = make_api(EchoService(), Tokens(MemoryRecords(), "secret"))
    scope = {"type": "http", "method": method, "path": path, "query_string": b"", "headers": []}
    messages = [{"type": "http.request", "body": b"{", "more_body": True}, {"type": "http.disconnect"}]
    send = AsyncMock()
    asyncio.run(app(scope | {"holder": FIRST_OPERATOR}, AsyncMock(side_effect=messages), send))
    assert send.call_args_list[0].args[0]["status"] == 400


def test_the_site_can_find_out_whether_a_client_is_still_waiting() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        asked, answer = asyncio.Queue[IsWaiting](), Future[Answer]()
        service.cancel = lambda key, who, is_waiting: asked.put_nowait(is_waiting) or answer
        with socket.create_connection((LOOPBACK, int(url.rpartition(":")[2]))) as client:
            client.sendall(
                b"DELETE /v1/jobs/k HTTP/1.1\r\nHost: site\r\nAuthorization: Bearer secret\r\n\r\n"
            )
            is_waiting = await asked.get()
            assert await awaited(spawn(is_waiting()))
        assert not await awaited(spawn(is_waiting()))
        answer.resolve(Answer(503))

    with_api(scenario)


def is_waited_for_after(monkeypatch: pytest.MonkeyPatch, *limits: str) -> bool:
    """A pause that outlasts `limits` begins just after a change was read, and the client's goodbye is lost."""
    answers: list[bool] = []

    async def scenario(service: EchoService, _: aiohttp.ClientSession, url: str) -> None:
        asked, answer = asyncio.Queue[IsWaiting](), Future[Answer]()
        service.cancel = lambda key, who, is_waiting: asked.put_nowait(is_waiting) or answer
        with socket.create_connection((LOOPBACK, int(url.rpartition(":")[2]))) as client:
            client.sendall(
                b"DELETE /v1/jobs/k HTTP/1.1\r\nHost: site\r\nAuthorization: Bearer secret\r\n\r\n"
            )
            is_waiting = await asked.get()
            for limit in limits:
                monkeypatch.setattr(limit, -1)
            answers.append(await awaited(spawn(is_waiting())))
        answer.resolve(Answer(503))

    with_api(scenario)
    return answers[0]


def test_a_change_that_is_held_up_just_after_it_was_read_counts_as_given_up(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert not is_waited_for_after(monkeypatch, "overfly.api.guards.waiting.QUIET_WALL_S")


def test_a_plain_client_whose_proxy_keeps_its_connection_open_counts_as_waiting(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """This is a stated limit, since no server can tell it from a client that waits."""
    # A slow machine must not reach either limit by itself.
    for limit in ("CLIENT_LISTENS_WALL_S", "QUIET_WALL_S"):
        monkeypatch.setattr(f"overfly.api.guards.waiting.{limit}", 3600)
    assert is_waited_for_after(monkeypatch, "overfly.api.guards.waiting.CLIENT_LISTENS_WALL_S")


def test_a_change_that_lay_unread_goes_no_further(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("overfly.api.guards.waiting.CLIENT_LISTENS_WALL_S", -1)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with session.delete(f"{url}/v1/jobs/k") as response:
            assert (response.status, service.asked) == (503, [])

    with_api(scenario)


def test_a_change_that_waited_long_for_the_site_counts_as_given_up(monkeypatch: pytest.MonkeyPatch) -> None:
    """Its connection is open, as it is when the client's goodbye has been lost."""
    monkeypatch.setattr("overfly.api.relay.LEADER_WALL_S", -1)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with session.post(f"{url}/v1/tokens", json={"name": "ada", "role": "analyst"}) as response:
            assert response.status == 503

    with_api(scenario)


def test_a_token_with_an_unknown_field_is_not_made() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        holder = {"name": "ada", "role": "analyst", "qouta": {"jobs": 1}}
        async with session.post(f"{url}/v1/tokens", json=holder) as response:
            assert response.status == 422
            assert "did you mean 'quota'?" in (await response.json())["reason"]

    with_api(scenario)


def test_a_revocation_whose_answer_was_lost_has_worked(monkeypatch: pytest.MonkeyPatch) -> None:
    send, lost = httpx.Client.send, []

    def lose_one_answer(self: httpx.Client, request: httpx.Request, **more: object) -> httpx.Response:
        answer = send(self, request, **more)
        if request.method == "DELETE" and not lost:
            lost.append(answer.status_code)
            raise httpx.ReadError("the answer was lost")
        return answer

    def revoke_twice(url: str) -> None:
        with Client([url], "secret") as operator:
            operator.add_token(Principal("ada", "analyst"))
            operator.revoke_token("ada")
            assert (lost, operator.token_holders()) == ([200], [])
            with pytest.raises(NotFound):
                operator.revoke_token("ada")
            lost.clear()
            with pytest.raises(NotFound):  # The earlier revocation is not this call's.
                operator.revoke_token("ada")
            assert lost == [404]

    monkeypatch.setattr(httpx.Client, "send", lose_one_answer)
    with_api(lambda service, session, url: asyncio.to_thread(revoke_twice, url))


def test_a_stapi_body_with_an_unknown_field_is_refused() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.fleet = small()
        for call in ("orders", "opportunities"):
            async with session.post(
                f"{url}/v1/stapi/products/mosaic/{call}", json={"fliter": {}}
            ) as response:
                assert response.status == 422 and "did you mean 'filter'?" in await response.text()

    with_api(scenario)


def test_a_query_on_an_order_is_refused_in_the_format_of_stapi() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.fleet = small()
        async with session.post(f"{url}/v1/stapi/products/mosaic/orders?dry_run=1", json={}) as response:
            assert response.status == 422 and "query" in (await response.json())["detail"][0]["msg"]

    with_api(scenario)


def test_the_keys_that_browsers_tidy_away_have_an_address() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        for key in (".", "..", "..."):
            assert unquote(segment_of(key)) not in (".", "..")
            async with session.get(f"{url}/v1/jobs/{segment_of(key)}/history"):
                assert service.asked.pop() == ("history", key)

    with_api(scenario)


def test_detections_are_drawn_outside_the_site_s_process(monkeypatch: pytest.MonkeyPatch) -> None:
    """Drawing thousands holds the interpreter's lock for so long that a leader would lose its lease."""
    point = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [4.2, 45]}}
    product = write_collection(Detections([point], (Shot("a-000", 45, 4.2, 0, 0, 0),)), b"")
    picture = quicklook(product)
    monkeypatch.setattr("overfly.imaging.quicklook._detections", None)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        for body, code in ((product.replace(b"Point", b"Pint"), 409), (product, 200)):
            service.answer = Answer(200, RECORD, body=body)
            async with session.get(f"{url}/v1/jobs/k/quicklook") as response:
                assert response.status == code and (code != 200 or await response.read() == picture)

    with_api(scenario)


def test_a_product_that_is_no_image_has_no_quick_look_and_harms_nothing() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.answer = Answer(200, RECORD, body=b"no picture")
        async with session.get(f"{url}/v1/jobs/k/quicklook") as response:
            assert response.status == 409

    with_api(scenario)


def test_a_proxy_is_told_not_to_hold_back_the_stream_of_changes() -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.answer = Mock(changes=(), cursor=0)
        async with session.get(f"{url}/v1/changes") as response:
            assert (response.status, response.headers.get("X-Accel-Buffering")) == (200, "no")

    with_api(scenario)
