"""A capture that was given up for lost is the job's last chance, since its window has closed."""

from pathlib import Path

import pytest

from tests.simulation.stage import Stage, job
from tests.simulation.test_capture_terms import window

HOUR_S = 3600


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_saved_capture_that_is_back_is_used_when_it_cannot_be_taken_again(
    tmp_path: Path, has_new_leader: bool
) -> None:
    waits = job("a", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), size_mb=200)
    waits["steps"][0] |= {"window": window(0, 2 / 3)}
    waits["steps"][1] |= {"lon": 40, "window": window(7, 9)}
    stage = Stage(tmp_path, waits | {"deadline_s": 12 * HOUR_S}, shape="dense")
    stage.until("saved", step="cap")
    first = stage.plan("a").tasks[0]
    stage.run(1800)
    stage.strike("reboot", *sorted(stage.holders("a", "cap")), for_s=900)
    while (again := stage.plan("a").tasks[0]) == first and stage.now_s < 2400:
        stage.run(1)
    stage.run(again.start_s + 5 - stage.now_s)
    stage.strike("reboot", *{again.node} - {first.node}, for_s=300)
    if has_new_leader:
        stage.strike("reboot", stage.leader(), for_s=20)
    stage.keeps_every_promise()
    assert again != first and stage.all("delivered")[0]["attempts"]["cap"] == first.output.attempt
