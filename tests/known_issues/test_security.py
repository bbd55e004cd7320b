"""What a node forgets when it restarts, and what an old token still gives away."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.dtn.signatures import Signer, satellite_key
from overfly.model.messages import EndJobs
from overfly.runtime.launch.up import prepare_restored, up
from overfly.security.trust import sealing_key
from tests.fleets import SMALL
from tests.known_issues.marks import known_issue, known_issue_with_control, promised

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


@known_issue("the token that a fleet began with stays the secret of its warrants and seals")
def test_no_key_follows_from_a_token_that_has_been_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    supervisor = Mock(side_effect=SystemExit)  # No node is started.
    monkeypatch.setattr("overfly.runtime.launch.up.Supervisor", supervisor)
    prepare_restored(SMALL, tmp_path, 0, "fleet")
    for replaces_token in (False, True):
        with pytest.raises(SystemExit):
            up(SMALL, tmp_path, 60, print, replaces_token=replaces_token)
    old, new = (call.args[0] for call in supervisor.call_args_list)
    assert new.token != old.token
    with promised():
        assert sealing_key(new.secret) != sealing_key(old.token.encode())
