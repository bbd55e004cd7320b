"""Runs independent tasks on all the cores that this process may use."""

import multiprocessing
import os
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import Any, TypeVar

from overfly.model.errors import OverflyError
from overfly.processes.forks import die_with

T = TypeVar("T")

_tasks: list[Callable[[], Any]] = []
"""The tasks of the pool, which a worker process inherits when it is forked. The list is empty in the parent."""


def usable_cores() -> int:
    """Return the number of cores available to forked workers. This is 1 except on Linux, where forking is safe."""
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else 1


def side_by_side(tasks: Sequence[Callable[[], T]]) -> list[T]:
    """Run `tasks` in parallel in forked processes, and return their results in the same order.

    Only the results need to be picklable. With one core or one task, or in a daemon process, which may not have
    children, the tasks run one after another in this process.
    """
    workers = min(len(tasks), usable_cores())
    if workers <= 1 or multiprocessing.current_process().daemon:
        return [task() for task in tasks]
    context = multiprocessing.get_context("fork")
    try:
        with ProcessPoolExecutor(workers, context, _start_worker, (tasks, os.getpid())) as pool:
            return list(pool.map(_run, range(len(tasks))))
    except BrokenProcessPool:
        raise OverflyError("a worker process was killed, perhaps for lack of memory; try again") from None


def _start_worker(tasks: Sequence[Callable[[], Any]], parent: int) -> None:
    # A worker that outlived its parent would hold that parent's pipes open, and so hide its death from an outer pool.
    die_with(parent)
    _tasks[:] = tasks


def _run(number: int) -> Any:
    return _tasks[number]()
