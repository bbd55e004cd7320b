"""A control site's planner workers: processes that each hold a replica of the ledger.

- Changes and requests go down one channel for each worker, so a plan sees every change made before it started.
- A worker is given one request at a time. The rest wait here: repairs first, then urgent jobs, then the others.
- Workers come from a fork server, which the site forks before it has threads and which has the planner loaded. A
  worker that dies, hangs or is frozen is replaced, and the new one is sent all reservations. A frozen worker's request
  goes to another.
- While every worker is held by a slow request, a spare one is started for those that wait.
- A new job on which the planner raises an exception, or that takes too long, is refused. Reporting a temporary error
  instead would make its client retry for ever.
- A worker may be borrowed from another site: see `lending.py`. The site's own workers are asked first.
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

from msgspec import Raw
from msgspec.structs import replace

from overfly.aio.rpc import BlockingChannel, Channel, Message
from overfly.model import codec
from overfly.model.almanac import FleetVersion
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.plan import PlanRequest, Proposal, Reservations
from overfly.model.refusals import Obstacle, Refusal
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, FROZEN_WALL_S, HUNG_WALL_S
from overfly.planning.moves import Proposer
from overfly.processes.forks import fork
from overfly.runtime.node.frozen import until_frozen, used_ticks

HUNG_REPAIR_WALL_S = 10 * HUNG_WALL_S
"""How long a repair may be planned. Its job has been promised, so only a planner that would never end is stopped."""
_MAX_SPARES = 4
WORKER, SHARD = b"w", b"s"
"""The kinds of process that the fork server can be asked for."""

_BATCH = 16
"""The most ledger changes that are buffered for a worker.

Waking a worker costs the site time, so changes are sent only with the next request, or once there are this many.
"""


class _Reset(Message, frozen=True):
    pass


class _Apply(Message, frozen=True):
    change: Sequence[Reservations]


class _Follow(Message, frozen=True):
    versions: Sequence[FleetVersion]


class _Solve(Message, frozen=True):
    request: Raw
    """An encoded `PlanRequest`. The worker decodes it as part of planning, so an invalid one fails only its own job."""


class Ready(Message, frozen=True):
    """A worker's first message."""

    pid: int


class _Result(Message, frozen=True):
    proposal: Proposal
    ms: float


class _Raised(Message, frozen=True):
    """The last message of a worker whose planner raised an exception."""


_Command = _Reset | _Apply | _Follow | _Solve
Report = Ready | _Result | _Raised


class _Task(NamedTuple):
    """A request that waits for a worker. Tasks are served by rank, and then in order of arrival."""

    rank: int
    serial: int
    request: PlanRequest
    outcome: Future[Proposal]
    has_stood_still: bool = False
    """Whether a worker has stood still with it. If another does too, the request is the cause."""


def start_fork_server(
    planner: Proposer, shard: Callable[[socket.socket], None] = socket.socket.close
) -> socket.socket:
    """Fork a process that starts a worker or a `shard` for each socket that it is sent. Return where to send them."""
    ours, theirs = socket.socketpair()
    kinds = {WORKER: ("overfly planner", partial(_work, planner)), SHARD: ("overfly shard", partial(shard))}

    def serve() -> None:
        ours.close()
        while (order := socket.recv_fds(theirs, 1, 1))[1]:
            (title, work), descriptors = kinds[order[0]], order[1]
            with socket.socket(fileno=descriptors[0]) as connection:
                fork(title, partial(work, connection))
            with contextlib.suppress(ChildProcessError):  # Even the newest child may have ended by now.
                while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                    if os.waitstatus_to_exitcode(ended[1]) == -signal.SIGBUS:
                        with contextlib.suppress(OSError):
                            planner.discard_damaged_contacts()

    fork("overfly forks", serve)
    theirs.close()
    return ours


def _work(planner: Proposer, connection: socket.socket) -> None:
    """Run a worker: keep its replica of the ledger up to date, and plan on request, until the site disconnects."""
    # Use batch scheduling. Otherwise Linux tends to wake a worker on the site's own CPU, and preempt the site.
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    site = BlockingChannel[_Command](connection, _Command)
    site.send(Ready(os.getpid()))
    while command := site.receive():
        if isinstance(command, _Reset):
            planner.ledger.clear()
            planner.almanac.set(())
        elif isinstance(command, _Follow):
            planner.almanac.set(command.versions)
        elif isinstance(command, _Apply):
            planner.ledger.apply(command.change)
        else:
            began = time.perf_counter()
            try:
                proposal = planner.propose(codec.decode(command.request, PlanRequest))
            except Exception:
                site.send(_Raised())
                raise
            ms = (time.perf_counter() - began) * 1000
            site.send(_Result(proposal, ms))


async def start_worker(fork_server: socket.socket) -> tuple[Channel[Report], Ready]:
    """Have the fork server start a worker. Return the channel to it, and its first message."""
    while True:
        ours, theirs = socket.socketpair()
        with theirs:
            socket.send_fds(fork_server, [WORKER], [theirs.fileno()])
        channel = await Channel[Report].open(ours, Report)
        if isinstance(ready := await channel.receive(), Ready):
            return channel, ready
        channel.close()


def kill(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


class Worker:
    """The pool's handle on one worker. `end` stops the worker, and `lender` is the site that lent it, if any."""

    def __init__(self, channel: Channel[Report], end: Callable[[], None], lender: str | None = None) -> None:
        self.channel = channel
        self.end = end
        self.lender = lender
        self.task: _Task | None = None
        self.asked_wall_s = time.monotonic()
        self.busy_wall_s = 0.0
        """For how long it has had its task, without any time for which this site was frozen."""
        self.is_dismissed = False
        """Whether the pool has ended it."""
        self._unsent: list[bytes] = []

    def send(self, command: bytes, *, flush: bool = False) -> None:
        self._unsent.append(command)
        if flush or len(self._unsent) >= _BATCH:
            self.channel.send_encoded(*self._unsent)
            self._unsent.clear()

    def ask(self, task: _Task) -> None:
        self.task, self.asked_wall_s = task, time.monotonic()
        self.send(codec.encode(_Solve(Raw(codec.encode(task.request)))), flush=True)

    def take_task(self) -> _Task:
        task, self.task, self.busy_wall_s = self.task, None, 0.0
        assert task is not None
        return task

    def dismiss(self) -> None:
        if not self.is_dismissed:
            self.is_dismissed = True
            self.end()
            self.channel.close()


class PlannerPool:
    """Implements the `Planners` port on worker processes."""

    def __init__(
        self, fork_server: socket.socket, log: Callable[..., None], on_crash: Callable[[], None]
    ) -> None:
        self.workers = 0
        self._fork_server = fork_server
        self._log = log
        self._on_crash = on_crash
        self._held: dict[str, Reservations] = {}
        self._versions: Sequence[FleetVersion] = ()
        self._workers: list[Worker] = []
        self._spares: list[Worker] = []
        self._starting = 0
        """How many local workers are being started."""
        self._queue: list[_Task] = []
        self._order = itertools.count()
        self._latest: PlanRequest | None = None

    async def run(self, workers: int) -> None:
        """Keep `workers` local planner workers running, and replace any that dies, until cancelled."""
        self.workers += workers
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(workers):
                    tasks.create_task(self._keep_worker())
                while True:
                    await asyncio.sleep(BEAT_WALL_S)
                    self._time_requests()
                    self._adjust_spares(tasks)
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None  # Every worker fails alike once the fork server is gone.

    @property
    def saturated(self) -> bool:
        return all(worker.task is not None for worker in self._workers)

    @property
    def is_stranded(self) -> bool:
        """Whether requests wait, and there is no worker at all."""
        return bool(self._queue) and not self._workers

    def reset(self) -> None:
        self._held.clear()
        self._versions = ()
        self._broadcast(_Reset())

    def follow(self, versions: Sequence[FleetVersion]) -> None:
        self._versions = versions
        self._broadcast(_Follow(versions))

    def apply(self, change: Sequence[Reservations]) -> None:
        for new in change:
            self._held[new.owner] = new
            if not new.packed:
                del self._held[new.owner]
        self._broadcast(_Apply(change))

    def plan(self, request: PlanRequest) -> Future[Proposal]:
        rank = 0 if request.progress is not None else 1 if request.job.priority == "urgent" else 2
        if request.aim == "improve" and (request.moves or request.regroup is not None):
            rank = 3  # Nobody waits for an exchange. Nor will it do as a warm-up, since it needs its jobs' plans.
        else:
            self._latest = request
        outcome: Future[Proposal] = Future()
        heapq.heappush(self._queue, _Task(rank, next(self._order), request, outcome))
        self._dispatch()
        return outcome

    async def use_borrowed(self, worker: Worker) -> None:
        """Use a borrowed worker until its channel ends, and then give its unfinished task to another worker.

        The worker first plans the latest job as a warm-up, and that plan is discarded. A new worker's first plan is
        slow, and would be out of date by the time it arrived.
        """
        self._add(worker)
        if self._latest is not None:
            worker.ask(_Task(0, 0, replace(self._latest, progress=None), Future()))
            is_warm = isinstance(await worker.channel.receive(), _Result)
            if worker.task is not None:
                worker.take_task()
            if not is_warm:
                return self._remove(worker)
        self.workers += 1
        await self._serve(worker)
        self.workers -= 1
        self._requeue(worker)

    def _requeue(self, worker: Worker) -> None:
        if worker.task is not None:
            heapq.heappush(self._queue, worker.take_task())
            self._dispatch()

    def _time_requests(self) -> None:
        """Count another sample against each request that is being planned, and give up those that are hung."""
        for worker in self._workers:
            if (task := worker.task) is None or worker.is_dismissed:
                continue
            worker.busy_wall_s += BEAT_WALL_S
            is_repair = task.request.progress is not None
            if worker.busy_wall_s > (HUNG_REPAIR_WALL_S if is_repair else HUNG_WALL_S):
                self._log("planner_hung", job=task.request.job.key)
                worker.take_task()
                worker.dismiss()
                if is_repair:
                    task.outcome.fail(Unavailable("the planner worker hung"))
                else:
                    task.outcome.resolve(Proposal.of(Refusal(Obstacle.TOO_SLOW_TO_PLAN)))

    def _adjust_spares(self, tasks: asyncio.TaskGroup) -> None:
        are_slow = [worker.busy_wall_s >= CALL_WALL_S for worker in self._workers]
        if self._queue and all(are_slow) and not self._starting and len(self._spares) < _MAX_SPARES:
            tasks.create_task(self._run_worker(is_spare=True))
        elif not any(are_slow):
            for spare in (spare for spare in self._spares if spare.task is None):
                spare.dismiss()

    def _broadcast(self, command: _Command) -> None:
        encoded = codec.encode(command)
        for worker in self._workers:
            worker.send(encoded)

    def _dispatch(self) -> None:
        # Always prefer the earliest workers in the list, so that a few do most of the work and keep their caches warm.
        for worker in self._workers:
            if self._queue and worker.task is None and not worker.is_dismissed:
                worker.ask(heapq.heappop(self._queue))

    async def _keep_worker(self) -> None:
        while True:
            await self._run_worker()

    async def _run_worker(self, *, is_spare: bool = False) -> None:
        """Start a local worker and use it until it ends. Then settle the request that it had."""
        self._starting += 1
        channel, ready = await start_worker(self._fork_server)
        self._starting -= 1
        worker = Worker(channel, partial(kill, ready.pid))
        self._add(worker)
        self._spares += [worker] * is_spare
        watching = [
            asyncio.create_task(watch(worker, ready.pid))
            for watch in (self._dismiss_if_frozen, self._dismiss_if_still)
        ]
        try:
            has_raised = await self._serve(worker)
        finally:
            for watch in watching:
                watch.cancel()
        self._spares = [spare for spare in self._spares if spare is not worker]
        if worker.is_dismissed:
            return self._requeue(worker)
        self._on_crash()
        self._log("planner_died", job=worker.task.request.job.key if worker.task else None)
        if worker.task is not None:
            _, _, request, outcome, _ = worker.take_task()
            if has_raised and request.progress is None:
                outcome.resolve(Proposal.of(Refusal(Obstacle.PLANNER_FAILED)))
            else:
                outcome.fail(Unavailable("the planner worker died"))

    async def _dismiss_if_frozen(self, worker: Worker, pid: int) -> None:
        await until_frozen(pid)
        self._log("planner_frozen")
        worker.dismiss()

    async def _dismiss_if_still(self, worker: Worker, pid: int) -> None:
        last, still_wall_s = None, 0.0
        while True:
            await asyncio.sleep(BEAT_WALL_S)
            if (task := worker.task) is None or task.has_stood_still:
                last = None
                continue
            sample = task.serial, used_ticks(pid)
            last, still_wall_s = sample, still_wall_s + BEAT_WALL_S if sample == last else 0
            # A worker that has a request, and has not run at all for so long, is frozen too, as by its cgroup or its
            # disk.
            if still_wall_s >= FROZEN_WALL_S:
                self._log("planner_frozen")
                worker.task = task._replace(has_stood_still=True)
                return worker.dismiss()

    def _add(self, worker: Worker) -> None:
        if self._versions:
            worker.send(codec.encode(_Follow(self._versions)))
        for reservations in self._held.values():
            worker.send(codec.encode(_Apply([reservations])))
        self._workers.append(worker)
        self._workers.sort(key=lambda worker: worker.lender is not None)

    def _remove(self, worker: Worker) -> None:
        self._workers.remove(worker)
        worker.channel.close()

    async def _serve(self, worker: Worker) -> bool:
        """Handle a worker's results until its channel ends. Return whether its planner raised an exception."""
        self._dispatch()
        where = {"lender": worker.lender} if worker.lender else {}
        while isinstance(result := await worker.channel.receive(), _Result) and not worker.is_dismissed:
            _, _, request, outcome, _ = worker.take_task()
            self._log(
                "planned", job=request.job.key, ms=result.ms, repair=request.progress is not None, **where
            )
            # Resolve first, so that the new reservations reach the replicas before the next request does.
            outcome.resolve(result.proposal)
            self._dispatch()
        self._remove(worker)
        return isinstance(result, _Raised)
