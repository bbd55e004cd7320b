"""A host that is replaced knows of no earlier start, so only ground control can tell that its node has restarted."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_incidents import replace_every_host


@known_issue_with_control("the restart of a satellite that nobody has heard looks like a first start")
def test_a_satellite_whose_host_is_replaced_before_it_has_been_heard_is_listed_as_restarted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    satellite = stage.world.fleet.satellites[0].name
    stage.run(0.5)
    if is_triggered:
        replace_every_host(monkeypatch)
    stage.strike("dropout", satellite, for_s=0.5)
    stage.run(3600)
    assert len(stage.all("started", node=satellite)) == 2
    with promised():
        assert ((satellite,), "restarted") in [
            (incident.about, incident.state) for incident in stage.incidents()
        ]
