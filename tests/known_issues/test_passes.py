"""Passes that are denied, booked or moved, of which one side has a wrong picture."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.model.almanac import FleetVersion
from tests.known_issues.marks import known_issue, known_issue_with_control, promised
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_booked_passes import booking, pointed, run_to
from tests.simulation.test_outages import answer, service
from tests.simulation.test_schedules import denial
from tests.swarm.fleets import ALL_SHAPES, SHAPES

HOUR_S = 3600


@pytest.fixture(autouse=True)
def _without_crosslinks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(ALL_SHAPES, "no-crosslinks", SHAPES["sparse"]._replace(terminals=0))


@known_issue_with_control("only a leader tells a station of its denials")
def test_a_station_that_comes_back_empty_while_cut_off_takes_no_denied_pass(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    stage.run(300)
    station = stage.world.fleet.stations[-1].name
    assert answer(stage, service(stage).deny(denial(stage, None, station, 2000, 7000))).code == 201
    denied = next(one for one in stage.world.contacts.of(station, 2000, 8000) if one.start_s > 2000)
    stage.run(300)
    stage.isolate(station, for_s=9000)
    stage.strike("dropout" if is_triggered else "reboot", station, for_s=300)
    run_to(stage, (denied.start_s + denied.end_s) / 2)
    with promised():
        assert not stage.world.machines[station].core.links.up


@known_issue_with_control("an empty satellite knows only the contacts of the fleet's first version")
def test_an_erased_satellite_that_is_far_from_its_first_orbit_is_reached_again(
    tmp_path: Path, is_triggered: bool
) -> None:
    move = Shift(300, 4 * HOUR_S, {"7": 3550 if is_triggered else 1})  # 3,550 s are half an orbit.
    stage = Stage(tmp_path, chain(), shape="no-crosslinks", shifts=[move])
    stage.run(5 * HOUR_S)
    assert len(stage.all("fleet_heard", node="7")) == 1
    stage.strike("dropout", "7", for_s=60)
    stage.run(24 * HOUR_S)
    with promised():
        assert len(stage.all("fleet_heard", node="7")) > 1


@known_issue_with_control("a station keeps its booked passes only in memory")
def test_a_station_that_restarts_while_no_leader_reaches_it_points_for_its_booked_pass(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage, transfer = booking(tmp_path)
    booked = transfer.booked_pass
    run_to(stage, booked.start_s - 300)
    stage.isolate(booked.station, for_s=HOUR_S)
    if is_triggered:
        stage.strike("reboot", booked.station, for_s=1)
    run_to(stage, booked.end_s)
    with promised():
        assert booked.station in pointed(stage, booked)


@known_issue("radios trim only the contacts that have not opened")
def test_a_pass_that_is_open_ends_when_new_orbits_say_so(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=40_000), shape="dense")
    station = stage.leader()
    passes = stage.world.contacts.of(station, 1000, 9000)
    its = next(one for one in passes if one.start_s > 1000 and one.end_s > one.start_s + 500)
    run_to(stage, its.start_s + 30)
    links = stage.world.machines[station].core.links
    assert its.peer in links.up
    old = next(one for one in stage.world.fleet.satellites if one.name == its.peer)
    behind_the_earth = replace(old, mean_anomaly_deg=old.mean_anomaly_deg + 180)
    moved = FleetVersion.of(0, stage.now_s, stage.now_s, [behind_the_earth])
    assert answer(stage, service(stage).change_orbits(moved)).code == 201
    run_to(stage, its.end_s - 100)
    assert stage.all("fleet_changed")[0]["from_s"] < stage.now_s - 100
    with promised():
        assert its.peer not in links.up
