"""The stream between a site and a shard loses nothing."""

import asyncio
import socket
from pathlib import Path

import pytest

from overfly.ground.stream.messages import LetGo, NodeChanged, ToSequencer, ToShard
from overfly.model.codec import Message, UnknownKind
from overfly.runtime.clock import MissionClock
from overfly.runtime.node.shard_messages import Ping
from overfly.runtime.node.shard_stream import ShardStream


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
