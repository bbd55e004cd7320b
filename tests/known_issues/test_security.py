"""What clocks that are ahead and a replaced token still cost."""

from pathlib import Path

import pytest

from overfly.dtn.signatures import Signer
from tests.known_issues.marks import known_issue, promised
from tests.runtime.etcd.test_witnesses import site_that_has_heard_old_marks
from tests.simulation.test_signatures import control_bundles, is_taken_by_two_leaders, satellite_host, sent_at

__all__ = ["control_bundles"]


@known_issue("with an old disk and a sender's clock that is ahead, a replay looks like a new command")
def test_a_satellite_on_an_old_disk_takes_no_command_twice_from_a_clock_that_is_ahead() -> None:
    satellite = Signer(host := satellite_host(), on_ground=False)
    old_disk = host.disk.after_crash()
    assert satellite.open_telecommand(bundle := sent_at(2.0))
    host.now, host.disk = lambda: 1.0, old_disk
    with promised():
        assert Signer(host, on_ground=False).open_telecommand(bundle) is None


@known_issue("the note of what a leader has read is written up to half a second later")
@pytest.mark.usefixtures("control_bundles")
def test_a_new_leader_takes_no_last_telemetry_again_from_a_clock_that_is_ahead(tmp_path: Path) -> None:
    is_taken = is_taken_by_two_leaders(tmp_path, ahead_s=3600, read_before_s=0)
    with promised():
        assert not is_taken


@known_issue("a mark that is forged with the old token looks like one that shows the sites' disks to be old")
def test_a_station_with_a_replaced_first_token_keeps_no_site_waiting(tmp_path: Path) -> None:
    site = site_that_has_heard_old_marks(tmp_path, (60, 60, 2**60))
    with promised():
        assert site.have_vouched
