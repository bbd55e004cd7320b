"""The stream between a site and a shard loses nothing. No request on it has a timeout, so a job would wait for ever."""

import asyncio
import socket
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.ground.stream.messages import LetGo, NodeChanged, ToSequencer
from overfly.model.codec import Message, UnknownKind
from overfly.runtime.clock import MissionClock
from overfly.runtime.node.shard_process import Ping, ShardProcessHost
from overfly.runtime.node.shard_stream import ShardStream


class Stranger(Message, frozen=True):
    pass


def heard_by_a_shard(folder: Path, batch: list[Message]) -> list[Message]:
    MissionClock.create(folder / "clock", 1, 0)
    shard = ShardProcessHost(Mock(secret=b"secret", folders=Mock(clock=folder / "clock")), "oregon")
    site, heard = ShardStream(shard, ToSequencer), list[Message]()

    async def carry() -> None:
        near, far = socket.socketpair()
        for message in batch:
            site.send(message)
        sending = asyncio.create_task(site.run(near, heard.append))
        await asyncio.to_thread(far.recv, 1, socket.MSG_PEEK)
        site.close()
        await sending
        try:
            await shard.stream.run(far, heard.append)
        finally:
            shard.stream.close()

    asyncio.run(carry())
    return heard


def test_a_ping_to_a_slow_shard_costs_it_none_of_the_messages_beside_it(tmp_path: Path) -> None:
    batch = [NodeChanged("a-001"), Ping(), LetGo(("a",))]
    assert heard_by_a_shard(tmp_path, batch) == batch


def test_a_message_that_a_shard_cannot_read_ends_it_and_is_not_skipped(tmp_path: Path) -> None:
    with pytest.raises(UnknownKind):
        heard_by_a_shard(tmp_path, [NodeChanged("a-001"), Stranger()])
