"""The swarm, while products are deleted and expire."""

import pytest

from tests.swarm.seeds import FIRST_GROWN, FIRST_REMOVING, GROUND_SEEDS, LOW_SPEED_SEEDS, play


@pytest.mark.parametrize(
    "seeds",
    [range(12), range(12, 24), GROUND_SEEDS[:6], range(FIRST_GROWN, FIRST_GROWN + 6), LOW_SPEED_SEEDS[:2]],
)
def test_a_removed_product_is_gone_for_good_and_no_other_is(seeds: range) -> None:
    results = [play(FIRST_REMOVING + seed) for seed in seeds]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["removed"] for result in results) > 0
