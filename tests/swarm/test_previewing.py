"""The swarm, while jobs ask for previews."""

import pytest

from tests.swarm.seeds import (
    FIRST_PREVIEWING,
    FIRST_REMOVING,
    FLIGHT_SEEDS,
    GROUND_SEEDS,
    WEATHER_SEEDS,
    play,
)


@pytest.mark.parametrize(
    "seeds",
    [
        range(8),
        range(FIRST_REMOVING, FIRST_REMOVING + 6),
        [*GROUND_SEEDS[:2], *FLIGHT_SEEDS[:2], *WEATHER_SEEDS[:2]],
    ],
)
def test_previews_come_to_their_owners_and_break_no_promise(seeds: range) -> None:
    results = [play(FIRST_PREVIEWING + seed) for seed in seeds]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["previews_fetched"] for result in results) > 0
