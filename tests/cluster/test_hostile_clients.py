"""Strangers and greedy analysts at a running fleet, started as `overfly up` is by default.

Each test ends by checking that no process of the fleet has crashed and that it still admits a job.
"""

import json
import os
import random
import socket
import stat
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from subprocess import Popen

import httpx
import psutil
import pytest

from overfly.client import Client
from overfly.model.calls.principal import Principal
from overfly.model.codec import encode
from overfly.runtime.launch.local import raise_file_limit
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, family, overfly, three_site_fleet
from tests.fleets import JOB as ANY_LIGHT_JOB

JOB = ANY_LIGHT_JOB | {"deadline_s": 86_400}
SEARCH = "/v1/stapi/products/mosaic/opportunities"
DAYS = "2027-01-04T00:00:00Z/2027-01-09T00:00:00Z"
SITE = "svalbard"
"""The one at the first URL, which leads."""
SILENCE_WALL_S = 90
"""A socket that is still open and silent after this long would stay so."""


class Fleet:
    def __init__(self, data: Path, launcher: "Popen[str]") -> None:
        self.data, self.launcher = data, launcher
        self.urls = json.loads((data / "endpoints.json").read_text())["urls"]
        self.ports = json.loads((data / "state.json").read_text())["layout"]["ports"]
        self.operator = Client.from_folder(data, retry_for_s=PATIENCE_WALL_S)

    def analyst(self, name: str) -> str:
        return self.operator.add_token(Principal(name, "analyst"))

    def client(self, token: str) -> Client:
        return Client(self.urls, token, retry_for_s=PATIENCE_WALL_S)

    def ask(self, token: str, method: str, path: str, **more: object) -> httpx.Response:
        def sure() -> httpx.Response | None:
            headers = {"Authorization": f"Bearer {token}"}
            response = httpx.request(method, self.urls[0] + path, headers=headers, timeout=60, **more)
            return None if response.status_code == 503 else response

        return eventually(sure)

    def dial(self, service: str, node: str = SITE) -> socket.socket:
        return socket.create_connection(("127.0.0.1", self.ports[node][service]), timeout=SILENCE_WALL_S)

    def process(self, name: str) -> psutil.Process:
        return next(process for process in family(self.launcher) if process.name() == name)

    def crashes(self) -> list[object]:
        logs = [log.read_text() for log in (self.data / "logs").iterdir()]
        failures = [event for event in events(self.data, "failure") if event["kind"] == "crash"]
        return [*failures, *(log for log in logs if "Traceback" in log)]


@pytest.fixture(scope="module")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    folder = tmp_path_factory.mktemp("hostile")
    raise_file_limit()
    usual_mask = os.umask(0o022)
    with overfly(
        "up", "--fleet", three_site_fleet(folder), "--data", folder / "data", "--speed", 60
    ) as launcher:
        os.umask(usual_mask)
        eventually((folder / "data" / "endpoints.json").exists, launcher)
        fleet = Fleet(folder / "data", launcher)
        with fleet.operator:
            yield fleet


@pytest.fixture
def fleet(running: Fleet, request: pytest.FixtureRequest) -> Iterator[Fleet]:
    crashes = len(running.crashes())
    yield running
    running.operator.cancel(running.operator.submit(JOB | {"key": request.node.name}).key)
    assert running.crashes()[crashes:] == []


def answer_to(line: socket.socket, request: bytes) -> bytes:
    """All that comes back until the other end hangs up."""
    answer = b""
    with line:
        with suppress(ConnectionError):
            line.sendall(request)
        with suppress(ConnectionError):
            while data := line.recv(1 << 16):
                answer += data
    return answer


def framed(*messages: bytes) -> bytes:
    return b"".join(struct.pack("!I", len(message)) + message for message in messages)


def is_open(line: socket.socket) -> bool:
    line.setblocking(False)
    try:
        while line.recv(1 << 16):
            pass
    except BlockingIOError:
        return True
    except ConnectionError:
        pass
    return False


def test_junk_at_any_port_crashes_nothing(fleet: Fleet) -> None:
    junk = [
        framed(b"puertollano", b"junk"),
        b"dtn!\x04\x00" + b"\x07" * 300,
        b"\x16\x03\x01\xff\xff",
        b"\xff" * 99,
    ]
    junk += [random.Random(size).randbytes(size) for size in (1, 50, 5000, 2_000_000)]
    doors = [(service, SITE) for service in ("api", "radio", "terrestrial")]
    for service in (*doors, ("terrestrial", "singapore"), ("radio", "a-000")):
        for data in junk:
            with fleet.dial(*service) as line, suppress(ConnectionError):
                line.sendall(data)


def test_only_a_sites_own_api_process_is_heard_at_its_relay_socket(fleet: Fleet, tmp_path: Path) -> None:
    [path] = {
        line.laddr for line in fleet.process(SITE).net_connections("unix") if line.laddr.endswith("relay")
    }
    makes_a_folder = b"cos\nmkdir\n(V%b\ntR." % bytes(tmp_path / "unpickled")
    line = socket.socket(socket.AF_UNIX)
    line.connect(path)
    assert answer_to(line, framed(makes_a_folder)) == b""
    assert not (tmp_path / "unpickled").exists()

    # A well-formed request that claims an operator's token gets no answer either.
    scope = {"type": "http", "method": "GET", "path": "/v1/jobs", "query_string": b"", "headers": []}
    impostor = socket.socket(socket.AF_UNIX)
    impostor.settimeout(30)
    impostor.connect(path)
    assert answer_to(impostor, framed(encode(scope | {"holder": Principal("eve", "operator")}))) == b""


@pytest.mark.parametrize("service", ["api", "terrestrial"])
def test_silent_strangers_are_few_and_lock_nobody_out(fleet: Fleet, service: str) -> None:
    with ExitStack() as held, httpx.Client(base_url=fleet.urls[0], timeout=60) as http:
        http.headers["Authorization"] = f"Bearer {fleet.analyst(f'early-{service}')}"
        eventually(lambda: http.get("/v1/jobs").is_success)
        lines = [held.enter_context(fleet.dial(service)) for _ in range(1500)]
        answer_to(fleet.dial(service), b"\xff" * 99)  # So all before it have been accepted.
        assert sum(map(is_open, lines)) <= 1024
        assert http.get("/v1/fleet/clock").is_success
        assert httpx.get(f"{fleet.urls[0]}/healthz", timeout=60).is_success


@pytest.mark.parametrize(
    "rest",
    [b"X: " + b"x" * 200_000 + b"\r\n", b"X: x\r\n" * 2000],
    ids=["one long header", "many headers"],
)
def test_headers_are_bounded(fleet: Fleet, rest: bytes) -> None:
    request = b"GET /healthz HTTP/1.1\r\nHost: site\r\nConnection: close\r\n" + rest + b"\r\n"
    assert answer_to(fleet.dial("api"), request).startswith(b"HTTP/1.1 431 ")


def test_a_half_sent_request_is_ended(fleet: Fleet) -> None:
    post = f"POST /v1/jobs HTTP/1.1\r\nHost: site\r\nAuthorization: Bearer {fleet.analyst('slow')}\r\n"
    halves = [b"", b"GET /healthz HTTP/1.1\r\nHo", post.encode() + b"Content-Length: 100\r\n\r\n{"]
    with ThreadPoolExecutor() as threads:
        answers = threads.map(lambda half: answer_to(fleet.dial("api"), half), halves)
        assert [answer[:12] for answer in answers] == [b"HTTP/1.1 408"] * 3


def test_pipelined_requests_are_bounded_and_may_be_abandoned(fleet: Fleet) -> None:
    request = b"GET /readyz HTTP/1.1\r\nHost: site\r\n\r\n"
    last = request.replace(b"\r\n\r\n", b"\r\nConnection: close\r\n\r\n")
    assert answer_to(fleet.dial("api"), request * 3 + last).count(b"HTTP/1.1 ") == 4
    for _ in range(20):
        with fleet.dial("api") as line:
            line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            line.sendall(request * 5)
    assert answer_to(fleet.dial("api"), request * 2000 + last).count(b"HTTP/1.1 ") < 2000


def crossing_lines(count: int) -> dict[str, object]:
    """Within one tile, and nearly every line crosses half of the others."""
    luck = random.Random(1)
    lines = [[[4 + edge, round(51 + luck.random() / 10, 5)] for edge in (0, 0.1)] for _ in range(count)]
    return {"type": "MultiLineString", "coordinates": lines}


def test_a_search_over_crossing_lines_takes_no_memory_of_the_site(fleet: Fleet) -> None:
    token, site = fleet.analyst("geometer"), fleet.process(SITE)

    def search(count: int) -> httpx.Response:
        return fleet.ask(token, "POST", SEARCH, json={"datetime": DAYS, "geometry": crossing_lines(count)})

    def peak_mb() -> float:
        return int(Path(f"/proc/{site.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1000

    assert search(1).json()["features"]
    before_mb = peak_mb()
    assert search(900).json()["features"]
    assert peak_mb() - before_mb < 100
    too_many = search(1001)
    assert too_many.status_code == 422
    assert too_many.json()["detail"][0]["msg"].startswith(
        "geometry: has 2,002 positions when the most is 2,000"
    )


def test_a_body_has_few_values_and_little_nesting(fleet: Fleet) -> None:
    token = fleet.analyst("nester")
    for body, said in (("[" * 100 + "]" * 100, "32 deep"), (f"[{'[],' * 300_000}0]", "20,000 values")):
        for path in ("/v1/jobs", "/v1/quotes", SEARCH):
            response = fleet.ask(token, "POST", path, content=body)
            assert response.status_code == 422 and said in response.text
    brackets_in_text = JOB | {"key": '\\"' + "[" * 200}
    assert fleet.ask(token, "POST", "/v1/quotes", json=brackets_in_text).status_code == 200


def test_one_analyst_cannot_have_any_number_of_requests_in_progress(fleet: Fleet) -> None:
    greedy, modest = fleet.analyst("greedy"), fleet.analyst("modest")
    request = f"GET /v1/changes HTTP/1.1\r\nHost: site\r\nAuthorization: Bearer {greedy}\r\n\r\n".encode()
    with ExitStack() as held:
        lines = [held.enter_context(fleet.dial("api")) for _ in range(200)]
        for line in lines:
            line.sendall(request)
        codes = [line.recv(12)[-3:] for line in lines]
        assert 0 < codes.count(b"200") <= 128 and set(codes) == {b"200", b"503"}
        assert fleet.ask(modest, "GET", "/v1/jobs").status_code == 200
    assert fleet.ask(greedy, "GET", "/v1/jobs").status_code == 200


def test_a_revoked_tokens_stream_ends(fleet: Fleet) -> None:
    headers = {"Authorization": f"Bearer {fleet.analyst('leaver')}"}
    with httpx.stream("GET", f"{fleet.urls[1]}/v1/changes", headers=headers, timeout=60) as stream:
        lines = (line for line in stream.iter_lines() if line)
        assert next(lines).startswith("id: ")
        fleet.operator.revoke_token("leaver")
        # A stream that goes on shows that it is alive every three seconds.
        with pytest.raises(httpx.RemoteProtocolError):
            list(zip(range(4), lines, strict=False))


def test_an_analysts_cursor_tells_nothing_but_works_at_any_site(fleet: Fleet) -> None:
    tokens = fleet.analyst("ada"), fleet.analyst("eve")
    with fleet.client(tokens[0]) as ada, Client(fleet.urls[::-1], tokens[0]) as elsewhere:
        ada.submit(JOB | {"key": "before"})
        ada.cancel("before")
        cursor, again = ada.page().cursor, ada.page().cursor
        assert not str(cursor).isdigit() and cursor != again
        fleet.operator.submit(JOB | {"key": "somebody else's"})
        ada.submit(JOB | {"key": "after"})
        change = next(elsewhere.changes(cursor))
        assert change.job.key == "after" and not str(change.cursor).isdigit()
        ada.cancel("after")
        assert next(later for later in ada.changes(change.cursor) if later.job.ended).job.key == "after"
        assert next(ada.changes(0)).job.key == "before"
    for guess in (cursor, 7):
        assert fleet.ask(tokens[1], "GET", f"/v1/changes?after={guess}").status_code == 422


def test_a_page_does_not_show_that_others_have_older_jobs(fleet: Fleet) -> None:
    fleet.operator.submit(JOB | {"key": "older"})
    with fleet.client(token := fleet.analyst("newcomer")) as newcomer:
        newcomer.submit(JOB | {"key": "her only job"})
    assert fleet.ask(token, "GET", "/v1/jobs?limit=1").json()["next"] is None


def test_no_other_user_can_read_a_store_or_a_log(fleet: Fleet) -> None:
    modes = {}
    for path in (fleet.data, *fleet.data.rglob("*")):
        with suppress(FileNotFoundError):
            modes[str(path.relative_to(fleet.data))] = path.stat().st_mode
    assert {"overfly.log", "logs/oregon.log", "events/oregon.jsonl", "disks/nodes/a-000"} <= modes.keys()
    assert [name for name, mode in modes.items() if mode & (stat.S_IRWXG | stat.S_IRWXO)] == []
