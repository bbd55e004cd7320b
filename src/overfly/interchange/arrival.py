"""Finds the earliest arrival of one bundle on a contact plan, by Dijkstra's search.

A bundle is sent whole within one contact, arrives a light time after its last byte left, and may wait at any node.
The links are assumed to carry no other traffic. The planner's own search (`contacts/search.py`) ignores light time,
because including it would slow every plan. A test checks that the two searches agree.
"""

import heapq
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from overfly.interchange.schedule import OneWay, Schedule


class Crossing(NamedTuple):
    contact: OneWay
    leaves_s: float
    arrives_s: float


def earliest_route(
    schedule: Schedule, source: str, destinations: Collection[str], at_s: float, size_mb: float = 0.0
) -> list[Crossing] | None:
    """Return the route to whichever destination the bundle can reach first, or None if there is no route."""
    sent_by = defaultdict(list)
    for contact in schedule.contacts:
        if contact.end_s > at_s:
            sent_by[contact.source].append(contact)
    best = {source: (at_s, 0)}
    came_by: dict[str, Crossing] = {}
    queue = [(at_s, 0, source)]
    while queue:
        ready_s, hops, node = heapq.heappop(queue)
        if node in destinations:
            route = []
            while node != source:
                route.append(came_by[node])
                node = came_by[node].contact.source
            return route[::-1]
        for contact in sent_by.pop(node, ()):
            leaves_s = max(ready_s, contact.start_s)
            sent_s = leaves_s + 8 * size_mb / contact.mbps
            label = (sent_s + contact.light_s, hops + 1)
            fits = leaves_s < contact.end_s and sent_s <= contact.end_s
            if fits and (contact.to not in best or label < best[contact.to]):
                best[contact.to], came_by[contact.to] = label, Crossing(contact, leaves_s, label[0])
                heapq.heappush(queue, (*label, contact.to))
    return None
