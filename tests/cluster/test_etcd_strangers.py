"""No port or file of the records is open to a web page, or to another user of the machine."""

import os
import socket
import stat
from contextlib import suppress
from pathlib import Path

import psutil

from tests.cluster.etcd_sites import Sites

FORGED = b'{"key": "am9iL2Zvcmdlcg==", "value": "eA=="}'
ATTEMPTS = (
    b"POST /v3/kv/put HTTP/1.1\r\nHost: x\r\nOrigin: http://example.org\r\nContent-Length: %d\r\n\r\n%s"
    % (len(FORGED), FORGED),
    b"GET /members HTTP/1.0\r\n\r\n",
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0",
    b'{"asker": "b", "generation": 99}\n',
    b'{"wants_records": true}\n',
    os.urandom(100_000),
)
TLS_ALERT = b"\x15"


def answer_to(attempt: bytes, address: tuple[str, int]) -> bytes:
    with socket.create_connection(address, timeout=30) as line, suppress(ConnectionError):
        line.sendall(attempt)
        return line.recv(100)
    return b""


def test_strangers_get_nothing_and_harm_nothing(tmp_path: Path) -> None:
    with Sites(tmp_path, 3) as sites:
        sites.wait_for_writes(sites.names)
        (etcd,) = sites.etcds("a")
        processes = psutil.Process(sites.processes["a"].pid), etcd
        ports = [c.laddr for p in processes for c in p.net_connections() if c.status == psutil.CONN_LISTEN]
        answers = {(port, answer_to(attempt, port)) for port in ports for attempt in ATTEMPTS}
        assert ports
        assert not [(port, answer) for port, answer in answers if answer[:1] not in (b"", TLS_ALERT)]
        sites.check()
        assert "job/forger" not in sites.records("a")
        assert not sites.events(sites.names, "failure", "etcd_idle")
        for path in (Path(etcd.cwd()), tmp_path / "a", *(tmp_path / "a").rglob("*")):
            assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path
