"""Finds the booked contacts that did not take place because a fault had made a satellite forget them.

A satellite points for an added contact only if it has that version of the fleet. So a fault that takes a version from
its disk goes on taking contacts away until the satellite has heard again, which may be long after its restart.
The record must list the contact in `unheard.csv`. No disk can lose a contact of the first standing plan.
"""

import math
from collections.abc import Iterator

from overfly.audit.context import Audit
from overfly.audit.events import Booked
from overfly.audit.outages import KILLS, Outage
from overfly.audit.record import Contact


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
    """Yield the start of each added contact of `plan` for which `node` did not point."""
    for contact in audit.unheard_by[node]:
        spans = ((plan.spans or {}).get(end, (math.inf, -math.inf)) for end in (contact.a, contact.b))
        is_in_use = all(from_s < contact.end_s and contact.start_s <= until_s for from_s, until_s in spans)
        if is_in_use and (contact.b not in audit.stations or _is_planned_pass(audit, plan, contact)):
            yield contact.start_s


def _is_planned_pass(audit: Audit, plan: Booked, missed: Contact) -> bool:
    """A later version may have trimmed a pass. So a plan's is the first between its ends that lasts past its start."""
    own = (*audit.contacts_of[missed.a], *audit.unheard_by[missed.a])
    before_s = max((c.end_s for c in own if c.b == missed.b and c.end_s <= missed.start_s), default=-math.inf)
    return any(
        (satellite, station) == (missed.a, missed.b) and before_s <= start_s < missed.end_s
        for satellite, station, start_s in plan.passes
    )
