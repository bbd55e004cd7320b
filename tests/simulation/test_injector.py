"""Faults hold for as long as the fault file says."""

from pathlib import Path

import pytest

from overfly.workloads.faults import Fault, Kind
from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize(
    ("first", "second"), [("reboot", "blackout"), ("blackout", "reboot"), ("reboot", "reboot")]
)
def test_a_fault_that_begins_as_another_ends_holds_despite_rounding(
    tmp_path: Path, first: Kind, second: Kind
) -> None:
    stage = Stage(tmp_path, chain())
    node = stage.world.fleet.satellites[0].name
    assert 100.4 + 200.3 > 300.7
    stage.inject(Fault(100.4, first, node, for_s=200.3))
    stage.inject(Fault(300.7, second, node, for_s=3000))
    stage.run(3300)
    assert [key for key in stage.world.radios.control_bytes if node in key and key[2] > 300] == []
    stage.keeps_every_promise()
