"""Converts a fleet's own contact plan to a `Schedule`, which can be exported.

ION and HDTN identify nodes by number. The numbers are those of `Fleet.ipn_number`. The exported files also
list the names, in comments or fields that those programs ignore.
"""

from overfly.contacts.plan import ContactPlan
from overfly.interchange.schedule import OneWay, Schedule
from overfly.model.fleets.fleet import Fleet


def fleet_schedule(fleet: Fleet, start_s: float, end_s: float) -> Schedule:
    """Return a schedule of the fleet's contacts that overlap `start_s` to `end_s`, each with its full duration.

    A contact's two directions are next to each other.
    """
    plan, contacts = ContactPlan(fleet), []
    under_way_s = max(0.0, start_s - plan.table(start_s, start_s).longest_s)
    for a, b, opens_s, closes_s, mbps in plan.rows(under_way_s, end_s):
        if closes_s > start_s:
            back_mbps = fleet.ground_link.up_mbps if fleet.is_station(b) else mbps
            contacts += [OneWay(a, b, opens_s, closes_s, mbps), OneWay(b, a, opens_s, closes_s, back_mbps)]
    return Schedule(contacts, {name: fleet.ipn_number(name) for name in fleet.names}, fleet.epoch)
