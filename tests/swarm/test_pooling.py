"""The swarm, while orders share tiles."""

import pytest

from tests.swarm.seeds import (
    FIRST_POOLING,
    FIRST_READING,
    FIRST_REMOVING,
    FIRST_SHARDED,
    FIRST_THRONGING,
    GROUND_SEEDS,
    play,
)


@pytest.mark.parametrize(
    "seeds",
    [
        GROUND_SEEDS[:7],
        [FIRST_REMOVING + seed for seed in GROUND_SEEDS[7:12]],
        [FIRST_READING + FIRST_SHARDED + seed for seed in GROUND_SEEDS[5_000_000:5_000_004]],
    ],
)
def test_orders_that_share_tiles_keep_every_promise(seeds: range) -> None:
    results = [play(FIRST_POOLING + seed) for seed in seeds]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    for figure in ("pooled_delivered", "cells_cancelled"):
        assert sum(result.figures[figure] for result in results) > 0


@pytest.mark.parametrize("seed", [GROUND_SEEDS[2], GROUND_SEEDS[13], GROUND_SEEDS[14]])
def test_orders_that_share_by_the_default_policy_keep_every_promise_under_faults(seed: int) -> None:
    result = play(FIRST_THRONGING + seed)
    assert result.problems == [] and result.figures["faults"] and result.figures["pooled_delivered"]


def test_an_order_whose_cells_wait_long_for_admission_keeps_every_promise() -> None:
    assert play(FIRST_POOLING + 501_740_067).problems == []


def test_an_order_that_two_clients_send_keeps_every_promise() -> None:
    assert play(101_000_000_105_740_490).problems == []
