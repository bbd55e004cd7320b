"""Typed channels over a real socket pair."""

import asyncio
import pickle
import socket
from pathlib import Path

import msgspec
import numpy as np
import pytest
import uvloop

from overfly.aio.rpc import BlockingChannel, Channel, Message


class Save(Message, frozen=True):
    path: Path
    size_mb: float


class Stop(Message, frozen=True):
    pass


def test_messages_arrive_in_order_with_their_types_until_the_connection_ends() -> None:
    async def scenario() -> None:
        near, far = socket.socketpair()
        with far:
            parent, child = await Channel[bytes].open(near, bytes), BlockingChannel[object](far, Save | Stop)
            parent.send(Save(Path("/a"), np.float64(1.5)))
            parent.send(_Note())
            parent.send(Stop())
            received = [await asyncio.to_thread(child.receive) for _ in range(2)]
            assert received == [Save(Path("/a"), 1.5), Stop()]

            large = bytes(range(256)) * 20_000
            assert await asyncio.gather(asyncio.to_thread(child.send, large), parent.receive()) == [
                None,
                large,
            ]

            parent.close()
            assert await asyncio.to_thread(child.receive) is None
            assert not await parent.send_and_drain(Stop())

    uvloop.run(scenario())


def test_an_unknown_kind_is_skipped_a_malformed_message_refused_and_a_long_one_ends_the_channel() -> None:
    async def scenario() -> None:
        near, far = socket.socketpair()
        with far:
            parent, child = (
                await Channel[Stop].open(near, Stop, limit_bytes=200),
                BlockingChannel[None](far, None),
            )
            child.send(Save(Path("/a"), 1))
            child.send(Stop())
            assert await parent.receive() == Stop()
            for wrong in ([1], pickle.dumps(Stop())):
                child.send(wrong)
                with pytest.raises(msgspec.ValidationError):
                    await parent.receive()
            child.send(bytes(201))
            assert await parent.receive() is None
            parent.close()

    uvloop.run(scenario())


class _Note(Message, frozen=True):
    pass


def test_a_message_that_nests_without_end_is_only_a_wrong_message() -> None:
    async def scenario() -> None:
        one, other = [await Channel.open(end, _Note) for end in socket.socketpair()]
        one.send_encoded(b"\x92\xa5_Note" + b"\x91" * 100_000 + b"\0")
        with pytest.raises(msgspec.DecodeError):
            await other.receive()
        one.close()
        other.close()

    asyncio.run(scenario())
