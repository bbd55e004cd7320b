"""A host that is replaced knows of no earlier start, so only ground control can tell that its node has restarted."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_incidents import replace_every_host


@known_issue_with_control("the sites remember only in memory which nodes have been heard")
def test_an_outage_ends_as_restarted_if_a_host_is_replaced_while_all_sites_restart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("delivered")
    replaced = stage.world.fleet.stations[-1].name
    stage.strike("dropout", replaced, for_s=1800)
    if is_triggered:
        stage.strike("reboot", *stage.world.fleet.sites, for_s=60)
    stage.run(600)
    replace_every_host(monkeypatch)
    stage.run(3000)
    [state] = (incident.state for incident in stage.incidents() if incident.about == (replaced,))
    with promised():
        assert state == "restarted"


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
