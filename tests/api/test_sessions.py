"""Whoever takes a stopped fleet's port gets nothing of use from a client that has only the URL."""

import asyncio
import hashlib
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import httpx
import pytest
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from overfly.api.guards.access import token_in
from overfly.api.guards.sessions import with_sessions
from overfly.client.connection import Connection
from overfly.model.calls.sessions import RUN, SESSION, Session, name_of_run
from overfly.model.errors import InputError, NoAnswer, Unavailable
from overfly.runtime.layout import Deployment, Folders, lay_out_locally
from overfly.security.sign_outs import KEPT, SignOuts
from tests.fleets import small
from tests.runtime.memory_records import MemoryRecords

URL, TOKEN = "http://127.0.0.1:1", "the-token"
HASH_OF = AsyncMock(return_value=hashlib.sha256(TOKEN.encode()).digest())


def answer_of(
    run: bytes,
    request: httpx.Request,
    *former_ports: int,
    fleet: bytes = b"lasting",
    sign_outs: SignOuts | None = None,
) -> httpx.Response:
    async def front(scope: Scope, receive: Receive, send: Send) -> None:
        await Response(status_code=200 if token_in(scope) == TOKEN.encode() else 401)(scope, receive, send)

    site = httpx.ASGITransport(
        with_sessions(
            front, name_of_run(fleet, run), former_ports, HASH_OF, sign_outs or SignOuts(MemoryRecords())
        )
    )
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
    assert RUN not in answer_of(b"third", overheard[0], 1).headers


def test_a_new_client_with_only_a_url_gives_a_stranger_no_token(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(
        httpx.HTTPTransport, "handle_request", stranger := Mock(return_value=httpx.Response(200))
    )
    Connection([URL], TOKEN)._call("GET", "/v1/fleet")
    assert TOKEN not in stranger.call_args.args[0].headers["Authorization"]
    assert answer_of(b"next", stranger.call_args.args[0]).status_code == 401


def test_a_client_outlasts_a_move_of_one_port_whose_new_owner_can_pass_nothing_on(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def after_the_move(_: object, request: httpx.Request) -> httpx.Response:
        answer = answer_of(b"second", request, 1)
        if request.url.port == 1:
            passed_on.append(answer.status_code)
            answer.headers[RUN] = name_of_run(b"lasting", b"second")  # Anybody can ask for this.
        return answer

    client, passed_on = Connection([URL, "http://127.0.0.1:2"], TOKEN, retry_for_s=0), list[int]()
    for fleet in (lambda _, it: answer_of(b"first", it), after_the_move):
        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", fleet)
        assert client._call("GET", "/v1/fleet").status_code == 200
    assert passed_on == [503, 503]


def test_a_session_cannot_be_made_out_to_another_port_or_run() -> None:
    def code_for(session: Session) -> int:
        request = httpx.Request("GET", URL, headers={"Authorization": f"Bearer {session}"})
        return answer_of(b"second", request, 1).status_code

    first, second = (name_of_run(b"lasting", run) for run in (b"first", b"second"))
    assert code_for(Session.of(TOKEN.encode(), second, "2")) == 200
    assert code_for(Session.of(TOKEN.encode(), second, "1")._replace(port="2")) == 401
    assert code_for(Session.of(TOKEN.encode(), first, "2")._replace(run=second)) == 401


def test_a_fleet_takes_no_session_for_a_port_that_another_may_have_had_without_being_told_of_it(
    tmp_path: Path,
) -> None:
    """So it is with the ports of the original, for a fleet that has been restored."""

    def code_for(port: int) -> int:
        session = Session.of(TOKEN.encode(), name_of_run(b"lasting", b"run"), str(port))
        request = httpx.Request("GET", URL, headers={"Authorization": f"Bearer {session}"})
        return answer_of(b"run", request, *restored.other_fleets_ports).status_code

    with ExitStack() as held:
        original, layout = (lay_out_locally(small(), held) for _ in range(2))
    restored = Deployment(small(), layout, Folders(*4 * [tmp_path]), TOKEN, Path(), 0, Path(), b"key")
    assert set(map(code_for, original.api_ports)) == {503}
    assert set(map(code_for, {*layout.api_ports, 8080, 50_000})) == {200}


def test_a_client_does_not_follow_its_url_to_a_restored_fleet(monkeypatch: pytest.MonkeyPatch) -> None:
    client = Connection([URL], TOKEN, retry_for_s=0)
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda _, it: answer_of(b"1", it))
    client._call("GET", "/v1/fleet")
    monkeypatch.setattr(
        httpx.HTTPTransport, "handle_request", lambda _, it: answer_of(b"2", it, fleet=b"new")
    )
    with pytest.raises(InputError, match="another fleet"):
        client._call("GET", "/v1/fleet")


def test_a_site_that_cannot_read_the_tokens_calls_no_session_invalid(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(HASH_OF, "side_effect", Unavailable(""))
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda _, it: answer_of(b"first", it))
    with pytest.raises(NoAnswer):
        Connection([URL], TOKEN, retry_for_s=0)._call("GET", "/v1/fleet")


def ask_as(bearer: object, site: SignOuts, method: str = "GET") -> httpx.Response:
    headers = {"Authorization": f"Bearer {bearer}", SESSION: "ask"}
    return answer_of(b"run", httpx.Request(method, f"{URL}/v1/session", headers=headers), sign_outs=site)


def test_a_sign_out_ends_that_session_at_every_site_and_no_other() -> None:
    here, there = SignOuts(records := MemoryRecords()), SignOuts(records)
    ended, other = (ask_as(TOKEN, here).headers[SESSION] for _ in range(2))
    assert ask_as(ended, there).status_code == ask_as(ended, here, "DELETE").status_code == 200
    assert SESSION not in ask_as(ended, here).headers
    renumbered = Session.parse(ended)._replace(port=Session.parse(other).port)
    for records.down in (False, True):
        for site in (here, there):
            codes = [ask_as(it, site).status_code for it in (ended, renumbered, other, TOKEN)]
            assert codes == [401, 401, 200, 200]
    assert ask_as(other, here, "DELETE").status_code == 503
    assert ask_as(other, here).status_code == 401


def test_any_number_of_sign_outs_takes_the_same_room_and_none_is_forgotten() -> None:
    site, run = SignOuts(records := MemoryRecords()), name_of_run(b"lasting", b"run")
    *ended, later = (Session.numbered(TOKEN.encode(), run, number) for number in range(2 * KEPT))
    for session in ended:
        ask_as(session, site, "DELETE")
    (entry,) = records.entries.values()
    assert len(entry.value) < 3 * KEPT
    assert {ask_as(it, SignOuts(records)).status_code for it in ended} == {401}
    assert ask_as(later, site).status_code == 200
