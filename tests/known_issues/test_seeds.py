"""Seeds of the swarm that break a rule, and have not been traced."""

import pytest

from tests.known_issues.marks import BrokenPromise, promised
from tests.swarm.test_swarm import problems

SEEDS = {
    "a product is short of a copy for 55 minutes": 3458200537,
    "a product at two sites waits for an hour": 100000048200149,
    "a piece arrives long after its sender let it go": 100001053200473,
    "an untouched job's plan breaks": 1200251,
    "a slow step is named without a cause": 56200280,
    "an admission is doubted without a fault": 55200023,
    "an admission is doubted without a fault, under cloud": 460200439,
}


@pytest.mark.xfail(strict=False, raises=BrokenPromise, reason="any change may move a seed off its bug")
@pytest.mark.parametrize("seed", SEEDS.values(), ids=list(SEEDS))
def test_every_promise_holds(seed: int) -> None:
    found = problems(range(seed, seed + 1))
    with promised():
        assert found == {}
