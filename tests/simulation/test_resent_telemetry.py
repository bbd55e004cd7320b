"""Telemetry that a station sends again after a change of leader, in a fleet that has keys."""

from pathlib import Path

import pytest

from tests.simulation.test_link_shards import report_from_afar
from tests.simulation.test_shards import owner
from tests.simulation.test_signatures import control_bundles
from tests.simulation.test_spread_shards import waiting_job
from tests.swarm.apart import keep_apart

__all__ = ["control_bundles"]


@pytest.mark.parametrize("is_triggered", [True, False])
@pytest.mark.usefixtures("control_bundles")
def test_signed_telemetry_that_comes_down_as_the_leader_is_lost_reaches_its_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    keep_apart(monkeypatch.setattr)
    stage = waiting_job(tmp_path)
    telemetry, controller = report_from_afar(stage), owner(stage, "a").core.jobs.controllers["a"]
    if is_triggered:
        stage.strike("reboot", stage.leader(), for_s=9000)
    stage.downlink_at_a_station(telemetry)
    stage.run(600)
    assert len(stage.all("elected")) == 1 + is_triggered and not stage.all("rejected")
    assert owner(stage, "a").core.jobs.controllers["a"] is controller
    assert telemetry.node in controller.telemetry.satellites
