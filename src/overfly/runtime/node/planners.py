"""A control site's planner workers: processes that each hold a replica of the ledger.

- Changes and requests go down one stream per worker, so a plan sees every change made before it started.
- A worker is given one request at a time. The rest wait here: repairs, then urgent jobs, then the others.
- Workers are forked, warm, by a keeper that the site forks before it has threads. One that dies or hangs is
  replaced, and the new one is told all that is booked. An idle worker only sleeps on its socket.
- A new job on which the planner raises is refused. Told to ask again, its client would do so for ever.
"""

import asyncio
import contextlib
import heapq
import itertools
import os
import signal
import socket
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

import msgspec
from msgspec import Struct

from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.plan import Plan, PlanRequest, Refusal
from overfly.planning.planner import Planner
from overfly.runtime.forks import fork
from overfly.runtime.frames import frame, read_frame, wait_for_frame

HUNG_WALL_S = 60.0

_BATCH = 16
"""Changes wait for the next request, or until there are this many: waking a worker costs the site time."""
_RESET, _BOOK, _UNBOOK, _PLAN = b"R", b"B", b"U", b"P"
_encode = msgspec.msgpack.Encoder(enc_hook=lambda number: number.item()).encode


class _Result(Struct, array_like=True):
    plan: Plan | None
    refusal: Refusal | None
    ms: float


_Errand = tuple[PlanRequest, Future[Plan | Refusal]]


def fork_keeper(planner: Planner) -> socket.socket:
    """Each socket sent to the keeper gets a worker."""
    ours, theirs = socket.socketpair()

    def keep() -> None:
        ours.close()
        while descriptors := socket.recv_fds(theirs, 1, 1)[1]:
            with socket.socket(fileno=descriptors[0]) as line:
                fork("overfly planner", partial(_work, planner, line))
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass

    fork("overfly keeper", keep)
    theirs.close()
    return ours


def _work(planner: Planner, line: socket.socket) -> None:
    line.sendall(frame(str(os.getpid()).encode()))
    stream = line.makefile("rb")
    while message := wait_for_frame(stream):
        kind, body = message[:1], message[1:]
        if kind == _RESET:
            planner.ledger.clear()
        elif kind == _BOOK:
            planner.ledger.book(body)
        elif kind == _UNBOOK:
            planner.ledger.unbook(body)
        else:
            began = time.perf_counter()
            try:
                outcome = planner.plan(msgspec.msgpack.decode(body, type=PlanRequest))
            except Exception:
                line.sendall(frame(b""))
                raise
            ms = (time.perf_counter() - began) * 1000
            result = _Result(outcome, None, ms) if isinstance(outcome, Plan) else _Result(None, outcome, ms)
            line.sendall(frame(_encode(result)))


class _Worker:
    def __init__(self, pid: int, writer: asyncio.StreamWriter) -> None:
        self.pid = pid
        self._writer = writer
        self._unsent: list[bytes] = []
        self.errand: _Errand | None = None
        self.patience: asyncio.TimerHandle | None = None

    def send(self, kind: bytes, body: bytes) -> None:
        self._unsent.append(frame(kind + body))
        if kind == _PLAN or len(self._unsent) >= _BATCH:
            if not self._writer.is_closing():
                self._writer.write(b"".join(self._unsent))
            self._unsent.clear()

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)


class PlannerPool:
    def __init__(self, keeper: socket.socket, log: Callable[..., None], on_crash: Callable[[], None]) -> None:
        self.workers = 0
        self._keeper = keeper
        self._log = log
        self._on_crash = on_crash
        self._booked: Counter[bytes] = Counter()
        self._workers: list[_Worker] = []
        self._queue: list[tuple[int, int, _Errand]] = []
        self._order = itertools.count()

    async def run(self, workers: int) -> None:
        """Keep this many workers, for ever."""
        self.workers = workers
        await asyncio.gather(*(self._employ() for _ in range(workers)))

    @property
    def saturated(self) -> bool:
        return all(worker.errand is not None for worker in self._workers)

    def reset(self) -> None:
        self._booked.clear()
        self._tell_all(_RESET, b"")

    def book(self, bookings: bytes) -> None:
        self._booked[bookings] += 1
        self._tell_all(_BOOK, bookings)

    def unbook(self, bookings: bytes) -> None:
        self._booked[bookings] -= 1
        if not self._booked[bookings]:
            del self._booked[bookings]
        self._tell_all(_UNBOOK, bookings)

    def plan(self, request: PlanRequest) -> Future[Plan | Refusal]:
        rank = 0 if request.progress is not None else 1 if request.job.priority == "urgent" else 2
        outcome: Future[Plan | Refusal] = Future()
        heapq.heappush(self._queue, (rank, next(self._order), (request, outcome)))
        self._dispatch()
        return outcome

    def _tell_all(self, kind: bytes, body: bytes) -> None:
        for worker in self._workers:
            worker.send(kind, body)

    def _dispatch(self) -> None:
        # Always from the first worker on: the fewer that work, the warmer their caches.
        for worker in self._workers:
            if self._queue and worker.errand is None:
                worker.errand = heapq.heappop(self._queue)[2]
                worker.patience = asyncio.get_running_loop().call_later(HUNG_WALL_S, worker.kill)
                worker.send(_PLAN, _encode(worker.errand[0]))

    async def _employ(self) -> None:
        while True:
            ours, theirs = socket.socketpair()
            with theirs:
                socket.send_fds(self._keeper, [b"w"], [theirs.fileno()])
            reader, writer = await asyncio.open_unix_connection(sock=ours)
            if pid := await read_frame(reader):
                await self._direct(_Worker(int(pid), writer), reader)
            writer.close()

    async def _direct(self, worker: _Worker, reader: asyncio.StreamReader) -> None:
        """Until the worker dies. If the planner has raised, its last message is an empty one."""
        for bookings in self._booked.elements():
            worker.send(_BOOK, bookings)
        self._workers.append(worker)
        self._dispatch()
        while message := await read_frame(reader):
            result = msgspec.msgpack.decode(message, type=_Result)
            request, outcome = self._relieve(worker)
            self._log("planned", job=request.job.key, ms=result.ms, repair=request.progress is not None)
            answer = result.plan or result.refusal
            assert answer is not None
            # The answer first: what it books then reaches the replicas before the next request does.
            outcome.resolve(answer)
            self._dispatch()
        self._workers.remove(worker)
        self._on_crash()
        self._log("planner_died", job=worker.errand[0].job.key if worker.errand else None)
        if worker.errand is not None:
            request, outcome = self._relieve(worker)
            if message is not None and request.progress is None:
                outcome.resolve(Refusal("the planner failed on this job; the control site's log says why"))
            else:
                outcome.fail(Unavailable("the planner worker died"))

    def _relieve(self, worker: _Worker) -> _Errand:
        errand, worker.errand = worker.errand, None
        assert errand is not None and worker.patience is not None
        worker.patience.cancel()
        return errand
