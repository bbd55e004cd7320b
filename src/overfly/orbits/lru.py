"""A cache of bounded size that evicts the least recently used value. Unlike `functools.lru_cache`, it can drop keys."""

from collections.abc import Callable
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")


class LruCache(Generic[K, V]):
    def __init__(self, size: int) -> None:
        self._size = size
        self._values: dict[K, V] = {}

    def __contains__(self, key: K) -> bool:
        return key in self._values

    def get(self, key: K, make: Callable[[K], V]) -> V:
        """Return the key's value, calling `make` if it is not in the cache."""
        value = self._values[key] = self._values.pop(key) if key in self._values else make(key)
        if len(self._values) > self._size:
            del self._values[next(iter(self._values))]
        return value

    def drop(self, unwanted: Callable[[K], bool]) -> None:
        self._values = {key: value for key, value in self._values.items() if not unwanted(key)}
