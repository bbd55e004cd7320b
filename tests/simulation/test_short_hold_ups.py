"""A site's disk makes each piece of work a little late, and the work that waits much later."""

from functools import partial
from pathlib import Path

import pytest

from overfly.model.overruns import tolerance_s
from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize("hold_ups", [1, 100])
def test_hold_ups_that_add_up_are_an_overrun_as_on_a_real_host(tmp_path: Path, hold_ups: int) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    site, each_s = stage.world.machines[stage.leader()], tolerance_s(stage.world.fleet.settings) / 2
    for _ in range(hold_ups):
        site.at(stage.now_s, partial(site.stay_busy, each_s))
    stage.run(2 * hold_ups * each_s)
    named = {job for it in stage.all("failure", kind="overrun", node=site.name) for job in it["jobs"]}
    assert named == ({"a"} if hold_ups > 1 else set())
