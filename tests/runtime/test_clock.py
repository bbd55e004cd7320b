import asyncio
import math
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import uvloop
from hypothesis import given
from hypothesis import strategies as st

from overfly.model.timeouts import ROUND_WALL_S, TICK_WALL_S
from overfly.runtime.clock import NOTICE_WALL_S, MissionClock


async def reach(clock: MissionClock, time_s: float) -> None:
    reached = asyncio.Event()
    clock.at(time_s, reached.set)
    await asyncio.wait_for(reached.wait(), 60)


def test_it_stands_until_another_holder_of_the_file_lets_it_go(tmp_path: Path) -> None:
    async def scenario() -> None:
        launcher = MissionClock.create(tmp_path / "clock", 300, start_s=500)
        node, fired = MissionClock.open(tmp_path / "clock"), []
        node.at(501, lambda: fired.append(node.now()))
        await reach(node, 500)
        await asyncio.sleep(0.06)
        assert (node.now(), node.speed, fired) == (500, 300, [])
        launcher.run()
        await reach(node, 502)
        assert 501 <= fired[0] <= launcher.now()

    uvloop.run(scenario())


def test_timers_fire_in_order_and_never_early() -> None:
    async def scenario() -> None:
        clock = MissionClock(300)
        fired: list[tuple[float, int, float]] = []

        def note(time_s: float, turn: int) -> None:
            fired.append((time_s, turn, clock.now()))

        for turn in range(400):
            clock.at(time_s := turn * 37 % 200 / 7, partial(note, time_s, turn))
        clock.run()
        await reach(clock, 30)
        assert len(fired) == 400
        assert fired == sorted(fired)
        assert all(now_s >= time_s for time_s, _, now_s in fired)

    uvloop.run(scenario())


def test_a_callback_that_raises_is_reported_and_stops_no_other() -> None:
    async def scenario() -> None:
        errors: list[object] = []
        asyncio.get_running_loop().set_exception_handler(
            lambda _, context: errors.append(context["exception"])
        )
        clock = MissionClock(1)
        clock.at(0, [].pop)
        await reach(clock, 0)
        assert [type(error) for error in errors] == [IndexError]

    uvloop.run(scenario())


def test_a_rest_ends_with_a_timer_once_it_may_or_else_by_itself() -> None:
    async def scenario() -> None:
        clock = MissionClock(100)
        clock.run()
        for least_wall_s in (0, 600):
            resting = asyncio.create_task(clock.rest(least_wall_s, 1200))
            await reach(clock, clock.now() + 1)
            await reach(clock, clock.now() + 1)
            assert resting.done() == (least_wall_s == 0)
        resting.cancel()
        await asyncio.wait([resting])
        await asyncio.wait_for(clock.rest(0, 0.01), 60)

    uvloop.run(scenario())


def test_slowing_and_stopping_move_time_on_without_a_jump_back(tmp_path: Path) -> None:
    async def scenario() -> None:
        launcher = MissionClock.create(tmp_path / "clock", 1000, start_s=0)
        readings = []
        for speed in (1000, 10, 0, 5000, 0):
            launcher.run(speed)
            assert launcher.speed == min(speed or 1000, 1000)
            for _ in range(20):
                await asyncio.sleep(0.003)
                readings.append(MissionClock.open(tmp_path / "clock").now())
        assert readings == sorted(readings)
        await asyncio.sleep(0.03)
        assert readings[-1] == launcher.now() > 0
        launcher.run(100)
        await reach(launcher, readings[-1] + 1)

    uvloop.run(scenario())


SLEEPER = """
import sys, threading, time
from pathlib import Path
from overfly.runtime.clock import MissionClock, hold_sigcont
hold_sigcont()
for _ in range(4):  # as a node has
    threading.Thread(target=time.sleep, args=[600], daemon=True).start()
clock = MissionClock.open(Path(sys.argv[1]))
clock.notice_freezes(float(sys.argv[2]))
before_s = clock.frozen_s
for _ in sys.stdin:
    print(clock.frozen_s - before_s, flush=True)
"""


@pytest.mark.parametrize(
    ("stopped", "beat_wall_s", "away_wall_s", "is_frozen"),
    [(True, 600, 0.005, True), (False, 600, 0.3, False), (False, 0, 0.3, True)],
    ids=["the shortest stop", "a gap within its beat", "a frozen machine gets no signal"],
)
def test_a_process_counts_all_the_time_that_it_was_frozen(
    tmp_path: Path, stopped: bool, beat_wall_s: float, away_wall_s: float, is_frozen: bool
) -> None:
    MissionClock.create(tmp_path / "clock", 120, start_s=0).run()
    command = [sys.executable, "-c", SLEEPER, str(tmp_path / "clock"), str(beat_wall_s)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:

        def frozen_s() -> float:
            print(file=node.stdin, flush=True)
            return float(node.stdout.readline())

        frozen_s()
        time.sleep(NOTICE_WALL_S)
        for _ in range(50 if stopped else 1):
            before_s = frozen_s()
            if stopped:
                node.send_signal(signal.SIGSTOP)
            time.sleep(away_wall_s)
            print(file=node.stdin, flush=True)  # It reads the clock the moment that it can.
            if stopped:
                node.send_signal(signal.SIGCONT)
            lost_s = float(node.stdout.readline()) - before_s
            assert lost_s >= 120 * away_wall_s if is_frozen else lost_s == 0


def test_it_stands_while_nobody_renews_its_lease_and_then_goes_on_from_there(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    wall_s = [1000.0]
    monkeypatch.setattr("overfly.runtime.clock.time", SimpleNamespace(monotonic=lambda: wall_s[0]))
    launcher = MissionClock.create(tmp_path / "clock", 100, start_s=0)
    site = MissionClock.open(tmp_path / "clock")

    def after(more_wall_s: float) -> float:
        wall_s[0] += more_wall_s
        site.extend(0)
        return site.now() + 100 * NOTICE_WALL_S

    launcher.renew()
    launcher.run()
    assert [after(0.5) for _ in range(10)][-1] == pytest.approx(500), "only the launcher is paused"
    assert (after(70), after(0.5)) == pytest.approx((600, 600)), "the whole host was frozen"
    launcher.renew()
    assert (after(0), after(0.5)) == pytest.approx((600, 650))


class HandLoop:
    """The wall time, and an event loop with room for a clock's one alarm. The test turns both."""

    def __init__(self) -> None:
        self.wall_s, self.wake_ups = 1000.0, 0
        self._due_s, self._alarm = math.inf, lambda: None

    def monotonic(self) -> float:
        return self.wall_s

    def get_running_loop(self) -> "HandLoop":
        return self

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> "HandLoop":
        self._due_s, self._alarm = self.wall_s + delay_s, callback
        return self

    def cancel(self) -> None:
        self._due_s = math.inf

    def run_for(self, wall_s: float) -> None:
        until_s = self.wall_s + wall_s
        while self._due_s <= until_s:
            self.wall_s, self._due_s, self.wake_ups = self._due_s, math.inf, self.wake_ups + 1
            self._alarm()
        self.wall_s = until_s


def tick(every_s: float, changes: list[tuple[float, float, bool]]) -> tuple[list[float], int]:
    """Return how late each of a row of timers fires, and how often the process wakes.

    Each change has a pace, the wall time for which that is kept, and whether the clock is held meanwhile.
    """
    loop, late_s = HandLoop(), []
    with mock.patch.multiple("overfly.runtime.clock", time=loop, asyncio=loop):
        clock = MissionClock(240)

        def fire(due_s: float) -> None:
            late_s.append(clock.now() - due_s)
            clock.at(next_s := clock.now() + every_s, partial(fire, next_s))

        clock.set_pace(changes[0][0])
        clock.at(every_s, partial(fire, every_s))
        for pace, for_wall_s, is_held in changes:
            clock.set_pace(pace)
            clock.run(0 if is_held else pace)
            loop.run_for(for_wall_s)
    return late_s, loop.wake_ups


@pytest.mark.parametrize("creep", [1, 1.002, 1.02])
def test_a_timer_wakes_its_process_once_on_a_slowed_clock(creep: float) -> None:
    late_s, wake_ups = tick(19, [(60 * creep**number, ROUND_WALL_S, False) for number in range(20)])
    assert 30 <= len(late_s) <= wake_ups <= 1.1 * len(late_s)


@given(
    st.floats(1, 200),
    st.lists(st.tuples(st.floats(2, 300), st.floats(0.03, 0.7), st.booleans()), min_size=1, max_size=20),
)
def test_no_change_of_pace_makes_a_timer_late(
    every_s: float, changes: list[tuple[float, float, bool]]
) -> None:
    assert all(0 <= late_s <= 240 * TICK_WALL_S + 1e-6 for late_s in tick(every_s, changes)[0])


@pytest.mark.parametrize("every_wall_s", [0.04, ROUND_WALL_S])
def test_a_rise_in_pace_waits_for_a_round_and_a_fall_does_not(every_wall_s: float) -> None:
    with mock.patch("overfly.runtime.clock.time", loop := HandLoop()):
        clock, speeds = MissionClock(240), []
        for pace in (60, *[120] * (rises := 1 + math.ceil(ROUND_WALL_S / every_wall_s)), 30):
            clock.set_pace(pace)
            clock.run()
            speeds.append(clock.speed)
            loop.run_for(every_wall_s)
    assert speeds == [*[60] * rises, 120, 30]
