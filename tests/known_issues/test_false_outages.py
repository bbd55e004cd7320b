"""What an operator is told of a station that works."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain


@known_issue_with_control("a station's missed passes count against it, whichever end has missed them")
def test_a_station_whose_satellites_are_all_down_has_no_outage(tmp_path: Path, is_triggered: bool) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("delivered")
    fleet = stage.world.fleet
    struck = [satellite.name for satellite in fleet.satellites][: None if is_triggered else 1]
    stage.strike("dropout", *struck, for_s=2 * 3600)
    stage.run(3600)
    assert stage.incidents() and all(stage.world.machines[it.name].running for it in fleet.stations)
    outages = [incident.about for incident in stage.incidents() if incident.kind == "outage"]
    with promised():
        assert [about for about in outages if any(map(fleet.is_station, about))] == []
