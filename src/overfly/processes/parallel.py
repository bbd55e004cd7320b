"""Runs independent tasks on all the cores that this process may use."""

import multiprocessing
import os
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")

_tasks: list[Callable[[], Any]] = []
"""In a worker: the tasks of its pool."""


def usable_cores() -> int:
    """Return the number of cores that forked processes can use. Only on Linux is it safe to fork."""
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else 1


def side_by_side(tasks: Sequence[Callable[[], T]]) -> list[T]:
    """Return the tasks' results, in order. The workers are forked, so only the results are copied between processes."""
    workers = min(len(tasks), usable_cores())
    if workers <= 1 or multiprocessing.current_process().daemon:
        return [task() for task in tasks]
    with ProcessPoolExecutor(workers, multiprocessing.get_context("fork"), _inherit, (tasks,)) as pool:
        return list(pool.map(_run, range(len(tasks))))


def _inherit(tasks: Sequence[Callable[[], Any]]) -> None:
    _tasks[:] = tasks


def _run(number: int) -> Any:
    return _tasks[number]()
