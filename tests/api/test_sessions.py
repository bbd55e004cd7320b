"""Whoever takes a stopped fleet's port gets nothing of use from a client that has only the URL."""

import asyncio

import httpx
import pytest
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from overfly.api.access import token_in
from overfly.api.sessions import with_sessions
from overfly.client.connection import Connection
from overfly.model.errors import InputError
from overfly.model.sessions import RUN

URL, TOKEN = "http://127.0.0.1:1", "the-token"


def answer_of(run: bytes, request: httpx.Request, url: str = URL) -> httpx.Response:
    async def front(scope: Scope, receive: Receive, send: Send) -> None:
        await Response(status_code=200 if token_in(scope) == TOKEN.encode() else 401)(scope, receive, send)

    site = httpx.ASGITransport(with_sessions(front, b"lasting", run, [url]))
    answer = asyncio.run(site.handle_async_request(request))
    return httpx.Response(answer.status_code, headers=answer.headers)


def test_a_client_outlasts_a_restart_and_tells_a_stranger_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    def stranger(_: object, request: httpx.Request) -> httpx.Response:
        overheard.append(httpx.Request("GET", URL, headers=request.headers.copy()))
        return httpx.Response(401, headers={RUN: "made up"})

    client, overheard = Connection([URL], TOKEN, retry_for_s=0), list[httpx.Request]()
    for run in (b"first", b"second"):
        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda _, it, run=run: answer_of(run, it))
        assert [client._call("GET", "/v1/fleet").status_code for _ in range(2)] == [200, 200]
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", stranger)
    with pytest.raises(InputError, match=r"not accepted.*other ports; connect again"):
        client._call("GET", "/v1/fleet")
    assert overheard and not any(TOKEN in it.headers["Authorization"] for it in overheard)
    assert {answer_of(b"third", it).status_code for it in overheard} == {401}
    assert RUN not in answer_of(b"third", overheard[0], "http://127.0.0.1:2").headers
