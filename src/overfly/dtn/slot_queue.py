"""The data bundles that wait for one contact, in the order in which they are to be sent.

A pass may have many thousands. So no question that is asked for each of them goes through all the others.
"""

import math
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Hashable, Iterable, Iterator
from operator import itemgetter

from overfly.model.messaging.bundles import DataBundle, SourceRoute

Queued = tuple[float, int, float, DataBundle]
"""The start of a bundle's slot or infinity, its turn among equals, when it was offered, and the bundle."""

_slot_s = itemgetter(0)


def overlaps(queued: Queued, new: SourceRoute) -> bool:
    """Return whether a bundle has a part of the first slot of `new`, by another booking."""
    old, slot = queued[-1].source_route, new.route[0]
    return queued[0] < slot.end_s and slot.start_s < old.route[0].end_s and old.issued_s != new.issued_s


class SlotQueue:
    def __init__(self, entries: Iterable[Queued] = ()) -> None:
        self.entries = sorted(entries)
        self._longest_s = max(map(_length_s, self.entries), default=0.0)
        self._question: Hashable = None
        self._ends_s: deque[float] = deque()
        """When the bundle on the air and the first few here would be across, as far as `walk` has gone."""

    def add(self, queued: Queued) -> None:
        self.entries.insert(place := bisect_right(self.entries, queued), queued)
        self._longest_s = max(self._longest_s, _length_s(queued))
        self._forget_from(place)

    def pop(self) -> Queued:
        if self._ends_s:
            self._ends_s.popleft()
        return self.entries.pop(0)

    def take_slot_from(self, queued: Queued) -> None:
        del self.entries[place := bisect_left(self.entries, queued)]
        self._forget_from(place)
        self.add((math.inf, *queued[1:]))

    def rivals_of(self, new: SourceRoute) -> Iterator[Queued]:
        """Yield each earlier booking that `overlaps` the route `new`, and at least one later booking if there is any.

        Slots that start together are of one booking, since the earlier of two has lost its slot.
        """
        entries, slot = self.entries, new.route[0]
        place = bisect_left(entries, slot.start_s - self._longest_s, key=_slot_s)
        while place < len(entries) and (queued := entries[place])[0] < slot.end_s:
            issued_s = queued[-1].source_route.issued_s
            if is_rival := overlaps(queued, new):
                yield queued
            if issued_s == new.issued_s or (is_rival and issued_s > new.issued_s):
                place = bisect_right(entries, queued[0], place, key=_slot_s)
            else:
                place += 1

    def walk(self, question: Hashable, slot_s: float, ends_s: float) -> tuple[int, float]:
        """Begin to go through the bundles whose slots are from `slot_s` on, behind one that is across at `ends_s`.

        Return the place of the first that has not `passed` this same `question`, and when the link is free for it.
        """
        if place := bisect_left(self.entries, slot_s, key=_slot_s):
            self._ends_s.clear()
            return place, ends_s
        if question != self._question or not self._ends_s or self._ends_s[0] != ends_s:
            self._question, self._ends_s = question, deque([ends_s])
        return len(self._ends_s) - 1, self._ends_s[-1]

    def passed(self, ends_s: float) -> None:
        """Note that the next bundle of the `walk` would be across at `ends_s`, and need not be asked again."""
        if self._ends_s:
            self._ends_s.append(ends_s)

    def _forget_from(self, place: int) -> None:
        while len(self._ends_s) > place + 1:
            self._ends_s.pop()


def _length_s(queued: Queued) -> float:
    return max(0.0, queued[-1].source_route.route[0].end_s - queued[0])
