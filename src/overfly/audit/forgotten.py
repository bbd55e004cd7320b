"""Finds the booked contacts that did not take place because a fault had made a satellite forget them.

A satellite points for an added contact only if it has that version of the fleet. So a fault that takes a version from
its disk goes on taking contacts away until the satellite has heard again, which may be long after its restart.
"""

import math
from collections.abc import Iterator

from overfly.audit.context import Audit
from overfly.audit.events import Booked
from overfly.audit.outages import KILLS, Outage


def forgotten_contacts_s(audit: Audit, plan: Booked, node: str, outage: Outage) -> Iterator[float]:
    """Yield the start of each contact of `plan` that `node` missed while it lacked what `outage` had taken."""
    if outage.kind not in KILLS or node in audit.stations or node not in plan.nodes:
        return
    if (until_s := _heard_again_s(audit, node, outage) + audit.fleet.pointing_s) > outage.end_s:
        yield from (s for s in _missed_s(audit, plan, node) if outage.end_s <= s <= until_s)


def _heard_again_s(audit: Audit, node: str, outage: Outage) -> float:
    """Return when `node` was told anew of the version that it had before `outage`, or -inf if it had not lost that."""
    own = [event for event in audit.record.versions_heard if event.node == node]
    if (had := max((event.version for event in own if event.t < outage.begin_s), default=None)) is None:
        return -math.inf
    heard_s = next((e.heard_s for e in own if e.t >= outage.begin_s and e.version >= had), math.inf)
    return heard_s if heard_s > outage.begin_s else -math.inf


def _missed_s(audit: Audit, plan: Booked, node: str) -> Iterator[float]:
    """Yield the start of each planned pass of `node` that the record lacks, or crosslink that it left unanswered."""
    for satellite, station, start_s in plan.passes:
        held = (c for c in audit.contacts_of[node] if c.b == station and c.start_s <= start_s < c.end_s)
        if satellite == node and not any(held):
            yield start_s
    for contact in (one for one in audit.record.unanswered if one.b == node):
        spans = ((plan.spans or {}).get(end, (math.inf, -math.inf)) for end in (contact.a, contact.b))
        if all(from_s < contact.end_s and contact.start_s < until_s for from_s, until_s in spans):
            yield contact.start_s
