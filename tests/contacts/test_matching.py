"""The matching, against trying every one."""

from itertools import combinations

import numpy as np

from overfly.contacts.matching import match


def heaviest(pairs, worth):
    if not len(pairs):
        return 0
    apart = ~np.isin(pairs, pairs[0]).any(axis=1)
    return max(heaviest(pairs[1:], worth[1:]), worth[0] + heaviest(pairs[apart], worth[apart]))


def test_the_best_pair_gives_way_to_two_that_are_worth_more():
    path = np.array([(0, 1), (1, 2), (2, 3)])
    assert match(4, path, np.array([2, 3, 2])).tolist() == [True, False, True]


def test_no_node_is_taken_twice_and_little_is_lost():
    rng, every_pair = np.random.default_rng(0), np.array(list(combinations(range(10), 2)))
    found = best = 0
    for count in rng.integers(0, 20, 200):
        pairs, worth = rng.choice(every_pair, count, replace=False), rng.integers(0, 10, count)
        taken = match(10, pairs, worth)
        assert len(set(pairs[taken].ravel())) == 2 * taken.sum()
        assert worth[taken].all()
        found, best = found + worth[taken].sum(), best + heaviest(pairs, worth)
    assert found > 0.99 * best
