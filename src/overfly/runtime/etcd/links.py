"""Carries this site's etcd to its peers, over links that can be cut.

A seat's peer URL names a Unix socket in the working folder of whichever etcd dials it. So every connection
leaves through its own site, which knows both ends without reading a byte. The socket exists only while the
seat's site answers at its gate, shows that seat and is not cut off. Dialling a dead, frozen or replaced
member thus fails at once, where etcd would wait ten seconds or reach the wrong process.

With an identity, the links are mutual TLS from site to site, and etcd itself listens only on a Unix socket.
"""

import asyncio
import os
import shutil
import socket
import tempfile
from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import cast

import psutil

from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.labels import INWARD, socket_name
from overfly.runtime.etcd.rules import Card
from overfly.runtime.security.identity import Identity, Streams

CHECK_EVERY_S = 0.02
FOLDER_PREFIX = "overfly-links-"
_DOOR = "etcd peer"
_CHUNK_BYTES = 1 << 18


def make_socket_folder() -> Path:
    """Off the site's disk, which gets copied. Also clears away the folders of sites that were killed."""
    for old in Path(tempfile.gettempdir()).glob(f"{FOLDER_PREFIX}*"):
        owner = old.name.removeprefix(FOLDER_PREFIX).partition("-")[0]
        if owner.isdigit() and not psutil.pid_exists(int(owner)):
            shutil.rmtree(old, ignore_errors=True)
    return Path(tempfile.mkdtemp(prefix=f"{FOLDER_PREFIX}{os.getpid()}-"))


async def keep_links(
    folder: Path,
    others: Sequence[MemberAddress],
    cards: Mapping[str, Card],
    cut: Callable[[str], bool],
    identity: Identity | None,
) -> None:
    """Runs for ever, following `cards` and `cut` as they change."""
    links: dict[str, _Link] = {}
    try:
        while True:
            wanted = {cards[o.name].label: o for o in others if o.name in cards and not cut(o.name)}
            for label in links.keys() - wanted.keys():
                links.pop(label).close()
            for label in wanted.keys() - links.keys():
                link = _Link(folder / socket_name(label), wanted[label], identity)
                await link.open()
                links[label] = link
            await asyncio.sleep(CHECK_EVERY_S)
    finally:
        for link in links.values():
            link.close()


async def guard_peers(
    folder: Path, me: MemberAddress, others: Sequence[MemberAddress], identity: Identity
) -> None:
    """Runs for ever, and lets the other control sites through to the local etcd."""

    async def let_through(_: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            await _splice((reader, writer), await asyncio.open_unix_connection(folder / socket_name(INWARD)))

    listener = socket.create_server((me.host, me.peer_port))
    await identity.answer(_DOOR, listener, {other.name for other in others}, let_through)


async def _splice(one: Streams, other: Streams) -> None:
    """Until either ends. Each is read only as fast as the other can be written."""

    async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while (data := await reader.read(_CHUNK_BYTES)) and not writer.is_closing():
                writer.write(data)
                await writer.drain()
        writer.close()

    try:
        await asyncio.gather(copy(one[0], other[1]), copy(other[0], one[1]))
    finally:
        one[1].transport.abort()
        other[1].transport.abort()


class _Link:
    """All connections from the local etcd to one seat."""

    def __init__(self, path: Path, to: MemberAddress, identity: Identity | None) -> None:
        self.ends: set[asyncio.Transport] = set()
        self.closed = False
        self._path, self._to, self._identity = path, to, identity
        self._dials: set[asyncio.Task[None]] = set()

    async def open(self) -> None:
        if self._identity is None:
            self._server = await asyncio.get_running_loop().create_unix_server(lambda: _End(self), self._path)
        else:
            self._server = await asyncio.start_unix_server(partial(self._tunnel, self._identity), self._path)

    def _tunnel(self, identity: Identity, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def carry() -> None:
            with suppress(OSError):
                far = await identity.call(_DOOR, self._to.name, (self._to.host, self._to.peer_port))
                await _splice((reader, writer), far)

        if self.closed:
            writer.transport.abort()
        else:
            self._start(carry()).add_done_callback(lambda _: writer.transport.abort())

    def dial(self, near: "_End") -> None:
        self._start(self._dial(near))

    def _start(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._dials.add(task)
        task.add_done_callback(self._dials.discard)
        return task

    async def _dial(self, near: "_End") -> None:
        try:
            loop = asyncio.get_running_loop()
            await loop.create_connection(lambda: _End(self, near), self._to.host, self._to.peer_port)
        except OSError:
            near.transport.abort()

    def close(self) -> None:
        self.closed = True
        self._server.close()
        self._path.unlink(missing_ok=True)
        for task in self._dials:
            task.cancel()
        for end in list(self.ends):
            end.abort()


class _End(asyncio.Protocol):
    """One half of a relayed connection. It reads only as fast as the other half can write."""

    transport: asyncio.Transport

    def __init__(self, link: _Link, other: "_End | None" = None) -> None:
        self._link, self._other = link, other
        self._early = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._link.ends.add(self.transport)
        if self._link.closed or (self._other is not None and self._other.transport.is_closing()):
            self.transport.abort()
        elif self._other is None:
            self._link.dial(self)
        else:
            self._other._pair(self)

    def data_received(self, data: bytes) -> None:
        if self._other is None:
            self._early += data
            self.transport.pause_reading()
        elif not self._other.transport.is_closing():
            self._other.transport.write(data)

    def pause_writing(self) -> None:
        if self._other is not None:
            self._other.transport.pause_reading()

    def resume_writing(self) -> None:
        if self._other is not None:
            self._other.transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._link.ends.discard(self.transport)
        if self._other is not None:
            self._other.transport.close()

    def _pair(self, far: "_End") -> None:
        self._other = far
        if self._early:
            self.transport.resume_reading()
            far.transport.write(bytes(self._early))
