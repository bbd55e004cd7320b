import asyncio
import socket
import time
from unittest.mock import Mock, call

import pytest
import uvloop

from overfly.aio.bridge import awaited
from overfly.model.errors import Unavailable
from overfly.model.events.sites import EtcdIdle
from overfly.model.future import Future
from overfly.model.ports import Entry
from overfly.runtime.node import records_proxy
from overfly.runtime.node.records_proxy import RecordsProxy, RecordsServer
from tests.runtime.memory_records import MemoryRecords


def test_a_call_ends_as_the_api_process_says_or_fails_if_it_is_stuck(monkeypatch: pytest.MonkeyPatch) -> None:
    async def scenario() -> None:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        site, server, records, events = RecordsProxy(near), RecordsServer(far), MemoryRecords(), []
        listening = asyncio.create_task(site.run(lambda event: events.append(event.line())))
        records.entries["k"] = Entry("k", b"v", 7)
        with monkeypatch.context() as patch, pytest.raises(Unavailable, match="API process"):
            patch.setattr(records_proxy, "TIMEOUT_WALL_S", 0.01)
            await awaited(site.get("answered too late"))

        answering = asyncio.create_task(server.run(records))
        server.log(EtcdIdle(generation=1, term=3, index=9))
        assert await awaited(site.get_many(["k", "none"])) == [Entry("k", b"v", 7), None]
        assert events == [("etcd_idle", {"generation": 1, "term": 3, "index": 9})]
        revision = await awaited(site.commit({"k": 7}, {"new": b"w"}))
        assert revision is not None and await awaited(site.get("new")) == Entry("new", b"w", revision)
        with monkeypatch.context() as patch:
            patch.setattr(records_proxy, "TIMEOUT_WALL_S", 0.01)
            unread = site.get("k")
            time.sleep(0.1)  # The site lags past its own timeout.
            assert await awaited(unread) == Entry("k", b"v", 7)
        records.down = True
        with pytest.raises(Unavailable):
            await awaited(site.get("k"))

        far[1].close()
        for task in (listening, answering):
            with pytest.raises(EOFError):
                await task
        near[1].close()

    uvloop.run(scenario())


def test_reads_of_the_sites_own_replica_reach_it_as_such() -> None:
    async def scenario() -> None:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        site, records, own, revisions = RecordsProxy(near), Mock(), MemoryRecords(), Future[dict[str, int]]()
        own.entries["k"], records.as_of.return_value = Entry("k", b"v", 7), own
        revisions.resolve({"k": 7})
        records.applied_revisions.return_value = revisions
        tasks = [asyncio.create_task(work) for work in (site.run(Mock()), RecordsServer(far).run(records))]
        assert await awaited(site.as_of(5).get("k")) == own.entries["k"]
        assert await awaited(site.applied_revisions("k")) == {"k": 7}
        assert records.mock_calls == [call.as_of(5), call.applied_revisions("k")]
        for task, (_, writer) in zip(tasks, (near, far), strict=True):
            task.cancel()
            writer.close()

    uvloop.run(scenario())


def test_a_large_write_does_not_time_out_for_the_long_turns_of_its_own_site(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(records_proxy, "TIMEOUT_WALL_S", 0.05)

    async def scenario() -> None:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        site = RecordsProxy(near)
        running = asyncio.gather(
            site.run(print), RecordsServer(far).run(MemoryRecords()), return_exceptions=True
        )
        written = site.commit({}, {"plans": bytes(1_000_000)})
        while not written.done:
            time.sleep(0.06)
            await asyncio.sleep(0)
        far[1].close()
        await running
        near[1].close()
        assert written.result()

    uvloop.run(scenario())


def test_a_call_does_not_time_out_while_the_api_process_works_on_it(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(records_proxy, "TIMEOUT_WALL_S", 0.05)

    async def scenario() -> None:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        site, slow = RecordsProxy(near), Future[int]()
        records = Mock(commit=lambda *_: slow)
        running = asyncio.gather(site.run(print), RecordsServer(far).run(records), return_exceptions=True)
        asyncio.get_running_loop().call_later(0.5, slow.resolve, 7)
        assert await awaited(site.commit({}, {})) == 7
        far[1].close()
        await running
        near[1].close()

    uvloop.run(scenario())
