"""Measures the processor time and memory of the launcher and all its descendants."""

import contextlib
import resource
import threading
import time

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
            launcher = psutil.Process()
            total_mb = sum(map(_pss_mb, (launcher, *launcher.children(recursive=True))))
            self.peak_memory_mb = max(self.peak_memory_mb, total_mb)
            self._over.wait(max(4 * ROUND_WALL_S, (time.thread_time() - began_s) / _BUSY_SHARE))


def live_cpu_s() -> float:
    """Return the processor time of this process and all its descendants, running or ended."""
    launcher, total_s = psutil.Process(), 0.0
    for process in (launcher, *launcher.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            total_s += sum(process.cpu_times()[:4])
    return total_s


def _pss_mb(process: psutil.Process) -> float:
    """Return a process's proportional set size, in which shared memory is split between those who share it."""
    with contextlib.suppress(psutil.Error):
        return process.memory_full_info().pss / 1e6
    return 0.0


def _cpu_s() -> float:
    used = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in used)
