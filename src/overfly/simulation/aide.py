"""A forked process that works out answers while the simulation carries on.

It is sent nothing while it works, so its pipe cannot fill both ways. It ends when that pipe closes, however the
simulation ends. A younger one holds the pipes of its elders open, so they go one after the other.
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


class Aide(Generic[Q, A]):
    def __init__(self, answer: Callable[[Q], A]) -> None:
        self._line, theirs = multiprocessing.Pipe()
        context = multiprocessing.get_context("fork")
        self._process = context.Process(target=self._serve, args=(answer, theirs), daemon=True)
        self._process.start()
        theirs.close()
        self._collect: Callable[[], object] = lambda: None

    def ask(self, question: Q) -> Callable[[], A]:
        """Gives what waits for the answer."""
        self._collect()
        self._line.send(question)
        answers: list[A] = []

        def collect() -> A:
            if not answers:
                answers.append(self._line.recv())
            return answers[0]

        self._collect = collect
        return collect

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._line.close()

    def _serve(self, answer: Callable[[Q], A], line: Connection) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        gc.freeze()
        self._line.close()
        with suppress(EOFError, ConnectionError):
            while True:
                line.send(answer(line.recv()))
