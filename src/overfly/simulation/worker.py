"""A forked process that evaluates a function on request, while the simulation continues.

A worker is sent a new request only after its last answer has been read, so the two processes cannot deadlock on a full
pipe. A worker exits when its pipe closes, which happens however the simulation ends. Each worker inherits the pipes of
the workers forked before it, so the newest exits first and the others follow in turn.
"""

import gc
import multiprocessing
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection, wait
from typing import Generic, TypeVar

from overfly.model.errors import OverflyError

Q = TypeVar("Q")
A = TypeVar("A")

_EXIT_WALL_S = 10
"""How long a process whose pipe has closed is given to exit."""


class Worker(Generic[Q, A]):
    def __init__(self, answer: Callable[[Q], A]) -> None:
        self._pipe, theirs = multiprocessing.Pipe()
        context = multiprocessing.get_context("fork")
        self._process = context.Process(target=self._serve, args=(answer, theirs), daemon=True)
        self._process.start()
        theirs.close()
        self._collect: Callable[[], object] = lambda: None
        self._is_busy = False
        """Whether the worker has been sent a question whose answer has not yet been read from the pipe."""

    def ask(self, question: Q) -> Callable[[], A]:
        """Send `question` to the worker, and return a function that waits for the answer and returns it.

        If an earlier question is still outstanding, this first waits for its answer.
        """
        self._collect()
        with self._reporting_death():
            self._pipe.send(question)
        self._is_busy = True
        answers: list[A] = []

        def collect() -> A:
            if not answers:
                with self._reporting_death():
                    answers.append(self._pipe.recv())
                self._is_busy = False
            return answers[0]

        self._collect = collect
        return collect

    @staticmethod
    def first_free(workers: "Sequence[Worker[Q, A]]") -> "Worker[Q, A]":
        """Return the first of these workers that is not computing. If all are, wait for one to finish."""
        if idle := [worker for worker in workers if not worker._is_busy]:
            return idle[0]
        done = wait([worker._pipe for worker in workers])
        return next(worker for worker in workers if worker._pipe in done)

    def check(self) -> None:
        """Raise `OverflyError` if the worker's process has exited."""
        if (code := self._process.exitcode) is not None:
            how = f"was killed by {signal.Signals(-code).name}" if code < 0 else "has failed"
            raise OverflyError(f"process {self._process.pid} of the simulation {how}")

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._pipe.close()

    @contextmanager
    def _reporting_death(self) -> Iterator[None]:
        """Turn an error of the pipe into one that says how the worker's process ended."""
        try:
            yield
        except (EOFError, OSError):
            self._process.join(_EXIT_WALL_S)
            self.check()
            raise

    def _serve(self, answer: Callable[[Q], A], pipe: Connection) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        gc.freeze()
        self._pipe.close()
        with suppress(EOFError, ConnectionError):
            while True:
                pipe.send(answer(pipe.recv()))
