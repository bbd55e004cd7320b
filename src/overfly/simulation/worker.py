"""A forked process that computes answers while the simulation carries on.

The worker is sent nothing while it computes, so its pipe cannot fill in both directions. It exits when that pipe
closes, however the simulation ends. A later worker inherits the pipes of the earlier ones, so they exit in turn.
"""

import gc
import multiprocessing
import os
import signal
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from typing import Generic, TypeVar

from overfly.model.errors import OverflyError

Q = TypeVar("Q")
A = TypeVar("A")


class Worker(Generic[Q, A]):
    def __init__(self, answer: Callable[[Q], A], niceness: int = 0) -> None:
        self._niceness = niceness
        self._pipe, theirs = multiprocessing.Pipe()
        context = multiprocessing.get_context("fork")
        self._process = context.Process(target=self._serve, args=(answer, theirs), daemon=True)
        self._process.start()
        theirs.close()
        self._collect: Callable[[], object] = lambda: None
        self._is_busy = False
        """Whether the answer to the last question has yet to be collected."""

    def ask(self, question: Q) -> Callable[[], A]:
        """Send a question, and return a function that waits for its answer."""
        self._collect()
        self._pipe.send(question)
        self._is_busy = True
        answers: list[A] = []

        def collect() -> A:
            if not answers:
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
        """Raise an error if the process has died."""
        if (code := self._process.exitcode) is not None:
            how = f"was killed by {signal.Signals(-code).name}" if code < 0 else "has failed"
            raise OverflyError(f"process {self._process.pid} of the simulation {how}")

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._pipe.close()

    def _serve(self, answer: Callable[[Q], A], pipe: Connection) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        os.nice(self._niceness)
        gc.freeze()
        self._pipe.close()
        with suppress(EOFError, ConnectionError):
            while True:
                pipe.send(answer(pipe.recv()))
