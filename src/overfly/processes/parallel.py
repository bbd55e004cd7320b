"""Runs independent tasks on all the cores that this process may use."""

import os
import sys
import traceback
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from typing import TypeVar

from overfly.model.errors import OverflyError
from overfly.processes.worker import Worker

T = TypeVar("T")


def usable_cores() -> int:
    """Return the number of cores available to forked workers. This is 1 except on Linux, where forking is safe."""
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else 1


def side_by_side(tasks: Sequence[Callable[[], T]]) -> list[T]:
    """Run `tasks` in parallel in forked processes, and return their results in the same order.

    Only the results need to be picklable. If tasks raise exceptions, the first task's is raised here. With one core or
    one task, the tasks run one after another in this process.
    """
    count = min(len(tasks), usable_cores())
    if count <= 1:
        return [task() for task in tasks]

    def attempt(number: int) -> T | Exception:
        try:
            return tasks[number]()
        except Exception as error:
            error.add_note(traceback.format_exc())  # A traceback does not survive pickling.
            return error

    with ExitStack() as forked:
        workers = [forked.enter_context(closing(Worker("the pool", attempt))) for _ in range(count)]
        try:
            answers = [Worker.first_free(workers).ask(number) for number in range(len(tasks))]
            outcomes = [answer() for answer in answers]
        except OverflyError:
            raise OverflyError("a worker process was killed, perhaps for lack of memory; try again") from None
    results = []
    for outcome in outcomes:
        if isinstance(outcome, Exception):
            raise outcome
        results.append(outcome)
    return results
