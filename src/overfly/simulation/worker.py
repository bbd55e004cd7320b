"""A forked process that computes answers while the simulation carries on.

The worker is sent nothing while it computes, so its pipe cannot fill in both directions. It exits when that pipe
closes, however the simulation ends. A later worker inherits the pipes of the earlier ones, so they exit in turn.
"""

import gc
import multiprocessing
import signal
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Generic, TypeVar

Q = TypeVar("Q")
A = TypeVar("A")


class Worker(Generic[Q, A]):
    def __init__(self, answer: Callable[[Q], A]) -> None:
        self._pipe, theirs = multiprocessing.Pipe()
        context = multiprocessing.get_context("fork")
        self._process = context.Process(target=self._serve, args=(answer, theirs), daemon=True)
        self._process.start()
        theirs.close()
        self._collect: Callable[[], object] = lambda: None

    def ask(self, question: Q) -> Callable[[], A]:
        """Send a question, and return a function that waits for its answer."""
        self._collect()
        self._pipe.send(question)
        answers: list[A] = []

        def collect() -> A:
            if not answers:
                answers.append(self._pipe.recv())
            return answers[0]

        self._collect = collect
        return collect

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._pipe.close()

    def _serve(self, answer: Callable[[Q], A], pipe: Connection) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        gc.freeze()
        self._pipe.close()
        with suppress(EOFError, ConnectionError):
            while True:
                pipe.send(answer(pipe.recv()))
