"""Passes of which an empty satellite knows nothing."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.swarm.fleets import ALL_SHAPES, SHAPES

HOUR_S = 3600


@pytest.fixture(autouse=True)
def _without_crosslinks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(ALL_SHAPES, "no-crosslinks", SHAPES["sparse"]._replace(terminals=0))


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
