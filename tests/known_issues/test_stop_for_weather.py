"""A stop that brings only another weather file takes no change of the fleet back."""

from pathlib import Path
from unittest.mock import patch

from overfly.model.file_description import CHECKSUM, FileDescription
from overfly.simulation.machine import Machine
from tests.known_issues.marks import known_issue_with_control, promised
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_timelines import Flight


@known_issue_with_control("a leader cannot tell such a stop from a restore that finds a newer weather file")
def test_a_stop_s_file_has_the_last_word_on_hardware(tmp_path: Path, is_triggered: bool) -> None:
    shift = Shift(300, 400, {}, variant={"satellites": ["*"], "storage_mb": 90_000})
    stage = Stage(tmp_path, chain(), shape="sparse", shifts=[shift])
    stage.run(600)
    key = "weather.grib" if is_triggered else "ground_link.up_mbps"
    for text in "12":
        with patch.object(Machine, "fleet_file", FileDescription({key: CHECKSUM + text})):
            Flight.restart(stage)
    stage.run(1000)
    storage_mb = stage.ground_control.state.fleet.capabilities["0"].storage_mb
    with promised():
        assert storage_mb != 90_000
