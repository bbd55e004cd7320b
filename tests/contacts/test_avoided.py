"""The numbers of the avoided nodes do not depend on those of earlier searches."""

from random import Random

from overfly.contacts.avoided import Avoided


def test_each_search_gets_its_own_nodes_while_the_roster_grows() -> None:
    rng, avoided, every = Random(0), Avoided(), [f"a-{number}" for number in range(400)]
    for search in range(200):
        index = {name: number for number, name in enumerate(every[20 - search // 10 :])}
        names = rng.sample(every, rng.randint(1, 300))
        assert sorted(avoided.numbers(names, index)) == sorted(index[n] for n in names if n in index)
