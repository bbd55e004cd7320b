"""What a node forgets when it restarts."""

from unittest.mock import Mock

from overfly.dtn.signatures import Signer, satellite_key
from overfly.model.messages import EndJobs
from tests.known_issues.marks import known_issue_with_control, promised

GROUND_KEY = bytes(range(32))


@known_issue_with_control("what was accepted is kept only in memory")
def test_a_satellite_takes_no_control_bundle_twice(is_triggered: bool) -> None:
    ground = Signer(Mock(signing_key=GROUND_KEY, now=float, witness=Mock(sealed=b"")), on_ground=True)
    bundle = ground.sign("a", order := EndJobs(()))
    host = Mock(signing_key=satellite_key(GROUND_KEY, "a"), now=float)
    satellite = Signer(host, on_ground=False)
    assert satellite.open_telecommand(bundle) == order
    host.now = lambda: 3600
    if is_triggered:
        satellite = Signer(host, on_ground=False)  # It has restarted.
    with promised():
        assert satellite.open_telecommand(bundle) is None
