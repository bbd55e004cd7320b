"""The swarm, while products are deleted and expire."""

import pytest

from overfly.ground.products.tenancy import RENEW_WALL_S
from overfly.simulation.object_store import SimulatedObjectStore
from tests.swarm.seeds import FIRST_GROWN, FIRST_REMOVING, GROUND_SEEDS, LOW_SPEED_SEEDS, play


@pytest.mark.parametrize(
    "seeds",
    [range(12), range(12, 24), GROUND_SEEDS[:6], range(FIRST_GROWN, FIRST_GROWN + 6), LOW_SPEED_SEEDS[:2]],
)
def test_a_removed_product_is_gone_for_good_and_no_other_is(
    seeds: range, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each seed that has an object store is played again with a bin that is emptied at once, among the faults."""
    results = [play(FIRST_REMOVING + seed) for seed in seeds]
    monkeypatch.setattr("overfly.ground.products.bin.BIN_WALL_S", 0)
    results += [play(result.seed) for result in results if result.figures["has_store"]]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    assert sum(result.figures["removed"] for result in results) > 0


def test_a_bin_whose_time_is_up_among_the_faults_is_emptied(monkeypatch: pytest.MonkeyPatch) -> None:
    """These seeds have an object store."""
    deleted, delete = set[str](), SimulatedObjectStore.delete
    monkeypatch.setattr(
        SimulatedObjectStore, "delete", lambda it, name: deleted.add(name) or delete(it, name)
    )
    monkeypatch.setattr("overfly.ground.products.bin.BIN_WALL_S", RENEW_WALL_S)
    results = [play(FIRST_REMOVING + seed) for seed in (5, 10, 12, 14, GROUND_SEEDS[0], FIRST_GROWN + 5)]
    assert {result.seed: result.problems[:3] for result in results if result.problems} == {}
    after_the_end = sum(result.figures["emptied"] for result in results)
    assert sum("/bin/" not in name for name in deleted) > after_the_end
