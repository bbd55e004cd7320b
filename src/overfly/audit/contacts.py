"""Checks that the geometry allows every contact, and that both nodes had a free terminal for it.

A hail is held to the same rules as any pass. `denials.py` and `crossings.py` have those that are its own.
"""

import heapq
from collections import defaultdict

import numpy as np

from overfly.audit.context import Audit
from overfly.audit.geometry import (
    Floats,
    Ints,
    Orbits,
    angle_deg,
    distance_km,
    grazing_km,
    ground_points,
    samples,
)
from overfly.audit.record import Contact
from overfly.audit.service import check_contacts_in_service
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule

_SAMPLE_S = 20
"""The time between samples. Range and elevation are nearly always worst at a contact's ends, which are sampled too."""
_BATCH = 20_000
_ROUNDING_MBPS = 0.01


def check_contacts(audit: Audit, orbits: Orbits) -> None:
    crosslinks, passes = [], []
    for contact in audit.record.contacts:
        if contact.a in audit.stations or contact.a == contact.b:
            audit.flag(Rule.CONTACT, f"{contact}: `a` must be a satellite, and `b` another node")
        elif contact.b in audit.stations:
            passes.append(contact)
        elif contact.is_hail:
            audit.flag(Rule.CONTACT, f"{contact}: only a station may hail")
        else:
            crosslinks.append(contact)
    for first in range(0, len(crosslinks), _BATCH):
        _check_crosslinks(audit, orbits, crosslinks[first : first + _BATCH])
    for first in range(0, len(passes), _BATCH):
        _check_passes(audit, orbits, passes[first : first + _BATCH])

    link, ground = audit.fleet.crosslink, audit.fleet.ground_link
    _check_pointing(audit, crosslinks, link.repoint_s, "terminals")
    _check_pointing(audit, passes, ground.repoint_s, "antennas")
    check_contacts_in_service(audit)


def _sampled(audit: Audit, contacts: list[Contact]) -> tuple[Ints, Ints, Floats, Ints]:
    """Sample `contacts` in time, and return four arrays.

    They are each sample's node `a`, its node `b` and its time, and the index of each contact's first sample.
    """
    ends = np.array([(audit.fleet.index[c.a], audit.fleet.index[c.b]) for c in contacts])
    start_s, end_s = np.array([(c.start_s, c.end_s) for c in contacts]).T
    slack_s = np.minimum(SKEW_S, (end_s - start_s) / 2)
    span, time_s, first = samples(start_s + slack_s, end_s - slack_s, _SAMPLE_S)
    return ends[span, 0], ends[span, 1], time_s, first


def _check_crosslinks(audit: Audit, orbits: Orbits, contacts: list[Contact]) -> None:
    link = audit.fleet.crosslink
    a, b, time_s, first = _sampled(audit, contacts)
    here, there = orbits.positions(a, time_s), orbits.positions(b, time_s)
    ranges_km = np.maximum.reduceat(distance_km(here, there), first).tolist()
    grazings_km = np.minimum.reduceat(grazing_km(here, there), first).tolist()
    for contact, range_km, lowest_km in zip(contacts, ranges_km, grazings_km, strict=True):
        max_mbps = link.max_mbps * (link.full_rate_km / max(range_km, link.full_rate_km)) ** 2
        if not link.min_window_s - SKEW_S <= contact.end_s - contact.start_s <= link.max_window_s + SKEW_S:
            wrong = f"must last {link.min_window_s:g} to {link.max_window_s:g} s"
        elif not range_km <= link.max_range_km:
            wrong = f"reaches {range_km:.1f} km, beyond {link.max_range_km:g}"
        elif lowest_km < link.min_grazing_km:
            wrong = f"grazes the Earth at {lowest_km:.1f} km, under {link.min_grazing_km:g}"
        elif not link.min_mbps - _ROUNDING_MBPS <= contact.mbps <= max_mbps + _ROUNDING_MBPS:
            wrong = f"has {contact.mbps:g} Mbps; {range_km:.0f} km allow {link.min_mbps:g} to {max_mbps:.2f}"
        else:
            continue
        audit.flag(Rule.CONTACT, f"{contact} {wrong}")


def _check_passes(audit: Audit, orbits: Orbits, contacts: list[Contact]) -> None:
    link = audit.fleet.ground_link
    satellite, node, time_s, first = _sampled(audit, contacts)
    station = node - len(audit.fleet.satellites)
    place, up = ground_points(*np.array([(s.lat, s.lon) for s in audit.fleet.stations]).T)
    elevation_deg = 90 - angle_deg(orbits.positions(satellite, time_s) - place[station], up[station])
    for contact, lowest_deg in zip(contacts, np.minimum.reduceat(elevation_deg, first), strict=True):
        if not lowest_deg >= link.min_elevation_deg:
            audit.flag(
                Rule.CONTACT, f"{contact} sinks to {lowest_deg:.2f}°, under {link.min_elevation_deg:g}"
            )
        elif contact.mbps > link.down_mbps + _ROUNDING_MBPS:
            audit.flag(Rule.CONTACT, f"{contact} has {contact.mbps:g} Mbps, over {link.down_mbps:g}")


def _check_pointing(audit: Audit, contacts: list[Contact], repoint_s: float, what: str) -> None:
    """Check that no node has more contacts at once than terminals, counting the time to repoint."""
    free_at_s: defaultdict[str, list[float]] = defaultdict(list)
    for contact in contacts:
        for node in (contact.a, contact.b):
            busy = free_at_s[node]
            while busy and busy[0] <= contact.start_s + SKEW_S:
                heapq.heappop(busy)
            if len(busy) >= (available := getattr(audit.hardware(node, contact.start_s), what)):
                audit.flag(
                    Rule.TERMINALS,
                    f"{contact}: none of the {available} {what} of {node} is free and repointed",
                )
            heapq.heappush(busy, contact.end_s + repoint_s)
