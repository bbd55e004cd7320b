"""The backup routes of a site that cannot read the records."""

import asyncio
from types import SimpleNamespace
from typing import Any

import httpx
import pytest
from fastapi import FastAPI

from overfly.api.access import OPERATORS_ONLY
from overfly.api.backups import backup_routes
from overfly.model.errors import Unavailable
from overfly.model.future import Future


@pytest.mark.parametrize("path", ["/v1/backup", "/v1/backup/segments/1"])
def test_a_read_that_fails_later_is_a_503_and_does_not_reach_the_driver(path: str) -> None:
    read: Future[None] = Future()

    async def scenario() -> int:
        asked = asyncio.Event()

        def start_read(*_: object) -> Future[None]:
            asked.set()
            return read

        records = SimpleNamespace(get=start_read, changed=start_read)
        site: Any = SimpleNamespace(host=SimpleNamespace(records=records))
        app = FastAPI()
        app.include_router(backup_routes(site))
        app.dependency_overrides[OPERATORS_ONLY.dependency] = lambda: None
        async with httpx.AsyncClient(transport=httpx.ASGITransport(app), base_url="http://site") as client:
            request = asyncio.create_task(client.get(path))
            await asked.wait()
            read.fail(Unavailable("no majority"))
            return (await request).status_code

    assert asyncio.run(asyncio.wait_for(scenario(), 60)) == 503
