"""Tunnels the traffic between this site's etcd and its peers, over links that a fault can cut.

A member's peer URL names a Unix socket in the working folder of whichever etcd dials it. So every outgoing connection
passes through the dialling site's process, which can tell the destination from the socket alone. The socket exists only
while the destination site answers status requests, reports that member as its own, and is not cut off. Dialling a dead,
frozen or replaced member thus fails at once, instead of making etcd wait ten seconds or reach the wrong process.

The tunnels use mutual TLS from site to site, and etcd itself listens only on a Unix socket.
"""

import asyncio
import fcntl
import os
import shutil
import socket
import tempfile
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import cast

import psutil

from overfly.aio.duties import start_duty
from overfly.aio.rpc import Streams
from overfly.model.timeouts import POLL_WALL_S, ROUND_WALL_S
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.exchange import PROBE
from overfly.runtime.etcd.labels import INWARD, socket_name
from overfly.runtime.etcd.rules import MemberStatus
from overfly.security.identity import Identity

FOLDER_PREFIX = "overfly-links-"
_SERVICE = "etcd peer"
_CHUNK_BYTES = 1 << 18
_SNAPSHOT_REQUEST = b"POST /raft/snapshot HTTP/1.1\r\n"


def make_socket_folder() -> Path:
    """Create a private folder for Unix sockets, and remove the socket folders of sites that were killed.

    The folder is outside the site's data folder, because that one gets copied, and sockets cannot be.
    It stays locked until this process ends, since a process in another container cannot be seen by its id.
    """
    temporary = Path(tempfile.gettempdir())
    temporary.mkdir(parents=True, exist_ok=True)
    for old in temporary.glob(f"{FOLDER_PREFIX}*"):
        owner = old.name.removeprefix(FOLDER_PREFIX).partition("-")[0]
        if owner.isdigit() and not psutil.pid_exists(int(owner)):
            with suppress(OSError):
                _remove_unless_locked(old)
    folder = Path(tempfile.mkdtemp(prefix=f"{FOLDER_PREFIX}{os.getpid()}-"))
    with suppress(OSError):  # Some file systems cannot lock a folder.
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_SH)
    return folder


def _remove_unless_locked(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        shutil.rmtree(folder, ignore_errors=True)
    finally:
        os.close(descriptor)


async def watch_sockets(path: Path) -> None:
    """Raise once the socket or folder at `path` is gone. The site then ends, and makes new ones as it restarts."""
    while path.exists():
        await asyncio.sleep(ROUND_WALL_S)
    raise FileNotFoundError(f"{path} has been deleted, and this site cannot work without it")


async def keep_links(
    folder: Path,
    others: Sequence[MemberAddress],
    statuses: Mapping[str, MemberStatus],
    cut: Callable[[str], bool],
    identity: Identity,
) -> None:
    """Open and close the tunnels to other sites as `statuses` and `cut` change, for ever."""
    links: dict[str, _Link] = {}
    try:
        while True:
            wanted = {statuses[o.name].label: o for o in others if o.name in statuses and not cut(o.name)}
            for label in links.keys() - wanted.keys():
                links.pop(label).close()
            for label in wanted.keys() - links.keys():
                link = _Link(folder / socket_name(label), wanted[label], identity)
                await link.open()
                links[label] = link
            await asyncio.sleep(POLL_WALL_S)
    finally:
        for link in links.values():
            link.close()


async def guard_peers(
    folder: Path,
    me: MemberAddress,
    others: Sequence[MemberAddress],
    identity: Identity,
    takes_snapshot: Callable[[], bool],
) -> None:
    """Accept tunnels from the other control sites, and forward their traffic to the local etcd, until cancelled.

    When a leader sends its database instead of log entries, `takes_snapshot` decides whether to let it through: see
    rule 8 in `rules.py`. A probe is sent back: see `raft_paths.py`.
    """

    def passes(data: bytes) -> bool:
        return not data.startswith(_SNAPSHOT_REQUEST) or takes_snapshot()

    async def let_through(_: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while (first := await reader.read(_CHUNK_BYTES)).startswith(
                PROBE[:1]
            ) and not writer.is_closing():
                writer.write(first)
                await writer.drain()
            if first and passes(first):
                etcd = await asyncio.open_unix_connection(folder / socket_name(INWARD))
                if not etcd[1].is_closing():
                    etcd[1].write(first)
                await splice((reader, writer), etcd, passes)

    listener = socket.create_server((me.host, me.peer_port))
    await identity.answer(_SERVICE, listener, {other.name for other in others}, let_through)


async def call_peer(identity: Identity, peer: MemberAddress) -> Streams:
    return await identity.call(_SERVICE, peer.name, (peer.host, peer.peer_port))


async def splice(caller: Streams, called: Streams, passes: Callable[[bytes], bool] = bool) -> None:
    """Forward bytes between two connections until either ends, or `passes` rejects data from `caller`."""
    one, other = (cast(asyncio.Transport, writer.transport) for _, writer in (caller, called))
    there, back = _Pipe(other, passes), _Pipe(one, bool)
    try:
        if one.is_closing() or other.is_closing():
            return
        one.set_protocol(there)
        other.set_protocol(back)
        for (reader, _), pipe in ((caller, there), (called, back)):
            has_ended = reader.at_eof()
            reader.feed_eof()  # Reading what has already come then takes no turn of the loop, so nothing overtakes it.
            if early := await reader.read():
                pipe.data_received(early)
            if has_ended:
                pipe.eof_received()
        await there.ended.wait()
        await back.ended.wait()
    finally:
        one.abort()
        other.abort()


class _Pipe(asyncio.Protocol):
    """Writes what one connection receives to another, in the loop's own callback, so that no task has to wake."""

    def __init__(self, other: asyncio.Transport, passes: Callable[[bytes], bool]) -> None:
        self._other, self._passes = other, passes
        self.ended = asyncio.Event()

    def data_received(self, data: bytes) -> None:
        if self._other.is_closing():
            return
        if self._passes(data):
            self._other.write(data)
        else:
            self._other.close()

    def eof_received(self) -> None:
        if not self._other.is_closing():
            self._other.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self.eof_received()
        self.ended.set()

    def pause_writing(self) -> None:
        if not self._other.is_closing():
            self._other.pause_reading()

    def resume_writing(self) -> None:
        if not self._other.is_closing():
            self._other.resume_reading()


class _Link:
    """All connections from the local etcd to one member."""

    def __init__(self, path: Path, to: MemberAddress, identity: Identity) -> None:
        self._path, self._to, self._identity = path, to, identity
        self._tunnels: set[asyncio.Task[None]] = set()
        self._closed = False

    async def open(self) -> None:
        self._server = await asyncio.start_unix_server(self._accept, self._path)

    def _accept(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self._closed:
            writer.transport.abort()
            return
        task = start_duty(self._tunnel((reader, writer)))
        self._tunnels.add(task)
        task.add_done_callback(self._tunnels.discard)
        task.add_done_callback(lambda _: writer.transport.abort())

    async def _tunnel(self, near: Streams) -> None:
        with suppress(OSError):
            far = await call_peer(self._identity, self._to)
            await splice(near, far)

    def close(self) -> None:
        self._closed = True
        self._server.close()
        self._path.unlink(missing_ok=True)
        for task in self._tunnels:
            task.cancel()
