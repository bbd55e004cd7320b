"""The front's own answers, in front of a site that says 418 to whatever reaches it."""

import asyncio
from typing import Any

import msgspec
import uvloop
from msgspec.structs import replace
from starlette.responses import Response

from overfly.api.jobs.statuses import with_statuses
from overfly.ground.records.schema import JOB, UNLOGGED, encode
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.model.ports import Entry
from tests.runtime.memory_records import MemoryRecords

RECORD = JobRecord("k", "accepted", "f", "routine", 0, 10800, 3000, owner="ada")
ARCHIVED = replace(RECORD, key="old", status="delivered")


class Front:
    def __init__(self, records: MemoryRecords) -> None:
        self.records = records
        self._app = with_statuses(Response(b"{}", 418), records, {"old": ARCHIVED}.get)
        self.write(RECORD)

    def write(self, record: JobRecord) -> None:
        self.records.entries[JOB + record.key] = Entry(JOB + record.key, encode(record), 1)

    async def ask(self, key: str, who: Principal = FIRST_OPERATOR) -> tuple[int, Any]:
        sent: asyncio.Queue[Any] = asyncio.Queue()
        scope = {"type": "http", "method": "GET", "path": f"/v1/jobs/{key}", "holder": who}
        await self._app(scope, asyncio.Queue().get, sent.put)
        return sent.get_nowait()["status"], msgspec.json.decode(sent.get_nowait()["body"]).get("status")


def test_it_answers_for_what_it_finds_and_leaves_every_refusal_to_the_site() -> None:
    async def scenario() -> None:
        front = Front(MemoryRecords())
        assert await front.ask("k") == await front.ask("k", Principal("ada", "analyst")) == (200, "accepted")
        assert await front.ask("old") == (200, "delivered")
        for key in ("k", "old"):
            assert await front.ask(key, Principal("bob", "analyst")) == (418, None)
        assert await front.ask("unknown") == await front.ask("k/history") == (418, None)
        front.records.down = True
        assert await front.ask("k") == await front.ask("old") == (503, None)

    uvloop.run(scenario())


def test_a_delivery_that_no_leader_has_logged_is_left_to_the_site() -> None:
    async def scenario() -> None:
        front = Front(MemoryRecords())
        front.write(replace(RECORD, status="delivered", delivery=Delivery("ortho", {}, "", 1)))
        front.records.entries[UNLOGGED + "k"] = Entry(UNLOGGED + "k", encode(10800.0), 1)
        assert await front.ask("k") == (418, None)
        del front.records.entries[UNLOGGED + "k"]
        assert await front.ask("k") == (200, "delivered")

    uvloop.run(scenario())
