"""The mission clock, which all processes of a host share, and timers on it.

- The clock is a few numbers in a small memory-mapped file. It stands at its start time until `run` is called, and
  then follows the host's monotonic clock.
- One process may slow it, stop it and restart it. Each change takes effect after a short notice, so that time never
  jumps and every sleeping process sees the change in time.
- The *pace* is the speed that the clock keeps while it is not stopped. A rise in it is announced a whole round ahead.
  So a process can sleep until its timer is due, and need not wake early in case the clock has sped up.
- That process and the control sites may hold the clock on a *lease*, which any of them renews. If they all fail to, as
  when the whole host is frozen, the clock stands until that process lets it go on.
- In a cluster of several hosts, that process keeps the clock aligned with the wall clock instead. Mission time then
  does jump if the wall clock steps forward. If that is set back, mission time stands. `stepped_s` tells of either
  step, if it is longer than ground control lets clocks differ by.
- Timers fire in order of time, and then in the order in which they were set. They never fire early and never busy-wait:
  the event loop's timers count whole milliseconds and may wake early, so a wait is rounded up and checked on waking.
- The clock also measures how long a process was frozen. A process that was stopped receives SIGCONT, and was frozen for
  at most the time since it last read the clock. If the whole machine was frozen there is no signal, and the only sign
  is a long gap between two readings.
"""

import asyncio
import heapq
import itertools
import math
import mmap
import signal
import struct
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Self

from overfly.ground.network.clocks import TOLERATED_S, tolerated_s
from overfly.model.timeouts import ROUND_WALL_S, SILENT_WALL_S, TICK_WALL_S, TURN_WALL_S

NOTICE_WALL_S = 0.025
"""The wall time from announcing a change of the clock's speed until the change takes effect."""
_RISE_WALL_S = ROUND_WALL_S - TURN_WALL_S + NOTICE_WALL_S
"""The same for a rise in its pace, which is made in the next round, even if that comes a little early."""
STALL_S, STALL_WALL_S = 2.0, 0.25
"""The mission time and wall time that a stall must both exceed to count as a freeze, and not as mere slowness."""

_CONTINUED = (int(signal.SIGCONT),)
_HEAD = struct.Struct("ddB7x")
"""The header of the clock's file: the full speed, the start time, and which of the two rate records is current."""
_IN_FORCE = 16
_RATE = struct.Struct("dddd")
"""A rate record: the monotonic and mission time of the latest change of speed, and the speed before and after it."""
_NUMBER = struct.Struct("d")
_PACES, _PACES_AT = struct.Struct("ddd"), _HEAD.size + 2 * _RATE.size
"""The next pace, the monotonic time from which it may hold, and the present pace."""
_PACE_AT = _PACES_AT + 2 * _NUMBER.size
_STEPPED_AT = _PACE_AT + _NUMBER.size
_HOLDERS = 8
_LEASES, _LEASES_AT = struct.Struct(f"{_HOLDERS}d"), _STEPPED_AT + _NUMBER.size
"""The monotonic time until which each holder has let the clock run. The first is the process that controls it."""


def hold_sigcont() -> None:
    """Block SIGCONT, so that the clock can poll for it. Call this before any thread starts.

    The clock uses SIGCONT to detect that the process was paused. A signal handler may run on any thread, and so might
    run only after the clock has been read again.
    """
    signal.pthread_sigmask(signal.SIG_BLOCK, _CONTINUED)


def _standing(speed: float, start_s: float) -> bytes:
    rates, leases = 2 * _RATE.pack(0, start_s, 0, 0), _LEASES.pack(math.inf, *[0] * (_HOLDERS - 1))
    paces = _PACES.pack(speed, 0, speed)
    return _HEAD.pack(speed, start_s, 0) + rates + paces + _NUMBER.pack(-math.inf) + leases


class MissionClock:
    """The mission clock and its timers, for a real process. It implements the `NodeClock` port."""

    def __init__(self, speed: float, start_s: float = 0.0, page: mmap.mmap | None = None) -> None:
        """Make a clock that is stopped at `start_s`, and whose full speed is `speed`.

        `page` is the shared memory that `create` and `open` supply. Without it, the clock is private to this process.
        """
        self._full_speed = speed
        self._page = page or bytearray(_standing(speed, start_s))
        self._rates: list[Callable[[], tuple[float, float, float, float]]] = [
            partial(_RATE.unpack_from, self._page, _HEAD.size + n * _RATE.size) for n in (0, 1)
        ]
        self._latest_s = start_s
        self._leased_wall_s = -math.inf
        """The clock is known to run until this monotonic time, without another look at the leases."""
        self._frozen_s = 0.0
        self._min_gap_s = self._max_gap_s = math.inf
        self._woken_s = -math.inf
        self._timers: list[tuple[float, int, float, Callable[[], None]]] = []
        self._order = itertools.count()
        self._alarm: asyncio.Handle | None = None
        self._alarm_s = math.inf
        self._rested: asyncio.Future[None]
        self._rested_wall_s = math.inf
        """From this monotonic time on, any timer ends the present `rest`."""
        self._tolerance_s = math.inf
        self._on_late: Callable[[float], None] | None = None

    @classmethod
    def create(cls, path: Path, speed: float, start_s: float) -> Self:
        path.unlink(missing_ok=True)
        path.write_bytes(_standing(speed, start_s))
        return cls.open(path)

    @classmethod
    def open(cls, path: Path) -> Self:
        with path.open("r+b") as file:
            page = mmap.mmap(file.fileno(), 0)
        speed, start_s, _ = _HEAD.unpack_from(page)
        return cls(speed, start_s, page)

    def run(self, speed: float = math.inf) -> None:
        """Run the clock at its pace, or at `speed` if that is lower. Speed 0 stops the clock."""
        speed = min(speed, _NUMBER.unpack_from(self._page, _PACE_AT)[0])
        self._resume_if_lapsed()
        change_wall_s, change_s, before, after = self._rate()
        if speed == after:
            return
        wall_s = time.monotonic()
        if wall_s >= change_wall_s:
            change_s += (wall_s + NOTICE_WALL_S - change_wall_s) * after
            change_wall_s, before = wall_s + NOTICE_WALL_S, after
        self._set_rate(change_wall_s, change_s, before, speed)

    def set_pace(self, speed: float) -> None:
        """Set the pace that `run` takes up. A rise is only announced, and is made by a call a round later."""
        speed, wall_s = min(speed, self._full_speed), time.monotonic()
        announced, from_wall_s, pace = _PACES.unpack_from(self._page, _PACES_AT)
        is_due = wall_s + NOTICE_WALL_S >= from_wall_s
        # Readers take no lock. They read the three numbers in the other order, so any mix that they see is safe.
        self._store(_PACE_AT, min(speed, announced if is_due else pace))
        if is_due and speed > announced:
            self._store(_PACES_AT + _NUMBER.size, wall_s + _RISE_WALL_S)
        self._store(_PACES_AT, speed if is_due else min(speed, announced))

    def renew(self) -> None:
        """Let the clock run for `SILENT_WALL_S` from now. Only the process that controls the clock calls this."""
        self._store(_LEASES_AT, self._resume_if_lapsed() + SILENT_WALL_S)

    def extend(self, site: int) -> None:
        """Renew a lease that has not lapsed, for the control site with this number."""
        if site + 1 < _HOLDERS and (wall_s := time.monotonic()) < self._lease_wall_s():
            self._store(_LEASES_AT + (site + 1) * _NUMBER.size, wall_s + SILENT_WALL_S)

    def align(self, reference: Callable[[], float]) -> None:
        """Run at full speed in step with the clock `reference`: jump forward if that is ahead, or wait if behind."""
        before_wall_s, reference_s, wall_s = time.monotonic(), reference(), time.monotonic()
        if wall_s - before_wall_s > TICK_WALL_S:
            return  # This process was descheduled between the readings.
        change_wall_s, change_s, _, after = self._rate()
        off_s = change_s + (wall_s - change_wall_s) * after - reference_s
        if not after or abs(off_s) > 2 * TICK_WALL_S * after:
            now_s, notice_s = self.now(), NOTICE_WALL_S * self._full_speed
            # Before its start, a cluster's clock waits at 0. Other processes may have read a little more than `now_s`.
            if now_s > 0 and now_s - reference_s > max(TOLERATED_S, notice_s):
                self._store(_STEPPED_AT, now_s + notice_s)
            elif after and reference_s - now_s > tolerated_s(self):
                self._store(_STEPPED_AT, reference_s)
            self._set_rate(wall_s + (now_s - reference_s) / self._full_speed, now_s, 0, self._full_speed)

    def stepped_s(self) -> float:
        """Return the time up to which this clock's readings say nothing, since it has stood or jumped."""
        return float(_NUMBER.unpack_from(self._page, _STEPPED_AT)[0])

    @property
    def running(self) -> bool:
        return self._rate()[3] > 0

    @property
    def speed(self) -> float:
        """The present speed, or while the clock is stopped, the speed at which it will go on."""
        return self._rates[self._page[_IN_FORCE]]()[3] or _NUMBER.unpack_from(self._page, _PACE_AT)[0]

    @property
    def full_speed(self) -> float:
        return self._full_speed

    def now(self) -> float:
        # The leases are read before the rate, since `renew` writes them in the other order.
        if (wall_s := time.monotonic()) > self._leased_wall_s:
            wall_s = self._within_lease(wall_s)
        # This is `_at_wall`, without a call. A satellite reads the clock for a twentieth of its time.
        change_wall_s, change_s, before, after = self._rates[self._page[_IN_FORCE]]()
        now_s = change_s + (wall_s - change_wall_s) * (after if wall_s > change_wall_s else before)
        if now_s - self._latest_s > self._min_gap_s:
            self._cross_gap(now_s)
        elif now_s > self._latest_s:
            self._latest_s = now_s
        return self._latest_s

    @property
    def frozen_s(self) -> float:
        self.now()
        return self._frozen_s

    def notice_freezes(self, beat_wall_s: float) -> None:
        """Start adding the time for which this process is frozen to `frozen_s`.

        The process must have called `hold_sigcont`, and must read the clock at least every `beat_wall_s`.
        """
        self._min_gap_s = TICK_WALL_S * self._full_speed
        self._max_gap_s = beat_wall_s * self._full_speed + max(STALL_S, STALL_WALL_S * self._full_speed)

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        if time_s < math.inf:
            now_s = self.now()
            heapq.heappush(self._timers, (time_s, next(self._order), max(time_s, now_s), callback))
            if time_s < self._alarm_s:
                self._set_alarm(now_s)

    async def rest(self, least_wall_s: float, most_wall_s: float) -> None:
        """Sleep for `most_wall_s`, or until a timer wakes the process anyway once `least_wall_s` have passed.

        Only one task may rest at a time.
        """
        loop = asyncio.get_running_loop()
        self._rested, self._rested_wall_s = loop.create_future(), time.monotonic() + least_wall_s
        latest = loop.call_later(most_wall_s, self._end_rest)
        try:
            await self._rested
        finally:
            self._rested_wall_s = math.inf
            latest.cancel()

    def watch(self, tolerance_s: float, on_late: Callable[[float], None]) -> None:
        """Call `on_late` with a timer's due time whenever that timer is about to fire more than `tolerance_s` late.

        Timers that are late because a signal had paused the process are not reported.
        """
        self._tolerance_s, self._on_late = tolerance_s, on_late

    def _within_lease(self, wall_s: float) -> float:
        self._leased_wall_s = min(self._lease_wall_s(), wall_s + SILENT_WALL_S)
        return min(wall_s, self._leased_wall_s)

    def _at_wall(self, wall_s: float) -> float:
        change_wall_s, change_s, before, after = self._rates[self._page[_IN_FORCE]]()
        wall_s -= change_wall_s
        return change_s + wall_s * (after if wall_s > 0 else before)

    def _lease_wall_s(self) -> float:
        return float(max(_LEASES.unpack_from(self._page, _LEASES_AT)))

    def _resume_if_lapsed(self) -> float:
        """If the lease has lapsed, have the clock go on from where it stands. Return the time of this check."""
        if (lapsed_s := self._lease_wall_s()) < (wall_s := time.monotonic()):
            self._set_rate(wall_s, self._at_wall(lapsed_s), 0, self._rate()[3])
            self._store(_LEASES_AT, wall_s + SILENT_WALL_S)
        return wall_s

    def _store(self, offset: int, number: float) -> None:
        # `pack_into` would clear the bytes first, and readers take no lock.
        memoryview(self._page)[offset : offset + _NUMBER.size].cast("d")[0] = number

    def _cross_gap(self, now_s: float) -> None:
        if stopped := signal.sigtimedwait(_CONTINUED, 0):
            # The process may have been paused after `now_s` was read, so read the clock again.
            now_s = self._woken_s = max(now_s, self._at_wall(self._within_lease(time.monotonic())))
        if stopped or now_s - self._latest_s > self._max_gap_s:
            self._frozen_s += now_s - self._latest_s
        self._latest_s = now_s

    def _rate(self) -> tuple[float, float, float, float]:
        return self._rates[self._page[_IN_FORCE]]()

    def _set_rate(self, change_wall_s: float, change_s: float, before: float, after: float) -> None:
        # Readers take no lock. They see the old record or the new one, and the two agree until the change.
        spare = 1 - self._page[_IN_FORCE]
        _RATE.pack_into(self._page, _HEAD.size + spare * _RATE.size, change_wall_s, change_s, before, after)
        self._page[_IN_FORCE] = spare

    def _set_alarm(self, now_s: float) -> None:
        if self._alarm is not None:
            self._alarm.cancel()
        loop = asyncio.get_running_loop()
        self._alarm_s = self._timers[0][0]
        ahead_s = self._alarm_s - now_s
        if ahead_s <= 0:
            self._alarm = loop.call_soon(self._fire)
            return
        ticks = math.ceil(self._soonest_wall_s(ahead_s) / TICK_WALL_S)
        self._alarm = loop.call_later(max(1, ticks) * TICK_WALL_S, self._fire)

    def _soonest_wall_s(self, ahead_s: float) -> float:
        """Return the shortest wall time in which the clock may advance by `ahead_s`."""
        announced, from_wall_s, pace = _PACES.unpack_from(self._page, _PACES_AT)
        change_wall_s, _, before, after = self._rate()
        if after == self._full_speed:
            return ahead_s / after
        wall_s, since_wall_s = time.monotonic(), 0.0
        speed = max(before, after) if wall_s < change_wall_s else after
        for until_wall_s, most in (
            (NOTICE_WALL_S, speed),
            (max(NOTICE_WALL_S, from_wall_s - wall_s), max(after, pace)),
            (_RISE_WALL_S, max(after, pace, announced)),
        ):
            if ahead_s < (passed_s := most * (until_wall_s - since_wall_s)):
                return since_wall_s + ahead_s / most
            since_wall_s, ahead_s = until_wall_s, ahead_s - passed_s
        return since_wall_s + ahead_s / self._full_speed

    def _end_rest(self) -> None:
        if not self._rested.done():
            self._rested.set_result(None)

    def _fire(self) -> None:
        if time.monotonic() >= self._rested_wall_s:
            self._end_rest()
        # Timers set from here on wait for the loop's next turn, so that sockets are never starved.
        self._alarm, self._alarm_s = None, -math.inf
        now_s, newest = self.now(), next(self._order)
        timers = self._timers
        try:
            while timers and timers[0][0] <= now_s and timers[0][1] < newest:
                _, _, due_s, callback = heapq.heappop(timers)
                if self._on_late is not None and self._woken_s < due_s < now_s - self._tolerance_s:
                    self._on_late(due_s)
                callback()
        finally:
            self._alarm_s = math.inf
            if timers:
                self._set_alarm(self.now())
