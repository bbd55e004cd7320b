"""Samples the leader's stack by processor time, and gives the leader its core and its handicap.

An outside profiler would also count the waits for a core.
"""

import os
import signal
import time
from collections import Counter
from collections.abc import Iterator
from types import CodeType, FrameType

from benchmarks.stage.direction import Backstage
from benchmarks.stage.duties import duty_of
from overfly.ground.site import SiteCore

_EVERY_CPU_S = 0.004
_MOST_CREDIT_S = 0.02
"""A sleep that was too long shortens the next ones by at most this."""


class Profiler:
    def __init__(self, backstage: Backstage, core: SiteCore) -> None:
        self._direction, self._core = backstage.direction, core
        self._shared_cores = os.sched_getaffinity(0)
        self._own_cores = self._shared_cores if backstage.leader_core is None else {backstage.leader_core}
        self._statistics = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._cpu_s, self._queued_s, self._debt_s = time.thread_time(), self._queued_so_far_s(), 0.0
        self._leads = self._is_sampling = False
        self._duties = Counter[str]()
        signal.signal(signal.SIGPROF, self._sample)
        signal.siginterrupt(signal.SIGPROF, False)
        signal.setitimer(signal.ITIMER_PROF, _EVERY_CPU_S, _EVERY_CPU_S)

    def duties(self) -> dict[str, float]:
        """Return the processor time that each duty has taken while this site led."""
        return dict.copy(self._duties)

    def _sample(self, _: int, frame: FrameType | None) -> None:
        if self._is_sampling:
            return
        self._is_sampling = True
        # A signal may come in the middle of anything, so this reads only fields, and calls nothing of the site's.
        election, now_s = self._core._election, self._core.host.clock._latest_s
        leads = bool(election._leader or election.recovering_term)
        if leads != self._leads:
            self._leads = leads
            os.sched_setaffinity(0, self._own_cores if leads else self._shared_cores)
        used_s, queued_s = time.thread_time() - self._cpu_s, self._queued_so_far_s() - self._queued_s
        if leads:
            self._duties[duty_of(_codes(frame))] += used_s
            if now_s >= self._direction.handicap_from_s:
                self._sleep(used_s * (self._direction.handicap - 1) - queued_s)
        self._cpu_s, self._queued_s, self._is_sampling = time.thread_time(), self._queued_so_far_s(), False

    def _sleep(self, owed_s: float) -> None:
        began_s, self._debt_s = time.monotonic(), self._debt_s + owed_s
        if self._debt_s > 0:
            time.sleep(self._debt_s)
        self._debt_s = max(-_MOST_CREDIT_S, self._debt_s - (time.monotonic() - began_s))

    def _queued_so_far_s(self) -> float:
        """Return for how long this thread has waited for a core. That counts towards its handicap."""
        return int(os.pread(self._statistics, 100, 0).split()[1]) / 1e9


def _codes(frame: FrameType | None) -> Iterator[CodeType]:
    while frame:
        yield frame.f_code
        frame = frame.f_back
