"""Works out whose fault can have kept a satellite from hearing that a job has ended, and so from freeing its room.

The record does not say which way that word took. It is sent by a quickest one, so the node must have been out while
it lay on a way from the ground that arrives within one crosslink's window of the quickest.
"""

from dataclasses import dataclass
from functools import cached_property
from heapq import heappop, heappush
from typing import NamedTuple

from overfly.audit.context import Audit
from overfly.audit.outages import NO_CONTACT, Outage


class _Way(NamedTuple):
    arrival_s: float
    hops: int
    nodes: tuple[str, ...]


@dataclass(eq=False)
class WordOfEnd:
    _audit: Audit
    _satellite: str
    _ended_s: float
    _needed_s: float

    def was_lost_by(self, node: str, outage: Outage) -> bool:
        if (
            outage.kind not in NO_CONTACT | {"isolate"}
            or not {node, self._satellite} <= self._quickest.keys()
        ):
            return False
        there = self._quickest[node]
        start = there._replace(arrival_s=max(there.arrival_s, outage.begin_s), hops=0)
        onward = self._ways([start], outage.end_s).get(self._satellite)
        by_s = self._quickest[self._satellite].arrival_s + self._audit.fleet.crosslink.max_window_s
        return onward is not None and onward.arrival_s <= by_s

    @cached_property
    def _quickest(self) -> dict[str, _Way]:
        return self._ways([_Way(self._ended_s, 0, (name,)) for name in self._audit.stations], self._needed_s)

    def _ways(self, starts: list[_Way], leaves_by_s: float) -> dict[str, _Way]:
        """Return the quickest way on to each node that can be reached before the room is needed. None doubles back."""
        found, ahead = dict[str, _Way](), sorted(way for way in starts if way.arrival_s < leaves_by_s)
        while ahead and (way := heappop(ahead)).arrival_s < self._needed_s:
            if found.setdefault(node := way.nodes[-1], way) is not way or node == self._satellite:
                continue
            until_s = self._needed_s if way.hops else leaves_by_s
            for contact in self._audit.contacts_of[node]:
                peer, sent_s = (
                    contact.b if contact.a == node else contact.a,
                    max(way.arrival_s, contact.start_s),
                )
                if sent_s < min(contact.end_s, until_s) and peer not in way.nodes:
                    heappush(ahead, _Way(sent_s, way.hops + 1, (*way.nodes, peer)))
        return found
