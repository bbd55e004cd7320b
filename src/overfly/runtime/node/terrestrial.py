"""The terrestrial network: messages between stations over TCP, with connections each way, opened on demand.

- Sending never blocks. A message is lost if its peer is down, is cut off, or has too large a backlog.
- Long messages have a connection of their own. On a slow network, heartbeats would otherwise wait behind job data, and
  its sender would be taken for lost.
- A connection uses mutual TLS, and the sender is the node that the certificate names.
- A plain station may have been taken over. So its messages have a largest size, only one long one is gathered at a
  time, and it has only a few connections. The newest always wins, since an older one may be dead.
- Both ends drop a connection as soon as they find that a fault has cut them apart.
- A connection may instead become a two-way stream, which is how a site is offered planner workers, reaches its shards,
  and asks a station how far the job records had got. So do shards reach the stations. A host that only plans may call
  to make its offer, and any host to fetch the contact plan.
"""

import asyncio
import socket
import time
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from functools import partial

from overfly.aio.duties import start_duty
from overfly.aio.frames import LENGTH_BYTES, frame, read_frame
from overfly.aio.large_blocks import note_block
from overfly.aio.rpc import Streams
from overfly.model import codec
from overfly.model.timeouts import CALL_WALL_S, FROZEN_WALL_S, POLL_WALL_S, SILENT_WALL_S
from overfly.runtime.etcd.witnesses import Witness
from overfly.runtime.radio.context import tell
from overfly.security.identity import Address, Handler, Identity
from overfly.security.trust import is_planning_host

BACKLOG_BYTES = 64 * 1024 * 1024
"""Messages to a peer are dropped while more than this is waiting for it."""

LONG_BYTES = 64 * 1024
"""A message is long if it has more than this."""

MAX_CONNECTIONS = 8
"""How many connections a plain station may have to this one. It needs two."""
TURN_WALL_S = 0.003
"""How long the messages on one of them may keep the loop in one turn. The rest wait in the socket."""

_SERVICE = "terrestrial"
OFFER, SUMMONS, FROM_SHARD, TO_STATION = (
    codec.encode([purpose]) for purpose in ("planners", "summons", "shard", "station")
)
"""The purposes of a control site's streams. A release that lacks one skips it, as a message of an unknown kind."""
CONTACTS = b"contacts"
_WITNESS = b"witness"
_PURPOSE_BYTES = 16


class _Peer:
    """The connection to one peer, or the messages that are waiting for one."""

    def __init__(self) -> None:
        self.writer: asyncio.StreamWriter | None = None
        self.waiting: deque[bytes] = deque()
        self.waiting_bytes = 0
        self.task: asyncio.Task[None] | None = None

    def clear(self) -> None:
        self.waiting, self.waiting_bytes = deque(), 0


def _write(writer: asyncio.StreamWriter, message: bytes) -> None:
    """Write a message a little at a time, since TLS copies each write and keeps buffers as large as the largest."""
    length = len(message).to_bytes(LENGTH_BYTES)
    note_block(len(message))
    for start in range(0, max(len(message), 1), LONG_BYTES):
        if not writer.is_closing():
            writer.write((b"" if start else length) + message[start : start + LONG_BYTES])


def drop_if_unacknowledged(writer: asyncio.StreamWriter, wall_s: float) -> None:
    """Have a connection dropped if sent data goes unacknowledged for so long (the TCP user timeout, RFC 5482).

    Without it, TCP's exponential backoff would keep a connection silent long after a partition has healed.
    """
    if not writer.is_closing():
        writer.get_extra_info("socket").setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * wall_s)
        )


async def _call(identity: Identity, addresses: Mapping[str, Address], station: str) -> Streams:
    async with asyncio.timeout(CALL_WALL_S):
        return await identity.call(_SERVICE, station, addresses[station])


async def open_stream(
    identity: Identity, addresses: Mapping[str, Address], purpose: bytes, station: str
) -> Streams:
    """Open a two-way stream to a station. Raises OSError if the station cannot be reached."""
    reader, writer = await _call(identity, addresses, station)
    if not writer.is_closing():
        writer.write(frame(purpose))
    return reader, writer


async def insisting(call: Callable[[], Awaitable[Streams]]) -> Streams:
    """Call again for a while if a site is too busy to answer, as a new leader is when all stations call it at once."""
    async with asyncio.timeout(FROZEN_WALL_S):
        while True:
            with suppress(TimeoutError, ConnectionResetError):
                return await call()
            await asyncio.sleep(POLL_WALL_S)


class Terrestrial:
    def __init__(
        self,
        name: str,
        addresses: Mapping[str, Address],
        cut: Callable[[str, str], bool],
        identity: Identity,
        sites: Collection[str] = (),
        limit_bytes: int = BACKLOG_BYTES,
    ) -> None:
        """`limit_bytes` is the largest message from a station that is not among the control `sites`."""
        self._identity, self._sites, self._limit_bytes = identity, sites, limit_bytes
        self._callers: dict[str, list[asyncio.StreamReader]] = defaultdict(list)
        """The connections from each station, oldest first."""
        self._gathering: dict[str, asyncio.StreamReader] = {}
        """The connection on which each plain station is sending a long message."""
        self._name = name
        self._addresses = addresses
        self._cut = cut
        self._peers: dict[str, tuple[_Peer, _Peer]] = defaultdict(lambda: (_Peer(), _Peer()))
        """Each station's connection for short messages, and that for long ones."""
        self.long_bytes = Counter[str]()
        """How many bytes of long messages have come from each station, whether or not their message is whole."""
        self.on_stream: dict[bytes, Handler] = {}
        """Who takes the streams of each purpose."""
        self.has_retired: Callable[[str], bool] = lambda _: False
        self.on_contacts: Handler | None = None
        self.witness: Witness | None = None

    def start(self, hear: Callable[[str, bytes], None]) -> None:
        """Start listening for other stations. `hear` gets each sender and message, but never before this returns."""
        self._hear = hear
        listener = socket.create_server(self._addresses[self._name])
        self._server = start_duty(self._identity.answer(_SERVICE, listener, self, self._listen))

    def __contains__(self, caller: object) -> bool:
        """Return whether `caller` may connect."""
        return not self.has_retired(str(caller)) and (
            caller in self._addresses
            or self.on_contacts is not None
            or (OFFER in self.on_stream and is_planning_host(str(caller)))
        )

    def tell(self, station: str, message: bytes) -> None:
        peer = self._peers[station][len(message) > LONG_BYTES]
        if station == self._name:
            asyncio.get_running_loop().call_soon(self._hear, station, message)
        elif self._cut(self._name, station):
            for peer in self._peers[station]:
                peer.clear()
                if peer.writer is not None:
                    peer.writer.transport.abort()
        elif peer.writer is not None and not peer.writer.is_closing():
            if peer.writer.transport.get_write_buffer_size() <= BACKLOG_BYTES:
                _write(peer.writer, message)
        elif peer.waiting_bytes <= BACKLOG_BYTES:
            peer.waiting.append(message)
            peer.waiting_bytes += len(message)
            if peer.task is None:
                peer.task = start_duty(self._keep(peer, station))

    async def call_witness(self, station: str) -> Streams:
        """Open a stream to a station's `witness`. Raises OSError if the station cannot be reached."""
        return await self.open(_WITNESS, station)

    async def open(self, purpose: bytes, station: str) -> Streams:
        """Open a stream to a station's `on_stream`. Raises OSError if the station cannot be reached."""
        if self._cut(self._name, station):
            raise ConnectionRefusedError
        return await open_stream(self._identity, self._addresses, purpose, station)

    async def _keep(self, peer: _Peer, station: str) -> None:
        """Connect to a station, and connect again for as long as messages are waiting for it."""
        while peer.waiting:
            try:
                reader, peer.writer = await _call(self._identity, self._addresses, station)
            except OSError:
                peer.clear()
                await asyncio.sleep(POLL_WALL_S)
                continue
            drop_if_unacknowledged(peer.writer, 3 * SILENT_WALL_S)
            if not peer.writer.is_closing():
                while peer.waiting:
                    _write(peer.writer, peer.waiting.popleft())
            peer.clear()
            await read_frame(reader, 0)  # The peer never sends, so this waits for the connection to end.
            peer.writer.transport.abort()
            peer.writer = None
        peer.task = None

    async def _next_message(self, sender: str, reader: asyncio.StreamReader) -> bytes | None:
        """Return the next message, or None if the stream has ended or broken. Count a long one's bytes as they come."""
        chunks: list[bytes] = []
        try:
            left = int.from_bytes(await reader.readexactly(LENGTH_BYTES))
            if left <= LONG_BYTES:
                return await reader.readexactly(left)
            if not self._may_gather(sender, reader, left):
                return None
            note_block(left)
            while left and (chunk := await reader.read(left)):
                chunks.append(chunk)
                left -= len(chunk)
                self.long_bytes[sender] += len(chunk)
        except (asyncio.IncompleteReadError, OSError):
            chunks.clear()  # The reader keeps its error, and so this frame, until a full collection.
            return None
        finally:
            if self._gathering.get(sender) is reader:
                del self._gathering[sender]
        return None if left else b"".join(chunks)

    def _may_gather(self, sender: str, reader: asyncio.StreamReader, size_bytes: int) -> bool:
        """Return whether a long message may come. If so, give up any other that its sender has begun."""
        if sender in self._sites:
            return True
        if size_bytes > self._limit_bytes:
            self._identity.reject(_SERVICE, sender, f"a message may have {self._limit_bytes} bytes at most")
            return False
        if sender in self._gathering:
            self._gathering[sender].set_exception(ConnectionAbortedError())
        self._gathering[sender] = reader
        return True

    async def _listen(self, sender: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if sender not in self._addresses:
            purpose = None
            with suppress(TimeoutError):
                async with asyncio.timeout(CALL_WALL_S):
                    purpose = await read_frame(reader, _PURPOSE_BYTES)
            if purpose == CONTACTS and self.on_contacts:
                return await self.on_contacts(sender, reader, writer)
            if not is_planning_host(sender):
                return self._identity.reject(_SERVICE, sender, f"{sender} has no business here")
            if purpose != OFFER:
                return self._identity.reject(
                    _SERVICE, sender, "a host that only plans may only offer planners"
                )
            return await self._take_stream(OFFER, sender, (reader, writer))
        callers = self._callers[sender]
        callers.append(reader)
        if len(callers) > MAX_CONNECTIONS and sender not in self._sites:
            callers.pop(0).set_exception(ConnectionAbortedError())
        try:
            await self._take_messages(sender, reader, writer)
        finally:
            if reader in callers:
                callers.remove(reader)

    async def _take_stream(self, purpose: bytes, sender: str, streams: Streams) -> None:
        if sender not in self._sites and not is_planning_host(sender):
            self._identity.reject(_SERVICE, sender, "a plain station has no planners or shards")
        elif purpose in self.on_stream:
            await self.on_stream[purpose](sender, *streams)

    async def _take_messages(
        self, sender: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        busy_wall_s = 0.0
        while (message := await self._next_message(sender, reader)) is not None and not self._cut(
            sender, self._name
        ):
            if message == _WITNESS:
                if self.witness is not None:
                    await self.witness.answer(
                        sender, (reader, writer), partial(self._cut, sender, self._name)
                    )
                return
            if message == CONTACTS:
                return await self.on_contacts(sender, reader, writer) if self.on_contacts else None
            if len(message) <= _PURPOSE_BYTES and message in self.on_stream:
                return await self._take_stream(message, sender, (reader, writer))
            # An exception in the core must crash the node, and not just this task.
            if sender in self._sites:
                asyncio.get_running_loop().call_soon(self._hear, sender, message)
            else:
                busy_wall_s -= time.monotonic()
                tell(self._hear, sender, message)
                busy_wall_s += time.monotonic()
            del message  # A long one would otherwise stay in memory until the next has come.
            if busy_wall_s > TURN_WALL_S:
                busy_wall_s = 0.0
                await asyncio.sleep(0)
