"""Satellites whose hosts are far too slow for the clock cost a job time, and none of its tries."""

from pathlib import Path

import pytest

from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize(("busy_s", "every_s"), [(118, 120), (595, 600)])
def test_a_job_outlasts_satellites_that_lag_until_hours_after_its_deadline(
    tmp_path: Path, busy_s: float, every_s: float
) -> None:
    stage = Stage(tmp_path, chain(), policy="repair.max_reruns = 3")
    stage.until("admitted")
    while stage.now_s < stage.record("a").due_s + 2 * 3600:
        for satellite in stage.world.fleet.satellites:
            stage.world.machines[satellite.name].stay_busy(busy_s)
        stage.run(every_s)
    while not stage.record("a").ended:
        stage.run(600)
    assert stage.record("a").status == "delivered", stage.record("a").reason
