"""The stream between a site and a shard loses nothing."""

import asyncio
import socket
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from overfly.ground.stream.changes import Heard
from overfly.ground.stream.messages import LetGo, NodeChanged, ToSequencer, ToShard
from overfly.model.codec import Message, UnknownKind
from overfly.runtime.clock import MissionClock
from overfly.runtime.node.shard_messages import Ping
from overfly.runtime.node.shard_stream import BURST, ShardStream
from overfly.runtime.node.terrestrial import insisting


class Stranger(Message, frozen=True):
    pass


def heard_by_a_shard(folder: Path, batch: list[Message]) -> list[Message]:
    clock, heard = MissionClock.create(folder / "clock", 1, 0), list[Message]()
    site, shard = ShardStream(clock, ToSequencer), ShardStream(clock, ToShard | Ping)

    async def carry() -> None:
        near, far = socket.socketpair()
        for message in batch:
            site.send(message)
        sending = asyncio.create_task(site.run(await asyncio.open_unix_connection(sock=near), heard.append))
        await asyncio.to_thread(far.recv, 1, socket.MSG_PEEK)
        site.close()
        await sending
        try:
            await shard.run(await asyncio.open_unix_connection(sock=far), heard.append)
        finally:
            shard.close()

    asyncio.run(carry())
    return heard


def test_a_ping_to_a_slow_shard_costs_it_none_of_the_messages_beside_it(tmp_path: Path) -> None:
    batch = [NodeChanged("a-001"), Ping(), LetGo(("a",))]
    assert heard_by_a_shard(tmp_path, batch) == batch


def test_a_message_that_a_shard_cannot_read_ends_it_and_is_not_skipped(tmp_path: Path) -> None:
    with pytest.raises(UnknownKind):
        heard_by_a_shard(tmp_path, [NodeChanged("a-001"), Stranger()])


def test_the_messages_of_one_turn_take_one_write_and_keep_their_order(tmp_path: Path) -> None:
    clock, heard = MissionClock.create(tmp_path / "clock", 1, 0), asyncio.Queue[Message]()
    site, shard = ShardStream(clock, ToSequencer), ShardStream(clock, ToShard)
    sent = [LetGo(()), Heard("a-001", 0, 1), Heard("a-002", 0, 1), NodeChanged("a-001")]

    async def carry() -> None:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        running = asyncio.gather(site.run(near, print), shard.run(far, heard.put_nowait))
        for turn in (sent[:1], sent[1:]):
            for message in turn:
                site.send(message)
            await asyncio.sleep(0)
        assert [await heard.get() for _ in sent] == sent and shard.batches == 2
        site.close()
        await running

    asyncio.run(carry())


def test_a_busy_stream_gathers_the_messages_of_many_turns(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.security.leaky_bucket.time", Mock(monotonic=lambda: 0))
    clock, heard = MissionClock.create(tmp_path / "clock", 1, 0), asyncio.Queue[Message]()
    site, shard = ShardStream(clock, ToSequencer), ShardStream(clock, ToShard)
    sent = [NodeChanged(f"a-{number}") for number in range(100)]

    async def carry() -> None:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        running = asyncio.gather(site.run(near, print), shard.run(far, heard.put_nowait))
        for message in sent:
            site.send(message)
            await asyncio.sleep(0)
        assert [await heard.get() for _ in sent] == sent and BURST <= shard.batches < len(sent) / 4
        site.close()
        await running

    asyncio.run(carry())


def test_a_clock_that_is_behind_or_steps_is_not_taken_for_a_backlog() -> None:
    ours, theirs = Mock(frozen_s=0, speed=1), Mock(frozen_s=0, speed=1)
    ours.now.return_value, theirs.now.return_value = 100.0, 98.0
    ours.wall_s.return_value, theirs.wall_s.return_value = 5000.0, 7.0
    site, shard, heard = (
        ShardStream(theirs, ToSequencer, wall_s=theirs.wall_s),
        ShardStream(ours, ToShard, wall_s=ours.wall_s),
        asyncio.Queue[Message](),
    )

    async def carry() -> None:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        running = asyncio.gather(site.run(near, print), shard.run(far, heard.put_nowait))
        for step_s, waited_s in ((0, 0), (1.5, 0), (0, 5)):
            ours.now.return_value += step_s + waited_s
            ours.wall_s.return_value += waited_s
            site.send(LetGo(()))
            await heard.get()
            assert shard.lag_s == pytest.approx(waited_s, abs=0.1)
        site.close()
        await running

    asyncio.run(carry())


def test_a_flood_from_a_shard_leaves_the_loop_its_turns_and_keeps_its_order(tmp_path: Path) -> None:
    clock, heard = MissionClock.create(tmp_path / "clock", 1, 0), list[Message]()
    sender, reader = ShardStream(clock, ToSequencer), ShardStream(clock, ToShard)
    flood = [NodeChanged(f"a-{number}") for number in range(30)]

    def hear_slowly(message: Message) -> None:
        time.sleep(0.01)
        heard.append(message)

    async def most_in_a_turn() -> int:
        near, far = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
        for message in flood:
            sender.send(message)
        running, most = asyncio.gather(sender.run(near, print), reader.run(far, hear_slowly)), 0
        while (before := len(heard)) < len(flood):
            await asyncio.sleep(0)
            most = max(most, len(heard) - before)
        sender.close()
        await running
        return most

    assert asyncio.run(most_in_a_turn()) < 10 and heard == flood


def test_a_site_that_is_too_busy_to_answer_is_called_again_and_one_that_is_down_is_not() -> None:
    busy = AsyncMock(side_effect=[TimeoutError(), ConnectionResetError(), "connected"])
    assert asyncio.run(insisting(busy)) == "connected"
    with pytest.raises(ConnectionRefusedError):
        asyncio.run(insisting(AsyncMock(side_effect=ConnectionRefusedError())))
