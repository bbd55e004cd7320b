"""A partition that is written down by its other side, and leaves no leader to repair what it has broken."""

from pathlib import Path

import pytest

from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize("lists_the_others", [True, False])
def test_the_check_accepts_that_a_job_is_named_for_a_station_that_is_cut_off_before_its_pass(
    tmp_path: Path, lists_the_others: bool
) -> None:
    stage = Stage(tmp_path, chain(lon=-80))
    booked, fleet = stage.until("booked"), stage.world.fleet
    station = stage.plan("a").transfers[-1].route[-1].to
    stage.run(booked["spans"][station][0] - 400 - stage.now_s)
    others = [it.name for it in fleet.stations if it.name != station]
    for_s = booked["expected_s"] + 300 - stage.now_s
    stage.isolate(*(others if lists_the_others else [station]), for_s=for_s)
    assert station in stage.until("failure", kind="plan_broken")["about"]
    for site in fleet.sites[:3]:
        stage.isolate(site, for_s=for_s)
    assert stage.judge().problems == []
