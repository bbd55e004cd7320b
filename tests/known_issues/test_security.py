"""What an old token, a stopped fleet's port and a restart still give away."""

from pathlib import Path
from unittest.mock import Mock

import httpx
import pytest

from overfly.client.connection import Connection
from overfly.dtn.signatures import Signer
from overfly.runtime.etcd.lineage import Mark
from overfly.runtime.etcd.witnesses import Witnesses
from tests.known_issues.marks import known_issue, promised
from tests.runtime.test_new_token import witnesses_of
from tests.simulation.test_signatures import satellite_host, sent_at


@known_issue("a site of a cluster knows the key under which it last served until it starts once more")
def test_a_clusters_old_token_makes_no_mark(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def start(secret: bytes) -> Witnesses:
        folders = Mock(node=lambda _: tmp_path)
        return witnesses_of(Mock(secret=secret, endorsed=frozenset(), folders=folders), "site", monkeypatch)

    genuine = (old := start(b"old")).seal(Mark(1, 1))
    (new := start(b"new")).seal(Mark(2, 1))
    assert new.hear(genuine)
    with promised():
        assert new.hear(old.seal(Mark(1, 999))) is None


@known_issue("over plain HTTP, nothing shows a client who listens before its first call")
def test_a_new_client_with_only_a_url_gives_a_stranger_no_token(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(
        httpx.HTTPTransport, "handle_request", stranger := Mock(return_value=httpx.Response(200))
    )
    Connection(["http://127.0.0.1:1"], "the-token")._call("GET", "/v1/fleet")
    with promised():
        assert "the-token" not in stranger.call_args.args[0].headers["Authorization"]


@known_issue("a satellite without its disk cannot tell a replay from a command that was on its way")
def test_no_control_bundle_is_taken_twice_by_a_satellite_that_has_lost_its_disk() -> None:
    assert Signer(satellite_host(), on_ground=False).open_telecommand(bundle := sent_at(0.0))
    with promised():
        assert Signer(satellite_host(), on_ground=False).open_telecommand(bundle) is None
