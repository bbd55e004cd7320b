"""What a stop with other nodes costs, and a large move whose pass is denied later."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.known_issues.marks import known_issue, promised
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
