"""`overfly up`: ordered from, damaged, stopped, killed, and started again on the same folder."""

import json
import random
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any

import httpx
import psutil
import pytest

from overfly.client import Client
from overfly.model.calls.listing import Query
from overfly.model.calls.principal import Principal
from overfly.model.calls.sessions import Session
from overfly.model.errors import NotRunning
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import UNDER_WAY
from overfly.runtime.clock import MissionClock
from tests.cluster.fleets import (
    PATIENCE_WALL_S,
    events,
    eventually,
    family,
    overfly,
    survivors,
    three_site_fleet,
)
from tests.fleets import JOB, SMALL
from tests.imaging.test_imagery import FOREST, write_scene
from tests.simulation.test_unreadable_scenes import over_farmland
from tests.weather.files import write_grib

ODD_VALUES = [
    None,
    True,
    -1,
    0,
    1e308,
    1e-320,
    10**30,
    "",
    "\0",
    "x" * 5000,
    "out",
    [],
    [[]],
    ["cap"] * 2,
    {},
]


class Up:
    def __init__(self, launcher: "subprocess.Popen[str]", data: Path) -> None:
        self.launcher = launcher
        eventually((data / "endpoints.json").exists, launcher)
        endpoints = json.loads((data / "endpoints.json").read_text())
        self.urls, self.token = endpoints["urls"], endpoints["token"]
        self.http = httpx.Client(headers={"Authorization": f"Bearer {self.token}"}, trust_env=False)

    def ask(self, method: str, path: str, job: object = None) -> httpx.Response:
        """At any site, until one is sure."""

        def answer() -> httpx.Response | None:
            with suppress(httpx.TransportError):
                response = self.http.request(method, f"{random.choice(self.urls)}/v1/jobs{path}", json=job)
                if response.status_code != 503:
                    return response
            return None

        return eventually(answer, self.launcher)

    def product(self, key: str) -> bytes:
        eventually(lambda: self.ask("GET", f"/{key}").json()["status"] in ("delivered", "failed"))
        return self.ask("GET", f"/{key}/product").raise_for_status().content

    def codes_for(self, token: str) -> set[int]:
        """Ask each site once. To refuse a first token that has been replaced, it needs no read of the records."""
        headers = {"Authorization": f"Bearer {token}"}
        return {self.http.get(f"{url}/v1/tokens", headers=headers).status_code for url in self.urls}

    def takes(self, token: str) -> bool:
        """Return whether every site serves a token, once all can read the records."""
        return eventually(
            lambda: None if 503 in (codes := self.codes_for(token)) else codes, self.launcher
        ) == {200}

    def named(self, title: str) -> list[psutil.Process]:
        return survivors(family(self.launcher), title)


@contextmanager
def up(fleet: Path, data: Path, *options: str) -> Iterator[Up]:
    (data / "endpoints.json").unlink(missing_ok=True)
    with overfly("up", "--fleet", fleet, "--data", data, "--speed", 200, *options) as launcher:
        yield Up(launcher, data)


def first_token(data: Path) -> str:
    return json.loads((data / "state.json").read_text())["token"]


def refusal(fleet: Path, data: Path) -> str:
    with overfly("up", "--fleet", fleet, "--data", data) as launcher:
        said = launcher.communicate(timeout=PATIENCE_WALL_S)[1]
    assert launcher.returncode in (1, 2) and "Traceback" not in said
    return " ".join(said.split())


def test_it_carries_on_after_a_stop_and_after_a_kill(tmp_path: Path) -> None:
    fleet, data = three_site_fleet(tmp_path), tmp_path / "data"
    with up(fleet, data) as first:
        assert first.ask("POST", "", JOB).status_code in (200, 201)
        assert "is running there" in refusal(fleet, data)
        lasting, client = first_token(data), Client.from_folder(data, retry_for_s=PATIENCE_WALL_S)
        processes = family(first.launcher)
        first.launcher.terminate()
        assert first.launcher.wait(PATIENCE_WALL_S) == 0
        assert survivors(processes) == [] and not (data / "endpoints.json").exists()
    assert "is not the fleet" in refusal(SMALL, data)

    # The policy may change while a job is under way, even in a folder from before its state described the world.
    fleet.write_text(fleet.read_text() + "\n[policy.repair]\nmin_gap_s = 60\n")
    state = json.loads((data / "state.json").read_text())
    (data / "state.json.spare").unlink()
    (data / "state.json").write_text(json.dumps(state | {"world": None}))
    assert "is not the fleet" in refusal(SMALL, data)
    with up(fleet, data) as second:
        product = second.product("rotterdam")
        assert first.token != lasting == first_token(data)
        assert second.codes_for(first.token) == {401} and second.takes(lasting)
        link = httpx.URL(client.link("rotterdam").url).path
        processes = family(second.launcher)
        for process in processes:
            process.suspend()
        second.launcher.kill()
        eventually(lambda: not survivors(processes))

    with up(fleet, data) as third:
        assert third.product("rotterdam") == product
        assert third.ask("POST", "", JOB).status_code == 200
        assert third.codes_for(second.token) == {401}
        assert eventually(lambda: httpx.get(third.urls[0] + link, trust_env=False).content == product)
        with client:
            assert client.delete_product("rotterdam").removed
    for log in (data / "events").iterdir():
        times_s = [json.loads(line)["t"] for line in log.read_text().split("\n")[:-1]]
        assert times_s == sorted(times_s)


def test_its_token_goes_to_no_stranger_once_it_is_killed_and_can_be_replaced(tmp_path: Path) -> None:
    fleet, data, copy = three_site_fleet(tmp_path), tmp_path / "data", tmp_path / "copy.json"
    with up(fleet, data) as first, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        shutil.copy(data / "endpoints.json", copy)
        with Client.from_folder(copy, retry_for_s=PATIENCE_WALL_S) as by_copy:
            ada = by_copy.add_token(Principal("ada", "operator"))
        operator.submit(JOB)
        lasting = first_token(data)
        clients = [Client.from_folder(path, retry_for_s=0) for path in (data, copy)]
        processes = family(first.launcher)
        first.launcher.kill()
        eventually(lambda: not survivors(processes))

    def send_nothing() -> None:
        for client in clients:
            with pytest.raises(NotRunning, match="nothing was sent"):
                client.status("rotterdam")

    with ExitStack() as held:
        addresses = [("127.0.0.1", httpx.URL(url).port) for url in first.urls]
        strangers = [held.enter_context(socket.create_server(address)) for address in addresses]
        send_nothing()
        with up(fleet, data, "--new-token") as second:
            send_nothing()
            assert first_token(data) != lasting and second.product("rotterdam")
            with Client(second.urls, ada, retry_for_s=PATIENCE_WALL_S) as other:
                assert other.status("rotterdam").status == "delivered"
            passed_on = Session.of(ada.encode(), "", str(addresses[0][1]))
            answer = second.http.get(
                second.urls[0] + "/v1/fleet", headers={"Authorization": f"Bearer {passed_on}"}
            )
            assert "has left the port" in answer.text
            assert second.codes_for(first.token) == second.codes_for(lasting) == {401}
            renewed = first_token(data)
        assert select.select(strangers, [], [], 0)[0] == []
    with up(fleet, data) as third:
        assert third.takes(renewed)
    assert lasting not in (data / "state.json").read_text()


@pytest.mark.parametrize("data", ["data", "."], ids=["elsewhere", "in place"])
def test_jobs_need_no_scene_of_the_users_once_it_has_started(tmp_path: Path, data: str) -> None:
    scene = write_scene(tmp_path / "own.tif", FOREST, FOREST)
    grib = write_grib(tmp_path / "own.grib2", {0: 0, 6: 0})
    fleet = three_site_fleet(tmp_path, 'imagery = "own.tif"').rename(tmp_path / "fleet.toml")
    fleet.write_text(fleet.read_text().replace("[weather]", '[weather]\ngrib = "own.grib2"'))
    with up(fleet, tmp_path / data) as running:
        scene.unlink()
        grib.unlink()
        assert running.ask("POST", "", over_farmland()).status_code in (200, 201)
        assert running.product("a")


def test_a_client_lists_watches_and_reads_histories_before_and_after_archiving(tmp_path: Path) -> None:
    fleet, data = three_site_fleet(tmp_path, "archive_after_h = 0.01"), tmp_path / "data"
    with (
        up(fleet, data) as running,
        Client(running.urls, running.token, retry_for_s=PATIENCE_WALL_S) as client,
    ):
        began = client.page().cursor
        client.submit(JOB)
        client.submit(JOB | {"key": "a b&c"})
        client.cancel("a b&c")
        seen = []
        for change in client.changes(began, key="rotterdam"):
            seen.append(change.job.status)
            if len(seen) == 1:  # the site that is being watched
                running.named(next(iter(load_fleet(fleet).sites)))[0].kill()
            if change.job.ended:
                break
        assert seen == sorted(seen, key=(*UNDER_WAY, "delivered").index) and seen[-1] == "delivered"
        history, listed = client.history("rotterdam"), list(client.jobs(Query(limit=1)))
        assert [job.key for job in listed] == ["a b&c", "rotterdam"]
        assert history.record == listed[1] and history.revisions[0].cause == "admitted"

        eventually(lambda: sum(event["jobs"] for event in events(data, "archived")) == 2)
        assert client.history("rotterdam") == history
        split = client.latency(span_s=1e8).overall.all
        assert (split.jobs, split.spent_s) == (1, history.record.spent_s | {"unknown": 0})
        assert list(client.jobs(Query(frozenset(["cancelled"]), since_s=0))) == listed[:1]
        assert {change.job.key for change in islice(client.changes(0), 2)} == {job.key for job in listed}
        assert client.submit(JOB) == history.record and client.product("rotterdam")


def test_it_outlasts_odd_jobs_and_the_death_of_its_processes(tmp_path: Path) -> None:
    with up(three_site_fleet(tmp_path), tmp_path / "data") as fleet:
        chance = random.Random(0)
        for number in range(300):
            job: dict[str, Any] = json.loads(json.dumps(JOB)) | {"key": f"odd-{number}", "not_before_s": 0}
            part = chance.choice([job, job, *job["steps"]])
            part[chance.choice(list(part))] = chance.choice(ODD_VALUES)
            assert fleet.ask("POST", "", job).status_code in (200, 201, 409, 422), job
        for key in ("%00", "%2F", "x" * 3000, "%F0%9F%9B%B0"):
            assert (
                fleet.ask("GET", f"/{key}").status_code == fleet.ask("DELETE", f"/{key}").status_code == 404
            )
        assert [log.read_text() for log in (tmp_path / "data" / "logs").iterdir() if log.stat().st_size] == []

        for process in (*fleet.named("overfly planner"), *fleet.named("a-001")):
            process.send_signal(signal.SIGKILL)
        assert fleet.ask("POST", "", JOB).status_code in (200, 201)
        assert fleet.product("rotterdam").startswith(b"II")
        assert [event["node"] for event in events(tmp_path / "data", "started")].count("a-001") == 2


def test_it_stays_up_while_its_launcher_cannot_write(tmp_path: Path) -> None:
    """A folder in the place of a file's draft stands in for a full disk."""
    data = tmp_path / "data"
    with up(three_site_fleet(tmp_path), data) as fleet:

        def has_blocked() -> bool:
            with suppress(FileExistsError):
                (data / "resume_s.spare.new").mkdir()
                return True
            return False

        eventually(has_blocked, fleet.launcher)
        eventually(lambda: "cannot_write" in (data / "overfly.log").read_text(), fleet.launcher)
        assert fleet.ask("POST", "", JOB).status_code in (200, 201)
        saved_s = float((data / "resume_s").read_text())
        (data / "resume_s.spare.new").rmdir()
        eventually(lambda: float((data / "resume_s").read_text()) > saved_s, fleet.launcher)


def test_mission_time_stands_while_the_whole_host_is_frozen(tmp_path: Path) -> None:
    data = tmp_path / "data"
    with up(three_site_fleet(tmp_path), data) as fleet:
        assert fleet.ask("POST", "", JOB).status_code in (200, 201)
        clock = MissionClock.open(data / "disks" / "clock")
        processes = [psutil.Process(fleet.launcher.pid), *family(fleet.launcher)]
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
            stands = number == signal.SIGSTOP
            eventually(lambda stands=stands: (clock.now() == (time.sleep(0.1) or clock.now())) == stands)
        assert fleet.product("rotterdam").startswith(b"II")


BUSY_ON_A_SIGNAL = """
import os, signal

def stay_busy(*_):
    while os.path.exists({flag!r}):
        pass

signal.signal(signal.SIGUSR2, stay_busy)
"""


def test_the_clock_is_slowed_while_a_node_is_too_busy_to_say_that_it_lags(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    data, flag = tmp_path / "data", tmp_path / "busy"
    flag.touch()
    (tmp_path / "sitecustomize.py").write_text(BUSY_ON_A_SIGNAL.format(flag=str(flag)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with up(three_site_fleet(tmp_path), data) as fleet:
        assert fleet.ask("POST", "", JOB).status_code in (200, 201)
        assert fleet.product("rotterdam").startswith(b"II")
        clock = MissionClock.open(data / "disks" / "clock")
        fleet.named("a-001")[0].send_signal(signal.SIGUSR2)
        try:
            eventually(lambda: clock.speed < 5, fleet.launcher)
        finally:
            flag.unlink()
        eventually(lambda: clock.speed > 20, fleet.launcher)


def test_a_site_whose_api_process_dies_starts_again_with_its_jobs(tmp_path: Path) -> None:
    with up(three_site_fleet(tmp_path), tmp_path / "data") as fleet:
        assert fleet.ask("POST", "", JOB).status_code in (200, 201)
        api_processes = fleet.named("overfly api")
        for process in api_processes:
            process.send_signal(signal.SIGKILL)
        psutil.wait_procs(api_processes)
        assert fleet.product("rotterdam").startswith(b"II")
        crashes = [event for event in events(tmp_path / "data", "failure") if event["kind"] == "crash"]
        assert len({event["node"] for event in crashes}) == len(api_processes) == 3


@pytest.mark.parametrize("pattern", ["*/relay", "*"])
def test_sites_whose_sockets_are_cleared_away_serve_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, pattern: str
) -> None:
    with tempfile.TemporaryDirectory() as temporary:  # The path of a socket must be short.
        monkeypatch.setenv("TMPDIR", temporary)
        with up(three_site_fleet(tmp_path), tmp_path / "data") as running:
            assert running.ask("POST", "", JOB).status_code in (200, 201)
            for path in list(Path(temporary).glob(pattern)):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            assert running.product(JOB["key"])
