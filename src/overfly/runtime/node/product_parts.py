"""Reads the parts of products for a site's API process: from that site's disk, or from another site's API process.

Only what the site itself would give a client is read: a part of a copy that has matched the product's checksum, and
that still matches its own. Nothing is written or logged here. A part that fails is left to the site.
"""

import asyncio
import math
import threading
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from overfly.aio.duties import start_duty
from overfly.aio.frame_reader import FrameReader
from overfly.aio.frames import LENGTH_BYTES, read_frame
from overfly.aio.large_blocks import note_block
from overfly.aio.rpc import Streams
from overfly.aio.waiting import in_time
from overfly.ground.products import parts
from overfly.ground.products.parts import Fault, Whereabouts
from overfly.model import codec
from overfly.model.jobs.job import Delivery
from overfly.model.timeouts import CALL_WALL_S, PATIENCE_WALL_S, STUCK_WALL_S
from overfly.runtime.node.disk import DiskReader

READERS = 3
"""How many threads read the disk."""
STREAMS = 4
"""How many parts may be on their way from one site, each on a stream of its own."""
_SLICE_BYTES = 1 << 18
"""A part is written so much at a time, since TLS keeps buffers as large as the largest write."""
_REQUEST_BYTES = 1 << 20
_GOOD, _BAD = b"+", b"-"


class _AskPart(codec.Message, frozen=True):
    """The answer is an empty frame if the site lacks the part. Otherwise it is `_BAD`, or `_GOOD` and the bytes."""

    key: str
    delivery: Delivery
    index: int


class _Holder:
    def __init__(self) -> None:
        self.turns = asyncio.Semaphore(STREAMS)
        self.idle: list[FrameReader] = []
        self.stalled_s = -math.inf


class ProductParts:
    def __init__(
        self, folder: Path, open_stream: Callable[[str], Awaitable[Streams]], is_cut: Callable[[str], bool]
    ) -> None:
        """`open_stream` leads to the `serve` of another site, or raises `OSError`."""
        self._folder, self._open_stream, self._is_cut = folder, open_stream, is_cut
        self._threads, self._own = ThreadPoolExecutor(READERS), threading.local()
        self._holders: dict[str, _Holder] = defaultdict(_Holder)
        self._fetches: dict[tuple[str, str, int], asyncio.Future[memoryview | None]] = {}
        """Clients that want a part at the same time share one fetch of it."""

    async def read(self, where: Whereabouts, index: int) -> bytes | memoryview | None:
        asked = _AskPart(where.key, where.delivery, index)
        if not where.holders:
            found = await self._read_here(asked)
            return None if isinstance(found, Fault) else found
        if (name := (where.key, where.delivery.sha256, index)) not in self._fetches:
            self._fetches[name] = fetched = asyncio.get_running_loop().create_future()
            fetched.add_done_callback(lambda _: self._fetches.pop(name))
            start_duty(self._fetch(asked, where.holders, fetched))
        return await asyncio.shield(self._fetches[name])

    async def serve(self, site: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Answer another site's requests for parts, until it has had none for a while."""
        while request := await in_time(read_frame(reader, _REQUEST_BYTES), PATIENCE_WALL_S):
            found = await self._read_here(codec.decode(request, _AskPart))
            mark = b"" if found is Fault.ABSENT else _BAD if isinstance(found, Fault) else _GOOD
            data = memoryview(b"" if isinstance(found, Fault) else found)
            for start in range(0, len(data) or 1, _SLICE_BYTES):
                if writer.is_closing() or self._is_cut(site):
                    return
                if not start:
                    writer.write((len(mark) + len(data)).to_bytes(LENGTH_BYTES) + mark)
                writer.write(data[start : start + _SLICE_BYTES])
                await in_time(writer.drain(), PATIENCE_WALL_S)
                await asyncio.sleep(0)
            del data, found

    async def _read_here(self, asked: _AskPart) -> bytes | Fault:
        found = await asyncio.get_running_loop().run_in_executor(self._threads, self._read_on_thread, asked)
        note_block(len(found) if isinstance(found, bytes) else 0)
        return found

    def _read_on_thread(self, asked: _AskPart) -> bytes | Fault:
        if not hasattr(self._own, "disk"):
            self._own.disk = DiskReader(self._folder)
        place = self._own.disk, asked.key, asked.delivery, asked.index
        found = parts.read_part(*place) if parts.is_checked(*place) else Fault.ABSENT
        # A repair may have put an unchecked part in its place meanwhile.
        return found if parts.is_checked(*place) else Fault.ABSENT

    async def _fetch(
        self, asked: _AskPart, sites: tuple[str, ...], fetched: asyncio.Future[memoryview | None]
    ) -> None:
        """A bad part is left to the sites at once. Its holder then reads it, and so learns that it needs mending."""
        for site in sites:
            async with (holder := self._holders[site]).turns:
                answer = await self._ask(site, holder, asked)
            if answer:
                note_block(len(answer))
                return fetched.set_result(answer[1:] if answer[:1] == _GOOD else None)
        fetched.set_result(None)

    async def _ask(self, site: str, holder: _Holder, asked: _AskPart) -> memoryview | None:
        """A site that has just stood still is passed over, so that not every part waits for it."""
        if self._is_cut(site) or time.monotonic() < holder.stalled_s + STUCK_WALL_S:
            return None
        holder.idle = [stream for stream in holder.idle if stream.is_open]
        with suppress(OSError):
            if holder.idle:
                stream = holder.idle.pop()
            else:
                stream = FrameReader(await in_time(self._open_stream(site), CALL_WALL_S))
            data = await stream.ask(codec.encode(asked), CALL_WALL_S)
            holder.idle.append(stream)
            return None if self._is_cut(site) else data
        holder.stalled_s = time.monotonic()
        return None
