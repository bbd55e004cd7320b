"""What a lost disk still gives away."""

from overfly.dtn.signatures import Signer
from tests.known_issues.marks import known_issue, promised
from tests.simulation.test_signatures import satellite_host, sent_at


@known_issue("a satellite without its disk cannot tell a replay from a command that was on its way")
def test_no_control_bundle_is_taken_twice_by_a_satellite_that_has_lost_its_disk() -> None:
    assert Signer(satellite_host(), on_ground=False).open_telecommand(bundle := sent_at(0.0))
    with promised():
        assert Signer(satellite_host(), on_ground=False).open_telecommand(bundle) is None
