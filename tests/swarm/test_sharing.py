import pytest

from tests.swarm.seeds import FIRST_SHARING, FIRST_SURGE, FLIGHT_SEEDS, play
from tests.swarm.test_swarm import BATCH


@pytest.mark.parametrize("first", [0, FIRST_SURGE, FLIGHT_SEEDS.start])
def test_every_promise_holds_while_jobs_share_exposures(first: int) -> None:
    results = [play(FIRST_SHARING + seed) for seed in range(first, first + BATCH)]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["shared"] for result in results) > 0
