"""An answer that is cut short must look so, whatever has cut it."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress
from unittest.mock import AsyncMock

import aiohttp
import pytest
from starlette.responses import StreamingResponse
from starlette.types import ASGIApp

from overfly.api.guards.waiting import HAS_LEFT
from overfly.api.jobs.batches import Batches
from overfly.api.products.links import Grant, path_of
from overfly.model.calls.batch import BATCHES
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.errors import Unavailable
from tests.api.test_limits import Site, with_site


@pytest.mark.parametrize("trouble", ["revoked", "unreadable"])
def test_a_stream_whose_token_cannot_be_confirmed_breaks_off(trouble: str) -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        async def parts() -> AsyncIterator[bytes]:
            yield b"first"
            if trouble == "revoked":
                await site.tokens.revoke("ada")
            else:
                site.tokens.holder_by_hash = AsyncMock(side_effect=Unavailable)
            yield b"later"

        site.respond = StreamingResponse(parts())
        async with session.get(f"{site.url}/v1/changes", headers=await site.analyst("ada")) as response:
            with pytest.raises(aiohttp.ClientPayloadError):
                await response.read()

    with_site(scenario)


def test_a_download_through_a_link_ends_when_the_token_that_made_it_is_revoked() -> None:
    async def scenario(site: Site, _: aiohttp.ClientSession) -> None:
        async def parts() -> AsyncIterator[bytes]:
            yield b"first"
            await site.tokens.revoke("ada")
            yield b"later"

        await site.analyst("ada")
        token = await site.tokens.for_links("ada")
        path = path_of(Grant("k", "f00", token.digest.hex()[:16], 2**40), site.tokens)
        site.respond = StreamingResponse(parts(), headers={"Content-Length": "10", "ETag": '"f00"'})
        reader, writer = await asyncio.open_connection(*site.address)
        writer.write(f"GET {path} HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n".encode())
        assert (await reader.read()).endswith(b"\r\n\r\nfirst")
        writer.close()

    with_site(scenario)


def ends_properly(site: ASGIApp, has_left: list[bool]) -> bool:
    """Return whether the answer to a batch of 100 jobs gets the end of a whole body."""
    scope = {"type": "http", "method": "POST", "path": BATCHES, "headers": [], "query_string": b""}
    scope |= {"holder": FIRST_OPERATOR, HAS_LEFT: lambda: any(has_left)}
    receive = AsyncMock(return_value={"type": "http.request", "body": b"{}\n" * 100, "more_body": False})
    with suppress(ExceptionGroup):
        asyncio.run(Batches(AsyncMock(), site, float)(scope, receive, send := AsyncMock()))
    return any(call.args[0].get("more_body") is False for call in send.call_args_list)


def test_a_batch_that_meets_a_bug_breaks_off() -> None:
    assert not ends_properly(AsyncMock(side_effect=KeyError), [])


def test_a_batch_whose_client_seems_to_have_left_breaks_off() -> None:
    """A client that has closed only its sending side still reads the answer."""
    has_left: list[bool] = []

    async def site(*_: object) -> None:
        has_left.append(True)
        await asyncio.Future()

    assert not ends_properly(site, has_left)
