"""A job is repaired by itself, so it cannot move into time that its old exposure still holds for another job."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_outdated_exposures import Refitted, in_a_short_window, refit


@known_issue_with_control("each job keeps the short exposure until it has a new plan, and so bars the other")
def test_the_jobs_of_an_exposure_are_repaired_though_only_its_own_time_is_left(
    tmp_path: Path, is_triggered: bool
) -> None:
    keys = "ab" if is_triggered else "a"
    stage = Refitted(tmp_path, "dense", refit(capture_s=60), *(in_a_short_window(key, 200) for key in keys))
    stage.run(2000)
    assert len(stage.all("failure", kind="orbit_changed")) == len(keys)
    with promised():
        assert {event["job"] for event in stage.all("replanned")} == set(keys)
