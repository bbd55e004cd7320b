"""The swarm, while outages are announced beside jobs that read products or share tiles."""

import pytest

from tests.swarm.seeds import (
    FIRST_ANNOUNCING,
    FIRST_POOLING,
    FIRST_READING,
    FIRST_THRONGING,
    GROUND_SEEDS,
    play,
)


@pytest.mark.parametrize("added", [FIRST_READING, FIRST_POOLING])
def test_announced_outages_break_no_promise_to_a_reader(added: int) -> None:
    results = [play(FIRST_ANNOUNCING + added + seed) for seed in GROUND_SEEDS[:7]]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["moved_for_outages"] for result in results) > 0


def test_a_large_crowd_with_unequal_deadlines_keeps_every_promise_under_the_default_policy() -> None:
    results = [play(FIRST_ANNOUNCING + FIRST_THRONGING + seed) for seed in GROUND_SEEDS[:3]]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["pooled_delivered"] for result in results) > 0


def test_an_outage_that_is_announced_96_s_ahead_is_not_logged_as_a_missed_contact() -> None:
    assert play(1010000000202731000).problems == []
