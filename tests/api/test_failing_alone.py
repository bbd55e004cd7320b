"""An error on a request's path costs that request, and nothing else."""

import asyncio
import errno
import socket
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import AsyncMock, Mock

import aiohttp
import pytest
import uvloop
from fastapi import FastAPI
from starlette.responses import Response
from starlette.types import Message, Receive, Scope, Send

from overfly.aio.bridge import awaited
from overfly.api import relay
from overfly.api.containment import failing_alone
from overfly.api.on_behalf import call
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from tests.api.test_api import EchoService, with_api

NO_FILES = OSError(errno.EMFILE, "Too many open files")
GET = {"type": "http", "method": "GET", "path": "/", "query_string": b"", "headers": []}


@pytest.mark.parametrize("error", [NO_FILES, Unavailable("no majority")], ids=["files", "records"])
@pytest.mark.parametrize("place", ["overfly.api.jobs.single.key_in", "overfly.api.guards.limits.whole_body"])
def test_an_error_that_may_pass_is_503_in_either_process(
    monkeypatch: pytest.MonkeyPatch, place: str, error: Exception
) -> None:
    async def scenario(_: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        with monkeypatch.context() as patch:
            patch.setattr(place, Mock(side_effect=error))
            async with session.delete(f"{url}/v1/jobs/k") as response:
                assert response.status == 503 and "ask again" in (await response.json())["reason"]
        async with session.delete(f"{url}/v1/jobs/k") as response:
            assert response.status == 200

    with_api(scenario)


@pytest.mark.parametrize(
    ("errors", "code"), [([NO_FILES], 503), ([KeyError()], 500), ([NO_FILES, KeyError()], 500)]
)
def test_only_a_bug_is_reported_even_among_other_errors(errors: list[Exception], code: int) -> None:
    app, bugs = FastAPI(), list[Exception]()

    @app.get("/")
    async def fail() -> None:
        raise ExceptionGroup("", errors)

    reply = uvloop.run(call(failing_alone(app, bugs.append), dict(GET), b""))
    assert (reply.code, len(bugs)) == (code, code == 500) and reply.error.reason


def test_an_answer_that_has_begun_is_left_short() -> None:
    async def app(_: Scope, __: Receive, send: Send) -> None:
        await send({"type": "http.response.start", "status": 200, "headers": []})
        raise NO_FILES

    uvloop.run(failing_alone(app, Mock())(GET, AsyncMock(), send := AsyncMock()))
    assert send.await_count == 1


def test_the_error_of_a_cores_work_reaches_its_request_and_not_what_resumes_it() -> None:
    async def work() -> None:
        await read

    async def scenario() -> None:
        request = asyncio.create_task(awaited(work()))
        await asyncio.sleep(0)
        read.fail(Unavailable())
        with pytest.raises(Unavailable):
            await request

    read = Future[None]()
    uvloop.run(scenario())


def test_relayed_requests_keep_to_their_share_of_the_files(monkeypatch: pytest.MonkeyPatch) -> None:
    async def site(scope: Scope, receive: Receive, send: Send) -> None:
        at_site.append(scope["holder"].name)
        await go_on.wait()
        await Response()(scope, receive, send)

    async def scenario(path: Path) -> None:
        async def note(message: Message) -> None:
            codes.extend([message["status"]] if "status" in message else [])
            if len(codes) == 30:
                go_on.set()

        listener = socket.create_server(str(path), family=socket.AF_UNIX)
        async with await relay.answer_relayed(site, listener, Mock()):
            app = relay.relay_to(path)
            calls = [{"type": "http", "holder": Principal(f"a{i}", "analyst")} for i in range(40)]
            await asyncio.wait_for(asyncio.gather(*(app(it, asyncio.Future, note) for it in calls)), 60)
            await app(calls[0], asyncio.Future, note)

    monkeypatch.setattr("resource.getrlimit", lambda _: (40, 40))
    at_site, codes, go_on = list[str](), list[int](), asyncio.Event()
    with TemporaryDirectory() as folder:
        uvloop.run(scenario(Path(folder, "relay")))
    assert codes == 30 * [503] + 11 * [200] and len(at_site) == 11
