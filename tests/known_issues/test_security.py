"""What a lost disk and a flood still cost."""

import pytest

from overfly.dtn.signatures import Signer
from tests.known_issues.marks import known_issue, promised
from tests.security.test_connections import MEMBER, served_amid_strangers
from tests.simulation.test_signatures import satellite_host, sent_at


@known_issue("a satellite without its disk cannot tell a replay from a command that was on its way")
def test_no_control_bundle_is_taken_twice_by_a_satellite_that_has_lost_its_disk() -> None:
    assert Signer(satellite_host(), on_ground=False).open_telecommand(bundle := sent_at(0.0))
    with promised():
        assert Signer(satellite_host(), on_ground=False).open_telecommand(bundle) is None


@known_issue("before its first handshake, nothing tells an honest address from those of a flood")
def test_a_flood_from_many_addresses_keeps_no_newcomer_out(monkeypatch: pytest.MonkeyPatch) -> None:
    served = served_amid_strangers(monkeypatch, has_called_before=False)
    with promised():
        assert MEMBER in served
