"""The environment's proxy gets no call for this machine, and no setting for proxies ends in a traceback."""

import os
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from overfly.client import Client, InputError, NotFound
from overfly.model.errors import NoAnswer, NotRunning


class Recorder(BaseHTTPRequestHandler):
    """It stands for a site and for a proxy. A proxy is asked for a whole URL, and a site for a path."""

    def do_GET(self) -> None:
        self.server.asked.append(self.path)
        self.send_response(404)
        self.end_headers()
        self.wfile.write(b'{"reason": "never admitted"}')

    def log_message(self, *_: object) -> None:
        pass


@pytest.fixture
def server(monkeypatch: pytest.MonkeyPatch) -> Iterator[HTTPServer]:
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    with HTTPServer(("127.0.0.1", 0), Recorder) as server:
        server.asked = []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def ask(url: str) -> None:
    with Client([url], "secret", retry_for_s=0) as client, pytest.raises(NotFound):
        client.status("k")


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize(
    "settings",
    [
        {"HTTP_PROXY": "http://127.0.0.1:{port}"},
        {"ALL_PROXY": "socks://127.0.0.1:{port}/"},
        {"NO_PROXY": "localhost,fd00:1::/64,[::1]"},
        {"SSL_CERT_FILE": "missing.pem"},
    ],
    ids=lambda settings: next(iter(settings)),
)
def test_a_site_on_this_machine_is_called_directly(
    server: HTTPServer, monkeypatch: pytest.MonkeyPatch, host: str, settings: dict[str, str]
) -> None:
    for name, value in settings.items():
        monkeypatch.setenv(name, value.format(port=server.server_port))
    ask(f"http://{host}:{server.server_port}")
    assert server.asked == ["/v1/jobs/k"]


def test_another_machine_is_called_through_the_proxy(
    server: HTTPServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HTTP_PROXY", f"127.0.0.1:{server.server_port}")
    monkeypatch.setenv("NO_PROXY", "fd00:1::/64")
    ask("http://site.invalid:9000")
    assert server.asked == ["http://site.invalid:9000/v1/jobs/k"]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("ALL_PROXY", "socks://ada:word@127.0.0.1:1"),
        ("HTTPS_PROXY", "http://[::1"),
        ("SSL_CERT_FILE", "missing"),
    ],
)
def test_a_setting_that_is_needed_and_cannot_be_used_is_named(
    server: HTTPServer, monkeypatch: pytest.MonkeyPatch, name: str, value: str
) -> None:
    monkeypatch.setenv(name, value)
    with pytest.raises(InputError, match=f"^{name}: ") as raised:
        Client(["https://site.invalid"], "secret")
    assert "word" not in str(raised.value)


def test_no_proxy_exempts_a_site(server: HTTPServer, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("ALL_PROXY", "socks://127.0.0.1:1")
    monkeypatch.setenv("NO_PROXY", ".invalid")
    with Client(["https://site.invalid:9000"], "secret") as client:
        assert not client._http._mounts


@pytest.mark.parametrize(("code", "is_stopped"), [(502, True), (503, True), (407, False), (403, False)])
def test_a_proxy_that_reaches_no_site_is_not_taken_for_one(
    server: HTTPServer, monkeypatch: pytest.MonkeyPatch, code: int, is_stopped: bool
) -> None:
    monkeypatch.setattr(Recorder, "do_CONNECT", lambda handler: handler.send_error(code), raising=False)
    monkeypatch.setenv("HTTPS_PROXY", f"127.0.0.1:{server.server_port}")
    with (
        Client(["https://site.invalid"], "secret", retry_for_s=0) as client,
        pytest.raises(NoAnswer) as raised,
    ):
        client.status("k")
    assert isinstance(raised.value, NotRunning) == is_stopped
    assert ("none can be reached" if is_stopped else "correct HTTPS_PROXY") in str(raised.value)
