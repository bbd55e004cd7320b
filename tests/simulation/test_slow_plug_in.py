"""A history has each step's true start, so the time by which a plug-in overruns counts as processing."""

from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest

from overfly.imaging import imager, registry
from overfly.imaging.operations import mosaic
from overfly.simulation.plug_ins import SimulatedPlugIns
from tests.simulation.stage import Stage, job


@pytest.mark.parametrize("is_triggered", [True, False])
def test_all_of_a_plug_ins_time_counts_as_processing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    run, late_s = SimulatedPlugIns.run, 90 * is_triggered
    points = EntryPoints([EntryPoint("mine", "", registry.GROUP)])
    monkeypatch.setattr(SimulatedPlugIns, "run", lambda self, call, due_s: run(self, call, due_s + late_s))
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: points)
    monkeypatch.setattr(imager, "find_operation", lambda _: mosaic)
    own = job("a", ("cap", "capture"), ("mine", "mine", "cap"))
    stage = Stage(tmp_path, own, policy="[op.mine]\nmb_per_s = 40\noutput_ratio = 1")
    stage.until("delivered")
    stage.run(60)
    work_s = stage.record("a").spent_s["work"]
    assert work_s == pytest.approx(30 + late_s, abs=2)
