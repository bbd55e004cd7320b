"""A job that has missed the last overflight of its window."""

from pathlib import Path

import pytest

from overfly.reports.from_history import explain_history
from overfly.reports.text import render
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_that_can_no_longer_be_captured_is_not_said_to_arrive_in_time(
    tmp_path: Path, is_triggered: bool
) -> None:
    job = chain(deadline_s=12 * 3600)
    job["steps"][0]["window"] = ["2027-01-04T00:00:00Z", "2027-01-04T02:00:00Z"]
    stage = Stage(tmp_path, job)
    stage.until("booked")
    if is_triggered:
        stage.strike("pause", *(it.name for it in stage.world.fleet.satellites), for_s=2 * 3600)
    stage.run(4 * 3600)
    told = explain_history(at_desk(stage, stage.leader(), "history", "a"))
    assert (told.outcome == "delivered") != is_triggered
    assert told.ended_s is not None or told.expected_s is None or told.late
    assert not is_triggered or "has closed, and it was not captured" in told.reason
    stage.keeps_every_promise()


def test_a_capture_that_a_silent_satellite_has_is_waited_for_and_no_arrival_is_foretold(
    tmp_path: Path,
) -> None:
    job = chain(deadline_s=12 * 3600)
    job["steps"][0]["window"] = ["2027-01-04T00:00:00Z", "2027-01-04T00:08:00Z"]
    stage = Stage(tmp_path, job)
    stage.strike("pause", stage.until("captured")["node"], for_s=3 * 3600)
    stage.run(2 * 3600)
    told = explain_history(at_desk(stage, stage.leader(), "history", "a"), now_s=stage.now_s)
    assert (told.ended_s, told.expected_s, told.spent_s) == (None, None, {})
    assert "has missed its plan" in render(told)
    stage.until("delivered")
