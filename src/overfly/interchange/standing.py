"""A fleet's standing contact plan, as a schedule.

ION and HDTN know nodes by number. A fleet's nodes are numbered from 1, satellites first, and the files that
Overfly writes also list the names, where those programs will not look.
"""

from overfly.interchange.schedule import OneWay, Schedule
from overfly.model.fleet import Fleet
from overfly.orbits.contacts import ContactPlan


def fleet_schedule(fleet: Fleet, start_s: float, end_s: float) -> Schedule:
    """Return every standing contact that overlaps the span, uncut.

    A contact's two directions are next to each other.
    """
    plan, contacts = ContactPlan(fleet), []
    under_way_s = max(0.0, start_s - plan.table(start_s, start_s).longest_s)
    for a, b, opens_s, closes_s, mbps in plan.rows(under_way_s, end_s):
        if closes_s > start_s:
            back_mbps = fleet.ground_link.up_mbps if fleet.is_station(b) else mbps
            contacts += [OneWay(a, b, opens_s, closes_s, mbps), OneWay(b, a, opens_s, closes_s, back_mbps)]
    return Schedule(contacts, {name: index + 1 for name, index in fleet.index.items()}, fleet.epoch)
