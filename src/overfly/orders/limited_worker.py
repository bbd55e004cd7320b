"""A worker process with limited time and memory, for work whose cost a client decides.

How long GEOS takes, and how much memory, can grow with the square of an area's positions, and a thread cannot be
stopped. So a site starts one worker when it is first needed, and gives it one area at a time. The kernel ends a
worker that passes a limit; the client is then told to simplify its area, and the next request gets a new worker.

Each token's holder has one request in the worker's queue at most, and rests after one that was costly. The rest is what
lets another's page of orders through, whose outlines are asked for one after the other.
"""

import asyncio
import math
import os
import resource
import signal
import socket
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import psutil

from overfly.aio.rpc import BlockingChannel, Channel, Message
from overfly.aio.waiting import in_time
from overfly.model.errors import InputError, Unavailable
from overfly.model.timeouts import CALL_WALL_S, HUNG_WALL_S
from overfly.processes.spawn import spawn


class Limits(NamedTuple):
    """The processor time and memory that one area may take."""

    cpu_s: float
    memory_mb: float


REST_PER_CPU_S = 3.0
"""The wall time for which a holder rests for each second of the worker's processor time."""
_UNRESTED_WALL_S = CALL_WALL_S
"""So much rest may be put off, so that ordinary use never waits."""
_ANSWER_BYTES = 1 << 22
_OVER_LIMIT = (-signal.SIGPROF, -signal.SIGABRT, -signal.SIGSEGV, 3)
"""The exit codes of a worker that ran out of time or memory."""
_TOO_INTRICATE = "geometry: is too intricate to work out; simplify it, or give the polygon that encloses it"


class _Answer(Message, frozen=True):
    result: Any
    error: str | None = None
    cpu_s: float = 0.0


@dataclass
class _Holder:
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    rested_wall_s: float = -math.inf

    def charge(self, cpu_s: float) -> None:
        self.rested_wall_s = max(self.rested_wall_s, time.monotonic()) + REST_PER_CPU_S * cpu_s


class LimitedWorker:
    """Sends requests to a worker process that runs `main`, one at a time, and starts that process when it is needed.

    `by` names the holder of the token. A bad area raises `InputError`, and any other failure raises `Unavailable`.
    """

    def __init__(self, main: Callable[[str, str], None], limits: Limits) -> None:
        self._main, self._limits = main, limits
        self._turn = asyncio.Lock()
        self._holders = defaultdict[str, _Holder](_Holder)
        self._worker: tuple[subprocess.Popen[bytes], Channel[_Answer]] | None = None

    def close(self) -> None:
        """End the worker process, if one is idle."""
        if self._worker is not None:
            self._worker[0].kill()
            self._worker[0].wait()

    async def _ask(self, request: Message, by: str, if_over_limit: str = _TOO_INTRICATE) -> Any:
        holder = self._holders[by]
        async with holder.turn:
            await asyncio.sleep(max(holder.rested_wall_s - _UNRESTED_WALL_S - time.monotonic(), 0))
            return await self._ask_worker(request, holder, if_over_limit)

    async def _ask_worker(self, request: Message, holder: _Holder, if_over_limit: str) -> Any:
        async with self._turn:
            began_wall_s = time.monotonic()
            if self._worker is None or self._worker[0].poll() is not None:
                self._worker = await self._start()
            # The worker is reused only once it has answered, so no request can get the answer to an earlier one.
            (process, channel), self._worker = self._worker, None
            try:
                channel.send(request)
                answer = await in_time(channel.receive(), HUNG_WALL_S)
                if answer is not None:
                    self._worker = process, channel
            except TimeoutError:
                answer = None
            finally:
                if self._worker is None:
                    channel.close()
                    process.kill()
        holder.charge(answer.cpu_s if answer else min(time.monotonic() - began_wall_s, self._limits.cpu_s))
        if answer is None:
            if await asyncio.to_thread(process.wait) in _OVER_LIMIT:
                raise InputError(if_over_limit)
            raise Unavailable("the geometry worker did not answer; ask again")
        if answer.error is not None:
            raise InputError(answer.error)
        return answer.result

    async def _start(self) -> tuple["subprocess.Popen[bytes]", Channel[_Answer]]:
        ours, theirs = socket.socketpair()
        with theirs:
            process = spawn(self._main, *map(str, self._limits), stdin=theirs.fileno())
        return process, await Channel.open(ours, _Answer, _ANSWER_BYTES)


def answer_requests(kinds: object, result_of: Callable[[Any], object], cpu_s: str, memory_mb: str) -> None:
    """Answer requests, in the worker process, until the site closes the socket."""
    limits = Limits(float(cpu_s), float(memory_mb))
    os.setpriority(os.PRIO_PROCESS, 0, max(5, os.getpriority(os.PRIO_PROCESS, 0)))  # Behind ground control.
    max_bytes = psutil.Process().memory_info().vms + int(limits.memory_mb * 1e6)
    resource.setrlimit(resource.RLIMIT_AS, (max_bytes, max_bytes))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    site = BlockingChannel[Message](socket.socket(fileno=sys.stdin.fileno()), kinds)
    while request := site.receive():
        signal.setitimer(signal.ITIMER_PROF, limits.cpu_s)  # SIGPROF ends the process, even within GEOS.
        began_s = time.process_time()
        try:
            result = result_of(request)
            site.send(_Answer(result, None, time.process_time() - began_s))
        except InputError as error:
            site.send(_Answer(None, str(error), time.process_time() - began_s))
        except Exception as error:
            if isinstance(error, MemoryError) or "bad_alloc" in str(error):
                os._exit(3)
            raise
