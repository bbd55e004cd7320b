"""Samples the leader's stack by processor time, and gives the leader its core, and it and the shards their handicaps.

An outside profiler would also count the waits for a core.
"""

import os
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from types import CodeType, FrameType

from benchmarks.stage.direction import Backstage, Direction
from benchmarks.stage.duties import duty_of
from overfly.ground.site import SiteCore
from overfly.runtime.clock import MissionClock

_EVERY_CPU_S = 0.004
_MOST_CREDIT_S = 0.02
"""A sleep that was too long shortens the next ones by at most this."""


class _Handicap:
    """Makes this thread seem to have a slower processor, by sleeping for a multiple of the time that it has used."""

    def __init__(self, times: float, from_s: float, sample: Callable[[FrameType | None], None]) -> None:
        self._times, self._from_s, self._sample = times, from_s, sample
        self._statistics = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._debt_s, self._is_sampling = 0.0, False
        self._count_anew()
        signal.signal(signal.SIGPROF, self._interrupt)
        signal.siginterrupt(signal.SIGPROF, False)
        signal.setitimer(signal.ITIMER_PROF, _EVERY_CPU_S, _EVERY_CPU_S)

    @property
    def used_s(self) -> float:
        """The processor time since the last sample."""
        return time.thread_time() - self._cpu_s

    def sleep(self, now_s: float) -> None:
        if now_s < self._from_s:
            return
        self._debt_s += self.used_s * (self._times - 1) - (self._queued_so_far_s() - self._queued_s)
        began_s = time.monotonic()
        if self._debt_s > 0:
            time.sleep(self._debt_s)
        self._debt_s = max(-_MOST_CREDIT_S, self._debt_s - (time.monotonic() - began_s))

    def _interrupt(self, _: int, frame: FrameType | None) -> None:
        if not self._is_sampling:
            self._is_sampling = True
            self._sample(frame)
            self._count_anew()
            self._is_sampling = False

    def _count_anew(self) -> None:
        self._cpu_s, self._queued_s = time.thread_time(), self._queued_so_far_s()

    def _queued_so_far_s(self) -> float:
        """Return for how long this thread has waited for a core. That counts towards its handicap."""
        return int(os.pread(self._statistics, 100, 0).split()[1]) / 1e9


def slow_down_shard(direction: Direction, clock: MissionClock) -> None:
    handicap = _Handicap(
        direction.shard_handicap, direction.handicap_from_s, lambda _: handicap.sleep(clock._latest_s)
    )


class Profiler:
    def __init__(self, backstage: Backstage, core: SiteCore) -> None:
        self._core, direction = core, backstage.direction
        self._shared_cores = os.sched_getaffinity(0)
        self._own_cores = self._shared_cores if backstage.leader_core is None else {backstage.leader_core}
        self._leads = False
        self._duties = Counter[str]()
        self._handicap = _Handicap(direction.handicap, direction.handicap_from_s, self._sample)

    def duties(self) -> dict[str, float]:
        """Return the processor time that each duty has taken while this site led."""
        return dict.copy(self._duties)

    def _sample(self, frame: FrameType | None) -> None:
        # A signal may come in the middle of anything, so this reads only fields, and calls nothing of the site's.
        election, now_s = self._core._election, self._core.host.clock._latest_s
        leads = bool(election._leader or election.recovering_term)
        if leads != self._leads:
            self._leads = leads
            os.sched_setaffinity(0, self._own_cores if leads else self._shared_cores)
        if leads:
            used_s = self._handicap.used_s
            self._handicap.sleep(now_s)
            self._duties[duty_of(_codes(frame))] += used_s


def _codes(frame: FrameType | None) -> Iterator[CodeType]:
    while frame:
        yield frame.f_code
        frame = frame.f_back
