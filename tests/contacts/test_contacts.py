"""The world's rules for contacts, checked again each second on positions straight from SGP4."""

import multiprocessing
import os
import signal
from collections import defaultdict
from functools import cache
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from skyfield.api import load, wgs84

from overfly.contacts.blocks import BlockPlanner
from overfly.contacts.encounters import stretches
from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.contacts.tuning import Tuning
from overfly.model.fleets.fleet import Fleet, Ground
from tests.fleets import kestrel, kestrel_contacts, small, small_contacts
from tests.orbits.reference import earth_fixed_km, earth_satellite

SPAN_S = 9000
"""Past the first border between blocks."""


def flock():
    """Eccentric orbits in a tight string, with three terminals and awkward times."""
    first = replace(small().satellites[0], eccentricity=0.05)
    satellites = tuple(replace(first, name=f"f{i}", mean_anomaly_deg=1.5 * i) for i in range(12))
    link = replace(kestrel().crosslink, terminals=3, min_window_s=47, max_window_s=333, repoint_s=0)
    ground = replace(small().ground_link, repoint_s=17, min_elevation_deg=25)
    return replace(small(), satellites=satellites, crosslink=link, ground_link=ground)


def slow():
    """One terminal and long windows, out to where the Earth gets in the way."""
    link = replace(small().crosslink, terminals=1, max_range_km=9000, min_window_s=900, max_window_s=2000)
    return replace(small(), crosslink=replace(link, min_grazing_km=400, repoint_s=125))


def rigid():
    """Every crosslink must last the same, prime, number of seconds."""
    link = replace(flock().crosslink, min_window_s=127, max_window_s=127, repoint_s=2.5)
    return replace(flock(), crosslink=link)


def crowd():
    """A flock so large that it gets slots, which its three terminals do not divide evenly."""
    first = flock().satellites[0]
    satellites = (replace(first, name=f"f{i}", mean_anomaly_deg=0.4 * i) for i in range(360))
    return replace(flock(), satellites=tuple(satellites))


@cache
def planned(make):
    fleet = make()
    return fleet, ContactPlan(fleet)


def elevation_deg(km, station):
    lat, lon = np.radians([station.lat, station.lon])
    line = km - wgs84.latlon(station.lat, station.lon).itrs_xyz.km
    up = np.array([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    return np.degrees(np.arcsin(line @ up / np.linalg.norm(line, axis=1)))


FLEETS = pytest.mark.parametrize("make", [kestrel, small, flock, slow, rigid, crowd])


@FLEETS
def test_geometry_holds_throughout_every_contact(make):
    fleet, plan = planned(make)
    link, timescale, times_s = fleet.crosslink, load.timescale(builtin=True), np.arange(SPAN_S + 2000.0)
    km = {
        s.name: earth_fixed_km(fleet, earth_satellite(s, timescale), times_s) for s in fleet.satellites[:160]
    }
    stations = {s.name: s for s in fleet.stations}
    checked = set()
    for a, b, start_s, end_s, mbps in plan.rows(0, SPAN_S):
        assert start_s % link.tick_s == end_s % link.tick_s == 0 <= start_s < end_s
        during = slice(int(start_s), int(end_s) + 1)
        if a in km and b in stations:
            assert elevation_deg(km[a][during], stations[b]).min() >= fleet.ground_link.min_elevation_deg
            assert mbps == fleet.ground_link.down_mbps
            checked.add("pass")
        elif a in km and b in km:
            here, line = km[a][during], km[b][during] - km[a][during]
            range_km = np.linalg.norm(line, axis=1)
            along = np.clip(-(here * line).sum(axis=1) / range_km**2, 0, 1)
            assert (
                np.linalg.norm(here + along[:, None] * line, axis=1).min() >= 6378.135 + link.min_grazing_km
            )
            assert link.min_window_s <= end_s - start_s <= link.max_window_s
            assert range_km.max() <= link.max_range_km
            allowed_mbps = link.max_mbps * min(1, (link.full_rate_km / range_km.max()) ** 2)
            assert max(link.min_mbps, 0.99 * allowed_mbps) <= mbps <= allowed_mbps
            checked.add("crosslink")
    assert checked == {"pass", "crosslink"}


@FLEETS
def test_each_terminal_and_antenna_serves_one_contact_and_repoints(make):
    fleet, plan = planned(make)
    table, terminals = plan.table(0, 2 * SPAN_S), fleet.crosslink.terminals
    for node in range(len(fleet.names)):
        by_lane, by_peer = defaultdict(list), defaultdict(list)
        for row in range(table.first[node], table.first[node + 1]):
            lane, peer = table.lane[row], table.peer[row]
            is_pass = max(node, peer) >= len(fleet.satellites)
            if node >= len(fleet.satellites):
                assert 0 <= lane < fleet.stations[node - len(fleet.satellites)].antennas
                assert table.mbps[row] == fleet.ground_link.up_mbps
            else:
                assert lane == terminals if is_pass else 0 <= lane < terminals
            assert table.end_s[row] - table.start_s[row] <= table.longest_s
            by_lane[lane, is_pass].append(row)
            by_peer[peer].append(row)
        for (_, is_pass), rows in by_lane.items():
            repoint_s = (fleet.ground_link if is_pass else fleet.crosslink).repoint_s
            assert all(table.end_s[one] + repoint_s <= table.start_s[two] for one, two in pairwise(rows))
        for rows in by_peer.values():
            assert all(table.end_s[one] < table.start_s[two] for one, two in pairwise(rows))


def test_a_pass_could_be_booked_in_any_opening():
    fleet, plan = planned(kestrel)
    table, nodes, repoint_s = plan.table(0, SPAN_S), len(fleet.names), fleet.ground_link.repoint_s
    timescale, checked = load.timescale(builtin=True), 0
    for number, satellite in list(enumerate(fleet.satellites))[::12]:
        for row in range(table.first[nodes + number], table.first[nodes + number + 1]):
            station, start_s, end_s = (
                fleet.stations[table.peer[row] - len(fleet.satellites)],
                table.start_s[row],
                table.end_s[row],
            )
            km = earth_fixed_km(fleet, earth_satellite(satellite, timescale), np.arange(start_s, end_s + 1))
            assert elevation_deg(km, station).min() >= fleet.ground_link.min_elevation_deg
            around = plan.of(satellite.name, start_s - repoint_s, end_s + repoint_s)
            assert not any(fleet.is_station(contact.peer) for contact in around)
            standing = slice(table.first[table.peer[row]], table.first[table.peer[row] + 1])
            assert table.lane[standing].max() < table.lane[row] < station.antennas
            checked += 1
    assert checked > 100


def test_antennas_are_kept_for_booking_only_where_satellites_compete_for_them():
    def bookable(fleet, **station):
        stations = tuple(replace(old, **station) for old in fleet.stations)
        return set(ContactPlan(replace(fleet, stations=stations)).bookable_antennas.values())

    assert bookable(kestrel()) == {1}
    assert bookable(kestrel(), antennas=1) == bookable(kestrel(), antennas=16) == bookable(small()) == {0}
    assert bookable(kestrel(), bookable=0) == {0}
    assert bookable(small(), antennas=3, bookable=2) == {2}
    fast, slow = (replace(kestrel(), ground=Ground(10, mbps)) for mbps in (1000, 100))
    assert bookable(fast, processors=2) == {0}
    assert bookable(fast) == bookable(slow, processors=2) == bookable(fast, processors=2, bookable=1) == {1}


def linked_at(rows, time_s):
    return sum(start_s <= time_s < end_s for _, _, start_s, end_s, _ in rows)


def test_the_fleet_stays_linked_across_a_border():
    rows = list(kestrel_contacts().rows(0, SPAN_S))
    linked = [linked_at(rows, t) for t in range(6600, 7800, 20)]
    assert min(linked) > 0.9 * min(linked_at(rows, t) for t in range(3000, 4200, 20))


def test_a_dense_fleet_leaves_its_terminals_no_idle_time():
    fleet, table = kestrel(), kestrel_contacts().table(0, 7200)
    links = slice(table.first[len(fleet.satellites)])
    busy_s = (table.end_s - table.start_s + fleet.crosslink.repoint_s)[links][table.lane[links] < 2]
    assert busy_s.sum() > 0.95 * 2 * len(fleet.satellites) * 7200


def test_in_slots_a_satellite_always_keeps_a_link_while_another_repoints():
    rows = [row for row in kestrel_contacts().rows(0, SPAN_S) if not kestrel().is_station(row[1])]
    assert min(linked_at(rows, t) for t in range(7000, 7400, 5)) > 0.45 * len(kestrel().satellites)


@pytest.mark.parametrize("make", [flock, crowd])
def test_close_companions_also_talk_to_others(make):
    assert len({b for a, b, *_ in planned(make)[1].rows(0, SPAN_S) if a == "f0" and b[0] == "f"}) > 3


def test_the_grid_finds_the_same_neighbours_as_testing_all_pairs():
    rng = np.random.default_rng(0)
    here = rng.normal(size=(600, 3)) * (1, 1, 2)
    here *= 7000 / np.linalg.norm(here, axis=1, keepdims=True)
    tracks = np.stack([here, here + rng.normal(size=here.shape) * 300], axis=1)
    range_km = np.linalg.norm(tracks[:, None] - tracks, axis=-1).max(axis=-1)
    nearest = np.argsort(range_km)[:, 1:6]
    expected = {(min(a, b), max(a, b)) for a in range(600) for b in nearest[a] if range_km[a, b] < 2000}
    assert {(a, b) for a, b, *_ in stretches(tracks, 1, 1, 2000.0, 5)} == expected


def test_both_ends_see_the_same_contacts_as_the_rows():
    plan = small_contacts()
    rows = [row for row in plan.rows(0, 15_000) if row[3] > 7210]
    for name in small().names:
        expected = [(start, end, b if a == name else a) for a, b, start, end, _ in rows if name in (a, b)]
        contacts = plan.of(name, 7210, 15_000)
        assert sorted((c.start_s, c.end_s, c.peer) for c in contacts) == sorted(expected)
        assert all(one.start_s <= two.start_s for one, two in pairwise(contacts))


def test_a_block_does_not_depend_on_those_before_it():
    in_order = [row for row in small_contacts().rows(0, 30_000) if row[2] >= 22_000]
    assert list(ContactPlan(small()).rows(22_000, 30_000)) == in_order


def test_a_prepared_cache_leaves_nothing_to_compute(tmp_path, monkeypatch):
    expected = small_contacts().of("a-000", 0, 9000)
    ContactPlan(small(), tmp_path).prepare(0, 9000)
    files = set(tmp_path.rglob("*"))
    monkeypatch.setattr(BlockPlanner, "plan", None)
    plan = ContactPlan(small(), tmp_path)
    assert plan.of("a-000", 0, 9000) == expected
    assert Router(small(), plan).route("a-000", "b-000", 9000, size_mb=1e9) is None
    assert set(tmp_path.rglob("*")) == files


def test_a_fleet_that_was_sent_to_another_process_finds_the_same_cache(tmp_path, monkeypatch):
    expected = ContactPlan(small(), tmp_path).of("a-000", 0, 3000)
    monkeypatch.setattr(BlockPlanner, "plan", None)
    received = msgpack.decode(msgpack.encode(small()), type=Fleet)
    assert ContactPlan(received, tmp_path).of("a-000", 0, 3000) == expected


def test_a_process_that_is_paused_while_it_caches_a_table_holds_up_no_other(tmp_path):
    ContactPlan(small()).near(0)  # This loads the kernels for both children.

    def read(*, pauses):
        if pauses:
            os.fsync = lambda _: os.kill(os.getpid(), signal.SIGSTOP)
        ContactPlan(small(), tmp_path).near(0)

    fork = multiprocessing.get_context("fork").Process
    paused, other = (fork(target=read, kwargs={"pauses": pauses}) for pauses in (True, False))
    paused.start()
    assert os.WIFSTOPPED(os.waitpid(paused.pid, os.WUNTRACED)[1])
    other.start()
    other.join(60)
    code = other.exitcode
    for child in (paused, other):
        child.kill()
        child.join()
    assert code == 0


def test_plans_that_differ_can_share_a_cache_folder(tmp_path):
    narrow = replace(small(), crosslink=replace(small().crosslink, terminals=1))
    for fleet, tuning in (small(), None), (narrow, None), (small(), Tuning(pass_s=300)):
        cached, fresh = ContactPlan(fleet, tmp_path, tuning), ContactPlan(fleet, None, tuning)
        assert list(cached.rows(0, 3000)) == list(fresh.rows(0, 3000))


def test_a_reader_lets_go_of_old_tables_that_the_keeper_has_forgotten(tmp_path):
    reader, keeper = ContactPlan(small(), tmp_path), ContactPlan(small(), tmp_path)
    for day in range(1, 12, 2):
        reader.blocks(day * 86_400 + 3600, day * 86_400 + 3601)
        keeper.forget((day + 1) * 86_400)
    lines = Path("/proc/self/maps").read_text().splitlines()
    assert sum(str(tmp_path) in line for line in lines) == 1


def test_forgetting_frees_files_but_loses_nothing(tmp_path):
    plan = ContactPlan(small(), tmp_path)
    rows = list(plan.rows(0, 20_000))
    plan.forget(19_000)
    assert [path.name for path in tmp_path.rglob("*.table")] == ["2_2.table"]
    assert list(plan.rows(0, 20_000)) == rows
