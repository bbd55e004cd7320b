"""Measures the processor time and memory of this process and all its descendants."""

import contextlib
import os
import threading
import time
from collections.abc import Callable

import psutil

from overfly.model.timeouts import ROUND_WALL_S

_BUSY_SHARE = 0.05
"""The share of one core that measuring memory may use.

A sample walks page tables, which takes seconds for a large fleet.
"""


class Usage:
    def __init__(self) -> None:
        self.peak_memory_mb = 0.0
        self._began_wall_s = time.monotonic()
        self._began_cpu_s = _cpu_s()
        self._over = threading.Event()

    @property
    def wall_s(self) -> float:
        return time.monotonic() - self._began_wall_s

    @property
    def cpu_s(self) -> float:
        """The processor time so far. A child process is counted only once it has ended."""
        return _cpu_s() - self._began_cpu_s

    def start_sampling(self) -> None:
        threading.Thread(target=self._sample, daemon=True).start()

    def stop_sampling(self) -> None:
        self._over.set()

    def _sample(self) -> None:
        while not self._over.is_set():
            began_s = time.thread_time()
            self.peak_memory_mb = max(self.peak_memory_mb, used_memory_mb())
            self._over.wait(max(4 * ROUND_WALL_S, (time.thread_time() - began_s) / _BUSY_SHARE))


def live_cpu_s() -> float:
    """Return the processor time of this process and all its descendants, running or ended."""
    return _total(lambda process: sum(process.cpu_times()[:4]))


def used_memory_mb() -> float:
    """Return the memory of this process and all its descendants. What they share is split between them."""
    return _total(lambda process: getattr(process.memory_full_info(), "pss", 0) / 1e6)


def _total(measure: Callable[[psutil.Process], float]) -> float:
    own, total = psutil.Process(), 0.0
    for process in (own, *own.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            total += measure(process)
    return total


def _cpu_s() -> float:
    return sum(os.times()[:4])
