"""Every 503 says when to come back, whichever layer gives it."""

import asyncio
from typing import Any

import httpx
import pytest
from starlette.responses import JSONResponse

from overfly.api import make_front
from overfly.api.guards.access import ON_TOKEN
from overfly.security.rejections import Rejections
from overfly.security.tokens import Tokens
from tests.api.test_token_reads import FarRecords


@pytest.mark.parametrize("trouble", [{"awaited_sites": lambda: ["oregon"]}, {"why_lost": lambda: "lost"}])
def test_a_site_that_waits_for_others_or_has_lost_the_records_says_when_to_ask_again(
    trouble: dict[str, Any],
) -> None:
    async def ask() -> httpx.Response:
        records, site = FarRecords(), JSONResponse({})
        front = make_front(
            site, records, {}.get, Tokens(records, "root"), Rejections(lambda _: None), **trouble
        )
        transport = httpx.ASGITransport(lambda scope, *rest: front(scope | {ON_TOKEN: lambda _: None}, *rest))
        async with httpx.AsyncClient(transport=transport, base_url="http://site") as client:
            return await client.get("/readyz")

    answer = asyncio.run(ask())
    assert answer.status_code == 503 and int(answer.headers["Retry-After"]) >= 1
