"""The swarm, while hosts are upgraded and the fleet's level rises."""

import pytest

from tests.swarm.seeds import FIRST_SHARDED, FIRST_UPGRADING, LOW_SPEED_SEEDS, play


@pytest.mark.parametrize("seeds", [range(8), range(FIRST_SHARDED, FIRST_SHARDED + 8), LOW_SPEED_SEEDS[:3]])
def test_an_upgrade_breaks_no_promise(seeds: range) -> None:
    results = [play(FIRST_UPGRADING + seed) for seed in seeds]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["levels_raised"] for result in results) > 0
