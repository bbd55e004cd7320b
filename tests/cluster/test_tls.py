"""`overfly up`, with and without `--tls`: a job goes through, and every port turns a stranger away."""

import json
import socket
import ssl
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from overfly.client import Client
from overfly.model.errors import InputError, NoAnswer
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from tests.cluster.fleets import events, eventually, family, overfly, three_site_fleet
from tests.fleets import JOB


def knock(port: int, tls: ssl.SSLContext | None) -> None:
    plain = socket.create_connection(("127.0.0.1", port), timeout=30)
    with suppress(OSError), tls.wrap_socket(plain) if tls else plain as line:
        line.sendall(b"GET /members HTTP/1.0\r\n\r\n")
        assert b"HTTP" not in line.recv(100)


@pytest.mark.parametrize("options", [(), ("--tls",)], ids=["by default", "tls"])
def test_nothing_is_open(tmp_path: Path, options: tuple[str, ...]) -> None:
    data = tmp_path / "data"

    def token(*words: str) -> str:
        command = [sys.executable, "-m", "overfly", "token", *words, "--data", str(data)]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def rejected(words: str) -> set[str]:
        return {e["service"] for e in events(data, "rejected") if e["node"] == "oregon" and words in e["why"]}

    with overfly(
        "up", *options, "--fleet", three_site_fleet(tmp_path), "--data", data, "--speed", 200
    ) as launcher:
        eventually((data / "endpoints.json").exists, launcher)
        ada, eve = (Client.from_folder(data, token=token("add", name).strip()) for name in ("ada", "eve"))
        listed = [line.split()[:2] for line in token("list").splitlines()]
        assert listed == [["analyst", "ada"], ["analyst", "eve"]]
        with ada, eve:
            key = ada.submit(JOB).key
            with pytest.raises(InputError, match="somebody else's"):
                eve.status(key)
            with pytest.raises(InputError, match="only an operator"):
                eve.revoke_token("ada")
            token("revoke", "eve")
            assert ada.wait(key).status == "delivered"
            assert ada.product(key).startswith(b"II")
            with pytest.raises(InputError, match="not accepted"):
                eve.status(key)

        endpoints = json.loads((data / "endpoints.json").read_text())
        if options:
            trusts_others = Client(endpoints["urls"], endpoints["token"], retry_for_s=0)
            with trusts_others, pytest.raises(NoAnswer, match=r"CERTIFICATE_VERIFY_FAILED.*SSL_CERT_FILE"):
                trusts_others.status(key)
        else:
            assert all(url.startswith("http://") for url in endpoints["urls"]) and not endpoints.get("ca")

        ports = json.loads((data / "state.json").read_text())["layout"]["ports"]["oregon"]
        keys, ignore = data / "disks" / "credentials", Rejections(lambda *_, **__: None)
        for service in ("radio", "terrestrial", "etcd peer", "etcd status", *(["api"] if options else [])):
            knock(ports[service], None)
        eventually(lambda: rejected("") >= {"contact", "terrestrial", "etcd peer", "etcd status"}, launcher)
        for service in ("etcd peer", "etcd status"):
            knock(ports[service], Identity(keys, "singapore", ignore).calling)
        eventually(lambda: rejected("singapore has no business") == {"etcd peer", "etcd status"}, launcher)

        for etcd in (process for process in family(launcher) if process.name() == "etcd"):
            listening = [c.laddr.ip for c in etcd.net_connections() if c.status == psutil.CONN_LISTEN]
            assert listening == []
        assert [log.read_text() for log in (data / "logs").iterdir() if log.stat().st_size] == []
