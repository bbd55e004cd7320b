"""A battery's gauge is no part of its satellite's disk, so a restart tells ground control of no less charge."""

from pathlib import Path

import pytest

from overfly.workloads.faults import Kind
from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize("kind", ["reboot", "dropout"])
def test_a_restart_in_the_shadow_costs_no_charge(tmp_path: Path, kind: Kind) -> None:
    def charge_wh(*, is_struck: bool) -> float:
        stage = Stage(tmp_path / str(is_struck), chain(), shape="no-crosslinks")
        stage.run(9000)
        if is_struck:
            stage.strike(kind, *(satellite.name for satellite in stage.world.fleet.satellites), for_s=1)
        stage.run(1500)
        return sum(level.charge_wh for level in stage.ground_control.sequencer.committer.flight.levels())

    assert charge_wh(is_struck=True) == pytest.approx(charge_wh(is_struck=False), abs=1)
