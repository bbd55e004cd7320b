"""A flood with any token, even an operator's, waits in a queue of its own."""

import asyncio
import socket
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import AsyncMock, Mock

import uvloop
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.guards.access import ON_TOKEN, guard
from overfly.api.relay import answer_relayed, relay_to
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.security.tokens import Tokens
from tests.runtime.memory_records import MemoryRecords

FLOOD, ADA = 120, Principal("ada", "analyst")


def noting(started: list[str]) -> ASGIApp:
    async def site(scope: Scope, receive: Receive, send: Send) -> None:
        started.append(scope["holder"].name)
        await Response()(scope, receive, send)

    return site


async def silent() -> Message:
    return await asyncio.Future()


def test_a_request_overtakes_an_operators_flood_in_the_api_process() -> None:
    async def scenario() -> None:
        tokens = Tokens(MemoryRecords(), "secret", wall=float)
        await tokens.holder(adas := (await tokens.add(ADA)).encode())
        front = guard(noting(started), AsyncMock(), tokens, Mock())
        call = {"type": "http", "method": "GET", "raw_path": b"/v1/jobs/k", ON_TOKEN: Mock()}
        headers = [[(b"authorization", b"Bearer " + token)] for token in (*FLOOD * [b"secret"], adas)]
        await asyncio.gather(*(front(call | {"headers": its}, silent, AsyncMock()) for its in headers))

    started = list[str]()
    uvloop.run(scenario())
    assert len(started) == FLOOD + 1 and started.index("ada") < FLOOD / 4


def test_a_request_overtakes_an_operators_flood_on_the_way_to_the_site() -> None:
    async def scenario(path: Path) -> None:
        listener = socket.create_server(str(path), family=socket.AF_UNIX)
        site, relay = await answer_relayed(noting(started), listener, Mock()), relay_to(path)
        calls = [{"type": "http", "holder": holder} for holder in (*FLOOD * [FIRST_OPERATOR], ADA)]
        await asyncio.gather(*(relay(call, silent, AsyncMock()) for call in calls))
        site.close()

    started = list[str]()
    with TemporaryDirectory() as folder:
        uvloop.run(scenario(Path(folder, "relay")))
    assert len(started) == FLOOD + 1 and started.index("ada") < FLOOD / 4
