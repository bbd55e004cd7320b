"""What an old disk and a flood still cost."""

import pytest

from overfly.dtn.signatures import Signer
from tests.known_issues.marks import known_issue, promised
from tests.security.test_connections import MEMBER, served_amid_strangers
from tests.simulation.test_signatures import satellite_host, sent_at


@known_issue("a disk that has been rolled back looks like one that has missed nothing")
def test_no_control_bundle_is_taken_twice_by_a_satellite_whose_disk_is_rolled_back() -> None:
    satellite = Signer(host := satellite_host(), on_ground=False)
    old_disk = host.disk.after_crash()
    assert satellite.open_telecommand(bundle := sent_at(0.0))
    host.now, host.disk = lambda: 60.0, old_disk
    with promised():
        assert Signer(host, on_ground=False).open_telecommand(bundle) is None


@known_issue("before its first handshake, nothing tells an honest address from those of a flood")
def test_a_flood_from_many_addresses_keeps_no_newcomer_out(monkeypatch: pytest.MonkeyPatch) -> None:
    served = served_amid_strangers(monkeypatch, has_called_before=False)
    with promised():
        assert MEMBER in served
