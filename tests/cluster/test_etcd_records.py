"""The Records port on a real etcd, and the log that a real etcd leaves behind."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import pytest

from overfly.model.errors import Unavailable
from overfly.model.ports import Entry
from overfly.runtime.etcd.binary import find_etcd
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.records import EtcdRecords
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from tests.cluster.etcd_site import outcome
from tests.cluster.etcd_sites import PATIENCE_S, free_addresses, issue_keys


@asynccontextmanager
async def lone_site(folder: Path, *, founding: bool) -> AsyncIterator[EtcdRecords]:
    def ignore(*_: object, **__: object) -> None: ...

    members = free_addresses(1)
    identity = Identity(issue_keys(members, folder / "keys"), "a", Rejections(ignore))
    member = Member("a", members, folder, find_etcd(), founding=founding, log=ignore, identity=identity)
    records = EtcdRecords(member)
    with pytest.raises(Unavailable):
        await outcome(records.get("early"))
    running = asyncio.create_task(member.run())
    try:
        async with asyncio.timeout(PATIENCE_S):
            while member.replica is None:
                await asyncio.sleep(0.02)
        yield records
    finally:
        member.close()
        await running


def test_commits_are_conditional_and_scans_come_in_pages(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with lone_site(tmp_path, founding=True) as records:

            async def keys(prefix: str, after: str = "", limit: int = 500) -> list[str]:
                return [entry.key for entry in await outcome(records.scan(prefix, after, limit))]

            put = {"j/a": b"1", "j/b": bytes(100_000), "j/é": b"", "j0": b"", "i": b""}
            first = await outcome(records.commit({"j/a": 0}, put))
            assert first is not None
            assert await outcome(records.get("j/a")) == Entry("j/a", b"1", first)
            assert await outcome(records.commit({"j/a": 0}, {"j/a": b"2"})) is None
            assert await outcome(records.commit({"j/a": first, "i": first - 1}, {"j/a": b"2"})) is None
            assert await keys("j/") == await keys("j/", after="a") == ["j/a", "j/b", "j/é"]
            assert await keys("j/", after="j/a", limit=1) == ["j/b"]
            assert await keys("j/", after="z") == []
            assert len(await keys("")) == 5
            assert await outcome(records.commit({"j/a": first}, {"j/c": b""}, ["j/a"])) == first + 1
            assert await outcome(records.get("j/a")) is None

    asyncio.run(scenario())


def test_the_very_last_write_survives_each_restart(tmp_path: Path) -> None:
    """Across snapshots too, and although the ports change."""

    async def scenario() -> None:
        last = None
        for life in range(3):
            async with lone_site(tmp_path, founding=life == 0) as records:
                assert await outcome(records.get("k")) == last
                for _ in range(70):
                    await asyncio.gather(*(outcome(records.commit({}, {"k": b""})) for _ in range(10)))
                assert await outcome(records.commit({}, {"k": b"last"})) == 1 + 701 * (life + 1)
                last = Entry("k", b"last", 1 + 701 * (life + 1))
        assert len(list(tmp_path.glob("member-*"))) == 1

    asyncio.run(scenario())
