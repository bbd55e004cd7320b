"""A job that has missed the last overflight of its window."""

from pathlib import Path

from overfly.reports.from_history import explain_history
from overfly.reports.text import render
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk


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
