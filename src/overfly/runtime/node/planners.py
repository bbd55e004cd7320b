"""A control site's planner workers: processes that each hold a replica of the ledger.

- Changes and requests go down one stream per worker, so a plan sees every change made before it started.
- A worker is given one request at a time. The rest wait here: repairs, then urgent jobs, then the others.
- Workers are forked, warm, by a fork_server that the site forks before it has threads. One that dies or hangs is
  replaced, and the new one is told all that is booked. An idle worker only sleeps on its socket.
- A new job on which the planner raises is refused. Told to ask again, its client would do so for ever.
- A worker may be another site's: see `lending.py`. The site's own are asked first.
"""

import asyncio
import contextlib
import heapq
import itertools
import os
import signal
import socket
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from overfly.aio.frames import frame, read_frame, wait_for_frame
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.plan import Plan, PlanRequest, Refusal, Reservations
from overfly.planning.planner import Planner
from overfly.processes.forks import fork
from overfly.security.identity import Streams

HUNG_WALL_S = 60.0

_BATCH = 16
"""Changes wait for the next request, or until there are this many: waking a worker costs the site time."""
_RESET, _APPLY, _PLAN = b"R", b"A", b"P"
_encode = msgspec.msgpack.Encoder(enc_hook=lambda number: number.item()).encode


class _Result(Struct, array_like=True):
    plan: Plan | None
    refusal: Refusal | None
    ms: float


class _Errand(NamedTuple):
    rank: int
    serial: int
    request: PlanRequest
    outcome: Future[Plan | Refusal]


def start_fork_server(planner: Planner) -> socket.socket:
    """Each socket sent to the fork_server gets a worker."""
    ours, theirs = socket.socketpair()

    def recruit() -> None:
        ours.close()
        while descriptors := socket.recv_fds(theirs, 1, 1)[1]:
            with socket.socket(fileno=descriptors[0]) as line:
                fork("overfly planner", partial(_work, planner, line))
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass

    fork("overfly forks", recruit)
    theirs.close()
    return ours


def _work(planner: Planner, line: socket.socket) -> None:
    # Linux tends to wake a worker on the site's own processor, which it would then take from the site.
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    line.sendall(frame(str(os.getpid()).encode()))
    stream = line.makefile("rb")
    while message := wait_for_frame(stream):
        kind, body = message[:1], message[1:]
        if kind == _RESET:
            planner.ledger.clear()
        elif kind == _APPLY:
            planner.ledger.apply(msgspec.msgpack.decode(body, type=list[Reservations]))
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


async def hire(fork_server: socket.socket) -> tuple[Streams, Callable[[], None]]:
    """The stream to a new worker, and what kills it."""
    while True:
        ours, theirs = socket.socketpair()
        with theirs:
            socket.send_fds(fork_server, [b"w"], [theirs.fileno()])
        reader, writer = await asyncio.open_unix_connection(sock=ours)
        if pid := await read_frame(reader):
            return (reader, writer), partial(_kill, int(pid))
        writer.close()


def _kill(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


class Worker:
    def __init__(self, streams: Streams, end: Callable[[], None], lender: str | None = None) -> None:
        self.reader, self._writer = streams
        self.end = end
        self.lender = lender
        self.errand: _Errand | None = None
        self.asked_wall_s = time.monotonic()
        self._unsent: list[bytes] = []

    def send(self, kind: bytes, body: bytes) -> None:
        self._unsent.append(frame(kind + body))
        if kind == _PLAN or len(self._unsent) >= _BATCH:
            if not self._writer.is_closing():
                self._writer.write(b"".join(self._unsent))
            self._unsent.clear()

    def ask(self, errand: _Errand) -> None:
        self.errand, self.asked_wall_s = errand, time.monotonic()
        self._patience = asyncio.get_running_loop().call_later(HUNG_WALL_S, self.end)
        self.send(_PLAN, _encode(errand.request))

    def relieve(self) -> _Errand:
        errand, self.errand = self.errand, None
        assert errand is not None
        self._patience.cancel()
        return errand

    def close(self) -> None:
        self._writer.transport.abort()


class PlannerPool:
    def __init__(
        self, fork_server: socket.socket, log: Callable[..., None], on_crash: Callable[[], None]
    ) -> None:
        self.workers = 0
        self._fork_server = fork_server
        self._log = log
        self._on_crash = on_crash
        self._held: dict[str, Reservations] = {}
        self._workers: list[Worker] = []
        self._queue: list[_Errand] = []
        self._order = itertools.count()
        self._latest: PlanRequest | None = None

    async def run(self, workers: int) -> None:
        """Keep this many workers, for ever."""
        self.workers += workers
        await asyncio.gather(*(self._employ() for _ in range(workers)))

    @property
    def saturated(self) -> bool:
        return all(worker.errand is not None for worker in self._workers)

    def reset(self) -> None:
        self._held.clear()
        self._tell_all(_RESET, b"")

    def apply(self, change: Sequence[Reservations]) -> None:
        for new in change:
            self._held[new.owner] = new
            if not new.packed:
                del self._held[new.owner]
        self._tell_all(_APPLY, _encode(change))

    def plan(self, request: PlanRequest) -> Future[Plan | Refusal]:
        rank = 0 if request.progress is not None else 1 if request.job.priority == "urgent" else 2
        self._latest = request
        outcome: Future[Plan | Refusal] = Future()
        heapq.heappush(self._queue, _Errand(rank, next(self._order), request, outcome))
        self._dispatch()
        return outcome

    async def take_on(self, worker: Worker) -> None:
        """Use a borrowed worker until its stream ends. What it was asked then goes to another.

        It counts only once it has planned the latest job for nothing: a cold worker's first plan would be stale.
        """
        self._enrol(worker)
        if self._latest is not None:
            worker.ask(_Errand(0, 0, replace(self._latest, progress=None), Future()))
            is_warm = await read_frame(worker.reader)
            worker.relieve()
            if not is_warm:
                return self._dismiss(worker)
        self.workers += 1
        await self._direct(worker)
        self.workers -= 1
        if worker.errand is not None:
            heapq.heappush(self._queue, worker.relieve())
            self._dispatch()

    def _tell_all(self, kind: bytes, body: bytes) -> None:
        for worker in self._workers:
            worker.send(kind, body)

    def _dispatch(self) -> None:
        # Always from the first worker on: the fewer that work, the warmer their caches.
        for worker in self._workers:
            if self._queue and worker.errand is None:
                worker.ask(heapq.heappop(self._queue))

    async def _employ(self) -> None:
        while True:
            worker = Worker(*await hire(self._fork_server))
            self._enrol(worker)
            has_raised = await self._direct(worker)
            self._on_crash()
            self._log("planner_died", job=worker.errand.request.job.key if worker.errand else None)
            if worker.errand is not None:
                _, _, request, outcome = worker.relieve()
                if has_raised and request.progress is None:
                    outcome.resolve(
                        Refusal("the planner failed on this job; the control site's log says why")
                    )
                else:
                    outcome.fail(Unavailable("the planner worker died"))

    def _enrol(self, worker: Worker) -> None:
        for reservations in self._held.values():
            worker.send(_APPLY, _encode([reservations]))
        self._workers.append(worker)
        self._workers.sort(key=lambda worker: worker.lender is not None)

    def _dismiss(self, worker: Worker) -> None:
        self._workers.remove(worker)
        worker.close()

    async def _direct(self, worker: Worker) -> bool:
        """Until its stream ends. Whether the planner raised, in which case its last message is an empty one."""
        self._dispatch()
        where = {"lender": worker.lender} if worker.lender else {}
        while message := await read_frame(worker.reader):
            result = msgspec.msgpack.decode(message, type=_Result)
            _, _, request, outcome = worker.relieve()
            self._log(
                "planned", job=request.job.key, ms=result.ms, repair=request.progress is not None, **where
            )
            answer = result.plan or result.refusal
            assert answer is not None
            # The answer first: what it books then reaches the replicas before the next request does.
            outcome.resolve(answer)
            self._dispatch()
        self._dismiss(worker)
        return message is not None
