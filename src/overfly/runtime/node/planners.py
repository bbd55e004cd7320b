"""A host's planner workers: processes that each hold a replica of the ledger.

- Changes and requests go down one channel for each worker, so a plan sees every change made before it started.
- A worker is given one request at a time. The rest wait here: repairs first, then urgent jobs, then the others.
- Workers come from a fork server, which the site forks before it has threads and which has the planner loaded. A
  worker that dies, hangs or is frozen is replaced, and the new one is sent all reservations. A frozen worker's request
  goes to another.
- While every worker is held by a slow request, a spare one is started for those that wait.
- A new job on which the planner raises an exception, or that takes too long, is refused. Reporting a temporary error
  instead would make its client retry for ever.
- The replicas outlast a leader, and the next sends only the differences: see `replica_contents.py`.
- A pool may borrow other hosts' workers, or lend its own: see `lending.py`.
"""

import asyncio
import contextlib
import heapq
import itertools
import os
import signal
import socket
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any, NamedTuple

from msgspec import UNSET, Raw
from msgspec.structs import replace

from overfly.aio.duties import start_duty
from overfly.aio.rpc import BlockingChannel, Channel, Message
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.events.event import Log
from overfly.model.events.jobs import Planned
from overfly.model.events.sites import PlannerDied, PlannerFrozen, PlannerHung
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.future import Future
from overfly.model.jobs.packed import unpacked
from overfly.model.jobs.plan import PlanRequest, Proposal, Reservations
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, FROZEN_WALL_S, HUNG_WALL_S, STUCK_WALL_S
from overfly.planning.moves import Proposer
from overfly.processes.forks import fork, how_it_ended, say
from overfly.runtime.node.frozen import until_frozen, used_ticks
from overfly.runtime.node.planner_messages import (
    Apply,
    Follow,
    Foresee,
    Outcome,
    Prepare,
    Raised,
    Ready,
    Reset,
    Solve,
    Solved,
    Unsolved,
    Update,
)
from overfly.runtime.node.replica_contents import ReplicaContents
from overfly.security.trust import is_planning_host

HUNG_REPAIR_WALL_S = 10 * HUNG_WALL_S
"""How long a repair may be planned. Its job has been promised, so only a planner that would never end is stopped."""
_MAX_SPARES = 4
_LENT = "the planner workers serve another leader"
WORKER, SHARD = b"w", b"s"
"""The kinds of process that the fork server can be asked for."""

_BATCH = 16
"""The most ledger changes that are buffered for a worker.

Waking a worker costs the site time, so changes are sent only with the next request, or once there are this many.
"""


_Report = Ready | Solved | Raised


class _Task(NamedTuple):
    """A request that waits for a worker, or is with one."""

    rank: int
    arrival: int
    asked: Solve
    answer: Callable[[Outcome], None]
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
        titles: dict[int, str] = {}
        while (order := socket.recv_fds(theirs, 1, 1))[1]:
            (title, work), descriptors = kinds[order[0]], order[1]
            with socket.socket(fileno=descriptors[0]) as connection:
                titles[fork(title, partial(work, connection))] = title
            with contextlib.suppress(ChildProcessError):  # Even the newest child may have ended by now.
                while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                    title, code = titles.pop(ended[0]), os.waitstatus_to_exitcode(ended[1])
                    if code:
                        say(f"Process {ended[0]} ({title}) {how_it_ended(code)}.")
                    if code == -signal.SIGBUS:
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
    site = BlockingChannel[Update | Prepare | Solve](connection, Update | Prepare | Solve)
    with contextlib.suppress(ConnectionError):  # The site may go at any time, which `receive` then shows.
        site.send(Ready(os.getpid()))
    while command := site.receive():
        if isinstance(command, Reset):
            planner.ledger.clear()
            planner.follow(())
            planner.foresee(None)
        elif isinstance(command, Foresee):
            planner.foresee(command.forecast)
        elif isinstance(command, Follow):
            planner.follow(command.versions)
        elif isinstance(command, Apply):
            planner.ledger.apply(command.change)
        elif isinstance(command, Prepare):
            planner.prepare(command.now_s)
        else:
            began = time.perf_counter()
            try:
                proposal = planner.propose(unpacked(codec.decode(command.request, PlanRequest)))
            except Exception:
                site.send(Raised())
                raise
            ms = (time.perf_counter() - began) * 1000
            with contextlib.suppress(ConnectionError):
                site.send(Solved(command.serial, Raw(codec.encode(proposal)), ms))


async def _start_worker(fork_server: socket.socket) -> tuple[Channel[_Report], Ready]:
    """Have the fork server start a worker. Return the channel to it, and its first message."""
    while True:
        ours, theirs = socket.socketpair()
        with theirs:
            socket.send_fds(fork_server, [WORKER], [theirs.fileno()])
        channel = await Channel[_Report].open(ours, _Report)
        if isinstance(ready := await channel.receive(), Ready):
            return channel, ready
        channel.close()


def _refuse(task: _Task, obstacle: Obstacle) -> None:
    task.answer(Solved(task.asked.serial, Raw(codec.encode(Proposal.of(Refusal(obstacle))))))


def kill(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


class _Replica:
    """The pool's end of a channel to a worker or a lender."""

    def __init__(self, channel: Channel[Any]) -> None:
        self.channel = channel
        self._unsent: list[bytes] = []

    def send(self, command: bytes) -> None:
        self._unsent.append(command)
        if len(self._unsent) >= _BATCH:
            self.flush()

    def flush(self) -> None:
        if self._unsent:
            self.channel.send_encoded(*self._unsent)
            self._unsent.clear()

    def say(self, message: Message) -> None:
        """Send a message at once, after the changes that were buffered."""
        self._unsent.append(codec.encode(message))
        self.flush()


class Loan(_Replica):
    """The workers that `lender` offers, and the tasks that they have, by their serials."""

    def __init__(self, channel: Channel[Any], lender: str) -> None:
        super().__init__(channel)
        self.lender, self.workers = lender, 0
        self.tasks: dict[int, _Task] = {}
        self.is_ready = False
        """Whether the lender has spoken since the loan began."""
        self.patience_wall_s = FROZEN_WALL_S
        """For how much longer the lender may be silent."""


class _Worker(_Replica):
    def __init__(self, channel: Channel[_Report], pid: int) -> None:
        super().__init__(channel)
        self._pid = pid
        self.task: _Task | None = None
        self.busy_wall_s = 0.0
        """For how long it has had its task, without any time for which this site was frozen."""
        self.is_dismissed = False
        """Whether the pool has ended it."""

    def take_task(self) -> _Task:
        task, self.task, self.busy_wall_s = self.task, None, 0.0
        assert task is not None
        return task

    def dismiss(self) -> None:
        if not self.is_dismissed:
            self.is_dismissed = True
            kill(self._pid)
            self.channel.close()


class PlannerPool:
    """Implements the `Planners` port on worker processes."""

    def __init__(self, fork_server: socket.socket, log: Log, on_crash: Callable[[], None]) -> None:
        self.own_workers = 0
        self.loans: list[Loan] = []
        self._user: object = self
        """Whose ledger the replicas follow: this site's, that of whoever has borrowed the workers, or nobody's."""
        self._fork_server = fork_server
        self._log = log
        self._on_crash = on_crash
        self._contents = ReplicaContents()
        self._workers: list[_Worker] = []
        self._spares: list[_Worker] = []
        self._starting = 0
        """How many local workers are being started."""
        self._queue: list[_Task] = []
        self._order = itertools.count()

    async def run(self, workers: int) -> None:
        """Keep `workers` local planner workers running, and replace any that dies, until cancelled."""
        self.own_workers = workers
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

    async def keep_ready(self, now: Callable[[], float]) -> None:
        """Have the idle workers keep up with the time, so that a new leader's first plans are as quick as any."""
        while True:
            await asyncio.sleep(STUCK_WALL_S)
            for worker in (worker for worker in self._workers if worker.task is None):
                worker.say(Prepare(now()))

    @property
    def workers(self) -> int:
        return self.own_workers + sum(loan.workers for loan in self.loans)

    @property
    def is_stranded(self) -> bool:
        """Whether requests wait, and there is no worker at all."""
        return bool(self._queue) and not self._workers and not self.loans

    def reset(self) -> None:
        self.update(self, Reset())

    def follow(self, versions: Sequence[FleetVersion]) -> None:
        self.update(self, Follow(versions))

    def foresee(self, forecast: CloudForecast) -> None:
        self.update(self, Foresee(forecast))

    def apply(self, change: Sequence[Reservations]) -> None:
        self.update(self, Apply(change))

    def plan(self, request: PlanRequest) -> Future[Proposal]:
        key, is_repair = request.job.key, request.is_repair
        rank = 0 if is_repair else 1 if request.job.priority == "urgent" else 2
        if request.aim == "improve" and (request.moves or request.regroup is not None):
            rank = 3  # Nobody waits for an exchange.
        proposal: Future[Proposal] = Future()

        def answer(outcome: Outcome) -> None:
            if isinstance(outcome, Unsolved):
                return proposal.fail(Unavailable(outcome.reason))
            if outcome.ms is not None:
                self._log(Planned(key, outcome.ms, is_repair, outcome.lender or UNSET))
            proposal.resolve(codec.decode(outcome.proposal, Proposal))

        asked = Solve(next(self._order), rank, key, is_repair, Raw(codec.encode(request)))
        if not self.solve(self, asked, answer):
            proposal.fail(Unavailable(_LENT))
        return proposal

    def update(self, user: object, update: Update) -> bool:
        """Change every replica, and return True, if `user` was the last to reset them."""
        if isinstance(update, Reset):
            self._user, unserved, self._queue = user, self._queue, []
            for task in unserved:
                task.answer(Unsolved(task.asked.serial, _LENT))
        elif user is not self._user:
            return False
        self._send(self._contents.take(update))
        return True

    def _send(self, updates: list[Update]) -> None:
        for encoded in map(codec.encode, updates):
            for replica in (*self._workers, *self.loans):
                replica.send(encoded)

    def stand_by(self, versions: Sequence[FleetVersion], held: Iterable[Reservations]) -> None:
        if self._user in (self, None) and not self.loans:
            for update in (Reset(), Follow(versions), Apply(list(held))):
                self.update(None, update)
            self._send(self._contents.settle())
            for worker in self._workers:
                worker.flush()

    def note_gone(self, user: object) -> None:
        """Note that a borrower has left. The replicas keep its ledger, which is nearly that of the next."""
        if user is self._user:
            self._user = None

    def solve(self, user: object, asked: Solve, answer: Callable[[Outcome], None]) -> bool:
        """Queue a request, and return True, if `user` was the last to reset the replicas."""

        def answer_if_still_theirs(outcome: Outcome) -> None:
            answer(outcome if user is self._user else Unsolved(asked.serial, _LENT))

        if is_theirs := user is self._user:
            self._send(self._contents.settle())
            heapq.heappush(self._queue, _Task(asked.rank, next(self._order), asked, answer_if_still_theirs))
            self._dispatch()
        return is_theirs

    def begin_loan(self, loan: Loan) -> None:
        self._fill(loan)
        self.loans.append(loan)

    def hear_offer(self, loan: Loan, workers: int) -> None:
        loan.workers, loan.is_ready = workers, loan in self.loans
        self._dispatch()

    def hear_lender(self, loan: Loan, outcome: Outcome) -> None:
        if task := loan.tasks.pop(outcome.serial, None):
            task.answer(replace(outcome, lender=loan.lender) if isinstance(outcome, Solved) else outcome)
            self._dispatch()

    def end_loan(self, loan: Loan) -> None:
        """Give a lender's unfinished tasks to other workers."""
        self.loans.remove(loan)
        for task in loan.tasks.values():
            heapq.heappush(self._queue, task)
        self._dispatch()

    def _requeue(self, worker: _Worker) -> None:
        if worker.task is not None:
            heapq.heappush(self._queue, worker.take_task())
            self._dispatch()

    def _time_requests(self) -> None:
        """Count another sample against each request that is being planned, and give up those that are hung."""
        for worker in self._workers:
            if (task := worker.task) is None or worker.is_dismissed:
                continue
            worker.busy_wall_s += BEAT_WALL_S
            if worker.busy_wall_s > (HUNG_REPAIR_WALL_S if task.asked.is_repair else HUNG_WALL_S):
                self._log(PlannerHung(task.asked.job))
                worker.take_task()
                worker.dismiss()
                if task.asked.is_repair:
                    task.answer(Unsolved(task.asked.serial, "the planner worker hung"))
                else:
                    _refuse(task, Obstacle.TOO_SLOW_TO_PLAN)

    def _adjust_spares(self, tasks: asyncio.TaskGroup) -> None:
        are_slow = [worker.busy_wall_s >= CALL_WALL_S for worker in self._workers]
        if self._queue and all(are_slow) and not self._starting and len(self._spares) < _MAX_SPARES:
            tasks.create_task(self._run_worker(is_spare=True))
        elif not any(are_slow):
            for spare in (spare for spare in self._spares if spare.task is None):
                spare.dismiss()

    def _dispatch(self) -> None:
        """Hosts that only plan are asked first, since a site's workers take cores from its sequencer or its shards."""
        self._ask_lenders(only_plan=True)
        # Always prefer the earliest workers in the list, so that a few do most of the work and keep their caches warm.
        for worker in self._workers:
            if self._queue and worker.task is None and not worker.is_dismissed:
                worker.task = heapq.heappop(self._queue)
                worker.say(worker.task.asked)
        self._ask_lenders(only_plan=False)

    def _ask_lenders(self, *, only_plan: bool) -> None:
        """Give tasks to the idle workers of one kind of lender. What is borrowed is never lent on."""
        loans = [
            loan
            for loan in self.loans
            if loan.is_ready and is_planning_host(loan.lender) == only_plan and self._user is self
        ]
        while self._queue and (free := [loan for loan in loans if len(loan.tasks) < loan.workers]):
            loan, task = (
                min(free, key=lambda loan: len(loan.tasks) / loan.workers),
                heapq.heappop(self._queue),
            )
            loan.tasks[task.asked.serial] = task
            loan.say(task.asked)

    async def _keep_worker(self) -> None:
        while True:
            await self._run_worker()

    async def _run_worker(self, *, is_spare: bool = False) -> None:
        """Start a local worker and use it until it ends. Then settle the request that it had."""
        self._starting += 1
        channel, ready = await _start_worker(self._fork_server)
        self._starting -= 1
        worker = _Worker(channel, ready.pid)
        self._fill(worker)
        self._workers.append(worker)
        self._spares += [worker] * is_spare
        watching = [
            start_duty(watch(worker, ready.pid))
            for watch in (self._dismiss_if_frozen, self._dismiss_if_still)
        ]
        try:
            has_raised = await self._serve(worker)
        finally:
            for watch in watching:
                watch.cancel()
            channel.close()
        self._spares = [spare for spare in self._spares if spare is not worker]
        if worker.is_dismissed:
            return self._requeue(worker)
        self._on_crash()
        self._log(PlannerDied(worker.task.asked.job if worker.task else None))
        if worker.task is not None:
            task = worker.take_task()
            if has_raised and not task.asked.is_repair:
                _refuse(task, Obstacle.PLANNER_FAILED)
            else:
                task.answer(Unsolved(task.asked.serial, "the planner worker died"))

    async def _dismiss_if_frozen(self, worker: _Worker, pid: int) -> None:
        await until_frozen(pid)
        self._log(PlannerFrozen())
        worker.dismiss()

    async def _dismiss_if_still(self, worker: _Worker, pid: int) -> None:
        last, still_wall_s = None, 0.0
        while True:
            await asyncio.sleep(BEAT_WALL_S)
            if (task := worker.task) is None or task.has_stood_still:
                last = None
                continue
            sample = task.arrival, used_ticks(pid)
            last, still_wall_s = sample, still_wall_s + BEAT_WALL_S if sample == last else 0
            # A worker that has a request, and has not run at all for so long, is frozen too, as by its cgroup or its
            # disk.
            if still_wall_s >= FROZEN_WALL_S:
                self._log(PlannerFrozen())
                worker.task = task._replace(has_stood_still=True)
                return worker.dismiss()

    def _fill(self, replica: _Replica) -> None:
        for update in self._contents.whole():
            replica.send(codec.encode(update))

    async def _serve(self, worker: _Worker) -> bool:
        """Handle a worker's results until its channel ends. Return whether its planner raised an exception."""
        self._dispatch()
        while isinstance(result := await worker.channel.receive(), Solved) and not worker.is_dismissed:
            # Answer first, so that the new reservations reach the replicas before the next request does.
            worker.take_task().answer(result)
            self._dispatch()
        self._workers.remove(worker)
        worker.channel.close()
        return isinstance(result, Raised)
