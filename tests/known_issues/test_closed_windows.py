"""A job that has missed the last overflight of its window."""

from pathlib import Path

from overfly.reports.from_history import explain_history
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk


@known_issue_with_control("such a job fails only after its deadline, and its last plan passes for a forecast")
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
    with promised():
        assert told.ended_s is not None or told.expected_s is None or told.late
