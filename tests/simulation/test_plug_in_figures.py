"""An operator sees what a plug-in really took and returned."""

from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest

from overfly.imaging import imager, registry
from overfly.imaging.operations import mosaic
from overfly.simulation.plug_ins import SimulatedPlugIns
from tests.simulation.stage import Stage, job
from tests.swarm import trial
from tests.swarm.fleets import text_of


@pytest.mark.parametrize("later", [(), (("all", "mosaic", "mine"),)], ids=["the product", "an input"])
@pytest.mark.parametrize(("late_s", "share"), [(0, 1), (90, 0.1)], ids=["as declared", "slow and small"])
def test_the_figures_of_a_plug_in_are_measured_and_do_not_widen_the_plans_of_others(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    late_s: float,
    share: float,
    later: tuple[tuple[str, ...], ...],
) -> None:
    def mine(inputs, context):
        return mosaic(inputs, context.with_pixels(round(context.pixels * share)))

    run, points = SimulatedPlugIns.run, EntryPoints([EntryPoint("mine", "", registry.GROUP)])
    monkeypatch.setattr(SimulatedPlugIns, "run", lambda self, call, due_s: run(self, call, due_s + late_s))
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: points)
    monkeypatch.setattr(imager, "find_operation", lambda _: mine)
    # At the usual scale, every raster has the fewest pixels that one may have.
    monkeypatch.setattr(trial, "text_of", lambda *given: text_of(*given).replace("= 1_000_000", "= 1000"))
    own = job("a", ("cap", "capture"), ("mine", "mine", "cap"), *later)
    stage = Stage(tmp_path, own, policy="[op.mine]\nmb_per_s = 40\noutput_ratio = 1")
    stage.until("delivered")
    stage.run(3600)
    seen = {it.key: it for it in stage.ground_control.sequencer.learning.comparisons()}
    assert seen["op.mine.mb_per_s"].observed == pytest.approx(1200 / (30 + late_s), rel=0.02)
    assert seen["op.mine.output_ratio"].observed == pytest.approx(share, rel=0.3)
    planned = stage.ground_control.sequencer.learning._estimator.performance(stage.world.fleet)
    assert {it.mean for it in (*planned.step_time.values(), *planned.output_size.values())} == {1}
