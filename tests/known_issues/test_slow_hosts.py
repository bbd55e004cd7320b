"""Hosts that are far too slow for a clock that cannot slow."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain


@known_issue_with_control(
    "a job's deadline and grace run on while lagging satellites miss every access window"
)
def test_satellites_that_lag_for_hours_fail_no_job(tmp_path: Path, is_triggered: bool) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("admitted")
    lags_until_s = stage.record("a").due_s + stage.world.fleet.policy.repair.grace_s + 3600
    while not stage.record("a").ended:
        for satellite in stage.world.fleet.satellites if is_triggered and stage.now_s < lags_until_s else ():
            stage.world.machines[satellite.name].stay_busy(595)
        stage.run(600)
    with promised():
        assert stage.record("a").status == "delivered"
