"""The swarm, while passes are denied and schedules are followed."""

import pytest

from tests.swarm.seeds import FIRST_BOOKING_SEED, FIRST_DENYING, LOW_SPEED_SEEDS, ORBIT_SEEDS, play


@pytest.mark.parametrize(
    "seeds",
    [range(8), range(FIRST_BOOKING_SEED, FIRST_BOOKING_SEED + 6), ORBIT_SEEDS[:4], LOW_SPEED_SEEDS[:3]],
)
def test_denied_passes_break_no_promise_and_the_feed_misses_nothing(seeds: range) -> None:
    results = [play(FIRST_DENYING + seed) for seed in seeds]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["denied"] for result in results) > 0
