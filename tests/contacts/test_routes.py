import math
import random
from itertools import pairwise

import pytest
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import HOP_CHARGE_S, Router
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import GROUND
from tests.fleets import kestrel, kestrel_contacts, small, small_contacts

SATELLITES, STATIONS = small().names[:40], small().names[40:]
GUARDS = small().settings
DATA_SHARE = 1 - GUARDS.control_share


def brute_force(sources, at_s, size_mb, avoid, close_guard_s=GUARDS.close_guard_s):
    """Earliest arrivals, by going over every contact until nothing improves."""
    contacts = [(name, c) for name in small().names for c in small_contacts().of(name, at_s, at_s + 14_400)]
    arrival_s, improved = dict.fromkeys(sources, at_s), True
    while improved:
        improved = False
        for name, contact in contacts:
            if name in arrival_s and contact.peer not in avoid and (name in sources or name in SATELLITES):
                ready_s = arrival_s[name] + (0 if name in sources else GUARDS.hop_guard_s)
                end_s = max(ready_s, contact.start_s + GUARDS.open_guard_s) + size_mb * 8 / (
                    contact.out_mbps * DATA_SHARE
                )
                if end_s <= contact.end_s - close_guard_s and end_s < arrival_s.get(contact.peer, math.inf):
                    arrival_s[contact.peer], improved = end_s, True
    return arrival_s


def assert_can_be_flown(source, route, at_s, size_mb, avoid):
    for hop in route:
        open_now = small_contacts().of(source, hop.start_s, hop.start_s + 1)
        (contact,) = [c for c in open_now if (c.peer, c.start_s) == (hop.to, hop.opens_s)]
        assert (
            max(at_s, contact.start_s + GUARDS.open_guard_s)
            <= hop.start_s
            <= hop.end_s
            <= contact.end_s - GUARDS.close_guard_s
        )
        assert (hop.end_s - hop.start_s) * contact.out_mbps * DATA_SHARE / 8 == pytest.approx(size_mb)
        assert hop.to not in avoid
        source, at_s = hop.to, hop.end_s + GUARDS.hop_guard_s
    assert all(hop.to in SATELLITES for hop in route[:-1])


@pytest.mark.parametrize("seed", range(12))
def test_routes_arrive_as_early_as_brute_force(seed):
    rng = random.Random(seed)
    source, at_s, size_mb = rng.choice(SATELLITES), rng.uniform(0, 15_000), rng.choice([0, 250, 1500])
    avoid = {*rng.sample(SATELLITES, 5), rng.choice(STATIONS)} - {source}
    expected_s = brute_force({source}, at_s, size_mb, avoid)
    expected_s[GROUND] = min(expected_s.get(name, math.inf) for name in STATIONS)
    exact, usual = Router(small(), small_contacts(), hop_charge_s=0), Router(small(), small_contacts())
    for destination in expected_s.keys() - {source}:
        route = exact.route(source, destination, at_s, size_mb, avoid)
        assert route[-1].end_s == pytest.approx(expected_s[destination])
        route = usual.route(source, destination, at_s, size_mb, avoid)
        assert route[-1].to in (STATIONS if destination == GROUND else [destination])
        assert_can_be_flown(source, route, at_s, size_mb, avoid)
    assert all(usual.route(source, name, at_s, size_mb, avoid) is None for name in avoid)


def test_orders_leave_from_the_best_station():
    avoid, router = {"svalbard", "a-003"}, Router(small(), small_contacts(), hop_charge_s=0)
    expected_s = brute_force(set(STATIONS) - avoid, 7000.0, 0, avoid, GUARDS.command_guard_s)
    reach, hurried = router.from_ground(7000, avoid), router.from_ground(7000, avoid, until_s=7020)
    for node, name in enumerate(small().names):
        arrival_s = expected_s.get(name, math.inf)
        assert reach.arrival_s[node] == arrival_s
        assert hurried.arrival_s[node] == (arrival_s if arrival_s <= 7020 else math.inf)
        command = router.to_satellite(name, 7000, avoid)
        assert command == reach.command_route(name)
        assert (command is None) == (name in avoid)
        if command:
            assert_can_be_flown(command.station, command.route, 7000, 0, avoid)


def test_the_charge_saves_hops():
    def hops(router):
        return sum(len(router.route("a-000", name, 500)) for name in SATELLITES)

    assert hops(Router(small(), small_contacts())) < hops(Router(small(), small_contacts(), hop_charge_s=0))


def test_a_node_that_is_already_there_has_an_empty_route():
    router = Router(small(), small_contacts())
    assert router.route("a-000", "a-000", 0) == router.route("oregon", GROUND, 0) == ()


def test_a_lone_satellite_waits_many_hours_for_its_next_pass():
    fleet = replace(small(), satellites=small().satellites[:1], stations=small().stations[3:4])
    plan = ContactPlan(fleet)
    passes = plan.of("a-000", 0, 86400)
    before, after = max(pairwise(passes), key=lambda p: p[1].start_s - p[0].end_s)
    assert after.start_s - before.end_s > 5 * 3600
    (hop,) = Router(fleet, plan).route("a-000", GROUND, before.end_s)
    assert hop.opens_s == after.start_s


def test_a_cone_loses_no_way_up_in_a_large_fleet():
    rng, router = random.Random(0), Router(kestrel(), kestrel_contacts(), hop_charge_s=0)
    avoid = set(rng.sample(kestrel().names, 40))
    arrival_s = router.from_ground(1234.5, avoid).arrival_s
    for name in set(kestrel().names) - avoid - {station.name for station in kestrel().stations}:
        assert router.to_satellite(name, 1234.5, avoid).route[-1].end_s == arrival_s[kestrel().index[name]]


def test_ways_up_through_a_cone_can_be_flown_and_cost_no_more_in_all():
    rng, router = random.Random(1), Router(kestrel(), kestrel_contacts())
    avoid = set(rng.sample(kestrel().names, 40))
    names = [satellite.name for satellite in kestrel().satellites if satellite.name not in avoid]
    ways = [router.to_satellite(name, 1234.5, avoid) for name in names]
    for way in ways:
        sender, ready_s = way.station, 1234.5
        for hop in way.route:
            assert sender not in avoid and hop.start_s >= ready_s
            assert kestrel_contacts().around(sender, hop.to, hop.start_s, hop.end_s + GUARDS.command_guard_s)
            sender, ready_s = hop.to, hop.end_s + GUARDS.hop_guard_s

    def cost_s(some):
        return sum(way.route[-1].end_s + HOP_CHARGE_S * len(way.route) for way in some)

    assert cost_s(ways) <= cost_s(map(router.from_ground(1234.5, avoid).command_route, names))


def test_a_router_drops_the_tables_of_versions_that_were_forgotten():
    moved = [replace(one, mean_anomaly_deg=(one.mean_anomaly_deg + 90) % 360) for one in small().satellites]
    plan = ContactPlan(small()).following(Almanac([FleetVersion.of(2, 0, 0, moved)]))
    router, at_s = Router(small(), plan), 4 * 86_400
    later = router._near_table(at_s).contacts.start_s.tolist()
    plan.almanac.set(())
    first = router._near_table(at_s).contacts.start_s.tolist()
    assert later != first == ContactPlan(small()).near(at_s).contacts.start_s.tolist()
