"""Does the geometry of STAPI's areas in a process of its own, under hard limits of time and memory.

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
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import msgspec
import psutil

from overfly.aio.frames import frame, read_frame, wait_for_frame
from overfly.model.errors import InputError, Unavailable
from overfly.products.areas import Tile, footprint, tiles_of
from overfly.security.identity import Streams


class Limits(NamedTuple):
    """The processor time and memory that one area may take."""

    cpu_s: float
    memory_mb: float


LIMITS = Limits(cpu_s=2.0, memory_mb=256)
_WORKER_TIMEOUT_WALL_S = 60.0
"""How long to wait for a worker that gets no processor time. This includes the worker's start."""
_ANSWER_BYTES = 1 << 22
_OVER_LIMIT = (-signal.SIGPROF, -signal.SIGABRT, -signal.SIGSEGV, 3)
"""The exit codes of a worker that ran out of time or memory."""
_TOO_INTRICATE = "geometry: is too intricate to work out; simplify it, or give the polygon that encloses it"
_TASKS: dict[str, Callable[[Any], object]] = {
    "tiles": tiles_of,
    "footprint": lambda tiles: footprint([Tile(*tile) for tile in tiles]),
}


class GeometryWorker:
    """The site's handle on the worker. A bad area raises `InputError`, and any other failure raises `Unavailable`."""

    def __init__(self, limits: Limits = LIMITS) -> None:
        self._limits = limits
        self._turn = asyncio.Lock()
        self._worker: tuple[subprocess.Popen[bytes], Streams] | None = None

    async def tiles_of(self, geojson: object) -> list[Tile]:
        return [Tile(*tile) for tile in await self._ask("tiles", geojson)]

    async def footprint(self, tiles: Sequence[Tile]) -> dict[str, object]:
        return dict(await self._ask("footprint", tiles))

    async def _ask(self, task: str, argument: object) -> Any:
        async with self._turn:
            if self._worker is None or self._worker[0].poll() is not None:
                self._worker = await self._start()
            # It is put back only with its answer, so no request can get the answer to another.
            (process, (reader, writer)), self._worker = self._worker, None
            try:
                if not writer.is_closing():
                    writer.write(frame(msgspec.json.encode((task, argument))))
                answer = await asyncio.wait_for(read_frame(reader, _ANSWER_BYTES), _WORKER_TIMEOUT_WALL_S)
                if answer is not None:
                    self._worker = process, (reader, writer)
            except TimeoutError:
                answer = None
            finally:
                if self._worker is None:
                    writer.transport.abort()
                    process.kill()
        if answer is None:
            if await asyncio.to_thread(process.wait) in _OVER_LIMIT:
                raise InputError(_TOO_INTRICATE)
            raise Unavailable("the geometry worker did not answer; ask again")
        result, complaint = msgspec.json.decode(answer)
        if complaint is not None:
            raise InputError(complaint)
        return result

    async def _start(self) -> tuple["subprocess.Popen[bytes]", Streams]:
        ours, theirs = socket.socketpair()
        with theirs:
            command = [sys.executable, "-P", "-m", __name__, *map(str, self._limits)]
            environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
            process = subprocess.Popen(command, stdin=theirs.fileno(), env=environment)
        return process, await asyncio.open_unix_connection(sock=ours)


def _work(limits: Limits) -> None:
    """Answer requests, in the worker process, until the site closes the socket."""
    os.setpriority(os.PRIO_PROCESS, 0, max(5, os.getpriority(os.PRIO_PROCESS, 0)))  # Behind ground control.
    max_bytes = psutil.Process().memory_info().vms + int(limits.memory_mb * 1e6)
    resource.setrlimit(resource.RLIMIT_AS, (max_bytes, max_bytes))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    sock = socket.socket(fileno=sys.stdin.fileno())
    stream = sock.makefile("rb")
    while request := wait_for_frame(stream):
        signal.setitimer(signal.ITIMER_PROF, limits.cpu_s)  # SIGPROF ends the process, even within GEOS.
        try:
            task, argument = msgspec.json.decode(request)
            answer: tuple[object, str | None] = _TASKS[task](argument), None
        except InputError as error:
            answer = None, str(error)
        except Exception as error:
            if isinstance(error, MemoryError) or "bad_alloc" in str(error):
                os._exit(3)
            raise
        sock.sendall(frame(msgspec.json.encode(answer)))


if __name__ == "__main__":
    _work(Limits(*map(float, sys.argv[1:])))
