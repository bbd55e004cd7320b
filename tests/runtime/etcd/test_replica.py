"""Reads pass a barrier in the log, which all that wait share."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from overfly.aio.bridge import awaited
from overfly.model.errors import Unavailable
from overfly.runtime.etcd import replica as module
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.records import EtcdRecords
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.state import Snapshot, State, encode_commit


class Log:
    """An etcd whose barriers end when the test says so. Its own reads are always stale."""

    def __init__(self) -> None:
        self.barriers: asyncio.Queue[asyncio.Future[int]] = asyncio.Queue()
        self.commits: asyncio.Queue[bytes] = asyncio.Queue()
        self.roll_call: int | None = None
        self.led_term = 1

    async def until_led_after(self, term: int) -> None:
        while self.led_term <= term:
            await asyncio.sleep(0.01)

    async def highest(self, _: int) -> int | None:
        return self.roll_call

    async def agreed_revision(self, _: float) -> int:
        self.barriers.put_nowait(barrier := asyncio.get_running_loop().create_future())
        return await barrier

    async def recent_revision(self, _: float) -> int:
        return 1

    async def append(self, commit: bytes, _: float) -> None:
        self.commits.put_nowait(commit)

    async def commits_after(self, revision: int) -> AsyncIterator[tuple[int, bytes]]:
        while True:
            yield (revision := revision + 1), await self.commits.get()


def play(scenario: Any) -> None:
    async def main() -> None:
        log: Any = Log()
        replica = Replica(log, log, State(Snapshot()))
        following = asyncio.create_task(replica.follow())

        async def has_job() -> bool:
            return (await replica.current(60)).get("job") is not None

        await asyncio.wait_for(scenario(log, lambda: asyncio.create_task(has_job())), 60)
        following.cancel()

    asyncio.run(main())


@pytest.fixture(autouse=True)
def _patient(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(module, "STUCK_WALL_S", 60)


def test_a_read_as_of_a_revision_passes_a_barrier_only_while_the_replica_lacks_that() -> None:
    async def scenario() -> None:
        log: Any = Log()
        member: Any = SimpleNamespace(replica=Replica(log, log, State(Snapshot())))
        following, reads = asyncio.create_task(member.replica.follow()), EtcdRecords(member).as_of(2)
        early = asyncio.ensure_future(awaited(reads.get("job")))
        (await log.barriers.get()).set_result(2)
        await log.append(encode_commit({}, {"job": b""}, ()), 0)
        assert await early == await awaited(reads.get("job")) is not None
        assert (
            await awaited(EtcdRecords(member).applied_revisions("j")) == {"job": 2} and log.barriers.empty()
        )
        following.cancel()

    asyncio.run(asyncio.wait_for(scenario(), 60))


def test_a_crowd_shares_one_barrier_and_sees_every_commit_before_it() -> None:
    async def scenario(log: Log, read: Any) -> None:
        gives_up, *crowd = (read() for _ in range(500))
        barrier = await log.barriers.get()
        gives_up.cancel()
        barrier.set_result(2)
        assert not (await asyncio.wait(crowd, timeout=0.05))[0]
        await log.append(encode_commit({}, {"job": b""}, ()), 0)
        assert all(await asyncio.gather(*crowd)) and log.barriers.empty()

    play(scenario)


def test_a_read_waits_for_what_a_roll_call_has_found_and_puts_nothing_in_the_log() -> None:
    async def scenario(log: Log, read: Any) -> None:
        log.roll_call, reading = 2, read()
        assert not (await asyncio.wait([reading], timeout=0.05))[0]
        await log.append(encode_commit({}, {"job": b""}, ()), 0)
        assert await reading and log.barriers.empty()

    play(scenario)


def test_nobody_shares_or_waits_for_a_barrier_that_was_proposed_before_they_asked() -> None:
    async def scenario(log: Log, read: Any) -> None:
        early = read()
        first = await log.barriers.get()
        late = read()
        second = await log.barriers.get()
        first.set_result(1)
        assert not await early and not late.done()
        await log.append(encode_commit({}, {"job": b""}, ()), 0)
        last = read()
        (await log.barriers.get()).set_result(2)
        assert await last
        second.set_exception(Unavailable("lost in a change of leader"))
        with pytest.raises(Unavailable):
            await late

    play(scenario)


def test_reads_alone_leave_commits_at_which_the_log_can_be_cut_short(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(module, "BARRIERS_PER_COMMIT", 1)

    async def scenario(log: Log, read: Any) -> None:
        assert not await read() and log.barriers.empty()

    play(scenario)


def test_a_barrier_that_was_lost_with_etcds_leader_goes_to_the_next() -> None:
    async def scenario(log: Log, read: Any) -> None:
        reading = read()
        await log.barriers.get()
        log.led_term += 1
        (await log.barriers.get()).set_result(1)
        assert not await reading

    play(scenario)


class LosingLog(Log):
    """Its leader is paused just as it gets the first commit, and another is elected."""

    late: bytes = b""

    async def append(self, commit: bytes, timeout_s: float) -> None:
        if not self.late:
            self.late, self.led_term = commit, 2
            await asyncio.Future()
        await super().append(commit, timeout_s)


@pytest.mark.parametrize(("expect", "is_repeated"), [({"a": 2}, True), ({"b": 0}, False), ({}, False)])
def test_a_commit_goes_to_the_next_leader_only_if_it_cannot_hold_twice(
    expect: dict[str, int], is_repeated: bool
) -> None:
    async def scenario() -> None:
        log: Any = LosingLog()
        replica = Replica(log, log, State(Snapshot().changed_to({"a": b""}, 1)))
        following = asyncio.create_task(replica.follow())
        commit = encode_commit(expect, {"a": b"old", "b": b""}, ())
        if is_repeated:
            assert await replica.commit(commit, 60) == 3
            await replica.commit(encode_commit({}, {"a": b"new"}, ()), 60)
            assert await replica.commit(log.late, 60) is None
        else:
            with pytest.raises(Unavailable):
                await replica.commit(commit, 0.5)
        assert replica.state.get("a").value == (b"new" if is_repeated else b"")
        following.cancel()

    asyncio.run(scenario())


def test_all_who_wait_for_the_next_leader_share_one_look_at_etcd(tmp_path: Path) -> None:
    async def count_looks() -> int:
        client, looks = Client(tmp_path, ()), []

        async def role() -> None:
            looks.append(client.led_term)
            client.led_term = 1

        client.role = role
        await asyncio.gather(*(client.until_led_after(0) for _ in range(100)))
        await client.close()
        return len(looks)

    assert asyncio.run(count_looks()) == 1


def test_the_log_gets_entries_in_proportion_to_its_bytes_since_etcd_trims_it_by_their_number() -> None:
    async def scenario() -> None:
        log: Any = Log()
        replica = Replica(log, log, State(Snapshot()))
        following = asyncio.create_task(replica.follow())
        for size_bytes, empty_entries in ((10_000, 0), (1_000_000, 30)):
            assert await replica.commit(encode_commit({}, {"area": bytes(size_bytes)}, ()), 60)
            assert log.barriers.qsize() == empty_entries
        following.cancel()

    asyncio.run(scenario())
