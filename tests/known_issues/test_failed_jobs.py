"""Jobs that fail though no fault has touched them."""

from pathlib import Path

import pytest

from overfly.model.fleets.variation import Variation
from overfly.satellite.battery import Battery
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import job
from tests.simulation.test_untouched_jobs import OWN_SHAPES, Timed
from tests.swarm.fleets import ALL_SHAPES


@known_issue_with_control("after one cut, the planner finds no slots that are long enough in the time left")
def test_an_idle_fleet_delivers_a_job_whose_later_step_is_slower_than_the_one_that_was_cut_short(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    """The control has no cuts. It shows that there was time for the job, but not that there was after its first cut."""
    monkeypatch.setitem(ALL_SHAPES, "hungry", OWN_SHAPES["hungry"])
    if not is_triggered:
        monkeypatch.setattr(Battery, "fits_the_margin", lambda *_: True)
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1"), ("s3", "mosaic", "s2")
    asked = job("a", *steps, size_mb=15_234, lon=-146, deadline_s=5400)
    stage = Timed(tmp_path, "hungry", [(200, asked)], variation=Variation(7, step_time=(3.43, 4.9)))
    stage.run(8 * 3600)
    with promised():
        assert stage.record("a").status == "delivered"
