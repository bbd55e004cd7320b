"""A satellite without crosslinks hears of a large move before it begins."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.audit.geometry import Orbits
from overfly.model.almanac import FleetVersion
from tests.contacts.test_mending import assert_legal
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service
from tests.simulation.test_passes import _without_crosslinks  # noqa: F401
from tests.simulation.test_schedules import denial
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
