from types import SimpleNamespace

import pytest

from overfly.ground.network.speeds import Speeds

SPEED, TICK_WALL_S = 100, 0.25


@pytest.mark.parametrize("ticks_in_the_stand", [0, 24], ids=["frozen with its host", "awake"])
@pytest.mark.parametrize("ticks_since", [0, 1, 8])
def test_a_wait_counts_no_time_for_which_the_clock_stood(ticks_in_the_stand: int, ticks_since: int) -> None:
    clock = SimpleNamespace(mission_s=0.0, wall_s=0.0)
    host = SimpleNamespace(
        now=lambda: clock.mission_s, wall_s=lambda: clock.wall_s, speed=SPEED, is_in_cluster=False
    )
    speeds = Speeds(host)

    def run(ticks: int, speed: float) -> None:
        for _ in range(ticks):
            clock.wall_s += TICK_WALL_S
            clock.mission_s += speed * TICK_WALL_S
            speeds.tick(has_woken=False)

    run(100, SPEED)
    assert speeds.passed_s(10, clock.mission_s, 0) == 10 * SPEED
    tried_wall_s, tried_s = clock.wall_s, clock.mission_s
    run(4, SPEED)
    run(ticks_in_the_stand, 0)
    clock.wall_s += (24 - ticks_in_the_stand) * TICK_WALL_S
    run(ticks_since, SPEED)
    passed_s = speeds.passed_s(clock.wall_s - tried_wall_s, clock.mission_s, 0)
    assert passed_s <= clock.mission_s - tried_s + 1e-6
    assert ticks_since == 1 or passed_s == pytest.approx(clock.mission_s - tried_s)
