"""Seeds of the swarm that break a rule, and have no scenario of their own."""

import pytest

from tests.known_issues.marks import BrokenPromise, promised
from tests.swarm.test_swarm import problems

SEEDS = {
    "slow disks make a job late that was booked seconds before its deadline": 100000253750097,
}


@pytest.mark.xfail(strict=False, raises=BrokenPromise, reason="any change may move a seed off its bug")
@pytest.mark.parametrize("seed", SEEDS.values(), ids=list(SEEDS))
def test_every_promise_holds(seed: int) -> None:
    found = problems(range(seed, seed + 1))
    with promised():
        assert found == {}
