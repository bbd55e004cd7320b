"""Cuts STAPI areas into tiles, and outlines tiles, in a worker process with hard limits on time and memory.

How long GEOS takes, and how much memory, can grow with the square of an area's positions, and a thread cannot be
stopped. So a site starts one worker when it is first needed, and gives it one area at a time. The kernel ends a
worker that passes a limit; the client is then told to simplify its area, and the next request gets a new worker.
"""

import asyncio
import os
import resource
import signal
import socket
import subprocess
import sys
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import psutil

from overfly.aio.rpc import BlockingChannel, Channel, Message
from overfly.imaging.footprints import footprint
from overfly.model.errors import InputError, Unavailable
from overfly.orders.areas import Tile, tiles_of
from overfly.processes.spawn import spawn


class Limits(NamedTuple):
    """The processor time and memory that one area may take."""

    cpu_s: float
    memory_mb: float


LIMITS = Limits(cpu_s=2.0, memory_mb=256)
_WORKER_TIMEOUT_WALL_S = 60.0
"""The wall-time limit on a request to the worker, including its start, in case it gets no processor time."""
_ANSWER_BYTES = 1 << 22
_OVER_LIMIT = (-signal.SIGPROF, -signal.SIGABRT, -signal.SIGSEGV, 3)
"""The exit codes of a worker that ran out of time or memory."""
_TOO_INTRICATE = "geometry: is too intricate to work out; simplify it, or give the polygon that encloses it"


class _Cut(Message, frozen=True):
    geojson: bytes
    """The area as JSON, whose numbers may be too large for MessagePack."""


class _Outline(Message, frozen=True):
    tiles: Sequence[Tile]


class _Answer(Message, frozen=True):
    result: Any
    error: str | None = None


class GeometryWorker:
    """Sends geometry requests to the worker process, one at a time, and starts that process when it is needed.

    A bad area raises `InputError`, and any other failure raises `Unavailable`.
    """

    def __init__(self, limits: Limits = LIMITS) -> None:
        self._limits = limits
        self._turn = asyncio.Lock()
        self._worker: tuple[subprocess.Popen[bytes], Channel[_Answer]] | None = None

    async def tiles_of(self, geojson: object) -> list[Tile]:
        return msgspec.convert(await self._ask(_Cut(msgspec.json.encode(geojson))), list[Tile])

    async def footprint(self, tiles: Sequence[Tile]) -> dict[str, object]:
        return dict(await self._ask(_Outline(tiles)))

    async def _ask(self, request: _Cut | _Outline) -> Any:
        async with self._turn:
            if self._worker is None or self._worker[0].poll() is not None:
                self._worker = await self._start()
            # The worker is reused only once it has answered, so no request can get the answer to an earlier one.
            (process, channel), self._worker = self._worker, None
            try:
                channel.send(request)
                answer = await asyncio.wait_for(channel.receive(), _WORKER_TIMEOUT_WALL_S)
                if answer is not None:
                    self._worker = process, channel
            except TimeoutError:
                answer = None
            finally:
                if self._worker is None:
                    channel.close()
                    process.kill()
        if answer is None:
            if await asyncio.to_thread(process.wait) in _OVER_LIMIT:
                raise InputError(_TOO_INTRICATE)
            raise Unavailable("the geometry worker did not answer; ask again")
        if answer.error is not None:
            raise InputError(answer.error)
        return answer.result

    async def _start(self) -> tuple["subprocess.Popen[bytes]", Channel[_Answer]]:
        ours, theirs = socket.socketpair()
        with theirs:
            process = spawn(_work, *map(str, self._limits), stdin=theirs.fileno())
        return process, await Channel.open(ours, _Answer, _ANSWER_BYTES)


def _work(cpu_s: str, memory_mb: str) -> None:
    """Answer requests, in the worker process, until the site closes the socket."""
    limits = Limits(float(cpu_s), float(memory_mb))
    os.setpriority(os.PRIO_PROCESS, 0, max(5, os.getpriority(os.PRIO_PROCESS, 0)))  # Behind ground control.
    max_bytes = psutil.Process().memory_info().vms + int(limits.memory_mb * 1e6)
    resource.setrlimit(resource.RLIMIT_AS, (max_bytes, max_bytes))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    site = BlockingChannel[_Cut | _Outline](socket.socket(fileno=sys.stdin.fileno()), _Cut | _Outline)
    while request := site.receive():
        signal.setitimer(signal.ITIMER_PROF, limits.cpu_s)  # SIGPROF ends the process, even within GEOS.
        try:
            if isinstance(request, _Cut):
                site.send(_Answer(tiles_of(msgspec.json.decode(request.geojson))))
            else:
                site.send(_Answer(footprint(request.tiles)))
        except InputError as error:
            site.send(_Answer(None, str(error)))
        except Exception as error:
            if isinstance(error, MemoryError) or "bad_alloc" in str(error):
                os._exit(3)
            raise
