"""A job for later that is sent again to a site that has restarted since its first try."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_bursts import Services
from tests.simulation.test_resent_jobs import resent_after


@known_issue_with_control("outside a cluster, the wait before a site's last start comes off the deadline")
def test_a_site_that_has_restarted_refuses_no_job_for_later(tmp_path: Path, is_triggered: bool) -> None:
    _, answer = resent_after(Services(tmp_path), "reboot" if is_triggered else "pause")
    assert answer.code in (201, 409)
    with promised():
        assert answer.code == 201
