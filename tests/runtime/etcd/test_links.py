"""The tunnels between the sites' members, and the folders in which sites keep their sockets."""

import asyncio
import random
import socket
import tempfile
from pathlib import Path

import psutil
import pytest
import uvloop

from overfly.aio.rpc import Streams
from overfly.runtime.etcd.links import FOLDER_PREFIX, make_socket_folder, splice


def test_a_live_site_keeps_its_sockets_though_its_process_cannot_be_seen(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """So it is from another container that has the same folder for temporary files."""
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    live, dead = make_socket_folder(), tmp_path / f"{FOLDER_PREFIX}7-killed"
    dead.mkdir()
    monkeypatch.setattr(psutil, "pid_exists", lambda _: False)
    make_socket_folder()
    assert live.exists() and not dead.exists()


async def connection() -> list[Streams]:
    return [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]


def test_a_tunnel_forwards_all_in_order_with_what_came_before_it_and_then_ends() -> None:
    async def scenario() -> None:
        (sender, near), (far, receiver) = await connection(), await connection()
        data = random.Random(1).randbytes(5 << 20)
        sender[1].write(b"!" + data)
        sender[1].close()
        await near[0].readexactly(1)
        tunnel = asyncio.create_task(splice(near, far))
        assert await receiver[0].read() == data
        await tunnel

    uvloop.run(scenario())


def test_a_tunnel_ends_at_data_that_may_not_pass() -> None:
    async def scenario() -> None:
        (sender, near), (far, receiver) = await connection(), await connection()
        tunnel = asyncio.create_task(splice(near, far, lambda data: data != b"bad"))
        receiver[1].write(b"bad")
        assert await sender[0].readexactly(3) == b"bad"
        sender[1].write(b"bad")
        assert await receiver[0].read() == await sender[0].read() == b""
        await tunnel

    uvloop.run(scenario())
