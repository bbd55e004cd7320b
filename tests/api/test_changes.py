"""The stream of changes, in front of a service that has a list of them."""

import asyncio
import json
from collections.abc import AsyncIterator

import pytest
from msgspec.structs import replace
from starlette.exceptions import HTTPException
from starlette.types import Message

from overfly.api.jobs import changes
from overfly.api.jobs.changes import _Batch, _Feed
from overfly.api.jobs.cursors import Cursors
from overfly.api.replies import PART_BYTES, BreakableStream
from overfly.ground.network.calls import UNSURE
from overfly.model.calls.listing import Change, Changes
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.future import Future
from overfly.model.jobs.job import Answer, JobRecord


class Service:
    def __init__(self) -> None:
        self.log: list[Change] = []
        self.reads = 0
        self.is_sure = True

    def write(self, owner: str) -> None:
        cursor = len(self.log) + 1
        self.log.append(
            Change(cursor, JobRecord(f"j{cursor}", "accepted", "f", "routine", 0, 1, 1, owner=owner))
        )

    def changes(self, after: int | None, _: Principal) -> Future[Changes | Answer]:
        self.reads += 1
        found = Changes(() if after is None else tuple(self.log[after:]), len(self.log), more=False)
        answer: Future[Changes | Answer] = Future()
        asyncio.get_running_loop().call_soon(answer.resolve, found if self.is_sure else UNSURE)
        return answer


async def cursors_in(stream: AsyncIterator[bytes], count: int) -> list[int]:
    cursors: list[int] = []
    while len(cursors) < count:
        events = (await anext(stream)).split(b"\n\n")
        cursors += [int(json.loads(event.split()[-1])["key"][1:]) for event in events if b"data:" in event]
    return cursors


def test_watchers_share_reads_see_only_their_own_and_miss_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(changes, "BEAT_WALL_S", 0.001)

    async def scenario() -> None:
        service = Service()
        feed, start = _Feed(service, Cursors(bytes(32))), _Batch(0, 0, False, [])
        slow, ada = (feed.watch(start, who, None) for who in (FIRST_OPERATOR, Principal("ada", "analyst")))
        crowd = [
            asyncio.create_task(cursors_in(feed.watch(start, FIRST_OPERATOR, None), 6)) for _ in range(200)
        ]
        hers = asyncio.create_task(cursors_in(ada, 2))
        await anext(slow)
        for owner in ("ada", "bob", "") * 2:
            reads = service.reads
            while service.reads < reads + 2:
                await asyncio.sleep(0)
            service.write(owner)
        assert await asyncio.gather(*crowd) == [[1, 2, 3, 4, 5, 6]] * 200
        assert await hers == [1, 4]
        assert service.reads < 200
        assert await cursors_in(slow, 6) == [1, 2, 3, 4, 5, 6]
        service.is_sure = False
        assert not any([b"data:" in frame async for frame in slow])

    asyncio.run(scenario())


def test_a_stream_that_cannot_catch_up_breaks_off_unless_it_follows() -> None:
    async def is_ended_properly(follows: bool) -> bool:
        feed, start, sent = (
            _Feed(service, Cursors(bytes(32))),
            _Batch(0, 0, True, []),
            asyncio.Queue[Message](),
        )
        await BreakableStream(feed.watch(start, FIRST_OPERATOR, None, follows=follows)).stream_response(
            sent.put
        )
        return not [sent.get_nowait() for _ in range(sent.qsize())][-1]["more_body"]

    service = Service()
    service.is_sure = False
    assert asyncio.run(is_ended_properly(follows=True)) and not asyncio.run(is_ended_properly(follows=False))


def test_a_watcher_that_does_not_follow_catches_up_and_ends_with_the_latest_cursor() -> None:
    async def text() -> bytes:
        feed, start = _Feed(service, Cursors(bytes(32))), _Batch(0, 0, True, [])
        return b"".join([frame async for frame in feed.watch(start, FIRST_OPERATOR, "j2", follows=False)])

    service = Service()
    for owner in "abc":
        service.write(owner)
    said = asyncio.run(text())
    assert said.count(b"data:") == service.reads == 1 and said.endswith(b"id: 3\n\n")


def test_a_watcher_that_is_cut_off_among_the_changes_of_one_commit_misses_none() -> None:
    async def events_after(cursor: int) -> list[tuple[int, str]]:
        first = _Batch.of(cursor, Changes(tuple(log), log[-1].cursor, more=False))
        text = await anext(_Feed(Service(), Cursors(bytes(32))).watch(first, FIRST_OPERATOR, None))
        events = (event.split() for event in text.split(b"\n\n") if b"data:" in event)
        return [(int(words[1]), json.loads(words[-1])["key"]) for words in events]

    log = [
        Change(cursor, JobRecord(key, "cancelled", "f", "routine", 0, 1, 1))
        for cursor, key in zip((4, 5, 5, 5, 9, 9), "abcdef", strict=True)
    ]
    resumed = [asyncio.run(events_after(cursor)) for cursor, _ in asyncio.run(events_after(0))]
    rests = ["".join(key for _, key in events) for events in resumed]
    assert rests == ["bcdef", "bcdef", "bcdef", "ef", "ef", ""]


def test_a_cursor_from_before_a_new_first_token_stands_for_the_start_and_another_analyst_s_is_refused() -> (
    None
):
    ada, eve = Principal("ada", "analyst"), Principal("eve", "analyst")
    old, new = Cursors(bytes(32)), Cursors(bytes([1]) * 32)
    cursor = str(old.write(7, ada))
    assert (old.read(cursor, ada), new.read(cursor, ada)) == (7, 0)
    for wrong, who in ((cursor, eve), (cursor[:-4], ada), (cursor, FIRST_OPERATOR)):
        with pytest.raises(HTTPException, match="422"):
            old.read(wrong, who)


def test_a_watcher_is_not_woken_by_other_peoples_changes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(changes, "BEAT_WALL_S", 0.001)
    monkeypatch.setattr(changes, "KEEP_ALIVE_WALL_S", 3600)
    asked, may_see = list[str](), Principal.may_see
    monkeypatch.setattr(Principal, "may_see", lambda who, job: asked.append(job.owner) or may_see(who, job))

    async def scenario() -> None:
        service = Service()
        stream = _Feed(service, Cursors(bytes(32))).watch(
            _Batch(0, 0, False, []), Principal("ada", "analyst"), None
        )
        hers = asyncio.create_task(cursors_in(stream, 1))
        for owner in ["bob"] * 20 + ["ada"]:
            reads = service.reads
            while service.reads < reads + 2:
                await asyncio.sleep(0)
            service.write(owner)
        assert await hers == [21] and asked == ["ada"]

    asyncio.run(scenario())


def test_a_member_of_a_team_hears_of_its_jobs_and_of_their_own_earlier_ones() -> None:
    async def scenario() -> None:
        service, ada = Service(), Principal("ada", "analyst", team="t")
        stream = _Feed(service, Cursors(bytes(32))).watch(_Batch(0, 0, False, []), ada, None)
        hers = asyncio.create_task(cursors_in(stream, 3))
        while not service.reads:
            await asyncio.sleep(0)
        for owner in "team:t", "eve", "ada", "team:t", "team:t":
            service.write(owner)
        assert (await hers)[:3] == [1, 3, 4]

    asyncio.run(scenario())


def test_large_records_go_out_whole_and_in_small_parts() -> None:
    async def parts() -> list[bytes]:
        feed, start = _Feed(service, Cursors(bytes(32))), _Batch(0, 0, True, [])
        return [part async for part in feed.watch(start, FIRST_OPERATOR, None, follows=False)]

    service, reason = Service(), "x" * 300_000
    for owner in "abc":
        service.write(owner)
    service.log = [replace(change, job=replace(change.job, reason=reason)) for change in service.log]
    sent = asyncio.run(parts())
    assert max(map(len, sent)) <= PART_BYTES and b"".join(sent).count(reason.encode()) == 3
