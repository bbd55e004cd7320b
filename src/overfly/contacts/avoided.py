"""Turns the names of the nodes that a route must avoid into numbers.

After a mass failure, one search after another avoids nearly the same thousands, so only the difference is looked up.
"""

from collections.abc import Collection, Mapping

import numpy as np
from numpy.typing import NDArray

_MANY = 100


class Avoided:
    def __init__(self) -> None:
        self._names = frozenset[str]()
        self._is_avoided = np.zeros(0, np.bool_)

    def numbers(self, names: Collection[str], index: Mapping[str, int]) -> NDArray[np.int64]:
        """Return the numbers of those `names` that are in `index`, in any order."""
        if len(names) < _MANY:
            return _looked_up(names, index)
        if len(self._is_avoided) != len(index):  # Numbers change only when nodes join.
            self._names, self._is_avoided = frozenset(), np.zeros(len(index), np.bool_)
        before, self._names = self._names, frozenset(names)
        self._is_avoided[_looked_up(before - self._names, index)] = False
        self._is_avoided[_looked_up(self._names - before, index)] = True
        return np.flatnonzero(self._is_avoided)


def _looked_up(names: Collection[str], index: Mapping[str, int]) -> NDArray[np.int64]:
    return np.array([index[name] for name in names if name in index], np.int64)
