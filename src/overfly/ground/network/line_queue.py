"""What waits for a station's line outwards.

When a station falls silent, each of the others queues a spare of every piece that the two shared, which can be many
thousands. So finding what may go next looks at no more of what waits for idle time than the head of each peer's row.
"""

import math
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import count
from operator import attrgetter

from overfly.ground.network.messages import LostCopy, Slot
from overfly.model.messaging.bundles import DataBundle

_BY_PLACE, _BY_SLOT = attrgetter("place"), attrgetter("slot.start_s", "place")
_BY_REST = attrgetter("uncrossed_s")
_BY_NEED = attrgetter("crossing.is_for_client", "crossing.can_wait")


@dataclass(slots=True, eq=False)
class Crossing:
    """Some job data that is to cross the line."""

    peer: str
    size_mb: float
    is_wanted: Callable[[], bool]
    """Returns whether the data is still to go. It is dropped if not."""
    send: Callable[[], None]
    """Sends the bytes, once they have had their turns."""
    is_under_way: bool = True
    """Whether its job is under way. A copy of a product that has been delivered gives way to such data."""
    bundle: DataBundle | None = None
    """The data, if it is a piece in custody. It is then sent again for as long as it is wanted."""
    is_for_client: bool = False
    """Whether it is a product that the peer only passes on to a client. It gives way to a copy that is to be kept."""
    can_wait: bool = False
    """Whether it is a copy of a product that is safe without it. It gives way to a copy of one that is not."""
    replaces: LostCopy | None = None
    """The lost copy that it replaces, while it is *pressing*: see `line.py`."""


@dataclass(slots=True, eq=False)
class Queued:
    """A crossing, and how far it has come."""

    crossing: Crossing
    slot: Slot | None
    ready_s: float
    unasked_s: float
    uncrossed_s: float
    """How much of its time on the line has yet to be asked for, and to be had."""
    place: int = 0
    """Of two that are as urgent, the one with the lower place goes first."""

    @property
    def rank(self) -> tuple[float, bool, int]:
        return self.slot.end_s if self.slot else math.inf, not self.crossing.is_under_way, self.place


class LineQueue:
    """The crossings that have turns left to ask for. Their slots may change only by `take_slot_from`."""

    def __init__(self) -> None:
        self._booked: list[Queued] = []
        self._idle: defaultdict[str, list[Queued]] = defaultdict(list)
        """For each peer, the data of jobs that are under way and has no slot."""
        self._copies: list[Queued] = []
        self._pressing: list[Queued] = []
        self._places = count(1)

    def __iter__(self) -> Iterator[Queued]:
        for row in (self._booked, *self._idle.values(), self._copies, self._pressing):
            yield from row

    def __len__(self) -> int:
        return (
            len(self._booked) + sum(map(len, self._idle.values())) + len(self._copies) + len(self._pressing)
        )

    def add(self, queued: Queued, *, first: bool = False) -> None:
        queued.place = -next(self._places) if first else next(self._places)
        self._insert(queued)

    def discard(self, queued: Queued) -> bool:
        """Take `queued` out, and return whether it was there."""
        row, key = self._row(queued)
        at = bisect_left(row, key(queued), key=key)
        if is_there := at < len(row) and row[at] is queued:
            del row[at]
        return is_there

    def take_slot_from(self, queued: Queued) -> None:
        """Leave `queued` to idle time. It keeps its place, if it has one."""
        was_there = self.discard(queued)
        queued.slot = None
        if was_there:
            self._insert(queued)

    def in_slot(self, slot: Slot) -> list[Queued]:
        at = bisect_left(self._booked, (slot.start_s, -math.inf), key=_BY_SLOT)
        end = bisect_left(self._booked, (slot.start_s, math.inf), key=_BY_SLOT)
        return [queued for queued in self._booked[at:end] if queued.slot == slot]

    def contenders(self, now_s: float) -> Iterator[Queued]:
        """Yield all that may have the next turn, now or later.

        Copies of products go one at a time, since each is of use only when whole. So of those that are
        pressing, the one that is nearest its end comes first.
        """
        yield from sorted(self._pressing, key=_BY_REST)
        for queued in self._booked:
            yield queued
            if queued.slot and queued.slot.start_s > now_s:
                break
        for row in self._idle.values():
            for queued in row:
                yield queued
                if queued.ready_s <= now_s:
                    break
        if self._copies:
            yield min(self._copies, key=_BY_NEED)

    def _insert(self, queued: Queued) -> None:
        row, key = self._row(queued)
        insort(row, queued, key=key)

    def _row(self, queued: Queued) -> tuple[list[Queued], "attrgetter[tuple[float, ...]]"]:
        if queued.slot:
            return self._booked, _BY_SLOT
        if queued.crossing.replaces:
            return self._pressing, _BY_PLACE
        return self._idle[queued.crossing.peer] if queued.crossing.is_under_way else self._copies, _BY_PLACE
