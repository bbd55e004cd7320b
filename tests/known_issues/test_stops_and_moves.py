"""What a stop with other nodes costs, and a large move whose pass is denied later."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.model.almanac import FleetVersion
from tests.known_issues.marks import known_issue, known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service
from tests.simulation.test_schedules import denial
from tests.simulation.test_stops import retire_under
from tests.simulation.test_timelines import Flight
from tests.swarm.fleets import ALL_SHAPES, SHAPES

HOUR_S = 3600


@pytest.fixture(autouse=True)
def _without_crosslinks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(ALL_SHAPES, "no-crosslinks", SHAPES["sparse"]._replace(terminals=0))


@known_issue("a node's number is its place in the fleet file")
def test_a_stop_gives_no_node_the_number_of_one_that_has_retired(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    old = replace(new, stations=(replace(new.stations[0], name="gone", control=False), *new.stations))
    retire_under(flight, old, "gone")
    fleet = flight.ground_control.state.fleet
    with promised():
        assert old.ipn_number("gone") not in map(fleet.ipn_number, new.names)


@known_issue_with_control("the start of a move is chosen once, by the denials that are known then")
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
    with promised():
        assert any(heard["t"] <= moved_s for heard in stage.all("fleet_heard", node=old.name))
