"""An etcd that is slow costs time, and only one that has lost its quorum fails a call."""

import asyncio
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from overfly.aio.bridge import awaited
from overfly.model.errors import Unavailable
from overfly.runtime.etcd import client, records


@pytest.mark.parametrize("keeps_quorum", [True, False])
def test_a_commit_outlasts_its_usual_time_while_the_site_keeps_its_quorum(
    monkeypatch: pytest.MonkeyPatch, keeps_quorum: bool
) -> None:
    monkeypatch.setattr(records, "RECORDS_WALL_S", 0.5)
    monkeypatch.setattr(records, "STUCK_WALL_S", 600, raising=False)
    member = Mock()

    async def commit(_: bytes, timeout_s: float) -> int:
        member.replica = member.replica if keeps_quorum else None
        await asyncio.sleep(0.6 if keeps_quorum else timeout_s)
        if timeout_s < 0.6 or not keeps_quorum:
            raise Unavailable("timed out")
        return 7

    async def write() -> int | None:
        return await awaited(records.EtcdRecords(member).commit({}, {"k": b""}))

    member.replica.commit = commit
    if keeps_quorum:
        assert asyncio.run(write()) == 7
    else:
        with pytest.raises(Unavailable, match="quorum"):
            asyncio.run(write())


def test_a_check_of_etcd_waits_for_as_long_as_that_has_a_leader() -> None:
    async def scenario() -> None:
        etcd: Any = Mock()
        etcd.known_members = AsyncMock()

        async def slow() -> str:
            while etcd.known_members.await_count < 2:
                await asyncio.sleep(0.01)
            return "answered"

        assert await client.Client.while_led(etcd, slow()) == "answered"
        etcd.known_members.side_effect = client.Leaderless()
        with pytest.raises(client.Leaderless):
            await client.Client.while_led(etcd, asyncio.Event().wait())

    asyncio.run(scenario())
