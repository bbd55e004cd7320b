"""Promise 5: failures that name the wrong jobs or nodes, and setbacks that no fault explains."""

from pathlib import Path

from tests.known_issues.marks import known_issue, promised
from tests.simulation.test_setbacks import after_a_short_reboot, naming


@known_issue("a client that sends no Overfly-Waited is taken to have waited since the fault")
def test_a_job_that_is_admitted_at_its_first_try_is_not_named_as_held_up(tmp_path: Path) -> None:
    stage = after_a_short_reboot(tmp_path, deadline_s=2500, after_s=1500)
    with promised():
        assert [event["kind"] for event in naming(stage)] == []
