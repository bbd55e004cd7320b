"""A satellite without crosslinks hears of a large move before it begins."""

from itertools import permutations
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.audit.geometry import Orbits
from overfly.model.almanac import FleetVersion
from tests.contacts.test_mending import assert_legal
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service, take_out
from tests.simulation.test_passes import _without_crosslinks  # noqa: F401
from tests.simulation.test_schedules import denial
from tests.simulation.test_signatures import control_bundles  # noqa: F401
from tests.simulation.test_timelines import Flight

HOUR_S = 3600


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_satellite_hears_of_a_large_move_in_time_though_its_pass_is_denied_afterwards(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="no-crosslinks")
    stage.run(HOUR_S)
    now_s, contacts = stage.now_s, stage.world.contacts
    old = next(s for s in stage.world.fleet.satellites if not list(contacts.of(s.name, now_s, now_s + 900)))
    moved = FleetVersion.of(0, 0, 0, [replace(old, mean_anomaly_deg=old.mean_anomaly_deg + 90)])
    assert answer(stage, service(stage).change_orbits(moved, may_wait=True)).code == 201
    from_s = (stage.all("fleet_changed") or [stage.until("fleet_changed")])[0]["from_s"]
    for station in stage.world.fleet.stations if is_triggered else ():
        denied = denial(stage, old.name, station.name, now_s + 600, from_s - now_s)
        assert answer(stage, service(stage).deny(denied)).code == 201
    stage.run(4 * HOUR_S)
    moved_s = stage.all("fleet_changed")[-1]["from_s"]
    assert any(heard["t"] <= moved_s for heard in stage.all("fleet_heard", node=old.name))


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_move_is_put_off_until_a_pass_that_an_earlier_move_has_added(
    tmp_path: Path, has_new_leader: bool
) -> None:
    flight = Flight(tmp_path, "no-crosslinks", shifts=[Shift(300, 4 * HOUR_S, {"7": 3550})])
    flight.run(6 * HOUR_S)
    asked_s = flight.hand_in(7, 0, 90, may_wait=True).from_s
    for station in flight.world.fleet.stations:
        denied = denial(flight, "7", station.name, flight.now_s, asked_s - flight.now_s)
        assert answer(flight, service(flight).deny(denied)).code == 201
    flight.run(2000)
    if has_new_leader:
        flight.restart()
    put_off_s = flight.almanac.last_from_s
    for station in flight.world.fleet.stations:
        denied = denial(flight, "7", station.name, asked_s, put_off_s - asked_s)
        assert answer(flight, service(flight).deny(denied)).code == 201
    flight.run(12 * HOUR_S)
    moved_s = flight.almanac.last_from_s
    assert asked_s < put_off_s < flight.all("fleet_heard", node="7")[-1]["t"] < moved_s
    assert flight.degrees(7, moved_s - 1, moved_s) == [0, 90]
    plan = flight.ground_control.state.contacts
    assert_legal(plan, Orbits(plan.fleet, plan.almanac.versions), asked_s)


def test_a_move_whose_time_is_fixed_is_not_put_off(tmp_path: Path) -> None:
    flight = Flight(tmp_path, "no-crosslinks")
    flight.hand_in(7, 1000, 90)
    flight.run(HOUR_S)
    assert (flight.almanac.latest, flight.degrees(7, 999, 1000)) == (2, [0, 90])


@pytest.mark.parametrize("is_denied_afterwards", [False, True])
def test_a_new_leader_does_not_put_off_a_move_that_its_satellite_has_heard_of(
    tmp_path: Path, is_denied_afterwards: bool
) -> None:
    flight = Flight(tmp_path, "no-crosslinks")
    satellites, contacts = flight.world.fleet.satellites, flight.world.contacts
    now_s = flight.now_s
    early, late, passes = next(
        (early, late, passes)
        for early, late in permutations(satellites, 2)
        for awaited in contacts.of(late.name, now_s, 12 * HOUR_S)[:1]
        if (passes := contacts.of(early.name, now_s, awaited.end_s + 60))
        and now_s + 900 < passes[-1].end_s < awaited.end_s - 1500
    )
    moved = [replace(one, mean_anomaly_deg=one.mean_anomaly_deg + 90) for one in (early, late)]
    asked = service(flight).change_orbits(FleetVersion.of(0, 0, 0, moved), may_wait=True)
    assert answer(flight, asked).code == 201
    flight.run(passes[-1].end_s + 60 - flight.now_s)
    moved_s = flight.almanac.last_from_s
    assert flight.all("fleet_heard", node=early.name)
    for station in flight.world.fleet.stations if is_denied_afterwards else ():
        denied = denial(flight, early.name, station.name, now_s, flight.now_s + 60 - now_s)
        assert answer(flight, service(flight).deny(denied)).code == 201
    flight.restart()
    assert flight.now_s + 600 < moved_s
    flight.run(moved_s - flight.now_s)
    assert (flight.almanac.latest, flight.almanac.last_from_s) == (2, moved_s)


def test_a_move_is_put_off_though_a_much_later_orbit_has_a_fixed_time(tmp_path: Path) -> None:
    flight = Flight(tmp_path, "no-crosslinks")
    now_s, contacts, fleet = flight.now_s, flight.world.contacts, flight.world.fleet
    name = next(one.name for one in fleet.satellites if not contacts.of(one.name, now_s, now_s + 900))
    number, fixed_s = fleet.index[name], 20 * HOUR_S
    asked_s = flight.hand_in(number, 0, 90, may_wait=True).from_s
    flight.hand_in(number, fixed_s, 91)
    for station in fleet.stations:
        denied = denial(flight, name, station.name, now_s, asked_s - now_s)
        assert answer(flight, service(flight).deny(denied)).code == 201
    flight.run(4 * HOUR_S)
    assert flight.degrees(number, asked_s, flight.now_s, fixed_s - 1, fixed_s) == [0, 90, 90, 91]
    assert flight.degrees(number, flight.all("fleet_heard", node=name)[-1]["t"]) == [0]
    plan = flight.ground_control.state.contacts
    assert_legal(plan, Orbits(plan.fleet, plan.almanac.versions), asked_s)


@pytest.mark.parametrize("is_announced_first", [True, False])
@pytest.mark.parametrize("end", ["station", "satellite"])
def test_a_large_move_is_not_timed_by_a_pass_in_an_announced_outage(
    tmp_path: Path, end: str, is_announced_first: bool
) -> None:
    flight = Flight(tmp_path, "no-crosslinks")
    now_s, contacts, fleet = flight.now_s, flight.world.contacts, flight.world.fleet
    name = next(one.name for one in fleet.satellites if not contacts.of(one.name, now_s, now_s + 900))
    lost = contacts.of(name, now_s, 12 * HOUR_S)[0]
    if not is_announced_first:
        assert flight.hand_in(fleet.index[name], 0, 90, may_wait=True).from_s < lost.end_s + 60
    take_out(
        flight, lost.peer if end == "station" else name, lost.start_s - 60, lost.end_s - lost.start_s + 120
    )
    if is_announced_first:
        flight.hand_in(fleet.index[name], 0, 90, may_wait=True)
    flight.run(8 * HOUR_S)
    heard = flight.all("fleet_heard", node=name)
    assert heard and lost.end_s < heard[-1]["t"] <= flight.almanac.last_from_s
    assert flight.degrees(fleet.index[name], heard[-1]["t"], flight.now_s) == [0, 90]


@pytest.mark.usefixtures("control_bundles")
def test_signed_word_of_a_move_is_heard_though_its_satellite_restarts_before_the_pass(tmp_path: Path) -> None:
    flight = Flight(tmp_path, "no-crosslinks")
    now_s, contacts, fleet = flight.now_s, flight.world.contacts, flight.world.fleet
    name = next(one.name for one in fleet.satellites if not contacts.of(one.name, now_s, now_s + 900))
    awaited = contacts.of(name, now_s, 12 * HOUR_S)[0]
    flight.hand_in(fleet.index[name], 0, 90, may_wait=True)
    flight.run(300)
    flight.strike("reboot", name, for_s=30)
    flight.run(awaited.start_s + 30 - flight.now_s)  # A pass may be too short for a repeat.
    assert flight.all("fleet_heard", node=name)
