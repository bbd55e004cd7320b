"""A forked process that evaluates a function on request, while its parent continues. Linux only.

A worker is sent a new request only after its last answer has been read, so the two processes cannot deadlock on a full
pipe. A worker ends with its parent, and also if its function raises an exception.
"""

import gc
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing.connection import Connection, wait
from typing import Generic, TypeVar

from overfly.model.errors import OverflyError
from overfly.processes.forks import fork, how_it_ended

Q = TypeVar("Q")
A = TypeVar("A")


class Worker(Generic[Q, A]):
    """A process that answers each question by calling `answer`. Errors call it a process of `task`."""

    def __init__(self, task: str, answer: Callable[[Q], A]) -> None:
        self._pipe, theirs = multiprocessing.Pipe()
        self._task, self._pid = task, fork("overfly worker", partial(self._serve, answer, theirs))
        self._exit_code: int | None = None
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
        if (code := self._wait(os.WNOHANG)) is not None:
            raise OverflyError(f"process {self._pid} of {self._task} {how_it_ended(code)}")

    def close(self) -> None:
        if self._wait(os.WNOHANG) is None:
            os.kill(self._pid, signal.SIGKILL)
            self._wait()
        self._pipe.close()

    def _wait(self, options: int = 0) -> int | None:
        """Wait for the process to end, and return its exit code. With `os.WNOHANG`, return None if it still runs."""
        if self._exit_code is None:
            pid, status = os.waitpid(self._pid, options)
            self._exit_code = os.waitstatus_to_exitcode(status) if pid else None
        return self._exit_code

    @contextmanager
    def _reporting_death(self) -> Iterator[None]:
        """Turn an error of the pipe into one that says how the worker's process ended."""
        try:
            yield
        except (EOFError, OSError):
            self._wait()
            self.check()
            raise

    def _serve(self, answer: Callable[[Q], A], pipe: Connection) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        gc.freeze()
        self._pipe.close()
        with suppress(EOFError, ConnectionError):
            while True:
                pipe.send(answer(pipe.recv()))
