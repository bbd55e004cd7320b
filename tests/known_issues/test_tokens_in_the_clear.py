"""Over plain HTTP, a program such as `curl` sends its token to whoever listens at a fleet's last port."""

import socket
from pathlib import Path

import httpx

from overfly.model.calls.principal import Principal
from tests.cluster.fleets import PATIENCE_WALL_S, eventually, three_site_fleet
from tests.cluster.test_desk import connect
from tests.cluster.test_up import up
from tests.known_issues.marks import known_issue, promised


def overheard(url: httpx.URL, token: str) -> str:
    """Listen where the fleet did, and return the credential that a call with `token` brings there."""
    with socket.create_server((url.host, url.port or 0)) as listener:
        try:
            httpx.get(url, headers={"Authorization": f"Bearer {token}"}, trust_env=False, timeout=1)
        except httpx.ReadTimeout:
            with listener.accept()[0] as line:
                return line.recv(4096).decode().partition("Bearer ")[2].split()[0]
    raise AssertionError("somebody has answered")


@known_issue("whoever has a lasting token can do all that its holder can")
def test_a_token_that_was_sent_to_a_strangers_port_is_of_no_use_at_the_next_start(tmp_path: Path) -> None:
    fleet, data = three_site_fleet(tmp_path), tmp_path / "data"
    with up(fleet, data) as first, connect(data) as client:
        token = client.add_token(Principal("ada", "analyst"))
        first.launcher.terminate()
        assert first.launcher.wait(PATIENCE_WALL_S) == 0
    headers = {"Authorization": f"Bearer {overheard(httpx.URL(first.urls[0]), token)}"}
    with up(fleet, data) as second:

        def answered() -> int | None:
            code = httpx.get(
                f"{second.urls[0]}/v1/jobs", headers=headers, trust_env=False, timeout=None
            ).status_code
            return None if code == 503 else code

        code = eventually(answered)
    with promised():
        assert code == 401
