"""The swarm in CI. Replay a failing seed with `python -m tests.swarm replay SEED`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.swarm.fleets import FLIGHT_SHAPES
from tests.swarm.seeds import (
    BARE_SEEDS,
    CUT_SEEDS,
    EXCHANGE_SEEDS,
    FIRST_BOOKING_SEED,
    FIRST_GROWN,
    FIRST_LAGGING,
    FIRST_OVERLOADED,
    FIRST_READING,
    FIRST_REMOVING,
    FIRST_SHARDED,
    FIRST_SURGE,
    FIRST_UNEVEN,
    FIRST_VARIED,
    FLIGHT_SEEDS,
    GROUND_SEEDS,
    LONG_OUTAGE_SEEDS,
    LOW_SPEED_SEEDS,
    MIXED_SEEDS,
    ORBIT_SEEDS,
    ROSTER_SEEDS,
    SLOW_PLAN_SEEDS,
    WEATHER_SEEDS,
    play,
)

SEEDS, BATCH = 240, 12
OVERLOADED_SEEDS = 6
BOOKING_SEEDS = 48
VARIED_SEEDS = 48


def problems(seeds: range) -> dict[int, list[str]]:
    return {result.seed: result.problems[:3] for result in map(play, seeds) if result.problems}


@pytest.mark.parametrize(
    "first", [*range(0, SEEDS, BATCH), *range(FIRST_BOOKING_SEED, FIRST_BOOKING_SEED + BOOKING_SEEDS, BATCH)]
)
def test_every_promise_holds(first: int) -> None:
    assert problems(range(first, first + BATCH)) == {}


@pytest.mark.parametrize("seed", range(FIRST_OVERLOADED, FIRST_OVERLOADED + OVERLOADED_SEEDS))
def test_every_promise_holds_in_an_overloaded_fleet(seed: int) -> None:
    result = play(seed)
    assert result.problems == []
    assert result.figures["refused"] > 0


@pytest.mark.parametrize("first", [FIRST_SURGE, FIRST_SURGE + BATCH, EXCHANGE_SEEDS.start])
def test_every_promise_holds_while_jobs_move_others(first: int) -> None:
    results = [play(seed) for seed in range(first, first + BATCH)]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["moved"] for result in results) > 0


@pytest.mark.parametrize("first", range(FIRST_VARIED, FIRST_VARIED + VARIED_SEEDS, BATCH))
def test_every_promise_holds_in_a_world_that_varies(first: int) -> None:
    assert problems(range(first, first + BATCH)) == {}


@pytest.mark.parametrize("first", [FLIGHT_SEEDS.start, FLIGHT_SEEDS.start + len(FLIGHT_SEEDS) // 2])
def test_every_promise_and_flight_limit_holds(first: int) -> None:
    assert problems(range(first, first + len(FLIGHT_SHAPES))) == {}


@pytest.mark.parametrize("first", ORBIT_SEEDS[: 2 * BATCH : BATCH])
def test_every_promise_holds_while_orbits_change(first: int) -> None:
    assert problems(range(first, first + BATCH)) == {}


@pytest.mark.parametrize("first", ROSTER_SEEDS[: 2 * BATCH : BATCH])
def test_every_promise_holds_while_nodes_join_and_leave(first: int) -> None:
    assert problems(range(first, first + BATCH)) == {}


def test_every_promise_holds_with_processors_on_the_ground() -> None:
    assert problems(GROUND_SEEDS[:14]) == {}


@pytest.mark.parametrize("added", [0, FIRST_SHARDED, FIRST_REMOVING, len(GROUND_SEEDS) // 2])
def test_every_promise_holds_for_jobs_that_read_other_jobs_products(added: int) -> None:
    results = [play(FIRST_READING + added + seed) for seed in GROUND_SEEDS[:7]]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["readers_delivered"] for result in results) > 0


@pytest.mark.parametrize("first", [FIRST_GROWN, FIRST_GROWN + GROUND_SEEDS.start])
def test_every_promise_holds_while_outputs_grow_into_fragments(first: int) -> None:
    assert problems(range(first, first + BATCH)) == {}


@pytest.mark.parametrize(
    "first",
    [0, BATCH, 2 * BATCH, FIRST_SURGE, FIRST_LAGGING]
    + [family.start for family in (GROUND_SEEDS, FLIGHT_SEEDS, ORBIT_SEEDS, EXCHANGE_SEEDS)],
)
def test_every_promise_holds_while_shards_die_and_freeze(first: int) -> None:
    results = [play(FIRST_SHARDED + seed) for seed in range(first, first + BATCH)]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["shards lost"] for result in results) > 0
    assert sum(result.figures["controllers kept"] for result in results) > 0


def test_every_promise_holds_with_shards_at_a_low_speed() -> None:
    first = FIRST_SHARDED + LOW_SPEED_SEEDS.start
    assert problems(range(first, first + 3)) == {}


@pytest.mark.parametrize("first", [0, GROUND_SEEDS.start])
def test_every_promise_holds_while_stations_lag(first: int) -> None:
    assert problems(range(FIRST_LAGGING + first, FIRST_LAGGING + first + BATCH)) == {}


@pytest.mark.parametrize("first", [0, FIRST_SHARDED])
def test_every_promise_holds_while_clocks_differ_and_disks_are_slow(first: int) -> None:
    assert problems(range(FIRST_UNEVEN + first, FIRST_UNEVEN + first + BATCH)) == {}


def test_every_promise_holds_under_night_and_cloud() -> None:
    results = [play(seed) for seed in WEATHER_SEEDS[4:10]]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["cloudy"] for result in results) > 0


@pytest.mark.parametrize("seed", LOW_SPEED_SEEDS[:3])
def test_every_promise_holds_at_a_low_speed(seed: int) -> None:
    assert play(seed).problems == []


@pytest.mark.parametrize(
    "family",
    [LONG_OUTAGE_SEEDS, CUT_SEEDS, SLOW_PLAN_SEEDS, BARE_SEEDS, MIXED_SEEDS],
    ids=["long outages", "one-way cuts", "slow plans", "bare fleets", "several at once"],
)
def test_every_promise_holds_under_hardship(family: range) -> None:
    assert problems(family[:6]) == {}


def test_surplus_copies_are_deleted_in_time_in_an_overloaded_sparse_fleet() -> None:
    assert play(41_731_009).problems == []


def test_a_lone_piece_gets_a_spare_in_a_tight_fleet_under_a_surge() -> None:
    assert play(4_921_893).problems == []


def test_a_leader_that_has_slept_through_a_version_does_not_refuse_the_next() -> None:
    assert play(1_080_750_050).problems == []


def test_one_seed_gives_one_result_in_any_process() -> None:
    seeds = range(18)
    script = f"from tests.swarm.seeds import play; print(*(play(seed).digest for seed in reversed({seeds})))"
    elsewhere = subprocess.run(
        [sys.executable, "-c", script],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "1234"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert elsewhere.stdout.split()[::-1] == [play(seed).digest for seed in seeds]


def test_the_command_plays_each_seed_once_on_dask() -> None:
    command = [sys.executable, "-m", "tests.swarm", "run", "--first", "6", "--seeds", "3", "--workers", "2"]
    said = subprocess.run(
        command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=True
    ).stdout
    assert said.startswith(f"{sum(play(seed).figures['jobs'] for seed in range(6, 9))} jobs")
    assert "0 of 3 seeds failed" in said
