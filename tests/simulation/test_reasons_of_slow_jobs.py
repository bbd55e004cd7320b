"""A job that fails for its own slow steps says so, and names no healthy node."""

from pathlib import Path

import pytest

from overfly.model.fleets.variation import Variation
from tests.simulation.stage import job
from tests.simulation.test_untouched_jobs import OWN_SHAPES, Timed
from tests.swarm.fleets import ALL_SHAPES


def test_the_reason_names_the_step_that_a_battery_has_cut_short(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(ALL_SHAPES, "hungry", OWN_SHAPES["hungry"])
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1"), ("s3", "mosaic", "s2")
    asked = job("a", *steps, size_mb=15_234, lon=-146, deadline_s=5400)
    stage = Timed(tmp_path, "hungry", [(200, asked)], variation=Variation(7, step_time=(8, 9)))
    stage.run(8 * 3600)
    reason = stage.record("a").reason
    assert "'s1' was slower than the fleet file says" in reason and "set back by" not in reason
