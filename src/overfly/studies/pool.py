"""Runs many independent function calls on Dask, either on this machine's cores or on a remote cluster.

Arguments and results travel through Dask, so the machines need no shared file system. Dask moves the calls of a lost
worker to other workers, and each result is collected as soon as it is ready, so losing a worker wastes only the calls
that it was running.
"""

import logging
import pickle
import queue
import re
import uuid
from collections import Counter, deque
from collections.abc import Callable, Generator, Hashable, Iterator
from concurrent.futures import CancelledError
from contextlib import ExitStack, contextmanager
from typing import Any, Generic, TypeVar

import dask.config
import psutil
from dask.system import CPU_COUNT
from distributed import Client, Future, KilledWorker, LocalCluster, Security, get_worker

from overfly.model.errors import InputError, NoAnswer, OverflyError
from overfly.studies.child import Call, Failure, OtherCode, call_in_child
from overfly.studies.version import code_version

Name = TypeVar("Name", bound=Hashable)
Argument = TypeVar("Argument")
Result = TypeVar("Result")

TRIES = 3
_POLL_S = 1
_CONNECT_S = 15
_MEMORY_FOR_A_CALL = 2e9
_NO_WEB_PAGES: dict[str, object] = {
    "distributed.scheduler.http.routes": [],
    "distributed.worker.http.routes": [],
}


class Pool(Generic[Name, Argument, Result]):
    """Calls one function on many arguments in parallel. Every worker must have the same source code as the caller."""

    def __init__(
        self,
        function: Callable[[Argument], Result],
        scheduler: str | None = None,
        cores: int | None = None,
    ) -> None:
        if scheduler and cores:
            raise InputError(
                "`cores` is for this machine, and a cluster's workers have their own; give only one"
            )
        if cores is not None and cores < 1:
            raise InputError("`cores` must be 1 or more")
        package = function.__module__.rpartition(".")[0]
        self._packages = () if package.partition(".")[0] == "overfly" else (package,)
        self._function, self._scheduler, self._local_cores = function, scheduler, cores
        self._waiting: deque[tuple[Name, Argument]] = deque()
        self.code = code_version(*self._packages)
        self.cores = 0
        """The number of calls that the currently connected workers can run at once."""

    def add(self, name: Name, argument: Argument) -> None:
        """Queue a call with `argument`, whose result `results` will yield under `name`.

        Calls may be added while the caller is iterating over `results`.
        """
        self._waiting.append((name, argument))

    def results(
        self, on_tick: Callable[[], None] = lambda: None
    ) -> Generator[tuple[Name, Result | Failure], None, None]:
        """Run the queued calls, and yield each one's name with its result or `Failure` as it finishes.

        `on_tick` is called at least about once a second, for showing progress. Closing the generator cancels the
        remaining calls.
        """
        if not self._waiting:
            return
        with _connect(self._scheduler) if self._scheduler else _start_locally(self._local_cores) as client:
            try:
                yield from self._drive(client, on_tick)
            except (CancelledError, OSError) as error:
                raise NoAnswer(
                    f"the Dask scheduler was lost ({error}); start it again, and then this"
                ) from None

    def _drive(self, client: Any, on_tick: Callable[[], None]) -> Iterator[tuple[Name, Result | Failure]]:
        running: dict[Future[bytes], tuple[Name, Argument]] = {}
        done: queue.SimpleQueue[Future[bytes]] = queue.SimpleQueue()
        tries: Counter[Name] = Counter()
        while self._waiting or running:
            if client.status != "running":
                raise ConnectionError("the connection closed")
            self.cores = sum(client.nthreads().values())
            # Submit a call only when a core is free. Calls vary greatly in length, so one that was queued on a busy
            # worker could wait there while other workers sit idle.
            while self._waiting and len(running) < self.cores:
                name, argument = self._waiting.popleft()
                call = Call(self._packages, self.code, pickle.dumps((self._function, argument)))
                future = client.submit(_on_worker, pickle.dumps(call), key=f"overfly-{uuid.uuid4().hex}")
                future.add_done_callback(done.put)
                running[future] = name, argument
                tries[name] += 1
            on_tick()
            try:
                future = done.get(timeout=_POLL_S)
            except queue.Empty:
                continue
            name, argument = running.pop(future)
            answer = _answer_of(future)
            if isinstance(answer, Failure) and answer.is_retryable and tries[name] < TRIES:
                self._waiting.append((name, argument))
            else:
                yield name, answer


def local_cores() -> int:
    """Return how many calls this machine runs at once by default: one for each core, if memory allows."""
    return max(1, min(int(CPU_COUNT), int(psutil.virtual_memory().available / _MEMORY_FOR_A_CALL)))


def _answer_of(future: Any) -> Any:
    try:
        worker, pickled = future.result()
    except KilledWorker:
        return Failure("several workers were lost while they ran it", is_retryable=True)
    except Exception as error:
        if future.status != "error":
            raise
        raise OverflyError(
            f"the cluster could not start a run ({error!r}). The scheduler and every worker need Overfly installed, "
            "and each worker needs room in its local directory"
        ) from None
    finally:
        future.release()
    answer = pickle.loads(pickled)
    if isinstance(answer, OtherCode):
        raise OverflyError(
            f"the worker at {worker} does not have the code that this command started with: {answer.difference}. "
            "Start every worker at the top of a checkout of the same commit, and edit nothing while they work"
        )
    return answer


def _on_worker(call: bytes) -> tuple[str, bytes]:
    worker = get_worker()
    task = worker.state.tasks[worker.get_current_task()]

    def abandoned() -> bool:
        """Return whether this task was cancelled or its worker is closing.

        Dask cannot interrupt a running thread, so the task has to poll for this itself.
        """
        return task.state == "cancelled" or worker.status.name in ("closing", "closed")

    return worker.address, call_in_child(pickle.loads(call), worker.local_directory, abandoned)


@contextmanager
def _connect(address: str) -> Iterator[Any]:
    _check_address(address)
    try:
        client = Client(address, timeout=_CONNECT_S, set_as_default=False)
    except OSError as error:
        raise NoAnswer(
            f"no Dask scheduler answered at {address} ({error.__cause__ or error}); check the address and the key"
        ) from None
    try:
        yield client
    finally:
        client.close()


def _check_address(address: str) -> None:
    """Raise `InputError` if the scheduler's `address` is malformed or does not match Dask's TLS settings.

    Dask would notice these mistakes only with its client half started, which delays this process's exit.
    """
    if not re.fullmatch(r"(tls|tcp)://[^/]+:\d{1,5}/?", address):
        raise InputError(f"`{address}` is not a scheduler's address; give it as tls://HOST:PORT")
    try:
        security = Security().get_connection_args("client")
    except OSError as error:
        key = dask.config.get("distributed.comm.tls.ca-file")
        raise InputError(f"the cluster's key, {key}, cannot be read ({error}); see docs/studies.md") from None
    if address.startswith("tls") and not security["ssl_context"]:
        raise InputError(f"{address} needs the cluster's key; set DASK_CONFIG as in docs/studies.md")
    if address.startswith("tcp") and security["require_encryption"]:
        raise InputError(f"Dask is set up to encrypt, so {address} must start with tls://")


@contextmanager
def _start_locally(cores: int | None) -> Iterator[Any]:
    """Start a Dask scheduler and worker inside this process, and yield a client for them.

    A Dask port runs any code that is sent to it, even by another user of this machine, so the scheduler and worker
    communicate in memory and open no such port. Dask always starts HTTP servers too; those listen only on loopback and
    serve no pages.
    """
    with ExitStack() as stack:
        stack.enter_context(dask.config.set({**_NO_WEB_PAGES, "distributed.comm.require-encryption": False}))
        cluster = LocalCluster(
            n_workers=1,
            threads_per_worker=cores or local_cores(),
            processes=False,
            protocol="inproc",
            memory_limit=None,
            dashboard_address="127.0.0.1:0",
            worker_dashboard_address="127.0.0.1:0",
            scheduler_kwargs={"dashboard": False},
            silence_logs=logging.CRITICAL,
        )
        stack.enter_context(cluster)
        client = Client(cluster, set_as_default=False)
        stack.callback(client.close)
        yield client
