import asyncio
import signal
import time

import pytest
import uvloop
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.model.fleets.fleet import Settings
from overfly.model.ports import sleep
from overfly.runtime.clock import MissionClock
from overfly.runtime.overrun import (
    MANY_ROUNDS,
    ONE_ROUNDS,
    ROUNDS,
    SLOWEST_SHARE,
    Governor,
    OverrunWatch,
    guarded_for,
)
from tests.dtn.samples import FLEET


def speeds(lagging: list[int]) -> list[float]:
    """Given how many of 100 nodes lag in each round."""
    governor, lags, chosen = Governor(120, 100), [0] * 100, []
    for count in lagging:
        lags = [lag + (node < count) for node, lag in enumerate(lags)]
        chosen.append(governor.round(lags))
    return chosen


def test_hiccups_cost_no_speed() -> None:
    assert set(speeds([*[100] * (MANY_ROUNDS - 1), *[0] * ROUNDS] * 5)) == {120}
    assert set(speeds([*[1] * (ONE_ROUNDS - 1), *[0] * ROUNDS] * 5)) == {120}


def test_lasting_lag_slows_the_clock_until_it_has_passed() -> None:
    for lagging in (1, 50):
        chosen = speeds([lagging, lagging, lagging, 0] * 6 + [0] * 60)
        assert min(chosen) < 60
        assert chosen[-1] == 120


@pytest.mark.parametrize(
    ("speed", "window_s", "factor"),
    [(1, 600, 1), (120, 600, 1), (300, 600, 2.5), (9000, 600, 3), (300, 20, 1)],
)
def test_guards_grow_with_the_speed_as_far_as_the_contact_plan_has_room(
    speed: float, window_s: float, factor: float
) -> None:
    fleet = replace(FLEET, crosslink=replace(FLEET.crosslink, max_window_s=window_s))
    guarded = guarded_for(fleet, speed)
    assert guarded.settings.close_guard_s == factor * fleet.settings.close_guard_s
    assert guarded.settings.access_guard_s == factor * fleet.settings.access_guard_s
    assert guarded.settings.step_guard_s + 0.5 == factor * (fleet.settings.step_guard_s + 0.5)
    assert guarded.margin_s == fleet.margin_s


def test_lag_that_never_ends_brings_the_clock_to_a_crawl_from_which_it_comes_back() -> None:
    chosen = speeds([*[50] * 60, *[0] * 100])
    assert chosen[59] < 1.3
    assert chosen[60] < 1.2 * chosen[59]
    assert chosen[70] > 2 * chosen[59]
    assert chosen[-1] == 120


def test_a_backlog_of_a_few_seconds_does_not_bring_the_clock_to_a_crawl() -> None:
    chosen = speeds([*[50] * 12, *[0] * 30])
    assert 25 < min(chosen) < 60
    assert 90 < chosen[18] < 110
    assert chosen[-1] == 120


@pytest.mark.parametrize("bearable", [30, 60, 90])
def test_the_clock_stays_near_what_the_host_can_bear(bearable: float) -> None:
    """The host falls behind by what it cannot bear, and lags until it has caught up."""
    governor, behind, lagged, chosen = Governor(120, 100), 0.0, 0, []
    for _ in range(400):
        behind = max(0.0, behind + governor.speed - bearable)
        lagged += behind > bearable / 2
        chosen.append(governor.round([lagged] * 100))
    assert 0.5 * bearable < min(chosen[100:]) <= max(chosen[100:]) < 1.25 * bearable


def test_a_speed_far_beyond_the_host_is_never_tried() -> None:
    """All nodes lag above speed 500. Two seconds at the speed that was asked for would be eleven hours."""
    governor, lagged, chosen = Governor(20_000, 100), 0, []
    for _ in range(200):
        chosen.append(governor.speed)
        lagged += governor.speed > 500
        governor.round([lagged] * 100)
    assert 500 < max(chosen) < 600


def test_a_node_that_stalls_for_seconds_at_a_time_slows_the_clock() -> None:
    governor, lagged = Governor(120, 100), 0
    for number in range(1, 13):
        lagged += 4 * (number % 4 == 0)
        governor.round([lagged] + [0] * 99)
    assert governor.speed < 120


def test_a_stall_names_each_job_once_and_a_pause_is_not_one() -> None:
    async def scenario() -> None:
        clock, jobs, named, lags = MissionClock(100), ["a"], [], []
        OverrunWatch(clock, Settings(), lambda: jobs, lambda _, keys: named.append(keys), lags.append)
        clock.notice_freezes(60)
        clock.run()
        await asyncio.sleep(0.03)

        async def stall(*, paused: bool = False) -> None:
            woken = sleep(clock, 1)
            time.sleep(0.1)
            if paused:
                signal.raise_signal(signal.SIGCONT)
            await awaited(woken)

        await stall(paused=True)
        assert (len(lags), named) == (0, [])
        await stall()
        await stall()
        jobs.append("b")
        await stall()
        assert (len(lags), named) == (3, [["a"], [], ["b"]])

    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
    try:
        uvloop.run(scenario())
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def test_a_station_reports_a_short_stall_but_only_a_long_one_weighs_on_the_clock() -> None:
    async def scenario(command_guard_s: float) -> tuple[bool, bool]:
        clock, named, lags = MissionClock(100), [], []
        settings, report = Settings(command_guard_s=command_guard_s), lambda _, keys: named.append(keys)
        OverrunWatch(clock, settings, lambda: ["a"], report, lags.append, on_ground=True)
        clock.run()
        woken = sleep(clock, 1)
        time.sleep(0.15)
        await awaited(woken)
        return bool(named), bool(lags)

    assert uvloop.run(scenario(command_guard_s=3600)) == (True, False)
    assert uvloop.run(scenario(command_guard_s=4)) == (True, True)


def test_a_few_lags_that_lose_a_station_its_slots_slow_the_clock() -> None:
    """However long a leader's lag may be in a fleet that processes only in orbit."""

    async def stall(lags: list[float]) -> None:
        clock, settings = MissionClock(100), Settings(command_guard_s=3600)
        OverrunWatch(clock, settings, list, lambda *_: None, lags.append, on_ground=True, has_slots=True)
        clock.run()
        woken = sleep(clock, 1)
        time.sleep(0.16)
        await awaited(woken)

    governor, lags = Governor(100, 100), [0.0]
    for number in range(1, 10):
        if number % 3 == 0:
            uvloop.run(stall(lags))
        governor.round([sum(lags)] + [0] * 99)
    assert governor.speed < 100


def test_lags_that_cost_a_site_the_lead_slow_the_clock_until_they_stop() -> None:
    """At a low speed they are short in mission time. Leaders then deposed each other for hours of it."""

    async def stall(lags: list[float]) -> None:
        clock, settings = MissionClock(20), Settings(command_guard_s=3600)
        OverrunWatch(clock, settings, list, lambda *_: None, lags.append, on_ground=True)
        clock.run()
        woken = sleep(clock, 1)
        time.sleep(1.3)
        await awaited(woken)

    governor, lags = Governor(20, 100), [0.0]
    uvloop.run(stall(lags))
    chosen = [governor.round([sum(lags) * min(number // 20, 8)] + [0] * 99) for number in range(250)]
    assert max(chosen[160:180]) < 5
    assert chosen[-1] == 20


def test_stalls_that_keep_coming_never_take_the_clock_below_its_slowest_speed() -> None:
    governor = Governor(120, 100)
    chosen = [governor.round([ROUNDS * (1 + number // 10)] + [0] * 99) for number in range(1200)]
    assert min(chosen) == pytest.approx(120 * SLOWEST_SHARE)
